// time without time zone, as microseconds from 00:00:00 to 24:00:00.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace hexad::sql {

// Accepts H:M[:S[.F]], optionally after a date, and followed by what a timestamp's time may be.
int64_t ParseTimeOfDay(std::string_view text);
// As before format version 4: 24:00 after a date is 00:00.
int64_t ParseLegacyTimeOfDay(std::string_view text);
int64_t DecodeBinaryTimeOfDay(std::string_view bytes);
// Appends HH:MM:SS[.F]. The hours may exceed 24, as those of an interval do.
void AppendTimeOfDay(uint64_t microseconds, std::string& output);
// The remainder of whole days, which is never negative.
int64_t WrapTimeOfDay(int64_t microseconds);

}  // namespace hexad::sql
