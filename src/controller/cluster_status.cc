#include "controller/cluster_status.h"

#include <algorithm>
#include <map>
#include <set>

#include "controller/learner_space.h"
#include "controller/placement.h"
#include "metadata/log_nodes.h"
#include "protocol/server_role.h"

namespace hexad::controller {
namespace {

double ConvertToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

const char* GetLivenessName(Liveness liveness) {
  constexpr std::array kNames = {"unknown", "up", "silent", "refusing"};
  return kNames.at(static_cast<size_t>(liveness));
}

bool IsDiverged(const SegmentHealth::Member& member) {
  return member.status != nullptr && member.status->is_diverged();
}

const char* GetHealthName(const SegmentHealth::Member& member) {
  constexpr std::array kNames = {"lost", "failed", "unreachable", "filling", "unverified", "ready"};
  return IsDiverged(member) ? "diverged" : kNames.at(static_cast<size_t>(member.health));
}

const char* GetRoleName(const Segment& segment, MemberSet member) {
  if ((segment.learners & member) != 0) {
    return "learner";
  }
  if ((segment.voters & member) == 0) {
    return "joining";
  }
  return segment.IsJoint() && (segment.next_voters & member) == 0 ? "leaving" : "voter";
}

// The live full voters, except those on exhausted disks: they discard the writer's chunks, and so add no redundancy.
MemberSet SelectWritableCopies(const Segment& segment, const SegmentHealth& health) {
  return health.SelectMembers(
      health.GetLiveMembers() & segment.voters & segment.GetRetainingCopies(),
      [](const SegmentHealth::Member& member) { return member.node->status.space_level() != pb::SPACE_EXHAUSTED; });
}

class StorageStatusBuilder {
 public:
  StorageStatusBuilder(const ClusterState& state, const pb::ClusterStatusRequest& request, TimePoint now)
      : state_(state), request_(request), now_(now) {}

  pb::ClusterStatus Build() && {
    status_.set_has_volume(state_.GetVolume().has_value());
    status_.set_volume_epoch(state_.GetVolumeEpoch());
    status_.set_pages_per_segment(state_.GetVolume() ? state_.GetVolume()->pages_per_segment() : 0);
    AddNodes();
    AddSegments();
    return std::move(status_);
  }

 private:
  void AddNodes() {
    std::map<std::string, pb::ClusterStatus::Site> sites;
    for (const auto& [name, node] : state_.GetNodes()) {
      if (node.record.is_removed()) {
        continue;
      }
      pb::ClusterStatus::Node& entry = *(nodes_[name] = status_.add_nodes());
      entry.set_name(name);
      entry.set_site(node.record.site());
      entry.set_address(node.record.address());
      entry.set_state(GetLivenessName(node.liveness));
      entry.set_is_draining(node.record.is_draining());
      if (node.record.is_draining()) draining_sites_.insert(node.record.site());
      entry.set_refusal(node.record.refusal());
      entry.set_reports_old_etcd(metadata::ReportsOldEtcd(node.record));
      entry.set_is_declared_lost(node.record.is_declared_lost());
      entry.set_down_seconds(node.IsUp() ? 0 : ConvertToSeconds(now_ - node.liveness_since));
      entry.set_backlog_bytes(node.status.backlog_bytes());
      entry.set_stored_bytes(node.status.stored_bytes());
      entry.set_capacity_bytes(node.status.capacity_bytes());
      entry.set_available_bytes(node.status.available_bytes());
      entry.set_is_low_on_space(node.status.space_level() != pb::SPACE_SUFFICIENT);
      entry.set_invalid_page_count(node.status.invalid_page_count());
      if (node.IsUp()) {
        status_.set_node_report_age_seconds(
            std::max(status_.node_report_age_seconds(), ConvertToSeconds(now_ - node.status_request_time)));
      }
      entry.set_is_log_node(node.record.is_log_node());
      if (node.record.is_log_node()) continue;
      pb::ClusterStatus::Site& site = sites[node.record.site()];
      site.set_node_count(site.node_count() + 1);
      site.set_live_node_count(site.live_node_count() + (node.IsUp() ? 1 : 0));
    }
    for (auto& [name, site] : sites) {
      site.set_name(name);
      *status_.add_sites() = site;
    }
  }

