#include "engine/btree/snapshot_reader.h"

#include <algorithm>

namespace hexad::engine {

PageView SnapshotReader::ReadPage(PageId page_id, Lsn snapshot) {
  if (std::optional<PageView> view = FindOldVersion(page_id, snapshot)) return *std::move(view);
  return GetVersion(pool_.LatchShared(page_id, context_), snapshot);
}

PageView SnapshotReader::ReadCell(PageId page_id, std::string_view key, Lsn snapshot) {
  if (std::optional<PageView> view = FindOldVersion(page_id, snapshot)) return *std::move(view);
  if (old_version_reader_.IsSnapshotOld(snapshot) && old_version_reader_.StartRead(page_id, snapshot, key)) {
    if (const Page* const page = old_version_reader_.WaitForVersion(page_id, snapshot)) return CreateView({}, *page);
  }
  uncached_cell_ = pool_.TryReadUncachedCell(page_id, key, snapshot, context_);
  if (uncached_cell_) return CreateView({}, *uncached_cell_);
  return GetVersion(pool_.LatchLeafShared(page_id, key, context_), snapshot);
}

std::optional<PageView> SnapshotReader::FindOldVersion(PageId page_id, Lsn snapshot) {
  if (const Page* const page = old_version_reader_.WaitForVersion(page_id, snapshot)) return CreateView({}, *page);
  if (SharedLatch latch = pool_.GetOldVersions().TryLatchVersion(page_id, snapshot, context_.loop, Access::kNormal)) {
    const Page& page = latch.GetPage();
    return CreateView(std::move(latch), page);
  }
  if (use_count_ == 0) return std::nullopt;
  for (OldVersion& version : old_versions_) {
    if (version.page_id != page_id || version.snapshot != snapshot) continue;
    version.last_use = ++use_count_;
    return CreateView({}, *version.page);
  }
  return std::nullopt;
}

PageView SnapshotReader::GetVersion(SharedLatch latch, Lsn snapshot) {
  if (const Page& page = latch.GetPage(); page.lsn <= snapshot) return CreateView(std::move(latch), page);

  const PageId page_id = latch.GetFrame().GetPageId();
  OldVersion& version = *std::ranges::min_element(old_versions_, {}, &OldVersion::last_use);
  if (version.page == nullptr) version.page = std::make_unique_for_overwrite<Page>();
  version.last_use = ++use_count_;
  // The entry names no page until the read has succeeded, nor one that would serve only one key.
  version.page_id = kReservedPage;
  old_version_reader_.ReadVersion(latch, snapshot, *version.page);
  if (!IsPartialPage(*version.page)) version.page_id = page_id;
  version.snapshot = snapshot;
  return CreateView({}, *version.page);
}

void SnapshotReader::CopyPage(PageId page_id, Lsn snapshot, Access access, Page& result) {
  if (const Page* const page = old_version_reader_.WaitForVersion(page_id, snapshot)) {
    result = *page;
    if (access == Access::kScan) old_version_reader_.DiscardVersion(page_id, snapshot);
  } else if (const SharedLatch version =
                 pool_.GetOldVersions().TryLatchVersion(page_id, snapshot, context_.loop, access)) {
    result = version.GetPage();
  } else if (SharedLatch latch = pool_.LatchShared(page_id, context_, access); latch.GetPage().lsn <= snapshot) {
    result = latch.GetPage();
  } else {
    old_version_reader_.ReadVersion(latch, snapshot, result);
  }
  RecordRead(result);
}

PageView SnapshotReader::ReadLeaf(PageId root, std::string_view key, Lsn snapshot) {
  PageId page_id = root;
  for (size_t level = SIZE_MAX; level > 1;) {
    PageView view = ReadPage(page_id, snapshot);
    level = GetLevel(view.page);
    if (level == 0) return view;
    page_id = GetChild(view.page, FindChildIndex(view.page, key));
  }
  return ReadCell(page_id, key, snapshot);
}

PageView SnapshotReader::ReadHintedLeaf(PageId root, std::string_view key, Lsn snapshot, const LeafHint& hint) {
  if (hint.IsValid()) {
    // A leaf gets a record whenever it takes over keys, so one without a later record covered `key` at the snapshot.
    SharedLatch latch = pool_.TryLatchShared(*hint.frame, hint.frame->GetPageId(), context_.loop);
    if (latch && hint.IsValid() && latch.GetPage().lsn <= snapshot)
      return CreateView(std::move(latch), *hint.frame->page);
  }
  return ReadLeaf(root, key, snapshot);
}

bool SnapshotReader::ReadEntry(PageId root, std::string_view key, Lsn snapshot, std::string& value,
                               const LeafHint& hint) {
  PageView leaf = ReadHintedLeaf(root, key, snapshot, hint);
  const CellPosition position =
      leaf.latch ? hint.FindPosition(leaf.latch.GetFrame(), key) : SearchCells(leaf.page, key);
  const LeafEntry entry = position.is_match ? ParseLeafCell(GetCell(leaf.page, position.index)) : LeafEntry();
  if (position.is_match) value = entry.value;
  const PageId partial_page_id =
      leaf.latch && IsPartialPage(leaf.page) ? leaf.latch.GetFrame().GetPageId() : kReservedPage;
  leaf.latch.Release();
  // No write follows on a replica, so the frame has served its purpose.
  if (partial_page_id != kReservedPage) pool_.DiscardReplicaCell(partial_page_id, context_.loop);
  if (entry.is_overflow) ExpandReference(snapshot, value);
  return position.is_match;
}

double SnapshotReader::EstimateRangeFraction(PageId root, const KeyRange& range, Lsn snapshot) {
  const double start_position = EstimateLeafPosition(root, range.start, snapshot);
  return std::max(0.0, EstimateLeafPosition(root, range.end, snapshot) - start_position);
}

double SnapshotReader::EstimateLeafPosition(PageId root, std::optional<std::string_view> key, Lsn snapshot) {
  double position = 0;
  double child_share = 1;
  for (PageId page_id = root;;) {
    const PageView view = ReadPage(page_id, snapshot);
    if (GetLevel(view.page) == 0) return position;
    const size_t index = key ? FindChildIndex(view.page, *key) : GetCellCount(view.page) - 1;
    child_share /= static_cast<double>(GetCellCount(view.page));
    position += child_share * static_cast<double>(index);
    if (GetLevel(view.page) == 1) return position;
    page_id = GetChild(view.page, index);
  }
}

OverflowPages SnapshotReader::ListOverflowPages(std::string_view reference, Lsn snapshot) {
  return ParseOverflowReference(
      reference, [&](PageId page_id, std::string& data) { data += GetRawData(ReadPage(page_id, snapshot).page); });
}

void SnapshotReader::ExpandReference(Lsn snapshot, std::string& value) {
  const OverflowPages pages = ListOverflowPages(value, snapshot);
  value.clear();
  value.reserve(pages.data_pages.size() * kRawDataBytes);
  ReadAhead read_ahead(pool_, context_.loop, Access::kNormal);
  for (size_t index = 0; index < pages.data_pages.size(); ++index) {
    read_ahead.PrefetchAfter(pages.data_pages, index);
    value += GetRawData(ReadPage(pages.data_pages[index], snapshot).page);
  }
  value.resize(pages.value_bytes);
}

void SnapshotReader::DiscardOldVersions() {
  uncached_cell_ = nullptr;
  old_version_reader_.Clear();
  if (std::exchange(use_count_, 0) > 0) old_versions_ = {};
}

}  // namespace hexad::engine
