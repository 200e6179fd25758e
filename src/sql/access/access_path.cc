#include "sql/access/access_path.h"

#include <algorithm>
#include <tuple>

#include "sql/access/index_matching.h"
#include "sql/catalog/catalog.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// One of the conditions that the filter joins with AND.
struct Conjunct {
  enum class Kind { kOther, kEquality, kLowerBound, kUpperBound, kNotNull };

  const Expression* expression = nullptr;
  // Unless it is kOther, the conjunct compares `operand` with `values`, which are the same for all rows.
  Kind kind = Kind::kOther;
  const Expression* operand = nullptr;
  std::span<const Expression> values;
  bool is_inclusive = false;
  // The only value is an array of the allowed ones.
  bool is_array = false;

  // An array counts as a list.
  [[nodiscard]] size_t GetValueCount() const { return is_array ? 2 : values.size(); }
};

// How one index can serve the statement.
struct Candidate {
  const Index* index = nullptr;
  std::vector<const Conjunct*> equalities;
  const Conjunct* lower_bound = nullptr;
  const Conjunct* upper_bound = nullptr;
  const Conjunct* not_null = nullptr;
  // Whether to scan in reverse for the requested order. Absent if the index cannot provide it.
  std::optional<bool> is_reverse;

  [[nodiscard]] bool Enforces(const Conjunct* conjunct) const {
    return conjunct == lower_bound || conjunct == upper_bound || conjunct == not_null ||
           std::ranges::find(equalities, conjunct) != equalities.end();
  }
};

Conjunct AnalyzeComparison(const Expression& expression) {
  const bool is_operand_left = !IsRowIndependent(expression.operands[0]);
  const Expression& value = expression.operands[is_operand_left ? 1 : 0];
  const auto comparison = static_cast<Comparison>(expression.detail);
  if (!IsRowIndependent(value) || comparison == Comparison::kNotEqual) return {&expression};

  const bool is_less = comparison == Comparison::kLess || comparison == Comparison::kLessOrEqual;
  return {.expression = &expression,
          .kind = comparison == Comparison::kEqual ? Conjunct::Kind::kEquality
                  : is_less == is_operand_left     ? Conjunct::Kind::kUpperBound
                                                   : Conjunct::Kind::kLowerBound,
          .operand = &expression.operands[is_operand_left ? 0 : 1],
          .values = {&value, 1},
          .is_inclusive = comparison == Comparison::kLessOrEqual || comparison == Comparison::kGreaterOrEqual};
}

Conjunct AnalyzeConjunct(const Expression& expression) {
  const std::span<const Expression> operands = expression.operands;
  if (expression.kind == kComparison) return AnalyzeComparison(expression);
  if (expression.kind == kIn && std::ranges::all_of(operands.subspan(1), IsRowIndependent)) {
    return {&expression, Conjunct::Kind::kEquality, operands.data(), operands.subspan(1)};
  }
  const auto is_placeholder = [](const Expression& operand) { return operand.kind == kPlaceholder; };
  if (expression.kind == kAny && IsRowIndependent(operands[1]) && operands[2].kind == kComparison &&
      Comparison{operands[2].detail} == Comparison::kEqual &&
      std::ranges::all_of(operands[2].operands, is_placeholder)) {
    return {&expression, Conjunct::Kind::kEquality, operands.data(), operands.subspan(1, 1), true, /*is_array=*/true};
  }
  if (expression.kind == kNot && operands[0].kind == kIsNull) {
    return {&expression, Conjunct::Kind::kNotNull, operands[0].operands.data()};
  }
  return {&expression};
}

void CollectConjuncts(const Expression& expression, std::vector<Conjunct>& conjuncts) {
  if (expression.kind != kAnd) return conjuncts.push_back(AnalyzeConjunct(expression));
  for (const Expression& operand : expression.operands) CollectConjuncts(operand, conjuncts);
}

// Returns the match with the fewest values, or null.
const Conjunct* FindConjunct(std::span<const Conjunct> conjuncts, Conjunct::Kind kind, const Expression& key) {
  const Conjunct* best = nullptr;
  for (const Conjunct& conjunct : conjuncts) {
    if (conjunct.kind != kind || !IsSameComputation(*conjunct.operand, key)) continue;
    if (best == nullptr || conjunct.GetValueCount() < best->GetValueCount()) best = &conjunct;
  }
  return best;
}

// The index's columns and expressions, as a statement would spell them.
std::vector<Expression> ListKeys(const Table& table, const Index& index, ExecutionContext& context) {
  std::vector<Expression> keys;
  for (size_t position = 0; position < index.columns.size(); ++position) {
    FoldConstants(keys.emplace_back(table.MakeKeyExpression(index, position)), context);
  }
  return keys;
}

