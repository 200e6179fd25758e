// The part of SessionCatalog that reconciles the current definitions with a snapshot. On the writer a statement is
// planned with the latest catalog, while a REPEATABLE READ transaction reads older rows.
#include <algorithm>

#include "runtime/probe.h"
#include "sql/catalog/catalog.h"

namespace hexad::sql {
namespace {

[[noreturn]] void ThrowConcurrentChange(std::string_view kind, std::string_view name) {
  RecordProbe("sql.schema_newer_than_snapshot");
  throw Error(sql_state::kSerializationFailure, R"(could not serialize access due to a concurrent change of {} "{}")",
              kind, name);
}

// A snapshot has this tree only if it has the finished index.
engine::TreeId GetTreeOfFinishedIndex(const Index& index) {
  return index.auxiliary_trees.empty() ? index.tree : index.auxiliary_trees.front();
}

std::vector<uint32_t> ListNullableColumns(const Table& table, const Table& old_table) {
  std::vector<uint32_t> ids;
  for (const Column& column : table.columns) {
    if (!column.is_not_null) continue;
    const auto old_column = std::ranges::lower_bound(old_table.columns, column.id, {}, &Column::id);
    const bool is_added = old_column == old_table.columns.end() || old_column->id != column.id;
    if (is_added ? IsNull(column.missing_value) : !old_column->is_not_null) ids.push_back(column.id);
  }
  return ids;
}

bool HaveSameMeaning(const Table& table, const Table& old_table) {
  return table.oid == old_table.oid && std::ranges::all_of(table.columns, [&old_table](const Column& column) {
           const std::optional<size_t> position = old_table.FindColumn(column.name);
           return !position || old_table.columns[*position].id == column.id;
         });
}

// Labels are never removed.
bool HaveSameMeaning(const EnumType& type, const EnumType& old_type) {
  return std::ranges::all_of(old_type.labels,
                             [&type](const EnumLabel& label) { return type.GetLabel(label.sort_key) == label.name; });
}

}  // namespace

bool SessionCatalog::IsSnapshotOlder() { return transaction_.FindSnapshotCatalogVersion() != version_; }

const std::shared_ptr<const Catalog>& SessionCatalog::GetSnapshotWhole() {
  if (snapshot_whole_ == nullptr) {
    snapshot_whole_ = cache_.GetWhole(transaction_, engine::CatalogView::kSnapshot,
                                      transaction_.FindSnapshotCatalogVersion().value_or(0));
  }
  return snapshot_whole_;
}

std::shared_ptr<const Catalog> SessionCatalog::GetWholeForListing() {
  UpdateVersion();
  // An own change may refer to objects that the snapshot lacks.
  if (has_own_changes_ || !transaction_.FindSnapshotCatalogVersion()) return GetWhole();
  return ObserveUse(GetSnapshotWhole());
}

void SessionCatalog::RequireSnapshotNames() {
  if (requires_snapshot_names_ || !transaction_.FindSnapshotCatalogVersion()) return;
  requires_snapshot_names_ = true;
  UpdateVersion();
  if (IsSnapshotOlder()) DiscardParts();
}

std::shared_ptr<const Catalog> SessionCatalog::FindOlderListing() {
  if (!requires_snapshot_names_ || has_own_changes_) return nullptr;
  UpdateVersion();
  return IsSnapshotOlder() ? GetWholeForListing() : nullptr;
}

void SessionCatalog::CheckNamesMatchSnapshot(const Catalog& part) {
  if (has_own_changes_ || part.stored_entry.empty() || !IsSnapshotOlder()) return;
  const std::shared_ptr<const Catalog> old_part =
      GetCommittedPart(engine::CatalogView::kSnapshot, part.key, snapshot_parts_);
  if (part.IsEquivalentTo(*old_part)) return;
  const Table* const table = part.FindTable(part.key);
  if (const Table* old_table = old_part->FindTable(part.key);
      old_table != nullptr && (table == nullptr || !HaveSameMeaning(*table, *old_table))) {
    ThrowConcurrentChange(old_table->GetKindName(), old_table->name);
  }
  if (old_part->sequence_views.contains(part.key) && old_part->FindNamedOid(part.key) != part.FindNamedOid(part.key))
    ThrowConcurrentChange("sequence", SplitRelationKey(part.key).name);
  for (const auto& [oid, old_type] : old_part->enum_types) {
    const auto type = part.enum_types.find(oid);
    if (type != part.enum_types.end() && !HaveSameMeaning(type->second, old_type))
      ThrowConcurrentChange("type", old_type.name);
  }
}

const Table* SessionCatalog::FindSnapshotTable(const Table& table) {
  // `snapshot_parts_` keeps the part.
  const Table* const same_name_table =
      GetCommittedPart(engine::CatalogView::kSnapshot, table.key, snapshot_parts_)->FindTableByOid(table.oid);
  return same_name_table != nullptr ? same_name_table : GetSnapshotWhole()->FindTableByOid(table.oid);
}

SnapshotCoverage SessionCatalog::GetSnapshotCoverage(const Table& table, bool locks_rows) {
  SnapshotCoverage coverage{.index_count = table.indexes.size()};
  // A plan is never newer than `version_`, which only rises on the writer. A replica plans at the snapshot.
  if (!transaction_.IsWriter()) return coverage;
  UpdateVersion();
  if ((!has_own_changes_ && !IsSnapshotOlder()) || transaction_.HasCreatedTree(table.primary_key.tree)) return coverage;

  const bool has_rows_at_snapshot = locks_rows ? transaction_.ExistsAtSnapshot(table.primary_key.tree)
                                               : transaction_.IsReadableAtSnapshot(table.primary_key.tree);
  const Table* const old_table = FindSnapshotTable(table);
  if (old_table == nullptr) {
    if (!GetCommittedPart(engine::CatalogView::kSnapshot, table.key, snapshot_parts_)->stored_entry.empty())
      ThrowConcurrentChange("table", table.name);
    transaction_.DeclareEmptyAtSnapshot(table.primary_key.tree);
    for (const Index& index : table.indexes) transaction_.DeclareEmptyAtSnapshot(index.tree);
    return coverage;
  }
  if (!has_rows_at_snapshot) ThrowConcurrentChange("table", table.name);
  coverage.nullable_column_ids = ListNullableColumns(table, *old_table);
  const auto is_newer = [this](const Index& index) {
    return index.state == IndexState::kReady && !transaction_.IsReadableAtSnapshot(GetTreeOfFinishedIndex(index));
  };
  coverage.index_count = std::ranges::find_if(table.indexes, is_newer) - table.indexes.begin();
  return coverage;
}

void SessionCatalog::CheckSnapshotCoversTable(const Table& table) {
  if (GetSnapshotCoverage(table, /*locks_rows=*/true).index_count < table.indexes.size())
    ThrowConcurrentChange("table", table.name);
}

void SessionCatalog::AdvanceSnapshot(Lsn lsn) {
  const std::optional<uint64_t> snapshot_version = transaction_.FindSnapshotCatalogVersion();
  transaction_.AdvanceSnapshot(lsn);
  if (transaction_.FindSnapshotCatalogVersion() != snapshot_version) DiscardSnapshotParts();
  // On the writer, its locks keep a plan valid.
  if (transaction_.IsWriter() || !statement_uses_tables_ || transaction_.GetCatalogVersion() == version_) return;
  // They include all that the plan and its privileges depend on.
  const CatalogMap used_parts = parts_;
  const auto is_unchanged = [this](const auto& entry) { return entry.second->IsEquivalentTo(*GetPart(entry.first)); };
  if (has_evicted_parts_ || !std::ranges::all_of(used_parts, is_unchanged)) {
    RecordProbe("sql.plan_outdated_by_wait");
    throw Error(sql_state::kSerializationFailure,
                "could not serialize access: the schema changed while the statement waited for LSN {}", lsn.GetValue());
  }
}

void SessionCatalog::DiscardSnapshotParts() {
  snapshot_whole_.reset();
  snapshot_parts_.clear();
}

}  // namespace hexad::sql
