// Type names, and dispatch to the code of each type.

#include "sql/types.h"

#include <algorithm>
#include <array>

#include "engine/error.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"
#include "sql/types/float.h"
#include "sql/types/integer.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

struct TypeDescriptor {
  TypeId id;
  std::string_view catalog_name;
  // A modifier goes between these two.
  std::string_view display_name;
  std::string_view display_suffix;
  int16_t length;
};

constexpr auto kTypes = std::to_array<TypeDescriptor>({
    {TypeId::kInt8, "int8", "bigint", "", 8},
    {TypeId::kInt4, "int4", "integer", "", 4},
    {TypeId::kInt2, "int2", "smallint", "", 2},
    {TypeId::kBoolean, "bool", "boolean", "", 1},
    {TypeId::kText, "text", "text", "", -1},
    {TypeId::kVarchar, "varchar", "character varying", "", -1},
    {TypeId::kChar, "bpchar", "character", "", -1},
    {TypeId::kBytea, "bytea", "bytea", "", -1},
    {TypeId::kNumeric, "numeric", "numeric", "", -1},
    {TypeId::kUuid, "uuid", "uuid", "", kUuidBytes},
    {TypeId::kDate, "date", "date", "", 4},
    {TypeId::kTimestamp, "timestamp", "timestamp", " without time zone", 8},
    {TypeId::kTimestampTz, "timestamptz", "timestamp", " with time zone", 8},
    {TypeId::kFloat4, "float4", "real", "", 4},
    {TypeId::kFloat8, "float8", "double precision", "", 8},
    {TypeId::kUnknown, "unknown", "unknown", "", -1},
});

const TypeDescriptor& GetDescriptor(TypeId type) { return *std::ranges::find(kTypes, type, &TypeDescriptor::id); }

template <typename Integer>
int64_t DecodeBinaryInteger(TypeId type, std::string_view bytes) {
  CheckBinarySize(type, bytes, sizeof(Integer));
  return LoadBigEndian<Integer>(bytes);
}

}  // namespace

std::string FormatTypeName(Type type) {
  std::string modifier;
  if (type.modifier >= 0 && type.id == TypeId::kNumeric) {
    const NumericModifier numeric = NumericModifier::Decode(type.modifier);
    modifier = fmt::format("({},{})", numeric.precision, numeric.scale);
  } else if (type.modifier >= 0) {
    const bool is_length = type.id == TypeId::kChar || type.id == TypeId::kVarchar;
    modifier = fmt::format("({})", type.modifier - (is_length ? kModifierOffset : 0));
  }
  const TypeDescriptor& descriptor = GetDescriptor(type.id);
  return fmt::format("{}{}{}", descriptor.display_name, modifier, descriptor.display_suffix);
}

std::optional<TypeId> FindTypeByName(std::string_view name) {
  const auto* found = std::ranges::find(kTypes, name, &TypeDescriptor::catalog_name);
  if (found == kTypes.end() || found->id == TypeId::kUnknown || IsFloat(found->id)) return std::nullopt;
  return found->id;
}

std::optional<TypeId> FindTypeByOid(uint32_t oid) {
  const auto* found = std::ranges::find(kTypes, TypeId{oid}, &TypeDescriptor::id);
  return found == kTypes.end() ? std::nullopt : std::optional(found->id);
}

int16_t GetTypeLength(TypeId type) { return GetDescriptor(type).length; }

