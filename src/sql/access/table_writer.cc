#include "sql/access/table_writer.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "sql/constraints/foreign_key_queue.h"
#include "sql/expression/deparse.h"
#include "sql/functions/registry.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxDisplayedValueBytes = 64;
// The limit of engine::Transaction::Prefetch.
constexpr size_t kMaxAnnouncedKeyCount = 128;

void DescribeFailingRow(const Table& table, std::span<const Value> row, const ExecutionContext& context, Error& error) {
  std::vector<std::string> values;
  values.reserve(table.columns.size());
  for (const Column& column : table.columns)
    values.push_back(FormatShownValue(column.type.id, row[values.size()], context.GetValueContext()));
  error.schema_name = table.schema;
  error.table_name = table.name;
  if (context.authorizer.MayShowValues(table))
    error.detail = fmt::format("Failing row contains ({}).", fmt::join(values, ", "));
}

// Returns false if `entry` is a duplicate that must be reported. See sql/ddl/concurrent_index_build.h.
bool ChangeUnfinishedIndex(engine::Transaction& transaction, const Index& index, const IndexEntry& entry,
                           bool is_insertion) {
  if (index.state == IndexState::kBuilding) {
    LogIndexChange(transaction, index, entry, is_insertion);
    return true;
  }
  // The lock orders this change with the build's repair of the entry.
  const engine::TreeId tree = GetWrittenTree(index);
  if (!entry.CanConflict()) {
    // The commit reads the leaves of all such entries together.
    transaction.LockKey(tree, entry.key);
    is_insertion ? transaction.Put(tree, entry.key, entry.value) : transaction.Erase(tree, entry.key);
    return true;
  }
  std::string stored_value;
  const bool is_key_used = transaction.LockAndGetLatest(tree, entry.key, stored_value);
  if (!is_insertion) {
    if (is_key_used && stored_value == entry.value) transaction.Erase(tree, entry.key);
  } else if (!is_key_used) {
    transaction.Put(tree, entry.key, entry.value);
  } else if (stored_value != entry.value) {
    if (index.state == IndexState::kEnforced) return false;
    LogIndexChange(transaction, index, entry, is_insertion);
  }
  return true;
}

// An unfinished index has no entry for a stored row that it cannot encode.
void EncodeOldEntry(const IndexEncoder& encoder, std::span<const Value> row, std::string_view key, IndexEntry& entry) {
  try {
    encoder.EncodeEntry(row, key, entry);
  } catch (const Error& error) {
    const std::string_view code = error.sql_state;
    if (encoder.GetIndex().state == IndexState::kReady ||
        !(code.starts_with("22") || code == sql_state::kProgramLimitExceeded))
      throw;
    entry = {};
  }
}

}  // namespace

std::string FormatShownValue(TypeId type, const Value& value, const ValueContext& context) {
  if (IsNull(value)) return "null";
  std::string text;
  AppendEncodedValue(type, Format::kText, value, context, text);
  return fmt::format("{}{}", TruncateText(text, kMaxDisplayedValueBytes),
                     text.size() > kMaxDisplayedValueBytes ? "..." : "");
}

Error MakeUniqueViolation(const Table& table, const Index& index, std::span<const Value> row,
                          ExecutionContext& context) {
  std::vector<std::string> keys;
  std::vector<std::string> values;
  for (const Value& value : IndexEncoder(table, index, context).ComputeKeyValues(row)) {
    const Expression key = table.MakeKeyExpression(index, keys.size());
    keys.push_back(FormatExpression(key, table, {context.GetValueContext()}));
    values.push_back(FormatShownValue(key.type.id, value, context.GetValueContext()));
  }
  Error error(sql_state::kUniqueViolation, R"(duplicate key value violates unique constraint "{}")", index.name);
  if (context.authorizer.MayShowValues(table))
    error.detail = fmt::format("Key ({})=({}) already exists.", fmt::join(keys, ", "), fmt::join(values, ", "));
  error.schema_name = table.schema;
  error.table_name = table.name;
  error.constraint_name = index.name;
  return error;
}

bool IsRepeatable(const Expression& expression) {
  if (expression.kind == ExpressionKind::kFunction && GetFunction(expression.detail).name != "nextval") {
    return !CallsVolatileFunction(expression);
  }
  return std::ranges::all_of(expression.operands, IsRepeatable);
}

