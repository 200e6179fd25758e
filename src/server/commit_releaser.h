#pragma once

#include <boost/intrusive/list.hpp>

#include "engine/engine.h"
#include "runtime/event_loop.h"
#include "runtime/synchronization.h"
#include "server/output_queue.h"

namespace hexad::server {

// Waits for durability on behalf of the proxied sessions of one loop. A batch of commits then wakes one fiber on each
// loop, and not one for each session. It is only a shortcut: a queue checks its own barriers before it sends, and a
// wait that is long or fails goes back to the queue's sender.
// Never destroyed. It belongs to the loop that it is given.
class CommitReleaser {
 public:
  CommitReleaser(EventLoop& loop, engine::Engine& engine);

  // Calls OutputQueue::HandleRelease once the LSN of its first barrier is durable, or the wait has failed, unless the
  // queue unlinks itself first. Returns false if that LSN is below an earlier queue's, which would delay it.
  bool TryAddQueue(OutputQueue& queue);

 private:
  [[noreturn]] void ReleaseForever();
  bool TryWaitForBarrier(const engine::OutputBarrier& barrier);

  engine::Engine& engine_;
  // In order of LSN.
  boost::intrusive::list<OutputQueue, boost::intrusive::constant_time_size<false>> queues_;
  Lsn last_added_lsn_;
  Event queue_added_;
};

}  // namespace hexad::server
