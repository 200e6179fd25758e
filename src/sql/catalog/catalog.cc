#include "sql/catalog/catalog.h"

#include <algorithm>

#include "runtime/probe.h"
#include "sql/catalog/system_views.h"
#include "sql/parser/syntax.h"

namespace hexad::sql {
namespace {

// Bounds what an idle session keeps.
constexpr size_t kMaxSessionPartCount = 1024;

// No object has this key.
constexpr std::string_view kAbsentKey("\0", 1);

template <typename Map, typename Key>
const Map::mapped_type* FindValue(const Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

[[noreturn]] void ThrowConcurrentChange(const Table& table) {
  RecordProbe("sql.schema_newer_than_snapshot");
  throw Error(sql_state::kSerializationFailure,
              R"(could not serialize access due to a concurrent change of table "{}")", table.name);
}

}  // namespace

std::shared_ptr<const Catalog> CatalogCache::FindCatalog(uint64_t version, std::string_view key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = catalogs_.find(absl::string_view(key.data(), key.size()));
  return version == version_ && entry != catalogs_.end() ? entry->second : nullptr;
}

void CatalogCache::StoreCatalog(uint64_t version, std::string_view key, const std::shared_ptr<const Catalog>& catalog) {
  // Destroyed without the lock.
  CatalogMap outdated_catalogs;
  const std::scoped_lock lock(mutex_);
  if (version < version_) return;
  if (std::exchange(version_, version) != version) outdated_catalogs.swap(catalogs_);
  catalogs_.try_emplace(std::string(key), catalog);
}

std::shared_ptr<const Catalog> SessionCatalog::GetWhole() {
  UpdateVersion();
  return ObserveUse(LoadCatalog("", [this] {
    auto catalog = std::make_shared<Catalog>();
    const std::unique_ptr<engine::Cursor> cursor = transaction_.ScanCatalog(catalog->change_lsn);
    catalog->AddInitialSchema();
    for (std::string_view key, entry; cursor->ReadNext(key, entry);) catalog->AddEntry(key, entry);
    return catalog;
  }));
}

const std::shared_ptr<const Catalog>& SessionCatalog::AddPart(std::string_view key) {
  std::shared_ptr<const Catalog> part = LoadCatalog(key, [&] {
    auto catalog = std::make_shared<Catalog>();
    catalog->key = key;
    if (key == MakeSchemaKey(kUserSchema)) catalog->AddInitialSchema();
    if (std::string entry; transaction_.GetCatalogEntry(key, entry, catalog->change_lsn)) {
      catalog->AddEntry(key, entry);
      catalog->stored_entry = std::move(entry);
    }
    return catalog;
  });
  if (parts_.size() == kMaxSessionPartCount) parts_.clear();
  return parts_[std::string(key)] = std::move(part);
}

std::shared_ptr<const Catalog> SessionCatalog::LoadCatalog(
    std::string_view key, absl::FunctionRef<std::shared_ptr<const Catalog>()> read_catalog) {
  if (has_own_changes_) return read_catalog();
  if (std::shared_ptr<const Catalog> catalog = cache_.FindCatalog(version_, key)) return catalog;
  std::shared_ptr<const Catalog> catalog = read_catalog();
  // If the version moved, the read may have been of the later one. Absent names are not stored, as they have no bound.
  const bool is_present = key.empty() || !catalog->stored_entry.empty() || !catalog->schemas.empty();
  if (is_present && transaction_.GetCatalogVersion() == version_) cache_.StoreCatalog(version_, key, catalog);
  return catalog;
}

const std::vector<std::string>& SessionCatalog::GetSearchPath() {
  UpdateSearchPath();
  if (stamp_.path_version == 0) stamp_.path_version = path_version_;
  return search_path_;
}

void SessionCatalog::LoadSearchPath() {
  const uint64_t generation = generation_;
  std::shared_ptr<const std::vector<std::string>> setting = settings_.GetValues().search_path;
  const std::string role = settings_.GetValues().role;
  std::vector<std::string> schemas;
  path_change_lsn_ = Lsn();
  for (const std::string& item : *setting) {
    const std::string& name = item != "$user" ? item : role.empty() ? user_ : role;
    path_change_lsn_ = std::max(path_change_lsn_, GetPart(MakeSchemaKey(name))->change_lsn);
    if ((IsSystemSchema(name) || FindSchema(name) != nullptr) && std::ranges::find(schemas, name) == schemas.end())
      schemas.push_back(name);
  }
  if (schemas != search_path_) ++path_version_;
  search_path_ = std::move(schemas);
  path_has_system_schema_ = std::ranges::any_of(search_path_, IsSystemSchema);
  path_setting_ = std::move(setting);
  path_generation_ = generation;
}

const std::shared_ptr<const Catalog>& SessionCatalog::ResolveRelation(QualifiedName name) {
  if (!name.schema.empty()) return GetPart(MakeRelationKey(name));
  if (ResolveSystemView(name) != nullptr) return GetPart(kAbsentKey);
  const std::vector<std::string>& schemas = GetSearchPath();
  if (schemas.size() > 1) {
    for (const std::string& schema : schemas) {
      const std::shared_ptr<const Catalog>& part = GetPart(MakeRelationKey({schema, name.name}));
      if (part->HasRelation(part->key)) return part;
      RecordDependencyOnAllObjects();
    }
  }
  return schemas.empty() ? GetPart(kAbsentKey) : GetPart(MakeRelationKey({schemas.front(), name.name}));
}

const Table* SessionCatalog::ResolveSystemView(QualifiedName name) {
  if (!name.schema.empty()) return FindSystemView(name.schema, name.name);
  const std::vector<std::string>& schemas = GetSearchPath();
  // Unless the path names pg_catalog, that schema comes first.
  if (!path_has_system_schema_ || std::ranges::count(schemas, "pg_catalog") == 0) {
    const Table* const view = FindSystemView("", name.name);
    if (view != nullptr || !path_has_system_schema_) return view;
  }
  for (const std::string& schema : schemas) {
    if (const Table* view = FindSystemView(schema, name.name)) return view;
    if (IsSystemSchema(schema)) continue;
    const std::shared_ptr<const Catalog>& part = GetPart(MakeRelationKey({schema, name.name}));
    if (part->HasRelation(part->key)) break;
    RecordDependencyOnAllObjects();
  }
  return nullptr;
}

Oid SessionCatalog::ResolveType(QualifiedName name) {
  if (name.schema.empty()) {
    for (const std::string& schema : GetSearchPath()) {
      if (const Oid oid = ResolveType({schema, name.name}); oid != 0) return oid;
    }
    return 0;
  }
  RecordDependencyOnAllObjects();
  const std::string key = MakeTypeKey(name);
  return GetPart(key)->FindNamedOid(key);
}

const Schema* SessionCatalog::FindSchema(std::string_view name) {
  return FindValue(GetPart(MakeSchemaKey(name))->schemas, name);
}

const Sequence* SessionCatalog::FindSequence(Oid oid) { return FindValue(GetObjectPart(oid).sequences, oid); }

const EnumType* SessionCatalog::FindEnumType(Oid oid) { return FindValue(GetObjectPart(oid).enum_types, oid); }

const EnumType* SessionCatalog::FindCachedEnumType(Oid oid) const {
  const std::shared_ptr<const Catalog>* part = FindValue(object_parts_, oid);
  return part == nullptr ? nullptr : FindValue((*part)->enum_types, oid);
}

const Catalog& SessionCatalog::GetObjectPart(Oid oid) {
  RecordDependencyOnAllObjects();
  if (const std::shared_ptr<const Catalog>* part = FindValue(object_parts_, oid)) return *ObserveUse(*part);
  std::shared_ptr<const Catalog> part = GetPart(MakeObjectKey(oid));
  if (object_parts_.size() == kMaxSessionPartCount) object_parts_.clear();
  return *(object_parts_[oid] = std::move(part));
}

void SessionCatalog::RecordDependencyOnAllObjects() {
  UpdateVersion();
  if (stamp_.generation == 0) stamp_.generation = generation_;
}

CatalogStamp SessionCatalog::RepeatLookups(const CatalogStamp& stamp) {
  stamp_ = {.change_lsn = stamp.change_lsn};
  if (stamp.change_lsn != Lsn()) transaction_.ObserveCatalogChange(stamp.change_lsn);
  if (stamp.generation != 0) RecordDependencyOnAllObjects();
  if (stamp.path_version != 0) GetSearchPath();
  return TakeStamp();
}

void SessionCatalog::DiscardParts() {
  ++generation_;
  parts_.clear();
  object_parts_.clear();
  checked_tables_.clear();
}

size_t SessionCatalog::CountIndexesInSnapshot(const Table& table) {
  if (std::ranges::find(checked_tables_, table.primary_key.tree) != checked_tables_.end()) return table.indexes.size();
  if (transaction_.ExistsAtSnapshot(table.primary_key.tree)) {
    for (size_t position = 0; position < table.indexes.size(); ++position) {
      const Index& index = table.indexes[position];
      if (index.state != IndexState::kReady) continue;
      if (!transaction_.ExistsAtSnapshot(index.auxiliary_trees.empty() ? index.tree : index.auxiliary_trees.front()))
        return position;
    }
  } else if (std::string entry; transaction_.Get(engine::kCatalogTree, table.key, entry)) {
    ThrowConcurrentChange(table);
  }
  checked_tables_.push_back(table.primary_key.tree);
  return table.indexes.size();
}

void SessionCatalog::CheckSnapshotCoversTable(const Table& table) {
  if (CountIndexesInSnapshot(table) < table.indexes.size()) ThrowConcurrentChange(table);
}

bool SessionCatalog::InsertEntry(std::string_view key, std::string_view entry) {
  // The first test avoids waiting for, and keeping, the lock of an existing name.
  if (!GetPart(key)->stored_entry.empty() || !transaction_.Insert(engine::kCatalogTree, key, entry)) return false;
  OnChange();
  return true;
}

void SessionCatalog::PutEntry(std::string_view key, std::string_view entry) {
  transaction_.Put(engine::kCatalogTree, key, entry);
  OnChange();
}

void SessionCatalog::EraseEntry(std::string_view key) {
  std::string entry;
  transaction_.LockAndGet(engine::kCatalogTree, key, entry);
  transaction_.Erase(engine::kCatalogTree, key);
  OnChange();
}

void SessionCatalog::OnChange() {
  has_own_changes_ = true;
  DiscardParts();
}

void SessionCatalog::OnSavepointRollback() {
  checked_tables_.clear();
  if (has_own_changes_) DiscardParts();
}

void SessionCatalog::OnTransactionEnd() {
  OnSavepointRollback();
  has_own_changes_ = false;
}

}  // namespace hexad::sql
