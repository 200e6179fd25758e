#include "storage/pages/page_builder.h"

#include <algorithm>

#include "protocol/redo_operations.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// A hot page can have a million outstanding records, which must not hold up the commits on the same loop.
constexpr size_t kRecordsPerYield = 2048;
constexpr size_t kChunksPerRead = 16;
constexpr size_t kBuiltPageMemoryDivisor = 4;

absl::Status ReportDamage(CopyStore& store, SegmentCopy& copy, std::span<const PageIndex> pages) {
  store.ReportDamagedPages(copy, pages);
  return MakeError(absl::StatusCode::kUnavailable, "page {} of segment {} is damaged", pages.front(), copy.segment);
}

absl::StatusOr<std::vector<Page>> ReadStoredPages(CopyStore& store, SegmentCopy& copy, std::span<const PageIndex> pages,
                                                  ReadMode mode) {
  const StoredImages stored = copy.pages.ReadImages(pages, mode);
  if (!stored.damaged_pages.empty()) return ReportDamage(store, copy, stored.damaged_pages);
  std::vector<Page> results(pages.size());
  for (size_t index = 0; index < pages.size(); ++index) {
    if (!DecodePageImage(stored.images[index], results[index]))
      return ReportDamage(store, copy, pages.subspan(index, 1));
  }
  return results;
}

// Adds the number of records to `record_count`.
void ApplyIndexedRecords(const RedoSnapshot& redo, RedoAddress last_record, Page& page, size_t& record_count) {
  std::vector<RedoAddress> addresses;
  for (RedoAddress address = last_record; address != 0; address = redo.GetPreviousRecord(address)) {
    redo.PrefetchRecord(address);
    const RedoRecord record = redo.GetRecord(address);
    if (record.lsn <= page.lsn) break;
    addresses.push_back(address);
    if (InitializesPage(record.operations)) break;
    if (addresses.size() % kRecordsPerYield == 0) Yield();
  }
  for (size_t count = addresses.size(); count > 0; --count) {
    ApplyIfNewer(redo.GetRecord(addresses[count - 1]), page).IgnoreError();
    if (count % kRecordsPerYield == 0) Yield();
  }
  record_count += addresses.size();
}

// The chunks that are not indexed, and may have a record of `pages` at or below `lsn`.
std::vector<ChunkLocation> ListUnindexedChunks(const SegmentCopy& copy, std::span<const PageIndex> pages, Lsn lsn) {
  std::vector<ChunkLocation> chunks;
  if (copy.indexed_lsn >= lsn) return chunks;
  const auto [min_page, max_page] = std::ranges::minmax(pages);
  copy.chain.VisitChunks(copy.indexed_lsn, [&, min_page = min_page, max_page = max_page](const ChunkLocation& chunk) {
    if (chunk.min_page <= max_page && chunk.max_page >= min_page) chunks.push_back(chunk);
    return chunk.end < lsn;
  });
  return chunks;
}

absl::Status ApplyUnindexedChunks(CopyStore& store, SegmentCopy& copy, std::span<const ChunkLocation> chunks,
                                  std::span<const PageIndex> pages, Lsn lsn, std::span<Page> results) {
  RecordProbe("storage.read_from_wal");
  const absl::StatusOr<std::vector<std::string>> contents = store.GetChunkLog().ReadChunks(copy, chunks);
  if (!contents.ok()) return absl::UnavailableError(contents.status().message());
  std::string buffer;
  std::vector<RedoRecord> records;
  for (std::string_view encoded : *contents) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(encoded));
    records.clear();
    HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, buffer, records));
    for (const RedoRecord& record : records) {
      const auto page = std::ranges::find(pages, record.page.index);
      if (page == pages.end() || record.lsn > lsn) continue;
      ApplyIfNewer(record, results[page - pages.begin()]).IgnoreError();
    }
  }
  return absl::OkStatus();
}

