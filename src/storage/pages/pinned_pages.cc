#include "storage/pages/pinned_pages.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

constexpr size_t kRecordsPerYield = 16384;

}  // namespace

const PageStore* FindPinnedStore(const PinnedPageMap& pinned_pages, PageIndex page, Lsn snapshot) {
  for (auto entry = pinned_pages.lower_bound(snapshot); entry != pinned_pages.end(); ++entry) {
    if (entry->second->pages.HasPage(page)) return &entry->second->pages;
  }
  return nullptr;
}

PagesToPin FindPagesToPin(const RedoSnapshot& redo, RedoAddress begin, RedoAddress end, Lsn snapshot,
                          const PinnedPageMap& pinned_pages) {
  std::vector<std::pair<PageIndex, RedoAddress>> entries;
  std::vector<bool> is_visited;
  size_t record_count = 0;
  redo.VisitRecords(begin, end, [&](RedoAddress address, const RedoRecord& record) {
    if (++record_count % kRecordsPerYield == 0) Yield();
    const PageIndex page = record.page.index;
    if (page >= is_visited.size()) is_visited.resize(page + size_t{1});
    if (is_visited[page]) return;
    is_visited[page] = true;
    const RedoAddress previous = redo.GetPreviousRecord(address);
    if (FindPinnedStore(pinned_pages, page, snapshot) == nullptr &&
        (previous == 0 || redo.GetRecord(previous).lsn <= snapshot)) {
      entries.emplace_back(page, previous);
    }
  });
  std::ranges::sort(entries);
  PagesToPin result;
  for (const auto& [page, address] : entries) {
    result.pages.push_back(page);
    result.last_records.push_back(address);
  }
  return result;
}

bool BuildPinnedImage(PageId id, const RedoSnapshot& redo, RedoAddress last_record, Lsn snapshot, std::string& image) {
  if (!image.empty()) {
    const Lsn stored_lsn = GetPageImageHeader(image).lsn;
    if (stored_lsn > snapshot) image.clear();
    if (stored_lsn > snapshot || last_record == 0 || redo.GetRecord(last_record).lsn <= stored_lsn) return true;
  }
  Page page;
  if (!DecodePageImage(image, page)) return false;
  ApplyIndexedRecords(redo, last_record, page);
  EncodePageImage(id, page, image);
  return true;
}

}  // namespace hexad::storage
