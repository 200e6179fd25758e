// Resolves the clauses of a statement that may have joins, subqueries and WITH. Binder does its expressions.
#pragma once

#include <list>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sql/binder/query.h"
#include "sql/stack_guard.h"

namespace hexad::sql {

inline constexpr const char* kDuplicateAlias = "42712";
inline constexpr const char* kWindowingError = "42P20";

struct ViewReference;

// For one statement. Its session's fiber owns it.
class QueryBinder {
 public:
  explicit QueryBinder(Binder& binder) : binder_(binder) { binder.query_binder_ = this; }
  QueryBinder(const QueryBinder&) = delete;
  QueryBinder& operator=(const QueryBinder&) = delete;
  ~QueryBinder() { binder_.query_binder_ = nullptr; }

  // `node` is a SELECT, an INSERT, an UPDATE or a DELETE. The result refers to this object and to its binder.
  BoundStatement& BindStatement(const ast::Node& node);

  // In view_binder.cc. The binder has a table resolver.
  std::unique_ptr<Query> BindViewQuery(const Table& view);

  // These are for Binder.
  // In subquery_binder.cc.
  Expression BindSubquery(const PgQuery__SubLink& link);
  // In window_binder.cc.
  Expression BindWindowCall(std::string_view name, const ast::FunctionCall& call);
  // Returns the first result column of a set-returning call in the select list.
  Expression AddSetFunction(Expression call);
  void RecordSideEffect() { ++side_effect_count_; }

 private:
  // Makes a new level the binder's scope, and hides the CTEs of that level afterwards.
  class Level {
   public:
    Level(QueryBinder& owner, Captures* captures);
    Level(const Level&) = delete;
    Level& operator=(const Level&) = delete;
    ~Level();

    Query& GetQuery() { return *query_; }
    std::unique_ptr<Query> TakeQuery();

   private:
    QueryBinder& owner_;
    std::unique_ptr<Query> query_ = std::make_unique<Query>();
    Scope scope_;
    size_t visible_cte_count_;
    size_t side_effect_count_;
    ast::List outer_windows_;
  };

  struct SharedSubquery {
    const Query* query;
    const PgQuery__SubLink* syntax;
    Expression expression;
  };

  struct VisibleCte {
    std::string_view name;
    // Into BoundStatement::ctes. Absent for one that follows in the same WITH RECURSIVE.
    std::optional<size_t> index;
    // Set until its own query is bound: the depth of subqueries at its definition.
    std::optional<size_t> open_depth;
  };

  [[nodiscard]] Scope& GetScope() const { return *binder_.scope_; }
  SlotRange AllocateSlots(std::span<const ResultColumn> columns);
  // Counts a source or a query against the statement's limit.
  void CountRelation();

  // In query_binder.cc. Outputs of unknown type become text, unless the caller `converts_outputs`.
  std::unique_ptr<Query> BindQuery(const ast::Node& node, Captures* captures = nullptr);
  std::unique_ptr<Query> BindSelect(const ast::Select& select, Captures* captures, bool converts_outputs);
  void BindSelectList(const ast::Select& select, Query& query, bool converts_outputs);
  void BindOrder(const ast::Select& select, Query& query);
  void BindDistinct(const ast::Select& select, Query& query);
  void BindLimits(const ast::Select& select, Query& query);
  std::optional<size_t> FindNamedOutput(const ast::Node& node, Query& query, std::string_view clause);
  // Unlike AreExpressionsEqual, it also matches two subqueries with side effects that are written alike.
  bool IsSameKey(const Expression& key, const Expression& output);
  // The index of the first such output, or else the number of outputs.
  size_t FindSameOutput(const Expression& key, const Query& query);
  size_t BindOutputReference(const ast::Node& node, Query& query, std::string_view clause);
  void ResolveOutput(Query& query, size_t index);

  // In grouping_binder.cc.
  void BindGroupKeys(ast::List keys, Query& query);
  void BindToGroups(Query& query);

