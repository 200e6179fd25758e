#include "sql/ddl/concurrent_index_build.h"

#include <algorithm>
#include <set>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "sql/ddl/table_builds.h"
#include "sql/ddl/table_change.h"

namespace hexad::sql {
namespace {

constexpr Duration kLockAttemptTimeout = 20ms;
constexpr Duration kMinLockPause = 10ms;
constexpr Duration kMaxLockPause = 200ms;
// Of the changes in one transaction. Each may be in a leaf of its own.
constexpr size_t kBatchChangeCount = 128;
// The last log is applied while writers wait. If the one before it took longer than this, there is another round.
constexpr Duration kMaxLastRoundDuration = 10ms;
// If writers outpace the build for this many rounds in a row, they wait for the rest.
constexpr int kMaxStalledRoundCount = 5;
// Of the entries that a unique index cannot take yet. The scan is no snapshot, so some are not duplicates in the end.
constexpr size_t kMaxConflictBytes = size_t{16} << 20;

// Its session's fiber owns it.
class ConcurrentBuild {
 public:
  ConcurrentBuild(ExecutionContext& context, TransactionBlock& block, Table table, Oid index_oid)
      : context_(context),
        transaction_(context.transaction),
        block_(block),
        table_(std::move(table)),
        index_oid_(index_oid) {}

  void Run() {
    CommitStep();
    const Table scanned_table = table_;
    Index loaded_index = GetIndex();
    BuildIndex(context_, scanned_table, loaded_index,
               [this](std::string_view key, std::string_view row_key) { AddConflict(key, row_key); });
    if (!LockIndex()) return transaction_.DropTree(loaded_index.tree);
    GetIndex().auxiliary_trees = {loaded_index.tree};

    Duration shortest_duration = Duration::max();
    for (int stalled_count = 0; shortest_duration > kMaxLastRoundDuration && stalled_count < kMaxStalledRoundCount;) {
      const engine::TreeId log = StartNewLog();
      const TimePoint start_time = GetTime();
      if (!ApplyLog(log, /*commits_batches=*/true)) return;
      const Duration duration = GetTime() - start_time;
      stalled_count = duration < shortest_duration ? 0 : stalled_count + 1;
      shortest_duration = std::min(shortest_duration, duration);
      if (!LockIndex()) return;
      GetIndex().auxiliary_trees.pop_back();
      transaction_.DropTree(log);
    }
    ApplyLog(GetIndex().tree, /*commits_batches=*/false);
    PublishIndex();
  }

  // After a failure of Run.
  void RemoveIndex() {
    block_.RestartImplicit(/*should_commit=*/false);
    if (!LockIndex()) return;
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

  // Reads the table again. Returns false if a rewrite or TRUNCATE has finished the index. Throws if it is gone.
  bool RefreshTable() {
    const Table* table = context_.catalog.GetPart(table_.key)->FindTable(table_.key);
    if (table == nullptr || table->oid != table_.oid ||
        std::ranges::count(table->indexes, index_oid_, &Index::oid) == 0) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  R"(table "{}" was renamed or dropped, or lost the index, while CREATE INDEX CONCURRENTLY ran)",
                  table_.name);
    }
    table_ = *table;
    return GetIndex().state == IndexState::kBuilding;
  }

  bool LockIndex() {
    ExcludeWritersBriefly(context_, {table_.schema, table_.name});
    BeginLatestSnapshot(context_);
    return RefreshTable();
  }

  // Commits, which ends the lock. Returns the old log, which no longer changes.
  engine::TreeId StartNewLog() {
    Index& index = GetIndex();
    const engine::TreeId log = std::exchange(index.tree, transaction_.CreateTree());
    index.auxiliary_trees.push_back(log);
    context_.catalog.StoreTable(table_);
    CommitStep();
    return log;
  }

