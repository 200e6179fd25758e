#include "sql/constraints/foreign_key_enforcer.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "runtime/probe.h"
#include "sql/access/table_writer.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

using engine::TreeLockMode;
using enum ExpressionKind;

// Applications use the spaces 1 and 2.
constexpr uint8_t kKeyLockSpace = 3;
// A transaction that needs more locks all the keys of an index at once.
constexpr size_t kMaxKeyLockCount = 1000;
// After FOR UPDATE, where locking all keys would deadlock with any similar transaction.
constexpr size_t kMaxKeyLockCountAfterForUpdate = 100'000;
// Roughly, in the engine's tables.
constexpr size_t kKeyLockBytes = 600;
// Of one action, which starts again whenever a row that it has waited for has got another primary key.
constexpr int kMaxActionAttemptCount = 100;

// An index has two object locks: one that the writers of references share, and one that the removers of keys share. To
// lock all its keys is to exclude the other side from its own. No OID has the highest bit.
Oid GetSideLock(const Index& index, bool is_removal) { return is_removal ? index.oid | Oid{1} << 31 : index.oid; }

void VisitReferencedIndexes(const Table& table, const auto& visit_index) {
  if (table.primary_key.is_referenced) visit_index(table.primary_key);
  for (const Index& index : table.indexes) {
    if (index.is_referenced) visit_index(index);
  }
}

// `values` are in the order of the referenced index, or else in that of the foreign key's columns.
void EncodeKey(const Relationship& relationship, const Row& values, std::string& key, bool is_in_index_order = true) {
  key.clear();
  for (size_t position = 0; position < values.size(); ++position) {
    AppendKeyColumn(relationship.referenced_table.GetKeyType(relationship.referenced_index, position).id,
                    values[is_in_index_order ? position : relationship.key_positions[position]], key);
  }
}

ScanRequest MakeScanRequest(const Relationship& relationship, bool locks_rows) {
  Expression filter = MakeExpression(kAnd, {TypeId::kBoolean});
  for (const size_t position : relationship.key_positions) {
    const size_t column = relationship.key.columns[position];
    const Type type{relationship.table.columns[column].type.id};
    filter.operands.push_back(MakeExpression(kComparison, {TypeId::kBoolean}, Comparison::kEqual,
                                             MakeExpression(kColumn, type, column),
                                             MakeExpression(kParameter, type, filter.operands.size())));
  }
  return {.filter = std::move(filter),
          .columns = ColumnSet(relationship.table.columns.size(), locks_rows),
          .is_limited = true,
          .locks_rows = locks_rows};
}

// For an update. The parameters are the old key, and then the new one.
std::vector<Assignment> MakeAssignments(const Relationship& relationship, ReferentialAction action) {
  std::vector<Assignment> assignments;
  for (const size_t position : relationship.key_positions) {
    const Column& column = relationship.table.columns[relationship.key.columns[position]];
    if (column.identity == Identity::kAlways && action != ReferentialAction::kSetDefault) {
      throw Error(sql_state::kGeneratedAlways, R"(column "{}" can only be updated to DEFAULT)", column.name);
    }
    Expression value =
        action == ReferentialAction::kSetDefault ? GetDefaultValue(column) : Expression{.type = column.type};
    if (action == ReferentialAction::kCascade) {
      const Type key_type = relationship.referenced_table.GetKeyType(relationship.referenced_index, assignments.size());
      value =
          MakeExpression(kCast, column.type, CastContext::kAssignment,
                         MakeExpression(kParameter, key_type, relationship.key_positions.size() + assignments.size()));
    }
    assignments.push_back({relationship.key.columns[position], std::move(value)});
  }
  return assignments;
}