  // In set_binder.cc.
  void BindWith(const PgQuery__WithClause* clause, Query& query);
  void BindCte(const PgQuery__CommonTableExpr& syntax, size_t visible_index, bool is_recursive);
  std::optional<Source> FindCte(const ast::Relation& relation);
  Source BindValues(ast::List rows, std::vector<ResultColumn>& columns);
  Source BindSetOperation(const ast::Select& select, std::vector<ResultColumn>& columns);
  // The caller has checked that implicit casts exist.
  std::unique_ptr<Query> ConvertOutputs(std::unique_ptr<Query> query, std::span<const ResultColumn> columns);
  Source MakeQuerySource(std::unique_ptr<Query> query);
  // Makes `source` the only one of `query`, and its columns the outputs.
  static void SelectAllColumns(Source source, std::vector<ResultColumn> columns, Query& query);

  // In from_binder.cc.
  void BindFrom(ast::List items, Query& query);
  Source BindSource(const ast::Node& node);
  Source BindTable(const ast::Relation& relation);
  Source BindDerivedTable(const PgQuery__RangeSubselect& item);
  Source BindFunctions(const PgQuery__RangeFunction& item);
  Source BindJoin(const PgQuery__JoinExpr& join);
  void MergeJoinColumns(const PgQuery__JoinExpr& join, size_t left_entry, size_t right_entry, Source& source);
  // Applies the column names of `alias`.
  const Table& DescribeColumns(std::span<const ResultColumn> columns, ast::List names, std::string_view table_name);
  void AddEntry(ScopeEntry entry);
  const Table& ResolveRelation(const ast::Relation& relation, bool is_written);
  void BindLockingClauses(ast::List clauses, Query& query);
  void LockSource(Source& source, const PgQuery__LockingClause& clause, bool is_nullable, Query& query);
  void AddRowLock(Source& source, PgQuery__LockWaitPolicy policy, Query& query);

  // In subquery_binder.cc.
  // Returns an earlier subquery of this level's outputs or keys that has the same syntax, or else `expression`.
  Expression ShareEqualSubquery(const PgQuery__SubLink& link, Expression expression);
  void BindQuantifiedTest(const PgQuery__SubLink& link, Subquery& subquery, Expression& expression);
  void ConvertMembershipTestsToJoins(Query& query);

  // In window_binder.cc.
  void BindWindowKeys(const PgQuery__WindowDef& window, size_t visible_window_count, WindowCall& call);
  void BindFrame(const PgQuery__WindowDef& window, WindowCall& call);

  // In view_binder.cc. Returns the part that has the reference's relation under its current name, if any part has.
  std::shared_ptr<const Catalog> LockViewRelation(const ViewReference& reference);

  // In write_binder.cc.
  std::unique_ptr<Query> BindInsert(const ast::Insert& insert);
  // `Statement` is ast::Update or ast::Delete.
  template <typename Statement>
  std::unique_ptr<Query> BindRowChange(const Statement& statement, ast::List other_sources);
  std::unique_ptr<Query> BindWrite(const ast::Node& node);

  Binder& binder_;
  BoundStatement statement_;
  std::list<Table> descriptions_;
  std::vector<SharedSubquery> shared_subqueries_;
  // The innermost is last.
  std::vector<VisibleCte> visible_ctes_;
  // Those whose queries are being bound.
  std::vector<Oid> open_views_;
  // The WINDOW clause of the current level.
  ast::List windows_;
  // Set for the next set operation: the recursive CTE that it defines, and that CTE's column names.
  std::optional<std::pair<size_t, ast::List>> recursive_definition_;
  // Set for the next SELECT, as Scope::allows_row_outputs.
  bool allows_row_outputs_ = false;
  size_t subquery_depth_ = 0;
  size_t relation_count_ = 0;
  size_t side_effect_count_ = 0;
  bool has_waiting_lock_ = false;
  StackGuard stack_guard_;
};

}  // namespace hexad::sql
