// A running restore keeps retention from dropping its target by a pin: an empty object whose name has the target's time
// and an expiry. Retention publishes a horizon, then lists the pins, and only then trims. A restore creates its pin,
// and then checks the horizon. So one of them sees the other.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>

#include "backup/format/object_names.h"

namespace hexad::backup {

struct RestorePin {
  // `name` is without the directory.
  static std::optional<RestorePin> Parse(std::string_view name) {
    const size_t separator = name.find('-');
    const std::optional<uint64_t> target_us = ParseLeadingNumber(name);
    const std::optional<uint64_t> expiry_us = ParseLeadingNumber(name.substr(separator + 1));
    if (separator == std::string_view::npos || !target_us || !expiry_us) return std::nullopt;
    return RestorePin{static_cast<int64_t>(*target_us), static_cast<int64_t>(*expiry_us)};
  }

  [[nodiscard]] std::string FormatName(uint64_t id) const {
    return fmt::format("{}{}-{}-{:016x}", kPinDirectory, target_time_us, expiry_time_us, id);
  }

  // Both are retention times (archive.proto), so that no wall clock matters.
  int64_t target_time_us = 0;
  int64_t expiry_time_us = 0;
};

}  // namespace hexad::backup
