#include "controller/cluster_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "controller/learner_space.h"
#include "controller/segment_health.h"
#include "metadata/history.h"
#include "protocol/cuts.h"
#include "runtime/check.h"
#include "runtime/probe.h"

namespace hexad::controller {
namespace {

// Without recent failures, the learner margin is this fraction of the reserve. Each failure doubles it.
constexpr uint64_t kLearnerMarginDivisor = 8;
// NodeStatus.learner_space_bytes is 0 at this fraction of the reserve above the reserve.
constexpr uint64_t kLearnerLimitDivisor = 4;
// As storage::SpaceUse: a node fetches chunks, and takes the writer's, only above these shares of its reserve.
constexpr double kFetchReserveShare = 1.0 / 4;
constexpr double kAppendReserveShare = 1.0 / 2;
constexpr int kMaxSpaceFailureCount = 20;
// Learners that a node loses within this time count as one failure.
constexpr Duration kSpaceFailureWindow = 1s;
// Failures are forgotten this long after the last one.
constexpr Duration kSpaceFailureLifetime = std::chrono::hours(1);

int CountRecentSpaceFailures(const Node& node, TimePoint now) {
  return now - node.space_failure_time < kSpaceFailureLifetime ? node.space_failure_count : 0;
}

MemberSet SelectCopies(const QuorumRule& rule, const google::protobuf::RepeatedPtrField<pb::Copy>& copies) {
  MemberSet members = 0;
  for (const pb::Copy& copy : copies) {
    members |= GetMemberBit(*rule.FindMember(copy.id()));
  }
  return members;
}

bool HasKnownScl(pb::CopyState state) { return state == pb::COPY_READY || state == pb::COPY_UNVERIFIED; }

// Changes whenever a copy's SCL, a fetch or a transfer advances.
uint64_t SumProgress(const pb::NodeStatus& status) {
  uint64_t sum = 0;
  for (const pb::CopyStatus& copy : status.copies()) sum += copy.scl() + copy.fetch_progress_count();
  for (const pb::NodeStatus::Transfer& transfer : status.transfers()) sum += transfer.copied_bytes();
  return sum;
}

void RecordDelivery(Node& node, DeliveryHistory::Payload payload, bool has_failed, TimePoint now) {
  if (!has_failed) return node.deliveries.ClearFailures(payload);
  const bool had_fault = node.deliveries.HasFault();
  node.deliveries.RecordFailure(payload, now);
  if (had_fault || !node.deliveries.HasFault()) return;
  RecordProbe("controller.delivery_fault");
  constexpr std::array kCauses = {"the writer cannot reach it", "does not catch up", "installs no membership"};
  spdlog::warn("storage node {} answers polls, but {}: its copies are replaced like those of a silent node",
               node.record.name(), kCauses.at(static_cast<size_t>(payload)));
}

}  // namespace

bool Node::LacksFetchSpace() const {
  // Above kAppendReserveShare, it is exhausted by its backlog or by a full WAL, which stop fetches too.
  return status.space_level() == pb::SPACE_EXHAUSTED &&
         (status.available_bytes() <= kFetchReserveShare * status.reserve_bytes() ||
          status.available_bytes() > kAppendReserveShare * status.reserve_bytes());
}

std::optional<int64_t> Node::GetLearnerSpaceBytes() const {
  if (status.has_learner_space_bytes()) return status.learner_space_bytes();
  if (status.capacity_bytes() == 0) return std::nullopt;
  return static_cast<int64_t>(status.available_bytes()) - static_cast<int64_t>(status.reserve_bytes());
}

std::optional<int64_t> Node::GetSpaceAboveReserveBytes() const {
  if (!status.has_learner_space_bytes()) return GetLearnerSpaceBytes();
  return status.learner_space_bytes() + static_cast<int64_t>(status.reserve_bytes() / kLearnerLimitDivisor);
}

uint64_t Node::GetLearnerMarginBytes(TimePoint now) const {
  return (status.reserve_bytes() / kLearnerMarginDivisor) << CountRecentSpaceFailures(*this, now);
}

const pb::CopyStatus* Node::FindCopy(SegmentId segment, uint64_t copy_id) const {
  const auto& copies = status.copies();
  auto copy = std::partition_point(copies.begin(), copies.end(),
                                   [&](const pb::CopyStatus& other) { return other.segment() < segment; });
  for (; copy != copies.end() && copy->segment() == segment; ++copy) {
    if (copy->copy_id() == copy_id) {
      return &*copy;
    }
  }
  return nullptr;
}

Segment::Segment(pb::Membership new_membership, TimePoint now)
    : membership(std::move(new_membership)),
      rule(membership),
      voters(SelectCopies(rule, membership.voters())),
      next_voters(SelectCopies(rule, membership.next_voters())),
      learners(SelectCopies(rule, membership.learners())),
      membership_since(now) {
  for (const pb::Copy& learner : membership.learners()) learner_start_times[learner.id()] = now;
}

Segment ClusterState::CreateEmptyLogSegment() {
  pb::Membership membership;
  membership.set_segment(kLogSegment);
  return {std::move(membership), TimePoint()};
}

absl::Status ClusterState::ApplyView(const metadata::VolumeView& view, TimePoint now) {
  snapshot_revision_ = 0;
  // The revision is no proof, because an etcd that was restored from a backup soon reaches it again.
  if (const pb::MetadataPosition position = metadata::GetNewestPosition(history_);
      !metadata::ContainsPosition(view.history, position)) {
    return MakeError(absl::StatusCode::kDataLoss, "etcd has lost the membership change of revision {}",
                     position.revision());
  }
  history_ = view.history;
  for (const pb::NodeRecord& record : view.nodes) {
    ApplyNodeRecord(record, view.revision, now);
  }
  for (const pb::Membership& membership : view.memberships) {
    HEXAD_RETURN_IF_ERROR(ValidateMembership(membership));
    ApplyMembership(membership, view.revision, now);
  }
  if (view.log_membership) {
    HEXAD_RETURN_IF_ERROR(ValidateMembership(*view.log_membership));
    ApplyMembership(*view.log_membership, view.revision, now);
  }
  if (view.volume) {
    ApplyVolume(*view.volume, view.volume_revision);
  }
  requested_segment_count_ = view.lease.requested_segment_count();
  revision_ = snapshot_revision_ = view.revision;
  return absl::OkStatus();
}

void ClusterState::ApplyUpdate(const metadata::ControllerUpdate& update, metadata::Revision revision, TimePoint now) {
  for (const metadata::ControllerUpdate::MembershipUpdate& membership : update.memberships) {
    ApplyMembership(membership.next, revision, now);
  }
  if (update.history) {
    history_ = *update.history;
    metadata::SetNewestRevision(revision, history_);
  }
  if (update.new_volume) {
    ApplyVolume(*update.new_volume, revision);
    // A node can serve its copies only once it has seen the volume.
    RequireRevisionEverywhere(revision);
  }
  // Its comparisons show that no other controller has changed a membership, and no server the volume.
  if (update.volume_revision) {
    snapshot_revision_ = revision;
  }
}

std::optional<pb::NodeSnapshot> ClusterState::BuildSnapshot(const Node& node) const {
  if (!volume_ || snapshot_revision_ == 0) {
    return std::nullopt;
  }
  pb::NodeSnapshot snapshot;
  snapshot.set_node(node.record.name());
  snapshot.set_revision(snapshot_revision_);
  *snapshot.mutable_volume() = *volume_;
  *snapshot.mutable_history() = history_;
  std::set<std::string_view> names = {node.record.name()};
  for (const SegmentId segment : node.segments) {
    *snapshot.add_memberships() = GetSegment(segment).membership;
    for (const pb::Copy& copy : GetSegment(segment).rule.GetMembers()) {
      if (names.insert(copy.node()).second) {
        *snapshot.add_peers() = nodes_.at(copy.node()).record;
      }
    }
  }
  return snapshot;
}

void ClusterState::AddLogOnlyBases(const Node& node, pb::NodeStatusRequest& request) const {
  for (const SegmentId id : node.segments) {
    const Segment& segment = GetSegment(id);
    if (!segment.log_only_base) continue;
    for (const pb::Copy& copy : segment.rule.GetMembers()) {
      if (!copy.log_only() || copy.node() != node.record.name()) continue;
      pb::NodeStatusRequest::LogOnlyBase& base = *request.add_log_only_bases();
      base.set_segment(id);
      base.set_copy_id(copy.id());
      base.set_volume_epoch(GetVolumeEpoch());
      base.set_lsn(segment.log_only_base->lsn.GetValue());
      base.set_record_count(segment.log_only_base->record_count);
    }
  }
}

void ClusterState::AddCatchUpTargets(const Node& node, pb::NodeStatusRequest& request) const {
  // Its last reply may be long out of date, or it learns of the epoch only from its peers.
  if (!node.IsUp() || node.status.epoch() != GetVolumeEpoch()) return;
  request.set_has_all_catch_up_targets(true);
  for (const pb::CopyStatus& copy : node.status.copies()) {
    if (!HasKnownScl(copy.state()) || !lag_tracker_.IsLagging(copy, node.status_request_time)) continue;
    pb::NodeStatusRequest::CatchUpTarget& target = *request.add_catch_up_targets();
    target.set_segment(copy.segment());
    target.set_lsn(lag_tracker_.GetExpectedLsn(copy, node.status_request_time).GetValue());
    if (!HasSegment(copy.segment())) continue;
    const Segment& segment = GetSegment(copy.segment());
    target.set_is_urgent(!segment.rule.IsWriteQuorum(SegmentHealth(*this, segment).SelectAcknowledging()));
  }
}

bool ClusterState::IsLogSegmentNeeded() const {
  // Then this etcd is old, or has lost the volume record.
  const auto is_ahead = [this](const auto& entry) { return entry.second.status.epoch() > GetVolumeEpoch(); };
  if (std::ranges::any_of(nodes_, is_ahead)) return true;
  if (GetVolumeEpoch() == 0) return false;
  const auto& cuts = volume_->volume_epoch().cuts();
  return UsesLogSegment() || cuts.empty() || cuts.rbegin()->opened_epoch() != GetVolumeEpoch();
}

size_t ClusterState::CountSegmentsWithoutQuorum(absl::FunctionRef<bool(const Segment&)> has_quorum) const {
  return segments_.size() - std::ranges::count_if(segments_, has_quorum) +
         (UsesLogSegment() && !has_quorum(log_segment_) ? 1 : 0);
}

bool ClusterState::IsAwaitingLostDisks() const {
  const auto has_read_quorum = [this](const Segment& segment) {
    return (segment.IsLogSegment() && log_position_) ||
           segment.rule.IsReadQuorum(segment.rule.SelectMembers([&](size_t index) {
             const pb::Copy& copy = segment.rule.GetMembers()[index];
             return !metadata::IsCopyLost(copy, nodes_.at(copy.node()).record);
           }));
  };
  return CountSegmentsWithoutQuorum(has_read_quorum) > 0;
}

const Node* ClusterState::FindOldEtcdReporter() const {
  const auto entry = std::ranges::find_if(
      nodes_, [](const auto& candidate) { return metadata::ReportsOldEtcd(candidate.second.record); });
  return entry == nodes_.end() ? nullptr : &entry->second;
}

void ClusterState::ApplyNodeRecord(const pb::NodeRecord& record, metadata::Revision revision, TimePoint now) {
  Node& node = nodes_.try_emplace(record.name(), Node{.record = record, .liveness_since = now}).first->second;
  const pb::NodeRecord previous = std::exchange(node.record, record);
  sites_.try_emplace(record.site(), Site{.liveness_since = now, .last_arrival_time = now});
  if (record.is_removed()) {
    SetLiveness(node, Liveness::kRefusing, now);
  }
  if (previous.site() != record.site()) {
    UpdateSiteLiveness(previous.site(), now);
    UpdateSiteLiveness(record.site(), now);
  }
  if (previous.address() != record.address()) {
    // A snapshot at the revision of this controller's last update may have had the previous address.
    RequireRevisionEverywhere(std::max(revision, membership_revision_ + 1));
  }
}

void ClusterState::RequireRevisionEverywhere(metadata::Revision revision) {
  for (auto& [name, node] : nodes_) {
    node.membership_revision = membership_revision_ = revision;
  }
}

absl::Status ClusterState::ValidateMembership(const pb::Membership& membership) const {
  if (!HasSegment(membership.segment()) && membership.segment() != segments_.size()) {
    return MakeError(absl::StatusCode::kDataLoss, "etcd has segment {} but not segment {}", membership.segment(),
                     segments_.size());
  }
  for (const std::string& node : metadata::ListMemberNodes(membership)) {
    if (!nodes_.contains(node)) {
      return MakeError(absl::StatusCode::kDataLoss, "segment {} names node {}, which etcd does not have",
                       membership.segment(), node);
    }
  }
  return absl::OkStatus();
}

void ClusterState::ApplyMembership(const pb::Membership& membership, metadata::Revision revision, TimePoint now) {
  const SegmentId id = membership.segment();
  const auto update_nodes = [&](const Segment& segment, bool are_members) {
    membership_revision_ = std::max(membership_revision_, revision);
    for (const pb::Copy& copy : segment.rule.GetMembers()) {
      Node& node = nodes_.at(copy.node());
      node.membership_revision = membership_revision_;
      if (are_members) {
        node.segments.insert(id);
      } else {
        node.segments.erase(id);
      }
    }
  };
  if (id == segments_.size()) {
    update_nodes(segments_.emplace_back(membership, now), /*are_members=*/true);
  } else if (Segment& segment = GetSegment(id); membership.epoch() > segment.membership.epoch()) {
    Segment next(membership, now);
    for (const auto& [copy_id, start_time] : segment.learner_start_times) {
      if (next.learner_start_times.contains(copy_id)) next.learner_start_times[copy_id] = start_time;
    }
    RecordDroppedLearners(segment, next, now);
    RecordNewLearners(segment, next, now);
    update_nodes(segment, /*are_members=*/false);
    segment = std::move(next);
    update_nodes(segment, /*are_members=*/true);
  }
  if (volume_sites_.empty()) {
    std::set<std::string> sites;
    for (const pb::Copy& voter : membership.voters()) {
      sites.insert(voter.site());
      sites_.try_emplace(voter.site(), Site{.liveness_since = now, .last_arrival_time = now});
    }
    volume_sites_.assign(sites.begin(), sites.end());
  }
}

void ClusterState::RecordNewLearners(const Segment& previous, const Segment& next, TimePoint now) {
  for (const pb::Copy& learner : next.membership.learners()) {
    if (learner.log_only() || previous.rule.FindMember(learner.id())) continue;
    Node& node = nodes_.at(learner.node());
    // A standby may not have seen the failure that made the repair urgent, so the margin is compared as well.
    if (!node.IsLowOnSpace() &&
        std::cmp_greater(node.GetSpaceAboveReserveBytes().value_or(0), node.GetLearnerMarginBytes(now)) &&
        !IsRepairUrgent(previous, SegmentHealth(*this, previous))) {
      node.space_checked_learner_ids.insert(learner.id());
    }
  }
}

void ClusterState::RecordDroppedLearners(const Segment& previous, const Segment& next, TimePoint now) {
  for (const pb::Copy& learner : previous.membership.learners()) {
    const std::optional<size_t> index = next.rule.FindMember(learner.id());
    if (index && (next.learners & GetMemberBit(*index)) != 0) continue;
    Node& node = nodes_.at(learner.node());
    if (node.space_checked_learner_ids.erase(learner.id()) == 0 || index || !node.LacksLearnerSpace()) continue;
    const int failure_count = CountRecentSpaceFailures(node, now);
    if (failure_count > 0 && now - node.space_failure_time < kSpaceFailureWindow) continue;
    spdlog::warn("storage node {} has no disk space for its new copies, so they are dropped", learner.node());
    node.space_failure_count = std::min(failure_count + 1, kMaxSpaceFailureCount);
    node.space_failure_time = now;
  }
}

void ClusterState::ApplyVolume(const pb::VolumeRecord& volume, metadata::Revision revision) {
  if (revision <= volume_revision_) {
    return;
  }
  if (volume.volume_epoch().epoch() != GetVolumeEpoch()) {
    for (auto& [name, node] : nodes_) node.deliveries.ClearFailures(DeliveryHistory::Payload::kRedo);
  }
  volume_ = volume;
  volume_revision_ = revision;
  // A recovery may have cut the LSNs that were sampled.
  for (Segment& segment : segments_) {
    segment.progress = {};
    segment.log_only_base.reset();
  }
  log_segment_.progress = {};
  log_position_.reset();
  lag_tracker_.DiscardVoidLsns(volume.volume_epoch());
}

void ClusterState::RecordReply(const std::string& name, pb::NodeStatus status, TimePoint request_time, TimePoint now) {
  Node& node = nodes_.at(name);
  if (request_time < node.status_request_time || node.record.is_removed()) {
    return;
  }
  if (!status.node_name().empty() && status.node_name() != name) {
    RecordProbe("controller.other_node_answered");
    return SetLiveness(node, Liveness::kRefusing, now);
  }
  // It has restarted between two polls.
  if (node.IsUp() && status.run_id() != node.status.run_id()) RecordNodeFailure(node, Liveness::kRefusing, now);
  if (status.run_id() != node.status.run_id()) node.deliveries = {};
  node.deliveries.ClearStaleFailures(now);
  const bool has_progress = SumProgress(status) != SumProgress(node.status);
  node.fill_progress.RecordReply(status, now);
  node.status_request_time = request_time;
  node.status = std::move(status);
  std::sort(node.status.mutable_copies()->pointer_begin(), node.status.mutable_copies()->pointer_end(),
            [](const pb::CopyStatus* left, const pb::CopyStatus* right) { return left->segment() < right->segment(); });

  // The node may have been a member only between two of this controller's reads, and not have been told of its removal.
  if (node.membership_revision <= node.status.revision() &&
      std::ranges::any_of(node.status.copies(), [&](const pb::CopyStatus& copy) {
        return HasSegment(copy.segment()) && copy.membership_epoch() < GetSegment(copy.segment()).membership.epoch();
      })) {
    RecordProbe("controller.outdated_node");
    node.membership_revision = membership_revision_;
  }

  if (node.status.epoch() == GetVolumeEpoch()) lag_tracker_.RecordReply(node.status, segments_.size(), now);

  std::map<SegmentId, Node::TransferStart> starts;
  for (const pb::NodeStatus::Transfer& transfer : node.status.transfers()) {
    const auto known = node.transfer_starts.find(transfer.segment());
    const bool is_known = known != node.transfer_starts.end() && known->second.copied_bytes <= transfer.copied_bytes();
    starts[transfer.segment()] = is_known ? known->second : Node::TransferStart{now, transfer.copied_bytes()};
  }
  node.transfer_starts = std::move(starts);

  if (std::exchange(node.is_awaited_with_site, false)) {
    sites_.at(node.record.site()).last_arrival_time = now;
  }
  SetLiveness(node, Liveness::kUp, now);
  ClearFailuresIfStable(node, now);

  // A node that lacks disk space has rules of its own.
  const bool is_stuck = node.IsServing() && !node.LacksLearnerSpace() &&
                        std::ranges::any_of(node.status.copies(), [&](const pb::CopyStatus& copy) {
                          return (!has_progress && IsCopyBehindSite(node, copy)) || IsCopyDelayingVdl(node, copy);
                        });
  RecordDelivery(node, DeliveryHistory::Payload::kGossip, is_stuck, now);
}

bool ClusterState::IsCopyBehindSite(const Node& node, const pb::CopyStatus& status) const {
  if (!volume_ || status.segment() >= segments_.size() || !HasKnownScl(status.state())) return false;
  const bool may_lack_tail = is_recovery_waiting_ && status.state() == pb::COPY_READY;
  if (!may_lack_tail && !lag_tracker_.IsLagging(status, node.status_request_time)) return false;
  bool is_full_voter = false;
  bool has_current_peer = false;
  for (const pb::Copy& voter : segments_[status.segment()].membership.voters()) {
    if (voter.log_only() || voter.site() != node.record.site()) continue;
    is_full_voter |= voter.id() == status.copy_id();
    const Node& peer = nodes_.at(voter.node());
    const pb::CopyStatus* other = peer.IsServing() ? peer.FindCopy(status.segment(), voter.id()) : nullptr;
    has_current_peer |= other != nullptr && other->state() == pb::COPY_READY && other->scl() > status.scl() &&
                        !IsVoid(volume_->volume_epoch(), Lsn::FromValue(other->scl())) &&
                        !lag_tracker_.IsLagging(*other, peer.status_request_time);
  }
  return is_full_voter && has_current_peer;
}

bool ClusterState::IsCopyDelayingVdl(const Node& node, const pb::CopyStatus& status) const {
  const Lsn received_lsn = lag_tracker_.GetReceivedLsn(status, node.status_request_time);
  if (Lsn::FromValue(status.scl()) >= received_lsn || !UsesLogSegment() || status.segment() >= segments_.size() ||
      !HasKnownScl(status.state())) {
    return false;
  }
  const Segment& segment = segments_[status.segment()];
  const std::optional<size_t> index = segment.rule.FindMember(status.copy_id());
  const MemberSet full_voters = segment.rule.GetVoters() & segment.rule.GetFullCopies();
  if (!index || (full_voters & GetMemberBit(*index)) == 0) return false;
  const SegmentHealth health(*this, segment);
  const MemberSet reached = health.SelectReached(received_lsn);
  return (reached & full_voters & health.SelectSite(node.record.site())) != 0 && !segment.rule.IsWriteQuorum(reached);
}

void ClusterState::RecordNodeFailure(Node& node, Liveness liveness, TimePoint now) {
  const bool was_crash_loop = node.failures.IsCrashLoop();
  node.failures.RecordFailure(liveness == Liveness::kSilent, options_, now);
  if (was_crash_loop || !node.failures.IsCrashLoop()) return;
  RecordProbe("controller.crash_loop");
  spdlog::warn("storage node {} keeps failing: its copies move to other nodes of its site", node.record.name());
}

void ClusterState::ClearFailuresIfStable(Node& node, TimePoint now) {
  const auto is_lagging = [&](const pb::CopyStatus& copy) {
    return (copy.state() == pb::COPY_READY || copy.state() == pb::COPY_UNVERIFIED) &&
           lag_tracker_.IsLagging(copy, node.status_request_time);
  };
  if (!node.failures.IsEmpty() &&
      now - std::max(node.liveness_since, node.failures.GetLastFailureTime()) >= options_.replacement_delay &&
      std::ranges::none_of(node.status.copies(), is_lagging)) {
    node.failures = {};
  }
}

void ClusterState::RecordFailure(const std::string& node, Liveness liveness, TimePoint now) {
  SetLiveness(nodes_.at(node), liveness, now);
}

bool ClusterState::HasOnlyIntactVoters(const Node& node) const {
  bool has_voter = false;
  for (const SegmentId id : node.segments) {
    const QuorumRule& rule = GetSegment(id).rule;
    for (MemberSet voters = rule.GetVoters(); voters != 0; voters &= voters - 1) {
      const pb::Copy& copy = rule.GetMembers()[std::countr_zero(voters)];
      if (copy.node() != node.record.name()) continue;
      const pb::CopyStatus* status = node.FindCopy(id, copy.id());
      if (metadata::IsCopyLost(copy, node.record) || (status != nullptr && !HasKnownScl(status->state()))) {
        return false;
      }
      has_voter = true;
    }
  }
  return has_voter;
}

void ClusterState::RecordLogPosition(const pb::ServerStatus* writer) {
  const bool is_current =
      writer != nullptr && writer->has_log_position() && writer->log_position().volume_epoch() == GetVolumeEpoch();
  log_position_ = is_current ? std::optional(writer->log_position()) : std::nullopt;
}

void ClusterState::RecordWriterStatus(const pb::ServerStatus& writer, TimePoint now) {
  if (writer.epoch() != GetVolumeEpoch()) return;
  const std::set<std::string_view> unreachable(writer.unreachable_nodes().begin(), writer.unreachable_nodes().end());
  std::set<std::string_view> failed_nodes;
  // For each site with such nodes: their count, minus that of the nodes which the writer reaches.
  std::map<std::string_view, int> excess_counts;
  for (const auto& [name, node] : nodes_) {
    if (unreachable.contains(name) && node.IsServing() && HasOnlyIntactVoters(node)) {
      failed_nodes.insert(name);
      ++excess_counts[node.record.site()];
    }
  }
  for (const auto& [name, node] : nodes_) {
    int& excess_count = excess_counts[node.record.site()];
    if (excess_count > 0 && !unreachable.contains(name) && node.IsServing() && HasOnlyIntactVoters(node)) {
      --excess_count;
    }
  }
  for (auto& [name, node] : nodes_) {
    // A snapshot can stall the polls of such a node briefly, which must not restart the interval.
    if (!node.IsUp() && unreachable.contains(name)) continue;
    // If the writer misses most of a site, the fault is its own or the link's, and other nodes would do no better.
    const bool has_failed = failed_nodes.contains(name) && excess_counts[node.record.site()] == 0;
    RecordDelivery(node, DeliveryHistory::Payload::kRedo, has_failed, now);
  }
}

void ClusterState::RecordMembershipDelivery(const std::string& node, bool has_failed, TimePoint now) {
  RecordDelivery(nodes_.at(node), DeliveryHistory::Payload::kMembership, has_failed, now);
}

void ClusterState::SetLiveness(Node& node, Liveness liveness, TimePoint now) {
  const bool was_up = node.IsUp();
  const Liveness previous = std::exchange(node.liveness, liveness);
  if (node.IsUp() == was_up) {
    return;
  }
  if (previous != Liveness::kUnknown) {
    spdlog::info("storage node {} is {}", node.record.name(), node.IsUp() ? "up" : "down");
  }
  node.liveness_since = now;
  if (!node.IsUp()) {
    sites_.at(node.record.site()).last_failure_time = now;
    RecordNodeFailure(node, liveness, now);
  }
  UpdateSiteLiveness(node.record.site(), now);
}

void ClusterState::UpdateSiteLiveness(const std::string& name, TimePoint now) {
  Site& site = sites_.at(name);
  const bool is_up = std::ranges::any_of(nodes_, [&](const auto& entry) {
    const Node& node = entry.second;
    return node.IsUp() && node.record.site() == name && !node.record.is_log_node();
  });
  if (std::exchange(site.is_up, is_up) == is_up) {
    return;
  }
  spdlog::info("site {} is {}", name, is_up ? "up" : "down");
  site.liveness_since = now;
  for (auto& [node_name, node] : nodes_) {
    if (is_up || node.record.site() != name) continue;
    node.is_awaited_with_site = true;
    node.failures = {};
  }
}

}  // namespace hexad::controller
