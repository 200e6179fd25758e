#include "runtime/system/boot_directory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cerrno>
#include <cstdlib>

#include "runtime/check.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

// A symbolic link to the owner directory.
constexpr std::string_view kOwnerLinkName = "owner";
// A symbolic link whose target is the number of the owner directory's device.
constexpr std::string_view kDeviceLinkName = "device";
constexpr std::string_view kMemoryFileName = "memory";

absl::Status CreatePrivateDirectory(const fs::path& directory) {
  if (mkdir(directory.c_str(), 0700) == 0 || errno == EEXIST) return absl::OkStatus();
  return MakeFileError(errno, "create", directory.string());
}

absl::StatusOr<fs::path> CreateParentDirectory() {
  // systemd separates several directories with colons.
  const char* variable = std::getenv("RUNTIME_DIRECTORY");
  const std::string runtime_directories = variable != nullptr ? variable : "";
  fs::path parent = runtime_directories.empty() ? fmt::format("/dev/shm/hexad-{}", geteuid())
                                                : runtime_directories.substr(0, runtime_directories.find(':'));
  HEXAD_RETURN_IF_ERROR(CreatePrivateDirectory(parent));
  struct stat attributes{};
  struct statfs file_system{};
  if (lstat(parent.c_str(), &attributes) != 0 || statfs(parent.c_str(), &file_system) != 0) {
    return MakeFileError(errno, "inspect", parent.string());
  }
  if (!S_ISDIR(attributes.st_mode) || attributes.st_uid != geteuid() ||
      (attributes.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "{} is not a directory that only user {} can write to",
                     parent.string(), geteuid());
  }
  if (file_system.f_type != TMPFS_MAGIC) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "{} is not on a tmpfs", parent.string());
  }
  return parent;
}

absl::StatusOr<fs::path> ResolvePath(const fs::path& path) {
  std::error_code error;
  fs::path resolved = fs::canonical(path, error);
  if (error) return MakeFileError(error.value(), "resolve", path.string());
  return resolved;
}

absl::StatusOr<std::string> GetDirectoryName(const fs::path& canonical_owner, std::string_view cluster_id) {
  HEXAD_ASSIGN_OR_RETURN(const std::string boot_id, ReadWholeFile("/proc/sys/kernel/random/boot_id"));
  const std::string key = fmt::format("{} {} {}", boot_id, cluster_id, canonical_owner.string());
  return fmt::format("{:.64}-{:016x}", canonical_owner.filename().string(), std::hash<std::string>()(key));
}

// The device number of the absolute `path`, or of its nearest ancestor that exists.
std::string FormatNearestDevice(fs::path path) {
  struct stat attributes{};
  while (stat(path.c_str(), &attributes) != 0 && path.has_relative_path()) path = path.parent_path();
  return std::to_string(attributes.st_dev);
}

// An owner is also missing if its file system is not mounted in this mount namespace.
bool IsOwnerDeleted(const fs::path& boot_directory) {
  std::error_code error;
  const fs::path owner = fs::read_symlink(boot_directory / kOwnerLinkName, error);
  if (error || fs::status(owner, error).type() != fs::file_type::not_found) return false;
  // Release 0.2.0 records no device.
  const fs::path device = fs::read_symlink(boot_directory / kDeviceLinkName, error);
  return device.empty() || device == FormatNearestDevice(owner);
}

}  // namespace

absl::StatusOr<fs::path> CreateBootDirectory(const fs::path& owner_directory, std::string_view cluster_id) {
  HEXAD_ASSIGN_OR_RETURN(const fs::path parent, CreateParentDirectory());
  HEXAD_ASSIGN_OR_RETURN(const fs::path owner, ResolvePath(owner_directory));
  HEXAD_ASSIGN_OR_RETURN(const std::string name, GetDirectoryName(owner, cluster_id));
  HEXAD_RETURN_IF_ERROR(CreatePrivateDirectory(parent / name));
  for (const auto& [link_name, target] :
       {std::pair(kDeviceLinkName, FormatNearestDevice(owner)), std::pair(kOwnerLinkName, owner.string())}) {
    const fs::path link = parent / name / link_name;
    if (symlink(target.c_str(), link.c_str()) != 0 && errno != EEXIST) {
      return MakeFileError(errno, "create", link.string());
    }
  }
  return parent / name;
}

absl::Status RemoveBootDirectory(const fs::path& owner_directory, std::string_view cluster_id) {
  const absl::StatusOr<fs::path> parent = CreateParentDirectory();
  // CreateBootDirectory has failed in the same way.
  if (!parent.ok()) return absl::OkStatus();
  HEXAD_ASSIGN_OR_RETURN(const fs::path owner, ResolvePath(owner_directory));
  HEXAD_ASSIGN_OR_RETURN(const std::string name, GetDirectoryName(owner, cluster_id));
  std::error_code error;
  fs::remove_all(*parent / name, error);
  return error ? MakeFileError(error.value(), "remove", (*parent / name).string()) : absl::OkStatus();
}

void RemoveOrphanedBootDirectories() {
  const absl::StatusOr<fs::path> parent = CreateParentDirectory();
  if (!parent.ok()) return;
  // Errors are ignored, because another command may be removing the same directories.
  std::error_code error;
  for (fs::directory_iterator entry(*parent, error); entry != fs::directory_iterator(); entry.increment(error)) {
    if (IsOwnerDeleted(entry->path())) fs::remove_all(entry->path(), error);
  }
}

absl::StatusOr<BootMemory*> MapBootMemory(const fs::path& boot_directory) {
  const fs::path path = boot_directory / kMemoryFileName;
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.IsOpen()) return MakeFileError(errno, "open", path.string());
  // Without the allocation, the first store would raise SIGBUS if the tmpfs is full.
  if (const int error_number = posix_fallocate(file.GetNumber(), 0, sizeof(BootMemory)); error_number != 0) {
    return MakeFileError(error_number, "allocate", path.string());
  }
  void* address = mmap(nullptr, sizeof(BootMemory), PROT_READ | PROT_WRITE, MAP_SHARED, file.GetNumber(), 0);
  if (address == MAP_FAILED) return MakeFileError(errno, "map", path.string());
  return static_cast<BootMemory*>(address);
}

}  // namespace hexad
