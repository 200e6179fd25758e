#include "sql/catalog/catalog.h"

#include <algorithm>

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

// `read_entry` returns false if the key is absent.
std::shared_ptr<const Catalog> ReadPart(std::string_view key,
                                        absl::FunctionRef<bool(std::string& entry, Lsn& change_lsn)> read_entry) {
  auto catalog = std::make_shared<Catalog>();
  catalog->key = key;
  if (key == MakeSchemaKey(kUserSchema)) catalog->AddInitialSchema();
  if (std::string entry; read_entry(entry, catalog->change_lsn)) {
    catalog->AddEntry(key, entry);
    catalog->stored_entry = std::move(entry);
  }
  return catalog;
}

}  // namespace

std::shared_ptr<const Catalog> SessionCatalog::GetWhole() {
  UpdateVersion();
  if (!has_own_changes_) return ObserveUse(cache_.GetWhole(transaction_, engine::CatalogView::kCurrent, version_));
  if (own_whole_ == nullptr) {
    Lsn change_lsn;
    const std::unique_ptr<engine::Cursor> cursor = transaction_.ScanCatalog(change_lsn);
    own_whole_ = cache_.DecodeWhole(*cursor, change_lsn);
  }
  return ObserveUse(own_whole_);
}

const std::shared_ptr<const Catalog>& SessionCatalog::AddPart(std::string_view key) {
  std::shared_ptr<const Catalog> part = LoadPart(key);
  if (requires_snapshot_names_) CheckNamesMatchSnapshot(*part);
  if (parts_.size() == kMaxSessionPartCount) {
    parts_.clear();
    has_evicted_parts_ = true;
  }
  return parts_[part->key] = part;
}

std::shared_ptr<const Catalog> SessionCatalog::LoadPart(std::string_view key) {
  std::shared_ptr<const Catalog> part = has_own_changes_ ? nullptr : cache_.FindPart(version_, key);
  if (part != nullptr) return part;
  part = ReadPart(
      key, [&](std::string& entry, Lsn& change_lsn) { return transaction_.GetCatalogEntry(key, entry, change_lsn); });
  // If the version moved, the read may have been of the later one. Absent names are not stored, as they have no bound.
  const bool is_present = !part->stored_entry.empty() || !part->schemas.empty();
  if (is_present && !has_own_changes_ && transaction_.GetCatalogVersion() == version_) cache_.StorePart(version_, part);
  return part;
}

std::shared_ptr<const Catalog> SessionCatalog::GetCommittedPart(engine::CatalogView view, std::string_view key,
                                                                CatalogMap& parts) {
  if (const auto* part = FindValue(parts, absl::string_view(key.data(), key.size()))) return *part;
  std::shared_ptr<const Catalog> part = ReadPart(key, [&](std::string& entry, Lsn& change_lsn) {
    uint64_t version = 0;
    const bool is_present = transaction_.GetCommittedCatalogEntry(view, key, entry, version);
    change_lsn = Lsn::FromValue(version);
    return is_present;
  });
  if (parts.size() == kMaxSessionPartCount) parts.clear();
  return parts[part->key] = part;
}

const ReferenceIndex& SessionCatalog::GetReferenceIndex() {
  cache_.BuildReferenceIndex(transaction_);
  return cache_.GetReferenceIndex();
}

std::shared_ptr<const Catalog> SessionCatalog::FindTablePart(Oid oid) {
  const ReferenceIndex& index = GetReferenceIndex();
  // A pass can miss a table that is renamed meanwhile.
  for (uint64_t generation = GetGeneration();; transaction_.CheckForInterrupt()) {
    for (const std::string& key : index.ListKeys(oid)) {
      const std::shared_ptr<const Catalog>& part = GetPart(key);
      if (part->FindTableByOid(oid) != nullptr) return part;
    }
    if (const uint64_t current = GetGeneration(); std::exchange(generation, current) == current) break;
  }
  ObserveChange(index.GetLastRemovalLsn());
  return nullptr;
}

