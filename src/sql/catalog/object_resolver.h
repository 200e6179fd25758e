// Gives the conversions of values their access to a session's catalog.
#pragma once

#include "sql/catalog/catalog.h"

namespace hexad::sql {

// Its session's fiber owns it.
class CatalogObjectResolver final : public ObjectResolver {
 public:
  // `context` may still be under construction.
  CatalogObjectResolver(SessionCatalog& catalog, ExecutionContext& context) : catalog_(catalog), context_(context) {}

  const EnumType& GetEnumType(TypeId type) override;
  Oid ParseObjectName(TypeId type, std::string_view text) override;
  std::optional<std::string> FormatObjectName(TypeId type, Oid oid) override;

 private:
  Oid ResolveRelationOid(QualifiedName name);
  std::optional<std::string> FormatRelationName(Oid oid);
  std::optional<std::string> FormatUserTypeName(TypeId type);

  SessionCatalog& catalog_;
  ExecutionContext& context_;
};

// For speculation, which must not suspend and may run outside a transaction. Throws for what the session has not
// cached.
class CachedObjectResolver final : public ObjectResolver {
 public:
  explicit CachedObjectResolver(const SessionCatalog& catalog) : catalog_(catalog) {}

  const EnumType& GetEnumType(TypeId type) override;
  Oid ParseObjectName(TypeId type, std::string_view text) override;
  std::optional<std::string> FormatObjectName(TypeId /*type*/, Oid /*oid*/) override { return std::nullopt; }

 private:
  const SessionCatalog& catalog_;
};

// Reads a name such as `a."B"`. Throws 42602 if it is malformed.
std::vector<std::string> ParseDottedName(std::string_view text);

}  // namespace hexad::sql
