#include "controller/reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "controller/learner_space.h"
#include "controller/log_segment_planner.h"
#include "controller/volume_planner.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::controller {
namespace {

// Larger rounds are logged as a count, and their memberships only at the debug level.
constexpr size_t kMaxLoggedMembershipCount = 64;

std::string DescribeCopies(const google::protobuf::RepeatedPtrField<pb::Copy>& copies) {
  std::string text;
  for (const pb::Copy& copy : copies) {
    text += fmt::format("{}{}{}", text.empty() ? "" : " ", copy.node(), copy.log_only() ? "(log)" : "");
  }
  return text;
}

void LogMembership(spdlog::level::level_enum level, const pb::Membership& membership) {
  if (spdlog::should_log(level)) {
    spdlog::log(level, "segment {} epoch {}: voters [{}], next voters [{}], learners [{}]", membership.segment(),
                membership.epoch(), DescribeCopies(membership.voters()), DescribeCopies(membership.next_voters()),
                DescribeCopies(membership.learners()));
  }
}

// A node with a log-only copy counts, because that copy would make way.
bool HasNodeForFullCopy(const ClusterState& state, const pb::Membership& membership, const std::string& site) {
  return std::ranges::any_of(state.GetNodes(), [&](const auto& entry) {
    const Node& node = entry.second;
    return node.record.site() == site && node.IsServing() && !node.record.is_draining() && !node.record.is_log_node() &&
           std::ranges::none_of(membership.voters(), [&](const pb::Copy& voter) {
             return voter.node() == entry.first && !voter.log_only() && !metadata::IsCopyLost(voter, node.record);
           });
  });
}

bool LacksSpaceForMove(const ClusterState& state, const Segment& segment, const std::string& site, TimePoint now) {
  const SegmentHealth health(state, segment);
  std::vector<const Node*> occupied;
  for (MemberSet voters = segment.voters & segment.rule.GetFullCopies(); voters != 0; voters &= voters - 1) {
    const SegmentHealth::Member& voter = health.GetMembers()[std::countr_zero(voters)];
    if (voter.health != CopyHealth::kLost) occupied.push_back(voter.node);
  }
  return Placement(state, state.GetOptions(), /*seed=*/0, now)
      .LacksSpace(site, Placement::Purpose::kMove, occupied, EstimateCopyBytes(segment, health));
}

// The segments in which extra voters may start to join or leave. Each start costs every member a snapshot of all its
// memberships, so they start in groups, once half of the earlier ones have completed.
size_t CountStartableChanges(const ClusterState& state, const RepairOptions& options) {
  // A change that waits for pages or for a stalled node is no work in progress, and must not hold up the others.
  const size_t running_count = std::ranges::count_if(state.GetSegments(), [&](const Segment& segment) {
    const MemberSet full_copies = segment.rule.GetFullCopies();
    return (segment.IsJoint() || (segment.learners & ~full_copies) != 0) &&
           segment.rule.IsWriteQuorum(SegmentHealth(state, segment).GetLiveMembers() & full_copies);
  });
  const size_t max_count = options.max_extra_voter_change_count;
  return running_count > max_count / 2 ? 0 : max_count - running_count;
}

}  // namespace

void Reconciler::Run() {
  while (true) {
    absl::Status status;
    {
      const std::scoped_lock lock(round_mutex_);
      status = RunRound();
      if (!status.ok()) RetryAnnouncement();
    }
    if (!status.ok() || !leadership_.IsActive()) {
      // Leadership has logged any error, and the next round starts from etcd's state.
      pending_segments_.clear();
      saved_wal_positions_.clear();
      next_planning_time_ = TimePoint();
      SleepUntil(next_read_time_);
    } else if (pending_segments_.empty()) {
      wakeup_.Wait(std::min(next_read_time_, next_planning_time_));
    }
  }
}

void Reconciler::HandleNodeReply(const Node& node) {
  if (!leadership_.IsActive()) {
    return;
  }
  for (const pb::CopyStatus& copy : node.status.copies()) {
    if (state_.HasSegment(copy.segment()) && state_.GetSegment(copy.segment()).IsChanging()) {
      pending_segments_.insert(copy.segment());
    }
  }
  if (!pending_segments_.empty()) {
    wakeup_.Notify();
  }
}