  void AddSegments() {
    status_.set_segment_count(state_.GetSegments().size());
    status_.mutable_segments_by_live_copies()->Resize(kCopiesPerSegment + 1, 0);
    for (const Segment& segment : state_.GetSegments()) {
      AddDataSegment(segment);
    }
    AddLogSegment(state_.GetLogSegment());
    const auto& live_counts = status_.live_copies_by_segment();
    status_.set_min_live_copies(live_counts.empty() ? 0 : *std::ranges::min_element(live_counts));
    status_.mutable_blocking_nodes()->Add(blocking_nodes_.begin(), blocking_nodes_.end());
    pb::ClusterStatus::ReadQuorumWait& wait = *status_.mutable_read_quorum_wait();
    wait.mutable_awaited_nodes()->Add(awaited_nodes_.begin(), awaited_nodes_.end());
    wait.mutable_lost_nodes()->Add(lost_nodes_.begin(), lost_nodes_.end());
    wait.mutable_damaged_nodes()->Add(damaged_nodes_.begin(), damaged_nodes_.end());
  }

  void AddDataSegment(const Segment& segment) {
    const SegmentHealth health(state_, segment);
    const int live_count = CountMembers(SelectWritableCopies(segment, health));
    status_.add_live_copies_by_segment(live_count);
    ++status_.mutable_segments_by_live_copies()->at(std::min(live_count, kCopiesPerSegment));
    status_.set_log_only_copy_count(status_.log_only_copy_count() +
                                    CountMembers(health.GetAllMembers() & ~segment.rule.GetFullCopies()));
    for (size_t index = 0; index < health.GetMembers().size(); ++index) {
      CountCopy(health.GetMembers()[index]);
      if ((GetMemberBit(index) & segment.rule.GetFullCopies() & ~segment.voters) != 0) {
        AddRepair(segment, *health.GetMembers()[index].node);
      }
    }
    AddQuorumState(segment, health);
    CountUnplacedCopies(segment, health);
    if (!request_.omit_segments()) {
      AddSegmentDetail(segment, health);
    }
  }

  void AddLogSegment(const Segment& segment) {
    const SegmentHealth health(state_, segment);
    const MemberSet writable = SelectWritableCopies(segment, health);
    pb::ClusterStatus::LogSegment& entry = *status_.mutable_log_segment();
    entry.set_is_in_use(state_.UsesLogSegment());
    entry.set_should_be_used(metadata::ShouldUseLogSegment(segment.membership, [this](const std::string& name) {
      return state_.GetNodes().at(name).record.is_draining();
    }));
    entry.set_voter_count(CountMembers(segment.voters));
    entry.set_live_voter_count(CountMembers(writable));
    for (size_t index = 0; index < health.GetMembers().size(); ++index) {
      CountCopy(health.GetMembers()[index]);
      if ((GetMemberBit(index) & segment.voters & ~writable) != 0)
        entry.add_missing_nodes(health.GetMembers()[index].copy->node());
    }
    if (entry.is_in_use()) AddQuorumState(segment, health);
  }

