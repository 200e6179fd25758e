#include "storage/pages/redo_application.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "absl/container/btree_map.h"
#include "protocol/redo_operations.h"
#include "runtime/fiber.h"
#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

constexpr size_t kPrefetchDistance = 8;

// A page that has changed by no more than this reuses its previous compression, except once in a period of versions.
constexpr size_t kMaxSimilarRecordCount = 4;
constexpr size_t kMaxSimilarOperationBytes = 512;
constexpr uint16_t kCompressionPeriod = 16;

// With this share of its pages changed, a copy's dead images would exceed the default `max_garbage_ratio`.
constexpr double kMinRewrittenPageRatio = 2. / 3;

constexpr size_t kRecordsPerYield = 16384;

void LogInvalidPage(const absl::Status& status) {
  if (!status.ok()) spdlog::error("a page is invalid until it is initialized again: {}", GetMessage(status));
}

}  // namespace

bool ApplyRecords(SegmentId segment, const RedoSnapshot& redo, const PageRecords& grouped, size_t index,
                  bool keeps_unchanged_image, std::string& image) {
  if (grouped.offsets[index] == grouped.offsets[index + 1]) return true;
  Page page;
  if (!DecodePageImage(image, page)) return false;
  const Lsn stored_lsn = page.lsn;
  const uint16_t stored_version = page.version;
  size_t operation_bytes = 0;
  for (size_t offset = grouped.offsets[index]; offset < grouped.offsets[index + 1]; ++offset) {
    if (offset + kPrefetchDistance < grouped.records.size()) {
      redo.PrefetchRecord(grouped.records[offset + kPrefetchDistance]);
    }
    const RedoRecord record = redo.GetRecord(grouped.records[offset]);
    operation_bytes += record.operations.size();
    LogInvalidPage(ApplyIfNewer(record, page));
  }
  // The version restarts when the page is initialized.
  const size_t record_count = grouped.offsets[index + 1] - grouped.offsets[index];
  const bool is_similar = !image.empty() && page.version == stored_version + record_count &&
                          record_count <= kMaxSimilarRecordCount && operation_bytes <= kMaxSimilarOperationBytes &&
                          page.version / kCompressionPeriod == stored_version / kCompressionPeriod;
  if (page.lsn == stored_lsn) {
    if (!keeps_unchanged_image) image.clear();
  } else if (is_similar) {
    UpdatePageImage({segment, grouped.pages[index]}, page, image);
  } else {
    EncodePageImage({segment, grouped.pages[index]}, page, image);
  }
  return true;
}

bool AddUnchangedPages(const PageStore& pages, PageRecords& grouped) {
  const std::vector<PageIndex> stored_pages = pages.ListPages(0, pages.GetPageLimit(), Lsn());
  std::vector<PageIndex> unchanged_pages;
  std::ranges::set_difference(stored_pages, grouped.pages, std::back_inserter(unchanged_pages));
  if (static_cast<double>(unchanged_pages.size()) >
      (1 - kMinRewrittenPageRatio) * static_cast<double>(stored_pages.size())) {
    return false;
  }
  std::vector<PageIndex> all_pages;
  std::ranges::merge(grouped.pages, unchanged_pages, std::back_inserter(all_pages));
  std::vector<uint32_t> offsets = {0};
  size_t changed_count = 0;
  for (const PageIndex page : all_pages) {
    if (changed_count < grouped.pages.size() && grouped.pages[changed_count] == page) ++changed_count;
    offsets.push_back(grouped.offsets[changed_count]);
  }
  grouped.pages = std::move(all_pages);
  grouped.offsets = std::move(offsets);
  return true;
}

UrgentPages FindUrgentPages(const RedoSnapshot& redo, RedoAddress begin, RedoAddress end) {
  absl::btree_map<PageIndex, RedoAddress> last_records;
  size_t record_count = 0;
  redo.VisitRecords(begin, end, [&](RedoAddress address, const RedoRecord& record) {
    if (InitializesPage(record.operations) || IsCheckpoint(record)) {
      last_records[record.page.index] = address;
    } else if (const auto entry = last_records.find(record.page.index); entry != last_records.end()) {
      entry->second = address;
    }
    if (++record_count % kRecordsPerYield == 0) Yield();
  });
  UrgentPages urgent;
  for (const auto& [page, address] : last_records) {
    urgent.pages.push_back(page);
    urgent.last_records.push_back(address);
  }
  return urgent;
}

bool ApplyUrgentRecords(SegmentId segment, const RedoSnapshot& redo, const UrgentPages& urgent, size_t index,
                        std::string& image) {
  Page page;
  if (!DecodePageImage(image, page)) return false;
  absl::Status status;
  if (ApplyIndexedRecords(redo, urgent.last_records[index], page, &status) == 0) {
    image.clear();
  } else {
    EncodePageImage({segment, urgent.pages[index]}, page, image);
  }
  LogInvalidPage(status);
  return true;
}

}  // namespace hexad::storage
