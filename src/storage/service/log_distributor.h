#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <string>
#include <string_view>

#include "protocol/distribution.pb.h"
#include "protocol/distribution_batch.h"
#include "protocol/frame_schedule.h"
#include "rpc/rpc_server.h"
#include "storage/copy/epoch_state.h"
#include "storage/service/log_forwarder.h"

namespace hexad::storage {

// On a log node: builds distribution batches from the log batches that the writer sends, and streams their chunks to
// the data nodes that have subscribed. It reads nothing from the WAL. If it misses a log batch, it ends its streams,
// and the writer takes over.
//
// Its methods are for the main loop, and do not suspend. The work runs on `loop`, so that it delays no commit.
class LogDistributor {
 public:
  LogDistributor(const EpochState& epochs, EventLoop& loop) : epochs_(epochs), loop_(loop) {}

  void AddHandlers(RpcServer& server);
  // It serves the subscribers that are log nodes or replicas.
  [[nodiscard]] LogForwarder& GetForwarder() { return forwarder_; }
  [[nodiscard]] bool HasSubscribers() const { return stream_count_ > 0; }
  // Both pass on what the writer of the node's epoch has sent. The first ignores `chunks` while nobody subscribes.
  void AddLogBatches(std::string_view chunks);
  void ReleaseBatches(Lsn released_lsn);

 private:
  struct Batch {
    Lsn end;
    std::string encoded_chunks;
    // Sorted by segment.
    std::vector<ChunkRange> chunks;
  };
  struct Subscriber {
    Channel& channel;
    pb::OpenChunkStream request;
    FrameSchedule schedule;
    // The next frame.
    std::string chunks;
    Lsn delivered_lsn;
    // kNoDeadline while there is nothing to send.
    TimePoint send_time = kNoDeadline;
    bool has_ended = false;
    Event wakeup;
  };

  // The rest is for `loop_`.
  absl::Status ServeSubscriber(const pb::OpenChunkStream& request, Channel& channel);
  static void QueueBatch(const Batch& batch, Subscriber& subscriber);
  static void QueueFrame(Subscriber& subscriber);
  static void EndStream(Subscriber& subscriber);
  // Returns false if `epoch` is older than the one that it has entered.
  bool EnterEpoch(Epoch epoch);
  // Ends every stream, and waits for the next mark.
  void Reset();
  absl::Status BuildBatches(std::string_view chunks);
  void PublishBatches();

  const EpochState& epochs_;
  EventLoop& loop_;
  // These two are of the main loop.
  LogForwarder forwarder_;
  size_t stream_count_ = 0;
  // Of the log batches that `loop_` has yet to decode.
  std::atomic<size_t> posted_bytes_ = 0;

  Epoch epoch_ = 0;
  std::list<Subscriber> subscribers_;
  // published_lsn_ <= built_lsn_ are ends of log batches, and both are Lsn() after Reset.
  Lsn built_lsn_;
  Lsn published_lsn_;
  Lsn released_lsn_;
  DistributionBatchBuilder builder_;
  std::string decode_buffer_;
  LogBatch log_batch_;
  // Those above `published_lsn_`. The first after Reset has no chunks, and only tells the subscribers where they start.
  std::deque<Batch> unreleased_batches_;
};

}  // namespace hexad::storage
