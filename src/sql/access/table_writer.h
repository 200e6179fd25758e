// Changes a table's rows, enforcing its constraints and maintaining its indexes. Reuses its buffers between rows.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/access/speculation.h"
#include "sql/access/table_codec.h"
#include "sql/expression/binder.h"

namespace hexad::sql {

// The tree that gets a writer's changes to `index`. See sql/ddl/concurrent_index_build.h.
inline engine::TreeId GetWrittenTree(const Index& index) {
  const bool is_maintained = index.state == IndexState::kMaintained || index.state == IndexState::kEnforced;
  return is_maintained ? index.auxiliary_trees.front() : index.tree;
}

// Its session's fiber owns it.
class TableWriter {
 public:
  // UpdateRow applies `assignments`.
  TableWriter(const Table& table, ExecutionContext& context, std::vector<Assignment> assignments = {});
  TableWriter(const TableWriter&) = delete;
  TableWriter& operator=(const TableWriter&) = delete;
  // Between executions: `context` replaces that of the constructor.
  void SetContext(ExecutionContext& context) {
    context_ = &context;
    key_encoder_.SetContext(context);
    for (IndexEncoder& encoder : index_encoders_) encoder.SetContext(context);
  }

  // Checks the NOT NULL and CHECK constraints.
  void ValidateRow(std::span<const Value> row);
  // Hints that `row` will be inserted soon after the next PrefetchKeys. Throws what InsertRow would for its keys.
  void AnnounceRow(std::span<const Value> row);
  // How many rows may be announced for one PrefetchKeys.
  [[nodiscard]] size_t GetMaxAnnouncedRowCount() const;
  // Overlaps the page loads and processor cache misses of the announced rows' uniqueness checks.
  void PrefetchKeys();
  // `row` has been validated.
  void InsertRow(std::span<const Value> row);
  // Returns the index in which `row` is a duplicate, or null. After a duplicate, the caller rolls the insertion back.
  const Index* TryInsertRow(std::span<const Value> row);
  // For these two, the transaction holds the lock of `key`, and `row` starts with its latest contents. UpdateRow
  // evaluates the assignments on all of `row`, and leaves the new contents there.
  void UpdateRow(std::string_view key, std::span<Value> row);
  void DeleteRow(std::string_view key, std::span<const Value> row);

  // These make the requests of engine::SpeculativeReader for the three changes, between rows. Like the changes, they
  // overwrite `row`, and may throw. `certainties` has one element for each column.
  void RequestInsertionReads(std::span<const Value> row, std::span<const Certainty> certainties);
  void RequestUpdateReads(std::string_view key, std::span<Value> row);
  void RequestDeletionReads(std::string_view key, std::span<const Value> row);

  // `index` is the table's primary_key or one of its indexes.
  [[nodiscard]] const IndexEncoder& GetEncoder(const Index& index) const {
    return &index == &table_.primary_key ? key_encoder_ : index_encoders_[&index - table_.indexes.data()];
  }
  // Whether UpdateRow can move a row's entry in `index`.
  [[nodiscard]] bool CanChangeEntries(const Index& index) const;
  // Whether UpdateRow can touch any key but the row's.
  [[nodiscard]] bool CanChangeOtherKeys() const { return can_change_key_ || !changed_indexes_.empty(); }
  // True if no expression is volatile, and UpdateRow checks no foreign key and locks no key of its own.
  [[nodiscard]] bool CanDeferLocks() const;

  // A written row is held encoded, and as the caller's and the assigned values.
  [[nodiscard]] size_t GetBufferBytes() const { return 3 * stored_value_.capacity(); }

 private:
  struct ChangedIndex {
    const IndexEncoder* encoder;
    IndexEntry old_entry;
  };

  struct AnnouncedKeys {
    const IndexEncoder* encoder;
    std::vector<std::string> keys;  // Those below `announced_row_count_` await PrefetchKeys.
  };

  [[noreturn]] void ThrowUniqueViolation(const Index& index, std::span<const Value> row) const;
  // Inserts `entry_`. Returns false if its key is a duplicate.
  bool TryInsertEntry(const Index& index);
  void EraseEntry(const Index& index, const IndexEntry& entry);
  void RequestEntry(const Index& index, const IndexEntry& entry, Certainty certainty);
  // Requests `entry_`, of a row whose key has `key_certainty`.
  void RequestNewEntry(const Index& index, std::span<const Certainty> certainties, Certainty key_certainty);

  const Table& table_;
  ExecutionContext* context_;
  RowCodec codec_;
  IndexEncoder key_encoder_;
  // One for each of the table's indexes.
  std::vector<IndexEncoder> index_encoders_;
  std::vector<Check> checks_;
  std::vector<Assignment> assignments_;
  bool can_change_key_ = false;
  // For all changes of a writer without assignments, and else for UpdateRow.
  bool affects_foreign_keys_ = false;
  // For an insertion, which a writer with assignments can make too.
  bool has_foreign_keys_ = false;
  std::vector<ChangedIndex> changed_indexes_;

  Row assigned_values_;
  Row old_row_;
  std::string key_;
  std::string stored_value_;
  std::string discarded_value_;
  IndexEntry entry_;
  std::vector<Certainty> updated_certainties_;
  // One for each unique index, in the order in which InsertRow checks them.
  std::vector<AnnouncedKeys> announced_keys_;
  size_t announced_row_count_ = 0;
};

// Shortened for an error's detail.
std::string FormatShownValue(TypeId type, const Value& value, const ValueContext& context);
// The 23505 error for the values that `row` has in the index's columns.
Error MakeUniqueViolation(const Table& table, const Index& index, std::span<const Value> row,
                          ExecutionContext& context);

// Whether a statement that evaluates `expression` may run twice, as a deferred one can. It is not volatile, apart from
// drawing values of sequences, which may have gaps.
bool IsRepeatable(const Expression& expression);

}  // namespace hexad::sql
