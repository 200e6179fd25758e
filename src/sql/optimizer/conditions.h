// The analysis of the conditions that WHERE and ON join with AND.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/executor/nodes.h"

namespace hexad::sql {

void AppendConjuncts(std::optional<Expression> filter, std::vector<Expression>& conditions);
// Returns std::nullopt for none. The conditions that cannot fail come first.
std::optional<Expression> CombineConjuncts(std::vector<Expression> conditions);

// The slots of its own query that `expression` reads.
SlotSet ListColumnSlots(const Expression& expression);
// Of a source and of all its operands.
SlotSet ListSourceSlots(const Source& source);

// For a scan of the table in `slots`: makes those its columns, and the other slots outer columns.
Expression LocalizeExpression(Expression expression, SlotRange slots);

// Sorts `conditions` into the equalities that a hash table of the rows in `slots` can serve, and the rest. If
// `needs_bare_columns`, no expression is evaluated on a stored row that is not looked up.
JoinKeys FindJoinKeys(std::vector<Expression> conditions, const SlotSet& slots, bool needs_bare_columns);

// For a = b and a = 5, appends b = 5.
void InferEqualities(std::vector<Expression>& conditions);

// Whether a copy of `definition` may replace a reference to it: it is small, and has no side effect.
bool CanSubstitute(const Expression& definition);
// Replaces each node for which `find_definition` returns an expression. Returns std::nullopt unless CanSubstitute
// allows them all, and the result is neither too large nor too deep.
std::optional<Expression> SubstituteDefinitions(
    Expression condition, absl::FunctionRef<const Expression*(const Expression&)> find_definition);
// Subtracts the nodes of `copy` from `node_budget`, unless they exceed it.
bool TryChargeNodes(const Expression& copy, size_t& node_budget);

// Adds a copy of `condition`, which reads only the slots of `source`, to the queries of that source where it changes no
// other row. Each copy is charged to `node_budget`.
void PushDownCondition(const Expression& condition, Source& source, size_t& node_budget);

// As PostgreSQL does, moves the conditions of HAVING that need no group to WHERE.
void MoveHavingConditionsToFilter(Query& query);

// Whether `condition` cannot be true if all of `slots` are NULL.
bool RejectsNulls(const Expression& condition, SlotRange slots);

}  // namespace hexad::sql
