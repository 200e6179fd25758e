#pragma once

#include <memory>
#include <span>
#include <vector>

#include "storage/copy/copy_store.h"
#include "storage/pages/page_cache.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {

// Reads pages of a copy whose chain has every record up to `lsn`, which no cut can void. Each result is the stored
// page with its records up to `lsn` applied, so it is newer than `lsn` if the stored page is. It may be invalid.
// Returns Unavailable if a page is damaged, and schedules its repair. Suspends if it must. It reads the disk,
// whatever is cached. Concurrent calls share their passes over the chunks that are only in the WAL.
absl::StatusOr<std::vector<Page>> ReadPages(CopyStore& store, SegmentCopy& copy, std::span<const PageIndex> pages,
                                            Lsn lsn);

// The same for a server's read, which uses and fills `cache`.
absl::Status ReadCachedPage(CopyStore& store, PageCache& cache, const CopyPointer& copy, PageIndex index, Lsn lsn,
                            Page& page);

// True if the page may have records up to `lsn` that are only in the WAL. Only ReadPages can then build it.
bool HasUnindexedRecords(const SegmentCopy& copy, PageIndex page, Lsn lsn);

// A server's read that the page cache could not answer at once. Only BuildPage may run on another loop than the main
// one.
class PageRead {
 public:
  // Holds the blocks of any image.
  static constexpr size_t kBufferBytes = RoundUpToBlock(kMaxPageImageBytes + kDiskBlockBytes - 1);

  // The arguments are as for ReadPages, and HasUnindexedRecords is false. `older_version` is null, or the page that
  // `cache` has just returned.
  PageRead(CopyPointer copy, PageIndex page, Lsn lsn, PageCache& cache, const Page* older_version);

  [[nodiscard]] Lsn GetLsn() const { return lsn_; }
  // What the caller must read for BuildPage. It has no file if that is nothing.
  [[nodiscard]] const Extent& GetExtent() const { return image_location_.extent; }
  // `image` is empty if it was not read. Returns false if the stored page is damaged. Suspends if it has many records.
  bool BuildPage(const StorageOptions& options, std::string_view image, Page& page);
  // Caches the page, or schedules its repair.
  void Finish(CopyStore& store, PageCache& cache);

 private:
  CopyPointer copy_;
  Lsn lsn_;
  ImageLocation image_location_;
  RedoSnapshot redo_;
  RedoAddress last_record_;
  // Before BuildPage it has the older version, and afterwards the page to cache.
  CachedPage cached_;
  bool is_cache_enabled_;
  bool is_admitted_;
  // The image is a pinned one, which needs no records, and is neither cached nor repaired.
  bool is_pinned_ = false;
  bool is_damaged_ = false;
};

// Applies a record, unless the page already includes it. If it does not apply, the page becomes invalid and the cause
// is returned. An invalid page takes only the LSN of later records, until one initializes it. The result depends only
// on the log, so all copies agree on it.
absl::Status ApplyIfNewer(const RedoRecord& record, Page& page);

// The same for `last_record` and the page's earlier records. Returns how many the page lacked. Yields if those are
// many.
size_t ApplyIndexedRecords(const RedoSnapshot& redo, RedoAddress last_record, Page& page,
                           absl::Status* first_error = nullptr);

}  // namespace hexad::storage
