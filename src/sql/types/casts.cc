// The subset of pg_cast between the supported types.

#include <optional>
#include <utility>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"
#include "sql/types/float.h"
#include "sql/types/integer.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/numeric.h"
#include "sql/types/system_types.h"
#include "sql/types/text.h"
#include "sql/types/time_of_day.h"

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
    case TypeId::kName:
    case TypeId::kUnknown:
      return {Category::kString};
    default:
      return {Category::kOther};
  }
}

bool IsIntegerType(TypeId type) { return type == TypeId::kInt2 || type == TypeId::kInt4 || type == TypeId::kInt8; }

// The casts that neither follow from the classes of their types nor convert through text.
std::optional<CastContext> FindSpecialCast(TypeId source, TypeId target) {
  using enum CastContext;
  using enum TypeId;
  const auto is_between = [&](TypeId first, TypeId second) {
    return std::minmax(source, target) == std::minmax(first, second);
  };
  if (is_between(kInt4, kBoolean) || is_between(kInt4, kInternalChar)) return kExplicit;
  if (is_between(kJson, kJsonb)) return kAssignment;
  if (source == kJsonb && (target == kBoolean || Classify(target).category == Category::kNumber)) return kExplicit;
  if (source == kTime && target == kInterval) return kImplicit;
  if (target == kTime && (source == kInterval || source == kTimestamp || source == kTimestampTz)) return kAssignment;
  if (IsObjectId(target) && (IsIntegerType(source) || source == kOid)) return kImplicit;
  if (IsObjectId(source) && target == kOid) return kImplicit;
  if (IsObjectId(source) && (target == kInt4 || target == kInt8)) return kAssignment;
  if (target == kRegclass && (source == kText || source == kVarchar)) return kImplicit;
  if (source == kName && (target == kChar || target == kVarchar)) return kAssignment;
  if (source == kInternalChar && target == kText) return kImplicit;
  if (target == kInternalChar && (source == kText || source == kVarchar || source == kChar)) return kAssignment;
  return std::nullopt;
}

// The least permissive context that allows the cast.
std::optional<CastContext> FindRequiredContext(TypeId source, TypeId target) {
  if (source == target || source == TypeId::kUnknown) return CastContext::kImplicit;
  const CastClass from = Classify(source);
  const CastClass to = Classify(target);
  if (from.category == to.category && from.category != Category::kOther && source != TypeId::kName) {
    return from.rank <= to.rank ? CastContext::kImplicit : CastContext::kAssignment;
  }
  if (const std::optional<CastContext> context = FindSpecialCast(source, target)) return context;
  if (source == TypeId::kName && target == TypeId::kText) return CastContext::kImplicit;
  if (to.category == Category::kString) return CastContext::kAssignment;
  if (from.category == Category::kString) return CastContext::kExplicit;
  if (IsArray(source) && IsArray(target) && !IsVector(target)) {
    return FindRequiredContext(GetElementType(source), GetElementType(target));
  }
  return std::nullopt;
}