// `keys` give the order of an index's entries.
std::optional<bool> FindScanDirection(const Table& table, std::vector<Expression> keys,
                                      std::span<const Conjunct> conjuncts, std::span<const SortKey> order,
                                      const SessionCatalog& catalog) {
  const auto is_fixed = [conjuncts](const Expression& key) {
    const Conjunct* equality = FindConjunct(conjuncts, Conjunct::Kind::kEquality, key);
    return equality != nullptr && equality->GetValueCount() == 1;
  };
  std::erase_if(keys, is_fixed);

  std::optional<bool> is_reverse;
  auto next_key = keys.begin();
  for (const auto& [expression, is_descending, are_nulls_first] : order) {
    if (is_fixed(expression) && !CallsVolatileFunction(expression)) continue;
    if (next_key == keys.end() || !IsSameComputation(expression, *next_key)) return std::nullopt;
    const bool is_not_null = next_key->kind == kColumn && catalog.IsNeverNull(table, table.columns[next_key->detail]);
    ++next_key;
    if (is_reverse.value_or(is_descending) != is_descending) return std::nullopt;
    if (are_nulls_first != is_descending && !is_not_null) return std::nullopt;
    is_reverse = is_descending;
  }
  return is_reverse.value_or(false);
}

Candidate MatchIndex(const Table& table, const Index& index, std::span<const Conjunct> conjuncts,
                     std::span<const SortKey> order, ExecutionContext& context) {
  Candidate candidate{.index = &index, .is_reverse = false};
  std::vector<Expression> keys = ListKeys(table, index, context);
  bool has_list = false;
  for (const Expression& key : keys) {
    const Conjunct* equality = FindConjunct(conjuncts, Conjunct::Kind::kEquality, key);
    // A second list would multiply the number of ranges.
    if (equality == nullptr || (has_list && equality->GetValueCount() > 1)) {
      candidate.lower_bound = FindConjunct(conjuncts, Conjunct::Kind::kLowerBound, key);
      candidate.upper_bound = FindConjunct(conjuncts, Conjunct::Kind::kUpperBound, key);
      candidate.not_null = FindConjunct(conjuncts, Conjunct::Kind::kNotNull, key);
      break;
    }
    has_list |= equality->GetValueCount() > 1;
    candidate.equalities.push_back(equality);
  }
  if (order.empty()) return candidate;
  // Entries with equal index columns are in the order of the primary key.
  std::ranges::move(ListKeys(table, table.primary_key, context), std::back_inserter(keys));
  candidate.is_reverse = FindScanDirection(table, std::move(keys), conjuncts, order, context.catalog);
  return candidate;
}

// Higher is better.
auto ComputeScore(const Candidate& candidate, bool is_limited) {
  const bool is_point_lookup =
      candidate.index->is_unique && candidate.equalities.size() == candidate.index->columns.size();
  const bool stops_early = is_limited && candidate.is_reverse.has_value();
  const bool has_lower_bound = candidate.lower_bound != nullptr;
  const bool has_upper_bound = candidate.upper_bound != nullptr;
  return std::tuple(is_point_lookup, candidate.equalities.size(), has_lower_bound && has_upper_bound, stops_early,
                    has_lower_bound || has_upper_bound, candidate.index->predicate.has_value());
}

std::optional<RangeBound> MakeBound(const Conjunct* conjunct) {
  if (conjunct == nullptr) return std::nullopt;
  return RangeBound{conjunct->values[0], conjunct->is_inclusive};
}

}  // namespace

AccessPath ChooseAccessPath(const Table& table, std::span<const Index> indexes, const std::optional<Expression>& filter,
                            std::span<const SortKey> order, bool is_limited, ExecutionContext& context) {
  std::vector<Conjunct> conjuncts;
  if (filter) CollectConjuncts(*filter, conjuncts);

  // The primary key wins a tie, because an index needs a second lookup for each row.
  Candidate best = MatchIndex(table, table.primary_key, conjuncts, order, context);
  for (const Index& index : indexes) {
    if (index.state != IndexState::kReady || !ImpliesPredicate(filter, table, index, context)) continue;
    Candidate candidate = MatchIndex(table, index, conjuncts, order, context);
    if (ComputeScore(candidate, is_limited) > ComputeScore(best, is_limited)) best = std::move(candidate);
  }

  AccessPath path{
      .index = best.index,
      .has_range = best.lower_bound != nullptr || best.upper_bound != nullptr || best.not_null != nullptr,
      .lower_bound = MakeBound(best.lower_bound),
      .upper_bound = MakeBound(best.upper_bound),
      .is_reverse = best.is_reverse.value_or(false),
      .is_ordered = best.is_reverse.has_value(),
  };
  for (const Conjunct* equality : best.equalities) {
    if (equality->is_array) path.array_position = path.equalities.size();
    path.equalities.emplace_back(equality->values.begin(), equality->values.end());
  }
  Expression residual = MakeExpression(kAnd, {TypeId::kBoolean});
  for (const Conjunct& conjunct : conjuncts) {
    if (!best.Enforces(&conjunct)) residual.operands.push_back(*conjunct.expression);
  }
  if (!residual.operands.empty()) {
    path.residual_filter = std::move(residual.operands.size() == 1 ? residual.operands[0] : residual);
  }
  return path;
}

}  // namespace hexad::sql
