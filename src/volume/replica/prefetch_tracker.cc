#include "volume/replica/prefetch_tracker.h"

#include <algorithm>

#include "protocol/log_segment.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "volume/replica/batch_reference.h"

namespace hexad::volume {
namespace {

// Such a batch is one chunk of the log segment, and its seal time. One that the writer got as a replica may be several.
bool IsOwnLogBatch(const Batch& batch) {
  return batch.seal_time != TimePoint() && batch.chunks.front().segment == kLogSegment;
}

}  // namespace

const Node* PrefetchTracker::SelectSource(std::vector<const Node*> candidates, TimePoint now) {
  if (source_ != nullptr && now >= period_end_time_) EvaluateSource(now);
  const bool is_paused = source_ == nullptr && now < period_end_time_;
  if (is_paused || std::ranges::count(candidates, source_) > 0) return source_;
  std::ranges::stable_partition(candidates, [this](const Node* node) { return node->site == replica_site_; });
  source_ = candidates.empty() ? nullptr : candidates[failure_count_ % candidates.size()];
  period_end_time_ = source_ == nullptr ? now : now + kEvaluationPeriod;
  referenced_bytes_ = sent_bytes_ = 0;
  return source_;
}

void PrefetchTracker::EvaluateSource(TimePoint now) {
  if (3 * std::exchange(referenced_bytes_, 0) >= std::exchange(sent_bytes_, 0)) {
    pause_ = {};
    period_end_time_ = now + kEvaluationPeriod;
    return;
  }
  RecordProbe("volume.prefetch_source_dropped");
  source_ = nullptr;
  ++failure_count_;
  period_end_time_ = now + pause_;
  pause_ = std::clamp(2 * pause_, kEvaluationPeriod, kMaxPause);
}

void PrefetchTracker::HandleReport(const pb::PrefetchedRange& range) {
  start_lsn_ = Lsn::FromValue(range.start_lsn());
  end_lsn_ = Lsn::FromValue(range.end_lsn());
  report_arrived_.Notify();
}

void PrefetchTracker::WaitForReport(const Batch& batch) {
  if (source_ == nullptr || !IsOwnLogBatch(batch) || end_lsn_ <= missed_lsn_) return;
  const TimePoint now = GetTime();
  const TimePoint deadline = now + std::clamp(now - batch.seal_time, kMinReportTimeout, kMaxReportTimeout);
  while (end_lsn_ < batch.end) {
    if (report_arrived_.Wait(deadline)) continue;
    RecordProbe("volume.prefetch_report_missed");
    missed_lsn_ = batch.end;
    return;
  }
}

void PrefetchTracker::AppendBatch(const Batch& batch, std::string& output) {
  if (!IsOwnLogBatch(batch) || batch.end <= start_lsn_ || batch.end > end_lsn_) {
    sent_bytes_ += batch.encoded_chunks.size();
    output.append(batch.encoded_chunks);
    return;
  }
  const size_t chunk_bytes = batch.chunks.front().size;
  referenced_bytes_ += chunk_bytes;
  AppendBatchReference(batch.end, output);
  output.append(batch.encoded_chunks, chunk_bytes);
}

}  // namespace hexad::volume