// `values` are in the order of the referenced index.
Error MakeViolation(const Relationship& relationship, const Row& values, bool is_removal,
                    const ExecutionContext& context) {
  const auto& [parts, table, key, referenced_table, index, key_positions, reading_scan, locking_scan] = relationship;
  std::vector<std::string_view> names(values.size());
  std::vector<std::string> texts(values.size());
  for (size_t position = 0; position < values.size(); ++position) {
    const Column& column = referenced_table.columns[index.columns[position]];
    names[key_positions[position]] =
        is_removal ? column.name : table.columns[key.columns[key_positions[position]]].name;
    texts[key_positions[position]] = FormatShownValue(column.type.id, values[position], context.GetValueContext());
  }
  Error error =
      is_removal
          ? Error(sql_state::kForeignKeyViolation,
                  R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
                  referenced_table.name, key.name, table.name)
          : Error(sql_state::kForeignKeyViolation,
                  R"(insert or update on table "{}" violates foreign key constraint "{}")", table.name, key.name);
  if (context.authorizer.MayShowValues(is_removal ? referenced_table : table)) {
    error.detail = fmt::format(R"(Key ({})=({}) is {} table "{}".)", fmt::join(names, ", "), fmt::join(texts, ", "),
                               is_removal ? "still referenced from" : "not present in",
                               is_removal ? table.name : referenced_table.name);
  }
  error.schema_name = table.schema;
  error.table_name = table.name;
  error.constraint_name = key.name;
  return error;
}

}  // namespace

Row Relationship::ReorderForIndex(const Row& values) const {
  Row reordered;
  reordered.reserve(values.size());
  for (const size_t position : key_positions) reordered.push_back(values[position]);
  return reordered;
}

bool NeedsReferencedRow(const ForeignKey& key, const Row& values) {
  return key.is_match_full ? !std::ranges::all_of(values, IsNull) : std::ranges::none_of(values, IsNull);
}

void ForeignKeyEnforcer::DiscardOutdatedEntries() {
  const uint64_t generation = context_.catalog.GetGeneration();
  if (std::exchange(generation_, generation) == generation) return;
  relationships_.clear();
  references_by_index_.clear();
}

std::shared_ptr<Relationship> ForeignKeyEnforcer::FindRelationship(Oid oid) {
  DiscardOutdatedEntries();
  if (const auto entry = relationships_.find(oid); entry != relationships_.end()) return entry->second;
  std::shared_ptr<Relationship> relationship = LoadRelationship(oid);
  if (relationship != nullptr) relationships_[oid] = relationship;
  return relationship;
}

std::shared_ptr<Relationship> ForeignKeyEnforcer::LoadRelationship(Oid oid) {
  SessionCatalog& catalog = context_.catalog;
  for (;; context_.transaction.CheckForInterrupt()) {
    const std::vector<std::shared_ptr<const Catalog>> candidates = catalog.ListCandidateTables(oid);
    const auto part =
        std::ranges::find_if(candidates, [oid](const auto& other) { return other->foreign_key_tables.contains(oid); });
    if (part == candidates.end()) return nullptr;
    const Table& table = *(*part)->FindTable((*part)->key);
    const ForeignKey& key = *std::ranges::find(table.foreign_keys, oid, &ForeignKey::oid);
    const std::shared_ptr<const Catalog> referenced_part = catalog.FindTablePart(key.referenced_table);
    // Otherwise the two parts may be of different versions.
    if (!(*part)->IsEquivalentTo(*catalog.GetPart(table.key))) continue;
    if (referenced_part == nullptr) {
      throw Error(sql_state::kDataCorrupted, R"(foreign key "{}" refers to OID {}, which is no table)", key.name,
                  key.referenced_table);
    }
    const Table& referenced_table = *referenced_part->FindTableByOid(key.referenced_table);
    const Index& index = referenced_table.GetIndexByOid(key.referenced_index);
    auto relationship =
        std::make_shared<Relationship>(std::array{*part, referenced_part}, table, key, referenced_table, index);
    for (const size_t column : index.columns) {
      const auto id = std::ranges::find(key.referenced_column_ids, referenced_table.columns[column].id);
      relationship->key_positions.push_back(id - key.referenced_column_ids.begin());
    }
    return relationship;
  }
}

