// Turns a statement's syntax into typed expressions: resolves names and operators, and infers parameter types.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/expression/scope.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"

namespace hexad::sql {

// The list of a SELECT or a RETURNING clause.
struct OutputList {
  std::vector<Expression> expressions;
  std::vector<ResultColumn> columns;
};

struct Assignment {
  size_t column = 0;
  Expression value;
};

class QueryBinder;
struct ViewAnalysis;

// Returns the part of the catalog that holds a relation, which it may lock first.
using TableResolver = std::function<std::shared_ptr<const Catalog>(const ast::Relation& relation)>;

// Its session's fiber owns it.
class Binder {
 public:
  // Extends `parameter_types` as needed, and replaces its kUnknown entries. If it is null, parameters are errors.
  Binder(const ParsedStatement& statement, ExecutionContext& context, std::vector<TypeId>* parameter_types)
      : statement_(&statement), context_(context), parameter_types_(parameter_types) {}

  [[nodiscard]] const ParsedStatement& GetStatement() const { return *statement_; }
  [[nodiscard]] ExecutionContext& GetContext() const { return context_; }
  // The part of the catalog that owns the table that was resolved last. Null if none was.
  [[nodiscard]] const std::shared_ptr<const Catalog>& GetCatalog() const { return catalog_; }
  // The parts that own the sequences which were resolved as tables.
  std::vector<std::shared_ptr<const Catalog>> TakeSequenceCatalogs() { return std::move(sequence_catalogs_); }
  // As inferred so far.
  [[nodiscard]] const std::vector<TypeId>& GetParameterTypes() const { return *parameter_types_; }
  [[nodiscard]] size_t GetNodeCount() const { return node_count_; }
  // `catalog` is null, or a part that replaces the session's current one of the same key.
  void SetCatalog(std::shared_ptr<const Catalog> catalog) { catalog_ = std::move(catalog); }
  // For the tables of a query, which may be several.
  void SetTableResolver(TableResolver resolver) { table_resolver_ = std::move(resolver); }
  // For CREATE VIEW, which only analyzes its query.
  void SetViewAnalysis(ViewAnalysis& analysis) { view_analysis_ = &analysis; }
  [[nodiscard]] const std::vector<TypeId>& GetSlotTypes() const { return slot_types_; }

  // These throw 42P01. The second refuses views.
  const Table& ResolveRelation(const ast::Relation& relation);
  const Table& ResolveTable(const ast::Relation& relation);

  // For a system view or a sequence it does nothing.
  void RequirePrivileges(const Table& table, Privileges privileges);
  std::vector<PrivilegeRequirement> TakeRequirements() { return std::move(requirements_); }
  // What a write needs if it has referred to a column since the last call: privilege::kSelect, or else 0.
  Privileges TakeColumnPrivileges() { return std::exchange(has_column_reference_, false) ? privilege::kSelect : 0; }

  // Makes the columns of `table` visible. In the row, they follow those of the tables added before.
  void AddToScope(const Table& table, std::string_view name);
  void AddToScope(const Table& table, const ast::Relation& relation);
  void RemoveLastFromScope() { scope_->entries.pop_back(); }

  // The result may have type kUnknown, until it is coerced.
  Expression BindExpression(const ast::Node& node);
  // Counts the copy against the statement's limit of expression nodes.
  Expression CopyExpression(const Expression& expression);
  // Returns std::nullopt for a null `node`. `clause` names the condition in errors. A "WHERE" clause gets
  // PostponeVolatileConditions.
  std::optional<Expression> BindCondition(const ast::Node* node, std::string_view clause);
  // Converts to the column's type. `node` may be DEFAULT.
  Expression BindColumnValue(const ast::Node& node, const Column& column);
  // Throws 42804 unless an assignment cast exists.
  Expression CoerceToColumn(Expression value, const Column& column);
  std::vector<Assignment> BindAssignments(ast::List targets, const Table& table);
  // An output of unknown type becomes text if `resolves_unknowns`.
  OutputList BindOutputs(ast::List targets, bool resolves_unknowns = true);
  // Takes the direction from `item`.
  SortKey MakeSortKey(Expression expression, const ast::SortBy& item);
  Type BindType(const ast::TypeName& name);

  // Throws 42804, naming `clause`, unless an assignment cast exists.
  Expression CoerceArgument(Expression expression, TypeId type, std::string_view clause);
  // Gives an expression of unknown type the type text.
  Expression ResolveUnknown(Expression expression);

 private:
  friend QueryBinder;

  void CountNodes(size_t node_count);
  // The caller has checked that the cast exists.
  Expression Coerce(Expression expression, Type type, CastContext cast_context = CastContext::kImplicit);
  // Throws 42846 if there is no such cast.
  Expression CastExplicitly(Expression value, Type type);
  // Converts `items` to their common type, and returns it.
  Type UnifyTypes(const std::vector<Expression*>& items, std::string_view clause);
  Type UnifyTypes(std::vector<Expression>& items, std::string_view clause);

  Expression BindConstant(const ast::Constant& constant);
  Expression BindParameter(int number);
  Expression BindCast(const ast::Node& operand, const ast::TypeName& name);
  Expression BindCollation(const PgQuery__CollateClause& clause);
  Expression BindBooleanExpression(const ast::BooleanExpression& expression);
  Expression BindCase(const ast::Case& expression);
  Expression BindCoalesce(ast::List arguments);
  Expression BindNullTest(const PgQuery__NullTest& test);
  std::vector<Expression> BindList(ast::List nodes);
  std::optional<Expression> BindRowCount(const ast::Node* node, std::string_view clause);

