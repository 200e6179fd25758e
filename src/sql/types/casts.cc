// The subset of pg_cast between the supported types.

#include <optional>
#include <utility>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"
#include "sql/types/float.h"
#include "sql/types/integer.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

enum class Category { kNumber, kDatetime, kString, kOther };

// Within a category, a cast to a rank that is not lower is implicit.
struct CastClass {
  Category category;
  int rank = 0;
};

CastClass Classify(TypeId type) {
  switch (type) {
    case TypeId::kInt2:
      return {Category::kNumber, 0};
    case TypeId::kInt4:
      return {Category::kNumber, 1};
    case TypeId::kInt8:
      return {Category::kNumber, 2};
    case TypeId::kNumeric:
      return {Category::kNumber, 3};
    case TypeId::kFloat4:
      return {Category::kNumber, 4};
    case TypeId::kFloat8:
      return {Category::kNumber, 5};
    case TypeId::kDate:
      return {Category::kDatetime, 0};
    case TypeId::kTimestamp:
      return {Category::kDatetime, 1};
    case TypeId::kTimestampTz:
      return {Category::kDatetime, 2};
    case TypeId::kText:
    case TypeId::kVarchar:
    case TypeId::kChar:
    case TypeId::kUnknown:
      return {Category::kString};
    default:
      return {Category::kOther};
  }
}

// The least permissive context that allows the cast.
std::optional<CastContext> FindRequiredContext(TypeId source, TypeId target) {
  if (source == target || source == TypeId::kUnknown) return CastContext::kImplicit;
  const CastClass from = Classify(source);
  const CastClass to = Classify(target);
  if (from.category == to.category && from.category != Category::kOther) {
    return from.rank <= to.rank ? CastContext::kImplicit : CastContext::kAssignment;
  }
  if (to.category == Category::kString) return CastContext::kAssignment;
  if (from.category == Category::kString || (source == TypeId::kInt4 && target == TypeId::kBoolean) ||
      (source == TypeId::kBoolean && target == TypeId::kInt4)) {
    return CastContext::kExplicit;
  }
  return std::nullopt;
}

void ConvertToString(TypeId source, const TimeZone& time_zone, Value& value) {
  if (source == TypeId::kBoolean) {
    value = std::string(std::get<int64_t>(value) != 0 ? "true" : "false");
  } else if (Classify(source).category != Category::kString) {
    std::string text;
    AppendEncodedValue(source, Format::kText, value, time_zone, text);
    value = std::move(text);
  }
  auto& text = std::get<std::string>(value);
  if (source == TypeId::kChar) text.resize(TrimPadding(text).size());
  CheckValueSize(text.size());
}

int64_t ConvertToInteger(TypeId target, const Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    if (!IsInRange(target, *integer)) ThrowIntegerOutOfRange(target);
    return *integer;
  }
  const Value rounded = RoundNumeric(value, 0);
  const auto* narrow = std::get_if<Numeric>(&rounded);
  if (narrow == nullptr || narrow->coefficient < INT64_MIN || narrow->coefficient > INT64_MAX ||
      !IsInRange(target, static_cast<int64_t>(narrow->coefficient))) {
    ThrowIntegerOutOfRange(target);
  }
  return static_cast<int64_t>(narrow->coefficient);
}

void ConvertToNumber(TypeId source, TypeId target, Value& value) {
  if (IsFloat(target)) {
    value = ConvertToFloat(source, target, value);
  } else if (IsFloat(source)) {
    value = ConvertFromFloat(source, target, std::get<int64_t>(value));
  } else if (target == TypeId::kNumeric) {
    value = Numeric{std::get<int64_t>(value), 0};
  } else {
    value = ConvertToInteger(target, value);
  }
}

void Convert(TypeId source, TypeId target, const TimeZone& time_zone, Value& value) {
  if (!FindRequiredContext(source, target)) {
    throw engine::Error(sql_state::kCannotCoerce, "cannot cast type {} to {}", FormatTypeName({source}),
                        FormatTypeName({target}));
  }
  const Category target_category = Classify(target).category;
  if (target_category == Category::kString) {
    ConvertToString(source, time_zone, value);
  } else if (Classify(source).category == Category::kString) {
    const std::string text = std::move(std::get<std::string>(value));
    DecodeValue(target, Format::kText, text, time_zone, value);
  } else if (target_category == Category::kNumber) {
    ConvertToNumber(source, target, value);
  } else if (target_category == Category::kDatetime) {
    value = CastDatetime(source, target, std::get<int64_t>(value), time_zone);
  } else {
    value = int64_t{std::get<int64_t>(value) != 0};
  }
}

}  // namespace

bool CanCast(TypeId source, TypeId target, CastContext context) {
  const std::optional<CastContext> required_context = FindRequiredContext(source, target);
  return required_context && *required_context <= context;
}

void CastValue(TypeId source, Type target, CastContext context, const TimeZone& time_zone, Value& value) {
  if (source != target.id) Convert(source, target.id, time_zone, value);
  if (target.modifier < 0) return;
  if (target.id == TypeId::kNumeric) {
    value = ApplyNumericModifier(value, NumericModifier::Decode(target.modifier));
  } else if (target.id == TypeId::kChar || target.id == TypeId::kVarchar) {
    ApplyLengthModifier(target, context, std::get<std::string>(value));
  } else if (target.id == TypeId::kTimestamp || target.id == TypeId::kTimestampTz) {
    value = RoundTimestamp(std::get<int64_t>(value), target.modifier);
  }
}

}  // namespace hexad::sql
