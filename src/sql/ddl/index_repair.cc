#include "sql/ddl/index_repair.h"

#include <algorithm>
#include <mutex>

#include "absl/cleanup/cleanup.h"
#include "runtime/probe.h"
#include "sql/ddl/table_builds.h"
#include "sql/session.h"
#include "sql/session/worker_transactions.h"

namespace hexad::sql {
namespace {

// Of the entries that one transaction repairs: the limit of engine::Transaction::Prefetch.
constexpr size_t kBatchEntryCount = 128;
// A batch mostly waits for page reads, so these all run on the session's loop.
constexpr size_t kMaxWorkerCount = 8;
// Below the deadlock timeout, so that the build never makes a writer fail.
constexpr Duration kEntryLockTimeout = 100ms;

}  // namespace

IndexRepair::IndexRepair(ExecutionContext& context, const Table& table, const Index& index)
    : context_(context),
      table_(table),
      index_(index),
      tree_(index.auxiliary_trees.front()),
      codec_(table),
      encoder_(table, index, context) {}

void IndexRepair::RepairConcurrently(std::vector<IndexChange>& changes) {
  const size_t batch_count = (changes.size() + kBatchEntryCount - 1) / kBatchEntryCount;
  const std::vector<EventLoop*> loops(std::clamp<size_t>(batch_count, 1, kMaxWorkerCount), EventLoop::GetCurrent());
  std::span<IndexChange> remaining_changes = changes;
  {
    // The session's output, an error too, may reveal what the workers have read.
    const absl::Cleanup observe_commits = [this] { context_.transaction.ObserveAllCommits(); };
    RunWorkerTransactions(context_, loops, kSessionStackBytes, [&](engine::Transaction& transaction) {
      while (!remaining_changes.empty()) {
        const std::span<IndexChange> batch =
            remaining_changes.first(std::min(remaining_changes.size(), kBatchEntryCount));
        remaining_changes = remaining_changes.subspan(batch.size());
        transaction.Begin();
        RepairBatch(transaction, batch, engine::kNoWaitLockTimeout);
        transaction.Commit();
      }
    });
  }
  ThrowIfDuplicate();
  changes = std::exchange(locked_changes_, {});
}

void IndexRepair::RepairFirstBatch(std::vector<IndexChange>& changes) {
  const std::span batch(changes.data(), std::min(changes.size(), kBatchEntryCount));
  RepairBatch(context_.transaction, batch, kEntryLockTimeout);
  ThrowIfDuplicate();
  changes.erase(changes.begin(), changes.begin() + std::ssize(batch));
  std::ranges::move(std::exchange(locked_changes_, {}), std::back_inserter(changes));
}

void IndexRepair::RepairBatch(engine::Transaction& transaction, std::span<IndexChange> batch,
                              Duration first_lock_timeout) {
  transaction.BeginStatement(engine::Isolation::kReadCommitted, context_.deadline, engine::kNoWaitLockTimeout);
  transaction.ObserveAllCommits();
  ChangeList changes = ListDisagreeingChanges(transaction, batch);
  LockEntries(transaction, changes, first_lock_timeout);
  transaction.ObserveAllCommits();
  const std::vector<bool> are_current = CheckRows(transaction, changes);
  for (const IndexChange* change : changes) transaction.Prefetch(tree_, change->entry.key);
  for (size_t position = 0; position < changes.size(); ++position)
    RepairEntry(transaction, changes[position]->entry, are_current[position]);
}

// A change that followed the logged one without being logged has reached the tree, through the scan or its writer. So
// an entry on which the two agree is right.
auto IndexRepair::ListDisagreeingChanges(engine::Transaction& transaction, std::span<IndexChange> batch) const
    -> ChangeList {
  for (const IndexChange& change : batch) transaction.Prefetch(tree_, change.entry.key);
  ChangeList changes;
  std::string stored_value;
  for (IndexChange& change : batch) {
    const bool is_present =
        transaction.Get(tree_, change.entry.key, stored_value) && stored_value == change.entry.value;
    if (is_present != change.is_insertion) changes.push_back(&change);
  }
  return changes;
}

// Waits only for the first, and so holds no lock that a writer may need meanwhile.
void IndexRepair::LockEntries(engine::Transaction& transaction, ChangeList& changes, Duration first_lock_timeout) {
  const auto try_lock = [&](std::string_view key, Duration lock_timeout) {
    if (lock_timeout == engine::kNoWaitLockTimeout && transaction.IsLockedByOther(tree_, key)) return false;
    transaction.BeginStatement(engine::Isolation::kReadCommitted, context_.deadline, lock_timeout);
    try {
      transaction.LockKey(tree_, key);
      return true;
    } catch (const engine::Error& error) {
      if (error.sql_state != std::string_view(sql_state::kLockNotAvailable)) throw;
      return false;
    }
  };
  Duration lock_timeout = first_lock_timeout;
  for (IndexChange* change : std::exchange(changes, {})) {
    if (try_lock(change->entry.key, std::exchange(lock_timeout, engine::kNoWaitLockTimeout))) {
      changes.push_back(change);
    } else {
      RecordProbe("sql.index_entry_locked");
      locked_changes_.push_back(std::move(*change));
    }
  }
}

std::vector<bool> IndexRepair::CheckRows(engine::Transaction& transaction, const ChangeList& changes) {
  Row row(table_.columns.size());
  std::vector<std::string_view> row_keys;
  for (const IndexChange* change : changes) {
    row_keys.push_back(DecodeIndexEntry(table_, index_, change->entry.key, change->entry.value, row));
    transaction.Prefetch(table_.primary_key.tree, row_keys.back());
  }
  std::string stored_value;
  IndexEntry current_entry;
  std::vector<bool> are_current(changes.size());
  for (size_t position = 0; position < changes.size(); ++position) {
    if (!transaction.Get(table_.primary_key.tree, row_keys[position], stored_value)) continue;
    codec_.DecodeRow(row_keys[position], stored_value, row);
    const std::scoped_lock lock(encoder_mutex_);
    encoder_.EncodeEntry(row, row_keys[position], current_entry);
    are_current[position] = current_entry == changes[position]->entry;
  }
  return are_current;
}

void IndexRepair::RepairEntry(engine::Transaction& transaction, const IndexEntry& entry, bool is_current) {
  RecordProbe("sql.index_change_applied");
  std::string stored_value;
  const bool is_key_used = transaction.LockAndGetLatest(tree_, entry.key, stored_value);
  if (is_current == (is_key_used && stored_value == entry.value)) return;
  if (!is_current) return transaction.Erase(tree_, entry.key);
  if (!is_key_used) return transaction.Put(tree_, entry.key, entry.value);
  // The value of a unique entry is its row's key.
  conflicting_row_key_ = entry.value;
}

void IndexRepair::ThrowIfDuplicate() {
  if (conflicting_row_key_ && index_.state == IndexState::kEnforced)
    ThrowDuplicateRow(context_, table_, index_, *conflicting_row_key_);
}

}  // namespace hexad::sql
