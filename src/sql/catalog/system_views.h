// The tables of pg_catalog and information_schema, which sql/system_catalog defines.
#pragma once

#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/table.h"

namespace hexad::sql {

// Returns null if there is no such view. An empty `schema` finds those of pg_catalog.
const Table* FindSystemView(std::string_view schema, std::string_view name);

const std::list<Table>& ListSystemViews();

// For the values of regproc.
std::optional<Oid> FindProcedureOid(std::string_view name);
std::optional<std::string> FindPseudoTypeName(Oid oid);
std::optional<std::string> FindProcedureName(Oid oid);

// Whether `table` is a system view, and PostgreSQL's view of that name has a column `name` that it lacks.
bool IsOmittedViewColumn(const Table& table, std::string_view name);

// One row of no columns: the source of a SELECT without FROM.
const Table& GetSingleRowTable();

}  // namespace hexad::sql
