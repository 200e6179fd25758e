#include "engine/transaction/session_speculative_reader.h"

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// An index entry, its row, and the row's other entries, each below uncached inner nodes.
constexpr size_t kMaxRoundCount = 12;
// Pages that are read at different times can form a cycle.
constexpr size_t kMaxTreeHeight = 32;
constexpr size_t kFramesPerRequestedKey = 8;
constexpr size_t kMaxRequestedKeyCount = 2048;
constexpr size_t kMaxRetainedBytes = size_t{16} << 10;

using LeafList = absl::InlinedVector<PageId, 32>;

// The range's first leaves under `parent`.
LeafList ListLeaves(const Page& parent, const KeyRange& range, bool is_reverse, size_t max_count) {
  const size_t begin_index = FindChildIndex(parent, range.start);
  const size_t end_index = range.end ? SearchCells(parent, *range.end).index : GetCellCount(parent);
  LeafList leaves;
  for (size_t offset = 0; begin_index + offset < end_index && offset < max_count; ++offset) {
    leaves.push_back(GetChild(parent, is_reverse ? end_index - 1 - offset : begin_index + offset));
  }
  return leaves;
}

void AppendEntries(const Page& leaf, const SpeculativeReader::RangeRequest& request,
                   SpeculativeReader::Entries& entries) {
  if (GetLevel(leaf) > 0) return;
  size_t begin_index = SearchCells(leaf, request.range.start).index;
  size_t end_index = request.range.end ? SearchCells(leaf, *request.range.end).index : GetCellCount(leaf);
  while (begin_index < end_index && entries.size() < request.max_entry_count) {
    const LeafEntry entry = ParseLeafCell(GetCell(leaf, request.is_reverse ? --end_index : begin_index++));
    entries.emplace_back(entry.key, entry.is_overflow ? "" : entry.value);
  }
}

}  // namespace

size_t SessionSpeculativeReader::GetMaxKeyCount() const {
  return std::min(pool_.GetFrames().GetFrameCount() / kFramesPerRequestedKey, kMaxRequestedKeyCount);
}

void SessionSpeculativeReader::LoadPages(absl::FunctionRef<void()> make_requests, Wait wait,
                                         absl::FunctionRef<void()> before_wait) {
  KeyPrefetcher& prefetcher = session_.prefetcher;
  std::optional<LoadThrottle::Reservation> reservation;
  bool has_descents = !prefetcher.IsResolved();
  bool has_requests = true;
  const auto is_uncached = [this](PageId page_id) { return pool_.FindFrame(page_id) == nullptr; };
  for (size_t round = 0; round < kMaxRoundCount && (has_requests || has_descents); ++round) {
    RunRequests([&] {
      if (has_requests) make_requests();
    });
    if (LookUpRoots()) {
      StartLoads();
      continue;
    }
    has_requests = !is_resolved_;
    has_descents = has_descents && prefetcher.RunDescents(GetLoop());

    KeyPrefetcher::PageList page_ids;
    LoadCount load_count = has_descents ? prefetcher.CountMissingPages() : LoadCount();
    for (const Miss& miss : misses_) {
      const bool is_awaited = wait != Wait::kExceptForWrites || !miss.is_for_write;
      if (is_awaited) page_ids.push_back(miss.page_id);
      // The loads that a lookahead has started need no admission.
      if (!is_awaited || is_uncached(miss.page_id)) ++(miss.query ? load_count.cell_count : load_count.page_count);
    }
    const size_t requested_count = page_ids.size();
    if (load_count.page_count + load_count.cell_count > 0 && !reservation) {
      session_.engine.miss_history.RecordMiss(GetLoop());
      // As for a commit, others may be waiting for the transaction's locks.
      const bool is_writing = !session_.write_set.GetRows().empty();
      pool_.ReserveLoads(load_count, session_.context, reservation,
                         is_writing ? LoadThrottle::Priority::kCommit : LoadThrottle::Priority::kNormal);
      if (has_descents) prefetcher.ReopenEvictedDescents();
    }
    if (has_descents) prefetcher.ListMissingPages(page_ids);
    StartLoads();
    if (has_descents) prefetcher.PrefetchMissingPages(GetLoop());
    if (page_ids.empty() && old_version_page_ids_.empty()) return;

    before_wait();
    pool_.WaitForLoads(page_ids, session_.context);
    // After a failure or an eviction, the statement loads its pages itself, and reports any error.
    has_requests &=
        WaitForOldVersions() && std::ranges::none_of(std::span(page_ids).first(requested_count), is_uncached);
    if (has_descents) prefetcher.ResumeDescents(session_.context);
  }
}

void SessionSpeculativeReader::StartLookahead(absl::FunctionRef<void()> make_requests) {
  LookaheadBudget& budget = session_.engine.lookahead_budget;
  lookahead_capacity_ = budget.GetCapacity(lookahead_share_, GetTime());
  is_lookahead_ = true;
  const absl::Cleanup end_lookahead = [this] { is_lookahead_ = false; };
  RunRequests(make_requests);
  if (misses_.empty()) return;
  RecordProbe("engine.lookahead");
  budget.SetFrameCount(lookahead_share_, lookahead_share_.frame_count + misses_.size(), GetTime());
  StartLoads();
}

