#include "storage/pages/page_image.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "protocol/checksum.h"
#include "storage/pages/match_reuse.h"

namespace hexad::storage {
namespace {

constexpr size_t kHeaderBytes = sizeof(PageImageHeader);
static_assert(kHeaderBytes == 16);
// If an image grows by more, the bytes of its page have moved, and new matches are worth a search.
constexpr size_t kMaxUpdateGrowthBytes = 256;

using CompressedPage = std::array<char, kPageBytes - 1>;

uint32_t ComputeImageChecksum(SegmentId segment, std::string_view image) {
  return ComputeChecksum(image.substr(sizeof(uint32_t)), segment);
}

std::string_view GetPageBytes(const Page& page) { return {reinterpret_cast<const char*>(&page), kPageBytes}; }

void AssembleImage(PageId id, const Page& page, std::string_view body, std::string& image) {
  image.clear();
  image.reserve(kHeaderBytes + body.size());
  image.append(kHeaderBytes, '\0').append(body);
  PageImageHeader header{.page_index = id.index, .is_invalid = IsPageInvalid(page), .lsn = page.lsn};
  std::memcpy(image.data(), &header, kHeaderBytes);
  header.checksum = ComputeImageChecksum(id.segment, image);
  std::memcpy(image.data(), &header, kHeaderBytes);
}

}  // namespace

void EncodePageImage(PageId id, const Page& page, std::string& image) {
  CompressedPage body;
  const int size = LZ4_compress_default(reinterpret_cast<const char*>(&page), body.data(), kPageBytes, body.size());
  AssembleImage(id, page, size > 0 ? std::string_view(body.data(), size) : GetPageBytes(page), image);
}

void UpdatePageImage(PageId id, const Page& page, std::string& image) {
  const std::string_view old_body = std::string_view(image).substr(kHeaderBytes);
  if (old_body.size() == kPageBytes) return AssembleImage(id, page, GetPageBytes(page), image);
  CompressedPage body;
  const size_t max_size = std::min(body.size(), old_body.size() + kMaxUpdateGrowthBytes);
  const size_t size = CompressWithOldMatches(GetPageBytes(page), old_body, std::span(body).first(max_size));
  if (size == 0) return EncodePageImage(id, page, image);
  AssembleImage(id, page, {body.data(), size}, image);
}

bool IsValidPageImage(SegmentId segment, std::string_view image) {
  if (image.size() <= kHeaderBytes || image.size() > kMaxPageImageBytes) return false;
  const PageImageHeader header = GetPageImageHeader(image);
  return header.unused_flags == 0 && header.checksum == ComputeImageChecksum(segment, image);
}

PageImageHeader GetPageImageHeader(std::string_view image) {
  PageImageHeader header;
  std::memcpy(&header, image.data(), kHeaderBytes);
  return header;
}

bool DecodePageImage(std::string_view image, Page& page) {
  if (image.empty()) {
    page = {};
    return true;
  }
  const std::string_view body = image.substr(kHeaderBytes);
  if (body.size() == kPageBytes) {
    std::memcpy(&page, body.data(), kPageBytes);
    return true;
  }
  return LZ4_decompress_safe(body.data(), reinterpret_cast<char*>(&page), body.size(), kPageBytes) == kPageBytes;
}

}  // namespace hexad::storage