bool HasMemoryForBuiltPage(CopyStore& store) {
  size_t page_count = 0;
  for (const auto& [segment, copy] : store.GetCopies()) page_count += copy->built_pages.GetPageCount();
  return page_count < store.GetOptions().redo_memory_bytes / kBuiltPageMemoryDivisor / kPageBytes;
}

}  // namespace

absl::Status ApplyIfNewer(const RedoRecord& record, Page& page) {
  if (record.lsn <= page.lsn) return absl::OkStatus();
  if (IsPageInvalid(page) && !InitializesPage(record.operations)) [[unlikely]] {
    page.lsn = record.lsn;
    return absl::OkStatus();
  }
  absl::Status status = ApplyRedo(record, page);
  SetPageInvalid(page, !status.ok());
  if (!status.ok()) [[unlikely]] {
    RecordProbe("storage.page_invalid");
    page.lsn = record.lsn;
    // A read skips the records before an initialization, so the version must not depend on them.
    page.version = 0;
  }
  return status;
}

std::optional<DetachedPageRead> DetachedPageRead::Locate(const SegmentCopy& copy, PageIndex page, Lsn lsn,
                                                         ReadMode mode) {
  if (copy.built_pages.FindPage(page, lsn) != nullptr || !ListUnindexedChunks(copy, {&page, 1}, lsn).empty())
    return std::nullopt;
  return DetachedPageRead{copy.pages.LocateImage(page), copy.redo.GetSnapshot(), copy.redo.FindLastRecord(page, lsn),
                          lsn, mode};
}

bool DetachedPageRead::BuildPage(const StorageOptions& options, Page& page) const {
  const std::vector<std::string> images = ReadExtents({&image_location.extent, 1}, mode);
  if (!image_location.IsExpectedImage(images.front()) || !DecodePageImage(images.front(), page)) return false;
  size_t record_count = 0;
  ApplyIndexedRecords(redo, last_record, page, record_count);
  return page.lsn <= lsn && !IsPageInvalid(page) &&
         (mode != ReadMode::kCached || record_count < options.min_built_page_record_count);
}

absl::StatusOr<std::vector<Page>> ReadPages(CopyStore& store, SegmentCopy& copy, std::span<const PageIndex> pages,
                                            Lsn lsn, ReadMode mode) {
  // All three sources are located before the first suspension, so materialization cannot open a gap between them.
  const RedoSnapshot redo = copy.redo.GetSnapshot();
  std::vector<RedoAddress> last_records;
  last_records.reserve(pages.size());
  for (const PageIndex page : pages) last_records.push_back(copy.redo.FindLastRecord(page, lsn));
  const std::vector<ChunkLocation> chunks = ListUnindexedChunks(copy, pages, lsn);
  const bool uses_built_page = mode == ReadMode::kCached && pages.size() == 1;
  const uint64_t generation = copy.built_pages.GetGeneration();
  std::vector<Page> results;
  if (const Page* const page = uses_built_page ? copy.built_pages.FindPage(pages.front(), lsn) : nullptr) {
    RecordProbe("storage.built_page_read");
    results.push_back(*page);
  }
  const bool was_built = !results.empty();
  if (!was_built) {
    HEXAD_ASSIGN_OR_RETURN(results, ReadStoredPages(store, copy, pages, mode));
  }

  size_t record_count = 0;
  for (size_t index = 0; index < pages.size(); ++index) {
    ApplyIndexedRecords(redo, last_records[index], results[index], record_count);
  }
  if (uses_built_page && generation == copy.built_pages.GetGeneration() &&
      (was_built || (record_count >= store.GetOptions().min_built_page_record_count && HasMemoryForBuiltPage(store)))) {
    copy.built_pages.SavePage(pages.front(), results.front());
  }
  for (size_t index = 0; index < chunks.size(); index += kChunksPerRead) {
    const auto batch = std::span(chunks).subspan(index, std::min(kChunksPerRead, chunks.size() - index));
    HEXAD_RETURN_IF_ERROR(ApplyUnindexedChunks(store, copy, batch, pages, lsn, results));
  }
  return results;
}

}  // namespace hexad::storage
