#include "backup/restore/restore_coordinator.h"

#include <spdlog/spdlog.h>

#include "backup/node_job.h"
#include "backup/restore_pin.h"
#include "runtime/probe.h"

namespace hexad::backup {
namespace {

constexpr Duration kMinRoundPeriod = 50ms;
constexpr Duration kRoundPeriod = 500ms;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMaxRefreshPeriod = 1min;
// The pin of an interrupted restore holds retention for this long.
constexpr Duration kPinLifetime = 24h;
constexpr size_t kMaxJobsPerNode = 6;
// Each job costs a TLS handshake here, and over a hundred requests to the store. See journal/decisions/backup.md.
constexpr size_t kMaxJobCount = 256;
// While another coordinator's job fills a segment, this one's counts as running for at most this long.
constexpr Duration kMaxForeignJobWait = 5s;
constexpr size_t kMaxConcurrentPollCount = 64;
// A merge explains one missing object. The same result from a new plan shows damage.
constexpr size_t kMinDamageCount = 3;

}  // namespace

absl::Status CheckRestoreIdentity(metadata::ClusterStore& cluster_store, const pb::RestoreSpec& spec,
                                  bool should_claim) {
  for (; spec.volume_id() != 0; Sleep(kRoundPeriod)) {
    const absl::StatusOr<uint64_t> volume_id = cluster_store.ReadVolumeId(GetTime() + kRequestTimeout);
    if (!volume_id.ok()) continue;
    if (*volume_id == spec.volume_id()) break;
    if (*volume_id != 0) {
      return MakeError(
          absl::StatusCode::kFailedPrecondition,
          "this cluster restores a backup into volume {:016x}, but etcd has the data of volume {:016x}. Stop "
          "every process, move the data directories of all etcd members and nodes away, and start again",
          spec.volume_id(), *volume_id);
    }
    if (!should_claim || cluster_store.BeginRestore(spec.volume_id(), GetTime() + kRequestTimeout).ok()) break;
  }
  return absl::OkStatus();
}

RestoreStatus RestoreCoordinator::GetStatus() const {
  const std::scoped_lock lock(status_mutex_);
  return status_;
}

void RestoreCoordinator::Run() {
  if (const absl::Status status = CheckRestoreIdentity(cluster_store_, spec_, /*should_claim=*/true); !status.ok()) {
    spdlog::error("cannot restore the backup: {}", GetMessage(status));
    const std::scoped_lock lock(status_mutex_);
    status_ = {.problem = std::string(GetMessage(status)), .is_backup_unusable = true};
    return;
  }
  while (true) {
    const bool has_view = view_.Refresh(GetTime() + kRequestTimeout).ok();
    if (view_.GetVolume()) break;
    if (has_view) RunRound();
    Sleep(kMinRoundPeriod);
    job_finished_.Wait(GetTime() + kRoundPeriod);
  }
  is_finished_ = true;
  clients_.clear();
  if (!pin_name_.empty()) archive_.GetStore().DeleteObject(pin_name_).IgnoreError();
  const std::scoped_lock lock(status_mutex_);
  status_ = {.is_finished = true};
}

void RestoreCoordinator::RefreshArchive() {
  archive_status_ = archive_.Refresh();
  const Duration retention = archive_.GetCatalog().retention_us() * 1us;
  next_refresh_time_ =
      GetTime() + (archive_status_.ok() ? std::clamp(retention / 16, kRetryDelay, kMaxRefreshPeriod) : kRetryDelay);
  RenewPin();
}

// Most restores end long before retention nears their target, and so write nothing to the store.
void RestoreCoordinator::RenewPin() {
  const pb::Catalog& catalog = archive_.GetCatalog();
  const int64_t head_time_us = GetRetentionTime(GetHead(catalog));
  const int64_t target_time_us = GetRetentionTime(spec_.target());
  if (target_time_us > head_time_us - catalog.retention_us() / 2 || head_time_us < pin_renewal_time_us_) return;
  const RestorePin pin{target_time_us, head_time_us + kPinLifetime / 1us};
  const std::string name = pin.FormatName(environment_.DrawRandom());
  const absl::Status status = archive_.GetStore().WriteObject(name, {});
  if (!status.ok() && !absl::IsAlreadyExists(status)) {
    return spdlog::warn("cannot keep retention from the target of this restore: {}", GetMessage(status));
  }
  RecordProbe("backup.restore_pinned");
  pin_renewal_time_us_ = head_time_us + kPinLifetime / 2 / 1us;
  if (const std::string old_name = std::exchange(pin_name_, name); !old_name.empty()) {
    archive_.GetStore().DeleteObject(old_name).IgnoreError();
  }
}

std::map<uint64_t, uint64_t> RestoreCoordinator::PollNodes() {
  std::map<std::string, pb::NodeStatusRequest> requests;
  for (SegmentId segment = 0; segment < segments_.size(); ++segment) {
    for (const ClusterView::Voter& voter : view_.ListFullVoters(segment)) {
      pb::NodeStatusRequest& request = requests[voter.address];
      if (!segments_[segment].is_loaded) continue;
      pb::NodeStatusRequest::CatchUpTarget& target = *request.add_catch_up_targets();
      target.set_segment(segment);
      target.set_lsn(spec_.target().lsn());
    }
  }
  std::map<uint64_t, uint64_t> scls;
  auto next_request = requests.begin();
  RunConcurrently(requests.size(), kMaxConcurrentPollCount, [&](size_t) {
    const auto& [address, request] = *next_request++;
    RpcClient& client =
        clients_.try_emplace(address, environment_.GetNetwork(), *EventLoop::GetCurrent(), address).first->second;
    const absl::StatusOr<pb::NodeStatus> reply = client.Call<pb::NodeStatus>(request, GetTime() + kRequestTimeout);
    if (!reply.ok()) return;
    for (const pb::CopyStatus& copy : reply->copies()) {
      if (copy.state() != pb::COPY_FAILED) scls[copy.copy_id()] = copy.scl();
    }
  });
  return scls;
}

void RestoreCoordinator::RunRound() {
  if (GetTime() >= next_refresh_time_) RefreshArchive();
  const std::map<uint64_t, uint64_t> scls = PollNodes();
  RestoreStatus status;
  for (SegmentId id = 0; id < segments_.size(); ++id) {
    Segment& segment = segments_[id];
    std::vector<ClusterView::Voter> voters = view_.ListFullVoters(id);
    status.copy_count += voters.size();
    std::erase_if(voters, [&](const ClusterView::Voter& voter) { return !scls.contains(voter.copy_id); });
    const size_t filled_count = std::ranges::count_if(
        voters, [&](const ClusterView::Voter& voter) { return scls.at(voter.copy_id) >= spec_.target().lsn(); });
    status.filled_copy_count += filled_count;
    if (!std::exchange(segment.is_loaded, filled_count > 0) && segment.is_loaded) job_finished_.Notify();
    if (segment.is_loaded) continue;
    if (!segment.is_running && !voters.empty() && GetTime() >= segment.retry_time) StartJob(id, voters);
    const bool is_first_retry = segment.is_running && segment.failure_count == 1;
    if (!segment.status.ok() && !is_first_retry && !status.is_backup_unusable) {
      status.problem = fmt::format("segment {}: {}", id, GetMessage(segment.status));
      status.is_backup_unusable = segment.damage_count >= kMinDamageCount;
    }
  }
  const std::scoped_lock lock(status_mutex_);
  status_ = std::move(status);
}

void RestoreCoordinator::StartJob(SegmentId segment, const std::vector<ClusterView::Voter>& voters) {
  const ClusterView::Voter& voter = voters[(segment + segments_[segment].failure_count) % voters.size()];
  if (job_count_ >= kMaxJobCount || job_counts_[voter.node] >= kMaxJobsPerNode) return;
  absl::StatusOr<pb::SegmentPlan> plan = PlanSegment(FindHistory(archive_.GetCatalog(), spec_.history_id()), segment,
                                                     Lsn::FromValue(spec_.target().lsn()));
  if (!plan.ok()) return RecordResult(segment, archive_status_.ok() ? plan.status() : archive_status_);
  pb::OpenRestoreJob request;
  request.set_archive_directory(spec_.archive_directory());
  request.set_copy_id(voter.copy_id);
  *request.mutable_plan() = *std::move(plan);
  segments_[segment].is_running = true;
  ++job_count_;
  ++job_counts_[voter.node];
  Spawn([this, segment, voter, request = std::move(request)] {
    const absl::Status status = RunNodeJob(environment_.GetNetwork(), voter.address, request, is_finished_).status();
    const TimePoint deadline = GetTime() + kMaxForeignJobWait;
    while (absl::IsAborted(status) && !segments_[segment].is_loaded && GetTime() < deadline) Sleep(kMinRoundPeriod);
    --job_count_;
    --job_counts_[voter.node];
    segments_[segment].is_running = false;
    RecordResult(segment, {status.code(), fmt::format("{}: {}", voter.node, GetMessage(status))});
    job_finished_.Notify();
  });
}

void RestoreCoordinator::RecordResult(SegmentId id, const absl::Status& status) {
  Segment& segment = segments_[id];
  segment.retry_time = GetTime() + kRetryDelay;
  // Aborted: another coordinator's job, or a peer, is filling the copy.
  if (status.ok() || absl::IsAborted(status) || is_finished_) return;
  if (segment.status != status) spdlog::warn("cannot restore segment {}: {}", id, GetMessage(status));
  segment.status = status;
  ++segment.failure_count;
  const bool is_damage = absl::IsDataLoss(status) || absl::IsNotFound(status) || absl::IsOutOfRange(status);
  segment.damage_count = is_damage ? segment.damage_count + 1 : 0;
  if (is_damage) next_refresh_time_ = std::min(next_refresh_time_, GetTime() + kRetryDelay / 2);
}

}  // namespace hexad::backup
