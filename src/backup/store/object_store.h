#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace hexad::backup {

struct ObjectInfo {
  // Relative to the listed directory. That of a subdirectory ends with '/'.
  std::string name;
  uint64_t size_bytes = 0;
};

// Immutable objects under names such as "a/b/c", with read-after-write consistency. Thread-safe. Every method suspends,
// and limits its own duration. A store that does not exist is never NotFound.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Atomic and durable. AlreadyExists leaves the object unchanged, and may stem from an attempt of this very call.
  // After any other error the object may exist, or may still appear.
  virtual absl::Status CreateObject(const std::string& name, std::string_view contents) = 0;
  // Returns fewer than `max_bytes` only at the end of the object. `max_bytes` is not 0. NotFound if there is none.
  virtual absl::StatusOr<std::string> ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) = 0;
  // `directory` is empty or ends with '/'. Sorted by name, and not recursive.
  virtual absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& directory) = 0;
  // Succeeds if there is no such object.
  virtual absl::Status DeleteObject(const std::string& name) = 0;
};

}  // namespace hexad::backup
