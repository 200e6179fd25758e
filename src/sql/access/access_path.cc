#include "sql/access/access_path.h"

#include <algorithm>
#include <tuple>

namespace hexad::sql {
namespace {

using enum ExpressionKind;

// One of the conditions that the filter joins with AND.
struct Conjunct {
  enum class Kind { kOther, kEquality, kLowerBound, kUpperBound, kNotNull };

  const Expression* expression = nullptr;
  // Unless it is kOther, the conjunct compares `column` with `values`, which are the same for all rows.
  Kind kind = Kind::kOther;
  size_t column = 0;
  std::span<const Expression> values;
  bool is_inclusive = false;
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
  const bool is_column_left = expression.operands[0].kind == kColumn;
  const Expression& column = expression.operands[is_column_left ? 0 : 1];
  const Expression& value = expression.operands[is_column_left ? 1 : 0];
  const auto comparison = static_cast<Comparison>(expression.detail);
  if (column.kind != kColumn || !IsRowIndependent(value) || comparison == Comparison::kNotEqual) return {&expression};

  const bool is_less = comparison == Comparison::kLess || comparison == Comparison::kLessOrEqual;
  return {.expression = &expression,
          .kind = comparison == Comparison::kEqual ? Conjunct::Kind::kEquality
                  : is_less == is_column_left      ? Conjunct::Kind::kUpperBound
                                                   : Conjunct::Kind::kLowerBound,
          .column = static_cast<size_t>(column.detail),
          .values = {&value, 1},
          .is_inclusive = comparison == Comparison::kLessOrEqual || comparison == Comparison::kGreaterOrEqual};
}

Conjunct AnalyzeConjunct(const Expression& expression) {
  const std::span<const Expression> operands = expression.operands;
  if (expression.kind == kComparison) return AnalyzeComparison(expression);
  if (expression.kind == kIn && operands[0].kind == kColumn &&
      std::ranges::all_of(operands.subspan(1), IsRowIndependent)) {
    return {&expression, Conjunct::Kind::kEquality, static_cast<size_t>(operands[0].detail), operands.subspan(1)};
  }
  if (expression.kind == kNot && operands[0].kind == kIsNull && operands[0].operands[0].kind == kColumn) {
    return {&expression, Conjunct::Kind::kNotNull, static_cast<size_t>(operands[0].operands[0].detail)};
  }
  return {&expression};
}

void CollectConjuncts(const Expression& expression, std::vector<Conjunct>& conjuncts) {
  if (expression.kind != kAnd) return conjuncts.push_back(AnalyzeConjunct(expression));
  for (const Expression& operand : expression.operands) CollectConjuncts(operand, conjuncts);
}

// Returns the match with the fewest values, or null.
const Conjunct* FindConjunct(std::span<const Conjunct> conjuncts, Conjunct::Kind kind, size_t column) {
  const Conjunct* best = nullptr;
  for (const Conjunct& conjunct : conjuncts) {
    if (conjunct.kind != kind || conjunct.column != column) continue;
    if (best == nullptr || conjunct.values.size() < best->values.size()) best = &conjunct;
  }
  return best;
}

std::optional<bool> FindScanDirection(const Table& table, const Index& index, std::span<const Conjunct> conjuncts,
                                      std::span<const SortKey> order) {
  if (order.empty()) return false;
  const auto is_fixed = [conjuncts](size_t column) {
    const Conjunct* equality = FindConjunct(conjuncts, Conjunct::Kind::kEquality, column);
    return equality != nullptr && equality->values.size() == 1;
  };
  // Entries with equal index columns are in the order of the primary key.
  std::vector<size_t> columns = index.columns;
  columns.insert(columns.end(), table.primary_key.columns.begin(), table.primary_key.columns.end());
  std::erase_if(columns, is_fixed);

  std::optional<bool> is_reverse;
  auto next_column = columns.begin();
  for (const SortKey& key : order) {
    if (key.expression.kind != kColumn) return std::nullopt;
    const size_t column = key.expression.detail;
    if (is_fixed(column)) continue;
    if (next_column == columns.end() || *next_column != column) return std::nullopt;
    ++next_column;
    if (is_reverse.value_or(key.is_descending) != key.is_descending) return std::nullopt;
    if (key.are_nulls_first != key.is_descending && !table.columns[column].is_not_null) return std::nullopt;
    is_reverse = key.is_descending;
  }
  return is_reverse.value_or(false);
}

Candidate MatchIndex(const Table& table, const Index& index, std::span<const Conjunct> conjuncts,
                     std::span<const SortKey> order) {
  Candidate candidate{.index = &index, .is_reverse = FindScanDirection(table, index, conjuncts, order)};
  bool has_list = false;
  for (const size_t column : index.columns) {
    const Conjunct* equality = FindConjunct(conjuncts, Conjunct::Kind::kEquality, column);
    // A second list would multiply the number of ranges.
    if (equality == nullptr || (has_list && equality->values.size() > 1)) {
      candidate.lower_bound = FindConjunct(conjuncts, Conjunct::Kind::kLowerBound, column);
      candidate.upper_bound = FindConjunct(conjuncts, Conjunct::Kind::kUpperBound, column);
      candidate.not_null = FindConjunct(conjuncts, Conjunct::Kind::kNotNull, column);
      break;
    }
    has_list |= equality->values.size() > 1;
    candidate.equalities.push_back(equality);
  }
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
                    has_lower_bound || has_upper_bound);
}

std::optional<RangeBound> MakeBound(const Conjunct* conjunct) {
  if (conjunct == nullptr) return std::nullopt;
  return RangeBound{conjunct->values[0], conjunct->is_inclusive};
}

}  // namespace

AccessPath ChooseAccessPath(const Table& table, std::span<const Index> indexes, const std::optional<Expression>& filter,
                            std::span<const SortKey> order, bool is_limited) {
  std::vector<Conjunct> conjuncts;
  if (filter) CollectConjuncts(*filter, conjuncts);

  // The primary key wins a tie, because an index needs a second lookup for each row.
  Candidate best = MatchIndex(table, table.primary_key, conjuncts, order);
  for (const Index& index : indexes) {
    Candidate candidate = MatchIndex(table, index, conjuncts, order);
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
