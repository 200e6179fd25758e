#pragma once

#include <deque>
#include <memory>

#include "engine/btree/snapshot_reader.h"
#include "volume/volume.h"

namespace hexad::engine {

// Reads pages concurrently for background work that needs each of them once, and returns them in order. A cached page
// is copied. Others bypass the cache, so they evict nothing, and the cache's size does not limit the reads in progress.
// For one fiber.
class PageReadQueue {
 public:
  // 2 MiB in flight, like a scan's read-ahead. More would delay the acknowledgements of commits on a slow link.
  static constexpr size_t kMaxReadCount = 256;

  PageReadQueue(volume::Volume& volume, SnapshotReader& reader) : volume_(volume), reader_(reader) {}

  [[nodiscard]] bool IsEmpty() const { return reads_.empty(); }
  [[nodiscard]] bool IsFull() const { return reads_.size() >= kMaxReadCount; }

  // Starts to read the page as of `snapshot`, which may be kCurrentVersion. Never suspends.
  void PushPage(PageId page_id, Lsn snapshot);
  // Returns the oldest pushed page. Suspends and throws Error.
  std::shared_ptr<const Page> PopPage();
  void Clear() { reads_.clear(); }

  // Calls visit(index, page) for each of `page_ids`, in order. The queue is empty before and after.
  void VisitPages(std::span<const PageId> page_ids, Lsn snapshot, absl::FunctionRef<void(size_t, const Page&)> visit);

 private:
  // It may outlive the queue.
  struct Read {
    PageId page_id;
    Lsn snapshot;
    Page page;
    // If false at the end, PopPage reads through the cache, which also reports any error.
    bool is_valid = false;
    Event finished;
  };

  static void StartOldVersionRead(BufferPool& pool, LoopIndex loop, std::shared_ptr<Read> read);

  volume::Volume& volume_;
  SnapshotReader& reader_;
  std::deque<std::shared_ptr<Read>> reads_;
};

}  // namespace hexad::engine
