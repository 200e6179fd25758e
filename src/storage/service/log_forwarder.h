#pragma once

#include <list>
#include <string_view>

#include "protocol/lsn.h"
#include "rpc/channel.h"
#include "runtime/synchronization.h"

namespace hexad::storage {

// On a log node: passes the writer's log batches on to the log nodes that have subscribed, before they are durable
// here. It belongs to the main loop.
class LogForwarder {
 public:
  // Suspends until the stream ends. The subscriber gets only what the writer of `epoch` sends.
  void ServeSubscriber(Epoch epoch, Channel& channel);
  // `chunks` are from the writer of `epoch`, which is the node's. Does not suspend.
  void ForwardBatches(Epoch epoch, std::string_view chunks);

  // For `chunks` from any source.
  void RecordArrival(std::string_view chunks);
  // Suspends until the log batches before `chunks` have arrived. Returns false at `deadline`.
  bool WaitForPredecessors(std::string_view chunks, TimePoint deadline);

 private:
  struct Subscriber {
    Epoch epoch;
    Channel& channel;
    bool has_ended = false;
    Event wakeup;
  };

  void QueueFrame(std::string_view chunks, Subscriber& subscriber) const;
  static void EndStream(Subscriber& subscriber);

  std::list<Subscriber> subscribers_;
  // The highest end of a log batch that has arrived.
  Lsn arrived_lsn_;
  ConditionVariable batch_arrived_;
};

}  // namespace hexad::storage
