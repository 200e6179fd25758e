#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <vector>

#include "runtime/backoff.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Shows, without trusting a clock, that no successor had opened the volume at the time of a request (I9).
//
// Rounds are numbered in the order in which they begin, and one that completes vouches for every request that preceded
// its beginning. A round is any of:
//   - a batch, which completes with its write quorums;
//   - a probe of one segment's voters, which completes once a write quorum of them is still in this epoch (I10);
//   - a linearizable read of etcd that still names this writer.
// Batches cost nothing extra, so the others run only while a request waits and no batch serves it soon.
//
// The public methods are thread-safe. Everything else belongs to a loop of its own. Probes use the connections
// for page reads, which are already open at a promotion.
class LeadershipRounds {
 public:
  struct Callbacks {
    // True if a batch is about to begin.
    std::function<bool()> has_unsealed_records;
    // A node is in a newer epoch.
    std::function<void(const Node&)> handle_fence;
  };

  // `epoch` is the one that this writer has opened. No callback runs before the first ConfirmLeadership.
  LeadershipRounds(VolumeState& state, uint64_t writer_token, Epoch epoch, Callbacks callbacks);

  // Suspends until a round that began after this call has completed. Returns DeadlineExceeded or Aborted otherwise.
  absl::Status ConfirmLeadership(TimePoint deadline);

  // Call before any message of the round is sent.
  uint64_t BeginRound() { return ++last_begun_round_; }
  void CompleteRound(uint64_t round) { completed_round_.Raise(round); }
  // Fails every present and later confirmation.
  void Abort() { completed_round_.Abort(); }

 private:
  // A node, or etcd. It has at most one request in progress.
  struct Witness {
    Backoff backoff;
    bool is_running = false;
    uint64_t queried_round = 0;
  };

  void Run();
  absl::Status RunProbeRound();
  void SelectRoute();
  // Calls `query` with `probe_round_`, and again with each later one that is incomplete. It returns false on failure.
  void StartQueries(Witness& witness, std::function<bool(uint64_t round)> query);
  bool ProbeNode(const Node& node, uint64_t round);
  void RecordReply(size_t member_index, uint64_t round);
  void StartMetadataReads();

  VolumeState& state_;
  const uint64_t writer_token_;
  const Epoch epoch_;
  const Callbacks callbacks_;

  alignas(64) std::atomic<uint64_t> last_begun_round_ = 0;
  std::atomic<uint64_t> requested_round_ = 0;
  Event round_requested_;
  Watermark completed_round_;

  // The latest round that is not a batch.
  uint64_t probe_round_ = 0;
  SegmentId probed_segment_ = 0;
  RoutePointer route_;
  // For each member of `route_`, the latest round that it has vouched for.
  std::vector<uint64_t> member_rounds_;
  // Since when the probes of this segment have found no quorum, or kNoDeadline.
  TimePoint no_quorum_since_ = kNoDeadline;
  // By Node::index.
  std::map<size_t, Witness> node_witnesses_;
  Witness metadata_witness_;
};

}  // namespace hexad::volume