  // What matters to commits and recovery.
  void AddQuorumState(const Segment& segment, const SegmentHealth& health) {
    status_.set_changing_segment_count(status_.changing_segment_count() + (segment.IsChanging() ? 1 : 0));
    const MemberSet copies = segment.GetRetainingCopies();
    const bool is_blocked = !segment.rule.IsWriteQuorum(SelectReachable(segment, health) & copies);
    if (is_blocked) {
      status_.add_blocked_segments(segment.membership.segment());
    }
    for (size_t index = 0; index < health.GetMembers().size(); ++index) {
      const SegmentHealth::Member& member = health.GetMembers()[index];
      const MemberSet bit = GetMemberBit(index);
      CountHealth(member);
      if ((bit & copies & segment.voters & health.GetLiveMembers()) != 0) {
        CountLag(member);
      }
      if (is_blocked && (bit & copies & segment.rule.GetVoters() & ~health.GetLiveMembers()) != 0) {
        blocking_nodes_.insert(member.copy->node());
      }
    }
    if (!segment.rule.IsTrustedReadQuorum(health.GetReadReplies())) {
      AddReadQuorumWait(segment, health);
    }
  }

  // As in I12: with the log segment and a site down, a data copy that has stalled in another site refuses no write.
  [[nodiscard]] MemberSet SelectReachable(const Segment& segment, const SegmentHealth& health) const {
    const auto& sites = state_.GetSites();
    if (!state_.UsesLogSegment() || segment.IsLogSegment() || health.CountLiveCopies() < kCopiesPerSite ||
        std::ranges::all_of(sites, [](const auto& site) { return site.second.is_up; })) {
      return health.GetLiveMembers();
    }
    return health.GetLiveMembers() |
           health.SelectMembers(health.GetAllMembers(), [&](const SegmentHealth::Member& member) {
             return member.health == CopyHealth::kUnreachable && member.node->liveness == Liveness::kSilent &&
                    sites.at(member.copy->site()).is_up &&
                    now_ - member.node->liveness_since < state_.GetOptions().stall_timeout;
           });
  }

  void CountUnplacedCopies(const Segment& segment, const SegmentHealth& health) {
    using Member = SegmentHealth::Member;
    const MemberSet full_copies = segment.rule.GetFullCopies();
    const MemberSet missing = health.SelectMembers(segment.voters & full_copies, [this](const Member& member) {
      return member.health < CopyHealth::kUnreachable ||
             (member.health == CopyHealth::kUnreachable &&
              now_ - member.node->liveness_since >= state_.GetOptions().replacement_delay);
    });
    const MemberSet leaving = missing | health.SelectMembers(segment.voters & full_copies, [&](const Member& member) {
      return IsRetiring(segment, member);
    });
    if (leaving == 0) return;
    if (!placement_) placement_.emplace(state_, state_.GetOptions(), /*seed=*/0, now_);
    std::vector<const Node*> occupied;
    for (const Member& member : health.GetMembers()) {
      if (member.health != CopyHealth::kLost) occupied.push_back(member.node);
    }
    const uint64_t copy_bytes = EstimateCopyBytes(segment, health);
    if (status_.drain_wait().empty()) status_.set_drain_wait(DescribeDrainWait(segment, health, missing, leaving));
    // Those that will still be full copies once the changes have finished.
    MemberSet covered = full_copies & ~leaving;
    for (MemberSet rest = leaving; rest != 0; rest &= rest - 1) {
      const MemberSet bit = GetMemberBit(std::countr_zero(rest));
      const pb::Copy& copy = *health.GetMembers()[std::countr_zero(rest)].copy;
      const MemberSet site_copies =
          health.SelectMembers(covered, [&](const Member& member) { return member.copy->site() == copy.site(); });
      const auto purpose = (missing & bit) != 0 ? Placement::Purpose::kRepair : Placement::Purpose::kMove;
      const auto node = nodes_.find(copy.node());
      if (CountMembers(site_copies) >= kCopiesPerSite || node == nodes_.end() ||
          !placement_->LacksSpace(copy.site(), purpose, occupied, copy_bytes)) {
        continue;
      }
      node->second->set_unplaced_copy_count(node->second->unplaced_copy_count() + 1);
      covered |= bit;
    }
  }

