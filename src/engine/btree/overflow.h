// Values too large for a leaf. The leaf holds a reference: the value's size (32 bits), then the ids of its pages. If
// that list is too long, it is itself stored in pages, and the reference lists those. Overflow pages never change.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "engine/cache/atomic_write.h"

namespace hexad::engine {

// Returns the reference.
std::string CreateOverflowPages(AtomicWrite& write, std::string_view value);

struct OverflowPages {
  size_t value_bytes = 0;
  std::vector<PageId> data_pages;
  std::vector<PageId> list_pages;
};

// Appends the raw data of a page to the string.
using RawPageReader = absl::FunctionRef<void(PageId, std::string&)>;

// Reads only the list pages, if there are any.
OverflowPages ParseOverflowReference(std::string_view reference, RawPageReader read_page);

void FreeOverflowPages(AtomicWrite& write, std::string_view reference);

}  // namespace hexad::engine
