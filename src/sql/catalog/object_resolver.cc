#include "sql/catalog/object_resolver.h"

#include <algorithm>

#include "sql/catalog/system_views.h"
#include "sql/catalog/type_names.h"
#include "sql/parser/identifier.h"
#include "sql/privileges/authorizer.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

[[noreturn]] void ThrowInvalidName(std::string_view text) {
  throw Error(sql_state::kInvalidName, R"(invalid name syntax: "{}")", TruncateText(text, 200));
}

[[noreturn]] void ThrowUncached() {
  throw Error(sql_state::kInternalError, "speculation needs an uncached catalog entry");
}

std::string QuoteName(const std::string& schema, const std::string& name, bool is_visible) {
  return is_visible ? QuoteIdentifier(name) : fmt::format("{}.{}", QuoteIdentifier(schema), QuoteIdentifier(name));
}

std::optional<std::string> FormatSchemaName(const Catalog& catalog, Oid oid) {
  for (const auto& [name, schema] : catalog.schemas) {
    if (schema.oid == oid) return QuoteIdentifier(name);
  }
  return std::nullopt;
}

// Whether the search path finds `name` in `listing`. `make_key` is MakeRelationKey or MakeTypeKey.
bool IsVisibleIn(const Catalog& listing, SessionCatalog& catalog, QualifiedName name,
                 std::string (*make_key)(QualifiedName)) {
  const std::vector<std::string>& schemas = catalog.GetSearchPath();
  const auto schema = std::ranges::find_if(
      schemas, [&](const std::string& candidate) { return listing.HasRelation(make_key({candidate, name.name})); });
  return schema != schemas.end() && *schema == name.schema;
}

std::optional<QualifiedName> FindRelationName(const Catalog& catalog, Oid oid) {
  if (const auto sequence = catalog.sequences.find(oid); sequence != catalog.sequences.end())
    return QualifiedName{sequence->second.schema, sequence->second.name};
  const auto key = catalog.relation_keys.find(oid);
  return key == catalog.relation_keys.end() ? std::nullopt : std::optional(SplitRelationKey(key->second));
}

}  // namespace

std::vector<std::string> ParseDottedName(std::string_view text) {
  std::optional<std::vector<std::string>> parts = SplitIdentifiers(text, '.');
  if (!parts || parts->empty()) ThrowInvalidName(text);
  return std::move(*parts);
}

const EnumType& CatalogObjectResolver::GetEnumType(TypeId type) {
  if (const EnumType* definition = catalog_.FindEnumType(static_cast<Oid>(type))) return *definition;
  throw Error(sql_state::kUndefinedObject, "type with OID {} does not exist", static_cast<Oid>(type));
}

Oid CatalogObjectResolver::ParseObjectName(TypeId type, std::string_view text) {
  catalog_.RecordDependencyOnAllObjects();
  if (type == TypeId::kRegtype) return static_cast<Oid>(ParseTypeName(text, context_).id);
  const std::vector<std::string> parts = ParseDottedName(text);
  if (type == TypeId::kRegproc) {
    if (const std::optional<Oid> oid = FindProcedureOid(parts.back())) return *oid;
    RejectFeature(fmt::format("the OID of function {}", parts.back()));
  }
  if (type == TypeId::kRegclass) {
    return ResolveRelationOid(GetQualifiedName(std::vector<std::string_view>(parts.begin(), parts.end())));
  }
  if (parts.size() > 1 || parts[0].empty()) ThrowInvalidName(text);
  if (IsSystemSchema(parts[0])) return parts[0] == "pg_catalog" ? kPgCatalogOid : kInformationSchemaOid;
  CheckSchemaExists(parts[0], catalog_);
  const Schema* schema = catalog_.FindSchema(parts[0]);
  return schema == nullptr ? 0 : schema->oid;
}

