#pragma once

#include <unistd.h>

#include <string>
#include <string_view>
#include <utility>

#include "absl/status/statusor.h"

namespace hexad {

// Owns a descriptor. A negative number, as a failed system call returns, owns nothing.
class FileDescriptor {
 public:
  explicit FileDescriptor(int number = -1) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor() {
    if (IsOpen()) {
      close(number_);
    }
  }

  [[nodiscard]] bool IsOpen() const { return number_ >= 0; }
  [[nodiscard]] int GetNumber() const { return number_; }

 private:
  int number_;
};

// Returns "cannot OPERATION PATH: CAUSE". A full disk or quota is ResourceExhausted.
absl::Status MakeFileError(int error_number, std::string_view operation, std::string_view path);

// These block the calling thread.
absl::StatusOr<std::string> ReadWholeFile(const std::string& path);
absl::Status SyncDirectoryAt(const std::string& path);
absl::Status ReplaceFileDurably(const std::string& path, std::string_view contents, mode_t mode);

}  // namespace hexad
