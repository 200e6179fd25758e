#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "runtime/check.h"

namespace hexad {

// A zero-filled array on huge pages, which the kernel commits as they are first touched.
template <typename Element>
class MappedArray {
 public:
  static_assert(std::is_trivially_destructible_v<Element>);

  explicit MappedArray(size_t count)
      : mapped_bytes_(count * sizeof(Element) + kHugePageBytes),
        mapping_(
            mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
    HEXAD_CHECK(mapping_ != MAP_FAILED, "cannot map {} bytes for the cache", mapped_bytes_);
    char* const start = static_cast<char*>(mapping_) + -reinterpret_cast<uintptr_t>(mapping_) % kHugePageBytes;
    // Only a hint: without transparent huge pages the array works, with more TLB misses.
    if (count * sizeof(Element) >= kHugePageBytes) madvise(start, count * sizeof(Element), MADV_HUGEPAGE);
    elements_ = reinterpret_cast<Element*>(start);
  }
  MappedArray(const MappedArray&) = delete;
  MappedArray& operator=(const MappedArray&) = delete;
  ~MappedArray() { munmap(mapping_, mapped_bytes_); }

  Element& operator[](size_t index) const { return elements_[index]; }
  [[nodiscard]] size_t GetIndex(const Element& element) const { return &element - elements_; }

 private:
  static constexpr size_t kHugePageBytes = size_t{2} << 20;

  size_t mapped_bytes_;
  void* mapping_;
  Element* elements_ = nullptr;
};

}  // namespace hexad