Oid CatalogObjectResolver::ResolveRelationOid(QualifiedName name) {
  if (const Table* view = catalog_.ResolveSystemView(name)) return view->oid;
  const std::shared_ptr<const Catalog> part = catalog_.ResolveRelation(name);
  if (part->HasRelation(part->key))
    context_.authorizer.CheckNameLookup(std::string(SplitRelationKey(part->key).schema));
  if (const Table* table = part->FindTable(part->key)) return table->oid;
  if (const Oid oid = part->FindNamedOid(part->key); oid != 0) return oid;
  if (part->HasRelation(part->key)) {
    const std::shared_ptr<const Catalog> catalog = catalog_.GetWhole();
    if (const Table* table = catalog->FindTableOfIndex(part->key)) {
      for (const Index* index : table->ListIndexes()) {
        if (index->name == name.name) return index->oid;
      }
    }
  }
  CheckSchemaExists(name.schema, catalog_);
  throw MakeUndefinedRelationError(name);
}

std::optional<std::string> CatalogObjectResolver::FormatObjectName(TypeId type, Oid oid) {
  if (type == TypeId::kRegproc) return FindProcedureName(oid);
  if (type == TypeId::kRegclass) return FormatRelationName(oid);
  if (type == TypeId::kRegtype) {
    if (IsUserType(TypeId{oid})) return FormatUserTypeName(TypeId{oid});
    return FindTypeByOid(oid) ? std::optional(FormatTypeName({TypeId{oid}})) : FindPseudoTypeName(oid);
  }
  if (oid == kPgCatalogOid || oid == kInformationSchemaOid)
    return oid == kPgCatalogOid ? "pg_catalog" : "information_schema";
  if (const std::shared_ptr<const Catalog> listing = catalog_.FindOlderListing()) {
    if (std::optional<std::string> name = FormatSchemaName(*listing, oid)) return name;
  }
  return FormatSchemaName(*catalog_.GetWhole(), oid);
}

std::optional<std::string> CatalogObjectResolver::FormatRelationName(Oid oid) {
  if (oid < kFirstUserOid) {
    const auto view = std::ranges::find(ListSystemViews(), oid, &Table::oid);
    if (view == ListSystemViews().end()) return std::nullopt;
    return QuoteName(view->schema, view->name, catalog_.ResolveSystemView({"", view->name}) == &*view);
  }
  const std::shared_ptr<const Catalog> listing = catalog_.FindOlderListing();
  if (const std::optional<QualifiedName> name = listing == nullptr ? std::nullopt : FindRelationName(*listing, oid)) {
    return QuoteName(
        std::string(name->schema), std::string(name->name),
        FindSystemView("", name->name) == nullptr && IsVisibleIn(*listing, catalog_, *name, MakeRelationKey));
  }
  // By value, because the lookup may discard the part that holds them.
  const auto format_name = [this](const std::pair<std::string, std::string>& qualified_name) {
    const auto& [schema, name] = qualified_name;
    return QuoteName(schema, name, catalog_.ResolveRelation({"", name})->key == MakeRelationKey({schema, name}));
  };
  if (const Sequence* sequence = catalog_.FindSequence(oid)) return format_name({sequence->schema, sequence->name});
  const std::shared_ptr<const Catalog> catalog = catalog_.GetWhole();
  const std::optional<QualifiedName> name = FindRelationName(*catalog, oid);
  if (!name) return std::nullopt;
  return format_name({std::string(name->schema), std::string(name->name)});
}

std::optional<std::string> CatalogObjectResolver::FormatUserTypeName(TypeId type) {
  const auto oid = static_cast<Oid>(GetScalarType(type));
  const std::shared_ptr<const Catalog> listing = catalog_.FindOlderListing();
  const bool is_listed = listing != nullptr && listing->enum_types.contains(oid);
  const EnumType* definition = is_listed ? &listing->enum_types.at(oid) : catalog_.FindEnumType(oid);
  if (definition == nullptr) return std::nullopt;
  const std::string schema = definition->schema;
  const std::string name = definition->name;
  const bool is_visible =
      !FindTypeByName(name) && (is_listed ? IsVisibleIn(*listing, catalog_, {schema, name}, MakeTypeKey)
                                          : catalog_.ResolveType({"", name}) == oid);
  return QuoteName(schema, name, is_visible) + (IsArray(type) ? "[]" : "");
}

const EnumType& CachedObjectResolver::GetEnumType(TypeId type) {
  const EnumType* definition = catalog_.FindCachedEnumType(static_cast<Oid>(type));
  if (definition == nullptr) ThrowUncached();
  return *definition;
}

Oid CachedObjectResolver::ParseObjectName(TypeId /*type*/, std::string_view /*text*/) { ThrowUncached(); }

}  // namespace hexad::sql
