#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "protocol/chunk.h"
#include "protocol/server.pb.h"
#include "rpc/channel.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// On a replica: gets one epoch's log batches from the log node that the writer names, so that the writer's frames need
// only refer to them. They may be uncommitted, so only such a reference makes use of one.
// It belongs to the loop that serves peers.
class LogPrefetcher : public std::enable_shared_from_this<LogPrefetcher> {
 public:
  // `handle_progress` is called when GetRange has changed, and never after Stop.
  LogPrefetcher(VolumeState& state, Epoch epoch, std::function<void()> handle_progress)
      : state_(state), epoch_(epoch), handle_progress_(std::move(handle_progress)) {}

  // Ends the subscription to any other node. The batches stay.
  void SetSource(const pb::PrefetchSource& source);
  void Stop() { SetSource({}); }

  // The newest run of consecutive batches. Each stays until the replica's position has reached its end.
  [[nodiscard]] const pb::PrefetchedRange& GetRange() const { return range_; }
  // Returns `chunks` with the batches in place of their references. The result is valid until the next call.
  absl::StatusOr<std::string_view> ResolveReferences(std::string_view chunks);

 private:
  struct PrefetchedBatch {
    Lsn end;
    std::string chunk;
  };

  // Returns once the stream has failed, or the source has changed from `source_number`.
  absl::Status ReceiveBatches(uint64_t source_number);
  absl::Status AddBatches(std::string_view payload);
  void DropAppliedBatches();

  VolumeState& state_;
  const Epoch epoch_;
  const std::function<void()> handle_progress_;
  pb::PrefetchSource source_;
  uint64_t source_number_ = 0;
  std::shared_ptr<Channel> channel_;
  // In LSN order.
  std::deque<PrefetchedBatch> batches_;
  size_t batch_bytes_ = 0;
  pb::PrefetchedRange range_;
  std::string resolved_chunks_;
};

}  // namespace hexad::volume
