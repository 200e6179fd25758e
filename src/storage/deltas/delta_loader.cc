#include "storage/deltas/delta_loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/huge_pages.h"
#include "runtime/probe.h"
#include "storage/deltas/delta_file.h"

namespace hexad::storage {
namespace {

// Enough to keep a loop busy while files are opened and read.
constexpr size_t kConcurrentCopiesPerLoop = 4;
constexpr size_t kBlocksPerAllocation = kHugePageBytes / RedoBlockPool::kBlockBytes;

std::span<const RedoRecord> GetRecordsAbove(std::span<const RedoRecord> records, Lsn lsn) {
  return {std::ranges::upper_bound(records, lsn, {}, &RedoRecord::lsn), records.end()};
}

// Builds a new index of one copy's delta files on another loop, and then replaces the copy's own. It belongs to the
// main loop.
class CopyLoader {
 public:
  CopyLoader(CopyStore& store, SegmentCopy& copy, EventLoop& loop) : store_(store), copy_(copy), loop_(loop) {}

  void LoadFiles() {
    while (copy_.IsUsable() && !copy_.HasLoadedDeltas()) {
      // A page transfer may raise the page base at any time.
      if (loaded_lsn_ < copy_.page_base.lsn) {
        redo_ = RedoIndex();
        loaded_lsn_ = copy_.page_base.lsn;
      }
      if (loaded_lsn_ < copy_.chain.GetBase()) {
        LoadNextFile();
        continue;
      }
      copy_.redo = std::move(redo_);
      copy_.indexed_lsn = loaded_lsn_;
      AlignRedoWithChain(copy_);
      store_.GetIndexer().GetUnindexedChunkEvent().Notify();
      return;
    }
  }

 private:
  void LoadNextFile() {
    const DeltaList::Entry* next = copy_.deltas.FindFileAfter(loaded_lsn_);
    // A page transfer has removed the file, and is about to raise the page base.
    if (next == nullptr || next->GetBegin() > loaded_lsn_) return Sleep(store_.GetOptions().maintenance_period);
    const DeltaList::Entry file = *next;
    absl::Status status;
    RunOnLoop(loop_, [&] { status = IndexFile(file); });
    if (status.ok()) {
      RecordProbe("storage.delta_loaded");
    } else if (IsResourceShortage(status) || !copy_.deltas.HasFile(file.record)) {
      Sleep(store_.GetOptions().maintenance_period);
    } else {
      RecordProbe("storage.delta_unreadable");
      store_.FailUnreadableCopy(copy_, GetMessage(status));
    }
  }

  // These two run on `loop_`.
  absl::Status IndexFile(const DeltaList::Entry& file) {
    HEXAD_ASSIGN_OR_RETURN(const std::string contents,
                           ReadDeltaFile(store_.GetEnvironment().GetDisk(), copy_.id, file.record));
    const auto add_records = [this](std::span<const RedoRecord> records) {
      records = GetRecordsAbove(records, loaded_lsn_);
      if (records.empty()) return;
      redo_.AddRecords(records, [this](bool is_first_block) { return TakeBlock(is_first_block); });
      loaded_lsn_ = records.back().lsn;
    };
    HEXAD_RETURN_IF_ERROR(DecodeDelta(copy_.segment, file.GetBegin(), file.GetEndLsn(), contents, add_records));
    loaded_lsn_ = file.GetEndLsn();
    return absl::OkStatus();
  }

  std::shared_ptr<char[]> TakeBlock(bool is_first_block) {
    if (spare_blocks_.empty()) {
      RunOnLoop(main_loop_, [&] {
        spare_blocks_.resize(is_first_block ? 1 : kBlocksPerAllocation);
        std::ranges::generate(spare_blocks_, [&] { return store_.GetBlockPool().AllocateBlock(is_first_block); });
      });
    }
    std::shared_ptr<char[]> block = std::move(spare_blocks_.back());
    spare_blocks_.pop_back();
    return block;
  }

  CopyStore& store_;
  SegmentCopy& copy_;
  EventLoop& main_loop_ = *EventLoop::GetCurrent();
  EventLoop& loop_;
  // Has the records from the page base to `loaded_lsn_`.
  RedoIndex redo_;
  Lsn loaded_lsn_;
  std::vector<std::shared_ptr<char[]>> spare_blocks_;
};

}  // namespace

void StartLoadingDeltas(CopyStore& store, std::span<EventLoop* const> loops, Duration timeout) {
  std::vector<CopyPointer> copies = store.ListCopies();
  std::erase_if(copies, [](const CopyPointer& copy) { return copy->HasLoadedDeltas(); });
  if (copies.empty()) return;
  // The loops then get about equal shares.
  std::ranges::stable_sort(copies, std::greater(), [](const CopyPointer& copy) { return copy->GetBacklogBytes(); });
  const auto finished = std::make_shared<Event>();
  Spawn([&store, copies, loops, finished] {
    const TimePoint start_time = GetTime();
    size_t next_index = 0;
    const size_t fiber_count = kConcurrentCopiesPerLoop * loops.size();
    RunConcurrently(fiber_count, fiber_count, [&](size_t fiber_index) {
      while (next_index < copies.size()) {
        CopyLoader(store, *copies[next_index++], *loops[fiber_index % loops.size()]).LoadFiles();
      }
    });
    spdlog::info("loaded the delta files of {} copies in {} ms", copies.size(), (GetTime() - start_time) / 1ms);
    finished->Notify();
  });
  finished->Wait(GetTime() + timeout);
}

absl::Status IndexDelta(CopyStore& store, SegmentCopy& copy, Lsn begin, Lsn end, std::string_view contents) {
  if (copy.indexed_lsn < begin) return absl::OkStatus();
  HEXAD_RETURN_IF_ERROR(DecodeDelta(copy.segment, begin, end, contents, [&](std::span<const RedoRecord> records) {
    records = GetRecordsAbove(records, copy.indexed_lsn);
    if (records.empty() || !copy.IsUsable()) return;
    copy.redo.AddRecords(records, store.GetBlockPool());
    copy.indexed_lsn = records.back().lsn;
  }));
  if (!copy.IsUsable()) return absl::OkStatus();
  copy.indexed_lsn = std::max(copy.indexed_lsn, end);
  copy.indexed_bytes = copy.GetBacklogBytes(copy.indexed_lsn);
  store.GetIndexer().GetUnindexedChunkEvent().Notify();
  return absl::OkStatus();
}

}  // namespace hexad::storage
