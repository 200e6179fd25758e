// A statement after its names and types are resolved, and before any choice of how to execute it.
//
// Every column of every source has a *slot*: an index into the one row that an execution has. Within a query, kColumn
// names a slot of its own sources, and kOuterColumn one that an enclosing query sets.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/statements/plan.h"

namespace hexad::sql {

// Consecutive slots.
struct SlotRange {
  Slot first = 0;
  size_t count = 0;

  Slot operator[](size_t index) const { return first + static_cast<Slot>(index); }
  [[nodiscard]] bool Contains(Slot slot) const { return slot >= first && slot < (*this)[count]; }
};

// Of a table whose rows the query locks.
struct RowLock {
  // These hold the row's key, and its stored value at the snapshot.
  Slot key_slot = 0;
  Slot version_slot = 0;
  bool skips_locked_rows = false;
  // FOR UPDATE without NO KEY.
  bool excludes_references = false;
};

enum class JoinKind { kInner, kLeft, kFull };
enum class SetOperation { kUnion, kIntersect, kExcept };

struct SetFunction {
  // A kFunction, which need not be set-returning.
  Expression call;
  SlotRange slots;
};

// An item of FROM. A RIGHT JOIN is a LEFT JOIN with its operands exchanged.
struct Source {
  enum class Kind { kTable, kQuery, kValues, kFunctions, kCte, kSetOperation, kJoin };

  Kind kind = Kind::kTable;
  // Empty for a join.
  SlotRange slots;
  std::string name;
  // The slots of its own query's other sources that it reads.
  std::vector<Slot> lateral_slots;
  // Of a kQuery that has got other `slots` since a LATERAL source was bound: copies of the first of those.
  SlotRange original_slots;
  // It stands for IN (SELECT ...) without an index, and so is joined after the sources with which it is compared.
  bool only_filters_rows = false;

  const Table* table = nullptr;
  std::optional<RowLock> lock;
  // Of a kQuery whose outputs are computed again after a lock: true for its rows, and NULL if a LEFT JOIN found none.
  std::optional<Slot> presence_slot;
  // One for kQuery, and two for kSetOperation.
  std::vector<std::unique_ptr<Query>> queries;
  SetOperation operation = SetOperation::kUnion;
  bool keeps_duplicates = false;
  // The conditions of its reader must not be evaluated on the rows of its queries.
  bool blocks_pushdown = false;
  // The second query reads `cte`, which this UNION defines.
  bool is_recursive = false;
  // Row after row.
  std::vector<Expression> values;
  size_t row_count = 0;
  // They advance together. With ordinality, the last slot counts the rows.
  std::vector<SetFunction> functions;
  bool has_ordinality = false;
  // An index into BoundStatement::ctes. A self-reference reads the rows of the previous iteration.
  size_t cte = 0;
  bool is_self_reference = false;
  JoinKind join_kind = JoinKind::kInner;
  // Two for a join.
  std::vector<Source> operands;
  std::optional<Expression> condition;
};

struct FrameBound {
  enum class Kind { kUnbounded, kCurrentRow, kPreceding, kFollowing };

  Kind kind = Kind::kUnbounded;
  // A number of rows.
  std::optional<Expression> offset;
};

struct WindowCall {
  // An aggregate or a window function, without DISTINCT and ORDER BY.
  Aggregate function;
  std::vector<Expression> partition_keys;
  std::vector<SortKey> order;
  // Otherwise the current row stands for all its peers.
  bool is_frame_in_rows = false;
  FrameBound start;
  FrameBound end{FrameBound::Kind::kCurrentRow};
  Slot slot = 0;
};

// Whether the two have the same PARTITION BY and ORDER BY.
bool HaveSameKeys(const WindowCall& left, const WindowCall& right);

// One item of ORDER BY.
struct OutputOrder {
  // An index into Query::outputs.
  size_t output = 0;
  bool is_descending = false;
  bool are_nulls_first = false;
};

// What a query does with each row before it computes its outputs, which are then the RETURNING list.
struct Write {
  enum class Kind { kInsert, kUpdate, kDelete };

