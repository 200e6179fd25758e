// Chooses the index and the key ranges through which a statement reads its table. The choice is by rule, without
// statistics, and does not depend on parameter values.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/table.h"

namespace hexad::sql {

struct RangeBound {
  Expression value;
  bool is_inclusive = false;
};

struct AccessPath {
  // The table's primary_key, also if that has no columns, or one of its indexes.
  const Index* index = nullptr;
  // The allowed values of each leading column. At most one column has several.
  std::vector<std::vector<Expression>> equalities;
  // Set if the values of that one are the elements of its only expression, which is an array.
  std::optional<size_t> array_position;
  // Whether the next column is restricted to values that are not NULL and lie between the bounds.
  bool has_range = false;
  std::optional<RangeBound> lower_bound;
  std::optional<RangeBound> upper_bound;
  bool is_reverse = false;
  // The rows come in the requested order.
  bool is_ordered = false;
  // The part of the filter that the above does not enforce.
  std::optional<Expression> residual_filter;

  // Whether each combination of `equalities` is a whole key.
  [[nodiscard]] bool IsPointLookup() const { return index->is_unique && equalities.size() == index->columns.size(); }
};

// `is_limited` says that the statement may stop after a few rows, which makes `order` worth more.
// The candidates are the primary key and `indexes`, which are part of `table.indexes`.
AccessPath ChooseAccessPath(const Table& table, std::span<const Index> indexes, const std::optional<Expression>& filter,
                            std::span<const SortKey> order, bool is_limited, ExecutionContext& context);

}  // namespace hexad::sql
