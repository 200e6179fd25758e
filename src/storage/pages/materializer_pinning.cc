// The part of Materializer that keeps the pages of pinned snapshots. See journal/decisions/pinned_snapshots.md.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/materializer.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// The share of the redo memory that held redo may take before a pin releases it. That much starts a paced job.
constexpr double kPinRequestRatio = 0.45;
// Bounds the time for which a step of MergePinnedPages delays the next materialization.
constexpr size_t kBatchesPerMergeStep = 64;

std::shared_ptr<PinnedPages> FindOrAddPinnedPages(CopyStore& store, SegmentCopy& copy, Lsn snapshot) {
  std::shared_ptr<PinnedPages>& entry = copy.pinned_pages[snapshot];
  if (entry == nullptr) {
    Environment& environment = store.GetEnvironment();
    entry = std::make_shared<PinnedPages>(environment, store.GetOptions(), copy.segment, environment.DrawRandom());
  }
  return entry;
}

}  // namespace

PinnedSnapshots Materializer::ListKeptSnapshots() const {
  PinnedSnapshots snapshots = store_.GetEpochs().GetPinnedSnapshots();
  std::erase_if(snapshots, [&](Lsn lsn) { return lsn <= expired_lsn_; });
  return snapshots;
}

void Materializer::DropUnusedPinnedPages() {
  const PinnedSnapshots snapshots = ListKeptSnapshots();
  const Lsn oldest_lsn = snapshots.empty() ? Lsn::GetMax() : snapshots.front();
  for (const auto& [segment, copy] : store_.GetCopies()) {
    store_.DropPinnedPages(*copy, [&](Lsn snapshot) { return snapshot < oldest_lsn; });
  }
}

void Materializer::LimitPinnedPages() {
  DropUnusedPinnedPages();
  Lsn oldest_lsn = Lsn::GetMax();
  for (const auto& [segment, copy] : store_.GetCopies()) {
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
  DropUnusedPinnedPages();
}

bool Materializer::StorePinnedPages(SegmentCopy& copy, Lsn target) {
  // Copied, because it may change during a job. Any snapshot that joins it then is at or above `target`.
  const PinnedSnapshots snapshots = ListKeptSnapshots();
  // Each record replaces a version of only the newest snapshot below it, from which older ones read that version too.
  // The oldest goes first, so that FindPinnedStore never returns a newer version than one that is still to be stored.
  for (size_t index = 0; index < snapshots.size(); ++index) {
    const Lsn snapshot = snapshots[index];
    const Lsn last_lsn = index + 1 < snapshots.size() ? std::min(target, snapshots[index + 1]) : target;
    if (snapshot <= expired_lsn_ || std::max(snapshot, copy.page_base.lsn) >= last_lsn) continue;
    if (!StorePinnedPages(copy, last_lsn, snapshot)) return false;
  }
  return true;
}

bool Materializer::StorePinnedPages(SegmentCopy& copy, Lsn last_lsn, Lsn snapshot) {
  if (store_.GetDiskSpace().IsReclaiming()) {
    ExpireSnapshots(snapshot);
    return true;
  }
  const std::shared_ptr<PinnedPages> pinned = FindOrAddPinnedPages(store_, copy, snapshot);
  if (pinned->stored_lsn >= last_lsn) return true;
  const auto is_dropped = [&] { return !copy.pinned_pages.contains(snapshot); };

  const RedoSnapshot redo = copy.redo.GetSnapshot();
  const RedoAddress begin = copy.redo.FindEnd(std::max({snapshot, pinned->stored_lsn, copy.page_base.lsn}));
  const RedoAddress end = copy.redo.FindEnd(last_lsn);
  PagesToPin missing;
  // Copied, because the main loop may drop entries meanwhile.
  const PinnedPageMap pinned_pages = copy.pinned_pages;
  RunOnLoop(background_loop_, [&] { missing = FindPagesToPin(redo, begin, end, snapshot, pinned_pages); });
  const auto redo_bytes = static_cast<double>(copy.GetRedoBytes(std::max(snapshot, copy.page_base.lsn), last_lsn));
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
    RaiseAdmissionLimit(static_cast<uint64_t>(redo_bytes * static_cast<double>(result.page_count) /
                                              static_cast<double>(missing.pages.size())));
  }
  pinned->stored_lsn = last_lsn;
  return copy.IsUsable();
}

bool Materializer::MergePinnedPages() {
  const PinnedSnapshots snapshots = ListKeptSnapshots();
  if (snapshots.empty() || store_.GetDiskSpace().IsReclaiming()) return false;
  for (const CopyPointer& copy : store_.ListCopies()) {
    for (const auto& [snapshot, pinned] : copy->pinned_pages) {
      const auto newer = std::ranges::upper_bound(snapshots, snapshot);
      if (newer != snapshots.begin() && *std::prev(newer) != snapshot) {
        return MergePinnedPages(*copy, snapshot, *std::prev(newer));
      }
    }
  }
  return false;
}

bool Materializer::MergePinnedPages(SegmentCopy& copy, Lsn ended_snapshot, Lsn older_snapshot) {
  const std::shared_ptr<PinnedPages> source = copy.pinned_pages.at(ended_snapshot);
  const std::shared_ptr<PinnedPages> destination = FindOrAddPinnedPages(store_, copy, older_snapshot);
  std::vector<PageIndex> pages;
  for (PageIndex page = source->merged_page_limit;
       page < source->pages.GetPageLimit() && pages.size() < kBatchesPerMergeStep * options_.batch_page_count; ++page) {
    if (source->pages.HasPage(page) && !destination->pages.HasPage(page)) pages.push_back(page);
  }
  if (pages.empty()) {
    store_.DropPinnedPages(copy, [&](Lsn snapshot) { return snapshot == ended_snapshot; });
    return true;
  }
  RecordProbe("storage.pinned_pages_merged");
  const auto clear_newer_images = [&](size_t /*first_index*/, StoredImages& batch) {
    for (std::string& image : batch.images) {
      if (!image.empty() && GetPageImageHeader(image).lsn > older_snapshot) image.clear();
    }
  };
  const RewriteResult result =
      RewritePages(copy, pages, {}, SpaceUse::kOptionalCopy, clear_newer_images, destination.get(), source.get());
  if (result.page_count == 0 || !result.has_space) return false;
  source->merged_page_limit = pages[result.page_count - 1] + 1;
  return true;
}

}  // namespace hexad::storage
