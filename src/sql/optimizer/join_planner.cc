// Chooses the order of the sources in a FROM clause, and how each one is read.
#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "sql/limits.h"
#include "sql/optimizer/conditions.h"
#include "sql/optimizer/optimizer.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// These stand in for statistics. Costs are in rows scanned.
constexpr double kTableRows = 100'000;
constexpr double kViewRows = 1000;
constexpr double kQueryRows = 100;
constexpr double kRowsPerKey = 10;
constexpr double kConditionSelectivity = 0.25;
constexpr double kLookupCost = 2;
constexpr double kStoredRowCost = 4;
constexpr double kRepetitions = 1000;
// The share of the rows that a LIMIT reads, if no sort precedes it.
constexpr double kLimitSelectivity = 0.001;
// With more sources, only one is tried as the first.
constexpr size_t kMaxSourcesForSearch = 10;

struct Condition {
  Expression expression;
  SlotSet slots;
  bool has_outer_columns = false;
};

// A source, or the right side of a LEFT JOIN with its ON conditions.
struct Unit {
  Source* source = nullptr;
  SlotSet slots;
  // What must be set before it is opened.
  SlotSet prerequisites;
  bool is_lateral = false;
  std::optional<std::vector<Expression>> left_join_conditions;

  [[nodiscard]] bool IsStoredTable() const {
    return source->kind == Source::Kind::kTable && source->table->generate_rows == nullptr;
  }
};

struct Estimate {
  // Once, and for each Open.
  double setup_cost = 0;
  double cost = 0;
  double row_count = 0;
  bool is_ordered = false;
};

using ConditionList = std::vector<size_t>;

SlotSet ListLateralSlots(const Source& source) {
  SlotSet slots(source.lateral_slots);
  for (const Source& operand : source.operands) slots |= ListLateralSlots(operand);
  return slots;
}

bool DependsOnOuterRow(const AccessPath& path) {
  const auto is_dependent = [](const Expression& value) { return ContainsKind(value, kOuterColumn); };
  return std::ranges::any_of(path.equalities,
                             [&](const auto& values) { return std::ranges::any_of(values, is_dependent); }) ||
         (path.lower_bound && is_dependent(path.lower_bound->value)) ||
         (path.upper_bound && is_dependent(path.upper_bound->value));
}

double EstimateScannedRows(const AccessPath& path) {
  const double range_share = path.lower_bound && path.upper_bound   ? 0.01
                             : path.lower_bound || path.upper_bound ? 0.3
                                                                    : 1;
  if (path.equalities.empty()) return kTableRows * range_share;
  double row_count = path.IsPointLookup() ? 1 : kRowsPerKey;
  for (const std::vector<Expression>& values : path.equalities) row_count *= static_cast<double>(values.size());
  return row_count;
}

double ApplyConditions(double row_count, size_t condition_count) {
  return std::max(row_count * std::pow(kConditionSelectivity, std::min<size_t>(condition_count, 2)), 1.0);
}

class JoinPlanner {
 public:
  JoinPlanner(Optimizer& optimizer, const JoinRequest& request) : optimizer_(optimizer), request_(request) {}

  JoinPlan PlanJoins(std::span<Source> sources, std::vector<Expression> conditions) {
    for (Source& source : sources) AddUnits(source, conditions);
    if (units_.size() > kMaxJoinedSources) {
      throw Error(sql_state::kStatementTooComplex, "a join exceeds the limit of {} tables", kMaxJoinedSources);
    }
    ReduceLeftJoins(conditions);
    PostponeFilteringUnits(conditions);
    InferEqualities(conditions);
    std::vector<Expression> volatile_conditions;
    for (Expression& expression : conditions) {
      if (CallsVolatileFunction(expression)) {
        volatile_conditions.push_back(std::move(expression));
      } else {
        conditions_.push_back(
            {.slots = ListColumnSlots(expression), .has_outer_columns = ContainsKind(expression, kOuterColumn)});
        conditions_.back().expression = std::move(expression);
      }
    }
    JoinPlan plan = BuildJoins(ChooseOrder());
    plan.root = MakeFilter(std::move(plan.root), CombineConjuncts(std::move(volatile_conditions)));
    return plan;
  }

