// Type names, and dispatch to the code of each type.

#include "sql/types.h"

#include <algorithm>
#include <array>

#include "engine/error.h"
#include "sql/row_codec.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/datetime.h"
#include "sql/types/enum_type.h"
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

constexpr auto kTypes = std::to_array<TypeDescriptor>({
    {TypeId::kInt8, 1016, "int8", "bigint", "", 8},
    {TypeId::kInt4, 1007, "int4", "integer", "", 4},
    {TypeId::kInt2, 1005, "int2", "smallint", "", 2},
    {TypeId::kBoolean, 1000, "bool", "boolean", "", 1},
    {TypeId::kText, 1009, "text", "text", "", -1},
    {TypeId::kVarchar, 1015, "varchar", "character varying", "", -1},
    {TypeId::kChar, 1014, "bpchar", "character", "", -1},
    {TypeId::kBytea, 1001, "bytea", "bytea", "", -1},
    {TypeId::kNumeric, 1231, "numeric", "numeric", "", -1},
    {TypeId::kUuid, 2951, "uuid", "uuid", "", kUuidBytes},
    {TypeId::kDate, 1182, "date", "date", "", 4},
    {TypeId::kTimestamp, 1115, "timestamp", "timestamp", " without time zone", 8},
    {TypeId::kTimestampTz, 1185, "timestamptz", "timestamp", " with time zone", 8},
    {TypeId::kFloat4, 1021, "float4", "real", "", 4},
    {TypeId::kFloat8, 1022, "float8", "double precision", "", 8},
    {TypeId::kTime, 1183, "time", "time", " without time zone", 8},
    {TypeId::kInterval, 1187, "interval", "interval", "", kIntervalBytes},
    {TypeId::kJson, 199, "json", "json", "", -1},
    {TypeId::kJsonb, 3807, "jsonb", "jsonb", "", -1},
    {TypeId::kName, 1003, "name", "name", "", 64},
    {TypeId::kInternalChar, 1002, "char", "\"char\"", "", 1},
    {TypeId::kOid, 1028, "oid", "oid", "", 4},
    {TypeId::kRegproc, 1008, "regproc", "regproc", "", 4},
    {TypeId::kRegclass, 2210, "regclass", "regclass", "", 4},
    {TypeId::kRegtype, 2211, "regtype", "regtype", "", 4},
    {TypeId::kRegnamespace, 4090, "regnamespace", "regnamespace", "", 4},
    {TypeId::kInt2Vector, 0, "int2vector", "int2vector", "", -1},
    {TypeId::kOidVector, 0, "oidvector", "oidvector", "", -1},
    {TypeId::kUnknown, 0, "unknown", "unknown", "", -1},
});

const TypeDescriptor* FindDescriptor(TypeId type) {
  const auto* descriptor = std::ranges::find(kTypes, type, &TypeDescriptor::id);
  return descriptor == kTypes.end() ? nullptr : descriptor;
}

std::string FormatModifier(Type type) {
  if (type.modifier < 0) return "";
  if (type.id == TypeId::kInterval) return FormatIntervalModifier(type.modifier);
  if (type.id == TypeId::kNumeric) {
    const NumericModifier numeric = NumericModifier::Decode(type.modifier);
    return fmt::format("({},{})", numeric.precision, numeric.scale);
  }
  const bool is_length = type.id == TypeId::kChar || type.id == TypeId::kVarchar;
  return fmt::format("({})", type.modifier - (is_length ? kModifierOffset : 0));
}

bool IsPlainText(TypeId type) { return type == TypeId::kText || type == TypeId::kVarchar || type == TypeId::kChar; }

// For the types that DecodeValue does not handle itself.
[[gnu::noinline]] Value DecodeOtherValue(TypeId type, Format format, std::string_view bytes,
                                         const ValueContext& context) {
  const bool is_text = format == Format::kText;
  if (IsArray(type)) return is_text ? ParseArray(type, bytes, context) : DecodeBinaryArray(type, bytes, context);
  if (IsObjectId(type)) return DecodeObjectId(type, format, bytes, context);
  if (type == TypeId::kInterval)
    return EncodeInterval(is_text ? ParseInterval(bytes, context.type_modifier) : DecodeBinaryInterval(bytes));
  if (type == TypeId::kTime) return is_text ? ParseTimeOfDay(bytes) : DecodeBinaryTimeOfDay(bytes);
  if (type == TypeId::kInternalChar) return DecodeInternalChar(format, bytes);
  if (type == TypeId::kJsonb && !is_text && !ConsumeCharacter(bytes, kJsonbBinaryVersion)) {
    throw engine::Error(sql_state::kInvalidBinaryRepresentation, "unsupported jsonb version number");
  }
  ValidateText(bytes);
  CheckValueSize(bytes.size());
  if (IsJson(type)) return ParseJson(type, bytes);
  if (type == TypeId::kName) return std::string(TruncateName(bytes));
  return GetResolver(context).GetEnumType(type).ParseLabel(bytes);
}

