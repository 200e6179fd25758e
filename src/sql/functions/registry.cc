#include "sql/functions/registry.h"

#include "absl/container/flat_hash_map.h"
#include "absl/strings/ascii.h"
#include "sql/functions/legacy_regex.h"

namespace hexad::sql {
namespace {

struct Registry {
  Registry() {
    AddAdvisoryLockFunctions(functions);
    AddAggregateFunctions(functions);
    AddArrayFunctions(functions);
    AddBinaryFunctions(functions);
    AddCatalogFunctions(functions);
    AddDatetimeFunctions(functions);
    AddEnumFunctions(functions);
    AddIntervalFunctions(functions);
    AddJsonConstructorFunctions(functions);
    AddJsonFunctions(functions);
    AddMathFunctions(functions);
    const size_t first_pattern_index = functions.size();
    AddPatternFunctions(functions);
    const size_t end_pattern_index = functions.size();
    AddSequenceFunctions(functions);
    AddSessionFunctions(functions);
    AddSetFunctions(functions);
    AddStringFunctions(functions);
    AddSyntaxFunctions(functions);
    AddTemplateFunctions(functions);
    for (size_t index = 0; index < functions.size(); ++index) {
      overloads[functions[index].name].push_back(static_cast<int32_t>(index));
    }
    named_count = functions.size();
    for (size_t index = 0; index < named_count; ++index) {
      const Function& function = functions[index];
      // Of the pattern functions, only those that take a regular expression check their constants.
      const bool takes_regex =
          index >= first_pattern_index && index < end_pattern_index && function.check_constants != nullptr;
      if (!takes_regex && (function.name != "timezone" || !function.IsSupported())) continue;
      legacy_indexes[static_cast<int32_t>(index)] = static_cast<int32_t>(functions.size());
      functions.push_back(Function(functions[index]));
    }
    first_fallback_index = functions.size();
    for (size_t index = named_count; index < first_fallback_index; ++index)
      functions.push_back(Function(functions[index]));
  }

  FunctionList functions;
  // The later functions are the copies that legacy_regex.h describes.
  size_t named_count = 0;
  size_t first_fallback_index = 0;
  absl::flat_hash_map<int32_t, int32_t> legacy_indexes;
  absl::flat_hash_map<std::string_view, std::vector<int32_t>> overloads;
};

const Registry& GetRegistry() {
  static const Registry& registry = *new Registry();
  return registry;
}

}  // namespace

std::string Arguments::FormatText(size_t index) const {
  std::string text;
  AppendEncodedValue(GetType(index), Format::kText, *values[index], context.GetValueContext(), text);
  return text;
}

bool Function::IsOperator() const { return !absl::ascii_isalpha(name.front()) && name.front() != '_'; }

const Function& GetFunction(int32_t index) { return GetRegistry().functions[index]; }

std::span<const Function> ListFunctions() {
  return std::span(GetRegistry().functions).first(GetRegistry().named_count);
}

std::optional<int32_t> FindLegacyFunction(int32_t index) {
  const auto entry = GetRegistry().legacy_indexes.find(index);
  return entry == GetRegistry().legacy_indexes.end() ? std::nullopt : std::optional(entry->second);
}

bool IsLegacyFunction(int32_t index) {
  return static_cast<size_t>(index) >= GetRegistry().named_count && !IsFallbackFunction(index);
}

int32_t GetFallbackFunction(int32_t legacy_index) {
  return legacy_index + static_cast<int32_t>(GetRegistry().legacy_indexes.size());
}

bool IsFallbackFunction(int32_t index) { return static_cast<size_t>(index) >= GetRegistry().first_fallback_index; }

std::vector<ResultColumn> ListResultColumns(const Expression& expression) {
  std::vector<ResultColumn> columns;
  if (IsSetFunction(expression)) {
    for (const auto& [name, type] : GetFunction(expression.detail).result_columns) {
      columns.push_back({std::string(name), type == kAnyElement ? expression.type : Type{type}});
    }
  }
  if (columns.empty()) columns.push_back({"", expression.type});
  return columns;
}

std::optional<SortKey> FindExtremeOrder(const Aggregate& aggregate) {
  const std::string_view name = GetFunction(aggregate.call.detail).name;
  if ((name != "min" && name != "max") || aggregate.filter || !aggregate.order.empty()) return std::nullopt;
  const Expression& argument = aggregate.call.operands[0];
  if (argument.kind != ExpressionKind::kColumn) return std::nullopt;
  return SortKey{argument, name == "max", name == "max"};
}

std::span<const int32_t> ListOverloads(std::string_view name) {
  const auto entry = GetRegistry().overloads.find(name);
  return entry == GetRegistry().overloads.end() ? std::span<const int32_t>() : entry->second;
}

}  // namespace hexad::sql
