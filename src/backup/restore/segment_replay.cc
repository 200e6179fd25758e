#include "backup/restore/segment_replay.h"

#include "backup/archiver/log_encoder.h"
#include "runtime/check.h"
#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"

namespace hexad::backup {
namespace {

constexpr size_t kImagesPerBatch = 256;

bool IsAtPage(const RunMerger& merger, PageId id) {
  return merger.GetEntry() != nullptr && merger.GetEntry()->page == id;
}

absl::Status MakeMalformedError(PageId id) {
  return MakeError(absl::StatusCode::kDataLoss, "the backup has a malformed entry for page {} of segment {}", id.index,
                   id.segment);
}

}  // namespace

SegmentReplay::SegmentReplay(const ArchiveStore& store, const pb::SegmentPlan& plan)
    : complete_lsn_(Lsn::FromValue(plan.snapshot().complete_lsn())),
      target_lsn_(Lsn::FromValue(plan.target_lsn())),
      images_(store, std::vector(plan.snapshot().layers().begin(), plan.snapshot().layers().end()),
              plan.snapshot().segment()),
      records_(store, std::vector(plan.log_runs().begin(), plan.log_runs().end()), plan.snapshot().segment()) {}

absl::StatusOr<std::vector<std::string>> SegmentReplay::FetchImages() {
  if (!std::exchange(is_started_, true)) {
    HEXAD_RETURN_IF_ERROR(images_.Advance());
    HEXAD_RETURN_IF_ERROR(records_.Advance());
  }
  std::vector<std::string> images;
  while (images.size() < kImagesPerBatch) {
    PageId id = kPointPage;
    for (const RunEntry* entry : {images_.GetEntry(), records_.GetEntry()}) {
      if (entry != nullptr) id = std::min(id, entry->page);
    }
    if (id == kPointPage) break;
    HEXAD_ASSIGN_OR_RETURN(std::string image, BuildImage(id));
    if (!image.empty()) images.push_back(std::move(image));
  }
  return images;
}

absl::StatusOr<std::string> SegmentReplay::BuildImage(PageId id) {
  if (id.index >= storage::kMaxSegmentPageCount) return MakeMalformedError(id);
  std::string image;
  Lsn image_lsn;
  // The newest image comes last.
  while (IsAtPage(images_, id)) {
    image = images_.GetEntry()->value;
    image_lsn = images_.GetEntry()->lsn;
    if (!storage::IsValidPageImage(id.segment, image) || storage::GetPageImageHeader(image).page_index != id.index ||
        image_lsn > target_lsn_) {
      return MakeMalformedError(id);
    }
    HEXAD_RETURN_IF_ERROR(images_.Advance());
  }
  std::optional<Page> page;
  absl::Status record_error;
  while (IsAtPage(records_, id)) {
    const RunEntry& entry = *records_.GetEntry();
    if (entry.lsn > std::max(complete_lsn_, image_lsn) && entry.lsn <= target_lsn_) {
      const std::optional<RedoRecord> record = DecodeRecordEntry(entry);
      if (!record || (!page && !storage::DecodePageImage(image, page.emplace()))) return MakeMalformedError(id);
      record_error.Update(storage::ApplyIfNewer(*record, *page));
    }
    HEXAD_RETURN_IF_ERROR(records_.Advance());
  }
  if (!page) return image;
  if (storage::IsPageInvalid(*page)) first_record_error_.Update(record_error);
  storage::EncodePageImage(id, *page, image);
  return image;
}

}  // namespace hexad::backup
