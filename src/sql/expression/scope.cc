#include "sql/expression/scope.h"

#include <algorithm>

#include "sql/parser/syntax.h"

namespace hexad::sql {

const ScopeEntry* Scope::FindEntry(std::string_view name) const {
  const std::span<const ScopeEntry> visible_entries = GetVisibleEntries();
  const auto entry = std::ranges::find(visible_entries, name, &ScopeEntry::name);
  return entry == visible_entries.end() ? nullptr : &*entry;
}

std::optional<Expression> Scope::FindColumn(std::string_view qualifier, std::string_view name) const {
  std::optional<Expression> result;
  for (const ScopeEntry& entry : GetVisibleEntries()) {
    if (qualifier.empty() ? !entry.are_columns_visible : qualifier != entry.name) continue;
    for (size_t column = 0; column < entry.table->columns.size(); ++column) {
      if (entry.table->columns[column].name != name) continue;
      if (result) throw Error(sql_state::kAmbiguousColumn, R"(column reference "{}" is ambiguous)", name);
      result = entry.GetValue(column);
    }
  }
  return result;
}

}  // namespace hexad::sql
