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
  explicit FormatList(FieldReader& fields);

  [[nodiscard]] size_t GetCount() const { return codes_.size() / sizeof(sql::Format); }
  // As SelectFormat.
  [[nodiscard]] sql::Format GetFormat(size_t index) const {
    if (codes_.empty()) return sql::Format::kText;
    const size_t offset = GetCount() == 1 ? 0 : index * sizeof(sql::Format);
    return sql::Format{sql::LoadBigEndian<int16_t>({codes_.data() + offset, sizeof(sql::Format)})};
  }
  // Throws 08P01 unless there is no code, one, or `item_count`.
  void CheckCount(size_t item_count, std::string_view item_name) const;

 private:
  std::string_view codes_;
};

// Reads the parameter formats and values of a Bind message.
void ReadParameters(FieldReader& fields, std::string_view statement_name, std::span<const sql::TypeId> types,
                    const sql::ValueContext& context, std::span<sql::Value> values);

}  // namespace hexad::server
