// What the statements share to make the requests of engine::SpeculativeReader.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "engine/error.h"
#include "runtime/probe.h"
#include "sql/catalog/table.h"

namespace hexad::sql {

// How well a value is known before its statement runs.
enum class Certainty : uint8_t {
  kUnknown,
  // Such as now() in a transaction that has not begun. A key with it is likely to be in the same leaf.
  kApproximate,
  kExact,
};

// Evaluates `expression` into `value`, unless that could have an effect.
inline Certainty PredictValue(const Expression& expression, std::span<const Value> row, ExecutionContext& context,
                              Value& value) {
  const bool has_function = ContainsKind(expression, ExpressionKind::kFunction);
  if (has_function && CallsVolatileFunction(expression)) {
    value = Value();
    return Certainty::kUnknown;
  }
  value = EvaluateExpression(expression, row, context);
  return has_function && context.speculative_reader.IsLookahead() ? Certainty::kApproximate : Certainty::kExact;
}

inline Certainty GetKeyCertainty(const Index& index, std::span<const Certainty> certainties) {
  if (!index.IsPlain()) return certainties.empty() ? Certainty::kExact : std::ranges::min(certainties);
  Certainty certainty = index.columns.empty() ? Certainty::kUnknown : Certainty::kExact;
  for (const size_t column : index.columns) certainty = std::min(certainty, certainties[column]);
  return certainty;
}

// How many rows one round of reads should be for, if each changes its entries in `index_count` indexes.
inline size_t GetMaxRequestedRowCount(const ExecutionContext& context, size_t index_count) {
  // An index entry and a row, and an old and a new entry in each index.
  return std::max<size_t>(context.speculative_reader.GetMaxKeyCount() / (2 + 2 * index_count), 1);
}

// Runs `make_requests` with no effect on the statement. It may compute with stale values, so its errors mean nothing.
template <typename Function>
void Speculate(ExecutionContext& context, const Function& make_requests) {
  const size_t expression_bytes = context.expression_bytes;
  const bool was_speculating = std::exchange(context.is_speculating, true);
  try {
    make_requests();
  } catch (const engine::Error&) {
    RecordProbe("sql.speculation_failed");
  }
  context.expression_bytes = expression_bytes;
  context.is_speculating = was_speculating;
}

// For a statement that is executing, between rows. Suspends.
template <typename Function>
void LoadRequestedPages(ExecutionContext& context, const Function& make_requests) {
  context.speculative_reader.LoadPages([&] { Speculate(context, make_requests); },
                                       engine::SpeculativeReader::Wait::kExceptForWrites);
}

}  // namespace hexad::sql
