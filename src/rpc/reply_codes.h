// A compact encoding for a session's replies. Those of pipelined writes consist of a few constant PostgreSQL messages,
// which were a tenth of all that a writer sends.
//
// The table is fixed. An adaptive compressor would make the size of a TLS record depend on how much one session's data
// resembles another's secrets. See journal/decisions/client_side.md.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace hexad {

// Appends a code for each table entry at the start of `data`, a zero byte, and the rest of `data`. `data` may be any
// bytes. Appends nothing and returns false unless it starts with an entry.
bool TryEncodeReplies(std::string_view data, std::string& output);

// Replaces `output` with the data. Returns false if `encoded` is malformed, or the data exceeds `max_bytes`.
bool TryDecodeReplies(std::string_view encoded, size_t max_bytes, std::string& output);

}  // namespace hexad