[[gnu::noinline]] void AppendEncodedString(TypeId type, Format format, const Value& value, const ValueContext& context,
                                           std::string& output) {
  const bool is_text = format == Format::kText;
  const auto& bytes = std::get<std::string>(value);
  if (is_text && type == TypeId::kBytea) return AppendByteaText(bytes, output);
  if (is_text && type == TypeId::kUuid) return AppendUuidText(bytes, output);
  if (is_text && type == TypeId::kInterval)
    return AppendIntervalText(DecodeInterval(value), context.interval_style, output);
  if (IsArray(type)) return (is_text ? AppendArrayText : AppendBinaryArray)(type, value, context, output);
  if (!is_text && type == TypeId::kInternalChar) return output.push_back(GetInternalCharByte(bytes));
  if (!is_text && type == TypeId::kJsonb) output.push_back(kJsonbBinaryVersion);
  output += IsEnum(type) ? GetResolver(context).GetEnumType(type).GetLabel(bytes) : bytes;
}

[[gnu::noinline]] std::strong_ordering CompareKeyEncodings(TypeId type, const Value& left, const Value& right) {
  std::string left_key;
  std::string right_key;
  AppendKeyColumn(type, left, left_key);
  AppendKeyColumn(type, right, right_key);
  return left_key <=> right_key;
}

template <typename Integer>
int64_t DecodeBinaryInteger(TypeId type, std::string_view bytes) {
  CheckBinarySize(type, bytes, sizeof(Integer));
  return LoadBigEndian<Integer>(bytes);
}

}  // namespace

std::span<const TypeDescriptor> ListBuiltinTypes() { return kTypes; }

bool HasOrdering(TypeId type) { return GetScalarType(type) != TypeId::kJson; }

bool NeedsResolver(TypeId type) { return IsUserType(type) || IsObjectName(GetScalarType(type)); }

std::string FormatTypeName(Type type, ObjectResolver* resolver) {
  if (const TypeDescriptor* descriptor = FindDescriptor(type.id)) {
    return fmt::format("{}{}{}", descriptor->display_name, FormatModifier(type), descriptor->display_suffix);
  }
  if (IsArray(type.id)) return FormatTypeName({GetElementType(type.id), type.modifier}, resolver) + "[]";
  const auto oid = static_cast<Oid>(type.id);
  const auto name = resolver == nullptr ? std::nullopt : resolver->FormatObjectName(TypeId::kRegtype, oid);
  return name.value_or(fmt::format("enum with OID {}", oid));
}

std::optional<TypeId> FindTypeByName(std::string_view name) {
  const bool is_array = ConsumeCharacter(name, '_');
  const auto* found = std::ranges::find(kTypes, name, &TypeDescriptor::catalog_name);
  if (found == kTypes.end() || found->id == TypeId::kUnknown) return std::nullopt;
  return is_array ? FindArrayType(found->id) : found->id;
}

std::optional<TypeId> FindTypeByOid(uint32_t oid) {
  const TypeId type{oid};
  return FindDescriptor(type) != nullptr || IsArray(type) || IsEnum(type) ? std::optional(type) : std::nullopt;
}

int16_t GetTypeLength(TypeId type) {
  if (const TypeDescriptor* descriptor = FindDescriptor(type)) return descriptor->length;
  return IsEnum(type) ? 4 : -1;
}

void DecodeValue(TypeId type, Format format, std::string_view bytes, const ValueContext& context, Value& value) {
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
      value = is_text ? ParseDatetime(type, bytes, context.time_zone) : DecodeBinaryDatetime(type, bytes);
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
    default:
      value = DecodeOtherValue(type, format, bytes, context);
      return;
  }
  CheckValueSize(bytes.size());
  ResetToString(value).append(bytes);
}

void AppendEncodedValue(TypeId type, Format format, const Value& value, const ValueContext& context,
                        std::string& output) {
  const bool is_text = format == Format::kText;
  if (const auto* bytes = std::get_if<std::string>(&value)) {
    if (!IsPlainText(type)) return AppendEncodedString(type, format, value, context, output);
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
  } else if (type == TypeId::kTime) {
    AppendTimeOfDay(integer, output);
  } else if (IsObjectId(type)) {
    AppendObjectIdText(type, static_cast<Oid>(integer), context, output);
  } else {
    AppendDatetimeText(type, integer, context.time_zone, output);
  }
}

std::strong_ordering CompareValues(TypeId type, const Value& left, const Value& right) {
  if (const auto* integer = std::get_if<int64_t>(&left))
    return NormalizeZero(type, *integer) <=> NormalizeZero(type, std::get<int64_t>(right));
  if (!std::holds_alternative<std::string>(left)) return CompareNumerics(left, right);
  const std::string_view left_text = std::get<std::string>(left);
  const std::string_view right_text = std::get<std::string>(right);
  if (IsKeyEncodingLossless(type)) return left_text <=> right_text;
  return type == TypeId::kChar ? TrimPadding(left_text) <=> TrimPadding(right_text)
                               : CompareKeyEncodings(type, left, right);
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
