#include "sql/optimizer/parallel_plans.h"

#include <algorithm>

#include "sql/functions/registry.h"

namespace hexad::sql {
namespace {

using enum ExpressionKind;

bool IsTimePoint(const Expression& value) {
  return value.type.id == TypeId::kTimestampTz || value.type.id == TypeId::kTimestamp || value.type.id == TypeId::kDate;
}

bool IsAbsentOrSafe(const std::optional<Expression>& expression) { return !expression || IsParallelSafe(*expression); }

// Returns false if the source cannot be read in parallel.
bool CopySource(const Source& source, Source& copy) {
  const bool is_stored_table = source.kind == Source::Kind::kTable && source.table->generate_rows == nullptr;
  if ((!is_stored_table && source.kind != Source::Kind::kJoin) || source.lock || !IsAbsentOrSafe(source.condition))
    return false;
  copy = {.kind = source.kind,
          .slots = source.slots,
          .name = source.name,
          .table = source.table,
          .join_kind = source.join_kind,
          .condition = source.condition};
  return std::ranges::all_of(
      source.operands, [&copy](const Source& operand) { return CopySource(operand, copy.operands.emplace_back()); });
}

}  // namespace

bool IsParallelSafe(const Expression& expression) {
  if (expression.kind == kSubquery || expression.kind == kOuterColumn) return false;
  // These may convert a value to or from text, for which some types read the catalog.
  if (expression.kind == kFunction || expression.kind == kCast || expression.kind == kConcatenation) {
    const auto needs_catalog = [](const Expression& value) { return NeedsResolver(value.type.id); };
    if (needs_catalog(expression) || std::ranges::any_of(expression.operands, needs_catalog)) return false;
  }
  if (expression.kind == kFunction) {
    // A stable function on time points reads only the time zone or the transaction's start time.
    const Volatility volatility = GetFunction(expression.detail).volatility;
    const bool uses_time = IsTimePoint(expression) || std::ranges::any_of(expression.operands, IsTimePoint);
    if (volatility > (uses_time ? Volatility::kStable : Volatility::kImmutable)) return false;
  }
  return std::ranges::all_of(expression.operands, IsParallelSafe);
}

std::unique_ptr<Query> CopyParallelClauses(const Query& query) {
  const auto is_safe = [](const Aggregate& aggregate) {
    return !aggregate.is_distinct && aggregate.order.empty() &&
           std::ranges::all_of(aggregate.call.operands, IsParallelSafe) && IsAbsentOrSafe(aggregate.filter);
  };
  if (!IsAbsentOrSafe(query.filter) || !std::ranges::all_of(query.group_keys, IsParallelSafe) ||
      !std::ranges::all_of(query.aggregates, is_safe))
    return nullptr;
  auto copy = std::make_unique<Query>(Query{.filter = query.filter,
                                            .group_keys = query.group_keys,
                                            .group_key_slots = query.group_key_slots,
                                            .aggregates = query.aggregates});
  for (const Source& source : query.sources) {
    if (!CopySource(source, copy->sources.emplace_back())) return nullptr;
  }
  return copy;
}

}  // namespace hexad::sql