 private:
  // An inner join commutes with the joins around it, and so does the left side of a LEFT JOIN.
  void AddUnits(Source& source, std::vector<Expression>& conditions) {
    if (source.kind != Source::Kind::kJoin || source.join_kind == JoinKind::kFull) return AddUnit(source);
    AddUnits(source.operands[0], conditions);
    if (source.join_kind == JoinKind::kInner) {
      AddUnits(source.operands[1], conditions);
      return AppendConjuncts(std::move(source.condition), conditions);
    }
    AddUnit(source.operands[1]);
    Unit& unit = units_.back();
    if (source.condition) unit.prerequisites |= ListColumnSlots(*source.condition) - unit.slots;
    AppendConjuncts(std::move(source.condition), unit.left_join_conditions.emplace());
  }

  void AddUnit(Source& source) {
    optimizer_.InlineCte(source);
    Unit& unit = units_.emplace_back(Unit{&source, ListSourceSlots(source)});
    unit.prerequisites = ListLateralSlots(source) - unit.slots;
    unit.is_lateral = !unit.prerequisites.IsEmpty();
  }

  // A LEFT JOIN whose unmatched rows WHERE removes is an inner join, whose right side may come first.
  void ReduceLeftJoins(std::vector<Expression>& conditions) {
    for (auto unit = units_.rbegin(); unit != units_.rend(); ++unit) {
      const auto rejects_nulls = [&unit](const Expression& condition) {
        return RejectsNulls(condition, unit->source->slots);
      };
      if (!unit->left_join_conditions || std::ranges::none_of(conditions, rejects_nulls)) continue;
      std::ranges::move(*std::exchange(unit->left_join_conditions, std::nullopt), std::back_inserter(conditions));
      unit->prerequisites = ListLateralSlots(*unit->source);
    }
  }

  // As the outer side, such a unit would have a whole table stored in a hash table.
  void PostponeFilteringUnits(std::span<const Expression> conditions) {
    for (Unit& unit : units_) {
      if (!unit.source->only_filters_rows) continue;
      optimizer_.GetContext().transaction.CheckForInterrupt();
      for (const Expression& condition : conditions) {
        const SlotSet slots = ListColumnSlots(condition);
        if (!(slots & unit.slots).IsEmpty()) unit.prerequisites |= slots - unit.slots;
      }
    }
  }

  // Those that can be evaluated once `unit` is added to `placed_slots`, and not before. The first unit also takes those
  // that could.
  [[nodiscard]] ConditionList ListConditions(const Unit& unit, const SlotSet& placed_slots, bool is_first) const {
    ConditionList list;
    for (size_t index = 0; index < conditions_.size(); ++index) {
      bool reads_unit = false;
      const bool is_covered = std::ranges::all_of(conditions_[index].slots.GetSlots(), [&](Slot slot) {
        const bool is_in_unit = unit.slots.Contains(slot);
        reads_unit |= is_in_unit;
        return is_in_unit || placed_slots.Contains(slot);
      });
      if (is_covered && (reads_unit || is_first)) list.push_back(index);
    }
    return list;
  }

  [[nodiscard]] bool IsLocal(size_t condition, const Unit& unit) const {
    return !conditions_[condition].has_outer_columns && unit.slots.Includes(conditions_[condition].slots);
  }

  [[nodiscard]] std::vector<Expression> CopyConditions(const ConditionList& list) const {
    std::vector<Expression> copies;
    for (const size_t index : list) copies.push_back(conditions_[index].expression);
    return copies;
  }

