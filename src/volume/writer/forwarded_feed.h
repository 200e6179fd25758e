#pragma once

#include <cstdint>
#include <optional>

#include "volume/writer/append_stream.h"

namespace hexad::volume {

// One log node's subscription to the log batches of another, its *source*. It decides when the writer has to send to
// that node itself. Duplicates are harmless, but fill the writer's link, which delays every node. So the writer sends
// only to a node that answers it and still lacks batches, which excludes a pause of that node or of the writer. Not
// thread-safe. See journal/decisions/log_hedging.md.
class ForwardedFeed {
 public:
  struct Observation {
    TimePoint now;
    // Null if the node should have no subscription.
    const Node* source;
    // The node's, its source's, and the highest of any log node.
    Lsn scl;
    Lsn source_scl;
    Lsn highest_scl;
    // The end of the newest batch.
    Lsn last_lsn;
    // The node must get the log even if no commit waits for it.
    bool is_fed;
    // Commits have paused at a batch that the node lacks.
    bool delays_commits;
    // The oldest pending batch was sealed over `spare_delay` ago.
    bool is_congested;
  };

  // Call every few milliseconds while batches are pending.
  void Update(const Observation& observation, const VolumeOptions& options, AppendStream& stream);
  // Null ends the subscription.
  void SetSource(const Node* source, AppendStream& stream);

  // False while the subscription is unconfirmed, or has long been behind. The writer must then send to a fed node.
  [[nodiscard]] bool IsForwarded() const { return is_forwarded_; }
  // The node delays commits and answers the writer, but its subscription delivers nothing.
  [[nodiscard]] bool IsStarved() const { return is_starved_; }
  // Has the writer send to the node until its subscription delivers again.
  void StartHedge(TimePoint now) { hedge_start_time_ = now; }
  [[nodiscard]] std::optional<TimePoint> GetHedgeStartTime() const { return hedge_start_time_; }

 private:
  // Measures how long a node has been answering the writer while a condition held.
  class ResponseTimer {
   public:
    // `answered_frame_time` is as in AppendStream. Returns nothing until the node has answered two frames in sequence:
    // one that resumes may answer the first before it reads its subscription.
    std::optional<Duration> Update(bool is_condition_met, TimePoint now, TimePoint answered_frame_time);

   private:
    TimePoint start_time_ = kNoDeadline;
    TimePoint first_answer_time_ = kNoDeadline;
  };

  // Measures since when an LSN has been behind another.
  class LagTimer {
   public:
    Duration Update(TimePoint now, Lsn lsn, Lsn leading_lsn);

   private:
    // The leading LSN at this time.
    Lsn awaited_lsn_;
    TimePoint awaited_time_;
  };

  // Of one subscription.
  struct Progress {
    // The newest batch at its start. The source may skip earlier ones.
    Lsn start_lsn;
    // The node has the batches that precede those of the subscription.
    bool is_confirmed = false;
    // How far it has brought the node, and when that last rose or was the highest SCL.
    Lsn reached_lsn;
    TimePoint progress_time;
    // Of `reached_lsn`, behind the source's SCL and behind the node's own.
    LagTimer source_lag;
    LagTimer direct_lag;
    ResponseTimer starvation;
    ResponseTimer stall;
    ResponseTimer lag;
    // The writer sends to a fed node until then.
    TimePoint direct_end_time = TimePoint::min();
  };

  void UpdateProgress(const Observation& observation, const VolumeOptions& options, AppendStream& stream,
                      TimePoint answered_frame_time, Lsn delivered_lsn);

  const Node* source_ = nullptr;
  uint64_t subscription_id_ = 0;
  // No subscription to this node starts before this time.
  const Node* failed_source_ = nullptr;
  TimePoint retry_time_ = TimePoint::min();
  Progress progress_;
  // When the node was last asked for an answer.
  TimePoint probe_time_ = TimePoint::min();
  std::optional<TimePoint> hedge_start_time_;
  bool is_forwarded_ = false;
  bool is_starved_ = false;
};

}  // namespace hexad::volume
