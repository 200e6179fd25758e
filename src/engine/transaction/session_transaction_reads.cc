// The part of SessionTransaction that reads at snapshots, and records what the session has observed.
#include <algorithm>

#include "engine/btree/range_division.h"
#include "engine/error.h"
#include "engine/transaction/session_transaction.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

struct SessionReadView final : ReadView {
  explicit SessionReadView(SnapshotManager& snapshots) : snapshot(snapshots) {}

  Snapshot snapshot;
  WriteSet::Position writes;
  std::vector<TreeId> empty_trees;
};

}  // namespace

std::unique_ptr<ReadView> SessionTransaction::SaveReadView() {
  auto view = std::make_unique<SessionReadView>(engine_.snapshots);
  view->snapshot.AcquireSame(GetStatementSnapshot());
  view->writes = write_set_.GetPosition();
  view->empty_trees = empty_trees_;
  has_read_snapshot_ = true;
  return view;
}

std::unique_ptr<ReadView> SessionTransaction::ShareReadView() {
  const bool has_own_changes = write_set_.GetWriteCount() > 0 || !created_trees_.empty();
  return has_own_changes || GetStatementSnapshot().GetLsn() > observed_lsn_ ? nullptr : SaveReadView();
}

void SessionTransaction::RestoreReadView(const ReadView& view) {
  const auto& saved_view = static_cast<const SessionReadView&>(view);
  if (isolation_ == Isolation::kReadCommitted) statement_snapshot_.AcquireSame(saved_view.snapshot);
  visible_write_count_ = saved_view.writes.write_count;
  view_row_count_ = saved_view.writes.row_count;
  if (empty_trees_.empty()) empty_trees_ = saved_view.empty_trees;
  has_read_snapshot_ = true;
}

bool SessionTransaction::AnnounceKey(TreeId tree, std::string_view key, KeyPrefetcher::Use use) {
  if (prefetcher_.IsResolved()) PrefetchState();
  UpdateLoop();
  const PageId root = engine_.directory.FindCachedRoot(context_.loop, tree);
  if (root == kReservedPage || key.size() > kMaxKeyBytes) return false;
  const uint64_t hash = HashKey(tree, key);
  prefetcher_.AddKey(context_.loop, tree, root, key, hash, use);
  return true;
}

bool SessionTransaction::IsRangeInOneCachedLeaf(TreeId tree, std::string_view first_key, std::string_view last_key) {
  const PageId root = engine_.directory.FindCachedRoot(context_.loop, tree);
  if (root == kReservedPage) return false;
  const NodeSearch first = SearchNode(engine_.pool, context_.loop, root, first_key, 0);
  const NodeSearch last = SearchNode(engine_.pool, context_.loop, root, last_key, 0);
  return first.outcome == NodeSearch::Outcome::kFound && last.outcome == NodeSearch::Outcome::kFound &&
         first.page_id == last.page_id;
}

double SessionTransaction::EstimateRangeFraction(TreeId tree, const KeyRange& range) {
  const std::optional<TreeVersion> version = GetReadableVersion(tree, GetStatementSnapshot());
  return version ? reader_.EstimateRangeFraction(version->root, range, version->lsn) : 0;
}

std::vector<KeyRange> SessionTransaction::DivideRange(TreeId tree, const KeyRange& range) {
  const std::optional<TreeVersion> version = GetReadableVersion(tree, GetStatementSnapshot());
  return version ? DivideKeyRange(reader_, version->root, range, version->lsn) : std::vector<KeyRange>();
}

bool SessionTransaction::ExistsAtSnapshot(TreeId tree) {
  return FindTreeVersion(tree, GetStatementSnapshot()).has_value();
}

bool SessionTransaction::IsReadableAtSnapshot(TreeId tree) {
  return ExistsAtSnapshot(tree) || FindEquivalentVersion(tree, GetStatementSnapshot());
}

void SessionTransaction::DeclareEmptyAtSnapshot(TreeId tree) {
  if (std::ranges::find(empty_trees_, tree) == empty_trees_.end()) empty_trees_.push_back(tree);
}

bool SessionTransaction::Get(TreeId tree, std::string_view key, std::string& value) {
  if (!prefetcher_.IsResolved()) prefetcher_.PrefetchLocks(engine_.row_locks);
  prefetcher_.ResolveKeys(context_.loop);
  return ReadEntry(GetStatementSnapshot(), visible_write_count_, tree, key, value);
}

