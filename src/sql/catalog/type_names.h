#pragma once

#include "sql/catalog/catalog.h"
#include "sql/parser/parser.h"

namespace hexad::sql {

// Throws 0A000 for a type that only PostgreSQL has, 3F000 for an unknown schema, and 42704 for another unknown name.
// Throws 42501 without USAGE of the type's schema.
Type ResolveType(const ParsedStatement& statement, const ast::TypeName& name, ExecutionContext& context);
// The same for text such as "numeric(10,2)[]". Throws 42601 if it is not a type's name.
Type ParseTypeName(std::string_view text, ExecutionContext& context);

// Throws 3F000 unless `schema` is empty or exists.
void CheckSchemaExists(std::string_view schema, SessionCatalog& catalog);

}  // namespace hexad::sql