  Kind kind = Kind::kInsert;
  const Table* table = nullptr;
  // The row that the query has locked, or for INSERT the row of its query.
  SlotRange input;
  Slot key_slot = 0;
  std::vector<Assignment> assignments;
  // The updated row, or the values that `insertion` returns.
  SlotRange result;
  // Evaluates its own VALUES, ON CONFLICT and RETURNING. `source` is null unless it inserts the rows of a query.
  std::shared_ptr<Plan> insertion;
  std::shared_ptr<InsertSource> source;
};

// The members are in the order of evaluation.
struct Query {
  // Indexes into BoundStatement::ctes.
  std::vector<size_t> ctes;
  // Joined without a condition. Without any, there is one row.
  std::vector<Source> sources;
  std::optional<Expression> filter;
  bool is_grouped = false;
  // A key that is not a column has its own slot, to which the later clauses refer as kComputedColumn.
  std::vector<Expression> group_keys;
  std::vector<Slot> group_key_slots;
  std::vector<Aggregate> aggregates;
  std::optional<Expression> having;
  std::vector<WindowCall> windows;
  std::vector<SetFunction> set_functions;
  std::optional<Write> write;
  // The first are those of `columns`. The others only serve ORDER BY and DISTINCT ON.
  std::vector<Expression> outputs;
  std::vector<ResultColumn> columns;
  // Indexes into `outputs`. With DISTINCT ON, `order` starts with them.
  std::vector<size_t> distinct_outputs;
  bool has_distinct_on = false;
  std::vector<OutputOrder> order;
  // False if only DISTINCT ON has added to `order`.
  bool has_order_clause = false;
  bool locks_rows = false;
  std::optional<Expression> offset;
  std::optional<Expression> limit;
  bool includes_ties = false;
  // It locks rows, writes, or calls a volatile function, possibly in a subquery.
  bool has_side_effects = false;
  // Optimizer::HoistOutputs has run.
  bool has_hoisted_outputs = false;
  // Set by it, if the query can run once for each row of another.
  bool is_repeated = false;
};

// The kSubquery expression has one operand for each of `operand_slots`.
struct Subquery {
  enum class Kind { kScalar, kExists, kArray, kAny, kAll };

  Kind kind = Kind::kScalar;
  // Null once it has become a source of its enclosing query.
  std::unique_ptr<Query> query;
  // For ANY and ALL, the first are the left side, one for each result column. The query reads the others.
  std::vector<Slot> operand_slots;
  SlotRange result;
  // For ANY and ALL: compares the left side with `result`.
  std::optional<Expression> test;
  // `test` is that each value of the left side equals its result column, which has the same type.
  bool is_membership_test = false;
  // Valid only while the statement is bound.
  const PgQuery__SubLink* syntax = nullptr;
};

struct Cte {
  std::string name;
  // For a recursive one, a query of one kSetOperation source.
  std::unique_ptr<Query> query;
  // The names and types that references see.
  const Table* description = nullptr;
  bool is_recursive = false;
  bool is_materialized = false;
  size_t reference_count = 0;
  // Their values change whenever the rows do: those of the CTE, and those of its previous iteration.
  Slot version_slot = 0;
  Slot iteration_slot = 0;
};

struct BoundStatement {
  std::unique_ptr<Query> query;
  std::deque<Subquery> subqueries;
  std::deque<Cte> ctes;
  std::vector<TableUse> table_uses;
  bool writes_rows = false;
  bool locks_rows = false;
  bool is_lock_wait_forbidden = false;
};

// Visits the root of each expression that is evaluated on the groups, or on the rows if there are none.
void VisitExpressionsAfterGrouping(Query& query, absl::FunctionRef<void(Expression&)> visit);

}  // namespace hexad::sql