std::vector<Oid> ForeignKeyEnforcer::ListReferences(Oid index_oid) {
  DiscardOutdatedEntries();
  if (const auto entry = references_by_index_.find(index_oid); entry != references_by_index_.end())
    return entry->second;
  std::vector<Oid> oids;
  for (const std::shared_ptr<const Catalog>& part : context_.catalog.ListCandidateTables(index_oid)) {
    for (const auto& [referenced_index, oid] : part->index_references) {
      if (referenced_index == index_oid) oids.push_back(oid);
    }
  }
  std::ranges::sort(oids);
  return references_by_index_[index_oid] = std::move(oids);
}

void ForeignKeyEnforcer::BeginStatement() {
  context_.transaction.BeginStatement(engine::Isolation::kReadCommitted, context_.deadline,
                                      context_.settings.GetValues().lock_timeout);
}

std::shared_ptr<Relationship> ForeignKeyEnforcer::LockRelationship(Oid oid, bool is_removal, TreeLockMode mode) {
  BeginStatement();
  for (std::optional<engine::TreeId> locked_tree;;) {
    std::shared_ptr<Relationship> relationship = FindRelationship(oid);
    if (relationship == nullptr) return nullptr;
    const engine::TreeId tree = (is_removal ? relationship->table : relationship->referenced_table).primary_key.tree;
    if (std::exchange(locked_tree, tree) == tree) return relationship;
    context_.transaction.LockTree(tree, mode);
    context_.transaction.ObserveExclusiveHolders(tree);
  }
}

void ForeignKeyEnforcer::LockSide(const Index& index, bool is_removal) {
  context_.catalog.LockObject(GetSideLock(index, is_removal), TreeLockMode::kShared);
  context_.catalog.ObserveExclusiveHolders(GetSideLock(index, is_removal));
}

bool ForeignKeyEnforcer::LockEncodedKey(const Index& index, bool is_removal, bool may_wait) {
  // A collision costs a wait.
  const auto hash = static_cast<int64_t>(std::hash<std::string>()(key_) + index.oid);
  return context_.transaction.AcquireAdvisoryLock(
      {.space = kKeyLockSpace, .key = hash, .is_shared = !is_removal, .is_internal = true}, may_wait);
}

void ForeignKeyEnforcer::LockKey(const Relationship& relationship, const Row& values, bool is_removal) {
  const Index& index = relationship.referenced_index;
  LockSide(index, is_removal);
  if (++key_lock_count_ > (for_update_lock_count_ == 0 ? kMaxKeyLockCount : kMaxKeyLockCountAfterForUpdate)) {
    RecordProbe("sql.key_locks_escalated");
    context_.catalog.LockObject(GetSideLock(index, !is_removal), TreeLockMode::kWriteExclusive);
  } else {
    EncodeKey(relationship, values, key_);
    LockEncodedKey(index, is_removal, /*may_wait=*/true);
  }
  BeginStatement();
}

void ForeignKeyEnforcer::PrepareToLockKeys(const Table& table) {
  VisitReferencedIndexes(table, [this](const Index& index) { LockSide(index, /*is_removal=*/true); });
}

bool ForeignKeyEnforcer::LockReferencedKeys(const Table& table, const Row& row, bool may_wait) {
  bool is_locked = true;
  VisitReferencedIndexes(table, [&](const Index& index) {
    if (!is_locked || std::ranges::any_of(index.columns, [&row](size_t column) { return IsNull(row[column]); })) return;
    charge_.SetBytes(++for_update_lock_count_ * kKeyLockBytes);
    EncodeIndexColumns(table, index, row, key_);
    is_locked = LockEncodedKey(index, /*is_removal=*/true, may_wait);
  });
  return is_locked;
}

void ForeignKeyEnforcer::LockAllReferencedKeys(const Table& table) {
  VisitReferencedIndexes(table, [this](const Index& index) {
    context_.catalog.LockObject(GetSideLock(index, /*is_removal=*/false), TreeLockMode::kWriteExclusive);
  });
}

