// Turns a bound statement into a tree of nodes. There are no statistics, so the choices follow the keys and indexes,
// and do not depend on parameter values (journal/decisions/query_executor.md).
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/executor/nodes.h"
#include "sql/limits.h"

namespace hexad::sql {

// What the reader of a join would like.
struct JoinRequest {
  // The slots of the same query that are set before the join is opened.
  SlotSet available_slots;
  // It will be opened many times.
  bool is_repeated = false;
  // It may read its sources further than its reader needs.
  bool can_read_ahead = true;
  std::span<const SortKey> order;
  // As in ScanSpecification.
  std::optional<Slot> row_limit_slot;
};

struct JoinPlan {
  NodePointer root;
  // The rows come in the requested order.
  bool is_ordered = false;
  // As SortSpecification::is_input_repeatable.
  bool is_repeatable = false;
};

// It moves the statement's expressions into the program. Its session's fiber owns it.
class Optimizer {
 public:
  Optimizer(BoundStatement& statement, Program& program) : statement_(statement), program_(program) {}

  // In optimizer.cc. The program has its slot types.
  void PlanStatement();

  // These are for JoinPlanner.
  [[nodiscard]] ExecutionContext& GetContext() const { return *program_.context; }
  // Replaces the only reference to a CTE by the CTE's query, if that changes no result.
  void InlineCte(Source& source);
  void PushDownCondition(const Expression& condition, Source& source);
  // For a source that is neither a table nor an inner or left join.
  NodePointer PlanSource(Source& source, const JoinRequest& request);
  // In join_planner.cc. `conditions` are joined by AND.
  JoinPlan PlanJoins(std::span<Source> sources, std::vector<Expression> conditions, const JoinRequest& request);

 private:
  Slot AllocateSlot(TypeId type);
  SlotRange AllocateSlots(std::span<const ResultColumn> columns);
  [[nodiscard]] bool CanInline(const Cte& cte) const;
  void FoldQuery(Query& query);
  // In output_hoisting.cc. Makes `query` compute the outputs of the plain subqueries in its FROM where it uses them.
  void HoistOutputs(Query& query, bool is_repeated);
  void HoistSourceOutputs(Source& source, bool is_nullable, Query& reader);

  // The node sets `result`, which is empty if no column is needed.
  NodePointer PlanQuery(Query& query, SlotRange result, bool is_repeated);
  NodePointer PlanCtes(NodePointer child, const Query& query);
  NodePointer PlanSetOperation(Source& source, bool is_repeated);
  NodePointer PlanFullJoin(Source& source, const JoinRequest& request);
  NodePointer PlanGrouping(Query& query, JoinRequest request, bool is_input_repeatable);
  // The node sets `result`, one slot for each aggregate.
  static NodePointer PlanAggregation(NodePointer input, Query& query, SlotRange result, bool is_input_repeatable,
                                     CopyPlanner plan_copy);
  // Returns null unless workers can read the query's rows. `add_root` gets their joins, and the copy of the query.
  [[nodiscard]] CopyPlanner MakeCopyPlanner(const Query& query,
                                            std::function<NodePointer(NodePointer, Query&)> add_root) const;
  // Returns null unless indexes give the rows that hold each min and max.
  NodePointer PlanExtremeRows(const Query& query);
  JoinPlan PlanWindows(JoinPlan input, Query& query, CopyPlanner plan_first_sort);
  // Everything after the windows, except LIMIT.
  NodePointer PlanOutputs(JoinPlan input, Query& query, std::span<const Slot> slots, std::optional<Slot> bound_slot,
                          absl::FunctionRef<NodePointer(NodePointer)> lock_rows);

  BoundStatement& statement_;
  Program& program_;
  // Each nested query can copy the conditions of its reader, and the outputs of its sources.
  size_t copied_node_budget_ = kMaxExpressionNodes;
};

}  // namespace hexad::sql