bool SessionTransaction::ReadEntry(const Snapshot& snapshot, size_t visible_write_count, TreeId tree,
                                   std::string_view key, std::string& value) {
  const uint64_t hash = HashKey(tree, key);
  if (write_set_.GetWriteCount() > 0) {
    if (const WriteSet::Row* const row = write_set_.FindRow(tree, key, hash)) {
      if (const WriteSet::Write* const write = write_set_.FindWrite(*row, visible_write_count)) {
        return write->ReadValue(value);
      }
    }
  }
  if (const std::optional<TreeVersion> version = FindTreeVersion(tree, snapshot)) [[likely]] {
    return reader_.ReadEntry(version->root, key, version->lsn, value, prefetcher_.TakeHint(tree, key, hash));
  }
  // A hint would be of the wrong tree.
  const std::optional<TreeVersion> version = GetSubstituteVersion(tree, snapshot);
  return version && reader_.ReadEntry(version->root, key, version->lsn, value);
}

std::unique_ptr<Cursor> SessionTransaction::Scan(TreeId tree, KeyRange range, bool is_reverse) {
  return OpenCursor(GetStatementSnapshot(), visible_write_count_, tree, std::move(range), is_reverse);
}

// A version is a log position, and stands for the catalog as of that position.
uint64_t SessionTransaction::GetCatalogVersion() {
  if (!is_writer_) {
    const Lsn snapshot_lsn = GetStatementSnapshot().GetLsn();
    return std::min(snapshot_lsn, engine_.snapshots.GetSchemaLsn()).GetValue();
  }
  const Lsn schema_lsn = engine_.snapshots.GetSchemaLsn();
  if (!transaction_snapshot_.IsHeld() || schema_lsn > observed_lsn_ || engine_.role == Role::kDeposed) {
    RecordObservation(Lsn());
  }
  return schema_lsn.GetValue();
}

void SessionTransaction::ObserveLatestCatalog() {
  if (is_writer_) RecordObservation(engine_.snapshots.GetSchemaLsn());
}

std::unique_ptr<Cursor> SessionTransaction::ScanCatalog(Lsn& change_lsn) {
  if (!is_writer_) return Scan(kCatalogTree, {}, false);
  Snapshot snapshot(engine_.snapshots);
  snapshot.Acquire(context_.loop, engine_.snapshots.GetSchemaLsn());
  change_lsn = snapshot.GetLsn();
  return OpenCursor(snapshot, SIZE_MAX, kCatalogTree, {}, false);
}

bool SessionTransaction::GetCatalogEntry(std::string_view key, std::string& value, Lsn& change_lsn) {
  if (!is_writer_) return ReadEntry(GetStatementSnapshot(), SIZE_MAX, kCatalogTree, key, value);
  const UnobservedReadScope unobserved_reads(reader_);
  Snapshot durable_snapshot(engine_.snapshots);
  durable_snapshot.Acquire(context_.loop);
  const bool was_present = ReadEntry(durable_snapshot, SIZE_MAX, kCatalogTree, key, value);
  const Lsn schema_lsn = engine_.snapshots.GetSchemaLsn();
  if (schema_lsn <= durable_snapshot.GetLsn()) return was_present;

  Snapshot latest_snapshot(engine_.snapshots);
  latest_snapshot.Acquire(context_.loop, schema_lsn);
  const std::string durable_value = value;
  const bool is_present = ReadEntry(latest_snapshot, SIZE_MAX, kCatalogTree, key, value);
  if (is_present != was_present || value != durable_value) change_lsn = latest_snapshot.GetLsn();
  return is_present;
}

std::optional<uint64_t> SessionTransaction::FindSnapshotCatalogVersion() {
  if (!transaction_snapshot_.IsHeld()) return std::nullopt;
  return std::min(transaction_snapshot_.GetLsn(), engine_.snapshots.GetSchemaLsn()).GetValue();
}

uint64_t SessionTransaction::GetLatestCatalogVersion() {
  RecordObservation(Lsn());
  if (is_writer_) return engine_.snapshots.GetSchemaLsn().GetValue();
  const Lsn visible_lsn = std::max(engine_.snapshots.GetVisibleLsn(), GetStatementSnapshot().GetLsn());
  return std::min(visible_lsn, engine_.snapshots.GetSchemaLsn()).GetValue();
}

uint64_t SessionTransaction::AcquireCatalogSnapshot(CatalogView view, Snapshot& snapshot) {
  if (view == CatalogView::kSnapshot || (view == CatalogView::kCurrent && !is_writer_)) {
    snapshot.AcquireSame(transaction_snapshot_.IsHeld() ? transaction_snapshot_ : GetStatementSnapshot());
  } else {
    snapshot.Acquire(context_.loop, is_writer_ ? engine_.snapshots.GetSchemaLsn() : GetStatementSnapshot().GetLsn());
  }
  return std::min(snapshot.GetLsn(), engine_.snapshots.GetSchemaLsn()).GetValue();
}

