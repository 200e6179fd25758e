#include "sql/expression/view_analysis.h"

#include <algorithm>

#include "sql/expression/deparse.h"
#include "sql/types/array.h"

namespace hexad::sql {
namespace {

bool DependsOnCatalog(const Expression& constant) { return NeedsResolver(constant.type.id); }
bool DependsOnTimeZone(const Expression& constant) { return GetScalarType(constant.type.id) == TypeId::kTimestampTz; }

// Whether `text` gives each of `constants`, whatever the time zone.
bool KeepsValues(const std::string& text, std::span<const Expression> constants, ValueContext context) {
  for (const char* zone_name : {"0", "1"}) {
    context.time_zone = TimeZone::Load(zone_name);
    for (const Expression& constant : constants) {
      Expression decoded{.type = constant.type};
      DecodeValue(constant.type.id, Format::kText, text, context, decoded.value);
      if (!AreExpressionsEqual(decoded, constant)) return false;
    }
  }
  return true;
}

}  // namespace

void ViewAnalysis::RecordLiteral(int location, const std::string& text, Expression constant,
                                 const ValueContext& context) {
  std::vector<Expression>& values = literal_values[location];
  if (std::ranges::count(values, constant.type, &Expression::type) > 0) return;
  values.push_back(std::move(constant));
  const auto instant = std::ranges::find_if(values, DependsOnTimeZone);
  const bool depends_on_catalog = std::ranges::any_of(values, DependsOnCatalog);
  if (instant == values.end() && !depends_on_catalog) return;
  if (values.size() == 1) {
    constants[location] = values[0];
    return;
  }
  const auto is_object_name = [](const Expression& value) {
    return DependsOnCatalog(value) && !IsUserType(value.type.id);
  };
  RejectFeatureIf(std::ranges::any_of(values, is_object_name),
                  "a literal in a view that is compared both as an object name and as another type");
  constants.erase(location);
  replacements.erase(location);
  if (KeepsValues(text, values, context)) return;
  std::string text_with_offset;
  AppendEncodedValue(instant->type.id, Format::kText, instant->value, context, text_with_offset);
  RejectFeatureIf(
      depends_on_catalog || !KeepsValues(text_with_offset, values, context),
      "a literal without a time zone offset in a view that is compared both as timestamptz and as another type");
  replacements[location] = {1, QuoteLiteral(text_with_offset)};
}

}  // namespace hexad::sql
