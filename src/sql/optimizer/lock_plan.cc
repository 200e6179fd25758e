#include "sql/optimizer/lock_plan.h"

#include <algorithm>

#include "sql/optimizer/conditions.h"

namespace hexad::sql {
namespace {

// PostgreSQL merges such a subquery into its parent, and so evaluates it again. Any other keeps its row.
bool IsSimpleSubquery(const Query& query) {
  return query.ctes.empty() && !query.is_grouped && query.windows.empty() && query.set_functions.empty() &&
         query.distinct_outputs.empty() && query.order.empty() && !query.locks_rows && !query.offset && !query.limit &&
         std::ranges::none_of(query.outputs, CallsVolatileFunction);
}

bool IsLateral(const Source& source) {
  return !source.lateral_slots.empty() || std::ranges::any_of(source.operands, IsLateral);
}

// Whether `source` computes at most one row from expressions alone.
bool IsComputedRow(const Source& source) {
  if (source.kind == Source::Kind::kValues) return source.row_count == 1;
  return source.kind == Source::Kind::kQuery && IsSimpleSubquery(*source.queries[0]) &&
         std::ranges::all_of(source.queries[0]->sources, IsComputedRow);
}

class LockPlanner {
 public:
  explicit LockPlanner(absl::FunctionRef<Slot()> allocate_boolean_slot)
      : allocate_boolean_slot_(allocate_boolean_slot) {}

  LockPlan PlanLocks(Query& query) {
    Recheck recheck = PlanQuery(query, {});
    return {std::move(tables_), std::move(recheck)};
  }

 private:
  struct Scope {
    // Within a LATERAL subquery, every source may read the locked rows.
    bool is_in_subquery = false;
    // A LEFT JOIN may have found no row of the source, and then must not get one.
    bool may_be_absent = false;
  };

  Recheck PlanQuery(Query& query, Scope scope) {
    Recheck recheck{.condition = query.filter};
    for (Source& source : query.sources) AddSource(source, scope, recheck.inputs);
    return recheck;
  }

  void AddSource(Source& source, Scope scope, std::vector<Recheck>& rechecks) {
    if (source.lock) tables_.push_back({source.table, source.slots, *source.lock});
    if (source.kind == Source::Kind::kJoin) return AddJoin(source, scope, rechecks);
    if (!scope.is_in_subquery && !IsLateral(source)) return;
    if (source.kind == Source::Kind::kValues && source.row_count == 1 &&
        std::ranges::none_of(source.values, CallsVolatileFunction)) {
      AddOutputs(source.slots, source.values, rechecks.emplace_back());
    } else if (source.kind == Source::Kind::kQuery && IsSimpleSubquery(*source.queries[0])) {
      Query& query = *source.queries[0];
      Recheck& recheck = rechecks.emplace_back(PlanQuery(query, {.is_in_subquery = true}));
      if (scope.may_be_absent) recheck.presence_slot = source.presence_slot = allocate_boolean_slot_();
      AddOutputs(source.slots, query.outputs, recheck);
    }
  }

  // No locked table is on a nullable side, so only a LATERAL source changes within one.
  void AddJoin(Source& join, Scope scope, std::vector<Recheck>& rechecks) {
    if (join.join_kind == JoinKind::kFull) return;
    AddSource(join.operands[0], scope, rechecks);
    Source& right = join.operands[1];
    Recheck recheck{.condition = join.condition};
    if (join.join_kind == JoinKind::kInner) {
      AddSource(right, scope, rechecks);
    } else {
      recheck.nullable_slots = ListSourceSlots(right);
      scope.may_be_absent |= !IsComputedRow(right);
      if (scope.is_in_subquery || IsLateral(right)) AddSource(right, scope, recheck.inputs);
    }
    rechecks.push_back(std::move(recheck));
  }

  static void AddOutputs(SlotRange slots, std::span<const Expression> values, Recheck& recheck) {
    for (size_t index = 0; index < slots.count; ++index) recheck.outputs.push_back({slots[index], values[index]});
  }

  absl::FunctionRef<Slot()> allocate_boolean_slot_;
  std::vector<LockedTable> tables_;
};

}  // namespace

LockPlan PlanLocks(Query& query, absl::FunctionRef<Slot()> allocate_boolean_slot) {
  return query.locks_rows ? LockPlanner(allocate_boolean_slot).PlanLocks(query) : LockPlan();
}

}  // namespace hexad::sql
