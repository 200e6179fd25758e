// Access to libpg_query's parse tree.
#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/error.h"
#include "engine/sql_state.h"

namespace hexad::sql {

using engine::Error;

namespace ast {

using AlterTable = PgQuery__AlterTableStmt;
using BooleanExpression = PgQuery__BoolExpr;
using Case = PgQuery__CaseExpr;
using ColumnDefinition = PgQuery__ColumnDef;
using ColumnReference = PgQuery__ColumnRef;
using Constant = PgQuery__AConst;
using Constraint = PgQuery__Constraint;
using Copy = PgQuery__CopyStmt;
using CreateIndex = PgQuery__IndexStmt;
using CreateTable = PgQuery__CreateStmt;
using Delete = PgQuery__DeleteStmt;
using Drop = PgQuery__DropStmt;
using FunctionCall = PgQuery__FuncCall;
using IndexElement = PgQuery__IndexElem;
using Insert = PgQuery__InsertStmt;
using Node = PgQuery__Node;
using OnConflict = PgQuery__OnConflictClause;
using Operation = PgQuery__AExpr;
using Option = PgQuery__DefElem;
using Relation = PgQuery__RangeVar;
using Select = PgQuery__SelectStmt;
using Set = PgQuery__VariableSetStmt;
using SortBy = PgQuery__SortBy;
using Target = PgQuery__ResTarget;
using TransactionControl = PgQuery__TransactionStmt;
using Truncate = PgQuery__TruncateStmt;
using TypeName = PgQuery__TypeName;
using Update = PgQuery__UpdateStmt;
using Vacuum = PgQuery__VacuumStmt;
using ValueFunction = PgQuery__SQLValueFunction;

using List = std::span<Node* const>;

}  // namespace ast

// The repeated field `field` of a parse tree message.
#define HEXAD_AST_LIST(message, field) ::hexad::sql::ast::List((message).field, (message).n_##field)
// The value of Node::node_case for a kind of node, such as SELECT_STMT.
#define HEXAD_AST_KIND(kind) PG_QUERY__NODE__NODE_##kind

// Absent strings are empty, never null.
inline bool IsPresent(const char* text) { return *text != '\0'; }

// The strings of a list of String nodes.
std::vector<std::string_view> GetNames(ast::List list);
// The name of a built-in object, which may be qualified by pg_catalog.
std::string_view GetBuiltinName(ast::List qualified_name);

// These throw 0A000.
[[noreturn]] void RejectFeature(std::string_view feature);
[[noreturn]] void RejectNode(const ast::Node& node);
inline void RejectFeatureIf(bool is_used, std::string_view feature) {
  if (is_used) RejectFeature(feature);
}

// Turns an enumerator's name, without `prefix`, into SQL keywords: "AT_AddColumn" becomes "ADD COLUMN".
std::string FormatEnumerator(const ProtobufCEnumDescriptor& descriptor, int value, std::string_view prefix);

std::string ConvertToLowerCase(std::string_view text);
// The longest prefix of at most `max_bytes` that ends between two characters.
std::string_view TruncateText(std::string_view text, size_t max_bytes);

}  // namespace hexad::sql
