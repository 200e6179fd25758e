// Functions on enum types. All but the range with two arguments use only their argument's type.
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/enum_type.h"

namespace hexad::sql {
namespace {

const EnumType& GetDefinition(const Arguments& arguments) {
  return GetResolver(arguments.context.GetValueContext()).GetEnumType(arguments.GetType(0));
}

template <bool IsFirst>
Value GetOutermostLabel(const Arguments& arguments) {
  const EnumType& type = GetDefinition(arguments);
  if (type.labels.empty())
    throw Error(sql_state::kObjectNotInPrerequisiteState, "enum {} contains no values", type.name);
  return (IsFirst ? type.labels.front() : type.labels.back()).sort_key;
}

Value ListLabels(const Arguments& arguments) {
  const auto has_bound = [&](size_t index) { return arguments.GetCount() == 2 && !IsNull(arguments[index]); };
  std::string array;
  for (const EnumLabel& label : GetDefinition(arguments).labels) {
    if ((has_bound(0) && label.sort_key < arguments.GetText(0)) ||
        (has_bound(1) && label.sort_key > arguments.GetText(1)))
      continue;
    AppendArrayElement(arguments.GetType(0), label.sort_key, array);
  }
  return array;
}

}  // namespace

void AddEnumFunctions(FunctionList& list) {
  using enum Volatility;
  list.push_back({"enum_first", {kAnyEnum}, kAnyEnum, GetOutermostLabel<true>, kStable, /*is_strict=*/false});
  list.push_back({"enum_last", {kAnyEnum}, kAnyEnum, GetOutermostLabel<false>, kStable, /*is_strict=*/false});
  list.push_back({"enum_range", {kAnyEnum}, kAnyArray, ListLabels, kStable, /*is_strict=*/false});
  list.push_back({"enum_range", {kAnyEnum, kAnyEnum}, kAnyArray, ListLabels, kStable, /*is_strict=*/false});
}

}  // namespace hexad::sql
