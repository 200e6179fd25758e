#include "sql/expression/coercion.h"

#include "sql/parser/syntax.h"

namespace hexad::sql {
namespace {

using enum TypeId;

constexpr int64_t kMaxStringLength = 10'485'760;
constexpr int64_t kMaxTimestampPrecision = 6;

// Within a category, an operand is converted to the type of higher rank.
int GetRank(TypeId type) {
  switch (type) {
    case kInt4:
    case kChar:
    case kTimestamp:
      return 1;
    case kInt8:
    case kText:
    case kTimestampTz:
      return 2;
    case kNumeric:
      return 3;
    case kFloat4:
      return 4;
    case kFloat8:
      return 5;
    default:
      return 0;
  }
}

int32_t MakeNumericModifier(int64_t precision, int64_t scale) {
  if (precision < 1 || precision > kMaxNumericDigits) {
    throw Error(sql_state::kInvalidParameterValue, "NUMERIC precision {} must be between 1 and {}", precision,
                kMaxNumericDigits);
  }
  RejectFeatureIf(scale < 0 || scale > precision, "a NUMERIC scale that is negative or above the precision");
  return static_cast<int32_t>(precision << 16 | scale) + kModifierOffset;
}

}  // namespace

TypeCategory GetCategory(TypeId type) {
  switch (type) {
    case kBoolean:
      return TypeCategory::kBoolean;
    case kInt2:
    case kInt4:
    case kInt8:
    case kNumeric:
    case kFloat4:
    case kFloat8:
      return TypeCategory::kNumber;
    case kText:
    case kChar:
    case kVarchar:
      return TypeCategory::kString;
    case kDate:
    case kTimestamp:
    case kTimestampTz:
      return TypeCategory::kDateTime;
    case kBytea:
      return TypeCategory::kBytea;
    case kUuid:
      return TypeCategory::kUuid;
    default:
      return TypeCategory::kUnknown;
  }
}

bool IsInteger(TypeId type) { return type == kInt2 || type == kInt4 || type == kInt8; }

bool IsRelabeling(TypeId source, TypeId target) {
  return source == target || (IsInteger(source) && IsInteger(target) && GetRank(source) < GetRank(target)) ||
         (source == kVarchar && target == kText) || (source == kText && target == kVarchar);
}

std::optional<TypeId> FindOperandType(TypeId left, TypeId right) {
  if (left == kUnknown) left = right;
  if (right == kUnknown) right = left;
  if (GetCategory(left) != GetCategory(right)) return std::nullopt;
  const TypeId type = GetRank(left) < GetRank(right) ? right : left;
  if (type == kFloat4 && left != right) return kFloat8;
  return type == kVarchar || type == kUnknown ? kText : type;
}

std::optional<TypeId> FindCommonType(TypeId current, TypeId next) {
  if (current == kUnknown) return next;
  if (next == kUnknown) return current;
  if (GetCategory(current) != GetCategory(next)) return std::nullopt;
  // The string types all convert to each other, so the first one stays.
  return GetCategory(current) != TypeCategory::kString && GetRank(current) < GetRank(next) ? next : current;
}

Type MakeType(TypeId id, std::span<const int64_t> arguments) {
  if (arguments.empty()) return {id};
  const int64_t size = arguments[0];
  if (id == kNumeric && arguments.size() <= 2) {
    return {id, MakeNumericModifier(size, arguments.size() == 2 ? arguments[1] : 0)};
  }
  if ((id == kChar || id == kVarchar) && arguments.size() == 1) {
    if (size >= 1 && size <= kMaxStringLength) return {id, static_cast<int32_t>(size) + kModifierOffset};
    throw Error(sql_state::kInvalidParameterValue, "length {} for type {} must be between 1 and {}", size,
                FormatTypeName({id}), kMaxStringLength);
  }
  if ((id == kTimestamp || id == kTimestampTz) && arguments.size() == 1 && size >= 0) {
    return {id, static_cast<int32_t>(std::min(size, kMaxTimestampPrecision))};
  }
  throw Error(id == kNumeric ? sql_state::kInvalidParameterValue : sql_state::kSyntaxError,
              "invalid type modifier for type {}", FormatTypeName({id}));
}

TypeDimensions GetDimensions(Type type) {
  if (IsInteger(type.id)) return {.precision = type.id == kInt2 ? 16 : type.id == kInt4 ? 32 : 64, .scale = 0};
  if (type.modifier < 0) return {};
  const int32_t size = type.modifier - kModifierOffset;
  if (type.id == kNumeric) return {.precision = size >> 16, .scale = size & 0xffff};
  return GetCategory(type.id) == TypeCategory::kString ? TypeDimensions{.length = size} : TypeDimensions();
}

}  // namespace hexad::sql
