// What a materialization computes: which pages to write, and their new images. Any loop may call these functions.
#pragma once

#include <string>
#include <vector>

#include "storage/copy/redo_index.h"
#include "storage/pages/page_store.h"

namespace hexad::storage {

// Replaces `image` with the result of applying the records of grouped.pages[index]. If it already includes them, it is
// cleared unless `keeps_unchanged_image` is set. Returns false if it is damaged.
bool ApplyRecords(SegmentId segment, const RedoSnapshot& redo, const PageRecords& grouped, size_t index,
                  bool keeps_unchanged_image, std::string& image);

// If the records change most of the stored pages, adds the others without records and returns true. Writing those too
// costs no more than cleaning them would, frees every old file at once, and leaves the copy's pages in order.
bool AddUnchangedPages(const PageStore& pages, PageRecords& grouped);

// The pages that should not wait for their copy's next materialization, in order, and the last record of each.
struct UrgentPages {
  std::vector<PageIndex> pages;
  std::vector<RedoAddress> last_records;
};

// Among the records from `begin` on that precede `end`: the pages that they initialize, which may free space, and those
// that they give a checkpoint, which bounds the records that a read applies. Yields.
UrgentPages FindUrgentPages(const RedoSnapshot& redo, RedoAddress begin, RedoAddress end);

// Like ApplyRecords, for urgent.pages[index]. An unchanged image is cleared. Yields.
bool ApplyUrgentRecords(SegmentId segment, const RedoSnapshot& redo, const UrgentPages& urgent, size_t index,
                        std::string& image);

}  // namespace hexad::storage
