#include "storage/service/copy_exchange.h"

#include <array>
#include <numeric>

#include "storage/pages/page_builder.h"
#include "storage/repair/catch_up_throttle.h"
#include "storage/repair/page_import.h"
#include "storage/service/volume_service.h"

namespace hexad::storage {

absl::StatusOr<std::vector<Page>> CopyExchange::ExportPages(const pb::SegmentVersion& version, PageIndex first_page) {
  const auto read_pages = [&]() -> absl::StatusOr<std::vector<Page>> {
    const size_t max_page_count = store_.GetOptions().batch_page_count;
    throttle_.WaitForBudget(max_page_count * kPageBytes);
    HEXAD_ASSIGN_OR_RETURN(const CopyPointer copy, volume_service_.FindVersion(version));
    const PageIndex page_limit = GetWrittenPageLimit(*copy);
    if (first_page >= page_limit) return std::vector<Page>();
    std::vector<PageIndex> indexes(std::min<size_t>(max_page_count, page_limit - first_page));
    std::iota(indexes.begin(), indexes.end(), first_page);
    return ReadPages(store_, *copy, indexes, Lsn::FromValue(version.snapshot_lsn()));
  };
  absl::StatusOr<std::vector<Page>> pages;
  RunOnLoop(main_loop_, [&] { pages = read_pages(); });
  return pages;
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
