#pragma once

#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "protocol/page.h"
#include "protocol/record_count.h"
#include "protocol/storage.pb.h"
#include "runtime/event_loop.h"
#include "storage/repair/copy_source.h"

namespace hexad::storage {

class CatchUpThrottle;
class CopyStore;
class VolumeService;

struct ExportedPages {
  // Ascending. There may be none.
  std::vector<PageIndex> indexes;
  std::vector<Page> pages;
  // Where to continue. Nothing after the last written page.
  std::optional<PageIndex> next_page;
};

// All that backup and restore use of a node. Constructed on the main loop. Its methods may be called from a fiber of
// any loop, and suspend.
class CopyExchange {
 public:
  CopyExchange(CopyStore& store, VolumeService& volume_service, CatchUpThrottle& throttle, EventLoop& transfer_loop)
      : store_(store), volume_service_(volume_service), throttle_(throttle), transfer_loop_(transfer_loop) {}

  // Returns the next few pages from `first_page` on, which include all that are newer than `changed_after`. Each has
  // every record up to the version's snapshot, and may be newer. It holds no read point, and yields to commits.
  absl::StatusOr<ExportedPages> ExportPages(const pb::SegmentVersion& version, Lsn changed_after, PageIndex first_page);
  // Before the volume exists: stores the pages of `source`, which is called on the caller's loop, and raises the copy's
  // base. Does nothing if the copy has that base, and returns Aborted while it is being filled.
  absl::Status ImportPages(SegmentId segment, uint64_t copy_id, ChainPoint base, CopySource& source);

 private:
  absl::Status RunImport(SegmentId segment, uint64_t copy_id, ChainPoint base, CopySource& source,
                         EventLoop& source_loop);

  CopyStore& store_;
  VolumeService& volume_service_;
  CatchUpThrottle& throttle_;
  EventLoop& main_loop_ = *EventLoop::GetCurrent();
  EventLoop& transfer_loop_;
};

}  // namespace hexad::storage
