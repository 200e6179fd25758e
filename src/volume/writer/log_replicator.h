#pragma once

#include <deque>
#include <map>
#include <span>

#include "volume/writer/chunk_replicator.h"
#include "volume/writer/forwarded_feed.h"
#include "volume/writer/source_selector.h"

namespace hexad::volume {

// Sends log batches to two voters in each site. The third, the spare, gets only VDL, until a site is down, or commits
// pause while a voter of its site lags. That decision needs neither etcd nor a controller. Under load, one
// voter of each site forwards the batches to the other two.
class LogReplicator final : public ChunkReplicator {
 public:
  // SendBatch runs on `loop`. `kept_batches` are those above VDL, up to `log_end_lsn`.
  LogReplicator(const Context& context, EventLoop& loop, Lsn log_end_lsn, std::span<const BatchPointer> kept_batches,
                Callbacks callbacks);

  // Calls never overlap.
  void AdoptLogRoute(const RoutePointer& route);
  size_t SendBatch(const BatchPointer& batch) override;
  // Lets the primaries distribute the batches up to `lsn`. Each has a write quorum, and the data replicator has it.
  void ReleaseBatches(Lsn lsn);
  [[nodiscard]] pb::LogSegmentPosition GetLogPosition() const;
  [[nodiscard]] std::vector<const Node*> ListPrimaries() const;
  // The voters from which a replica may get the log. None while its rate is low.
  [[nodiscard]] std::vector<const Node*> ListPrefetchSources() const;

 private:
  struct Member {
    const Node* node;
    AppendStream* stream;
    // One of the two voters of its site that always get the log.
    bool is_primary = false;
    // A usable voter that answers.
    bool is_eligible = false;
    // It must get the log, from the writer if not by forwarding.
    bool is_fed = false;
    // The writer sends it the log.
    bool is_direct = false;
    ForwardedFeed forwarded_feed;
    // Another member of its site had acknowledged this LSN at this time.
    Lsn peer_lsn;
    TimePoint peer_time;
    // Commits have paused while it had long lacked `peer_lsn`, and it still does.
    bool is_stalled = false;
    // As a spare, it is fed until then.
    TimePoint feed_end_time = TimePoint::min();
  };

  // Returns after StopStreams.
  void RunSelection();
  // These need `mutex_`.
  // Returns false if a site has no voter that answers.
  bool SelectPrimaries();
  void DetectStalledPrimaries(TimePoint now, bool is_paused);
  void SelectFedMembers(TimePoint now, Duration pause);
  // Returns true if the log's rate calls for forwarding.
  bool MeasureRate(TimePoint now);
  void SelectSources(TimePoint now);
  void UpdateSubscriptions(TimePoint now, Duration pause);
  void StartHedges(TimePoint now);
  void SelectDirectMembers();
  void DropDistributedBatches();
  EventLoop& SelectLoop(const Node& node);
  void HandleAcknowledgement() override;
  // Records the retained batches above `recorded_lsn`, up to `lsn`, and raises `recorded_lsn`.
  void RecordLatencies(Lsn lsn, Lsn& recorded_lsn, LatencyHistogram& histogram);

  std::optional<Lsn> CollectMissingChunks(const Node& node, Lsn after_lsn, std::string& output) override;

  EventLoop& loop_;
  // Never enabled.
  RelayGroup relay_group_;
  Event selection_due_;

  // `mutex_` guards the rest.
  RoutePointer route_;
  // The loop of each site's streams. One thread cannot encrypt and send every copy of a busy log.
  std::map<std::string, EventLoop*> site_loops_;
  // One for each member of `route_`.
  std::vector<Member> members_;
  // Those above VDL, which a spare lacks.
  std::deque<BatchPointer> retained_batches_;
  // The oldest pending batch, and since when it has been that. Lsn() while none is pending.
  Lsn oldest_pending_lsn_;
  TimePoint oldest_pending_time_;
  // The moving average of how long a batch is the oldest. It rises with the time that a batch takes on the link.
  Duration typical_pause_{};
  // The bytes of the batches since `rate_start_time_`.
  size_t rate_bytes_ = 0;
  TimePoint rate_start_time_;
  SourceSelector sources_{context_.state.options.spare_duration};
  TimePoint forwarding_end_time_ = TimePoint::min();
  TimePoint prefetch_end_time_ = TimePoint::min();
  // The highest SCL that any member has had, and that all primaries have had.
  Lsn first_acknowledged_lsn_;
  Lsn last_acknowledged_lsn_;
};

}  // namespace hexad::volume
