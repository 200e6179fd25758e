// The part of Materializer that keeps the pages of pinned snapshots. See journal/decisions/pinned_snapshots.md.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/materializer.h"

namespace hexad::storage {
namespace {

// The share of the redo memory that held redo may take before a pin releases it. That much starts a paced job.
constexpr double kPinRequestRatio = 0.45;

}  // namespace

void Materializer::LimitPinnedPages() {
  PinnedSnapshots snapshots = store_.GetEpochs().GetPinnedSnapshots();
  std::erase_if(snapshots, [&](Lsn lsn) { return lsn <= expired_lsn_; });
  Lsn oldest_lsn = Lsn::GetMax();
  for (const auto& [segment, copy] : store_.GetCopies()) {
    store_.DropPinnedPages(*copy, snapshots);
    if (!copy->pinned_pages.empty()) oldest_lsn = std::min(oldest_lsn, copy->pinned_pages.begin()->first);
  }
  // The quota is half of the surplus that the node would have without pinned pages.
  const int64_t free_quota_bytes =
      store_.GetDiskSpace().GetSurplusBytes() / 2 - static_cast<int64_t>(store_.GetPinnedPageBytes() / 2);
  if (free_quota_bytes < 0 && oldest_lsn != Lsn::GetMax()) ExpireSnapshots(oldest_lsn);
  // A node that might not have the space for every page holds the redo for as long as it can.
  should_request_pin_ =
      static_cast<double>(backlog_.held_bytes) > kPinRequestRatio * static_cast<double>(options_.redo_memory_bytes) &&
      free_quota_bytes > static_cast<int64_t>(store_.GetLivePageBytes() + backlog_.total_bytes);
  should_request_pin_ |= std::ranges::any_of(
      store_.GetCopies(), [](const auto& entry) { return GetTime() < entry.second->pin_request_deadline; });
}

void Materializer::ExpireSnapshots(Lsn last_lsn) {
  RecordProbe("storage.pinned_snapshot_expired");
  spdlog::warn("the node has no disk space for the pages of the snapshot at LSN {}: pinned_bytes={}", last_lsn,
               store_.GetPinnedPageBytes());
  expired_lsn_ = std::max(expired_lsn_, last_lsn);
  PinnedSnapshots snapshots = store_.GetEpochs().GetPinnedSnapshots();
  std::erase_if(snapshots, [&](Lsn lsn) { return lsn <= expired_lsn_; });
  for (const auto& [segment, copy] : store_.GetCopies()) store_.DropPinnedPages(*copy, snapshots);
}

bool Materializer::StorePinnedPages(SegmentCopy& copy, Lsn target) {
  // Copied, because it may change during a job. Any snapshot that joins it then is at or above `target`.
  return std::ranges::all_of(PinnedSnapshots(store_.GetEpochs().GetPinnedSnapshots()), [&](Lsn snapshot) {
    return snapshot <= expired_lsn_ || snapshot >= target || StorePinnedPages(copy, target, snapshot);
  });
}

bool Materializer::StorePinnedPages(SegmentCopy& copy, Lsn target, Lsn snapshot) {
  if (store_.GetDiskSpace().IsReclaiming()) {
    ExpireSnapshots(snapshot);
    return true;
  }
  Environment& environment = store_.GetEnvironment();
  std::shared_ptr<PinnedPages>& entry = copy.pinned_pages[snapshot];
  if (entry == nullptr)
    entry = std::make_shared<PinnedPages>(environment, options_, copy.segment, environment.DrawRandom());
  const std::shared_ptr<PinnedPages> pinned = entry;
  const auto is_dropped = [&] { return !copy.pinned_pages.contains(snapshot); };

  const RedoSnapshot redo = copy.redo.GetSnapshot();
  const RedoAddress begin = copy.redo.FindEnd(std::max({snapshot, pinned->stored_lsn, copy.page_base.lsn}));
  const RedoAddress end = copy.redo.FindEnd(target);
  PagesToPin missing;
  RunOnLoop(background_loop_, [&] { missing = FindPagesToPin(redo, begin, end, snapshot, *pinned); });
  for (size_t done_count = 0; done_count < missing.pages.size() && !is_dropped();) {
    RecordProbe("storage.pages_pinned");
    const auto pages = std::span(missing.pages).subspan(done_count);
    const auto build_images = [&](size_t first_index, StoredImages& batch) {
      for (size_t index = 0; index < batch.images.size(); ++index) {
        const PageIndex page = pages[first_index + index];
        const RedoAddress last_record = missing.last_records[done_count + first_index + index];
        if (!BuildPinnedImage({copy.segment, page}, redo, last_record, snapshot, batch.images[index])) {
          batch.damaged_pages.push_back(page);
        }
      }
    };
    const RewriteResult result = RewritePages(copy, pages, {}, SpaceUse::kOptionalCopy, build_images, pinned.get());
    if (!copy.damaged_pages.empty()) return false;
    if (result.page_count == 0 || !result.has_space) ExpireSnapshots(snapshot);
    done_count += result.page_count;
  }
  pinned->stored_lsn = std::max(pinned->stored_lsn, target);
  return copy.IsUsable();
}

}  // namespace hexad::storage
