#pragma once

#include <cstddef>
#include <memory>
#include <type_traits>

#include "runtime/huge_pages.h"

namespace hexad {

// A zero-filled array on huge pages, which the kernel commits as they are first touched.
template <typename Element>
class MappedArray {
 public:
  static_assert(std::is_trivially_destructible_v<Element>);

  explicit MappedArray(size_t count) : memory_(MapMemory(count * sizeof(Element))) {}
  MappedArray(const MappedArray&) = delete;
  MappedArray& operator=(const MappedArray&) = delete;

  Element& operator[](size_t index) const { return GetElements()[index]; }
  [[nodiscard]] size_t GetIndex(const Element& element) const { return &element - GetElements(); }

 private:
  [[nodiscard]] Element* GetElements() const { return reinterpret_cast<Element*>(memory_.get()); }

  std::shared_ptr<char[]> memory_;
};

}  // namespace hexad