TableWriter::TableWriter(const Table& table, ExecutionContext& context, std::vector<Assignment> assignments)
    : table_(table),
      context_(&context),
      codec_(table),
      key_encoder_(table, table.primary_key, context),
      checks_(table.checks),
      assignments_(std::move(assignments)),
      assigned_values_(assignments_.size()) {
  std::ranges::sort(assignments_, {}, &Assignment::column);
  for (Assignment& assignment : assignments_) FoldConstants(assignment.value, context);
  can_change_key_ = CanChangeEntries(table.primary_key);
  ColumnSet assigned_columns(table.columns.size());
  for (const Assignment& assignment : assignments_) assigned_columns[assignment.column] = true;
  affects_foreign_keys_ = CanAffectForeignKeys(table, assignments_.empty() ? nullptr : &assigned_columns);
  has_foreign_keys_ = !table.foreign_keys.empty();
  if (table.HasPrimaryKey()) announced_keys_.push_back({&key_encoder_});
  for (const Index& index : table.indexes) index_encoders_.emplace_back(table, index, context);
  for (const IndexEncoder& encoder : index_encoders_) {
    if (encoder.GetIndex().state == IndexState::kAbandoned) continue;
    if (encoder.GetIndex().is_unique) announced_keys_.push_back({&encoder});
    if (CanChangeEntries(encoder.GetIndex())) changed_indexes_.push_back({&encoder});
  }
}

bool TableWriter::CanChangeEntries(const Index& index) const {
  if (can_change_key_ || assignments_.empty()) return can_change_key_;
  ColumnSet columns(table_.columns.size());
  index.CollectColumns(columns);
  return std::ranges::any_of(assignments_,
                             [&columns](const Assignment& assignment) -> bool { return columns[assignment.column]; });
}

bool TableWriter::CanDeferLocks() const {
  return std::ranges::all_of(table_.indexes, [](const Index& index) { return index.state == IndexState::kReady; }) &&
         !can_change_key_ && (assignments_.empty() || !affects_foreign_keys_) &&
         std::ranges::none_of(assignments_, CallsVolatileFunction, &Assignment::value) &&
         std::ranges::none_of(checks_, CallsVolatileFunction, &Check::condition) &&
         std::ranges::none_of(changed_indexes_,
                              [](const ChangedIndex& changed) { return changed.encoder->GetIndex().is_unique; });
}

void TableWriter::ValidateRow(std::span<const Value> row) {
  const Value* value = row.data();
  for (const Column& column : table_.columns) {
    if (column.is_not_null && IsNull(*value)) [[unlikely]] {
      Error error(sql_state::kNotNullViolation,
                  R"(null value in column "{}" of relation "{}" violates not-null constraint)", column.name,
                  table_.name);
      error.column_name = column.name;
      DescribeFailingRow(table_, row, *context_, error);
      throw std::move(error);
    }
    ++value;
  }
  for (const Check& check : checks_) {
    if (!IsFalse(EvaluateExpression(check.condition, row, *context_))) continue;
    Error error(sql_state::kCheckViolation, R"(new row for relation "{}" violates check constraint "{}")", table_.name,
                check.name);
    error.constraint_name = check.name;
    DescribeFailingRow(table_, row, *context_, error);
    throw std::move(error);
  }
}

void TableWriter::AnnounceRow(std::span<const Value> row) {
  for (auto& [encoder, keys] : announced_keys_) {
    if (announced_row_count_ == keys.size()) keys.emplace_back();
    encoder->EncodeKey(row, keys[announced_row_count_]);
  }
  ++announced_row_count_;
}

size_t TableWriter::GetMaxAnnouncedRowCount() const {
  return kMaxAnnouncedKeyCount / std::clamp<size_t>(announced_keys_.size(), 1, kMaxAnnouncedKeyCount);
}

void TableWriter::PrefetchKeys() {
  const size_t row_count = std::exchange(announced_row_count_, 0);
  if (row_count == 0) return;
  engine::Transaction& transaction = context_->transaction;
  absl::InlinedVector<const AnnouncedKeys*, 4> scattered_keys;
  for (const AnnouncedKeys& announced : announced_keys_) {
    const std::span keys(announced.keys.data(), row_count);
    transaction.PrefetchLocks(GetWrittenTree(announced.encoder->GetIndex()), keys);
    const auto [first_key, last_key] = std::ranges::minmax_element(keys);
    if (!transaction.IsRangeInOneCachedLeaf(GetWrittenTree(announced.encoder->GetIndex()), *first_key, *last_key)) {
      scattered_keys.push_back(&announced);
    }
  }
  for (size_t row_index = 0; row_index < row_count; ++row_index) {
    for (const AnnouncedKeys* announced : scattered_keys) {
      transaction.PrefetchForUpdate(GetWrittenTree(announced->encoder->GetIndex()), announced->keys[row_index]);
    }
  }
}

void TableWriter::InsertRow(std::span<const Value> row) {
  if (const Index* index = TryInsertRow(row)) ThrowUniqueViolation(*index, row);
}

