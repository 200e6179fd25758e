#include "sql/expression/scope.h"

#include <algorithm>

#include "sql/parser/syntax.h"

namespace hexad::sql {
namespace {

constexpr char kAmbiguousAlias[] = "42P09";

}  // namespace

const ScopeEntry* Scope::FindEntry(std::string_view name) const {
  const std::span<const ScopeEntry> visible_entries = GetVisibleEntries();
  const auto entry = std::ranges::find(visible_entries, name, &ScopeEntry::name);
  if (entry == visible_entries.end()) return nullptr;
  // A LATERAL item in a join with an alias sees the names both inside and outside that join.
  if (!name.empty() && first_conflicting_entry > 0 &&
      std::ranges::count(visible_entries, name, &ScopeEntry::name) > 1) {
    throw Error(kAmbiguousAlias, R"(table reference "{}" is ambiguous)", name);
  }
  return &*entry;
}

std::optional<Expression> Scope::FindColumn(std::string_view qualifier, std::string_view name) const {
  std::optional<Expression> result;
  if (!qualifier.empty() && FindEntry(qualifier) == nullptr) return result;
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
