#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/server.pb.h"
#include "runtime/synchronization.h"
#include "volume/batch.h"
#include "volume/topology.h"

namespace hexad::volume {

// On the writer, for one replica that it feeds: selects the log node from which that prefetches the log batches, and
// replaces those that it has reported by references. Any other batch is sent whole, so no fault of that node stops
// the replica. See journal/decisions/replica_prefetch.md. It belongs to the loop that serves peers.
class PrefetchTracker {
 public:
  // A frame waits for the report of its batches for as long as the last one's commit took, within these limits. Reports
  // are late when the writer's link is full, which whole batches would make worse.
  static constexpr Duration kMinReportTimeout = 5ms;
  static constexpr Duration kMaxReportTimeout = 25ms;
  // A source is dropped if over three quarters of such a period's bytes were sent whole, because the replica gets those
  // twice. The next one is named after a pause that doubles with each consecutive failure.
  static constexpr Duration kEvaluationPeriod = 1s;
  static constexpr Duration kMaxPause = 16s;

  explicit PrefetchTracker(std::string replica_site) : replica_site_(std::move(replica_site)) {}

  // Call regularly. Returns one of `candidates`, or null.
  const Node* SelectSource(std::vector<const Node*> candidates, TimePoint now);
  void HandleReport(const pb::PrefetchedRange& range);

  // Suspends until the replica has reported `batch`, unless that is unlikely to happen soon.
  void WaitForReport(const Batch& batch);
  // Appends `batch.encoded_chunks`, or their short form.
  void AppendBatch(const Batch& batch, std::string& output);

 private:
  void EvaluateSource(TimePoint now);

  const std::string replica_site_;
  const Node* source_ = nullptr;
  size_t failure_count_ = 0;
  Duration pause_{};
  // The end of the source's evaluation period, or of the pause.
  TimePoint period_end_time_ = TimePoint::min();
  // In that period.
  size_t referenced_bytes_ = 0;
  size_t sent_bytes_ = 0;

  // The replica has the batches that end above the first, up to the second.
  Lsn start_lsn_;
  Lsn end_lsn_;
  // The end of the last batch whose report was awaited in vain.
  Lsn missed_lsn_;
  Event report_arrived_;
};

}  // namespace hexad::volume
