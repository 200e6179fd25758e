#include "engine/btree/overflow.h"

#include <cstring>

#include "engine/btree/node.h"
#include "protocol/redo_operations.h"

namespace hexad::engine {
namespace {

// Covers values of 1 MiB and their encoding.
constexpr size_t kMaxInlineListBytes = 160 * kPageIdBytes;

static_assert(kMaxCellHeaderBytes + kMaxKeyBytes + sizeof(Stamp) + sizeof(uint32_t) + kMaxInlineListBytes <=
              kMaxLeafCellBytes);

constexpr size_t GetListBytes(size_t data_bytes) {
  return (data_bytes + kRawDataBytes - 1) / kRawDataBytes * kPageIdBytes;
}

static_assert(GetListBytes(GetListBytes(kMaxValueBytes)) <= kMaxInlineListBytes);

// Returns the encoded list of the pages.
std::string CreateRawPages(AtomicWrite& write, std::string_view data) {
  std::string list;
  std::string operations;
  for (size_t offset = 0; offset < data.size(); offset += kRawDataBytes) {
    operations.clear();
    AppendInitialize(operations);
    AppendWriteBytes(operations, kRawDataOffset, data.substr(offset, kRawDataBytes));
    list += EncodePageId(write.CreatePage(operations));
  }
  return list;
}

std::vector<PageId> DecodePageList(std::string_view list) {
  std::vector<PageId> pages;
  for (size_t offset = 0; offset + kPageIdBytes <= list.size(); offset += kPageIdBytes) {
    pages.push_back(DecodePageId(list.substr(offset)));
  }
  return pages;
}

}  // namespace

std::string CreateOverflowPages(AtomicWrite& write, std::string_view value) {
  std::string list = CreateRawPages(write, value);
  if (list.size() > kMaxInlineListBytes) list = CreateRawPages(write, list);
  const auto value_bytes = static_cast<uint32_t>(value.size());
  return std::string(reinterpret_cast<const char*>(&value_bytes), sizeof(value_bytes)) + list;
}

OverflowPages ParseOverflowReference(std::string_view reference, RawPageReader read_page) {
  uint32_t value_bytes = 0;
  std::memcpy(&value_bytes, reference.data(), sizeof(value_bytes));
  OverflowPages pages{value_bytes, DecodePageList(reference.substr(sizeof(value_bytes)))};
  if (GetListBytes(value_bytes) > kMaxInlineListBytes) {
    pages.list_pages = std::move(pages.data_pages);
    std::string list;
    for (const PageId page_id : pages.list_pages) read_page(page_id, list);
    pages.data_pages = DecodePageList(std::string_view(list).substr(0, GetListBytes(value_bytes)));
  }
  return pages;
}

void FreeOverflowPages(AtomicWrite& write, std::string_view reference) {
  const OverflowPages pages = ParseOverflowReference(
      reference, [&](PageId page_id, std::string& data) { data += GetRawData(write.ReadPage(page_id).GetPage()); });
  for (const PageId page_id : pages.data_pages) write.FreePage(page_id);
  for (const PageId page_id : pages.list_pages) write.FreePage(page_id);
}

}  // namespace hexad::engine
