// Sizes and durations as operators write them: "10GiB", "1.5 s".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/clock.h"

namespace hexad {

inline constexpr uint64_t kMebibyte = uint64_t{1} << 20;
inline constexpr uint64_t kGibibyte = uint64_t{1} << 30;

// Units: B, KiB, MiB, GiB and TiB, and the decimal kB, MB, GB and TB, in any case. A bare number is bytes.
std::optional<uint64_t> ParseSize(std::string_view text);
// Units: us, ms, s, m, h and d. The unit is required.
std::optional<Duration> ParseDuration(std::string_view text);

// Rounds to one decimal place: "1.5GiB".
std::string FormatSize(uint64_t byte_count);
std::string FormatDuration(Duration duration);

}  // namespace hexad
