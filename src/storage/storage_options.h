#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "runtime/clock.h"

namespace hexad::storage {

struct StorageOptions {
  std::string name;
  std::string site;
  // The "host:port" at which servers, controllers and peers reach the node.
  std::string address;
  // Where to listen, if not at `address`.
  std::string listen_address;

  // Bounds the redo that is held in memory until it is materialized. Allocated as needed.
  size_t redo_memory_bytes = size_t{1} << 30;
};

// Tiny files, buffers and periods, so that a short test reaches every path.
StorageOptions CreateSmallStorageOptions();

}  // namespace hexad::storage