std::unique_ptr<Cursor> SessionTransaction::ScanCommittedCatalog(CatalogView view, uint64_t& version) {
  Snapshot snapshot(engine_.snapshots);
  version = AcquireCatalogSnapshot(view, snapshot);
  return OpenCursor(snapshot, 0, kCatalogTree, {}, false);
}

bool SessionTransaction::GetCommittedCatalogEntry(CatalogView view, std::string_view key, std::string& value,
                                                  uint64_t& version) {
  Snapshot snapshot(engine_.snapshots);
  version = AcquireCatalogSnapshot(view, snapshot);
  return ReadEntry(snapshot, 0, kCatalogTree, key, value);
}

OutputBarrier SessionTransaction::TakeOutputBarrier() {
  return {GetObservations().lsn, std::exchange(needs_leadership_, false)};
}

OutputBarrier SessionTransaction::GetObservations() const {
  const bool has_read_newer_page = reader_.GetNewestPageLsn() > observed_lsn_;
  return {has_read_newer_page ? std::max(observed_lsn_, raised_snapshot_lsn_) : observed_lsn_, needs_leadership_};
}

Lsn SessionTransaction::GetObservedCatalogLsn() const {
  return std::min(observed_lsn_, engine_.snapshots.GetSchemaLsn());
}

void SessionTransaction::DiscardObservations(const OutputBarrier& retained) {
  observed_lsn_ = std::max(retained.lsn, last_commit_lsn_);
  needs_leadership_ &= retained.needs_leadership;
  reader_.ResetNewestPageLsn();
}

void SessionTransaction::RecordObservation(Lsn lsn) {
  observed_lsn_ = std::max(observed_lsn_, lsn);
  // A transaction that began on a replica may outlast its promotion, and the deposition after that.
  needs_leadership_ |= is_writer_ || engine_.role >= Role::kWriter;
}

void SessionTransaction::AcquireSnapshot(Snapshot& snapshot) {
  snapshot.Acquire(context_.loop, is_writer_ ? observed_lsn_ : Lsn());
  RecordObservation(snapshot.GetLsn());
  const Lsn unknown_outcome_lsn = engine_.snapshots.GetUnknownOutcomeLsn();
  if (unknown_outcome_lsn <= snapshot.GetLsn()) return;
  snapshot.Acquire(context_.loop, unknown_outcome_lsn);
  raised_snapshot_lsn_ = snapshot.GetLsn();
  // Such a transaction derives its catalog version from the snapshot, without reading a page.
  if (!is_writer_) RecordObservation(snapshot.GetLsn());
}

const Snapshot& SessionTransaction::GetStatementSnapshot() {
  Snapshot& snapshot = SelectSnapshot();
  if (snapshot.IsHeld()) return snapshot;
  reads_retained_snapshot_ ? snapshot.AcquireSame(retained_snapshot_) : AcquireSnapshot(snapshot);
  has_read_snapshot_ = false;
  return snapshot;
}

bool SessionTransaction::RetainSnapshot() {
  if (is_writer_ || isolation_ != Isolation::kReadCommitted || !statement_snapshot_.IsHeld()) return false;
  retained_snapshot_.AcquireSame(statement_snapshot_);
  return true;
}

bool SessionTransaction::ReturnToRetainedSnapshot() { return reads_retained_snapshot_ = retained_snapshot_.IsHeld(); }

void SessionTransaction::ReleaseRetainedSnapshot() {
  retained_snapshot_.Release();
  reads_retained_snapshot_ = false;
}

Lsn SessionTransaction::ExportSnapshot() {
  const Lsn lsn = GetStatementSnapshot().GetLsn();
  RecordObservation(lsn);
  // AdvanceSnapshot must not move it.
  has_read_snapshot_ = true;
  return lsn;
}

bool SessionTransaction::ImportSnapshot(Lsn lsn) {
  if (lsn > engine_.snapshots.GetVisibleLsn() || !transaction_snapshot_.TryAcquireHeld(lsn)) return false;
  RecordObservation(lsn);
  has_read_snapshot_ = true;
  return true;
}