void ConvertToString(TypeId source, const ValueContext& context, Value& value) {
  if (source == TypeId::kBoolean) {
    value = std::string(std::get<int64_t>(value) != 0 ? "true" : "false");
  } else if (Classify(source).category != Category::kString) {
    std::string text;
    AppendEncodedValue(source, Format::kText, value, context, text);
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

void ConvertToTime(TypeId source, const ValueContext& context, Value& value) {
  int64_t microseconds = source == TypeId::kInterval ? DecodeInterval(value).microseconds : std::get<int64_t>(value);
  if (source != TypeId::kInterval) {
    if (microseconds == GetInfinity(source, microseconds < 0)) {
      value = Value();
      return;
    }
    microseconds = CastDatetime(source, TypeId::kTimestamp, microseconds, context.time_zone);
  }
  value = WrapTimeOfDay(microseconds);
}

void Convert(TypeId source, TypeId target, const ValueContext& context, Value& value) {
  if (!FindRequiredContext(source, target)) {
    throw engine::Error(sql_state::kCannotCoerce, "cannot cast type {} to {}", FormatTypeName({source}),
                        FormatTypeName({target}));
  }
  const Category target_category = Classify(target).category;
  if (target_category == Category::kString) {
    ConvertToString(source, context, value);
    if (target == TypeId::kName) std::get<std::string>(value).resize(TruncateName(std::get<std::string>(value)).size());
  } else if (Classify(source).category == Category::kString || (IsJson(source) && IsJson(target))) {
    const std::string text = std::move(std::get<std::string>(value));
    DecodeValue(target, Format::kText, text, context, value);
  } else if (source == TypeId::kJsonb) {
    value = ConvertJsonbScalar(std::get<std::string>(value), target);
    if (target != TypeId::kBoolean && target != TypeId::kNumeric) ConvertToNumber(TypeId::kNumeric, target, value);
  } else if (IsObjectId(source) || IsObjectId(target) || source == TypeId::kInternalChar ||
             target == TypeId::kInternalChar) {
    value = CastSystemValue(source, target, value);
  } else if (target_category == Category::kNumber) {
    ConvertToNumber(source, target, value);
  } else if (target_category == Category::kDatetime) {
    value = CastDatetime(source, target, std::get<int64_t>(value), context.time_zone);
  } else if (target == TypeId::kTime) {
    ConvertToTime(source, context, value);
  } else if (target == TypeId::kInterval) {
    value = EncodeInterval({.microseconds = std::get<int64_t>(value)});
  } else {
    value = int64_t{std::get<int64_t>(value) != 0};
  }
}

[[gnu::noinline]] void CastElements(TypeId source, Type target, CastContext cast_context, const ValueContext& context,
                                    Value& array) {
  const Type element_type{GetElementType(target.id), target.modifier};
  std::vector<Value> elements = DecodeArray(source, array);
  std::string encoded;
  for (Value& element : elements) {
    if (!IsNull(element)) CastValue(GetElementType(source), element_type, cast_context, context, element);
    AppendArrayElement(element_type.id, std::exchange(element, {}), encoded);
  }
  array = std::move(encoded);
}

}  // namespace

bool CanCast(TypeId source, TypeId target, CastContext context) {
  const std::optional<CastContext> required_context = FindRequiredContext(source, target);
  return required_context && *required_context <= context;
}

bool IsCastSessionDependent(TypeId source, TypeId target) {
  source = GetScalarType(source);
  target = GetScalarType(target);
  if (source == target) return false;
  if (source == TypeId::kTimestampTz || target == TypeId::kTimestampTz) return true;
  if (Classify(source).category == Category::kString) return NeedsResolver(target);
  return Classify(target).category == Category::kString && (NeedsResolver(source) || source == TypeId::kInterval);
}

void CastValue(TypeId source, Type target, CastContext cast_context, const ValueContext& context, Value& value) {
  if (source != target.id) {
    if (std::holds_alternative<std::string>(value) && IsArray(target.id) && IsArray(source)) {
      return CastElements(source, target, cast_context, context, value);
    }
    Convert(source, target.id, context, value);
  }
  if (target.modifier < 0 || IsNull(value)) return;
  if (target.id == TypeId::kNumeric) {
    value = ApplyNumericModifier(value, NumericModifier::Decode(target.modifier));
  } else if (target.id == TypeId::kChar || target.id == TypeId::kVarchar) {
    ApplyLengthModifier(target, cast_context, std::get<std::string>(value));
  } else if (target.id == TypeId::kTimestamp || target.id == TypeId::kTimestampTz || target.id == TypeId::kTime) {
    value = RoundTimestamp(std::get<int64_t>(value), target.modifier);
  } else if (target.id == TypeId::kInterval) {
    value = EncodeInterval(ApplyIntervalModifier(DecodeInterval(value), target.modifier));
  } else if (IsArray(target.id)) {
    CastElements(target.id, target, cast_context, context, value);
  }
}

}  // namespace hexad::sql
