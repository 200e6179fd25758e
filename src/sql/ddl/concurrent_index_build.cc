#include "sql/ddl/concurrent_index_build.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "sql/ddl/index_repair.h"
#include "sql/ddl/table_builds.h"
#include "sql/ddl/table_change.h"

namespace hexad::sql {
namespace {

using engine::TreeLockMode;

// Of the logged changes that are in memory, and that are repaired under one lock of the table.
constexpr size_t kMaxPendingBytes = size_t{2} << 20;
// For removing the index after a cancel or a timeout.
constexpr Duration kRemovalTimeout = 1s;
// Of the scanned entries whose unique key was taken. The scan is no snapshot, so some are not duplicates in the end.
constexpr size_t kMaxConflictBytes = size_t{16} << 20;

size_t CountBytes(const IndexChange& change) {
  return sizeof(change) + change.entry.key.size() + change.entry.value.size();
}

// Its session's fiber owns it.
class ConcurrentBuild {
 public:
  ConcurrentBuild(ExecutionContext& context, TransactionBlock& block, Table table, Oid index_oid)
      : context_(context),
        transaction_(context.transaction),
        block_(block),
        table_(std::move(table)),
        index_oid_(index_oid) {}

  // Ends early if a rewrite or TRUNCATE has finished the index.
  void Run() {
    CommitAndWaitForWriters();
    if (!RefreshTable()) return;
    const Table scanned_table = table_;
    Index loaded_index = GetIndex();
    BuildIndex(context_, scanned_table, loaded_index,
               [this](std::string_view key, std::string_view row_key) { AddConflict(key, row_key); });
    if (!LockDefinition()) return transaction_.DropTree(loaded_index.tree);
    const engine::TreeId first_log = std::exchange(GetIndex().tree, transaction_.CreateTree());
    GetIndex().auxiliary_trees = {loaded_index.tree, first_log};
    ChangeState(IndexState::kMaintained);
    if (!RepairLog(first_log) || !LockDefinition()) return;
    if (GetIndex().is_unique) {
      const engine::TreeId second_log = GetIndex().tree;
      ChangeState(IndexState::kEnforced);
      if ((has_postponed_entry_ && !RepairLog(first_log)) || !RepairLog(second_log, std::move(conflicts_)) ||
          !LockDefinition())
        return;
    }
    PublishIndex();
  }

  // After a failure of Run.
  void RemoveIndex() {
    block_.RestartImplicit(/*should_commit=*/false);
    BeginLatestSnapshot(context_);
    if (!LockDefinition()) return;
    ChangeState(IndexState::kAbandoned);
    if (!LockDefinition()) return;
    TableChange change(context_, table_);
    change.DropIndexesIf([this](const Index& index) { return index.oid == index_oid_; }, /*is_cascade=*/false);
    change.Finish();
    CommitStep();
  }

 private:
  Index& GetIndex() { return *std::ranges::find(table_.indexes, index_oid_, &Index::oid); }

  void CommitStep() {
    block_.RestartImplicit(/*should_commit=*/true);
    BeginLatestSnapshot(context_);
  }

  // A transaction that locks the table later plans its statements with the committed definition.
  void CommitAndWaitForWriters() {
    CommitStep();
    transaction_.WaitForWriters(table_.primary_key.tree);
    BeginLatestSnapshot(context_);
  }

  void ChangeState(IndexState state) {
    GetIndex().state = state;
    context_.catalog.StoreTable(table_);
    CommitAndWaitForWriters();
  }

  // Keeps the table's trees from being dropped, and reads it again. Returns false if the index is finished. Throws if
  // it is gone.
  bool RefreshTable() {
    transaction_.LockTree(table_.primary_key.tree, TreeLockMode::kRead);
    const Table* table = context_.catalog.GetPart(table_.key)->FindTable(table_.key);
    if (table == nullptr || table->oid != table_.oid ||
        std::ranges::count(table->indexes, index_oid_, &Index::oid) == 0) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  R"(table "{}" was renamed or dropped, or lost the index, while CREATE INDEX CONCURRENTLY ran)",
                  table_.name);
    }
    table_ = *table;
    return GetIndex().state != IndexState::kReady;
  }

