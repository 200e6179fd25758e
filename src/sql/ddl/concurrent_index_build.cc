#include "sql/ddl/concurrent_index_build.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "sql/ddl/table_builds.h"
#include "sql/ddl/table_change.h"

namespace hexad::sql {
namespace {

using engine::TreeLockMode;

// Of the entries that one transaction repairs. Each may need a leaf of the index and one of the table.
constexpr size_t kBatchEntryCount = 128;
// Below the deadlock timeout, so that the build never makes a writer fail.
constexpr Duration kEntryLockTimeout = 100ms;
// For removing the index after a cancel or a timeout.
constexpr Duration kRemovalTimeout = 1s;
// Of the scanned entries whose unique key was taken. The scan is no snapshot, so some are not duplicates in the end.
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
      if ((has_postponed_entry_ && !RepairLog(first_log)) || !RepairLog(second_log) || !RepairEntries(conflicts_) ||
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

  // `log` no longer changes. These two return as RefreshTable does.
  bool RepairLog(engine::TreeId log) {
    for (engine::KeyRange range;;) {
      if (!RefreshTable()) return false;
      const engine::TreeId tree = GetIndex().auxiliary_trees.front();
      std::vector<IndexChange> changes;
      std::unique_ptr<engine::Cursor> cursor = transaction_.Scan(log, range, /*is_reverse=*/false);
      for (std::string_view key, value; changes.size() < kBatchEntryCount && cursor->ReadNext(key, value);) {
        changes.push_back(DecodeIndexChange(key, value));
        range.start = std::string(key) + '\0';
      }
      cursor.reset();
      if (changes.empty()) return true;
      // A change that followed the logged one without being logged has reached the tree, through the scan or its
      // writer. So an entry on which the two agree is right.
      std::vector<IndexEntry> entries;
      for (const IndexChange& change : changes) transaction_.Prefetch(tree, change.entry.key);
      for (auto& [entry, is_insertion] : changes) {
        const bool is_present = transaction_.Get(tree, entry.key, stored_value_) && stored_value_ == entry.value;
        if (is_present != is_insertion) entries.push_back(std::move(entry));
      }
      if (entries.empty()) CommitStep();
      if (!RepairEntries(entries)) return false;
    }
  }

  bool RepairEntries(std::span<const IndexEntry> entries) {
    while (!entries.empty()) {
      if (!RefreshTable()) return false;
      entries = entries.subspan(RepairBatch(entries.first(std::min(entries.size(), kBatchEntryCount))));
      CommitStep();
    }
    return true;
  }

  // Returns how many of `entries`, from the first, it has repaired.
  size_t RepairBatch(std::span<const IndexEntry> entries) {
    const Index& index = GetIndex();
    const engine::TreeId tree = index.auxiliary_trees.front();
    const size_t locked_count = LockEntries(tree, entries);
    transaction_.ObserveAllCommits();
    BeginLatestSnapshot(context_);
    Row row(table_.columns.size());
    std::vector<std::string_view> row_keys;
    for (const IndexEntry& entry : entries.first(locked_count)) {
      row_keys.push_back(DecodeIndexEntry(table_, index, entry.key, entry.value, row));
      transaction_.Prefetch(table_.primary_key.tree, row_keys.back());
    }

    const RowCodec codec(table_);
    const IndexEncoder encoder(table_, index, context_);
    IndexEntry current_entry;
    std::vector<bool> are_current;
    for (size_t position = 0; position < locked_count; ++position) {
      const bool has_row = transaction_.Get(table_.primary_key.tree, row_keys[position], stored_value_);
      if (has_row) {
        codec.DecodeRow(row_keys[position], stored_value_, row);
        encoder.EncodeEntry(row, row_keys[position], current_entry);
      }
      are_current.push_back(has_row && current_entry == entries[position]);
    }
    for (size_t position = 0; position < locked_count; ++position)
      RepairEntry(tree, entries[position], are_current[position]);
    return locked_count;
  }

  // Waits only for the first, and so holds no lock that a writer may need meanwhile. Returns how many it has locked.
  size_t LockEntries(engine::TreeId tree, std::span<const IndexEntry> entries) {
    size_t locked_count = 0;
    try {
      for (; locked_count < entries.size(); ++locked_count) {
        if (locked_count <= 1) {
          transaction_.BeginStatement(engine::Isolation::kReadCommitted, context_.deadline,
                                      locked_count == 0 ? kEntryLockTimeout : engine::kNoWaitLockTimeout);
        }
        transaction_.LockAndGetLatest(tree, entries[locked_count].key, stored_value_);
      }
    } catch (const Error& error) {
      if (error.sql_state != std::string_view(sql_state::kLockNotAvailable)) throw;
      RecordProbe("sql.index_entry_locked");
    }
    return locked_count;
  }

  // `is_current`: the latest version of its row has this entry.
  void RepairEntry(engine::TreeId tree, const IndexEntry& entry, bool is_current) {
    RecordProbe("sql.index_change_applied");
    const bool is_key_used = transaction_.LockAndGetLatest(tree, entry.key, stored_value_);
    if (is_current == (is_key_used && stored_value_ == entry.value)) return;
    if (!is_current) return transaction_.Erase(tree, entry.key);
    if (!is_key_used) return transaction_.Put(tree, entry.key, entry.value);
    if (GetIndex().state == IndexState::kEnforced) ThrowDuplicateRow(context_, table_, GetIndex(), entry.value);
    has_postponed_entry_ = true;
  }

  void AddConflict(std::string_view key, std::string_view row_key) {
    RecordProbe("sql.index_build_conflict");
    conflicts_.push_back({std::string(key), std::string(row_key)});
    conflict_bytes_ += sizeof(IndexEntry) + key.size() + row_key.size();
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
  std::vector<IndexEntry> conflicts_;
  size_t conflict_bytes_ = 0;
  bool has_postponed_entry_ = false;
  std::string stored_value_;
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
