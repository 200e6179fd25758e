#include "storage/pages/page_image.h"

#include <lz4.h>

#include <cstring>

#include "protocol/checksum.h"

namespace hexad::storage {
namespace {

constexpr size_t kHeaderBytes = sizeof(PageImageHeader);
static_assert(kHeaderBytes == 16);

uint32_t ComputeImageChecksum(SegmentId segment, std::string_view image) {
  return ComputeChecksum(image.substr(sizeof(uint32_t)), segment);
}

}  // namespace

void EncodePageImage(PageId id, const Page& page, std::string& image) {
  image.resize(kMaxPageImageBytes);
  char* body = image.data() + kHeaderBytes;
  const int size = LZ4_compress_default(reinterpret_cast<const char*>(&page), body, kPageBytes, kPageBytes - 1);
  if (size > 0) {
    image.resize(kHeaderBytes + size);
  } else {
    std::memcpy(body, &page, kPageBytes);
  }
  PageImageHeader header{.page_index = id.index, .is_invalid = IsPageInvalid(page), .lsn = page.lsn};
  std::memcpy(image.data(), &header, kHeaderBytes);
  header.checksum = ComputeImageChecksum(id.segment, image);
  std::memcpy(image.data(), &header, kHeaderBytes);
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
