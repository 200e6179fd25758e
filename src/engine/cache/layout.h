// The layout of a volume. Every page starts with the slotted-page header, and a page that was never written is
// a valid empty leaf and a valid empty bitmap, so a new volume needs only its format marker.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "engine/transaction.h"
#include "protocol/slotted_page.h"

namespace hexad::engine {

// Holds kFormatMarkerPrefix and the format version in decimal. Every commit that changes the catalog or the set of
// trees rewrites it, to notify replicas.
inline constexpr PageId kFormatPage{0, 2};
inline constexpr PageId kDirectoryRootPage{0, 3};
inline constexpr PageId kCatalogRootPage{0, 4};
// Pages of segment 0 below this index are never allocated.
inline constexpr PageIndex kFirstAllocatableIndex = 5;

inline constexpr std::string_view kFormatMarkerPrefix = "hexad btree format ";

// The engine's own tree: see engine/btree/tree_directory.h.
inline constexpr TreeId kDirectoryTree = 0;

// Format, bitmap and overflow pages hold plain bytes after the header.
inline constexpr size_t kRawDataOffset = kSlotArrayOffset;
inline constexpr size_t kRawDataBytes = kPagePayloadBytes - kRawDataOffset;

inline std::string_view GetRawData(const Page& page) { return {page.payload.data() + kRawDataOffset, kRawDataBytes}; }

// A node's height above the leaves. Zero in every page that is not an inner node.
inline constexpr size_t kLevelOffset = kEngineHeaderOffset;
inline size_t GetLevel(const Page& page) { return LoadPayloadInteger<uint8_t>(page, kLevelOffset); }

// Each segment is divided into groups. A group's first page is a bitmap with a set bit for each allocated page.
inline constexpr PageIndex kPagesPerGroup = kRawDataBytes * 8;

struct PageGroup {
  SegmentId segment = 0;
  uint32_t number = 0;

  static PageGroup FindContaining(PageId page) { return {page.segment, page.index / kPagesPerGroup}; }
  static uint32_t CountPerSegment(uint32_t pages_per_segment) { return (pages_per_segment - 1) / kPagesPerGroup + 1; }

  // The first page of the volume is kReservedPage.
  [[nodiscard]] bool IsFirstOfVolume() const { return segment == 0 && number == 0; }
  [[nodiscard]] PageId GetBitmapPage() const { return {segment, IsFirstOfVolume() ? 1 : number * kPagesPerGroup}; }
  [[nodiscard]] PageIndex GetFirstAllocatableIndex() const {
    return IsFirstOfVolume() ? kFirstAllocatableIndex : number * kPagesPerGroup + 1;
  }
  [[nodiscard]] PageIndex GetEndIndex(uint32_t pages_per_segment) const {
    return std::min<uint64_t>((uint64_t{number} + 1) * kPagesPerGroup, pages_per_segment);
  }

  bool operator==(const PageGroup&) const = default;
};

// The position of a page's bit within the raw data of its group's bitmap.
inline size_t GetBitmapByteIndex(PageIndex index) { return index % kPagesPerGroup / 8; }
inline char GetBitmapMask(PageIndex index) { return static_cast<char>(1U << (index % 8)); }

inline bool IsAllocated(const Page& bitmap, PageIndex index) {
  return (GetRawData(bitmap)[GetBitmapByteIndex(index)] & GetBitmapMask(index)) != 0;
}

// Pages refer to each other by segment and index, both little-endian.
inline constexpr size_t kPageIdBytes = sizeof(PageId);

inline std::string_view EncodePageId(const PageId& page) {
  return {reinterpret_cast<const char*>(&page), kPageIdBytes};
}

inline PageId DecodePageId(std::string_view bytes) {
  PageId page;
  std::memcpy(&page, &bytes.front(), kPageIdBytes);
  return page;
}

}  // namespace hexad::engine
