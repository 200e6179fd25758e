// The part of SessionCatalog that reconciles the current definitions with a snapshot. On the writer a statement is
// planned with the latest catalog, while a REPEATABLE READ transaction reads older rows.
#include <algorithm>
#include <map>
#include <set>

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

// By key. An empty entry stands for an absent one.
using EntryMap = std::map<std::string, std::string, std::less<>>;

EntryMap ReadEntries(engine::Cursor& cursor) {
  EntryMap entries;
  for (std::string_view key, entry; cursor.ReadNext(key, entry);) entries.emplace_hint(entries.end(), key, entry);
  return entries;
}

class EntryMapCursor final : public engine::Cursor {
 public:
  explicit EntryMapCursor(const EntryMap& entries) : next_(entries.begin()), end_(entries.end()) {}

  bool ReadNext(std::string_view& key, std::string_view& value) override {
    while (next_ != end_ && next_->second.empty()) ++next_;
    if (next_ == end_) return false;
    key = next_->first;
    value = (next_++)->second;
    return true;
  }

 private:
  EntryMap::const_iterator next_;
  const EntryMap::const_iterator end_;
};

// The objects that some catalog changes affect, before and after them.
class ChangeSet {
 public:
  void AddIfChanged(std::string_view key, std::string_view old_entry, std::string_view new_entry) {
    if (old_entry == new_entry) return;
    changed_terms_.insert(MakeNameTerm(key));
    used_terms_.insert(MakeNameTerm(key));
    for (const std::string_view entry : {old_entry, new_entry}) {
      for (const auto& [term, oid] : entry.empty() ? TermSet() : ListTerms(key, entry)) {
        changed_terms_.insert(oid);
        used_terms_.insert(term);
      }
    }
  }

  [[nodiscard]] bool DependsOn(const ChangeSet& other) const {
    return std::ranges::any_of(other.changed_terms_, [this](ReferenceTerm term) { return used_terms_.contains(term); });
  }

 private:
  std::set<ReferenceTerm> changed_terms_;
  // Those, and what the changed objects refer to.
  std::set<ReferenceTerm> used_terms_;
};

}  // namespace

bool SessionCatalog::IsSnapshotOlder() { return transaction_.FindSnapshotCatalogVersion() != version_; }

const std::shared_ptr<const Catalog>& SessionCatalog::GetSnapshotWhole() {
  if (snapshot_whole_ == nullptr) {
    snapshot_whole_ = cache_.GetWhole(transaction_, engine::CatalogView::kSnapshot,
                                      transaction_.FindSnapshotCatalogVersion().value_or(0));
  }
  return snapshot_whole_;
}

std::shared_ptr<const Catalog> SessionCatalog::ApplyOwnChangesToSnapshot() {
  uint64_t snapshot_version = 0;
  EntryMap entries = ReadEntries(*transaction_.ScanCommittedCatalog(engine::CatalogView::kSnapshot, snapshot_version));
  Lsn change_lsn;
  EntryMap current_entries = ReadEntries(*transaction_.ScanCatalog(change_lsn));
  for (const auto& [key, entry] : current_entries) entries.try_emplace(key);
  ChangeSet own_changes;
  ChangeSet concurrent_changes;
  for (auto& [key, entry] : entries) {
    transaction_.CheckForInterrupt();
    const std::string& current_entry = current_entries[key];
    std::string committed_entry;
    if (uint64_t version = 0; !pending_references_.HasChange(key)) {
      committed_entry = current_entry;
    } else if (!transaction_.GetCommittedCatalogEntry(engine::CatalogView::kLatest, key, committed_entry, version)) {
      committed_entry.clear();
    }
    concurrent_changes.AddIfChanged(key, entry, committed_entry);
    own_changes.AddIfChanged(key, committed_entry, current_entry);
    if (current_entry != committed_entry) entry = current_entry;
  }
  // The result could have an object twice, or a reference to one that it lacks.
  if (own_changes.DependsOn(concurrent_changes) || concurrent_changes.DependsOn(own_changes)) {
    throw Error(sql_state::kSerializationFailure,
                "could not serialize access: the transaction's schema changes involve an object that has changed since "
                "its snapshot");
  }
  EntryMapCursor cursor(entries);
  return cache_.DecodeWhole(cursor, std::max(change_lsn, Lsn::FromValue(snapshot_version)));
}

std::shared_ptr<const Catalog> SessionCatalog::GetWholeForListing() {
  UpdateVersion();
  if (!transaction_.FindSnapshotCatalogVersion()) return GetWhole();
  if (!has_own_changes_) return ObserveUse(GetSnapshotWhole());
  if (!IsSnapshotOlder()) {
    // The scan may read a later version.
    std::shared_ptr<const Catalog> whole = GetWhole();
    UpdateVersion();
    if (!IsSnapshotOlder()) return whole;
  }
  if (own_listing_ == nullptr) own_listing_ = ApplyOwnChangesToSnapshot();
  return ObserveUse(own_listing_);
}

void SessionCatalog::RequireSnapshotNames() {
  if (requires_snapshot_names_ || !transaction_.FindSnapshotCatalogVersion()) return;
  requires_snapshot_names_ = true;
  UpdateVersion();
  if (IsSnapshotOlder()) DiscardParts();
}

std::shared_ptr<const Catalog> SessionCatalog::FindOlderListing() {
  if (!requires_snapshot_names_) return nullptr;
  UpdateVersion();
  return IsSnapshotOlder() ? GetWholeForListing() : nullptr;
}

void SessionCatalog::CheckNamesMatchSnapshot(const Catalog& part) {
  if (pending_references_.HasChange(part.key) || part.stored_entry.empty() || !IsSnapshotOlder()) return;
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
  own_listing_.reset();
  snapshot_parts_.clear();
}

}  // namespace hexad::sql
