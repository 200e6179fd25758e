// A page as it is stored and transferred:
//
//   0 checksum   4 page index   7 flags   8 page LSN   16 the Page, LZ4-compressed unless it has kPageBytes bytes
//
// The checksum is seeded with the segment, so an image is valid for one PageId only.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "protocol/page.h"

namespace hexad::storage {

// Bounds the arrays that are indexed by page: 128 GiB in a segment.
inline constexpr PageIndex kMaxSegmentPageCount = PageIndex{1} << 24;

struct PageImageHeader {
  uint32_t checksum = 0;
  PageIndex page_index : 24 = 0;
  // Repeats IsPageInvalid, so that the image need not be decompressed.
  uint32_t is_invalid : 1 = 0;
  uint32_t unused_flags : 7 = 0;
  Lsn lsn;
};

// True if a record did not apply to the page, and none has initialized it since. Servers never receive such a page.
inline bool IsPageInvalid(const Page& page) { return page.reserved != 0; }
inline void SetPageInvalid(Page& page, bool is_invalid) { page.reserved = is_invalid ? 1 : 0; }

inline constexpr size_t kMaxPageImageBytes = sizeof(PageImageHeader) + kPageBytes;

// Replaces `image`.
void EncodePageImage(PageId id, const Page& page, std::string& image);
// The same, but faster if `image` is a valid one of a version that differs in few bytes. It compresses no new bytes.
void UpdatePageImage(PageId id, const Page& page, std::string& image);

// Verifies the checksum. Safe on arbitrary input.
bool IsValidPageImage(SegmentId segment, std::string_view image);

// These require a valid image.
PageImageHeader GetPageImageHeader(std::string_view image);
// An empty `image` stands for a page that was never written. Returns false if decompression fails.
[[nodiscard]] bool DecodePageImage(std::string_view image, Page& page);

}  // namespace hexad::storage
