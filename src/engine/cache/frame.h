// A slot of the buffer pool, and its latch.
//
// No fiber suspends while it holds a latch, and none waits for a latch while it holds a shared one. Acquisition never
// waits for an exclusive holder: it fails, and the caller looks the page up again.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>

#include "engine/cache/layout.h"
#include "engine/cache/per_loop.h"
#include "protocol/partial_page.h"
#include "runtime/processor.h"

namespace hexad::engine {

struct PageLoad;
struct UndoEntry;
struct Frame;

// Prefetches a page's header and about a hundred slots.
inline void PrefetchSlots(const Page& page) {
  for (size_t line = 0; line < 7; ++line) PrefetchLine(reinterpret_cast<const char*>(&page) + line * kCacheLineBytes);
}

// Prefetches a typical row.
inline void PrefetchCell(const char* cell) {
  for (size_t line = 0; line < 3; ++line) PrefetchLine(cell + line * kCacheLineBytes);
}

// Roughly where a typical row will be placed.
inline const char* PredictNextCell(const Page& page) { return GetHeapStart(page) - 2 * kCacheLineBytes; }

// ThreadSanitizer supports no fences. It ignores the reads that this one orders.
inline void OrderMemoryAccesses(std::memory_order order) {
#ifdef __SANITIZE_THREAD__
  std::atomic_signal_fence(order);
#else
  std::atomic_thread_fence(order);
#endif
}

// Every descent reads the inner nodes, so their readers must not write to the latch. A reader publishes the frame in
// its loop's slot instead, and an exclusive holder waits until no slot names the frame.
class ReaderSlots {
 public:
  explicit ReaderSlots(LoopRegistry& loops) : loops_(loops) {}

  std::atomic<const Frame*>& GetSlot(LoopIndex loop) { return slots_[loop]; }

  void WaitForReaders(const Frame& frame) {
    SpinWait spin_wait;
    for (LoopIndex loop = 0, count = loops_.GetCount(); loop < count; ++loop) {
      while (slots_[loop].load() == &frame) spin_wait.Pause();
    }
  }

 private:
  LoopRegistry& loops_;
  PerLoop<std::atomic<const Frame*>> slots_;
};

// A frame that is free, reserved or loading stays latched exclusively.
struct alignas(kCacheLineBytes) Frame {
  static constexpr uint64_t kExclusiveBit = 1;
  static constexpr uint64_t kUsesReaderSlotsBit = 2;
  static constexpr uint64_t kOneReader = 4;
  static constexpr uint64_t kOneVersion = uint64_t{1} << 16;
  static constexpr uint64_t kReaderMask = kOneVersion - kOneReader;

  static constexpr uint8_t kLeafUsage = 1;
  static constexpr uint8_t kInnerUsage = 3;
  // While `awaited_change_count` is not zero.
  static constexpr uint8_t kAwaitedUsage = 3;

  [[nodiscard]] PageId GetPageId() const { return std::bit_cast<PageId>(page_id.load()); }
  void SetPageId(PageId id) { page_id = std::bit_cast<uint64_t>(id); }

  // Changes whenever the latch is acquired exclusively.
  [[nodiscard]] uint64_t GetLatchVersion() const { return latch.load() / kOneVersion; }

  // For a reader that takes no latch. Returns the latch version, unless the frame is latched exclusively.
  [[nodiscard]] std::optional<uint64_t> BeginOptimisticRead() const {
    const uint64_t word = latch.load(std::memory_order_acquire);
    return (word & kExclusiveBit) != 0 ? std::nullopt : std::optional(word / kOneVersion);
  }
  // True if the frame and its page have not changed during the reads since BeginOptimisticRead gave `latch_version`.
  [[nodiscard]] bool IsOptimisticReadValid(uint64_t latch_version) const {
    OrderMemoryAccesses(std::memory_order_acquire);
    return GetLatchVersion() == latch_version;
  }

  bool TryLatchExclusive(ReaderSlots& reader_slots) {
    uint64_t word = latch.load(std::memory_order_relaxed);
    do {
      if ((word & kExclusiveBit) != 0) return false;
    } while (!latch.compare_exchange_weak(word, word + kExclusiveBit + kOneVersion));
    // An optimistic reader that sees one of the holder's changes also sees the new version.
    OrderMemoryAccesses(std::memory_order_release);
    if ((word & kUsesReaderSlotsBit) != 0) reader_slots.WaitForReaders(*this);
    for (SpinWait spin_wait; (word & kReaderMask) != 0; word = latch.load(std::memory_order_acquire)) spin_wait.Pause();
    return true;
  }

  void UnlatchExclusive() {
    const uint64_t version_bits = latch.load(std::memory_order_relaxed) & ~(kOneVersion - 1);
    latch.store(version_bits | (GetLevel(*page) > 0 ? kUsesReaderSlotsBit : 0), std::memory_order_release);
  }

