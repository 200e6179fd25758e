// The names that an expression can refer to, at one level of a query.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "sql/catalog/table.h"

namespace hexad::sql {

struct Query;

struct ScopeEntry {
  // Gives the names and types of the columns. For anything but a stored table or a system view it has nothing else.
  const Table* table = nullptr;
  // Empty for a join without an alias.
  std::string_view name;
  // The columns follow each other from here.
  Slot first_slot = 0;
  // Replaces the slots, for a join with USING or an alias.
  std::vector<Expression> values;
  // False if such a join lists them. They can then only be named with `name`.
  bool are_columns_visible = true;
  // The stored table or system view, whose columns `table` may have renamed.
  const Table* source = nullptr;
  // A schema cannot qualify an alias.
  bool has_alias = false;

  [[nodiscard]] Expression GetValue(size_t column) const {
    if (!values.empty()) return values[column];
    return MakeExpression(ExpressionKind::kColumn, table->columns[column].type, first_slot + column);
  }
};

// The values that a subquery takes from the row of its enclosing expression.
struct Captures {
  std::vector<Expression> operands;
  // One for each operand.
  std::vector<Slot> slots;
};

// What the clause that is being bound may call, besides scalar functions.
struct ClauseRules {
  // Aggregate calls are appended here, or are errors while it is null.
  std::vector<Aggregate>* aggregates = nullptr;
  bool allows_windows = false;
  bool allows_set_functions = false;
};

struct Scope {
  Scope* parent = nullptr;
  // Set for the outermost level of a subquery in an expression.
  Captures* captures = nullptr;
  // Null outside a SELECT.
  Query* query = nullptr;
  std::vector<ScopeEntry> entries;
  // Earlier entries are hidden: from ON, or from a subquery in FROM without LATERAL.
  size_t first_visible_entry = 0;
  // Earlier entries may have the name of a new one, which the alias of its join will hide.
  size_t first_conflicting_entry = 0;
  // The slots of this level that subqueries in its FROM have referred to.
  std::vector<Slot> lateral_slots;
  ClauseRules rules;
  // Equal aggregate calls are computed once. If their argument is volatile, that holds only while this is set.
  bool shares_volatile_aggregates = false;
  // Set for a subquery in FROM that only returns its rows. There are no composite values, so an output that is a row
  // becomes one hidden column for each field.
  bool allows_row_outputs = false;

  [[nodiscard]] std::span<const ScopeEntry> GetVisibleEntries() const {
    return std::span(entries).subspan(first_visible_entry);
  }
  // These search this level alone. The first returns null if there is no such entry.
  [[nodiscard]] const ScopeEntry* FindEntry(std::string_view name) const;
  // `qualifier` may be empty. Throws 42702 if several columns match.
  [[nodiscard]] std::optional<Expression> FindColumn(std::string_view qualifier, std::string_view name) const;
};

}  // namespace hexad::sql
