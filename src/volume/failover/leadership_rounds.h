#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "runtime/backoff.h"
#include "volume/failover/probe_client.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Shows, without trusting a clock, that no successor had opened the volume at the time of a request (I9).
//
// Rounds are numbered in the order in which they begin, and one that completes vouches for every request that preceded
// its beginning. A round is any of:
//   - a batch, which completes with its write quorums;
//   - a probe of one segment's voters, which completes once a write quorum of them is still in this epoch (I10);
//   - a linearizable read of etcd that still names this writer.
// Batches cost nothing extra. The others run only while a request waits, and at a limited rate.
//
// Thread-safe. A request starts its own probe, and the reply that completes a quorum wakes it. While probes are
// frequent, the loops on their path poll instead of sleeping. See journal/decisions/leadership.md.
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
  void Abort();

 private:
  // A member of the probed segment.
  struct Witness {
    ProbeClient client;
    Backoff backoff;
    TimePoint retry_time = TimePoint::min();
    size_t pending_count = 0;
    // The latest rounds that it has been asked about, and has vouched for.
    uint64_t queried_round = 0;
    uint64_t vouched_round = 0;
  };
  struct Probe {
    uint64_t round;
    TimePoint start_time;
  };

  void RunTimers();
  // Starts whatever is due, and makes RunTimers call it again when more is.
  void Advance();
  // These need `mutex_`, and return when they are next due.
  TimePoint BeginProbeIfDue(TimePoint now);
  TimePoint HedgeIfDue(TimePoint now);
  // These need `mutex_` too.
  void SelectRoute(TimePoint now);
  void QueryWitnesses(TimePoint now);
  // Returns the latest round that has a quorum because of this reply, or 0.
  uint64_t RecordReply(size_t member_index, uint64_t round);

  // True if `body` shows that the node's copy is still in this writer's epoch.
  bool CheckReply(const Route& route, size_t member_index, const absl::StatusOr<std::string_view>& body);
  void HandleReply(uint64_t route_number, size_t member_index, const Probe& query, bool is_confirmation);
  void ReadMetadata();

  VolumeState& state_;
  const uint64_t writer_token_;
  const Epoch epoch_;
  const Callbacks callbacks_;

  EventLoop& loop_;

  alignas(64) std::atomic<uint64_t> last_begun_round_ = 0;
  std::atomic<uint64_t> requested_round_ = 0;
  std::atomic<bool> is_aborted_ = false;
  // The interval between the last two probes, and the round trip, are below kMaxPolledInterval.
  std::atomic<bool> is_polling_ = false;
  Watermark completed_round_;

  std::mutex mutex_;
  // When RunTimers next wakes, unless `timer_moved_` is notified.
  TimePoint timer_time_ = kNoDeadline;
  Event timer_moved_;
  // The latest round that is not a batch, and those of them that are incomplete.
  Probe last_probe_{0, TimePoint::min()};
  std::deque<Probe> probes_;
  // Smoothed, until a quorum has replied.
  Duration round_trip_{};
  SegmentId probed_segment_ = 0;
  RoutePointer route_;
  // Rises whenever `route_` changes. Earlier replies then do not count.
  uint64_t route_number_ = 0;
  // One for each member of `route_`.
  std::vector<Witness> witnesses_;
  // The members that probes go to: the first quorum that answered, or all until one has.
  MemberSet queried_members_ = 0;
  TimePoint selection_time_ = TimePoint::min();
  // Since when the probes of this segment have found no quorum, or kNoDeadline.
  TimePoint no_quorum_since_ = kNoDeadline;
  bool is_reading_metadata_ = false;
};

}  // namespace hexad::volume
