#include "sql/expression/coercion.h"

#include "sql/parser/syntax.h"
#include "sql/types/array.h"
#include "sql/types/interval.h"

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

bool HasRanks(TypeCategory category) {
  return category == TypeCategory::kNumber || category == TypeCategory::kString || category == TypeCategory::kDateTime;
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
    case kName:
      return TypeCategory::kString;
    case kDate:
    case kTimestamp:
    case kTimestampTz:
      return TypeCategory::kDateTime;
    case kBytea:
      return TypeCategory::kBytea;
    case kUuid:
      return TypeCategory::kUuid;
    case kTime:
      return TypeCategory::kTime;
    case kInterval:
      return TypeCategory::kInterval;
    case kInternalChar:
      return TypeCategory::kInternalChar;
    default:
      if (IsJson(type)) return TypeCategory::kJson;
      if (IsObjectId(type)) return TypeCategory::kObjectId;
      return IsEnum(type) ? TypeCategory::kEnum : IsArray(type) ? TypeCategory::kArray : TypeCategory::kUnknown;
  }
}

char GetPostgresCategory(TypeId type) {
  // In the order of TypeCategory.
  constexpr std::string_view kLetters = "XBNSDUUDTUEANZ";
  return kLetters[static_cast<size_t>(GetCategory(type))];
}

bool IsInteger(TypeId type) { return type == kInt2 || type == kInt4 || type == kInt8; }

bool IsRelabeling(TypeId source, TypeId target) {
  return source == target || (IsInteger(source) && IsInteger(target) && GetRank(source) < GetRank(target)) ||
         ((source == kVarchar || source == kName) && target == kText) || (IsObjectId(source) && target == kOid) ||
         (source == kText && target == kVarchar);
}

std::optional<TypeId> FindOperandType(TypeId left, TypeId right) {
  if (left == kUnknown) left = right;
  if (right == kUnknown) right = left;
  if (!HasOrdering(left)) return std::nullopt;
  if (IsObjectId(left) || IsObjectId(right)) {
    return CanCast(left, kOid, CastContext::kImplicit) && CanCast(right, kOid, CastContext::kImplicit)
               ? std::optional(kOid)
               : std::nullopt;
  }
  if (left == right) return left == kVarchar || left == kUnknown ? kText : left;
  if (std::minmax(left, right) == std::minmax(kTime, kInterval)) return kInterval;
  const auto is_text = [](TypeId type) { return type == kInternalChar || GetCategory(type) == TypeCategory::kString; };
  if (left == kName || right == kName || left == kInternalChar || right == kInternalChar) {
    return is_text(left) && is_text(right) ? std::optional(kText) : std::nullopt;
  }
  if (GetCategory(left) != GetCategory(right) || !HasRanks(GetCategory(left))) return std::nullopt;
  const TypeId type = GetRank(left) < GetRank(right) ? right : left;
  if (type == kFloat4 && left != right) return kFloat8;
  return type == kVarchar || type == kUnknown ? kText : type;
}

std::optional<TypeId> FindCommonType(TypeId current, TypeId next) {
  if (current == kUnknown) return next;
  if (next == kUnknown) return current;
  if (!AreInOneCategory(current, next)) return std::nullopt;
  // Of types that convert to each other, such as the string types, the first one stays.
  if (CanCast(next, current, CastContext::kImplicit)) return current;
  return CanCast(current, next, CastContext::kImplicit) ? std::optional(next) : std::nullopt;
}

Type MakeType(TypeId id, std::span<const int64_t> arguments) {
  if (arguments.empty()) return {id};
  if (id == kInterval) return {id, MakeIntervalModifier(arguments)};
  const int64_t size = arguments[0];
  if (id == kNumeric && arguments.size() <= 2) {
    return {id, MakeNumericModifier(size, arguments.size() == 2 ? arguments[1] : 0)};
  }
  if ((id == kChar || id == kVarchar) && arguments.size() == 1) {
    if (size >= 1 && size <= kMaxStringLength) return {id, static_cast<int32_t>(size) + kModifierOffset};
    throw Error(sql_state::kInvalidParameterValue, "length {} for type {} must be between 1 and {}", size,
                FormatTypeName({id}), kMaxStringLength);
  }
  if ((id == kTimestamp || id == kTimestampTz || id == kTime) && arguments.size() == 1 && size >= 0) {
    return {id, static_cast<int32_t>(std::min(size, kMaxTimestampPrecision))};
  }
  throw Error(id == kNumeric ? sql_state::kInvalidParameterValue : sql_state::kSyntaxError,
              "invalid type modifier for type {}", FormatTypeName({id}));
}

TypeDimensions GetDimensions(Type type) {
  if (IsInteger(type.id)) return {.precision = type.id == kInt2 ? 16 : type.id == kInt4 ? 32 : 64, .scale = 0};
  if (IsFloat(type.id)) return {.precision = type.id == kFloat4 ? 24 : 53};
  if (type.modifier < 0) return {};
  const int32_t size = type.modifier - kModifierOffset;
  if (type.id == kNumeric) return {.precision = size >> 16, .scale = size & 0xffff};
  return GetCategory(type.id) == TypeCategory::kString ? TypeDimensions{.length = size} : TypeDimensions();
}

}  // namespace hexad::sql