  // The caller holds the latch exclusively.
  void ExpectChange() {
    awaited_change_count.store(awaited_change_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    RaiseUsage(kAwaitedUsage);
  }

  // For a frame that has left the table, and is latched exclusively.
  void ClearState() {
    structure_version.store(structure_version.load(std::memory_order_relaxed) + 1, std::memory_order_release);
    commit_lsn.store(Lsn(), std::memory_order_release);
    undo_chain = nullptr;
    awaited_change_count.store(0, std::memory_order_relaxed);
    usage.store(0, std::memory_order_relaxed);
  }

  void RaiseUsage(uint8_t minimum) {
    if (usage.load(std::memory_order_relaxed) < minimum) usage.store(minimum, std::memory_order_relaxed);
  }

  std::atomic<uint64_t> latch = kExclusiveBit;
  // kReservedPage while the frame holds no page.
  std::atomic<uint64_t> page_id = 0;
  // Changes whenever the frame may stop being the leaf for some key: at a split, a merge, reuse or eviction.
  std::atomic<uint64_t> structure_version = 0;
  // The end of the last transaction that changed the page while it was cached. It may leave once that is durable.
  std::atomic<Lsn> commit_lsn;
  // That of a partial frame is smaller than a Page, and moves as it grows, so only a holder of the latch may use this.
  Page* page = nullptr;
  // Guarded by the latch.
  const UndoEntry* undo_chain = nullptr;
  // The loads in progress, of which only a partial frame has several. Changed only under PageTable::LockPage.
  std::atomic<PageLoad*> load = nullptr;
  // Raised only under the latch. A pinned frame is not evicted.
  std::atomic<uint16_t> pin_count = 0;
  // How many passes of the clock hand the page survives.
  std::atomic<uint8_t> usage = 0;
  std::atomic<bool> is_loading = false;
  // The frame is one of PartialFrames, and never holds a whole page.
  const bool is_partial = false;
  // FramePool counts the frame as an inner node. Changed only under the latch.
  std::atomic<bool> is_inner_node = false;
  // The page or its cells were read for transactions that have yet to change them. Changed only under the latch.
  std::atomic<uint8_t> awaited_change_count = 0;
  // Of a partial frame: its keys, known or being read. Guarded by PageTable::LockPage.
  uint8_t key_count = 0;
};
static_assert(sizeof(Frame) == kCacheLineBytes);

// The memory of a partial frame's page, unless that is larger.
struct alignas(kCacheLineBytes) PartialPageBlock {
  std::array<char, 3 * kCacheLineBytes> bytes;
};

// Holds a frame's latch in shared mode, or nothing. A loop holds at most one at a time.
class SharedLatch {
 public:
  SharedLatch() = default;
  SharedLatch(SharedLatch&& other) noexcept
      : frame_(std::exchange(other.frame_, nullptr)), slot_(other.slot_), version_(other.version_) {}
  SharedLatch& operator=(SharedLatch&&) = delete;
  ~SharedLatch() { Release(); }

  // Holds nothing if the frame is latched exclusively or does not hold `page_id`.
  SharedLatch(Frame& frame, PageId page_id, std::atomic<const Frame*>& reader_slot) {
    uint64_t word = frame.latch.load(std::memory_order_relaxed);
    do {
      if ((word & Frame::kExclusiveBit) != 0) return;
      if ((word & Frame::kUsesReaderSlotsBit) != 0) {
        slot_ = &reader_slot;
        reader_slot.store(&frame);
        break;
      }
    } while (!frame.latch.compare_exchange_weak(word, word + Frame::kOneReader));
    frame_ = &frame;
    version_ = word / Frame::kOneVersion;
    if ((slot_ != nullptr && frame.latch.load() != word) || frame.GetPageId() != page_id) Release();
  }

  void Release() {
    if (frame_ == nullptr) return;
    if (slot_ != nullptr) {
      slot_->store(nullptr, std::memory_order_release);
    } else {
      frame_->latch.fetch_sub(Frame::kOneReader, std::memory_order_release);
    }
    frame_ = nullptr;
  }

  explicit operator bool() const { return frame_ != nullptr; }
  [[nodiscard]] Frame& GetFrame() const { return *frame_; }
  [[nodiscard]] const Page& GetPage() const { return *frame_->page; }
  // The frame's latch version at acquisition, which identifies the contents that this holder sees.
  [[nodiscard]] uint64_t GetVersion() const { return version_; }

 private:
  Frame* frame_ = nullptr;
  std::atomic<const Frame*>* slot_ = nullptr;
  uint64_t version_ = 0;
};

}  // namespace hexad::engine
