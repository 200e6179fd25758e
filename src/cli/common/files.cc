#include "cli/common/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "cli/common/command_error.h"

namespace hexad::cli {
namespace {

FileDescriptor OpenForReading(const Path& path) {
  const std::string action = "open " + path.string();
  return {open(path.c_str(), O_RDONLY | O_CLOEXEC), action};
}

void SyncParentDirectory(const Path& file) {
  const Path directory = std::filesystem::absolute(file).parent_path();
  if (fsync(OpenForReading(directory).GetValue()) != 0) ThrowSystemError("sync " + directory.string());
}

}  // namespace

FileDescriptor::FileDescriptor(int descriptor, std::string_view action) : descriptor_(descriptor) {
  if (descriptor < 0) ThrowSystemError(action);
}

FileDescriptor::~FileDescriptor() { close(descriptor_); }

DirectoryLock::DirectoryLock(const Path& directory) : descriptor_(OpenForReading(directory)) {
  if (flock(descriptor_.GetValue(), LOCK_EX) != 0) ThrowSystemError("lock " + directory.string());
}

std::string ReadFile(const Path& file) {
  const FileDescriptor descriptor = OpenForReading(file);
  std::string contents;
  std::array<char, 4096> buffer;
  while (const ssize_t byte_count = read(descriptor.GetValue(), buffer.data(), buffer.size())) {
    if (byte_count < 0) ThrowSystemError("read " + file.string());
    contents.append(buffer.data(), byte_count);
  }
  return contents;
}

std::optional<std::string> TryReadFile(const Path& file) {
  try {
    return ReadFile(file);
  } catch (const CommandError&) {
    return std::nullopt;
  }
}

std::string ReadFirstLine(const Path& file) {
  const std::string contents = ReadFile(file);
  return contents.substr(0, contents.find_first_of("\r\n"));
}

void WriteFile(const Path& file, std::string_view contents, mode_t mode) {
  if (TryReadFile(file) == contents) return;
  const std::string action = "write " + file.string();
  std::string temporary_file = file.string() + ".XXXXXX";
  const FileDescriptor descriptor(mkostemp(temporary_file.data(), O_CLOEXEC), action);
  if (write(descriptor.GetValue(), contents.data(), contents.size()) != std::ssize(contents) ||
      fchmod(descriptor.GetValue(), mode) != 0 || fsync(descriptor.GetValue()) != 0 ||
      rename(temporary_file.c_str(), file.c_str()) != 0) {
    const int error_number = errno;
    unlink(temporary_file.c_str());
    ThrowSystemError(action, error_number);
  }
  SyncParentDirectory(file);
}

void RemoveFileDurably(const Path& file) {
  if (std::filesystem::remove(file)) SyncParentDirectory(file);
}

}  // namespace hexad::cli