void ForeignKeyEnforcer::ExcludeValidationIfOrphan(const KeyChange& change) {
  const std::shared_ptr<Relationship> relationship =
      LockRelationship(change.oid, /*is_removal=*/false, TreeLockMode::kRead);
  BeginStatement();
  if (relationship != nullptr && !HasReferencedRow(*relationship, relationship->ReorderForIndex(change.values))) {
    context_.catalog.LockObject(change.oid, TreeLockMode::kShared);
  }
}

void ForeignKeyEnforcer::ExcludeMovesOfOrphans(Oid oid) { context_.catalog.LockObject(oid, TreeLockMode::kExclusive); }

bool ForeignKeyEnforcer::HasReferencedRow(const Relationship& relationship, const Row& values) {
  EncodeKey(relationship, values, key_);
  return std::ranges::none_of(values, IsNull) && key_.size() <= engine::kMaxKeyBytes &&
         context_.transaction.Get(relationship.referenced_index.tree, key_, stored_value_);
}

bool ForeignKeyEnforcer::HasWrittenReferencedRow(const Relationship& relationship, const Row& values) {
  EncodeKey(relationship, values, key_, /*is_in_index_order=*/false);
  const engine::TreeId tree = relationship.referenced_index.tree;
  if (std::ranges::any_of(values, IsNull) || !context_.transaction.HasWritten(tree, key_)) return false;
  BeginStatement();
  return context_.transaction.Get(tree, key_, stored_value_);
}

std::optional<std::string> ForeignKeyEnforcer::FindReferencingRow(Relationship& relationship, const Row& values) {
  const absl::Cleanup restore_parameters = [this, parameters = std::exchange(context_.parameters, values)] {
    context_.parameters = parameters;
  };
  if (!relationship.reading_scan)
    relationship.reading_scan.emplace(relationship.table, MakeScanRequest(relationship, false), context_);
  TableScanner scanner(*relationship.reading_scan, context_);
  scanner.Open(1);
  return scanner.ReadRow() ? std::optional<std::string>(scanner.GetKey()) : std::nullopt;
}

bool ForeignKeyEnforcer::HasLastingReference(Relationship& relationship, const Row& values) {
  engine::Transaction& transaction = context_.transaction;
  const engine::TreeId tree = relationship.table.primary_key.tree;
  for (std::optional<std::string> awaited_key;;) {
    std::optional<std::string> key = FindReferencingRow(relationship, values);
    if (!key || key == awaited_key) return key.has_value();
    const size_t savepoint = transaction.CreateSavepoint();
    // The holder of a stronger table lock takes no row locks. It may only be building an index.
    if (transaction.TryLockTree(tree, TreeLockMode::kShared)) {
      // A large COPY may have replaced the tree since it was locked for reading.
      const std::shared_ptr<Relationship> current = FindRelationship(relationship.key.oid);
      if (current != nullptr && current->table.primary_key.tree == tree)
        transaction.LockAndGetLatest(tree, *key, stored_value_);
    }
    transaction.RollbackToSavepoint(savepoint);
    transaction.ReleaseSavepoint(savepoint);
    BeginStatement();
    awaited_key = std::move(key);
  }
}

void ForeignKeyEnforcer::CheckReferencedRow(const Relationship& relationship, const Row& values) {
  const Row key_values = relationship.ReorderForIndex(values);
  if (!HasReferencedRow(relationship, key_values))
    throw MakeViolation(relationship, key_values, /*is_removal=*/false, context_);
}

void ForeignKeyEnforcer::CheckChange(const KeyChange& change) {
  const bool is_removal = change.kind == KeyChange::Kind::kKeyRemoved;
  const std::shared_ptr<Relationship> known_relationship = is_removal ? nullptr : FindRelationship(change.oid);
  known_relationship != nullptr ? CheckChange(change, *known_relationship) : CheckChangeWithLocks(change);
}

void ForeignKeyEnforcer::CheckChange(const KeyChange& change, const Relationship& known_relationship) {
  if (change.kind == KeyChange::Kind::kKeyRemoved || !HasWrittenReferencedRow(known_relationship, change.values)) {
    return CheckChangeWithLocks(change);
  }
  RecordProbe("sql.reference_to_written_row");
}