  // The conditions that depend only on `unit`, and the others.
  [[nodiscard]] std::pair<ConditionList, ConditionList> SplitConditions(const ConditionList& list,
                                                                        const Unit& unit) const {
    std::pair<ConditionList, ConditionList> parts;
    for (const size_t index : list) (IsLocal(index, unit) ? parts.first : parts.second).push_back(index);
    return parts;
  }

  // The first unit gets the request's order, if that is of its own columns.
  [[nodiscard]] ScanSpecification DescribeScan(const Unit& unit, const ConditionList& list, bool is_first) const {
    const Source& source = *unit.source;
    ScanSpecification scan{source.table, source.name, source.slots, source.lock,
                           CombineConjuncts(CopyConditions(list))};
    if (scan.filter) scan.filter = LocalizeExpression(std::move(*scan.filter), source.slots);
    const auto is_own_column = [&source](const SortKey& key) {
      return key.expression.kind == kColumn && source.slots.Contains(key.expression.detail);
    };
    if (!is_first || !unit.IsStoredTable() || !std::ranges::all_of(request_.order, is_own_column)) return scan;
    scan.row_limit_slot = request_.row_limit_slot;
    for (const SortKey& key : request_.order) scan.order.emplace_back(key).expression.detail -= source.slots.first;
    if (!ChoosePath(scan).is_ordered) {
      scan.order.clear();
      scan.row_limit_slot.reset();
    }
    return scan;
  }

  [[nodiscard]] AccessPath ChoosePath(const ScanSpecification& scan) const {
    return ChooseScanPath(*scan.table, scan.filter, scan.order, scan.row_limit_slot.has_value(),
                          optimizer_.GetContext());
  }

  [[nodiscard]] Estimate EstimateUnit(const Unit& unit, const ConditionList& list, bool is_first) const {
    if (unit.left_join_conditions) return {.cost = 2 * kLookupCost, .row_count = 2};
    const Source& source = *unit.source;
    const auto [local_list, dependent_list] = SplitConditions(list, unit);
    Estimate scan{.cost = source.kind == Source::Kind::kTable    ? kViewRows
                          : source.kind == Source::Kind::kValues ? static_cast<double>(source.row_count)
                                                                 : kQueryRows};
    scan.row_count = ApplyConditions(scan.cost, local_list.size());
    if (unit.IsStoredTable()) {
      const ScanSpecification specification = DescribeScan(unit, list, is_first);
      const AccessPath path = ChoosePath(specification);
      const bool is_lookup = DependsOnOuterRow(path);
      const size_t used_count =
          std::min(path.equalities.size() + (path.has_range ? 1 : 0), is_lookup ? list.size() : local_list.size());
      scan = {.cost = kLookupCost + EstimateScannedRows(path), .is_ordered = !specification.order.empty()};
      scan.row_count =
          ApplyConditions(EstimateScannedRows(path), (is_lookup ? list.size() : local_list.size()) - used_count);
      if (is_lookup) return scan;
    }
    if (unit.is_lateral || (is_first && !request_.is_repeated)) return scan;
    const bool has_keys = !FindJoinKeys(CopyConditions(dependent_list), unit.slots, false).build.empty();
    const double match_count =
        has_keys ? std::min(kRowsPerKey * scan.row_count / scan.cost, scan.row_count) : scan.row_count;
    return {.setup_cost = scan.cost + kStoredRowCost * scan.row_count,
            .cost = 1 + match_count,
            .row_count = has_keys ? std::max(match_count, 1.0) : ApplyConditions(match_count, dependent_list.size())};
  }

  const Estimate& GetEstimate(size_t unit, const SlotSet& placed_slots, bool is_first) {
    optimizer_.GetContext().transaction.CheckForInterrupt();
    const ConditionList list = ListConditions(units_[unit], placed_slots, is_first);
    const auto [entry, is_new] = estimates_.try_emplace({unit, is_first, list});
    if (is_new) entry->second = EstimateUnit(units_[unit], list, is_first);
    return entry->second;
  }

