// The scalar types of the system catalogs: oid, regclass, regtype, regnamespace, name and "char".
//
// A "char" is held as its text: empty for the byte 0, and a backslash and three octal digits for a byte above 127.
#pragma once

#include <string>
#include <string_view>

#include "sql/types.h"

namespace hexad::sql {

int64_t DecodeObjectId(TypeId type, Format format, std::string_view bytes, const ValueContext& context);
void AppendObjectIdText(TypeId type, Oid oid, const ValueContext& context, std::string& output);

// The longest prefix that fits in a name.
std::string_view TruncateName(std::string_view text);

std::string DecodeInternalChar(Format format, std::string_view bytes);
char GetInternalCharByte(std::string_view text);

// Between the OID types and the integers, or between "char" and integer.
Value CastSystemValue(TypeId source, TypeId target, const Value& value);

}  // namespace hexad::sql
