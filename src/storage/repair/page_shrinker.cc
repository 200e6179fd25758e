#include "storage/repair/page_shrinker.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

constexpr uint32_t kMaxImageBytes = kPageBytes / 4;
// An image replaces only one that is at least this many times its size.
constexpr uint64_t kMinShrinkFactor = 2;
constexpr PageIndex kRequestPageCount = 1024;
// One commit takes about this fraction of the space that is left for cleaning, which must then free the old images.
constexpr int64_t kSpaceDivisor = 4;

}  // namespace

void PageShrinker::Start() {
  Spawn([this] {
    while (true) {
      Sleep(store_.GetOptions().gossip_period);
      if (store_.GetDiskSpace().GetLevel() == pb::SPACE_SUFFICIENT) {
        progress_by_copy_.clear();
        continue;
      }
      for (const CopyPointer& copy : store_.ListCopies()) {
        if (IsBlockedBySpace(*copy) && copy->HasPages() && copy->pages.GetPageLimit() > 0) {
          ShrinkPages(*copy, progress_by_copy_[copy->id]);
        }
      }
    }
  });
}

bool PageShrinker::IsBlockedBySpace(const SegmentCopy& copy) const {
  const pb::SpaceLevel level = store_.GetDiskSpace().GetLevel();
  return level == pb::SPACE_EXHAUSTED || (level == pb::SPACE_LOW && copy.state.IsFilling());
}

void PageShrinker::ShrinkPages(SegmentCopy& copy, Progress& progress) {
  const std::vector<PeerCopy> sources = peers_.DescribeFullVoters(store_, copy.segment, QuorumRule(copy.rule));
  if (sources.empty() || !copy.HasPages() || copy.IsWritingPages()) return;
  const PeerCopy& source = *std::ranges::max_element(sources, {}, &PeerCopy::GetInitializedLsn);
  if (source.GetInitializedLsn() <= std::max(progress.finished_lsn, copy.page_base.lsn)) return;
  if (progress.next_page == 0) progress.pass_lsn = source.GetInitializedLsn();

  const PageWriteLock lock(copy);
  Progress new_progress = progress;
  PageFileWriter writer = store_.CreatePageWriter(copy, SpaceUse::kCleaning);
  FetchSmallerImages(copy, source, new_progress, writer);
  const absl::StatusOr<std::vector<PageFile>> files = writer.Finish();
  if (!files.ok()) return;
  progress =
      new_progress.next_page < copy.pages.GetPageLimit() ? new_progress : Progress{.finished_lsn = progress.pass_lsn};
  if (files->empty()) return;
  RecordProbe("storage.pages_shrunk");
  // The images may be older than the base that an interrupted transfer was to reach.
  copy.unfinished_transfer.reset();
  store_.GetManifests().CommitFetchedPages(copy, *files);
}

void PageShrinker::FetchSmallerImages(SegmentCopy& copy, const PeerCopy& source, Progress& progress,
                                      PageFileWriter& writer) {
  pb::FetchPagesRequest request;
  *request.mutable_copy() = CreateCopyReference(copy.segment, source.description.status().copy_id());
  // Every stored page must include the records up to the copy's page base, as any newer image does.
  request.set_changed_after(std::max(progress.finished_lsn, copy.page_base.lsn).GetValue());
  request.set_page_count(kRequestPageCount);
  request.set_max_image_bytes(kMaxImageBytes);
  int64_t budget_bytes = store_.GetDiskSpace().GetUsableBytes(SpaceUse::kCleaning) / kSpaceDivisor;
  while (budget_bytes > 0 && progress.next_page < copy.pages.GetPageLimit() && copy.IsUsable()) {
    const PageIndex end_page = progress.next_page + kRequestPageCount;
    request.set_first_page_index(progress.next_page);
    auto reply = source.peer->GetPageClient(0).CallWithProgressTimeout<pb::FetchPagesReply>(
        request, store_.GetOptions().fetch_timeout);
    if (!reply.ok()) return;
    // The images may be newer than this node's minimum read point, but not than the source's.
    store_.GetEpochs().AdoptProgress(reply->progress());
    const ImageBatch batch = TakeImages(*reply);
    const absl::StatusOr<std::vector<std::string_view>> images = batch.ListImages(copy.segment);
    if (!images.ok()) return;
    for (const std::string_view image : *images) {
      const PageImageHeader header = GetPageImageHeader(image);
      const PageIndex page = header.page_index;
      if (header.is_invalid || page >= copy.pages.GetPageLimit() ||
          kMinShrinkFactor * image.size() > copy.pages.GetImageBytes({&page, 1})) {
        continue;
      }
      if (budget_bytes <= 0 || !writer.AddImage(image)) return;
      budget_bytes -= std::ssize(image) + static_cast<int64_t>(sizeof(PageFileEntry));
      progress.next_page = page + 1;
    }
    progress.next_page = end_page;
  }
}

}  // namespace hexad::storage
