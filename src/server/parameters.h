// The parameters of Parse and Bind messages.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "server/message_reader.h"
#include "sql/types.h"

namespace hexad::server {

// Returns kUnknown for OID 0. Throws 0A000 for an unsupported type.
sql::TypeId ResolveParameterType(uint32_t oid);

// The format codes of a Bind message, in its payload.
class FormatList {
 public:
  // Reads a count and that many codes.
  explicit FormatList(FieldReader& fields)
      : codes_(fields.ReadBytes(fields.ReadInteger<uint16_t>() * sizeof(sql::Format))) {
    for (size_t offset = 0; offset < codes_.size(); offset += sizeof(sql::Format)) {
      if (const sql::Format format = LoadFormat(offset); format != sql::Format::kText && format != sql::Format::kBinary)
          [[unlikely]] {
        ThrowUnsupportedFormat(format);
      }
    }
  }

  [[nodiscard]] size_t GetCount() const { return codes_.size() / sizeof(sql::Format); }
  // As SelectFormat.
  [[nodiscard]] sql::Format GetFormat(size_t index) const {
    return codes_.empty() ? sql::Format::kText : LoadFormat(GetCount() == 1 ? 0 : index * sizeof(sql::Format));
  }
  // Throws 08P01 unless there is no code, one, or `item_count`.
  void CheckCount(size_t item_count, std::string_view item_name) const {
    if (GetCount() > 1 && GetCount() != item_count) [[unlikely]] {
      ThrowCountMismatch(GetCount(), item_count, item_name);
    }
  }

 private:
  [[noreturn]] static void ThrowUnsupportedFormat(sql::Format format);
  [[noreturn]] static void ThrowCountMismatch(size_t format_count, size_t item_count, std::string_view item_name);
  [[nodiscard]] sql::Format LoadFormat(size_t offset) const {
    return sql::Format{sql::LoadBigEndian<int16_t>({codes_.data() + offset, sizeof(sql::Format)})};
  }

  std::string_view codes_;
};

// Reads the parameter formats and values of a Bind message.
void ReadParameters(FieldReader& fields, std::string_view statement_name, std::span<const sql::TypeId> types,
                    const sql::ValueContext& context, std::span<sql::Value> values);

}  // namespace hexad::server