  // `leaving` has the full voters that need a replacement, and `missing` those of them that are down or lost.
  [[nodiscard]] std::string DescribeDrainWait(const Segment& segment, const SegmentHealth& health, MemberSet missing,
                                              MemberSet leaving) const {
    using Member = SegmentHealth::Member;
    // A log-only copy would make way.
    std::vector<const Node*> occupied;
    for (const Member& member : health.GetMembers()) {
      if (member.health > CopyHealth::kFailed && !member.copy->log_only()) occupied.push_back(member.node);
    }
    for (MemberSet rest = leaving; rest != 0; rest &= rest - 1) {
      const Member& voter = health.GetMembers()[std::countr_zero(rest)];
      const std::string& site = voter.copy->site();
      if (!draining_sites_.contains(site)) continue;
      const MemberSet copies = health.SelectMembers(segment.rule.GetFullCopies(),
                                                    [&](const Member& member) { return member.copy->site() == site; });
      if ((copies & ~segment.voters) != 0 || CountMembers(copies & ~leaving) >= kCopiesPerSite ||
          placement_->CountFreeNodes(site, occupied) > 0) {
        continue;
      }
      const bool is_missing = (missing & GetMemberBit(std::countr_zero(rest))) != 0;
      const Node* node = is_missing
                             ? placement_->FindDrainingSpareNode(site, occupied, EstimateCopyBytes(segment, health))
                             : voter.node;
      if (node == nullptr || !node->record.is_draining()) continue;
      const std::string cause =
          is_missing
              ? fmt::format("the rebuild of the copies of {} waits, because the spare node {} is draining",
                            voter.copy->node(), node->record.name())
              : fmt::format("the drain of {} waits, because no other node can take its copies", voter.copy->node());
      return fmt::format(
          "{}. Restart the failed nodes of site {}, or run `hexad node add` or `hexad node drain {} --cancel` (no "
          "risk)",
          cause, site, node->record.name());
    }
    return "";
  }

  void AddReadQuorumWait(const Segment& segment, const SegmentHealth& health) {
    const ReadReplies replies = health.GetReadReplies(segment.voters);
    pb::ClusterStatus::ReadQuorumWait& wait = *status_.mutable_read_quorum_wait();
    if (wait.segment_count() == 0) {
      wait.set_segment(segment.membership.segment());
      wait.set_verified_count(CountMembers(replies.verified));
      wait.set_unverified_count(CountMembers(replies.unverified));
      wait.set_lost_count(CountMembers(replies.lost & segment.voters));
      wait.set_is_ended_by_declaration(true);
    }
    wait.set_segment_count(wait.segment_count() + 1);
    const MemberSet awaited = segment.rule.GetAwaitedVoters(replies);
    if (!segment.rule.IsTrustedReadQuorum({replies.verified, replies.unverified, replies.lost | awaited})) {
      wait.set_is_ended_by_declaration(false);
    }
    const bool needs_lost_disks =
        !segment.rule.IsTrustedReadQuorum({replies.verified, replies.unverified | awaited, replies.lost});
    for (size_t index = 0; index < health.GetMembers().size(); ++index) {
      const std::string& node = health.GetMembers()[index].copy->node();
      if ((awaited & GetMemberBit(index)) != 0) {
        awaited_nodes_.insert(node);
      } else if (needs_lost_disks && (replies.lost & segment.voters & GetMemberBit(index)) != 0) {
        lost_nodes_.insert(node);
      }
      if ((replies.damaged & GetMemberBit(index)) != 0 && segment.rule.IsBlockedByDamage(replies)) {
        damaged_nodes_.insert(node);
      }
    }
  }

  void CountLag(const SegmentHealth::Member& member) {
    const LagTracker& tracker = state_.GetLagTracker();
    if (tracker.IsLagging(*member.status, member.node->status_request_time)) {
      status_.set_lagging_copy_count(status_.lagging_copy_count() + 1);
    } else if (tracker.IsLagUnknown(*member.status, member.node->status_request_time)) {
      status_.set_is_lag_unknown(true);
    }
  }

