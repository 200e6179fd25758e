#pragma once

#include <list>
#include <string_view>

#include "protocol/distribution.pb.h"
#include "protocol/lsn.h"
#include "rpc/channel.h"
#include "runtime/synchronization.h"

namespace hexad::storage {

// On a log node: passes the writer's log batches on to the log nodes and replicas that have subscribed, before they
// are durable here. It belongs to the main loop.
class LogForwarder {
 public:
  enum class Sender { kWriter, kLogNode };

  // Suspends until the stream ends. The subscriber gets only what the writer of the request's epoch sends.
  void ServeSubscriber(const pb::OpenChunkStream& request, Channel& channel);
  // `chunks` are of the writer of `epoch`, which is the node's. Those from a log node go only to replicas, as two log
  // nodes may subscribe to each other while their roles change. Does not suspend.
  void ForwardBatches(Epoch epoch, Sender sender, std::string_view chunks);

  // Suspends until the log batches before `chunks` have arrived. Returns false at `deadline`.
  bool WaitForPredecessors(std::string_view chunks, TimePoint deadline);

 private:
  struct Subscriber {
    Epoch epoch;
    bool is_replica;
    Channel& channel;
    bool has_ended = false;
    Event wakeup;
  };

  void RecordArrival(std::string_view chunks);
  void QueueFrame(std::string_view chunks, Subscriber& subscriber) const;
  static void EndStream(Subscriber& subscriber);

  std::list<Subscriber> subscribers_;
  // The highest end of a log batch that has arrived.
  Lsn arrived_lsn_;
  ConditionVariable batch_arrived_;
};

}  // namespace hexad::storage
