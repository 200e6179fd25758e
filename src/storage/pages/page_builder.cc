#include "storage/pages/page_builder.h"

#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "absl/container/inlined_vector.h"
#include "protocol/redo_operations.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {

struct PageReadRequest {
  std::span<const PageIndex> pages;
  Lsn lsn;
  // Set once a pass has served it.
  std::optional<absl::StatusOr<std::vector<Page>>> result = std::nullopt;
  // Notified when it has its result, or has become the first of SegmentCopy::unindexed_reads.
  Event event = {};
};

namespace {

// A hot page can have a million outstanding records, which must not hold up the commits on the same loop.
constexpr size_t kRecordsPerYield = 2048;
// One pass over unindexed chunks takes no further request beyond this many pages, which are 16 MiB.
constexpr size_t kMaxPagesPerScan = 2048;

absl::Status MakeDamageError(const SegmentCopy& copy, PageIndex page) {
  return MakeError(absl::StatusCode::kUnavailable, "page {} of segment {} is damaged", page, copy.segment);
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

// Visits the chunks that are not indexed, and may have a record of `pages` at or below `lsn`, until `visit` returns
// false.
void VisitUnindexedChunks(const SegmentCopy& copy, std::span<const PageIndex> pages, Lsn lsn,
                          absl::FunctionRef<bool(const ChunkLocation&)> visit) {
  if (copy.indexed_lsn >= std::min(lsn, copy.chain.GetTail()) || pages.empty()) return;
  const auto range = std::ranges::minmax(pages);
  copy.chain.VisitChunks(copy.indexed_lsn, [&](const ChunkLocation& chunk) {
    return (chunk.min_page > range.max || chunk.max_page < range.min || visit(chunk)) && chunk.end < lsn;
  });
}

bool HasUnindexedChunks(const SegmentCopy& copy, std::span<const PageIndex> pages, Lsn lsn) {
  bool has_chunk = false;
  VisitUnindexedChunks(copy, pages, lsn, [&](const ChunkLocation&) {
    has_chunk = true;
    return false;
  });
  return has_chunk;
}

// One page of a request.
struct PageTarget {
  PageIndex index = 0;
  PageReadRequest* request = nullptr;
  Page* page = nullptr;
  RedoAddress last_record = 0;
};

// `targets` are ordered by index.
absl::Status ApplyUnindexedChunks(CopyStore& store, SegmentCopy& copy, std::span<const ChunkLocation> chunks,
                                  std::span<const PageTarget> targets) {
  const StorageOptions& options = store.GetOptions();
  std::string buffer;
  std::vector<RedoRecord> records;
  size_t record_count = 0;
  while (!chunks.empty()) {
    size_t chunk_count = 1;
    for (size_t bytes = chunks.front().size; chunk_count < std::min(chunks.size(), options.max_fetch_chunk_count) &&
                                             bytes + chunks[chunk_count].size <= options.max_fetch_bytes;) {
      bytes += chunks[chunk_count++].size;
    }
    RecordProbe("storage.read_from_wal");
    const ChunkLog::ChunkContents contents = store.GetChunkLog().ReadChunks(copy, chunks.first(chunk_count));
    if (!contents.ok()) return absl::UnavailableError(contents.status().message());
    chunks = chunks.subspan(chunk_count);
    for (std::string_view encoded : *contents) {
      HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(encoded));
      records.clear();
      HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, buffer, records));
      for (const RedoRecord& record : records) {
        for (const PageTarget& target : std::ranges::equal_range(targets, record.page.index, {}, &PageTarget::index)) {
          if (record.lsn <= target.request->lsn) ApplyIfNewer(record, *target.page).IgnoreError();
        }
        if (++record_count % kRecordsPerYield == 0) Yield();
      }
    }
  }
  return absl::OkStatus();
}

