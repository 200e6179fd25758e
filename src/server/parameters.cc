#include "server/parameters.h"

#include <bit>
#include <limits>

#include "engine/error.h"
#include "engine/sql_state.h"

namespace hexad::server {
namespace {

constexpr uint32_t kFloat4Oid = 700;
constexpr uint32_t kFloat8Oid = 701;

template <typename Float, typename Bits>
std::string FormatBinaryFloat(std::string_view bytes) {
  FieldReader fields(bytes);
  const auto value = std::bit_cast<Float>(fields.ReadInteger<Bits>());
  fields.ExpectEnd();
  return fmt::format("{:.{}g}", value, std::numeric_limits<Float>::digits10);
}

}  // namespace

bool IsFloatOid(uint32_t oid) { return oid == kFloat4Oid || oid == kFloat8Oid; }

sql::TypeId ResolveParameterType(uint32_t oid) {
  if (oid == 0) return sql::TypeId::kUnknown;
  if (IsFloatOid(oid)) return sql::TypeId::kNumeric;
  if (const std::optional<sql::TypeId> type = sql::FindTypeByOid(oid)) return *type;
  throw engine::Error(sql_state::kFeatureNotSupported, "parameters of the type with OID {} are not supported", oid);
}

void ReadFormats(FieldReader& fields, std::vector<sql::Format>& formats) {
  formats.clear();
  for (auto count = fields.ReadInteger<uint16_t>(); count > 0; --count) {
    const auto format = sql::Format{fields.ReadInteger<int16_t>()};
    if (format != sql::Format::kText && format != sql::Format::kBinary) {
      throw engine::Error(sql_state::kInvalidParameterValue, "unsupported format code: {}", static_cast<int>(format));
    }
    formats.push_back(format);
  }
}

void CheckFormatCount(std::span<const sql::Format> formats, size_t item_count, std::string_view item_name) {
  if (formats.size() > 1 && formats.size() != item_count) {
    throw engine::Error(sql_state::kProtocolViolation, "bind message has {} formats for {} {}", formats.size(),
                        item_count, item_name);
  }
}

void ReadParameter(FieldReader& fields, sql::TypeId type, uint32_t declared_oid, sql::Format format,
                   const sql::TimeZone& time_zone, sql::Value& value) {
  constexpr uint32_t kNullLength = UINT32_MAX;
  const auto length = fields.ReadInteger<uint32_t>();
  if (length == kNullLength) {
    value = std::monostate();
    return;
  }
  const std::string_view bytes = fields.ReadBytes(length);
  if (IsFloatOid(declared_oid) && format == sql::Format::kBinary) [[unlikely]] {
    const std::string text = declared_oid == kFloat4Oid ? FormatBinaryFloat<float, uint32_t>(bytes)
                                                        : FormatBinaryFloat<double, uint64_t>(bytes);
    sql::DecodeValue(type, sql::Format::kText, text, time_zone, value);
  } else {
    sql::DecodeValue(type, format, bytes, time_zone, value);
  }
}

}  // namespace hexad::server