Lsn SessionTransaction::ObserveLastCommit() {
  if (!is_writer_) {
    // On a deposed writer, the output barrier then replaces this error with 08007, as for any read.
    RecordObservation(Lsn());
    throw Error(sql_state::kObjectNotInPrerequisiteState, "a replica does not know the last commit; ask the writer");
  }
  if (write_set_.GetWriteCount() > 0) {
    throw Error(sql_state::kActiveSqlTransaction,
                "this transaction's writes have no log position yet; ask for it after COMMIT");
  }
  Snapshot snapshot(engine_.snapshots);
  AcquireSnapshot(snapshot);
  RecordObservation(snapshot.GetLsn());
  return snapshot.GetLsn();
}

void SessionTransaction::AdvanceSnapshot(Lsn lsn) {
  Snapshot& snapshot = SelectSnapshot();
  if (!snapshot.IsHeld() || snapshot.GetLsn() >= lsn) return;
  if (has_read_snapshot_ || write_set_.GetWriteCount() > 0) {
    throw Error(sql_state::kActiveSqlTransaction,
                "a table has already been used at a snapshot that precedes LSN {}; wait for it first", lsn.GetValue());
  }
  AcquireSnapshot(snapshot);
}

std::unique_ptr<Cursor> SessionTransaction::OpenCursor(const Snapshot& snapshot, size_t visible_write_count,
                                                       TreeId tree, KeyRange range, bool is_reverse) {
  const std::optional<TreeVersion> version = FindTreeVersion(tree, snapshot);
  // A request to merge nodes names `tree`, so it cannot be for a substitute's.
  const TransactionCursor::Source source{*this, write_set_, reader_, engine_.snapshots,
                                         is_writer_ && version ? &engine_.maintenance : nullptr};
  return std::make_unique<TransactionCursor>(source, snapshot, visible_write_count, tree,
                                             version ? version : GetSubstituteVersion(tree, snapshot), std::move(range),
                                             is_reverse);
}

const TreeLocation* SessionTransaction::FindCreatedTree(TreeId tree) const {
  const auto location = std::ranges::find(created_trees_, tree, &TreeLocation::tree);
  return location == created_trees_.end() ? nullptr : &*location;
}

std::optional<TreeVersion> SessionTransaction::FindTreeVersion(TreeId tree, const Snapshot& snapshot) {
  has_read_snapshot_ |= tree > kCatalogTree;
  if (const TreeLocation* const location = FindCreatedTree(tree)) return TreeVersion{location->root, kCurrentVersion};
  const std::optional<PageId> root = engine_.directory.FindRoot(reader_, tree, snapshot.GetLsn());
  return root ? std::optional(TreeVersion{*root, snapshot.GetLsn()}) : std::nullopt;
}

std::optional<TreeVersion> SessionTransaction::GetReadableVersion(TreeId tree, const Snapshot& snapshot) {
  const std::optional<TreeVersion> version = FindTreeVersion(tree, snapshot);
  return version ? version : GetSubstituteVersion(tree, snapshot);
}

std::optional<TreeVersion> SessionTransaction::FindEquivalentVersion(TreeId tree, const Snapshot& snapshot) {
  for (const TreeId other : engine_.replacements.ListEquivalentTrees(tree)) {
    if (const std::optional<PageId> root = engine_.directory.FindRoot(reader_, other, snapshot.GetLsn())) {
      RecordProbe("engine.equivalent_tree_read");
      return TreeVersion{*root, snapshot.GetLsn()};
    }
  }
  return std::nullopt;
}

std::optional<TreeVersion> SessionTransaction::GetSubstituteVersion(TreeId tree, const Snapshot& snapshot) {
  const std::optional<TreeVersion> version = FindEquivalentVersion(tree, snapshot);
  if (!version && std::ranges::find(empty_trees_, tree) == empty_trees_.end()) {
    RecordProbe("engine.tree_absent_at_snapshot");
    throw Error(sql_state::kSerializationFailure,
                "could not serialize access due to a concurrent schema change: tree {} does not exist at LSN {}", tree,
                snapshot.GetLsn().GetValue());
  }
  return version;
}

PageId SessionTransaction::GetLatestRoot(TreeId tree) {
  if (const TreeLocation* const location = FindCreatedTree(tree)) return location->root;
  if (const PageId root = engine_.directory.FindCachedRoot(context_.loop, tree); root != kReservedPage) return root;
  if (const std::optional<PageId> root = engine_.directory.FindLatestRoot(reader_, tree)) return *root;
  RecordObservation(engine_.snapshots.GetSchemaLsn());
  throw Error(sql_state::kUndefinedTable, "tree {} does not exist", tree);
}

}  // namespace hexad::engine