void SessionSpeculativeReader::ReleaseLookahead(size_t load_count) {
  if (load_count == 0) return;
  const size_t frame_count = lookahead_share_.frame_count - std::min(lookahead_share_.frame_count, load_count);
  session_.engine.lookahead_budget.SetFrameCount(lookahead_share_, frame_count,
                                                 session_.engine.environment.GetClock().GetTime());
}

void SessionSpeculativeReader::RunRequests(absl::FunctionRef<void()> make_requests) {
  ClearAndShrink(misses_, kMaxRetainedBytes);
  miss_keys_.Clear();
  if (!is_lookahead_) old_version_page_ids_.clear();
  is_resolved_ = true;
  outcome_ = {};
  make_requests();
}

bool SessionSpeculativeReader::LookUpRoots() {
  if (rootless_trees_.empty()) return false;
  Components& engine = session_.engine;
  Snapshot snapshot(engine.snapshots);
  snapshot.Acquire(GetLoop(), engine.snapshots.IsWriter() ? engine.snapshots.GetSchemaLsn() : Lsn());
  bool has_found_root = false;
  for (const TreeId tree : std::exchange(rootless_trees_, {})) {
    engine.directory.FindRoot(session_.reader, tree, snapshot.GetLsn());
    has_found_root |= engine.directory.FindCachedRoot(GetLoop(), tree) != kReservedPage;
  }
  return has_found_root;
}

void SessionSpeculativeReader::StartLoads() {
  std::ranges::sort(misses_, {}, &Miss::page_id);
  for (auto next = misses_.begin(); next != misses_.end();) {
    const PageId page_id = next->page_id;
    std::optional<CellQuery> query = next->query;
    for (; next != misses_.end() && next->page_id == page_id; ++next) {
      if (!query || !next->query || next->query->key != query->key) query.reset();
    }
    query ? pool_.PrefetchLeaf(page_id, *query, GetLoop()) : pool_.PrefetchPage(page_id, GetLoop());
  }
}

bool SessionSpeculativeReader::WaitForOldVersions() {
  return std::ranges::all_of(old_version_page_ids_, [this](PageId page_id) {
    return session_.reader.GetOldVersionReader().WaitForVersion(page_id, GetSnapshot()) != nullptr;
  });
}

Lsn SessionSpeculativeReader::GetSnapshot() const {
  if (is_lookahead_) return kCurrentVersion;
  if (session_.transaction_snapshot.IsHeld()) return session_.transaction_snapshot.GetLsn();
  return session_.statement_snapshot.IsHeld() ? session_.statement_snapshot.GetLsn() : kCurrentVersion;
}

std::optional<PageId> SessionSpeculativeReader::FindRoot(TreeId tree) {
  const PageId root = session_.engine.directory.FindCachedRoot(GetLoop(), tree);
  if (root != kReservedPage) return root;
  MarkUnresolved();
  if (std::ranges::find(rootless_trees_, tree) == rootless_trees_.end()) rootless_trees_.push_back(tree);
  return std::nullopt;
}

void SessionSpeculativeReader::RequestLeaf(TreeId tree, std::string_view key, Use use) {
  FindKey(tree, {key, use, /*needs_only_cell=*/false}, nullptr);
}

bool SessionSpeculativeReader::FindKey(TreeId tree, Request request, std::string* value) {
  WriteSet& write_set = session_.write_set;
  if (request.key.size() > kMaxKeyBytes) return false;
  if (!is_lookahead_ && write_set.GetWriteCount() > 0) {
    // The leaves of a large transaction would be evicted before its commit, which reads ahead by itself.
    if (request.use == Use::kWrite && write_set.GetWriteCount() > GetMaxKeyCount()) return false;
    const WriteSet::Row* const row = write_set.FindRow(tree, request.key, HashKey(tree, request.key));
    if (const WriteSet::Write* const write = row == nullptr ? nullptr : write_set.FindWrite(*row)) {
      return value != nullptr && write->ReadValue(*value);
    }
  }
  const std::optional<PageId> root = FindRoot(tree);
  if (!root) return false;

  const Lsn snapshot = request.use == Use::kWrite ? kCurrentVersion : GetSnapshot();
  // A leaf that turns out to be too new for the snapshot needs another read.
  request.is_final = value == nullptr && snapshot == kCurrentVersion;
  bool has_value = false;
  // Returns the leaf's LSN.
  const auto search_leaf = [&]() -> std::optional<Lsn> {
    const std::optional<PageView> leaf = Descend(*root, request, 0);
    if (!leaf) return std::nullopt;
    if (value == nullptr || has_value) return leaf->page.lsn;
    if (const CellPosition position = SearchCells(leaf->page, request.key); position.is_match) {
      const LeafEntry entry = ParseLeafCell(GetCell(leaf->page, position.index));
      has_value = !entry.is_overflow;
      *value = entry.value;
    }
    return leaf->page.lsn;
  };
  if (request.use != Use::kRead) {
    const std::optional<Lsn> leaf_lsn = search_leaf();
    if (leaf_lsn ? *leaf_lsn <= snapshot : !session_.reader.GetOldVersionReader().IsSnapshotOld(snapshot)) {
      return has_value;
    }
  }
  request.snapshot = snapshot;
  search_leaf();
  return has_value;
}