  void CountHealth(const SegmentHealth::Member& member) {
    if (IsDiverged(member)) {
      status_.set_diverged_copy_count(status_.diverged_copy_count() + 1);
    } else if (member.health == CopyHealth::kFailed) {
      status_.set_failed_copy_count(status_.failed_copy_count() + 1);
    } else if (member.health == CopyHealth::kLost) {
      status_.set_lost_copy_count(status_.lost_copy_count() + 1);
    } else if (member.health == CopyHealth::kUnverified) {
      status_.set_unverified_copy_count(status_.unverified_copy_count() + 1);
    }
  }

  void CountCopy(const SegmentHealth::Member& member) {
    const pb::Copy& copy = *member.copy;
    if (const auto entry = nodes_.find(copy.node()); entry != nodes_.end()) {
      pb::ClusterStatus::Node& node = *entry->second;
      copy.log_only() ? node.set_log_only_copy_count(node.log_only_copy_count() + 1)
                      : node.set_full_copy_count(node.full_copy_count() + 1);
      if (member.health == CopyHealth::kFailed && !IsDiverged(member)) {
        node.set_unreadable_copy_count(node.unreadable_copy_count() + 1);
      }
    }
  }

  void AddSegmentDetail(const Segment& segment, const SegmentHealth& health) {
    pb::ClusterStatus::Segment& entry = *status_.add_segments();
    entry.set_id(segment.membership.segment());
    entry.set_membership_epoch(segment.membership.epoch());
    entry.set_live_copies(CountMembers(SelectWritableCopies(segment, health)));
    for (size_t index = 0; index < health.GetMembers().size(); ++index) {
      const SegmentHealth::Member& member = health.GetMembers()[index];
      pb::ClusterStatus::Copy& copy = *entry.add_copies();
      copy.set_id(member.copy->id());
      copy.set_node(member.copy->node());
      copy.set_site(member.copy->site());
      copy.set_state(GetHealthName(member));
      copy.set_role(GetRoleName(segment, GetMemberBit(index)));
      copy.set_log_only(member.copy->log_only());
      copy.set_scl(member.status == nullptr ? 0 : member.status->scl());
    }
  }

  void AddRepair(const Segment& segment, const Node& node) {
    pb::ClusterStatus::Repair& repair = *status_.add_repairs();
    repair.set_segment(segment.membership.segment());
    repair.set_node(node.record.name());
    repair.set_elapsed_seconds(ConvertToSeconds(now_ - segment.membership_since));
    repair.set_remaining_seconds(-1);
    const auto& transfers = node.status.transfers();
    const auto transfer = std::ranges::find(transfers, repair.segment(), &pb::NodeStatus::Transfer::segment);
    if (transfer == transfers.end()) {
      return;
    }
    const Node::TransferStart& start = node.transfer_starts.at(repair.segment());
    repair.set_copied_bytes(transfer->copied_bytes());
    repair.set_total_bytes(std::max(transfer->total_bytes(), transfer->copied_bytes()));
    if (repair.copied_bytes() > start.copied_bytes) {
      const double seconds_per_byte =
          ConvertToSeconds(now_ - start.time) / (repair.copied_bytes() - start.copied_bytes);
      repair.set_remaining_seconds(seconds_per_byte * (repair.total_bytes() - repair.copied_bytes()));
    }
  }