absl::Status Reconciler::RunRound() {
  if (GetTime() >= next_read_time_ || !leadership_.IsActive()) {
    next_read_time_ = GetTime() + options_.etcd_poll_period;
    const absl::Status status = leadership_.ReadState();
    node_monitor_.MonitorNewNodes();
    HEXAD_RETURN_IF_ERROR(status);
    if (state_.GetRequestedSegmentCount() > state_.GetSegments().size()) {
      next_planning_time_ = TimePoint();
    }
  }
  if (!leadership_.MayUpdate()) {
    return absl::FailedPreconditionError("this controller may not update etcd");
  }
  HEXAD_RETURN_IF_ERROR(RenewLeadership());
  HEXAD_RETURN_IF_ERROR(CommitMemberships(PlanMemberships()));
  if (std::optional<pb::VolumeRecord> volume = PlanNewVolume(state_, options_, environment_)) {
    // The first segment has fixed the sites, and the first epoch should have the log segment.
    AwaitedNodes awaited;
    if (auto log_membership =
            PlanLogSegment({state_, options_, *placement_, awaited, GetTime()}, state_.GetSegment(kLogSegment))) {
      HEXAD_RETURN_IF_ERROR(CommitMemberships({*std::move(log_membership)}));
    }
    metadata::ControllerUpdate update{.volume_revision = 0, .new_volume = std::move(volume)};
    if (options_.restored_volume) update.new_users = options_.restored_volume->users;
    HEXAD_RETURN_IF_ERROR(leadership_.CommitUpdate(std::move(update)));
    spdlog::info("created the volume with {} segments", state_.GetSegments().size());
  }
  return AnnounceMemberships();
}

absl::Status Reconciler::RenewLeadership() {
  metadata::ControllerUpdate update;
  if (GetTime() >= next_wal_position_time_) {
    next_wal_position_time_ = GetTime() + options_.wal_position_period;
    for (const auto& [name, node] : state_.GetNodes()) {
      pb::WalPosition& saved = saved_wal_positions_[name];
      if (node.IsServing() &&
          (saved.run_id() != node.status.run_id() || saved.incarnation() != node.status.incarnation() ||
           saved.position() < node.status.wal_position())) {
        saved.set_incarnation(node.status.incarnation());
        saved.set_run_id(node.status.run_id());
        saved.set_position(node.status.wal_position());
        update.wal_positions[name] = saved;
      }
    }
  }
  if (update.wal_positions.empty() && leadership_.IsActive() &&
      GetTime() - leadership_.GetLastCommitTime() < options_.renewal_period) {
    return absl::OkStatus();
  }
  return leadership_.CommitUpdate(std::move(update));
}

std::vector<pb::Membership> Reconciler::PlanMemberships() {
  const TimePoint now = GetTime();
  const bool plans_everything = now >= next_planning_time_;
  const bool plans_log_segment = pending_segments_.erase(kLogSegment) > 0 || plans_everything;
  std::vector<SegmentId> segments(pending_segments_.begin(), pending_segments_.end());
  pending_segments_.clear();
  if (plans_everything) {
    next_planning_time_ = now + options_.planning_period;
    placement_.emplace(state_, options_.repair, environment_.DrawRandom(), now);
    segments.resize(state_.GetSegments().size());
    std::iota(segments.begin(), segments.end(), 0);
    is_awaiting_lost_disks_ = state_.IsAwaitingLostDisks();
  }
  AwaitedNodes awaited;
  PlanningContext context{state_, options_, *placement_, awaited, now};
  if (plans_everything) {
    if (std::vector<pb::Membership> replacements = PlanInitialVoterReplacements(context); !replacements.empty()) {
      return replacements;
    }
  }
  // The disks that took their nodes' names, as under a missing mount, will be lost in turn, so they must get no copy.
  if (is_awaiting_lost_disks_) {
    return {};
  }

  std::multimap<int, pb::Membership> by_live_copy_count;
  if (state_.GetVolume()) {
    size_t start_count = plans_everything ? CountStartableChanges(state_, options_.repair) : 0;
    for (const SegmentId segment : segments) {
      context.may_start_extra_voter_change = start_count > 0;
      SegmentPlanner planner(context, state_.GetSegment(segment));
      if (std::optional<pb::Membership> membership = planner.PlanNextMembership()) {
        if (start_count > 0 && !state_.GetSegment(segment).IsChanging()) --start_count;
        by_live_copy_count.emplace(planner.CountLiveCopies(), *std::move(membership));
      }
    }
  }
  std::optional<pb::Membership> log_membership =
      plans_log_segment ? PlanLogSegment(context, state_.GetSegment(kLogSegment)) : std::nullopt;
  node_monitor_.PollAwaitedNodes(std::move(awaited));

  // The writer may be waiting for new segments, or for the log segment's quorum.
  std::vector<pb::Membership> memberships = plans_everything ? PlanNewSegments(context) : std::vector<pb::Membership>();
  if (log_membership) memberships.push_back(*std::move(log_membership));
  for (auto& [live_copy_count, membership] : by_live_copy_count) {
    memberships.push_back(std::move(membership));
  }
  return memberships;
}

