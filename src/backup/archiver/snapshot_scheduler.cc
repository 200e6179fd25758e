#include "backup/archiver/snapshot_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backup/format/object_names.h"
#include "backup/node_job.h"
#include "protocol/cuts.h"
#include "runtime/probe.h"

namespace hexad::backup {
namespace {

constexpr int kRetryPeriodCount = 3;
// Bounds the number of log runs, each of which costs the restore of every segment a request.
constexpr int kMaxSnapshotAgeInRetentions = 4;

const pb::SegmentSnapshot& GetNewestSnapshot(const pb::Catalog::Segment& segment) {
  return *segment.snapshots().rbegin();
}

uint64_t CountBytes(const pb::SegmentSnapshot& snapshot) {
  uint64_t size = 0;
  for (const pb::SortedRun& layer : snapshot.layers()) size += layer.size_bytes();
  return size;
}

// Retention can drop the log only once every segment has a newer snapshot. Returns true if those of the changed
// segments would upload no more than that log takes.
bool AreSnapshotsSmallerThanLog(const pb::Catalog& catalog) {
  uint64_t snapshot_bytes = 0;
  uint64_t replay_start = UINT64_MAX;
  for (const pb::Catalog::Segment& segment : catalog.segments()) {
    if (segment.log_bytes() > 0) snapshot_bytes += CountBytes(GetNewestSnapshot(segment));
    replay_start = std::min(replay_start, GetNewestSnapshot(segment).complete_lsn());
  }
  uint64_t log_bytes = 0;
  for (const pb::LogRun& run : catalog.log_runs()) {
    if (run.last().lsn() > replay_start) log_bytes += run.run().size_bytes();
  }
  return snapshot_bytes <= log_bytes;
}

// A node that has not restarted since the URL changed, or that has a wrong mount, uploads to another store.
absl::Status CheckUpload(const ArchiveStore& store, const pb::SortedRun& run) {
  for (const size_t index : std::set{size_t{0}, CountObjects(run) - 1}) {
    absl::Status status = store.OpenObject(FormatObjectName(run, index)).status();
    if (absl::IsNotFound(status)) {
      return MakeError(absl::StatusCode::kFailedPrecondition,
                       "{} after its upload, so the node uses another store. Check its mount, and restart it",
                       GetMessage(status));
    }
    HEXAD_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

}  // namespace

void SnapshotScheduler::Start() {
  Spawn([self = shared_from_this()] {
    while (!self->is_stopped_) {
      self->StartJobs();
      self->wakeup_.Wait(GetTime() + self->context_.options.write_period);
    }
  });
}

bool SnapshotScheduler::HasLongLog(const pb::Catalog::Segment& segment) const {
  return segment.log_bytes() >=
         std::max(context_.options.min_snapshot_log_bytes, CountBytes(GetNewestSnapshot(segment)));
}

std::vector<SegmentId> SnapshotScheduler::ListDueSegments() const {
  const pb::Catalog& catalog = context_.archive.GetCatalog();
  const uint64_t start_lsn = GetContiguousStart(catalog).GetValue();
  const Duration retention = context_.options.retention;
  const Duration max_age =
      AreSnapshotsSmallerThanLog(catalog) ? retention / 2 : kMaxSnapshotAgeInRetentions * retention;
  const int64_t min_time_us = GetRetentionTime(GetHead(catalog)) - max_age / 1us;
  std::vector<SegmentId> urgent_segments;
  std::vector<SegmentId> other_segments;
  for (const pb::Catalog::Segment& segment : catalog.segments()) {
    const pb::SegmentSnapshot& snapshot = GetNewestSnapshot(segment);
    if (jobs_.contains(snapshot.segment())) continue;
    if (snapshot.complete_lsn() < start_lsn) {
      urgent_segments.push_back(snapshot.segment());
    } else if (HasLongLog(segment) || GetRetentionTime(snapshot.usable_from()) < min_time_us) {
      other_segments.push_back(snapshot.segment());
    }
  }
  urgent_segments.insert(urgent_segments.end(), other_segments.begin(), other_segments.end());
  return urgent_segments;
}

void SnapshotScheduler::StartJobs() {
  if (ListDueSegments().empty()) return;
  const std::optional<pb::LogPosition> position = context_.follower.FetchPosition(/*needs_segment_lsns=*/true);
  // FindBaseSnapshot needs every cut below the position.
  if (!position || is_stopped_ || position->lsn() < GetContiguousStart(context_.archive.GetCatalog()).GetValue() ||
      context_.view.GetVolume()->volume_epoch().epoch() < Lsn::FromValue(position->lsn()).GetEpoch()) {
    return;
  }
  for (const SegmentId segment : ListDueSegments()) {
    if (busy_nodes_.size() < context_.options.max_snapshot_job_count) StartJob(segment, *position);
  }
}

const pb::SegmentSnapshot* SnapshotScheduler::FindBaseSnapshot(const pb::Catalog::Segment& segment) const {
  const pb::SegmentSnapshot& snapshot = GetNewestSnapshot(segment);
  const pb::VolumeEpoch& volume_epoch = context_.view.GetVolume()->volume_epoch();
  // An accepted loss of data may have voided records that its images hold.
  const Lsn newest_lsn = Lsn::FromValue(snapshot.usable_from().lsn());
  const bool may_be_void = newest_lsn.GetEpoch() < volume_epoch.pruned_epoch() || IsVoid(volume_epoch, newest_lsn);
  return may_be_void ? nullptr : &snapshot;
}

void SnapshotScheduler::StartJob(SegmentId segment_id, const pb::LogPosition& position) {
  const int index = static_cast<int>(segment_id);
  const pb::Catalog::Segment& segment = context_.archive.GetCatalog().segments(index);
  if (position.lsn() < GetNewestSnapshot(segment).complete_lsn()) return;
  pb::OpenSnapshotJob request;
  request.set_archive_directory(context_.archive.GetStore().GetDirectory());
  request.set_segment(segment_id);
  request.set_complete_lsn(position.lsn());
  request.set_required_scl(index < position.segment_lsns_size() ? position.segment_lsns(index) : 0);
  *request.mutable_run() = context_.CreateRun();
  Job job{.log_number = request.run().log_number()};
  job.snapshot.set_segment(segment_id);
  job.snapshot.set_complete_lsn(position.lsn());

  const pb::SegmentSnapshot* base = FindBaseSnapshot(segment);
  if (base != nullptr && request.required_scl() <= base->complete_lsn()) {
    RecordProbe("backup.snapshot_unchanged");
    *job.snapshot.mutable_layers() = base->layers();
    job.newest_lsn = Lsn::FromValue(position.lsn());
    jobs_.emplace(segment_id, std::move(job));
    return;
  }
  if (base != nullptr && !base->layers().empty() && !HasLongLog(segment) &&
      base->layers_size() < context_.options.max_layer_count && CountBytes(*base) < 2 * base->layers(0).size_bytes()) {
    *job.snapshot.mutable_layers() = base->layers();
    request.set_changed_after(base->complete_lsn());
  }

  std::vector<ClusterView::Voter> voters = context_.view.ListFullVoters(segment_id);
  std::erase_if(voters, [this](const ClusterView::Voter& voter) {
    const auto retry_time = retry_times_.find(voter.node);
    return busy_nodes_.contains(voter.node) || (retry_time != retry_times_.end() && GetTime() < retry_time->second);
  });
  if (voters.empty()) return;
  const ClusterView::Voter& voter = voters[context_.environment.DrawRandom() % voters.size()];
  request.set_copy_id(voter.copy_id);
  busy_nodes_.insert(voter.node);
  jobs_.emplace(segment_id, std::move(job));
  Spawn([self = shared_from_this(), voter, request] { self->RunJob(voter, request); });
}

void SnapshotScheduler::RunJob(const ClusterView::Voter& voter, const pb::OpenSnapshotJob& request) {
  absl::StatusOr<pb::JobReport> report =
      RunNodeJob(context_.environment.GetNetwork(), voter.address, request, is_stopped_);
  if (report.ok() && report->has_run()) {
    if (absl::Status status = CheckUpload(context_.archive.GetStore(), report->run()); !status.ok()) report = status;
  }
  busy_nodes_.erase(voter.node);
  wakeup_.Notify();
  if (!report.ok()) {
    RecordProbe("backup.snapshot_failed");
    retry_times_[voter.node] = GetTime() + kRetryPeriodCount * context_.options.write_period;
    failure_ = {request.segment(), MakeError(report.status().code(), "{} cannot upload segment {}: {}", voter.node,
                                             request.segment(), GetMessage(report.status()))};
    spdlog::debug("{}", GetMessage(failure_->second));
    jobs_.erase(request.segment());
    return;
  }
  RecordProbe(request.changed_after() == 0 ? "backup.snapshot_full" : "backup.snapshot_incremental");
  if (failure_ && failure_->first == request.segment()) failure_.reset();
  Job& job = jobs_.at(request.segment());
  if (report->has_run()) *job.snapshot.add_layers() = report->run();
  job.newest_lsn = Lsn::FromValue(std::max(report->newest_lsn(), request.complete_lsn()));
}

void SnapshotScheduler::AddResults(pb::LogEntry& entry) {
  const pb::LogPoint& head = entry.log_run().last();
  const pb::VolumeEpoch& volume_epoch = context_.view.GetVolume()->volume_epoch();
  if (volume_epoch.epoch() < Lsn::FromValue(head.lsn()).GetEpoch()) return;
  std::erase_if(jobs_, [&](const auto& element) {
    return element.second.newest_lsn && IsVoid(volume_epoch, *element.second.newest_lsn);
  });
  for (const auto& [segment, job] : jobs_) {
    if (!job.newest_lsn || job.newest_lsn->GetValue() > head.lsn()) continue;
    pb::SegmentSnapshot& snapshot = *entry.add_snapshots() = job.snapshot;
    *snapshot.mutable_usable_from() = head;
  }
}

void SnapshotScheduler::HandleEntry(const pb::LogEntry& entry) {
  for (const pb::SegmentSnapshot& snapshot : entry.snapshots()) jobs_.erase(snapshot.segment());
  wakeup_.Notify();
}

uint64_t SnapshotScheduler::GetOldestJobNumber() const {
  uint64_t number = UINT64_MAX;
  for (const auto& [segment, job] : jobs_) number = std::min(number, job.log_number);
  return number;
}

}  // namespace hexad::backup
