#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <mutex>

#include "engine/cache/frame.h"
#include "runtime/mapped_array.h"
#include "runtime/processor.h"

namespace hexad::engine {

// Spreads the bits of `value` over the whole result. Unlike absl::Hash, it is the same in every process.
inline uint64_t MixBits(uint64_t value) {
  const auto product = static_cast<__uint128_t>(value) * 0x9e3779b97f4a7c15;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

inline uint64_t HashPageId(PageId page_id) { return MixBits(MixBits(std::bit_cast<uint64_t>(page_id))); }

// Maps page ids to frames. Lookups write nothing, and since entries never move they miss no page that stays in its
// frame. The caller serializes insertions of the same page with LockPage. Shared by all loops.
class PageTable {
 public:
  PageTable(const MappedArray<Frame>& frames, const MappedArray<Page>& pages,
            const MappedArray<PartialPageBlock>& partial_blocks, size_t page_count, size_t frame_count)
      : frames_(frames),
        pages_(pages),
        partial_blocks_(partial_blocks),
        page_count_(page_count),
        bucket_mask_(std::bit_ceil(frame_count / 3 + 1) - 1),
        buckets_(bucket_mask_ + 1) {}

  void PrefetchBucket(PageId page_id) const { PrefetchLine(&buckets_[HashPageId(page_id) & bucket_mask_]); }
  void PrefetchBucketToWrite(PageId page_id) const {
    PrefetchLineToWrite(&buckets_[HashPageId(page_id) & bucket_mask_]);
  }

  // The lock is in the cache line that a lookup of the page reads anyway.
  [[nodiscard]] std::unique_lock<SpinLock> LockPage(PageId page_id) {
    return std::unique_lock(buckets_[HashPageId(page_id) & bucket_mask_].lock);
  }

  // Reads only the page's bucket. The result is seldom wrong or missing, and never a partial frame.
  [[nodiscard]] Frame* FindLikelyFrame(PageId page_id) const {
    const uint64_t hash = HashPageId(page_id);
    for (const auto& slot : buckets_[hash & bucket_mask_].entries) {
      const uint64_t index = slot.load(std::memory_order_acquire) ^ GetTag(hash);
      if (index < page_count_) return &frames_[index];
    }
    return nullptr;
  }

  // Prefetches the page's frame and its first slots, if its bucket is already in the processor's cache.
  void PrefetchFrame(PageId page_id) const {
    const uint64_t hash = HashPageId(page_id);
    for (const auto& slot : buckets_[hash & bucket_mask_].entries) {
      const uint64_t entry = slot.load(std::memory_order_relaxed);
      if ((entry & kTagMask) != GetTag(hash)) continue;
      PrefetchLine(&frames_[entry & ~kTagMask]);
      PrefetchPage(entry & ~kTagMask);
    }
  }

  // The frame may lose the page at any time until it is latched.
  [[nodiscard]] Frame* FindFrame(PageId page_id) const {
    const uint64_t hash = HashPageId(page_id);
    for (size_t distance = 0; distance <= bucket_mask_; ++distance) {
      const Bucket& bucket = buckets_[(hash + distance) & bucket_mask_];
      for (const auto& slot : bucket.entries) {
        const uint64_t entry = slot.load();
        if ((entry & kTagMask) != GetTag(hash)) continue;
        const size_t index = entry & ~kTagMask;
        PrefetchPage(index);
        if (frames_[index].GetPageId() == page_id) return &frames_[index];
      }
      if (bucket.overflow_count.load() == 0) break;
    }
    return nullptr;
  }

  // The caller holds the frame's latch exclusively, in both.
  void InsertFrame(Frame& frame, PageId page_id) {
    frame.SetPageId(page_id);
    ReplaceEntry(page_id, 0, MakeEntry(frame, page_id), 1);
  }
  void RemoveFrame(Frame& frame) {
    const PageId page_id = frame.GetPageId();
    frame.SetPageId(kReservedPage);
    ReplaceEntry(page_id, MakeEntry(frame, page_id), 0, -1);
  }
  // The same for both frames, under LockPage.
  void ReplaceFrame(Frame& old_frame, Frame& new_frame) {
    const PageId page_id = old_frame.GetPageId();
    new_frame.SetPageId(page_id);
    ReplaceEntry(page_id, MakeEntry(old_frame, page_id), MakeEntry(new_frame, page_id), 0);
    old_frame.SetPageId(kReservedPage);
  }

 private:
  // An entry is a tag from the hash and a frame index, or zero.
  static constexpr uint64_t kTagMask = ~uint64_t{0} << 32;

  struct alignas(kCacheLineBytes) Bucket {
    std::array<std::atomic<uint64_t>, 7> entries;
    // How many entries found this bucket full and went on to a later one.
    std::atomic<int32_t> overflow_count;
    SpinLock lock;
  };

  void PrefetchPage(size_t frame_index) const {
    frame_index < page_count_ ? PrefetchSlots(pages_[frame_index])
                              : PrefetchCell(partial_blocks_[frame_index - page_count_].bytes.data());
  }

  static uint64_t GetTag(uint64_t hash) { return (hash & kTagMask) | uint64_t{1} << 32; }
  [[nodiscard]] uint64_t MakeEntry(const Frame& frame, PageId page_id) const {
    return GetTag(HashPageId(page_id)) | frames_.GetIndex(frame);
  }

  void ReplaceEntry(PageId page_id, uint64_t old_entry, uint64_t new_entry, int32_t overflow_change) {
    for (size_t index = HashPageId(page_id);; ++index) {
      Bucket& bucket = buckets_[index & bucket_mask_];
      for (auto& slot : bucket.entries) {
        uint64_t expected = old_entry;
        if (slot.load() == old_entry && slot.compare_exchange_strong(expected, new_entry)) return;
      }
      bucket.overflow_count += overflow_change;
    }
  }

  const MappedArray<Frame>& frames_;
  const MappedArray<Page>& pages_;
  const MappedArray<PartialPageBlock>& partial_blocks_;
  // The frames from this index on are partial.
  const size_t page_count_;
  const size_t bucket_mask_;
  MappedArray<Bucket> buckets_;
};

}  // namespace hexad::engine