  // Appends the cheapest next unit until all are placed. Returns the total cost.
  double CompleteOrder(std::vector<size_t>& order) {
    SlotSet placed_slots = request_.available_slots;
    std::vector<bool> is_placed(units_.size());
    double row_count = request_.is_repeated ? kRepetitions : 1;
    double total_cost = 0;
    for (size_t position = 0; position < units_.size(); ++position) {
      const auto compute_rank = [&](size_t unit) -> double {
        if (is_placed[unit] || !placed_slots.Includes(units_[unit].prerequisites)) return INFINITY;
        const Estimate& estimate = GetEstimate(unit, placed_slots, position == 0);
        return std::min(estimate.setup_cost + row_count * (estimate.cost + kLookupCost * estimate.row_count), 1e300);
      };
      if (position == order.size()) {
        order.push_back(std::ranges::min(std::views::iota(size_t{0}, units_.size()), {}, compute_rank));
      }
      const Estimate& estimate = GetEstimate(order[position], placed_slots, position == 0);
      const bool stops_early = request_.row_limit_slot && estimate.is_ordered;
      const double share = stops_early ? std::max(kLimitSelectivity, 1 / estimate.row_count) : 1;
      total_cost += estimate.setup_cost + row_count * estimate.cost * share;
      row_count = std::min(row_count * estimate.row_count * share, 1e100);
      is_placed[order[position]] = true;
      placed_slots |= units_[order[position]].slots;
    }
    return total_cost;
  }

  std::vector<size_t> ChooseOrder() {
    if (units_.size() <= 1) return std::vector<size_t>(units_.size());
    std::vector<size_t> first_units;
    for (size_t unit = 0; unit < units_.size(); ++unit) {
      if (!units_[unit].left_join_conditions && request_.available_slots.Includes(units_[unit].prerequisites))
        first_units.push_back(unit);
    }
    if (units_.size() > kMaxSourcesForSearch) {
      first_units = {std::ranges::min(first_units, {}, [this](size_t unit) {
        return GetEstimate(unit, request_.available_slots, true).row_count;
      })};
    }
    std::vector<size_t> best_order;
    double best_cost = 0;
    for (const size_t first_unit : first_units) {
      std::vector<size_t> order = {first_unit};
      const double cost = CompleteOrder(order);
      if (best_order.empty() || cost < best_cost) {
        best_order = std::move(order);
        best_cost = cost;
      }
    }
    return best_order;
  }

  JoinPlan BuildJoins(std::span<const size_t> order) {
    if (order.empty()) {
      return {MakeFilter(MakeSingleRow(),
                         CombineConjuncts(CopyConditions(ListConditions({}, request_.available_slots, true))))};
    }
    JoinPlan plan;
    SlotSet placed_slots = request_.available_slots;
    for (const size_t index : order) {
      Unit& unit = units_[index];
      const bool is_first = plan.root == nullptr;
      const ConditionList list = ListConditions(unit, placed_slots, is_first);
      const JoinRequest inner_request{placed_slots, !is_first || request_.is_repeated, request_.can_read_ahead};
      if (unit.left_join_conditions) {
        NodePointer inner =
            optimizer_.PlanJoins({unit.source, 1}, std::move(*unit.left_join_conditions), inner_request).root;
        plan.root =
            MakeFilter(MakeJoin(std::move(plan.root), std::move(inner), JoinKind::kLeft, request_.can_read_ahead),
                       CombineConjuncts(CopyConditions(list)));
      } else {
        JoinPlan inner = unit.source->kind == Source::Kind::kTable
                             ? BuildTableAccess(unit, list, is_first)
                             : JoinPlan{BuildSourceAccess(unit, list, inner_request)};
        if (is_first) {
          plan = std::move(inner);
        } else {
          plan.root = MakeJoin(std::move(plan.root), std::move(inner.root), JoinKind::kInner, request_.can_read_ahead);
        }
      }
      placed_slots |= unit.slots;
    }
    return plan;
  }