  // Excludes other schema changes, but no writer. Returns as RefreshTable does.
  bool LockDefinition() {
    LockTable(context_, {table_.schema, table_.name}, TreeLockMode::kShared);
    return RefreshTable();
  }

  // Repairs `pending_changes` and the entries of `log`, which no longer changes. Returns as RefreshTable does.
  bool RepairLog(engine::TreeId log, std::vector<IndexChange> pending_changes = {}) {
    for (engine::KeyRange unread_range;; CommitStep()) {
      if (!RefreshTable()) return false;
      const bool has_new_changes = ReadLog(log, unread_range, pending_changes);
      if (pending_changes.empty()) return true;
      IndexRepair repair(context_, table_, GetIndex());
      // Entries that were locked are tried again with the new ones. Without those, there is time to wait for a lock.
      has_new_changes ? repair.RepairConcurrently(pending_changes) : repair.RepairFirstBatch(pending_changes);
      has_postponed_entry_ |= repair.HasKeyConflict();
    }
  }

  // Appends to `changes`, unless they take half of their limit. Returns whether it has appended any.
  bool ReadLog(engine::TreeId log, engine::KeyRange& unread_range, std::vector<IndexChange>& changes) {
    size_t byte_count = 0;
    for (const IndexChange& change : changes) byte_count += CountBytes(change);
    if (byte_count >= kMaxPendingBytes / 2) return false;
    const size_t initial_count = changes.size();
    const std::unique_ptr<engine::Cursor> cursor = transaction_.Scan(log, unread_range, /*is_reverse=*/false);
    cursor->ExpectFullRead();
    for (std::string_view key, value; byte_count < kMaxPendingBytes && cursor->ReadNext(key, value);) {
      byte_count += CountBytes(changes.emplace_back(DecodeIndexChange(key, value)));
      unread_range.start.assign(key).push_back('\0');
    }
    // Releases the snapshot, which would retain the old versions of all pages that change during the repair.
    BeginLatestSnapshot(context_);
    return changes.size() > initial_count;
  }

  void AddConflict(std::string_view key, std::string_view row_key) {
    RecordProbe("sql.index_build_conflict");
    conflicts_.push_back({{std::string(key), std::string(row_key)}, /*is_insertion=*/true});
    conflict_bytes_ += CountBytes(conflicts_.back());
    if (conflict_bytes_ > kMaxConflictBytes) ThrowDuplicateRow(context_, table_, GetIndex(), row_key);
  }

  // No writer uses a log any longer, and those of the previous state write what those of a finished index do.
  void PublishIndex() {
    Index index = GetIndex();
    transaction_.DropTree(index.auxiliary_trees.back());
    transaction_.DropTree(std::exchange(index.tree, index.auxiliary_trees.front()));
    index.auxiliary_trees = {transaction_.CreateTree()};
    index.state = IndexState::kReady;
    std::erase_if(table_.indexes, [this](const Index& other) { return other.oid == index_oid_; });
    table_.indexes.push_back(std::move(index));
    context_.catalog.StoreTable(table_);
  }

  ExecutionContext& context_;
  engine::Transaction& transaction_;
  TransactionBlock& block_;
  Table table_;
  const Oid index_oid_;
  std::vector<IndexChange> conflicts_;
  size_t conflict_bytes_ = 0;
  bool has_postponed_entry_ = false;
};

}  // namespace

void BuildIndexConcurrently(ExecutionContext& context, TransactionBlock& block, Table table, Index index) {
  index.state = IndexState::kBuilding;
  index.tree = context.transaction.CreateTree();
  const Oid index_oid = table.indexes.emplace_back(std::move(index)).oid;
  StoreTable(context, table);
  ConcurrentBuild build(context, block, std::move(table), index_oid);
  std::exception_ptr failure;
  try {
    return build.Run();
  } catch (const Error& error) {
    failure = std::current_exception();
    if (error.sql_state != std::string_view(sql_state::kUniqueViolation))
      context.deadline = GetTime() + kRemovalTimeout;
  }
  try {
    context.transaction.ClearInterrupt();
    build.RemoveIndex();
  } catch (const Error&) {
    // As in PostgreSQL, an invalid index remains until it is dropped.
    RecordProbe("sql.invalid_index_left");
  }
  std::rethrow_exception(failure);
}

}  // namespace hexad::sql