void SessionSpeculativeReader::PeekRange(TreeId tree, const RangeRequest& request, Entries& entries) {
  entries.clear();
  const std::optional<PageId> root = FindRoot(tree);
  const KeyRange& range = request.range;
  if (!root) return;
  const std::string after_all_keys(request.is_reverse && !range.end ? kMaxKeyBytes + 1 : 0, '\xff');
  const std::string_view last_key = range.end ? *range.end : after_all_keys;
  const Request page_request{
      .key = request.is_reverse ? last_key : range.start, .needs_only_cell = false, .snapshot = GetSnapshot()};
  LeafList leaves;
  if (const std::optional<PageView> node = Descend(*root, page_request, 1)) {
    if (GetLevel(node->page) == 0) return AppendEntries(node->page, request, entries);
    leaves = ListLeaves(node->page, range, request.is_reverse, std::max<size_t>(pool_.GetReadAheadCount(), 1));
  }
  for (const PageId page_id : leaves) {
    const std::optional<PageView> leaf = PeekPage(page_id, page_request);
    if (leaf) AppendEntries(leaf->page, request, entries);
    if (entries.size() == request.max_entry_count || (!leaf && request.is_limited)) return;
  }
}

std::optional<PageView> SessionSpeculativeReader::Descend(PageId root, const Request& request, size_t level) {
  const Request inner_request{.use = request.use, .needs_only_cell = false, .snapshot = request.snapshot};
  PageId page_id = root;
  bool is_leaf = false;
  for (size_t height = 0; height < kMaxTreeHeight; ++height) {
    std::optional<PageView> node = PeekPage(page_id, is_leaf ? request : inner_request);
    if (!node || GetLevel(node->page) <= level) return node;
    if (GetCellCount(node->page) == 0) break;
    is_leaf = GetLevel(node->page) == 1;
    page_id = GetChild(node->page, FindChildIndex(node->page, request.key));
  }
  return std::nullopt;
}

std::optional<PageView> SessionSpeculativeReader::PeekPage(PageId page_id, const Request& request) {
  const OldVersionReader& old_versions = session_.reader.GetOldVersionReader();
  if (old_versions.GetState(page_id, request.snapshot) != OldVersionReader::State::kAbsent) {
    return PeekOldVersion(page_id, request);
  }
  Frame* const frame = pool_.FindFrame(page_id);
  const bool is_loading = frame != nullptr && frame->is_loading;
  if (frame != nullptr && !is_loading) {
    SharedLatch latch = pool_.TryLatchShared(*frame, page_id, GetLoop());
    if (!latch) {
      MarkUnresolved();
      return std::nullopt;
    }
    const Page& page = latch.GetPage();
    if (request.needs_only_cell ? CoversKey(page, request.key) : !IsPartialPage(page)) {
      if (page.lsn <= request.snapshot) return PageView{std::move(latch), page};
      latch.Release();
      return PeekOldVersion(page_id, request);
    }
  }
  if (old_versions.IsSnapshotOld(request.snapshot)) return PeekOldVersion(page_id, request);
  AddMiss(page_id, request, is_loading);
  return std::nullopt;
}

std::optional<PageView> SessionSpeculativeReader::PeekOldVersion(PageId page_id, const Request& request) {
  OldVersionReader& old_versions = session_.reader.GetOldVersionReader();
  const auto key = request.needs_only_cell ? std::optional(request.key) : std::nullopt;
  if (!old_versions.StartRead(page_id, request.snapshot, key)) return std::nullopt;
  if (old_versions.GetState(page_id, request.snapshot) == OldVersionReader::State::kReading) {
    old_version_page_ids_.push_back(page_id);
    MarkUnresolved();
    return std::nullopt;
  }
  const Page* const page = old_versions.WaitForVersion(page_id, request.snapshot);
  return page == nullptr ? std::nullopt : std::optional(PageView{{}, *page});
}

void SessionSpeculativeReader::AddMiss(PageId page_id, const Request& request, bool is_loading) {
  // The load in progress may be for another key.
  if (!request.is_final || is_loading) MarkUnresolved();
  if (is_loading && is_lookahead_) {
    // The load in progress may not cover the request.
    return request.needs_only_cell ? pool_.PrefetchLeaf(page_id, {request.key, request.use != Use::kRead}, GetLoop())
                                   : pool_.PrefetchPage(page_id, GetLoop());
  }
  Miss& miss = misses_.emplace_back(Miss{.page_id = page_id, .is_for_write = request.use == Use::kWrite});
  if (request.needs_only_cell) miss.query = {miss_keys_.CopyBytes(request.key), request.use != Use::kRead};
  ++outcome_.load_count;
}

}  // namespace hexad::engine
