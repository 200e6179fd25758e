#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/clock.h"

namespace hexad::backup {

// The timeout of a request that transfers up to `size_bytes`: `base_timeout`, plus their duration at 64 KiB/s.
inline Duration GetTransferTimeout(Duration base_timeout, uint64_t size_bytes) {
  constexpr uint64_t kMinBytesPerSecond = uint64_t{64} << 10;
  constexpr uint64_t kMaxSizeBytes = uint64_t{1} << 30;
  return base_timeout + std::chrono::seconds(std::min(size_bytes, kMaxSizeBytes) / kMinBytesPerSecond);
}

}  // namespace hexad::backup
