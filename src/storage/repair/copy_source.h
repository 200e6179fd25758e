#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace hexad::storage {

// Page images, encoded as pages/page_image.h describes, in one buffer.
struct ImageBatch {
  // Splits `contents`. Returns DataLoss unless it consists of valid images of `segment` with exactly `sizes`.
  [[nodiscard]] absl::StatusOr<std::vector<std::string_view>> ListImages(uint32_t segment) const;

  std::string contents;
  std::vector<uint32_t> sizes;
};

// Supplies pages of one segment to a copy, each with every record up to the copy's new base. The sources of one
// PageImport together supply each page once.
class CopySource {
 public:
  virtual ~CopySource() = default;
  // Returns some more pages, or none at the end. Suspends.
  virtual absl::StatusOr<ImageBatch> FetchImages() = 0;
  // Follows each batch that has pages. After an error, the source is not used again. Does not suspend.
  virtual void HandleStoreResult(const absl::Status& /*status*/) {}
};

}  // namespace hexad::storage
