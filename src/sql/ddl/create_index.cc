#include "sql/ddl/concurrent_index_build.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_builds.h"

namespace hexad::sql {
namespace {

// Empty if the element names none.
std::string_view GetOperatorClass(const ast::IndexElement& element) {
  if (element.n_opclass == 0) return {};
  const std::string_view name = GetBuiltinName(HEXAD_AST_LIST(element, opclass));
  if (!IsOperatorClass(name) || element.n_opclassopts > 0) RejectFeature(fmt::format("operator class {}", name));
  return name;
}

KeyOptions DescribeKeyOptions(const ast::IndexElement& element) {
  KeyOptions options{.is_descending = element.ordering == PG_QUERY__SORT_BY_DIR__SORTBY_DESC};
  options.are_nulls_first = element.nulls_ordering == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
                                ? options.is_descending
                                : element.nulls_ordering == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
  options.operator_class = GetOperatorClass(element);
  return options;
}

// Also lists what stands for each expression in a generated name.
Index DescribeNamedKeys(const Binder& statement_binder, const ast::CreateIndex& statement, const Table& table,
                        std::vector<std::string_view>& expression_names) {
  Binder binder = MakeTableBinder(statement_binder, table);
  Index index{.name = statement.idxname,
              .is_unique = statement.unique != 0,
              .predicate = binder.BindCondition(statement.where_clause, "WHERE"),
              .are_nulls_equal = statement.nulls_not_distinct != 0};
  for (const ast::Node* node : HEXAD_AST_LIST(statement, index_params)) {
    const ast::IndexElement& element = *node->index_elem;
    if (element.expr == nullptr) {
      index.columns.push_back(table.GetColumnIndex(element.name));
    } else if (Expression key = binder.ResolveUnknown(binder.BindExpression(*element.expr));
               key.kind == ExpressionKind::kColumn) {
      index.columns.push_back(key.detail);
    } else {
      index.columns.push_back(Index::kExpression);
      index.expressions.push_back(std::move(key));
      const std::string_view name = DeriveColumnName(*element.expr);
      expression_names.push_back(name == "?column?" ? "expr" : name);
    }
    index.options.push_back(DescribeKeyOptions(element));
  }
  for (const ast::Node* node : HEXAD_AST_LIST(statement, index_including_params)) {
    index.included_columns.push_back(table.GetColumnIndex(node->index_elem->name));
  }
  CheckIndexIsImmutable(index);
  CheckKeyTypes(table, index);
  return index;
}

}  // namespace

void CheckCreateIndexSyntax(const ast::CreateIndex& statement) {
  RejectFeatureIf(statement.access_method != std::string_view("btree"), "an index method other than btree");
  RejectFeatureIf(IsPresent(statement.table_space), "TABLESPACE");
  CheckStorageOptions(HEXAD_AST_LIST(statement, options));
  GetQualifiedName(*statement.relation);
  for (const ast::Node* node : HEXAD_AST_LIST(statement, index_params)) {
    RejectFeatureIf(node->index_elem->n_collation > 0, "COLLATE");
    GetOperatorClass(*node->index_elem);
  }
  for (const ast::Node* node : HEXAD_AST_LIST(statement, index_including_params)) {
    RejectFeatureIf(node->index_elem->expr != nullptr, "an expression in INCLUDE");
  }
}

Index DescribeIndex(const Binder& binder, const ast::CreateIndex& statement, const Table& table) {
  std::vector<std::string_view> expression_names;
  return DescribeNamedKeys(binder, statement, table, expression_names);
}

void ExecuteCreateIndex(Binder& binder, const ast::CreateIndex& statement, TransactionBlock& block) {
  ExecutionContext& context = binder.GetContext();
  const bool is_concurrent = statement.concurrent != 0;
  if (is_concurrent) block.CheckOutsideBlock("CREATE INDEX CONCURRENTLY");
  CheckIndexColumnCount(statement.n_index_params + statement.n_index_including_params);
  const QualifiedName table_name = GetQualifiedName(*statement.relation);
  Table table = LockExistingTable(
      context, table_name, is_concurrent ? engine::TreeLockMode::kShared : engine::TreeLockMode::kWriteExclusive);
  std::vector<std::string_view> expression_names;
  Index index = DescribeNamedKeys(binder, statement, table, expression_names);
  if (statement.if_not_exists != 0) {
    if (!ReserveRelationName(context, {table.schema, index.name}, /*if_not_exists=*/true)) return;
    index.oid = GenerateOid(context);
  } else {
    NameIndex(context, table, index, "idx", expression_names);
  }
  if (is_concurrent) return BuildIndexConcurrently(context, block, std::move(table), std::move(index));

  CheckSnapshotIsCurrent(context, table);
  BuildIndex(context, table, index);
  table.indexes.push_back(std::move(index));
  StoreTable(context, table);
}

}  // namespace hexad::sql
