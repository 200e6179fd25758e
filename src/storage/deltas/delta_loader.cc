#include "storage/deltas/delta_loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/deltas/delta_file.h"

namespace hexad::storage {
namespace {

// Enough to keep the main loop busy while files are opened and read.
constexpr size_t kConcurrentCopyCount = 8;

void LoadNextFile(CopyStore& store, SegmentCopy& copy) {
  const DeltaList::Entry* next = copy.deltas.FindFileAfter(copy.indexed_lsn);
  // A page transfer has removed the file, and is about to raise the page base.
  if (next == nullptr || next->GetBegin() > copy.indexed_lsn) return Sleep(store.GetOptions().maintenance_period);
  const DeltaList::Entry file = *next;
  const absl::StatusOr<std::string> contents = ReadDeltaFile(store.GetEnvironment().GetDisk(), copy.id, file.record);
  const absl::Status status =
      contents.ok() ? IndexDelta(store, copy, file.GetBegin(), file.GetEndLsn(), *contents) : contents.status();
  if (status.ok()) {
    RecordProbe("storage.delta_loaded");
  } else if (IsResourceShortage(status)) {
    Sleep(store.GetOptions().maintenance_period);
  } else if (copy.deltas.HasFile(file.record)) {
    RecordProbe("storage.delta_unreadable");
    store.FailUnreadableCopy(copy, GetMessage(status));
  }
}

}  // namespace

void StartLoadingDeltas(CopyStore& store, Duration timeout) {
  std::vector<CopyPointer> copies = store.ListCopies();
  std::erase_if(copies, [](const CopyPointer& copy) { return copy->HasLoadedDeltas(); });
  if (copies.empty()) return;
  const auto finished = std::make_shared<Event>();
  Spawn([&store, copies, finished] {
    const TimePoint start_time = GetTime();
    RunConcurrently(copies.size(), kConcurrentCopyCount, [&](size_t index) {
      while (!copies[index]->HasLoadedDeltas()) LoadNextFile(store, *copies[index]);
    });
    spdlog::info("loaded the delta files of {} copies in {} ms", copies.size(), (GetTime() - start_time) / 1ms);
    finished->Notify();
  });
  finished->Wait(GetTime() + timeout);
}

absl::Status IndexDelta(CopyStore& store, SegmentCopy& copy, Lsn begin, Lsn end, std::string_view contents) {
  if (copy.indexed_lsn < begin) return absl::OkStatus();
  HEXAD_RETURN_IF_ERROR(DecodeDelta(copy.segment, begin, end, contents, [&](std::span<const RedoRecord> records) {
    const auto first = std::ranges::upper_bound(records, copy.indexed_lsn, {}, &RedoRecord::lsn);
    if (first == records.end() || !copy.IsUsable()) return;
    copy.redo.AddRecords({first, records.end()}, store.GetBlockPool());
    copy.indexed_lsn = records.back().lsn;
  }));
  if (!copy.IsUsable()) return absl::OkStatus();
  copy.indexed_lsn = std::max(copy.indexed_lsn, end);
  copy.indexed_bytes = copy.GetBacklogBytes(copy.indexed_lsn);
  store.GetIndexer().GetUnindexedChunkEvent().Notify();
  return absl::OkStatus();
}

}  // namespace hexad::storage
