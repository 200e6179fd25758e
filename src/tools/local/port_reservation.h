#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/host/files.h"

namespace hexad {

// Returns the first of `port_count` consecutive free loopback ports, below the kernel's ephemeral range. This user's
// later calls avoid them for as long as `cluster_directory` exists, so a stopped cluster keeps its ports.
uint16_t ReservePorts(size_t port_count, const Path& cluster_directory);

}  // namespace hexad
