#include "engine/maintenance/page_read_queue.h"

#include "absl/cleanup/cleanup.h"
#include "engine/error.h"
#include "protocol/partial_page.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {

void PageReadQueue::PushPage(PageId page_id, Lsn snapshot) {
  const std::shared_ptr<Read> read = reads_.emplace_back(std::make_shared_for_overwrite<Read>());
  read->page_id = page_id;
  read->snapshot = snapshot;
  BufferPool& pool = reader_.GetPool();
  const LoopIndex loop = reader_.GetLoop();
  if (Frame* const frame = pool.FindFrameExactly(page_id)) {
    SharedLatch latch = frame->is_loading ? SharedLatch() : pool.TryLatchShared(*frame, page_id, loop, Access::kScan);
    if (latch && !IsPartialPage(latch.GetPage())) {
      read->is_valid = latch.GetPage().lsn <= snapshot;
      if (read->is_valid) read->page = latch.GetPage();
      read->is_valid = read->is_valid || pool.TryRollBackPage(latch, snapshot, loop, read->page);
    }
    return StartOldVersionRead(pool, loop, read);
  }
  // An uncached page has no undurable commit, so any version from VDL on is the newest. Such reads share messages.
  volume_.StartRead(page_id, std::nullopt, volume_.GetDurableLsn(), read->page, [&pool, loop, read](bool is_valid) {
    read->is_valid = is_valid && read->page.lsn <= read->snapshot;
    StartOldVersionRead(pool, loop, read);
  });
}

void PageReadQueue::StartOldVersionRead(BufferPool& pool, LoopIndex loop, std::shared_ptr<Read> read) {
  if (read->is_valid || read->snapshot == kCurrentVersion) return read->finished.Notify();
  Spawn([&pool, loop, read = std::move(read)] {
    try {
      pool.ReadStoredVersion(read->page_id, read->snapshot, {.loop = loop}, read->page);
      read->is_valid = true;
    } catch (const Error&) {
      RecordProbe("engine.queued_read_failed");
    }
    read->finished.Notify();
  });
}

std::shared_ptr<const Page> PageReadQueue::PopPage() {
  const std::shared_ptr<Read> read = std::move(reads_.front());
  reads_.pop_front();
  read->finished.Wait();
  if (!read->is_valid) reader_.CopyPage(read->page_id, read->snapshot, Access::kScan, read->page);
  return {read, &read->page};
}

void PageReadQueue::VisitPages(std::span<const PageId> page_ids, Lsn snapshot,
                               absl::FunctionRef<void(size_t, const Page&)> visit) {
  const absl::Cleanup clear_queue = [this] { Clear(); };
  size_t pushed_count = 0;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    while (pushed_count < page_ids.size() && !IsFull()) PushPage(page_ids[pushed_count++], snapshot);
    visit(index, *PopPage());
  }
}

}  // namespace hexad::engine
