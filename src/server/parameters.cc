#include "server/parameters.h"

#include "engine/error.h"
#include "engine/sql_state.h"
#include "server/message_writer.h"

namespace hexad::server {

sql::TypeId ResolveParameterType(uint32_t oid) {
  if (oid == 0) return sql::TypeId::kUnknown;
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

void ReadParameter(FieldReader& fields, sql::TypeId type, sql::Format format, const sql::ValueContext& context,
                   sql::Value& value) {
  constexpr uint32_t kNullLength = UINT32_MAX;
  const auto length = fields.ReadInteger<uint32_t>();
  if (length == kNullLength) {
    value = std::monostate();
    return;
  }
  sql::DecodeValue(type, format, fields.ReadBytes(length), context, value);
}

void ReadParameters(FieldReader& fields, std::string_view statement_name, std::span<const sql::TypeId> types,
                    const sql::ValueContext& context, std::vector<sql::Format>& formats, std::span<sql::Value> values) {
  ReadFormats(fields, formats);
  const size_t parameter_count = fields.ReadInteger<uint16_t>();
  CheckFormatCount(formats, parameter_count, "parameters");
  if (parameter_count != types.size()) {
    throw engine::Error(sql_state::kProtocolViolation,
                        "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
                        parameter_count, statement_name, types.size());
  }
  for (size_t i = 0; i < parameter_count; ++i) {
    ReadParameter(fields, types[i], SelectFormat(formats, i), context, values[i]);
  }
}

}  // namespace hexad::server