absl::Status Reconciler::CommitMemberships(std::vector<pb::Membership> memberships) {
  const bool is_large_round = memberships.size() > kMaxLoggedMembershipCount;
  if (is_large_round) {
    spdlog::info("updating the memberships of {} segments", memberships.size());
  }
  TimePoint announcement_time = GetTime() + options_.node_poll_period;
  for (size_t first = 0; first < memberships.size(); first += options_.max_batch_size) {
    const auto batch =
        std::span(memberships).subspan(first, std::min(options_.max_batch_size, memberships.size() - first));
    // Step 5 and the creation of a segment are valid only in the volume epoch that they were planned in (I8).
    metadata::ControllerUpdate update{.volume_revision = state_.GetVolumeRevision()};
    for (const pb::Membership& membership : batch) {
      const bool is_new = !state_.HasSegment(membership.segment());
      update.memberships.push_back(
          {is_new ? pb::Membership() : state_.GetSegment(membership.segment()).membership, membership});
    }
    HEXAD_RETURN_IF_ERROR(leadership_.CommitUpdate(std::move(update)));
    membership_update_count_ += batch.size();
    for (const pb::Membership& membership : batch) {
      LogMembership(is_large_round ? spdlog::level::debug : spdlog::level::info, membership);
      pending_segments_.insert(membership.segment());
      // Its node may have been removed since the last read, which must be known before the learner is promoted.
      for (const pb::Copy& learner : membership.learners()) {
        if (state_.GetNodes().at(learner.node()).record.is_draining()) next_read_time_ = TimePoint();
      }
    }
    // Otherwise the nodes would get chunks for copies that they do not know of, and all read etcd.
    if (GetTime() >= announcement_time) {
      HEXAD_RETURN_IF_ERROR(AnnounceMemberships());
      announcement_time = GetTime() + options_.node_poll_period;
    }
  }
  return absl::OkStatus();
}

absl::Status Reconciler::AnnounceMemberships() {
  const metadata::Revision revision = state_.GetMembershipRevision();
  // The writer cannot count an acknowledgement under a membership that it has not read (I10), so it goes first. Repair
  // does not wait for one that fails to, provided that etcd works: it can then still read them, or be replaced.
  if (announced_revision_ != revision && !server_monitor_.RefreshWriter(revision)) {
    if (absl::Status status = leadership_.CommitUpdate({}); !status.ok()) {
      RecordProbe("controller.announcement_withheld");
      is_announcement_withheld_ = true;
      return status;
    }
  }
  AnnounceToNodes();
  return absl::OkStatus();
}

void Reconciler::RetryAnnouncement() {
  // The writer may be appending to a new segment whose nodes do not know of it.
  if (is_announcement_withheld_ && server_monitor_.RefreshWriter(state_.GetMembershipRevision())) AnnounceToNodes();
}

void Reconciler::AnnounceToNodes() {
  announced_revision_ = state_.GetMembershipRevision();
  is_announcement_withheld_ = false;
  node_monitor_.AnnounceMemberships();
}

absl::StatusOr<uint64_t> Reconciler::RetireCopy(SegmentId segment_id, const std::string& node) {
  const std::scoped_lock lock(round_mutex_);
  if (!leadership_.IsActive() || !leadership_.MayUpdate()) {
    return MakeError(absl::StatusCode::kUnavailable, "{} is not the active controller", options_.name);
  }
  if (segment_id >= state_.GetSegments().size()) {
    return MakeError(absl::StatusCode::kNotFound, "segment {} does not exist; the volume has {} segments", segment_id,
                     state_.GetSegments().size());
  }
  pb::Membership membership = state_.GetSegment(segment_id).membership;
  const auto voter = std::ranges::find_if(
      membership.voters(), [&](const pb::Copy& copy) { return copy.node() == node && !copy.log_only(); });
  if (voter == membership.voters().end()) {
    return MakeError(absl::StatusCode::kNotFound, "segment {} has no full voter on node {}", segment_id, node);
  }
  const uint64_t copy_id = voter->id();
  if (std::ranges::find(membership.retiring_copy_ids(), copy_id) != membership.retiring_copy_ids().end()) {
    return copy_id;
  }
  if (!HasNodeForFullCopy(state_, membership, voter->site())) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "no other node of site {} can take a copy of segment {}",
                     voter->site(), segment_id);
  }
  if (LacksSpaceForMove(state_, state_.GetSegment(segment_id), voter->site(), GetTime())) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "no other node of site {} has disk space for a copy of segment {}", voter->site(), segment_id);
  }
  membership.set_epoch(membership.epoch() + 1);
  membership.add_retiring_copy_ids(copy_id);
  membership.add_vacated_nodes(node);
  if (membership.vacated_nodes_size() > kCopiesPerSegment) membership.mutable_vacated_nodes()->DeleteSubrange(0, 1);
  if (const absl::Status status = CommitMemberships({membership}); !status.ok()) {
    return MakeError(absl::StatusCode::kUnavailable, "cannot save the request: {}", GetMessage(status));
  }
  wakeup_.Notify();
  return copy_id;
}

}  // namespace hexad::controller