void ForeignKeyEnforcer::CheckChangeWithLocks(const KeyChange& change) {
  const bool is_removal = change.kind == KeyChange::Kind::kKeyRemoved;
  const std::shared_ptr<Relationship> relationship = LockRelationship(change.oid, is_removal, TreeLockMode::kRead);
  if (relationship == nullptr) return;
  const Row values = is_removal ? change.values : relationship->ReorderForIndex(change.values);
  change.is_key_locked ? BeginStatement() : LockKey(*relationship, values, is_removal);
  // The transaction may since have restored the key, or changed the row that referred to it.
  if (HasReferencedRow(*relationship, values)) return;
  if (is_removal ? !HasLastingReference(*relationship, values)
                 : std::ranges::none_of(values, IsNull) && !FindReferencingRow(*relationship, values)) {
    return;
  }
  throw MakeViolation(*relationship, values, is_removal, context_);
}

void ForeignKeyEnforcer::LockRemovedKey(const Relationship& relationship, const Row& values) {
  BeginStatement();
  LockKey(relationship, values, /*is_removal=*/true);
}

void ForeignKeyEnforcer::RunAction(Oid oid, ReferentialAction action, const KeyChange& change) {
  const bool is_restricted = action == ReferentialAction::kRestrict;
  const std::shared_ptr<Relationship> relationship =
      LockRelationship(oid, /*is_removal=*/true, is_restricted ? TreeLockMode::kRead : TreeLockMode::kShared);
  if (relationship == nullptr) return;
  LockKey(*relationship, change.values, /*is_removal=*/true);
  if (!is_restricted) {
    return context_.authorizer.RunAsOwner(relationship->table,
                                          [&] { ChangeReferencingRows(*relationship, action, change); });
  }
  if (HasLastingReference(*relationship, change.values))
    throw MakeViolation(*relationship, change.values, /*is_removal=*/true, context_);
}

void ForeignKeyEnforcer::ChangeReferencingRows(Relationship& relationship, ReferentialAction action,
                                               const KeyChange& change) {
  Row parameters = change.values;
  std::ranges::copy(change.new_values, std::back_inserter(parameters));
  // The scan finds the latest rows. The engine refuses those that a REPEATABLE READ snapshot does not have.
  const bool may_restart = context_.isolation == engine::Isolation::kReadCommitted;
  const absl::Cleanup restore_context = [this, old_parameters = std::exchange(context_.parameters, parameters),
                                         isolation =
                                             std::exchange(context_.isolation, engine::Isolation::kReadCommitted)] {
    context_.parameters = old_parameters;
    context_.isolation = isolation;
  };
  context_.has_loaded_first_pages = false;
  if (!relationship.locking_scan)
    relationship.locking_scan.emplace(relationship.table, MakeScanRequest(relationship, true), context_);
  const bool deletes_rows = action == ReferentialAction::kCascade && change.kind == KeyChange::Kind::kKeyDeleted;
  TableWriter writer(relationship.table, context_,
                     deletes_rows ? std::vector<Assignment>() : MakeAssignments(relationship, action));
  for (int attempt_count = 1;; ++attempt_count) {
    context_.transaction.HideLaterWrites();
    bool is_changing_row = false;
    try {
      TableScanner scanner(*relationship.locking_scan, context_);
      for (scanner.Open(); scanner.ReadLockedRow(); is_changing_row = false) {
        is_changing_row = true;
        deletes_rows ? writer.DeleteRow(scanner.GetKey(), scanner.GetRow())
                     : writer.UpdateRow(scanner.GetKey(), scanner.GetRow());
      }
      return;
    } catch (const Error& error) {
      if (!may_restart || is_changing_row || attempt_count == kMaxActionAttemptCount ||
          std::string_view(error.sql_state) != sql_state::kSerializationFailure) {
        throw;
      }
    }
    BeginStatement();
  }
}

}  // namespace hexad::sql
