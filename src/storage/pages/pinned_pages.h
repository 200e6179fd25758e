// The page versions that a pinned snapshot reads, and that materialization has replaced. They are page files of their
// own, each image of which is the page at exactly that snapshot. A copy may lack any of them, and then refuses the
// read. A version that several snapshots read is stored once, for the newest of them. See
// journal/decisions/pinned_snapshots.md.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "storage/copy/redo_index.h"
#include "storage/pages/page_store.h"

namespace hexad::storage {

// Those of one copy and one snapshot. Only the main loop changes it.
struct PinnedPages {
  PinnedPages(Environment& environment, const StorageOptions& options, SegmentId segment, uint64_t file_set_id)
      : id(file_set_id), pages(environment, options, segment, file_set_id) {}

  // Random, and takes the place of the copy's id in the files' names.
  const uint64_t id;
  PageStore pages;
  // The pages that the records up to here change have been stored, if the copy had their versions.
  Lsn stored_lsn;
  // Once the snapshot has ended: of the pages below this, those that older snapshots read have been copied.
  PageIndex merged_page_limit = 0;
};

// By snapshot. That of an ended snapshot stays until the versions that older ones read have been copied.
using PinnedPageMap = std::map<Lsn, std::shared_ptr<PinnedPages>>;

// The oldest pinned image of `page` at or above `snapshot`, or null. It is the version at `snapshot` unless its LSN is
// higher, because it is the version at every LSN from its own to that of the snapshot for which it was stored.
const PageStore* FindPinnedStore(const PinnedPageMap& pinned_pages, PageIndex page, Lsn snapshot);

// Pages in order, and the last record of each at or below a snapshot, or 0.
struct PagesToPin {
  std::vector<PageIndex> pages;
  std::vector<RedoAddress> last_records;
};

// The pages for which FindPinnedStore has no result, and whose first record above `snapshot` is among those from
// `begin` on that precede `end`. Any loop may call it. Yields.
PagesToPin FindPagesToPin(const RedoSnapshot& redo, RedoAddress begin, RedoAddress end, Lsn snapshot,
                          const PinnedPageMap& pinned_pages);

// Replaces the stored `image` of `id` with its version at `snapshot`, or clears it if it is newer. Returns false if it
// is damaged. Any loop may call it. Yields.
bool BuildPinnedImage(PageId id, const RedoSnapshot& redo, RedoAddress last_record, Lsn snapshot, std::string& image);

}  // namespace hexad::storage
