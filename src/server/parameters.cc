#include "server/parameters.h"

#include "engine/error.h"
#include "engine/sql_state.h"

namespace hexad::server {

sql::TypeId ResolveParameterType(uint32_t oid) {
  if (oid == 0) return sql::TypeId::kUnknown;
  if (const std::optional<sql::TypeId> type = sql::FindTypeByOid(oid)) return *type;
  throw engine::Error(sql_state::kFeatureNotSupported, "parameters of the type with OID {} are not supported", oid);
}

void FormatList::ThrowUnsupportedFormat(sql::Format format) {
  throw engine::Error(sql_state::kInvalidParameterValue, "unsupported format code: {}", static_cast<int>(format));
}

void FormatList::ThrowCountMismatch(size_t format_count, size_t item_count, std::string_view item_name) {
  throw engine::Error(sql_state::kProtocolViolation, "bind message has {} formats for {} {}", format_count, item_count,
                      item_name);
}

void ReadParameters(FieldReader& message_fields, std::string_view statement_name, std::span<const sql::TypeId> types,
                    const sql::ValueContext& context, std::span<sql::Value> values) {
  constexpr uint32_t kNullLength = UINT32_MAX;
  // A copy, which can stay in registers.
  FieldReader fields = message_fields;
  const FormatList formats(fields);
  const size_t parameter_count = fields.ReadInteger<uint16_t>();
  formats.CheckCount(parameter_count, "parameters");
  if (parameter_count != types.size()) {
    throw engine::Error(sql_state::kProtocolViolation,
                        "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
                        parameter_count, statement_name, types.size());
  }
  for (size_t index = 0; index < parameter_count; ++index) {
    const auto length = fields.ReadInteger<uint32_t>();
    const sql::Format format = formats.GetFormat(index);
    if (length == kNullLength) {
      values[index] = std::monostate();
    } else if (format == sql::Format::kBinary && types[index] == sql::TypeId::kInt8 && length == sizeof(int64_t)) {
      values[index] = fields.ReadInteger<int64_t>();
    } else {
      sql::DecodeValue(types[index], format, fields.ReadBytes(length), context, values[index]);
    }
  }
  message_fields = fields;
}

}  // namespace hexad::server
