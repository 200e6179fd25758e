#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "runtime/disk.h"
#include "runtime/system/blocking_pool.h"
#include "runtime/system_environment.h"

namespace hexad {

// Creates and locks options.data_directory, and waits until no write by its previous process is in flight. Blocks.
absl::StatusOr<std::unique_ptr<Disk>> OpenSystemDisk(const SystemOptions& options, BlockingPool& pool);

}  // namespace hexad