const Index* TableWriter::TryInsertRow(std::span<const Value> row) {
  codec_.EncodeStoredValue(row, stored_value_);
  if (table_.HasPrimaryKey()) {
    EncodeIndexColumns(table_, table_.primary_key, row, key_);
    if (!context_->transaction.Insert(table_.primary_key.tree, key_, stored_value_)) return &table_.primary_key;
  } else {
    EncodeGeneratedKey(context_->transaction.GenerateUniqueId(), key_);
    context_->transaction.PutNew(table_.primary_key.tree, key_, stored_value_);
  }
  for (const IndexEncoder& encoder : index_encoders_) {
    if (encoder.GetIndex().state == IndexState::kAbandoned) continue;
    encoder.EncodeEntry(row, key_, entry_);
    if (!TryInsertEntry(encoder.GetIndex())) return &encoder.GetIndex();
  }
  if (has_foreign_keys_) context_->foreign_keys.AddRowChange(table_, {.new_key = key_, .new_row = row});
  return nullptr;
}

void TableWriter::UpdateRow(std::string_view key, std::span<Value> row) {
  const bool is_rewrite = has_foreign_keys_ && context_->foreign_keys.IsRewrite(table_, key);
  if (affects_foreign_keys_ || is_rewrite) old_row_.assign(row.begin(), row.end());
  for (size_t index = 0; index < assignments_.size(); ++index) {
    AssignValue(EvaluateExpression(assignments_[index].value, row, *context_), assigned_values_[index]);
  }
  for (auto& [encoder, old_entry] : changed_indexes_) EncodeOldEntry(*encoder, row, key, old_entry);
  for (size_t index = 0; index < assignments_.size(); ++index)
    AssignValue(assigned_values_[index], row[assignments_[index].column]);
  ValidateRow(row);

  codec_.EncodeStoredValue(row, stored_value_);
  key_ = key;
  if (can_change_key_) EncodeIndexColumns(table_, table_.primary_key, row, key_);
  if (key_ == key) {
    context_->transaction.Put(table_.primary_key.tree, key, stored_value_);
  } else {
    context_->transaction.EraseForKeyChange(table_.primary_key.tree, key);
    if (!context_->transaction.Insert(table_.primary_key.tree, key_, stored_value_)) {
      ThrowUniqueViolation(table_.primary_key, row);
    }
  }
  for (const auto& [encoder, old_entry] : changed_indexes_) {
    encoder->EncodeEntry(row, key_, entry_);
    if (entry_ == old_entry) continue;
    EraseEntry(encoder->GetIndex(), old_entry);
    if (!TryInsertEntry(encoder->GetIndex())) ThrowUniqueViolation(encoder->GetIndex(), row);
  }
  if (affects_foreign_keys_ || is_rewrite)
    context_->foreign_keys.AddRowChange(table_, {key, std::exchange(old_row_, {}), key_, row, is_rewrite});
}

void TableWriter::DeleteRow(std::string_view key, std::span<const Value> row) {
  const bool is_rewrite = has_foreign_keys_ && context_->foreign_keys.IsRewrite(table_, key);
  context_->transaction.Erase(table_.primary_key.tree, key);
  for (const IndexEncoder& encoder : index_encoders_) {
    if (encoder.GetIndex().state == IndexState::kAbandoned) continue;
    EncodeOldEntry(encoder, row, key, entry_);
    EraseEntry(encoder.GetIndex(), entry_);
  }
  if (affects_foreign_keys_)
    context_->foreign_keys.AddRowChange(table_, {.old_key = key, .old_row = row, .is_rewrite = is_rewrite});
}

void TableWriter::ThrowUniqueViolation(const Index& index, std::span<const Value> row) const {
  throw MakeUniqueViolation(table_, index, row, *context_);
}

bool TableWriter::TryInsertEntry(const Index& index) {
  if (entry_.key.empty()) return true;
  if (index.state != IndexState::kReady) [[unlikely]] {
    return ChangeUnfinishedIndex(context_->transaction, index, entry_, /*is_insertion=*/true);
  }
  if (entry_.CanConflict()) return context_->transaction.Insert(index.tree, entry_.key, entry_.value);
  context_->transaction.Put(index.tree, entry_.key, entry_.value);
  return true;
}

void TableWriter::EraseEntry(const Index& index, const IndexEntry& entry) {
  if (entry.key.empty()) return;
  if (index.state != IndexState::kReady) [[unlikely]] {
    ChangeUnfinishedIndex(context_->transaction, index, entry, /*is_insertion=*/false);
    return;
  }
  // The lock makes a concurrent insertion of the same key wait for this transaction's outcome.
  // The row has passed the check against the snapshot. Its entry would fail it if the index is newer.
  if (entry.CanConflict()) context_->transaction.LockAndGetLatest(index.tree, entry.key, discarded_value_);
  context_->transaction.Erase(index.tree, entry.key);
}

}  // namespace hexad::sql
