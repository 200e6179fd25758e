#include "sql/access/table_writer.h"

#include <algorithm>
#include <ranges>

#include "absl/container/inlined_vector.h"

namespace hexad::sql {
namespace {

constexpr size_t kMaxDisplayedValueBytes = 64;
// The limit of engine::Transaction::Prefetch.
constexpr size_t kMaxAnnouncedKeyCount = 128;

template <typename Columns>
std::string FormatValues(const Table& table, const Columns& columns, std::span<const Value> row,
                         const TimeZone& time_zone) {
  std::string list;
  std::string_view separator;
  for (const size_t column : columns) {
    std::string text = IsNull(row[column]) ? "null" : "";
    if (text.empty()) AppendEncodedValue(table.columns[column].type.id, Format::kText, row[column], time_zone, text);
    list.append(separator).append(TruncateText(text, kMaxDisplayedValueBytes));
    if (text.size() > kMaxDisplayedValueBytes) list += "...";
    separator = ", ";
  }
  return list;
}

void DescribeFailingRow(const Table& table, std::span<const Value> row, const TimeZone& time_zone, Error& error) {
  error.schema_name = kUserSchema;
  error.table_name = table.name;
  error.detail = fmt::format("Failing row contains ({}).",
                             FormatValues(table, std::views::iota(size_t{0}, table.columns.size()), row, time_zone));
}

}  // namespace

Error MakeUniqueViolation(const Table& table, const Index& index, std::span<const Value> row,
                          const TimeZone& time_zone) {
  Error error(sql_state::kUniqueViolation, R"(duplicate key value violates unique constraint "{}")", index.name);
  error.detail = fmt::format("Key ({})=({}) already exists.", table.FormatColumnNames(index, ", "),
                             FormatValues(table, index.columns, row, time_zone));
  error.schema_name = kUserSchema;
  error.table_name = table.name;
  error.constraint_name = index.name;
  return error;
}

TableWriter::TableWriter(const Table& table, ExecutionContext& context, std::vector<Assignment> assignments)
    : table_(table),
      context_(context),
      codec_(table),
      checks_(table.checks),
      assignments_(std::move(assignments)),
      assigned_values_(assignments_.size()) {
  std::ranges::sort(assignments_, {}, &Assignment::column);
  for (Assignment& assignment : assignments_) FoldConstants(assignment.value, context);
  can_change_key_ = CanChangeEntries(table.primary_key);
  if (table.HasPrimaryKey()) announced_keys_.push_back({&table.primary_key});
  for (const Index& index : table.indexes) {
    if (index.is_unique) announced_keys_.push_back({&index});
    if (CanChangeEntries(index)) changed_indexes_.push_back({&index});
  }
}

bool TableWriter::CanChangeEntries(const Index& index) const {
  return can_change_key_ || std::ranges::any_of(assignments_, [&index](const Assignment& assignment) {
           return std::ranges::find(index.columns, assignment.column) != index.columns.end();
         });
}

bool TableWriter::CanDeferLocks() const {
  return !can_change_key_ && std::ranges::none_of(assignments_, CallsVolatileFunction, &Assignment::value) &&
         std::ranges::none_of(checks_, CallsVolatileFunction, &Check::condition) &&
         std::ranges::none_of(changed_indexes_, &Index::is_unique, &ChangedIndex::index);
}

void TableWriter::ValidateRow(std::span<const Value> row) {
  const Value* value = row.data();
  for (const Column& column : table_.columns) {
    if (column.is_not_null && IsNull(*value)) [[unlikely]] {
      Error error(sql_state::kNotNullViolation,
                  R"(null value in column "{}" of relation "{}" violates not-null constraint)", column.name,
                  table_.name);
      error.column_name = column.name;
      DescribeFailingRow(table_, row, context_.GetTimeZone(), error);
      throw std::move(error);
    }
    ++value;
  }
  for (const Check& check : checks_) {
    if (!IsFalse(EvaluateExpression(check.condition, row, context_))) continue;
    Error error(sql_state::kCheckViolation, R"(new row for relation "{}" violates check constraint "{}")", table_.name,
                check.name);
    error.constraint_name = check.name;
    DescribeFailingRow(table_, row, context_.GetTimeZone(), error);
    throw std::move(error);
  }
}

void TableWriter::AnnounceRow(std::span<const Value> row) {
  for (auto& [index, keys] : announced_keys_) {
    if (announced_row_count_ == keys.size()) keys.emplace_back();
    EncodeIndexColumns(table_, *index, row, keys[announced_row_count_]);
  }
  ++announced_row_count_;
}

size_t TableWriter::GetMaxAnnouncedRowCount() const {
  return kMaxAnnouncedKeyCount / std::clamp<size_t>(announced_keys_.size(), 1, kMaxAnnouncedKeyCount);
}

void TableWriter::PrefetchKeys() {
  const size_t row_count = std::exchange(announced_row_count_, 0);
  if (row_count == 0) return;
  engine::Transaction& transaction = context_.transaction;
  absl::InlinedVector<const AnnouncedKeys*, 4> scattered_keys;
  for (const AnnouncedKeys& announced : announced_keys_) {
    const std::span keys(announced.keys.data(), row_count);
    transaction.PrefetchLocks(announced.index->tree, keys);
    const auto [first_key, last_key] = std::ranges::minmax_element(keys);
    if (!transaction.IsRangeInOneCachedLeaf(announced.index->tree, *first_key, *last_key)) {
      scattered_keys.push_back(&announced);
    }
  }
  for (size_t row_index = 0; row_index < row_count; ++row_index) {
    for (const AnnouncedKeys* announced : scattered_keys) {
      transaction.PrefetchForUpdate(announced->index->tree, announced->keys[row_index]);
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
    if (!context_.transaction.Insert(table_.primary_key.tree, key_, stored_value_)) return &table_.primary_key;
  } else {
    EncodeGeneratedKey(context_.transaction.GenerateUniqueId(), key_);
    context_.transaction.PutNew(table_.primary_key.tree, key_, stored_value_);
  }
  for (const Index& index : table_.indexes) {
    entry_.Encode(table_, index, row, key_);
    if (!TryInsertEntry(index)) return &index;
  }
  return nullptr;
}

void TableWriter::UpdateRow(std::string_view key, std::span<Value> row) {
  for (size_t index = 0; index < assignments_.size(); ++index) {
    assigned_values_[index] = EvaluateExpression(assignments_[index].value, row, context_);
  }
  for (auto& [index, old_entry] : changed_indexes_) old_entry.Encode(table_, *index, row, key);
  for (size_t index = 0; index < assignments_.size(); ++index)
    row[assignments_[index].column] = assigned_values_[index];
  ValidateRow(row);

  codec_.EncodeStoredValue(row, stored_value_);
  key_ = key;
  if (can_change_key_) EncodeIndexColumns(table_, table_.primary_key, row, key_);
  if (key_ == key) {
    context_.transaction.Put(table_.primary_key.tree, key, stored_value_);
  } else {
    context_.transaction.EraseForKeyChange(table_.primary_key.tree, key);
    if (!context_.transaction.Insert(table_.primary_key.tree, key_, stored_value_)) {
      ThrowUniqueViolation(table_.primary_key, row);
    }
  }
  for (const auto& [index, old_entry] : changed_indexes_) {
    entry_.Encode(table_, *index, row, key_);
    if (entry_ == old_entry) continue;
    EraseEntry(*index, old_entry);
    if (!TryInsertEntry(*index)) ThrowUniqueViolation(*index, row);
  }
}

void TableWriter::DeleteRow(std::string_view key, std::span<const Value> row) {
  context_.transaction.Erase(table_.primary_key.tree, key);
  for (const Index& index : table_.indexes) {
    entry_.Encode(table_, index, row, key);
    EraseEntry(index, entry_);
  }
}

void TableWriter::ThrowUniqueViolation(const Index& index, std::span<const Value> row) const {
  throw MakeUniqueViolation(table_, index, row, context_.GetTimeZone());
}

bool TableWriter::TryInsertEntry(const Index& index) {
  if (entry_.CanConflict()) return context_.transaction.Insert(index.tree, entry_.key, entry_.value);
  context_.transaction.Put(index.tree, entry_.key, entry_.value);
  return true;
}

void TableWriter::EraseEntry(const Index& index, const IndexEntry& entry) {
  // The lock makes a concurrent insertion of the same key wait for this transaction's outcome.
  // The row has passed the check against the snapshot. Its entry would fail it if the index is newer.
  if (entry.CanConflict()) context_.transaction.LockAndGetLatest(index.tree, entry.key, discarded_value_);
  context_.transaction.Erase(index.tree, entry.key);
}

}  // namespace hexad::sql
