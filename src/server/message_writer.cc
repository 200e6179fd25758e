#include "server/message_writer.h"

#include <unicode/unistr.h>

#include <algorithm>

#include "sql/types/array.h"

namespace hexad::server {
namespace {

// A diagnostic may quote a client's input, which must not break the framing or the client's decoder.
std::string SanitizeText(std::string_view text) {
  std::string sanitized;
  icu::UnicodeString::fromUTF8({text.data(), static_cast<int32_t>(text.size())}).toUTF8String(sanitized);
  std::ranges::replace(sanitized, '\0', '?');
  return sanitized;
}

}  // namespace

void MessageWriter::AddValue(sql::TypeId type, sql::Format format, const sql::Value& value,
                             const sql::ValueContext& context) {
  AddInteger<int32_t>(-1);
  if (sql::IsNull(value)) return;
  const size_t value_offset = output_.size();
  try {
    sql::AppendEncodedValue(type, format, value, context, output_);
    if (std::holds_alternative<std::string>(value) && sql::IsArray(type))
      sql::CheckEncodedArraySize(array_bytes_ += output_.size() - value_offset);
  } catch (const engine::Error&) {
    has_failed_ = true;
    throw;
  }
  StoreLength(value_offset - sizeof(int32_t), output_.size() - value_offset);
}

void AppendRowDescription(std::span<const sql::ResultColumn> columns, std::span<const sql::Format> formats,
                          std::string& output) {
  MessageWriter writer(BackendMessage::kRowDescription, output);
  writer.AddInteger<uint16_t>(columns.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    const sql::Type type = columns[i].type;
    writer.AddString(columns[i].name).AddInteger(columns[i].table_oid).AddInteger(columns[i].column_id);
    writer.AddInteger(static_cast<uint32_t>(type.id)).AddInteger(sql::GetTypeLength(type.id)).AddInteger(type.modifier);
    writer.AddInteger(static_cast<int16_t>(SelectFormat(formats, i)));
  }
}

void AppendDiagnostic(BackendMessage type, std::string_view severity, const engine::Error& error, std::string& output) {
  MessageWriter writer(type, output);
  const auto add_field = [&writer](char code, std::string_view text) {
    if (!text.empty()) writer.AddInteger(code).AddString(SanitizeText(text));
  };
  add_field('S', severity);
  add_field('V', severity);
  add_field('C', error.sql_state);
  add_field('M', error.what());
  add_field('D', error.detail);
  add_field('P', error.position == 0 ? "" : fmt::to_string(error.position));
  add_field('s', error.schema_name);
  add_field('t', error.table_name);
  add_field('c', error.column_name);
  add_field('n', error.constraint_name);
  add_field('R', error.routine_name);
  writer.AddInteger('\0');
}

}  // namespace hexad::server
