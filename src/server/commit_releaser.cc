#include "server/commit_releaser.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::server {
namespace {

// A session's commit timeout starts at most this much later.
constexpr Duration kMaxWait = 100ms;

}  // namespace

CommitReleaser::CommitReleaser(EventLoop& loop, engine::Engine& engine) : engine_(engine) {
  Spawn(loop, [this] { ReleaseForever(); });
}

bool CommitReleaser::TryAddQueue(OutputQueue& queue) {
  const Lsn lsn = queue.GetFirstBarrier().lsn;
  if (lsn < last_added_lsn_) return false;
  last_added_lsn_ = lsn;
  if (queues_.empty()) queue_added_.Notify();
  queues_.push_back(queue);
  return true;
}

void CommitReleaser::ReleaseForever() {
  while (true) {
    while (queues_.empty()) queue_added_.Wait();
    const engine::OutputBarrier barrier = queues_.front().GetFirstBarrier();
    const Lsn end_lsn = TryWaitForBarrier(barrier) ? std::max(barrier.lsn, engine_.GetVisibleLsn()) : last_added_lsn_;
    while (!queues_.empty() && queues_.front().GetFirstBarrier().lsn <= end_lsn) {
      OutputQueue& queue = queues_.front();
      queues_.pop_front();
      queue.HandleRelease();
    }
  }
}

bool CommitReleaser::TryWaitForBarrier(const engine::OutputBarrier& barrier) {
  try {
    engine_.WaitForBarrier(barrier, GetTime() + kMaxWait);
    return true;
  } catch (const engine::Error&) {
    RecordProbe("server.release_returned_to_senders");
    return false;
  }
}

}  // namespace hexad::server
