// How the tables of pg_catalog and information_schema are defined. Their rows are generated from the catalog whenever a
// statement reads them (journal/decisions/system_catalog.md).
#pragma once

#include <initializer_list>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

namespace hexad::sql {

// PostgreSQL's OIDs of the built-in objects that rows refer to.
inline constexpr Oid kInitialUserOid = 10;
inline constexpr Oid kDatabaseOwnerRoleOid = 6171;
inline constexpr Oid kDatabaseOid = 5;
inline constexpr Oid kHeapMethodOid = 2;
inline constexpr Oid kBtreeMethodOid = 403;
inline constexpr Oid kDefaultCollationOid = 100;
inline constexpr Oid kCCollationOid = 950;
inline constexpr Oid kDefaultTablespaceOid = 1663;
inline constexpr Oid kPgTypeOid = 1247;
inline constexpr Oid kPgClassOid = 1259;
inline constexpr Oid kPgAttrdefOid = 2604;
inline constexpr Oid kPgConstraintOid = 2606;
inline constexpr Oid kPgNamespaceOid = 2615;
inline constexpr Oid kPgRewriteOid = 2618;

// A value for the column `name`.
struct Field {
  Field(std::string_view name, Value value) : name(name), value(std::move(value)) {}
  Field(std::string_view name, std::string_view text) : name(name), value(std::string(text)) {}
  Field(std::string_view name, const std::string& text) : name(name), value(text) {}
  Field(std::string_view name, const char* text) : name(name), value(std::string(text)) {}
  Field(std::string_view name, TypeId type) : name(name), value(static_cast<int64_t>(type)) {}
  template <std::integral Integer>
  Field(std::string_view name, Integer number) : name(name), value(static_cast<int64_t>(number)) {}

  std::string_view name;
  Value value;
};

// Passes the rows of one read to `visit_row`, each once it is complete.
class RowList {
 public:
  RowList(const Table& table, ExecutionContext& context, RowVisitor visit_row);

  // The other columns get their defaults.
  void AddRow(std::initializer_list<Field> fields);
  // Sets more columns of the last row.
  void SetFields(std::initializer_list<Field> fields);
  // Follows the last row.
  void FinishRow();

  ExecutionContext& context;
  const std::shared_ptr<const Catalog> catalog;

 private:
  const Table& table_;
  const RowVisitor visit_row_;
  // Empty unless a row is unfinished.
  Row row_;
};

struct SystemTableDefinition {
  Oid oid;
  std::string_view name;
  // Separated by commas, each "name type" or "name type=default". Without a default, a column of a base table has 0,
  // false or '' if its type is a number, boolean or "char", and every other column has NULL.
  std::string_view columns;
  // Null if there are never any rows.
  void (*list_rows)(RowList& rows) = nullptr;
  // The names of PostgreSQL's other columns, separated by spaces.
  std::string_view omitted_columns = {};
};

// One for each file of this directory.
std::span<const SystemTableDefinition> ListRelationTables();
std::span<const SystemTableDefinition> ListTypeTables();
std::span<const SystemTableDefinition> ListServerTables();
std::span<const SystemTableDefinition> ListEmptyTables();
std::span<const SystemTableDefinition> ListStandardViews();

// Whether PostgreSQL defines the system table as a view of others.
inline bool IsDerivedView(const Table& table) { return table.oid >= 12000; }

// The version of the catalog that the current statement lists.
std::shared_ptr<const Catalog> GetListedCatalog(ExecutionContext& context);

inline Value MakeOptionalValue(bool is_present, Value value) { return is_present ? std::move(value) : Value(); }
Value MakeIntegerArray(std::span<const int64_t> numbers);

// In relation_tables.cc. These visit the rows of pg_description.
using CommentVisitor = absl::FunctionRef<void(Oid catalog, Oid oid, uint32_t column, std::string_view comment)>;
void VisitTableComments(const Table& table, CommentVisitor visit);
void VisitComments(const Catalog& catalog, CommentVisitor visit);

// In type_tables.cc.
// The name in pg_type, and the schema.
std::pair<std::string, std::string> GetCatalogTypeName(const Catalog& catalog, TypeId type);
Oid GetCollationOid(TypeId type);
// Sets the columns that describe how PostgreSQL stores `type`, whose names start with `prefix`.
void SetStorageFields(RowList& rows, std::string_view prefix, TypeId type);
Oid GetOperatorClassOid(TypeId type, std::string_view name);

// In server_tables.cc.
Oid GetSchemaOid(const Catalog& catalog, std::string_view schema);
// An empty `principal` is the initial user. A removed user whose name is in use again gets a prefix.
std::string GetRoleName(const ExecutionContext& context, std::string_view principal);
Oid GetRoleOid(std::string_view name);
inline Oid GetRoleOid(const ExecutionContext& context, std::string_view principal) {
  return GetRoleOid(GetRoleName(context, principal));
}
// The roles and their members, the owners and grantees of objects, and the session's user.
std::vector<std::string> ListRoleNames(const Catalog& catalog, const ExecutionContext& context);
// A value for relacl or nspacl. Omits the grants to a removed user whose name is in use again.
Value FormatAccessList(const ExecutionContext& context, AccessList access, std::string_view owner,
                       Privileges all_privileges);

}  // namespace hexad::sql