void DecodeValue(TypeId type, Format format, std::string_view bytes, const TimeZone& time_zone, Value& value) {
  const bool is_text = format == Format::kText;
  switch (type) {
    case TypeId::kInt8:
      value = is_text ? ParseInteger(type, bytes) : DecodeBinaryInteger<int64_t>(type, bytes);
      return;
    case TypeId::kInt4:
      value = is_text ? ParseInteger(type, bytes) : DecodeBinaryInteger<int32_t>(type, bytes);
      return;
    case TypeId::kInt2:
      value = is_text ? ParseInteger(type, bytes) : DecodeBinaryInteger<int16_t>(type, bytes);
      return;
    case TypeId::kBoolean:
      value = int64_t{is_text ? ParseBoolean(bytes) : DecodeBinaryInteger<uint8_t>(type, bytes) != 0};
      return;
    case TypeId::kNumeric:
      value = is_text ? ParseNumeric(bytes) : DecodeBinaryNumeric(bytes);
      return;
    case TypeId::kFloat4:
    case TypeId::kFloat8:
      value = is_text ? ParseFloat(type, bytes) : DecodeBinaryFloat(type, bytes);
      return;
    case TypeId::kDate:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      value = is_text ? ParseDatetime(type, bytes, time_zone) : DecodeBinaryDatetime(type, bytes);
      return;
    case TypeId::kUuid:
      if (is_text) return ParseUuid(bytes, ResetToString(value));
      CheckBinarySize(type, bytes, kUuidBytes);
      break;
    case TypeId::kBytea:
      if (!is_text) break;
      ValidateText(bytes);
      return ParseBytea(bytes, ResetToString(value));
    case TypeId::kText:
    case TypeId::kVarchar:
    case TypeId::kChar:
    case TypeId::kUnknown:
      ValidateText(bytes);
      break;
  }
  CheckValueSize(bytes.size());
  ResetToString(value).append(bytes);
}

void AppendEncodedValue(TypeId type, Format format, const Value& value, const TimeZone& time_zone,
                        std::string& output) {
  const bool is_text = format == Format::kText;
  if (const auto* bytes = std::get_if<std::string>(&value)) {
    if (is_text && type == TypeId::kBytea) return AppendByteaText(*bytes, output);
    if (is_text && type == TypeId::kUuid) return AppendUuidText(*bytes, output);
    output += *bytes;
    return;
  }
  if (!std::holds_alternative<int64_t>(value)) {
    return is_text ? AppendNumericText(value, output) : AppendBinaryNumeric(value, output);
  }
  const int64_t integer = std::get<int64_t>(value);
  if (IsFloat(type)) return is_text ? AppendFloatText(type, integer, output) : AppendBinaryFloat(type, integer, output);
  if (!is_text) {
    const int64_t big_endian = boost::endian::native_to_big(integer);
    const size_t length = GetTypeLength(type);
    output.append(reinterpret_cast<const char*>(&big_endian) + sizeof(big_endian) - length, length);
  } else if (type == TypeId::kInt8 || type == TypeId::kInt4 || type == TypeId::kInt2) {
    AppendIntegerText(integer, output);
  } else if (type == TypeId::kBoolean) {
    output.push_back(integer != 0 ? 't' : 'f');
  } else {
    AppendDatetimeText(type, integer, time_zone, output);
  }
}

std::strong_ordering CompareValues(TypeId type, const Value& left, const Value& right) {
  if (const auto* integer = std::get_if<int64_t>(&left)) return *integer <=> std::get<int64_t>(right);
  if (!std::holds_alternative<std::string>(left)) return CompareNumerics(left, right);
  const std::string_view left_text = std::get<std::string>(left);
  const std::string_view right_text = std::get<std::string>(right);
  return type == TypeId::kChar ? TrimPadding(left_text) <=> TrimPadding(right_text) : left_text <=> right_text;
}

void ApplyArithmetic(ArithmeticOperator arithmetic_operator, TypeId type, Value& left, const Value& right) {
  if (auto* integer = std::get_if<int64_t>(&left)) {
    const int64_t operand = std::get<int64_t>(right);
    *integer = IsFloat(type) ? ComputeFloat(arithmetic_operator, type, *integer, operand)
                             : ComputeInteger(arithmetic_operator, type, *integer, operand);
  } else {
    left = ComputeNumeric(arithmetic_operator, left, right);
  }
}

}  // namespace hexad::sql
