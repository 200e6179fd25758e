#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

#include "protocol/lsn.h"

namespace hexad {

// Segments are numbered consecutively from 0.
using SegmentId = uint32_t;
using PageIndex = uint32_t;

struct PageId {
  SegmentId segment = 0;
  PageIndex index = 0;

  auto operator<=>(const PageId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, PageId page) {
    return State::combine(std::move(state), uint64_t{page.segment} << 32 | page.index);
  }
};

// The volume writes its empty commits here. Engines never use it, so it can serve as their null page id.
inline constexpr PageId kReservedPage{0, 0};

inline constexpr size_t kPageBytes = 8192;
inline constexpr size_t kPagePayloadBytes = kPageBytes - 16;

// A page that was never written is all zero.
struct Page {
  // The last record applied.
  Lsn lsn;
  // This and `reserved` are zero, except in a partial page (protocol/partial_page.h).
  uint32_t checksum;
  // Records applied since the page was last initialized, modulo 2^16: the link of the page's chain.
  uint16_t version;
  uint16_t reserved;
  // Belongs to the engine.
  std::array<char, kPagePayloadBytes> payload;
};
static_assert(sizeof(Page) == kPageBytes && std::is_trivially_copyable_v<Page>);

}  // namespace hexad
