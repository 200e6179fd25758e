// Chooses among the functions of one name, by the steps of "Type Conversion" in PostgreSQL's manual.
#include <algorithm>

#include "sql/expression/coercion.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

using enum TypeId;
using Types = std::span<const TypeId>;

bool IsPreferred(TypeId type) {
  return type == kText || type == kFloat8 || type == kTimestampTz || type == kBoolean || type == kInterval ||
         type == kOid;
}

bool IsPolymorphic(TypeId type) { return type == kAnyElement || type == kAnyEnum || type == kAnyArray; }

TypeId GetDeclaredType(const Function& function, size_t position) {
  return function.argument_types[std::min(position, function.argument_types.size() - 1)];
}

// The type that kAnyElement stands for: kUnknown if no argument tells, and std::nullopt if they disagree.
std::optional<TypeId> UnifyElementTypes(const Function& function, Types types) {
  const bool has_array_argument = std::ranges::count(function.argument_types, kAnyArray) > 0;
  std::optional<TypeId> element_type = kUnknown;
  for (size_t position = 0; position < types.size() && element_type; ++position) {
    const TypeId declared_type = GetDeclaredType(function, position);
    const TypeId type = types[position];
    if (declared_type == kAnyEnum && !IsEnum(type) && (type != kUnknown || std::ranges::none_of(types, IsEnum)))
      return std::nullopt;
    if (type == kUnknown || !IsPolymorphic(declared_type)) continue;
    // There are no arrays of arrays.
    if (declared_type == kAnyArray ? !IsArray(type) : IsArray(type) && has_array_argument) return std::nullopt;
    element_type = FindCommonType(*element_type, declared_type == kAnyArray ? GetElementType(type) : type);
  }
  return element_type;
}

// Returns std::nullopt unless implicit casts make the arguments fit.
std::optional<Overload> MatchSignature(int32_t index, Types types) {
  const Function& function = GetFunction(index);
  const size_t declared_count = function.argument_types.size();
  if (function.is_variadic ? types.size() < declared_count : types.size() != declared_count) return std::nullopt;
  const std::optional<TypeId> element_type = UnifyElementTypes(function, types);
  if (!element_type) return std::nullopt;
  const auto substitute = [&](TypeId declared_type, TypeId actual_type) {
    if (declared_type == kAnyType) return actual_type == kUnknown ? kText : actual_type;
    if (!IsPolymorphic(declared_type)) return declared_type;
    const TypeId type = *element_type == kUnknown ? kText : *element_type;
    if (declared_type != kAnyArray) return type;
    // A vector keeps its own type, whose subscripts start at 0.
    return IsArray(actual_type) && GetElementType(actual_type) == type ? actual_type : GetArrayType(type);
  };
  const CastContext cast_context = function.uses_assignment_casts ? CastContext::kAssignment : CastContext::kImplicit;
  Overload overload{.index = index, .result_type = substitute(function.result_type, kUnknown)};
  for (size_t position = 0; position < types.size(); ++position) {
    const TypeId type = substitute(GetDeclaredType(function, position), types[position]);
    if (types[position] != kUnknown && !CanCast(types[position], type, cast_context)) return std::nullopt;
    overload.argument_types.push_back(type);
  }
  return overload;
}

// Keeps the candidates that have the most positions for which `matches(declared_type, position)` holds.
template <typename Predicate>
void KeepBestCandidates(std::vector<Overload>& candidates, size_t argument_count, Predicate matches) {
  const auto count_matches = [&](const Overload& candidate) {
    size_t match_count = 0;
    for (size_t position = 0; position < argument_count; ++position) {
      match_count += matches(GetDeclaredType(GetFunction(candidate.index), position), position) ? 1 : 0;
    }
    return match_count;
  };
  size_t best_count = 0;
  for (const Overload& candidate : candidates) best_count = std::max(best_count, count_matches(candidate));
  std::erase_if(candidates, [&](const Overload& candidate) { return count_matches(candidate) < best_count; });
}

