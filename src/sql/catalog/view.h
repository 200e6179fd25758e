// The definition of a view, and its stored form. See journal/decisions/views.md.
#pragma once

#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "sql/catalog/table.h"

namespace hexad::sql {

namespace stored {
class View;
}  // namespace stored

// A column that a relation had when the view was created.
struct ViewColumn {
  uint32_t id = 0;
  // As the query names it.
  std::string name;
  bool is_used = false;
};

// A piece of a view's query whose spelling depends on the catalog or on the session.
struct ViewReference {
  // The enumerators are stored. A kSharedLiteral has no text. It is the enum value of a literal that the query also
  // reads as another type, and whose text therefore cannot follow a renamed label.
  enum class Kind : uint8_t { kRelation, kTypeName, kConstant, kSharedLiteral };

  // The query's text since the previous reference.
  std::string preceding_text;
  Kind kind = Kind::kRelation;
  // Of the relation, or else of the type.
  Oid oid = 0;
  // For a constant or a shared literal.
  Value value;
  // The other members are for a relation. It may have been renamed since.
  std::string schema;
  std::string name;
  std::string alias;
  std::vector<ViewColumn> columns;
  // A GROUP BY relies on the primary key to determine other columns.
  bool uses_primary_key = false;

  [[nodiscard]] bool HasValue() const { return kind == Kind::kConstant || kind == Kind::kSharedLiteral; }
  [[nodiscard]] bool UsesColumn(uint32_t id) const;
};

// The query has no * and no NATURAL JOIN that a new column could change.
struct View {
  std::vector<ViewReference> references;
  std::string final_text;
  // The names that the query gives its outputs, which the view's columns may replace.
  std::vector<std::string> output_names;
  // One could hide a relation whose name is unqualified.
  bool has_ctes = false;
  // False if it was stored before format version 4. It may then have a regular expression or a set-returning call that
  // PostgreSQL rejects.
  bool has_postgres_syntax = true;

  // Whether the query reads the relation `oid`, and `predicate` holds for that reference.
  [[nodiscard]] bool HasRelation(Oid oid, absl::FunctionRef<bool(const ViewReference&)> predicate) const;
  // The enum types and the relations that its type names and constants refer to.
  [[nodiscard]] std::vector<Oid> ListNamedObjects() const;
};

// Returns the current definition of a reference's relation, or null if that does not exist.
using RelationFinder = absl::FunctionRef<const Table*(const ViewReference&)>;

// The query in today's names. With `omits_visible_schemas`, a relation that the search path finds is unqualified.
std::string FormatViewQuery(const View& view, RelationFinder find_relation, const ValueContext& context,
                            bool omits_visible_schemas);

void EncodeView(const View& view, stored::View& message);
View DecodeView(const stored::View& message);

}  // namespace hexad::sql