std::vector<Oid> SessionCatalog::ListCandidates(ReferenceTerm term) {
  const ReferenceIndex& index = GetReferenceIndex();
  std::vector<Oid> oids = index.ListObjects(term);
  ObserveChange(index.GetLastRemovalLsn());
  return oids;
}

std::vector<std::shared_ptr<const Catalog>> SessionCatalog::ListCandidateTables(ReferenceTerm term) {
  std::vector<std::shared_ptr<const Catalog>> parts;
  for (const Oid oid : ListCandidates(term)) {
    transaction_.CheckForInterrupt();
    if (std::shared_ptr<const Catalog> part = FindTablePart(oid)) parts.push_back(std::move(part));
  }
  std::ranges::sort(parts, {}, &Catalog::key);
  return parts;
}

uint64_t SessionCatalog::GetPrivilegeGeneration() {
  UpdateVersion();
  const uint64_t version = transaction_.GetLatestCatalogVersion();
  if (std::exchange(privilege_version_, version) != version) {
    privilege_parts_.clear();
    ++privilege_change_count_;
  }
  return generation_ + privilege_change_count_;
}

std::shared_ptr<const Catalog> SessionCatalog::GetPrivilegePart(std::string_view key) {
  if (!HasNewerPrivileges()) return GetPart(key);
  return ObserveUse(GetCommittedPart(engine::CatalogView::kLatest, key, privilege_parts_));
}

std::shared_ptr<const Catalog> SessionCatalog::GetWholeForPrivileges() {
  if (!HasNewerPrivileges()) return GetWhole();
  return ObserveUse(cache_.GetWhole(transaction_, engine::CatalogView::kLatest, privilege_version_));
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
  if (stamp.change_lsn != Lsn()) ObserveChange(stamp.change_lsn);
  if (stamp.generation != 0) RecordDependencyOnAllObjects();
  if (stamp.path_version != 0) GetSearchPath();
  return TakeStamp();
}

void SessionCatalog::DiscardParts() {
  ++generation_;
  parts_.clear();
  object_parts_.clear();
  own_whole_.reset();
  own_listing_.reset();
  has_evicted_parts_ = false;
}

void SessionCatalog::OnObservationsDiscarded() {
  if (observed_change_lsn_ <= transaction_.GetObservations().lsn) return;
  observed_change_lsn_ = Lsn();
  DiscardParts();
}

bool SessionCatalog::InsertEntry(std::string_view key, std::string_view entry) {
  // The first test avoids waiting for, and keeping, the lock of an existing name.
  if (!GetPart(key)->stored_entry.empty() || !transaction_.Insert(engine::kCatalogTree, key, entry)) return false;
  OnChange(key, entry);
  return true;
}

void SessionCatalog::PutEntry(std::string_view key, std::string_view entry) {
  transaction_.Put(engine::kCatalogTree, key, entry);
  OnChange(key, entry);
}

void SessionCatalog::EraseEntry(std::string_view key) {
  std::string entry;
  transaction_.LockAndGet(engine::kCatalogTree, key, entry);
  transaction_.Erase(engine::kCatalogTree, key);
  OnChange(key, "");
}

void SessionCatalog::OnChange(std::string_view key, std::string_view entry) {
  has_own_changes_ = true;
  pending_references_.AddChange(key, entry);
  DiscardParts();
}

void SessionCatalog::OnSavepointRollback() {
  if (!has_own_changes_) return;
  pending_references_.OnSavepointRollback();
  DiscardParts();
}

void SessionCatalog::OnTransactionEnd() {
  if (std::exchange(has_own_changes_, false)) DiscardParts();
  requires_snapshot_names_ = false;
  if (snapshot_whole_ != nullptr || !snapshot_parts_.empty()) DiscardSnapshotParts();
}

}  // namespace hexad::sql
