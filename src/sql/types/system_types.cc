#include "sql/types/system_types.h"

#include <algorithm>
#include <charconv>

#include "sql/limits.h"
#include "sql/parser/syntax.h"
#include "sql/types/conversion.h"
#include "sql/types/integer.h"

namespace hexad::sql {
namespace {

[[noreturn]] void ThrowOutOfRange(std::string_view type_name) {
  throw Error(sql_state::kNumericValueOutOfRange, "{} out of range", type_name);
}

std::string FormatInternalChar(char character) {
  const auto byte = static_cast<uint8_t>(character);
  return byte > 127 ? fmt::format("\\{:03o}", byte) : std::string(byte == 0 ? 0 : 1, character);
}

}  // namespace

int64_t DecodeObjectId(TypeId type, Format format, std::string_view bytes, const ValueContext& context) {
  if (format == Format::kBinary) {
    CheckBinarySize(type, bytes, sizeof(Oid));
    return LoadBigEndian<Oid>(bytes);
  }
  if (type != TypeId::kOid && (bytes.empty() || !std::ranges::all_of(bytes, IsDigit))) {
    ValidateText(bytes);
    return bytes == "-" ? 0 : GetResolver(context).ParseObjectName(type, bytes);
  }
  const int64_t number = ParseInteger(TypeId::kInt8, bytes);
  if (number < INT32_MIN || number > UINT32_MAX) ThrowOutOfRange("OID");
  return static_cast<Oid>(number);
}

void AppendObjectIdText(TypeId type, Oid oid, const ValueContext& context, std::string& output) {
  if (type == TypeId::kOid) return AppendIntegerText(oid, output);
  output += oid == 0 ? "-" : GetResolver(context).FormatObjectName(type, oid).value_or(std::to_string(oid));
}

std::string_view TruncateName(std::string_view text) { return TruncateText(text, kMaxNameBytes); }

std::string DecodeInternalChar(Format format, std::string_view bytes) {
  if (format == Format::kText) return FormatInternalChar(GetInternalCharByte(bytes));
  CheckBinarySize(TypeId::kInternalChar, bytes, 1);
  return FormatInternalChar(bytes.front());
}

char GetInternalCharByte(std::string_view text) {
  unsigned byte = 0;
  if (text.size() == 4 && text.front() == '\\' &&
      std::from_chars(text.begin() + 1, text.end(), byte, 8).ptr == text.end()) {
    return static_cast<char>(byte);
  }
  return text.empty() ? '\0' : text.front();
}

Value CastSystemValue(TypeId source, TypeId target, const Value& value) {
  if (source == TypeId::kInternalChar)
    return int64_t{static_cast<int8_t>(GetInternalCharByte(std::get<std::string>(value)))};
  const int64_t integer = std::get<int64_t>(value);
  if (target == TypeId::kInternalChar) {
    if (!std::in_range<int8_t>(integer)) ThrowOutOfRange("\"char\"");
    return FormatInternalChar(static_cast<char>(integer));
  }
  if (source == TypeId::kInt8 && !std::in_range<Oid>(integer)) ThrowOutOfRange("OID");
  return target == TypeId::kInt4 ? int64_t{static_cast<int32_t>(integer)} : int64_t{static_cast<Oid>(integer)};
}

}  // namespace hexad::sql