  // In binder_columns.cc.
  Slot AllocateSlot(TypeId type);
  // One for each column. Returns the first.
  Slot AllocateSlots(const Table& table);
  Expression BindColumnReference(const ast::ColumnReference& reference);
  std::optional<Expression> FindColumn(std::string_view qualifier, std::string_view name);
  // The system column of a system table.
  std::optional<Expression> BindTableOid(std::string_view qualifier);
  Expression BindFieldOfColumn(const ast::ColumnReference& reference, std::string_view field);
  // Returns false unless `target` calls a function that returns rows, and the clause allows that.
  bool TryBindRowOutput(const ast::Target& target, OutputList& outputs);
  void AddOutput(std::string_view name, Expression value, OutputList& outputs) const;
  [[noreturn]] void ThrowUndefinedColumn(const ast::ColumnReference& reference) const;
  // Makes `value`, an expression of the level `owner`, usable at `level`, which is that one or is nested in it.
  Expression ImportValue(Expression value, Scope& owner, Scope& level);
  // For an argument that names a whole row: the json of that row.
  std::optional<Expression> BindRowAsJson(const ast::Node& node);
  void ExpandStar(const ast::ColumnReference& reference, OutputList& outputs);

  // In binder_functions.cc.
  Expression BindFunctionCall(const ast::FunctionCall& call);
  // A set-returning call stays a kFunction.
  Expression BindScalarCall(std::string_view name, const ast::FunctionCall& call);
  std::vector<Expression> BindArguments(std::string_view name, const ast::FunctionCall& call);
  // unnest with several arrays is one call for each.
  std::vector<Expression> BindFunctionInFrom(const ast::Node& node);
  Expression BindFieldOfCall(const ast::Node& node, std::string_view field);
  Expression BindAggregate(std::string_view name, const ast::FunctionCall& call);
  Expression BindValueFunction(const ast::ValueFunction& function);
  Expression BindExtreme(const PgQuery__MinMaxExpr& expression);
  Expression BindBooleanTest(const PgQuery__BooleanTest& test);
  // Throws 42883 if no function or operator `name` accepts the operands.
  Expression MakeCall(std::string_view name, std::vector<Expression> operands);

  // In binder_arrays.cc.
  // `element_type` is that of an enclosing cast, if any.
  Expression BindArray(ast::List elements, std::optional<Type> element_type);
  Expression BindIndirection(const PgQuery__AIndirection& indirection);
  Expression BindQuantifier(const ast::Operation& operation);

  // In binder_operators.cc.
  Expression BindOperation(const ast::Operation& operation);
  Expression BindIn(const ast::Operation& operation);
  Expression BindBetween(const ast::Operation& operation, bool is_negated);
  Expression BindNullIf(const ast::Operation& operation);
  // Either side may be a row constructor. `name` may also be "IS DISTINCT FROM".
  Expression BindBinaryOperation(std::string_view name, const ast::Node& left, const ast::Node& right);
  Expression MakeRowComparison(std::string_view name, std::vector<Expression> left, std::vector<Expression> right);
  Expression MakeBinaryOperation(std::string_view name, Expression left, Expression right);
  Expression MakePrefixOperation(std::string_view name, Expression operand);
  Expression MakeArithmetic(ArithmeticOperator arithmetic, std::string_view name, Expression left, Expression right);
  Expression MakeConcatenation(Expression left, Expression right);

  // While a view's query is being bound, that query.
  const ParsedStatement* statement_;
  ExecutionContext& context_;
  std::vector<TypeId>* parameter_types_;
  std::shared_ptr<const Catalog> catalog_;
  std::vector<std::shared_ptr<const Catalog>> sequence_catalogs_;
  TableResolver table_resolver_;
  // Null unless the statement may have subqueries.
  QueryBinder* query_binder_ = nullptr;
  std::unique_ptr<Scope> outermost_scope_ = std::make_unique<Scope>();
  Scope* scope_ = outermost_scope_.get();
  std::vector<TypeId> slot_types_;
  size_t node_count_ = 0;
  std::vector<PrivilegeRequirement> requirements_;
  // Set while a view's query is being bound.
  const std::string* view_owner_ = nullptr;
  // Set while that view lacks View::has_postgres_syntax.
  bool accepts_legacy_syntax_ = false;
  ViewAnalysis* view_analysis_ = nullptr;
  bool has_column_reference_ = false;
  size_t expression_depth_ = 0;
};

// The name of a result column that `node` computes.
std::string_view DeriveColumnName(const ast::Node& node);
// PostgreSQL has operators for each pair of integer types, of floats, and of date and timestamp types.
bool HasMixedTypeOperators(TypeId left, TypeId right);
// Throws 42883 unless values of `type` can be sorted and grouped.
void CheckComparable(Type type);
// The column's DEFAULT, or NULL.
Expression GetDefaultValue(const Column& column);
// Such as "current_date". Throws 0A000 for an unsupported one.
std::string_view GetValueFunctionKeyword(const ast::ValueFunction& function);

}  // namespace hexad::sql
