// Blocking file operations for commands. All of them throw CommandError.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/system/file_descriptor.h"

namespace hexad {

using Path = std::filesystem::path;

inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kSecretFileMode = 0600;

// Takes the result of a system call, and throws "cannot `action`" if it failed.
FileDescriptor AdoptDescriptor(int number, std::string_view action);

// Excludes other holders of the same directory's lock, in any process. The constructor blocks.
class DirectoryLock {
 public:
  explicit DirectoryLock(const Path& directory);
  // Throws if another process still holds the lock after `timeout`.
  DirectoryLock(const Path& directory, std::chrono::seconds timeout);

  // A child process that inherits it shares the lock.
  [[nodiscard]] const FileDescriptor& GetDescriptor() const { return descriptor_; }

 private:
  const FileDescriptor descriptor_;
};

std::optional<std::string> TryReadFile(const Path& file);
std::string ReadFile(const Path& file);
// Returns the first line, without its terminator.
std::string ReadFirstLine(const Path& file);

// Replaces the file atomically and durably, unless it already has these contents.
void WriteFile(const Path& file, std::string_view contents, mode_t mode = kPublicFileMode);
void RemoveFileDurably(const Path& file);

}  // namespace hexad
