#pragma once

#include <array>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace hexad::backup {

// The secret from which the key of each object is derived. It is in neither etcd nor the store.
class BackupKey {
 public:
  using Bytes = std::array<unsigned char, 32>;

  // Returns the contents of a new key file: 64 hexadecimal digits and a newline.
  static std::string GenerateText();
  // The error does not quote `text`.
  static absl::StatusOr<BackupKey> Parse(std::string_view text);

  // 16 hexadecimal digits that identify the key, and do not reveal it.
  [[nodiscard]] std::string GetId() const;
  // HMAC-SHA-256 of `context`.
  [[nodiscard]] Bytes DeriveKey(std::string_view context) const;

 private:
  Bytes secret_{};
};

// From a cryptographic generator.
std::string GenerateRandomBytes(size_t size);

}  // namespace hexad::backup
