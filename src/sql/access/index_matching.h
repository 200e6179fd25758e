// Compares a statement's expressions with those that define an index.
#pragma once

#include <optional>
#include <span>

#include "sql/catalog/table.h"

namespace hexad::sql {

// Like AreExpressionsEqual, but it ignores the casts and labels that change no value, which a stored expression keeps.
bool IsSameComputation(const Expression& left, const Expression& right);

// Whether `keys` are the index's columns and expressions, in any order.
bool HasSameKeys(const Table& table, const Index& index, std::span<const Expression> keys);

// True if the index has an entry for every row that satisfies `filter`, whose constants have been folded. False may
// also mean that this could not be proved.
bool ImpliesPredicate(const std::optional<Expression>& filter, const Table& table, const Index& index,
                      ExecutionContext& context);

}  // namespace hexad::sql