  JoinPlan BuildTableAccess(const Unit& unit, const ConditionList& list, bool is_first) {
    ScanSpecification direct = DescribeScan(unit, list, is_first);
    const bool is_ordered = !direct.order.empty();
    if (is_first && !request_.is_repeated) return {MakeScan(std::move(direct)), is_ordered};
    if (DependsOnOuterRow(ChoosePath(direct))) {
      JoinKeys keys = FindJoinKeys(CopyConditions(list), unit.slots, /*needs_bare_columns=*/true);
      const auto is_dependent = [](const Expression& key) {
        return ContainsKind(key, kColumn) || ContainsKind(key, kOuterColumn);
      };
      const AccessPath path = ChoosePath(direct);
      // The hash table has no order and no ranges, so it replaces only a lookup by equal keys.
      if (is_ordered || direct.row_limit_slot || path.lower_bound || path.upper_bound ||
          keys.build.size() < path.equalities.size() || std::ranges::none_of(keys.probe, is_dependent) ||
          unit.source->lock) {
        return {MakeScan(std::move(direct)), is_ordered};
      }
      return {MakeHashLookup(MakeScan(DescribeScan(unit, {}, false)), std::move(keys), MakeScan(std::move(direct)),
                             /*is_optional=*/true)};
    }
    const auto [local_list, dependent_list] = SplitConditions(list, unit);
    JoinKeys keys = FindJoinKeys(CopyConditions(dependent_list), unit.slots, /*needs_bare_columns=*/false);
    if (keys.build.empty() && direct.row_limit_slot) return {MakeScan(std::move(direct)), is_ordered};
    // Without keys, scanning the table again costs no more than the stored rows do, up to a constant factor.
    // But a scan beside them evaluates the conditions for the same rows again.
    const bool can_scan_again = unit.IsStoredTable() && std::ranges::all_of(list, [this](size_t index) {
                                  return CanEvaluateRepeatedly(conditions_[index].expression);
                                });
    const bool is_optional = keys.build.empty() && can_scan_again;
    NodePointer first_pass = can_scan_again ? MakeScan(DescribeScan(unit, list, false)) : nullptr;
    return {MakeHashLookup(MakeScan(DescribeScan(unit, local_list, false)), std::move(keys), std::move(first_pass),
                           is_optional)};
  }

  NodePointer BuildSourceAccess(const Unit& unit, const ConditionList& list, JoinRequest request) {
    auto [local_list, dependent_list] = SplitConditions(list, unit);
    for (const size_t index : local_list) optimizer_.PushDownCondition(conditions_[index].expression, *unit.source);
    const bool is_stored =
        request.is_repeated && !unit.is_lateral && !(unit.source->is_self_reference && dependent_list.empty());
    request.is_repeated = request_.is_repeated || unit.is_lateral;
    NodePointer rows = optimizer_.PlanSource(*unit.source, request);
    JoinKeys keys = FindJoinKeys(CopyConditions(dependent_list), unit.slots, /*needs_bare_columns=*/false);
    // The first source of a subquery is read lazily, unless it can be looked up.
    if (!is_stored || (keys.build.empty() && request.available_slots.IsEmpty() && units_.size() == 1)) {
      return MakeFilter(std::move(rows), CombineConjuncts(CopyConditions(list)));
    }
    return MakeHashLookup(MakeFilter(std::move(rows), CombineConjuncts(CopyConditions(local_list))), std::move(keys),
                          nullptr, /*is_optional=*/false);
  }

  Optimizer& optimizer_;
  const JoinRequest& request_;
  std::vector<Unit> units_;
  std::vector<Condition> conditions_;
  std::map<std::tuple<size_t, bool, ConditionList>, Estimate> estimates_;
};

}  // namespace

JoinPlan Optimizer::PlanJoins(std::span<Source> sources, std::vector<Expression> conditions,
                              const JoinRequest& request) {
  program_.stack_guard.CheckDepth();
  return JoinPlanner(*this, request).PlanJoins(sources, std::move(conditions));
}

}  // namespace hexad::sql
