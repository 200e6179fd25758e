// The types whose values are strings: text, varchar, char, bytea and uuid.
#pragma once

#include <string>
#include <string_view>

#include "sql/types.h"

namespace hexad::sql {

inline constexpr size_t kUuidBytes = 16;

// Returns the first `character_count` characters of valid UTF-8, or all of it.
std::string_view GetCharacterPrefix(std::string_view text, size_t character_count);

// Throws 54000 above kMaxValueBytes.
void CheckValueSize(size_t byte_count);

// Enforces the length of varchar(n) or char(n), and pads the latter.
void ApplyLengthModifier(Type type, CastContext context, std::string& text);

// The parsers append to `bytes`.
void ParseBytea(std::string_view text, std::string& bytes);
void AppendByteaText(std::string_view bytes, std::string& output);
void ParseUuid(std::string_view text, std::string& bytes);
void AppendUuidText(std::string_view bytes, std::string& output);

}  // namespace hexad::sql
