#include "storage/service/copy_exchange.h"

#include <array>

#include "storage/pages/page_builder.h"
#include "storage/repair/catch_up_throttle.h"
#include "storage/repair/page_import.h"
#include "storage/service/volume_service.h"

namespace hexad::storage {
namespace {

// Bounds the main loop's time for one call.
constexpr PageIndex kMaxScannedPageCount = 4096;

ExportedPages SelectChangedPages(const SegmentCopy& copy, Lsn changed_after, Lsn snapshot, PageIndex first_page,
                                 size_t max_page_count) {
  const auto has_changed = [&](PageIndex page) {
    if (copy.pages.MayBeNewer(page, changed_after)) return true;
    // Any page may have a record that is not indexed.
    if (copy.indexed_lsn < std::min(snapshot, copy.chain.GetTail())) return true;
    const RedoAddress record = copy.redo.FindLastRecord(page, snapshot);
    return record != 0 && copy.redo.GetSnapshot().GetRecord(record).lsn > changed_after;
  };
  ExportedPages selection;
  for (PageIndex page = first_page, page_limit = GetWrittenPageLimit(copy); page < page_limit; ++page) {
    if (selection.indexes.size() == max_page_count || page - first_page == kMaxScannedPageCount) {
      selection.next_page = page;
      break;
    }
    if (has_changed(page)) selection.indexes.push_back(page);
  }
  return selection;
}

}  // namespace

absl::StatusOr<ExportedPages> CopyExchange::ExportPages(const pb::SegmentVersion& version, Lsn changed_after,
                                                        PageIndex first_page) {
  const auto read_pages = [&]() -> absl::StatusOr<ExportedPages> {
    const Lsn snapshot = Lsn::FromValue(version.snapshot_lsn());
    HEXAD_ASSIGN_OR_RETURN(CopyPointer copy, volume_service_.FindVersion(version));
    ExportedPages result =
        SelectChangedPages(*copy, changed_after, snapshot, first_page, store_.GetOptions().batch_page_count);
    if (result.indexes.empty()) return result;
    throttle_.WaitForBudget(result.indexes.size() * kPageBytes);
    HEXAD_ASSIGN_OR_RETURN(copy, volume_service_.FindVersion(version));
    HEXAD_ASSIGN_OR_RETURN(result.pages, ReadPages(store_, *copy, result.indexes, snapshot));
    return result;
  };
  absl::StatusOr<ExportedPages> result;
  RunOnLoop(main_loop_, [&] { result = read_pages(); });
  return result;
}

absl::Status CopyExchange::ImportPages(SegmentId segment, uint64_t copy_id, ChainPoint base, CopySource& source) {
  EventLoop& source_loop = *EventLoop::GetCurrent();
  absl::Status status;
  RunOnLoop(main_loop_, [&] { status = RunImport(segment, copy_id, base, source, source_loop); });
  return status;
}

absl::Status CopyExchange::RunImport(SegmentId segment, uint64_t copy_id, ChainPoint base, CopySource& source,
                                     EventLoop& source_loop) {
  const CopyPointer copy = store_.FindCopy(segment, copy_id);
  if (copy == nullptr || !copy->HasPages()) {
    return MakeError(absl::StatusCode::kUnavailable, "the node has no usable copy of segment {}", segment);
  }
  if (copy->chain.GetTail() >= base.lsn) return absl::OkStatus();
  if (store_.GetEpochs().GetEpoch() != 0) return absl::FailedPreconditionError("the volume already exists");
  if (copy->IsWritingPages()) return MakeError(absl::StatusCode::kAborted, "segment {} is being filled", segment);

  const PageWriteLock lock(*copy);
  const std::array loops = {&transfer_loop_};
  PageImport import(store_, *copy, loops, SpaceUse::kNewCopy);
  if (const absl::Status status = import.CopyFrom(source, source_loop, 0); !status.ok()) {
    import.Discard();
    return status;
  }
  std::vector<PageFile> files;
  HEXAD_RETURN_IF_ERROR(import.Finish(files));
  store_.GetManifests().CommitPages(*copy, files, base);
  return absl::OkStatus();
}

}  // namespace hexad::storage