  const ClusterState& state_;
  const pb::ClusterStatusRequest& request_;
  const TimePoint now_;
  pb::ClusterStatus status_;
  std::map<std::string, pb::ClusterStatus::Node*> nodes_;
  // Built when a segment first needs it.
  std::optional<Placement> placement_;
  // The sites that have a draining node.
  std::set<std::string> draining_sites_;
  std::set<std::string> blocking_nodes_;
  std::set<std::string> awaited_nodes_;
  std::set<std::string> lost_nodes_;
  std::set<std::string> damaged_nodes_;
};

void AddServers(const ServerMonitor& monitor, const pb::ClusterStatusRequest& request, TimePoint now,
                pb::ClusterStatus& status) {
  for (const ServerMonitor::Server& server : monitor.GetServers()) {
    pb::ClusterStatus::Server& entry = *status.add_servers();
    entry.set_name(server.endpoint.name);
    entry.set_site(server.endpoint.site);
    entry.set_role(FormatRole(server.status ? server.status->role() : pb::ServerStatus::DOWN));
    if (server.status) {
      *entry.mutable_status() = *server.status;
    }
  }
  if (const ServerMonitor::Server* writer = monitor.FindWriter()) {
    status.set_writer(writer->endpoint.name);
  }
  if (!monitor.GetHistory().empty()) {
    status.set_transactions_per_s(monitor.GetHistory().back().transactions_per_s);
    status.set_records_per_s(monitor.GetHistory().back().records_per_s);
  }
  if (request.include_history()) {
    for (const ServerMonitor::Sample& sample : monitor.GetHistory()) {
      pb::ClusterStatus::Sample& entry = *status.add_history();
      entry.set_age_seconds(ConvertToSeconds(now - sample.time));
      entry.set_transactions_per_s(sample.transactions_per_s);
      entry.set_commit_p99_ms(sample.commit_p99_ms);
      entry.set_are_writes_refused(sample.are_writes_refused);
    }
  }
}

// The writer's own answer takes precedence, because this controller may be the one that is cut off.
std::string DescribeWriteRefusal(const ServerMonitor& monitor, const pb::ClusterStatus& status) {
  if (const ServerMonitor::Server* writer = monitor.FindWriter()) {
    return writer->status->write_refusal();
  }
  if (!status.has_volume()) {
    return status.etcd_error().empty() ? "the volume is created once the storage nodes of three sites are up"
                                       : status.etcd_error();
  }
  if (!status.blocked_segments().empty()) {
    return fmt::format("{} segments have fewer than four reachable copies", status.blocked_segments_size());
  }
  return "no server is the writer";
}

// Without etcd the memberships may be absent or outdated, so replies from the nodes prove nothing about the segments.
std::string DescribeUnknownState(const pb::ClusterStatus& status) {
  if (!status.etcd_error().empty()) {
    return fmt::format("{} cannot read etcd: {}", status.controller(), status.etcd_error());
  }
  if (std::ranges::count(status.nodes(), GetLivenessName(Liveness::kUnknown), &pb::ClusterStatus::Node::state) > 0) {
    return fmt::format("{} has not polled every node yet", status.controller());
  }
  return "";
}

// A reply that waited in a socket during a pause is as old as its request.
bool IsStale(const StatusSources& sources) {
  return std::min(sources.leadership.GetReadStartTime(), sources.server_monitor.GetPollStartTime()) <
             sources.resume_time ||
         std::ranges::any_of(
             sources.state.GetNodes(),
             [&](const auto& entry) {
               return entry.second.IsUp() && entry.second.status_request_time < sources.resume_time;
             });
}

void MarkStale(pb::ClusterStatus& status) {
  status.set_is_stale(true);
  status.set_unknown_reason(
      fmt::format("{} has been paused, and has not polled the cluster again yet", status.controller()));
  status.set_write_refusal(status.unknown_reason());
  status.clear_writer();
  status.clear_active_controller();
}

}  // namespace

pb::ClusterStatus BuildStorageStatus(const ClusterState& state, const pb::ClusterStatusRequest& request,
                                     TimePoint now) {
  return StorageStatusBuilder(state, request, now).Build();
}

pb::ClusterStatus BuildClusterStatus(const StatusSources& sources, const pb::ClusterStatusRequest& request,
                                     TimePoint now) {
  pb::ClusterStatus status = BuildStorageStatus(sources.state, request, now);
  status.set_controller(sources.options.name);
  status.set_etcd_error(std::string(GetMessage(sources.leadership.GetReadStatus())));
  status.set_unknown_reason(DescribeUnknownState(status));
  if (status.etcd_error().empty()) {
    status.set_active_controller(sources.leadership.GetActiveName());
    for (const std::string& name : sources.options.storage_nodes) {
      if (!sources.state.GetNodes().contains(name)) {
        pb::ClusterStatus::Node& entry = *status.add_nodes();
        entry.set_name(name);
        entry.set_state("unregistered");
      }
    }
  }
  AddServers(sources.server_monitor, request, now, status);
  status.set_write_refusal(DescribeWriteRefusal(sources.server_monitor, status));
  if (IsStale(sources)) MarkStale(status);
  return status;
}

void ExportStatusMetrics(const pb::ClusterStatus& status, MetricSink& sink) {
  if (status.is_stale()) return;
  sink.AddGauge("hexad_controller_etcd_reachable", "1 if the last read of etcd succeeded.",
                status.etcd_error().empty());
  sink.AddGauge("hexad_controller_writes_possible", "1 if a writer accepts writes.", status.write_refusal().empty());
  if (status.has_volume()) {
    sink.AddGauge("hexad_controller_min_live_copies", "Live full copies of the segment that has the fewest.",
                  status.min_live_copies());
  }
  for (int count = 0; count < status.segments_by_live_copies_size(); ++count) {
    sink.AddGauge("hexad_controller_segments", "Segments, by their number of live full copies.",
                  status.segments_by_live_copies(count), {{"live_copies", std::to_string(count)}});
  }
  sink.AddGauge("hexad_controller_changing_segments", "Segments whose membership is being changed.",
                status.changing_segment_count());
  sink.AddGauge("hexad_controller_unverified_copies", "Live copies that may be on an old disk.",
                status.unverified_copy_count());
  sink.AddGauge("hexad_controller_lagging_copies", "Live full copies that are catching up.",
                status.lagging_copy_count());
  sink.AddGauge("hexad_controller_diverged_copies", "Copies that hold records which the open log lacks.",
                status.diverged_copy_count());
  sink.AddGauge("hexad_controller_repairs", "Full copies that are being built.", status.repairs_size());
  sink.AddGauge("hexad_controller_log_only_copies", "Log-only copies, in any role.", status.log_only_copy_count());
  sink.AddGauge("hexad_controller_log_segment_in_use", "1 if commits go to the log segment.",
                status.log_segment().is_in_use());
  sink.AddGauge("hexad_controller_live_log_voters",
                "Voters of the log segment that take commits, of nine, or 0 without one.",
                status.log_segment().live_voter_count());
  sink.AddGauge("hexad_backup_enabled", "1 if the cluster has a backup.", status.backup().is_enabled());
  if (status.backup().is_enabled()) {
    sink.AddGauge("hexad_backup_age_seconds",
                  "Age of the latest restorable point, or else of the controller's process.",
                  status.backup().age_seconds());
    sink.AddGauge("hexad_backup_restorable", "1 if this controller knows a restorable point.",
                  !status.backup().latest_time().empty());
  }
  sink.AddGauge("hexad_backup_gaps", "Periods within the retention that cannot be restored.",
                status.backup().gap_count());
  sink.AddGauge("hexad_backup_spool_bytes", "Redo that awaits the backup's store.", status.backup().spool_bytes());
  for (const pb::ClusterStatus::Site& site : status.sites()) {
    sink.AddGauge("hexad_controller_nodes", "Registered storage nodes.", site.node_count(), {{"site", site.name()}});
    sink.AddGauge("hexad_controller_live_nodes", "Storage nodes that reply to this controller.", site.live_node_count(),
                  {{"site", site.name()}});
  }
}

}  // namespace hexad::controller