// An untyped argument takes the string category if any candidate has it, or else the category that all agree on.
void KeepCandidatesForUnknowns(std::vector<Overload>& candidates, Types types) {
  std::vector<Overload> remaining_candidates = candidates;
  for (size_t position = 0; position < types.size(); ++position) {
    if (types[position] != kUnknown) continue;
    const auto get_type = [position](const Overload& item) {
      return GetDeclaredType(GetFunction(item.index), position);
    };
    const auto get_category = [&](const Overload& item) { return GetCategory(get_type(item)); };
    TypeCategory category = TypeCategory::kString;
    if (std::ranges::count(candidates, category, get_category) == 0) {
      category = get_category(candidates.front());
      if (std::ranges::count(candidates, category, get_category) < std::ssize(candidates)) return;
    }
    const bool has_preferred_type = std::ranges::any_of(candidates, [&](const Overload& item) {
      return get_category(item) == category && IsPreferred(get_type(item));
    });
    std::erase_if(remaining_candidates, [&](const Overload& item) {
      return get_category(item) != category || (has_preferred_type && !IsPreferred(get_type(item)));
    });
  }
  if (!remaining_candidates.empty()) candidates = std::move(remaining_candidates);
}

// If all typed arguments have one type, gives it to the others too. Otherwise returns `types`.
std::vector<TypeId> AssumeUniformType(Types types) {
  const auto known_type = std::ranges::find_if(types, [](TypeId type) { return type != kUnknown; });
  const auto fits = [&](TypeId type) { return type == kUnknown || type == *known_type; };
  if (known_type == types.end() || !std::ranges::all_of(types, fits)) return {types.begin(), types.end()};
  std::vector<TypeId> uniform_types(types.size(), *known_type);
  return uniform_types;
}

}  // namespace

std::optional<Overload> ResolveOverload(std::string_view name, Types types) {
  std::vector<Overload> candidates;
  for (const int32_t index : ListOverloads(name)) {
    if (std::optional<Overload> candidate = MatchSignature(index, types)) candidates.push_back(std::move(*candidate));
  }
  if (candidates.empty()) return std::nullopt;
  const std::vector<TypeId> uniform_types = AssumeUniformType(types);
  for (const Overload& candidate : candidates) {
    const Function& function = GetFunction(candidate.index);
    if (std::ranges::equal(function.argument_types, function.IsOperator() ? uniform_types : types)) return candidate;
  }
  KeepBestCandidates(candidates, types.size(), [&](TypeId type, size_t position) { return type == types[position]; });
  KeepBestCandidates(candidates, types.size(), [&](TypeId type, size_t position) {
    return type == types[position] || (IsPreferred(type) && GetCategory(type) == GetCategory(types[position]));
  });
  KeepCandidatesForUnknowns(candidates, types);
  if (candidates.size() > 1) {
    std::erase_if(candidates,
                  [&](const Overload& candidate) { return !MatchSignature(candidate.index, uniform_types); });
  }
  if (candidates.size() == 1) return std::move(candidates.front());
  const bool is_operator = GetFunction(ListOverloads(name).front()).IsOperator();
  throw Error(sql_state::kAmbiguousFunction, "{} {} is not unique", is_operator ? "operator" : "function",
              FormatSignature(name, types));
}

int32_t FindBoundFunction(std::string_view name, std::span<const Expression> operands) {
  std::vector<TypeId> types;
  for (const Expression& operand : operands) types.push_back(operand.type.id);
  const std::optional<Overload> overload = ResolveOverload(name, types);
  if (!overload || overload->argument_types != types || !GetFunction(overload->index).IsSupported()) {
    RejectFeature("function " + FormatSignature(name, types));
  }
  return overload->index;
}

std::string FormatSignature(std::string_view name, Types argument_types) {
  std::string list;
  for (const TypeId type : argument_types) list += (list.empty() ? "" : ", ") + FormatTypeName({type});
  return fmt::format("{}({})", name, list);
}

}  // namespace hexad::sql
