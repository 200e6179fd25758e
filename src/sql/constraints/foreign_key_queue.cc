#include "sql/constraints/foreign_key_queue.h"

#include <algorithm>

#include "sql/constraints/foreign_key_enforcer.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

using enum KeyChange::Kind;

size_t GetChangeBytes(const KeyChange& change) {
  return sizeof(change) + (change.values.size() + change.new_values.size()) * sizeof(Value) +
         GetAllocatedStringBytes(change.values) + GetAllocatedStringBytes(change.new_values);
}

Row SelectColumns(std::span<const Value> row, std::span<const size_t> columns) {
  Row values;
  if (row.empty()) return values;
  values.reserve(columns.size());
  for (const size_t column : columns) values.push_back(row[column]);
  return values;
}

// Equal values that differ in their scale or padding count as changed, so that CASCADE copies them.
bool HaveSameValues(const Table& table, std::span<const size_t> columns, std::span<const Value> old_row,
                    std::span<const Value> new_row) {
  if (old_row.empty() || new_row.empty()) return false;
  std::string old_bytes;
  std::string new_bytes;
  for (const size_t column : columns) {
    AppendRowColumn(table.columns[column].type.id, old_row[column], old_bytes);
    AppendRowColumn(table.columns[column].type.id, new_row[column], new_bytes);
  }
  return old_bytes == new_bytes;
}

}  // namespace

ForeignKeyQueue::ForeignKeyQueue(ExecutionContext& context)
    : context_(context), enforcer_(std::make_unique<ForeignKeyEnforcer>(context)), charge_(context.work_memory_quota) {}

ForeignKeyQueue::~ForeignKeyQueue() = default;

void ForeignKeyQueue::AddChange(KeyChange change) {
  is_in_use_ = true;
  change_bytes_ += GetChangeBytes(changes_.emplace_back(std::move(change)));
  UpdateCharge();
}

void ForeignKeyQueue::UpdateCharge() {
  const size_t limit_bytes = context_.database_options.work_memory_bytes;
  if (change_bytes_ + deferred_bytes_ > limit_bytes) {
    throw Error(sql_state::kOutOfMemory, "pending foreign key checks exceed the work memory limit of {} bytes",
                limit_bytes);
  }
  charge_.SetBytes(change_bytes_ + deferred_bytes_);
}

void ForeignKeyQueue::ProcessChanges() {
  // An action adds changes of its own.
  for (size_t index = 0; index < changes_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    const KeyChange change = std::move(changes_[index]);
    ProcessChange(change);
  }
  RestoreState(GetState());
}

void ForeignKeyQueue::ProcessChange(const KeyChange& change) {
  if (change.kind == kReferenceWritten) {
    if (const std::shared_ptr<Relationship> relationship = enforcer_->FindRelationship(change.oid))
      CheckOrDefer(change, relationship->key);
    return;
  }
  for (const Oid oid : enforcer_->ListReferences(change.oid)) {
    const std::shared_ptr<Relationship> relationship = enforcer_->FindRelationship(oid);
    if (relationship == nullptr) continue;
    const ReferentialAction action =
        change.kind == kKeyDeleted ? relationship->key.on_delete : relationship->key.on_update;
    if (action == ReferentialAction::kNoAction) {
      CheckOrDefer({kKeyRemoved, oid, change.values}, relationship->key);
      continue;
    }
    enforcer_->RunAction(oid, action, change);
    // The default may be the removed key. As in PostgreSQL, this check is never deferred.
    if (action == ReferentialAction::kSetDefault) enforcer_->CheckChange({kKeyRemoved, oid, change.values});
  }
}

void ForeignKeyQueue::CheckOrDefer(const KeyChange& change, const ForeignKey& key) {
  if (!IsDeferred(key)) return enforcer_->CheckChange(change);
  deferred_bytes_ += GetChangeBytes(deferred_changes_.emplace_back(change));
  UpdateCharge();
}

bool ForeignKeyQueue::IsDeferred(const ForeignKey& key) const {
  if (!key.is_deferrable) return false;
  if (modes_ != nullptr && modes_->contains(key.oid)) return modes_->at(key.oid);
  return are_all_deferred_.value_or(key.is_initially_deferred);
}

void ForeignKeyQueue::RunDeferredChecks() {
  for (const KeyChange& change : deferred_changes_) enforcer_->CheckChange(change);
}

void ForeignKeyQueue::SetConstraintModes(std::span<const Oid> oids, bool is_deferred) {
  is_in_use_ = true;
  auto modes = oids.empty() || modes_ == nullptr ? std::map<Oid, bool>() : *modes_;
  for (const Oid oid : oids) modes[oid] = is_deferred;
  modes_ = std::make_shared<const std::map<Oid, bool>>(std::move(modes));
  if (oids.empty()) are_all_deferred_ = is_deferred;
  if (is_deferred) return;
  for (KeyChange& change : deferred_changes_) {
    if (oids.empty() || std::ranges::count(oids, change.oid) > 0) enforcer_->CheckChange(change);
  }
}

void ForeignKeyQueue::RestoreState(const State& state) {
  // A large statement's memory is returned.
  constexpr size_t kMaxRetainedCount = 64;
  changes_.clear();
  if (changes_.capacity() > kMaxRetainedCount) changes_.shrink_to_fit();
  change_bytes_ = 0;
  for (; deferred_changes_.size() > state.deferred_count; deferred_changes_.pop_back())
    deferred_bytes_ -= GetChangeBytes(deferred_changes_.back());
  charge_.SetBytes(deferred_bytes_);
  are_all_deferred_ = state.are_all_deferred;
  modes_ = state.modes;
}

void ForeignKeyQueue::Reset() {
  RestoreState({});
  deferred_changes_.shrink_to_fit();
  enforcer_->EndTransaction();
  is_in_use_ = false;
}

bool CanAffectForeignKeys(const Table& table, const ColumnSet* changed_columns) {
  const auto has_changed_column = [changed_columns](const std::vector<size_t>& columns) {
    return changed_columns == nullptr || std::ranges::any_of(columns, [changed_columns](size_t column) -> bool {
             return (*changed_columns)[column];
           });
  };
  return std::ranges::any_of(table.foreign_keys, has_changed_column, &ForeignKey::columns) ||
         std::ranges::any_of(table.ListIndexes(), [&](const Index* index) {
           return index->is_referenced && has_changed_column(index->columns);
         });
}

void QueueKeyChanges(ExecutionContext& context, const Table& table, std::span<const Value> old_row,
                     std::span<const Value> new_row) {
  const auto queue_removal = [&](const Index& index) {
    if (!index.is_referenced || old_row.empty() || HaveSameValues(table, index.columns, old_row, new_row)) return;
    Row values = SelectColumns(old_row, index.columns);
    if (std::ranges::any_of(values, IsNull)) return;
    context.foreign_keys.AddChange({new_row.empty() ? kKeyDeleted : kKeyUpdated, index.oid, std::move(values),
                                    SelectColumns(new_row, index.columns)});
  };
  queue_removal(table.primary_key);
  std::ranges::for_each(table.indexes, queue_removal);
  for (const ForeignKey& key : table.foreign_keys) {
    if (new_row.empty() || HaveSameValues(table, key.columns, old_row, new_row)) continue;
    Row values = SelectColumns(new_row, key.columns);
    if (NeedsReferencedRow(key, values))
      context.foreign_keys.AddChange({kReferenceWritten, key.oid, std::move(values)});
  }
}

}  // namespace hexad::sql
