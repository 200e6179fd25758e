// Directories that outlive a process and not the machine's boot, for the restart markers of I6. They are always in
// memory, so no snapshot of a disk contains them. Every function blocks, and may be called from any thread.
#pragma once

#include <filesystem>
#include <string_view>

#include "absl/status/statusor.h"
#include "runtime/environment.h"

namespace hexad {

// Returns the boot directory of the process that has its files in `owner_directory`, and creates it if it is missing.
// It is under systemd's $RUNTIME_DIRECTORY, or else /dev/shm/hexad-UID. Its name depends on the kernel's boot id,
// `cluster_id` and the canonical path of `owner_directory`. Fails unless its parent is on a tmpfs and only this user
// can write to it.
absl::StatusOr<std::filesystem::path> CreateBootDirectory(const std::filesystem::path& owner_directory,
                                                          std::string_view cluster_id);

// Removes what a reboot would. The process must not be running.
absl::Status RemoveBootDirectory(const std::filesystem::path& owner_directory, std::string_view cluster_id);

// Removes this user's boot directories whose `owner_directory` has been deleted.
void RemoveOrphanedBootDirectories();

// Maps the BootMemory in `boot_directory` until the process ends.
absl::StatusOr<BootMemory*> MapBootMemory(const std::filesystem::path& boot_directory);

}  // namespace hexad
