#include "sql/constraints/foreign_key_queue.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "sql/constraints/foreign_key_enforcer.h"
#include "sql/row_codec.h"

namespace hexad::sql {
namespace {

using enum KeyChange::Kind;

size_t GetChangeBytes(const KeyChange& change) {
  return sizeof(change) + (change.values.size() + change.new_values.size()) * sizeof(Value) +
         GetAllocatedStringBytes(change.values) + GetAllocatedStringBytes(change.new_values);
}

bool IsRemoval(const KeyChange& change) { return change.kind == kKeyDeleted || change.kind == kKeyUpdated; }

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

// Whether the action may leave rows with the removed key: it may be their default, or their type may round to it.
bool MayKeepReferences(const Relationship& relationship, ReferentialAction action, const KeyChange& change) {
  if (action != ReferentialAction::kCascade) return action == ReferentialAction::kSetDefault;
  if (change.kind != kKeyUpdated) return false;
  for (size_t position = 0; position < relationship.key_positions.size(); ++position) {
    const Type type = relationship.table.columns[relationship.key.columns[relationship.key_positions[position]]].type;
    if (type != Type{type.id} &&
        type != relationship.referenced_table.GetKeyType(relationship.referenced_index, position))
      return true;
  }
  return false;
}

}  // namespace

ForeignKeyQueue::ForeignKeyQueue(ExecutionContext& context)
    : context_(context), enforcer_(std::make_unique<ForeignKeyEnforcer>(context)), charge_(context.work_memory_quota) {}

ForeignKeyQueue::~ForeignKeyQueue() = default;

void ForeignKeyQueue::AddChange(KeyChange&& change) {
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

// As in PostgreSQL, a replaced row is checked at the position of its replacement, and its earlier check is dropped.
void ForeignKeyQueue::ProcessChanges() {
  is_processing_ = true;
  // An action adds changes of its own.
  for (size_t index = 0; index < changes_.size();) {
    if (IsRemoval(changes_[index])) {
      index = ProcessRemovals(index);
      continue;
    }
    if (!IsReplacedReference(index)) ProcessReference(changes_[index]);
    changes_[index++].values = Row();
  }
  RestoreState(GetState());
}

bool ForeignKeyQueue::IsReplacedReference(size_t index) const {
  const KeyChange& change = changes_[index];
  if (change.kind != kReferenceWritten || replacement_indexes_.empty()) return false;
  const auto replacement = replacement_indexes_.find({change.oid, change.row});
  return replacement != replacement_indexes_.end() && replacement->second > index;
}

void ForeignKeyQueue::ProcessReference(KeyChange& change) {
  const std::shared_ptr<Relationship> relationship = enforcer_->FindRelationship(change.oid);
  if (relationship == nullptr) return;
  if (change.kind == kReferenceWritten) return CheckOrDefer(change, *relationship);
  if (change.kind == kRowMoved) return enforcer_->ExcludeValidationIfOrphan(change);
  if (IsDeferred(relationship->key)) Defer(change);
}

size_t ForeignKeyQueue::ProcessRemovals(size_t index) {
  // Foreign keys act in the order of their creation, whichever index they refer to.
  std::vector<KeyChange> removals;
  std::vector<std::pair<Oid, size_t>> references;
  const auto is_of_same_row = [&](const KeyChange& change) {
    return IsRemoval(change) && change.row == removals.front().row &&
           std::ranges::count(removals, change.oid, &KeyChange::oid) == 0;
  };
  do {
    for (const Oid oid : enforcer_->ListReferences(changes_[index].oid)) references.emplace_back(oid, removals.size());
    removals.push_back(std::move(changes_[index++]));
  } while (index < changes_.size() && is_of_same_row(changes_[index]));
  std::ranges::sort(references);

  for (const auto& [oid, removal_index] : references) {
    const KeyChange& change = removals[removal_index];
    const std::shared_ptr<Relationship> relationship = enforcer_->FindRelationship(oid);
    if (relationship == nullptr) continue;
    const ReferentialAction action =
        change.kind == kKeyDeleted ? relationship->key.on_delete : relationship->key.on_update;
    if (action == ReferentialAction::kNoAction) {
      KeyChange removal{kKeyRemoved, oid, change.values};
      CheckOrDefer(removal, *relationship);
      continue;
    }
    enforcer_->RunAction(oid, action, change);
    if (!MayKeepReferences(*relationship, action, change)) continue;
    KeyChange removal{kKeyRemoved, oid, change.values};
    // As in PostgreSQL, the check after SET DEFAULT is never deferred.
    action == ReferentialAction::kSetDefault ? enforcer_->CheckChange(removal) : CheckOrDefer(removal, *relationship);
  }
  return index;
}

void ForeignKeyQueue::CheckOrDefer(KeyChange& change, const Relationship& relationship) {
  if (!IsDeferred(relationship.key)) return enforcer_->CheckChange(change, relationship);
  if (change.kind == kKeyRemoved) {
    enforcer_->LockRemovedKey(relationship, change.values);
    change.is_key_locked = true;
  }
  Defer(change);
}

void ForeignKeyQueue::Defer(const KeyChange& change) {
  deferred_bytes_ += GetChangeBytes(deferred_changes_.emplace_back(change));
  UpdateCharge();
}

bool ForeignKeyQueue::IsDeferred(const ForeignKey& key) const {
  if (!key.is_deferrable) return false;
  if (modes_ != nullptr && modes_->contains(key.oid)) return modes_->at(key.oid);
  return are_all_deferred_.value_or(key.is_initially_deferred);
}

// The checks of replaced rows are skipped. Those that have run already, which PostgreSQL would skip too, run last.
void ForeignKeyQueue::RunChecks(std::span<const Oid> oids) {
  enum class Pass : uint8_t { kFirst, kLast, kNone };
  std::vector<Pass> passes(deferred_changes_.size());
  absl::flat_hash_set<std::pair<Oid, RowId>> replaced_rows;
  absl::flat_hash_set<Oid> checked_oids;
  for (size_t index = deferred_changes_.size(); index-- > 0;) {
    const KeyChange& change = deferred_changes_[index];
    if (change.kind == kRowReplaced) replaced_rows.emplace(change.oid, change.row);
    if (change.kind == kChecksRun) checked_oids.insert(change.oid);
    if (change.kind == kRowReplaced || change.kind == kChecksRun ||
        (change.kind == kReferenceWritten && replaced_rows.contains({change.oid, change.row}))) {
      passes[index] = Pass::kNone;
    } else if (checked_oids.contains(0) || checked_oids.contains(change.oid)) {
      passes[index] = Pass::kLast;
    }
  }
  for (const Pass pass : {Pass::kFirst, Pass::kLast}) {
    for (size_t index = 0; index < deferred_changes_.size(); ++index) {
      const KeyChange& change = deferred_changes_[index];
      if (passes[index] != pass) continue;
      if (oids.empty() || std::ranges::count(oids, change.oid) > 0) enforcer_->CheckChange(change);
    }
  }
}

void ForeignKeyQueue::RunDeferredChecks() {
  if (!changes_.empty()) {
    throw Error(sql_state::kInternalError, "cannot commit with {} unprocessed foreign key changes", changes_.size());
  }
  RunChecks({});
}

void ForeignKeyQueue::SetConstraintModes(std::span<const Oid> oids, bool is_deferred) {
  is_in_use_ = true;
  auto modes = oids.empty() || modes_ == nullptr ? std::map<Oid, bool>() : *modes_;
  for (const Oid oid : oids) modes[oid] = is_deferred;
  modes_ = std::make_shared<const std::map<Oid, bool>>(std::move(modes));
  if (oids.empty()) are_all_deferred_ = is_deferred;
  if (is_deferred || deferred_changes_.empty()) return;
  RunChecks(oids);
  if (oids.empty()) Defer({.kind = kChecksRun, .oid = 0});
  for (const Oid oid : oids) {
    // 0 stands for a constraint that is not deferrable.
    if (oid != 0) Defer({.kind = kChecksRun, .oid = oid});
  }
}

void ForeignKeyQueue::RestoreState(const State& state) {
  // A large statement's memory is returned.
  constexpr size_t kMaxRetainedCount = 64;
  is_processing_ = false;
  if (!replacement_indexes_.empty()) replacement_indexes_.clear();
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
  if (deferred_changes_.capacity() > 0) deferred_changes_.shrink_to_fit();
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
         (!std::ranges::all_of(table.foreign_keys, &ForeignKey::is_validated) &&
          has_changed_column(table.primary_key.columns)) ||
         std::ranges::any_of(table.ListIndexes(), [&](const Index* index) {
           return index->is_referenced && has_changed_column(index->columns);
         });
}

bool ForeignKeyQueue::IsRewrite(const Table& table, std::string_view key) {
  return std::ranges::any_of(table.foreign_keys,
                             [this](const ForeignKey& foreign_key) { return CanBePending(foreign_key); }) &&
         context_.transaction.HasWritten(table.primary_key.tree, key);
}

void ForeignKeyQueue::AddRowChange(const Table& table, const RowChange& change) {
  const std::span<const Value> old_row = change.old_row;
  const std::span<const Value> new_row = change.new_row;
  const auto make_row_id = [&table](std::string_view key) {
    return RowId(table.primary_key.tree, engine::ComputeKeyFingerprint(key));
  };
  const auto queue_removal = [&](const Index& index) {
    if (!index.is_referenced || old_row.empty() || HaveSameValues(table, index.columns, old_row, new_row)) return;
    Row values = SelectColumns(old_row, index.columns);
    if (std::ranges::any_of(values, IsNull)) return;
    AddChange({new_row.empty() ? kKeyDeleted : kKeyUpdated, index.oid, std::move(values),
               SelectColumns(new_row, index.columns), make_row_id(change.old_key)});
  };
  queue_removal(table.primary_key);
  std::ranges::for_each(table.indexes, queue_removal);
  const auto is_replaced = [&](const ForeignKey& key) { return change.is_rewrite && CanBePending(key); };
  for (const ForeignKey& key : table.foreign_keys) {
    if (!is_replaced(key)) continue;
    const RowId row = make_row_id(change.old_key);
    replacement_indexes_[{key.oid, row}] = changes_.size();
    AddChange({.kind = kRowReplaced, .oid = key.oid, .row = row});
  }
  for (const ForeignKey& key : table.foreign_keys) {
    if (new_row.empty()) continue;
    const bool is_written = is_replaced(key) || !HaveSameValues(table, key.columns, old_row, new_row);
    if (!is_written && (key.is_validated || change.old_key == change.new_key)) continue;
    Row values = SelectColumns(new_row, key.columns);
    if (NeedsReferencedRow(key, values))
      AddChange(
          {is_written ? kReferenceWritten : kRowMoved, key.oid, std::move(values), {}, make_row_id(change.new_key)});
  }
}

}  // namespace hexad::sql