  // Returns as RefreshTable does.
  bool ApplyLog(engine::TreeId log, bool commits_batches) {
    std::vector<IndexChange> changes;
    for (engine::KeyRange range;; range.start = changes.back().log_key + '\0') {
      // The lock keeps the trees from being dropped.
      transaction_.LockTree(table_.primary_key.tree, engine::TreeLockMode::kRead);
      if (commits_batches && !RefreshTable()) return false;
      const engine::TreeId tree = GetIndex().auxiliary_trees.front();
      transaction_.LockTree(tree, engine::TreeLockMode::kWriteExclusive);
      changes.clear();
      std::unique_ptr<engine::Cursor> cursor = transaction_.Scan(log, range, /*is_reverse=*/false);
      for (std::string_view key, value; changes.size() < kBatchChangeCount && cursor->ReadNext(key, value);) {
        transaction_.PrefetchForUpdate(tree, changes.emplace_back(DecodeIndexChange(key, value)).entry.key);
      }
      cursor.reset();
      for (const IndexChange& change : changes) ApplyChange(tree, change.entry, change.is_insertion);
      if (commits_batches) CommitStep();
      if (changes.size() < kBatchChangeCount) return true;
    }
  }

  // The scan may or may not have seen the change.
  void ApplyChange(engine::TreeId tree, const IndexEntry& entry, bool is_insertion) {
    RecordProbe("sql.index_change_applied");
    const bool is_key_used = transaction_.LockAndGetLatest(tree, entry.key, stored_value_);
    const bool is_present = is_key_used && stored_value_ == entry.value;
    if (entry.CanConflict() && conflicts_.erase({entry.key, entry.value}) > 0)
      conflict_bytes_ -= GetConflictBytes(entry.key, entry.value);
    if (is_insertion == is_present) return;
    if (!is_insertion) return transaction_.Erase(tree, entry.key);
    is_key_used ? AddConflict(entry.key, entry.value) : transaction_.Put(tree, entry.key, entry.value);
  }

  static size_t GetConflictBytes(std::string_view key, std::string_view row_key) {
    return 2 * sizeof(IndexEntry) + key.size() + row_key.size();
  }

  void AddConflict(std::string_view key, std::string_view row_key) {
    RecordProbe("sql.index_build_conflict");
    if (conflicts_.emplace(key, row_key).second) conflict_bytes_ += GetConflictBytes(key, row_key);
    if (conflict_bytes_ > kMaxConflictBytes) ThrowDuplicateRow(context_, table_, GetIndex(), row_key);
  }

  // The table is locked, and all logs are applied.
  void PublishIndex() {
    Index index = GetIndex();
    const engine::TreeId tree = index.auxiliary_trees.front();
    for (const auto& [key, row_key] : conflicts_) {
      if (!transaction_.Insert(tree, key, row_key)) ThrowDuplicateRow(context_, table_, index, row_key);
    }
    transaction_.DropTree(std::exchange(index.tree, tree));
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
  // Keys and row keys.
  std::set<std::pair<std::string, std::string>> conflicts_;
  size_t conflict_bytes_ = 0;
  std::string stored_value_;
};

}  // namespace

void ExcludeWritersBriefly(ExecutionContext& context, QualifiedName table_name) {
  const Duration lock_timeout = context.settings.GetValues().lock_timeout;
  const TimePoint deadline = lock_timeout == Duration::zero() ? kNoDeadline : GetTime() + lock_timeout;
  for (Duration pause = kMinLockPause;; pause = std::min(2 * pause, kMaxLockPause)) {
    context.transaction.BeginStatement(engine::Isolation::kReadCommitted, context.deadline, kLockAttemptTimeout);
    try {
      LockTable(context, table_name, engine::TreeLockMode::kWriteExclusive);
      return BeginLatestSnapshot(context);
    } catch (const Error& error) {
      if (error.sql_state != std::string_view(sql_state::kLockNotAvailable) || GetTime() >= deadline) throw;
    }
    Sleep(pause);
    context.transaction.CheckForInterruptAfterWait();
  }
}

void BuildIndexConcurrently(ExecutionContext& context, TransactionBlock& block, Table table, Index index) {
  index.state = IndexState::kBuilding;
  index.tree = context.transaction.CreateTree();
  const Oid index_oid = table.indexes.emplace_back(std::move(index)).oid;
  StoreTable(context, table);
  ConcurrentBuild build(context, block, std::move(table), index_oid);
  std::exception_ptr failure;
  try {
    return build.Run();
  } catch (const Error&) {
    failure = std::current_exception();
  }
  try {
    context.transaction.ClearInterrupt();
    context.deadline = GetTime() + kMaxLockPause * kMaxStalledRoundCount;
    build.RemoveIndex();
  } catch (const Error&) {
    // As in PostgreSQL, an invalid index remains until it is dropped.
    RecordProbe("sql.invalid_index_left");
  }
  std::rethrow_exception(failure);
}

}  // namespace hexad::sql
