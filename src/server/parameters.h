// The parameters of Parse and Bind messages.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "server/message_reader.h"
#include "sql/types.h"

namespace hexad::server {

// Returns kUnknown for OID 0. Throws 0A000 for an unsupported type.
sql::TypeId ResolveParameterType(uint32_t oid);

// Reads a count and that many format codes.
void ReadFormats(FieldReader& fields, std::vector<sql::Format>& formats);

// Throws 08P01 unless `formats` has no entry, one, or `item_count`.
void CheckFormatCount(std::span<const sql::Format> formats, size_t item_count, std::string_view item_name);

// Reads one length-prefixed value or NULL.
void ReadParameter(FieldReader& fields, sql::TypeId type, sql::Format format, const sql::ValueContext& context,
                   sql::Value& value);

// Reads the parameter formats and values of a Bind message. `formats` is scratch space.
void ReadParameters(FieldReader& fields, std::string_view statement_name, std::span<const sql::TypeId> types,
                    const sql::ValueContext& context, std::vector<sql::Format>& formats, std::span<sql::Value> values);

}  // namespace hexad::server