// Sets the result of each request, with one pass over the unindexed chunks.
void BuildPages(CopyStore& store, SegmentCopy& copy, std::span<PageReadRequest* const> requests) {
  const auto fail_requests = [&](const absl::Status& status) {
    for (PageReadRequest* request : requests) request->result = status;
  };
  if (!copy.IsUsable() || !copy.HasLoadedDeltas()) {
    return fail_requests(MakeError(absl::StatusCode::kUnavailable, "the copy of segment {} {}", copy.segment,
                                   copy.IsUsable() ? "is loading its delta files" : "has failed or been removed"));
  }
  // All three sources are located before the first suspension, so materialization cannot open a gap between them.
  const RedoSnapshot redo = copy.redo.GetSnapshot();
  std::vector<std::vector<Page>> results(requests.size());
  std::vector<PageTarget> targets;
  Lsn max_lsn;
  for (size_t index = 0; index < requests.size(); ++index) {
    PageReadRequest& request = *requests[index];
    results[index].resize(request.pages.size());
    for (size_t offset = 0; offset < request.pages.size(); ++offset) {
      const PageIndex page = request.pages[offset];
      targets.push_back({page, &request, &results[index][offset], copy.redo.FindLastRecord(page, request.lsn)});
    }
    max_lsn = std::max(max_lsn, request.lsn);
  }
  std::ranges::stable_sort(targets, {}, &PageTarget::index);
  std::vector<PageIndex> pages;
  for (const PageTarget& target : targets) {
    if (pages.empty() || pages.back() != target.index) pages.push_back(target.index);
  }
  std::vector<ChunkLocation> chunks;
  VisitUnindexedChunks(copy, pages, max_lsn, [&](const ChunkLocation& chunk) {
    chunks.push_back(chunk);
    return true;
  });

  StoredImages stored = copy.pages.ReadImages(pages);
  std::set<PageIndex> damaged_pages(stored.damaged_pages.begin(), stored.damaged_pages.end());
  for (const PageTarget& target : targets) {
    const std::string& image = stored.images[std::ranges::lower_bound(pages, target.index) - pages.begin()];
    if (!DecodePageImage(image, *target.page)) damaged_pages.insert(target.index);
  }
  stored = {};
  store.ReportDamagedPages(copy, std::vector(damaged_pages.begin(), damaged_pages.end()));
  std::vector<absl::Status> statuses(requests.size());
  for (size_t index = 0; index < requests.size(); ++index) {
    for (const PageIndex page : requests[index]->pages) {
      if (damaged_pages.contains(page)) statuses[index].Update(MakeDamageError(copy, page));
    }
  }
  std::erase_if(targets, [&](const PageTarget& target) { return damaged_pages.contains(target.index); });
  for (const PageTarget& target : targets) ApplyIndexedRecords(redo, target.last_record, *target.page);
  if (const absl::Status status = ApplyUnindexedChunks(store, copy, chunks, targets); !status.ok()) {
    return fail_requests(status);
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    if (statuses[index].ok()) {
      requests[index]->result = std::move(results[index]);
    } else {
      requests[index]->result = statuses[index];
    }
  }
}

// Queues `request`, and returns once it has its result. A waiting request holds no page and no chunk.
void BuildPagesInSharedScan(CopyStore& store, SegmentCopy& copy, PageReadRequest& request) {
  std::vector<PageReadRequest*>& queue = copy.unindexed_reads;
  queue.push_back(&request);
  if (queue.size() > 1) request.event.Wait();
  if (request.result) return;
  Semaphore& semaphore = store.GetChunkLog().GetScanSemaphore();
  semaphore.Acquire();
  std::vector<PageReadRequest*> requests;
  for (size_t page_count = 0; requests.size() < queue.size() && page_count < kMaxPagesPerScan;) {
    page_count += requests.emplace_back(queue[requests.size()])->pages.size();
  }
  BuildPages(store, copy, requests);
  semaphore.Release();
  queue.erase(queue.begin(), queue.begin() + std::ssize(requests));
  for (PageReadRequest* served : requests) served->event.Notify();
  if (!queue.empty()) queue.front()->event.Notify();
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
  return copy.indexed_lsn < std::min(lsn, copy.chain.GetTail()) && HasUnindexedChunks(copy, {&page, 1}, lsn);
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
  const PageStore* pinned = FindPinnedStore(copy_->pinned_pages, page, lsn);
  if (pinned == nullptr) return;
  RecordProbe("storage.pinned_page_read");
  is_pinned_ = true;
  image_location_ = pinned->LocateImage(page);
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
    // A snapshot may have been pinned while the read was queued.
    if (page.lsn <= lsn || !copy->IsUsable() || HasUnindexedRecords(*copy, index, lsn)) return absl::OkStatus();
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
  PageReadRequest request{pages, lsn};
  if (copy.HasLoadedDeltas() && HasUnindexedChunks(copy, pages, lsn)) {
    BuildPagesInSharedScan(store, copy, request);
  } else {
    BuildPages(store, copy, std::array{&request});
  }
  return *std::move(request.result);
}

}  // namespace hexad::storage
