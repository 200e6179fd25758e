#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "volume/writer/append_stream.h"

namespace hexad::volume {

// Gives each data node a *distributor*: a log node of its site, from which it gets its chunks instead of from the
// writer. The writer sends them until the node has confirmed its subscription, and again once that has ended or lags.
// Not thread-safe. See journal/decisions/log_distribution.md.
class DistributorSelector {
 public:
  explicit DistributorSelector(const VolumeOptions& options) : options_(options) {}

  // Starts a pass over the data nodes. `candidates` are the log nodes that get the log and answer. A chunk may wait
  // for its turn for `frame_interval`.
  void BeginPass(std::span<const Node* const> candidates, Duration frame_interval);
  // `dispatched_lsn` is the end of the last batch with a chunk for `node`. If the writer has to take over, returns the
  // LSN above which the node may lack chunks.
  std::optional<Lsn> UpdateNode(const Node& node, AppendStream& stream, Lsn dispatched_lsn);

  // Set while the node gets its chunks from a distributor: it has those up to here.
  [[nodiscard]] std::optional<Lsn> GetDeliveredLsn(size_t node_index) const {
    return node_index < subscriptions_.size() ? subscriptions_[node_index].delivered_lsn : std::nullopt;
  }

 private:
  struct Subscription {
    // Null while there is none.
    const Node* distributor = nullptr;
    uint64_t id = 0;
    TimePoint start_time;
    // The node's `dispatched_lsn` then.
    Lsn start_lsn;
    // Set once the node has confirmed it.
    std::optional<Lsn> delivered_lsn;
    // The node has been due to have the chunks up to this LSN since this time.
    Lsn awaited_lsn;
    TimePoint awaited_time;

    // These outlast it.
    const Node* failed_distributor = nullptr;
    int failure_count = 0;
    TimePoint retry_time = TimePoint::min();
  };

  // Updates `subscription` from the node's replies.
  bool DetectFailure(Subscription& subscription, const AppendStream& stream, Lsn dispatched_lsn) const;
  void RecordFailure(Subscription& subscription) const;
  // The candidate in `site` with the fewest subscribers, but the one that has failed only if there is no other. Or
  // null.
  const Node* SelectDistributor(const std::string& site, const Subscription& subscription);
  void SetDistributor(const Node* distributor, const Node& node, Subscription& subscription, AppendStream& stream,
                      Lsn dispatched_lsn);

  const VolumeOptions& options_;
  // By Node::index.
  std::vector<Subscription> subscriptions_;
  std::map<size_t, size_t> subscriber_counts_;
  // Of this pass.
  std::vector<const Node*> candidates_;
  Duration frame_interval_{};
  std::map<std::string, size_t> start_counts_by_site_;
};

}  // namespace hexad::volume
