#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace hexad::storage {

// Supplies the pages of one segment to a copy, each once and with every record up to the copy's new base.
class CopySource {
 public:
  virtual ~CopySource() = default;
  // Returns some more pages, encoded as pages/page_image.h describes, or none at the end. Suspends.
  virtual absl::StatusOr<std::vector<std::string>> FetchImages() = 0;
};

}  // namespace hexad::storage
