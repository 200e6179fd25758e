#pragma once

#include <atomic>
#include <deque>
#include <span>
#include <vector>

#include "storage/copy/copy_store.h"
#include "storage/repair/copy_source.h"

namespace hexad::storage {

// Verifies the pages of any number of sources, and writes them to new files of one copy. Each of its loops has files of
// its own. The caller holds the copy's PageWriteLock. It belongs to the main loop.
class PageImport {
 public:
  // With several `loops` or `is_large`, the files are preallocated, because that much data fills them. With `is_large`,
  // the writes are also larger, unless the volume is committing.
  PageImport(CopyStore& store, const SegmentCopy& copy, std::span<EventLoop* const> loops, SpaceUse space_use,
             bool is_large = false);

  // Stores every batch of `source`, which is called on `source_loop`, on the loop with `loop_index`. Returns the first
  // error. Once the disk has had no space, every call fails. Several fibers may call it at once. Suspends.
  absl::Status CopyFrom(CopySource& source, EventLoop& source_loop, size_t loop_index);

  // Call one of these once every CopyFrom has returned. Both suspend.
  // Appends the durable files to `files`, in the order of their numbers. Fails if some stored pages are not in them.
  absl::Status Finish(std::vector<PageFile>& files);
  void Discard();

 private:
  absl::Status StoreImages(const ImageBatch& batch, PageFileWriter& writer);

  const SegmentCopy& copy_;
  const std::span<EventLoop* const> loops_;
  // Each is used on its loop only.
  std::deque<PageFileWriter> writers_;
  // A batch that found no space may have been written in part, and no page may be written twice.
  std::atomic<bool> has_space_ = true;
};

}  // namespace hexad::storage
