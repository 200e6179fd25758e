#include "storage/pages/page_builder.h"

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "protocol/redo_operations.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// A hot page can have a million outstanding records, which must not hold up the commits on the same loop.
constexpr size_t kRecordsPerYield = 2048;
constexpr size_t kChunksPerRead = 16;

absl::Status MakeDamageError(const SegmentCopy& copy, PageIndex page) {
  return MakeError(absl::StatusCode::kUnavailable, "page {} of segment {} is damaged", page, copy.segment);
}

absl::Status ReportDamage(CopyStore& store, SegmentCopy& copy, std::span<const PageIndex> pages) {
  store.ReportDamagedPages(copy, pages);
  return MakeDamageError(copy, pages.front());
}

absl::StatusOr<std::vector<Page>> ReadStoredPages(CopyStore& store, SegmentCopy& copy,
                                                  std::span<const PageIndex> pages) {
  const StoredImages stored = copy.pages.ReadImages(pages);
  if (!stored.damaged_pages.empty()) return ReportDamage(store, copy, stored.damaged_pages);
  std::vector<Page> results(pages.size());
  for (size_t index = 0; index < pages.size(); ++index) {
    if (!DecodePageImage(stored.images[index], results[index]))
      return ReportDamage(store, copy, pages.subspan(index, 1));
  }
  return results;
}

// Newest first.
using RecordList = absl::InlinedVector<RedoAddress, 32>;

RecordList ListIndexedRecords(const RedoSnapshot& redo, RedoAddress last_record, const Page& page) {
  RecordList addresses;
  for (RedoAddress address = last_record; address != 0; address = redo.GetPreviousRecord(address)) {
    redo.PrefetchRecord(address);
    const RedoRecord record = redo.GetRecord(address);
    if (record.lsn <= page.lsn) break;
    addresses.push_back(address);
    if (InitializesPage(record.operations)) break;
    if (addresses.size() % kRecordsPerYield == 0) Yield();
  }
  return addresses;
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

size_t ApplyIndexedRecords(const RedoSnapshot& redo, RedoAddress last_record, Page& page, absl::Status* first_error) {
  const RecordList addresses = ListIndexedRecords(redo, last_record, page);
  for (size_t count = addresses.size(); count > 0; --count) {
    const absl::Status status = ApplyIfNewer(redo.GetRecord(addresses[count - 1]), page);
    if (first_error != nullptr) first_error->Update(status);
    if (count % kRecordsPerYield == 0) Yield();
  }
  return addresses.size();
}

bool HasUnindexedRecords(const SegmentCopy& copy, PageIndex page, Lsn lsn) {
  return copy.indexed_lsn < std::min(lsn, copy.chain.GetTail()) && !ListUnindexedChunks(copy, {&page, 1}, lsn).empty();
}

PageRead::PageRead(CopyPointer copy, PageIndex page, Lsn lsn, PageCache& cache, const Page* older_version)
    : copy_(std::move(copy)),
      lsn_(lsn),
      image_location_(older_version == nullptr ? copy_->pages.LocateImage(page) : ImageLocation()),
      redo_(copy_->redo.GetSnapshot()),
      last_record_(copy_->redo.FindLastRecord(page, lsn)),
      cached_{.page = older_version == nullptr ? nullptr : std::make_unique<Page>(*older_version),
              .id = {copy_->segment, page},
              .copy_id = copy_->id,
              .cut_count = copy_->cut_count,
              .complete_lsn = std::clamp(lsn, copy_->page_base.lsn, copy_->indexed_lsn)},
      is_cache_enabled_(cache.IsEnabled()),
      is_admitted_(older_version != nullptr || cache.ShouldAdmitPage()) {
  const auto pinned = copy_->pinned_pages.find(lsn);
  if (pinned == copy_->pinned_pages.end() || !pinned->second->pages.HasPage(page)) return;
  RecordProbe("storage.pinned_page_read");
  is_pinned_ = true;
  image_location_ = pinned->second->pages.LocateImage(page);
  cached_.page = nullptr;
}

bool PageRead::BuildPage(const StorageOptions& options, std::string_view image, Page& page) {
  if (is_pinned_) return image_location_.IsExpectedImage(image) && DecodePageImage(image, page);
  if (cached_.page != nullptr) {
    page = *cached_.page;
  } else if (!image_location_.IsExpectedImage(image) || !DecodePageImage(image, page)) {
    is_damaged_ = true;
    return false;
  }
  const size_t record_count = ApplyIndexedRecords(redo_, last_record_, page);
  const bool should_cache = is_admitted_ || (is_cache_enabled_ && record_count >= options.min_admitted_record_count);
  cached_.page = should_cache && !IsPageInvalid(page) ? std::make_unique<Page>(page) : nullptr;
  return true;
}

void PageRead::Finish(CopyStore& store, PageCache& cache) {
  if (is_damaged_) store.ReportDamagedPages(*copy_, {&cached_.id.index, 1});
  if (cached_.page != nullptr) cache.InsertPage(std::move(cached_));
}

absl::Status ReadCachedPage(CopyStore& store, PageCache& cache, const CopyPointer& copy, PageIndex index, Lsn lsn,
                            Page& page) {
  if (HasUnindexedRecords(*copy, index, lsn)) {
    HEXAD_ASSIGN_OR_RETURN(const std::vector<Page> pages, ReadPages(store, *copy, {&index, 1}, lsn));
    page = pages.front();
    return absl::OkStatus();
  }
  const PageCache::Lookup lookup = cache.FindPage(*copy, index, lsn);
  if (lookup.is_current) {
    page = *lookup.page;
    return absl::OkStatus();
  }
  PageRead read(copy, index, lsn, cache, lookup.page);
  const bool is_intact = read.BuildPage(store.GetOptions(), ReadExtents({&read.GetExtent(), 1}).front(), page);
  read.Finish(store, cache);
  return is_intact ? absl::OkStatus() : MakeDamageError(*copy, index);
}

absl::StatusOr<std::vector<Page>> ReadPages(CopyStore& store, SegmentCopy& copy, std::span<const PageIndex> pages,
                                            Lsn lsn) {
  if (!copy.HasLoadedDeltas()) {
    return MakeError(absl::StatusCode::kUnavailable, "the delta files of segment {} are being loaded", copy.segment);
  }
  // All three sources are located before the first suspension, so materialization cannot open a gap between them.
  const RedoSnapshot redo = copy.redo.GetSnapshot();
  std::vector<RedoAddress> last_records;
  last_records.reserve(pages.size());
  for (const PageIndex page : pages) last_records.push_back(copy.redo.FindLastRecord(page, lsn));
  const std::vector<ChunkLocation> chunks = ListUnindexedChunks(copy, pages, lsn);
  HEXAD_ASSIGN_OR_RETURN(std::vector<Page> results, ReadStoredPages(store, copy, pages));
  for (size_t index = 0; index < pages.size(); ++index) ApplyIndexedRecords(redo, last_records[index], results[index]);
  for (size_t index = 0; index < chunks.size(); index += kChunksPerRead) {
    const auto batch = std::span(chunks).subspan(index, std::min(kChunksPerRead, chunks.size() - index));
    HEXAD_RETURN_IF_ERROR(ApplyUnindexedChunks(store, copy, batch, pages, lsn, results));
  }
  return results;
}

}  // namespace hexad::storage
