#include "controller/cluster_status.h"

#include <algorithm>
#include <map>
#include <set>

#include "controller/segment_health.h"
#include "protocol/server_role.h"

namespace hexad::controller {
namespace {

double ConvertToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

const char* GetLivenessName(Liveness liveness) {
  constexpr std::array kNames = {"unknown", "up", "silent", "refusing"};
  return kNames.at(static_cast<size_t>(liveness));
}

const char* GetHealthName(CopyHealth health) {
  constexpr std::array kNames = {"lost", "failed", "unreachable", "filling", "unverified", "ready"};
  return kNames.at(static_cast<size_t>(health));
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

class StatusBuilder {
 public:
  StatusBuilder(const StatusSources& sources, const pb::ClusterStatusRequest& request, TimePoint now)
      : sources_(sources), state_(sources.state), request_(request), now_(now) {}

  pb::ClusterStatus Build() && {
    status_.set_controller(sources_.options.name);
    status_.set_active_controller(sources_.leadership.GetActiveName());
    status_.set_etcd_error(std::string(GetMessage(sources_.leadership.GetReadStatus())));
    status_.set_has_volume(state_.GetVolume().has_value());
    status_.set_volume_epoch(state_.GetVolumeEpoch());
    status_.set_pages_per_segment(state_.GetVolume() ? state_.GetVolume()->pages_per_segment() : 0);
    AddNodes();
    AddSegments();
    AddServers();
    status_.set_write_refusal(DescribeWriteRefusal());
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
      entry.set_down_seconds(node.IsUp() ? 0 : ConvertToSeconds(now_ - node.liveness_since));
      entry.set_backlog_bytes(node.status.backlog_bytes());
      entry.set_stored_bytes(node.status.stored_bytes());
      entry.set_capacity_bytes(node.status.capacity_bytes());
      entry.set_available_bytes(node.status.available_bytes());
      if (node.IsUp()) {
        status_.set_node_report_age_seconds(
            std::max(status_.node_report_age_seconds(), ConvertToSeconds(now_ - node.status_request_time)));
      }
      pb::ClusterStatus::Site& site = sites[node.record.site()];
      site.set_node_count(site.node_count() + 1);
      site.set_live_node_count(site.live_node_count() + (node.IsUp() ? 1 : 0));
    }
    for (const std::string& name : sources_.options.storage_nodes) {
      if (!state_.GetNodes().contains(name)) {
        pb::ClusterStatus::Node& entry = *status_.add_nodes();
        entry.set_name(name);
        entry.set_state("unregistered");
      }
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
      AddSegment(segment);
    }
    const auto& live_counts = status_.live_copies_by_segment();
    status_.set_min_live_copies(live_counts.empty() ? 0 : *std::ranges::min_element(live_counts));
    status_.mutable_blocking_nodes()->Add(blocking_nodes_.begin(), blocking_nodes_.end());
  }

  void AddSegment(const Segment& segment) {
    const SegmentHealth health(state_, segment);
    const int live_count = health.CountLiveCopies();
    status_.add_live_copies_by_segment(live_count);
    ++status_.mutable_segments_by_live_copies()->at(std::min(live_count, kCopiesPerSegment));
    status_.set_changing_segment_count(status_.changing_segment_count() + (segment.IsChanging() ? 1 : 0));
    const MemberSet full_copies = segment.rule.GetFullCopies();
    const bool is_blocked = !segment.rule.IsWriteQuorum(health.GetLiveMembers() & full_copies);
    if (is_blocked) {
      status_.add_blocked_segments(segment.membership.segment());
    }
    for (size_t index = 0; index < health.GetMembers().size(); ++index) {
      const SegmentHealth::Member& member = health.GetMembers()[index];
      const MemberSet bit = GetMemberBit(index);
      CountCopy(*member.copy);
      if (is_blocked && (bit & full_copies & segment.rule.GetVoters() & ~health.GetLiveMembers()) != 0) {
        blocking_nodes_.insert(member.copy->node());
      }
      if ((bit & full_copies & ~segment.voters) != 0) {
        AddRepair(segment, *member.node);
      }
    }
    if (!request_.omit_segments()) {
      AddSegmentDetail(segment, health);
    }
  }

  void CountCopy(const pb::Copy& copy) {
    status_.set_log_only_copy_count(status_.log_only_copy_count() + (copy.log_only() ? 1 : 0));
    if (const auto entry = nodes_.find(copy.node()); entry != nodes_.end()) {
      pb::ClusterStatus::Node& node = *entry->second;
      copy.log_only() ? node.set_log_only_copy_count(node.log_only_copy_count() + 1)
                      : node.set_full_copy_count(node.full_copy_count() + 1);
    }
  }

  void AddSegmentDetail(const Segment& segment, const SegmentHealth& health) {
    pb::ClusterStatus::Segment& entry = *status_.add_segments();
    entry.set_id(segment.membership.segment());
    entry.set_membership_epoch(segment.membership.epoch());
    entry.set_live_copies(health.CountLiveCopies());
    for (size_t index = 0; index < health.GetMembers().size(); ++index) {
      const SegmentHealth::Member& member = health.GetMembers()[index];
      pb::ClusterStatus::Copy& copy = *entry.add_copies();
      copy.set_id(member.copy->id());
      copy.set_node(member.copy->node());
      copy.set_site(member.copy->site());
      copy.set_state(GetHealthName(member.health));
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

  void AddServers() {
    const ServerMonitor& monitor = sources_.server_monitor;
    for (const ServerMonitor::Server& server : monitor.GetServers()) {
      pb::ClusterStatus::Server& entry = *status_.add_servers();
      entry.set_name(server.endpoint.name);
      entry.set_site(server.endpoint.site);
      entry.set_role(FormatRole(server.status ? server.status->role() : pb::ServerStatus::DOWN));
      if (server.status) {
        *entry.mutable_status() = *server.status;
      }
    }
    if (const ServerMonitor::Server* writer = monitor.FindWriter()) {
      status_.set_writer(writer->endpoint.name);
    }
    if (!monitor.GetHistory().empty()) {
      status_.set_transactions_per_s(monitor.GetHistory().back().transactions_per_s);
      status_.set_records_per_s(monitor.GetHistory().back().records_per_s);
    }
    if (request_.include_history()) {
      for (const ServerMonitor::Sample& sample : monitor.GetHistory()) {
        pb::ClusterStatus::Sample& entry = *status_.add_history();
        entry.set_age_seconds(ConvertToSeconds(now_ - sample.time));
        entry.set_transactions_per_s(sample.transactions_per_s);
        entry.set_commit_p99_ms(sample.commit_p99_ms);
      }
    }
  }

  // The writer's own answer takes precedence, because this controller may be the one that is cut off.
  [[nodiscard]] std::string DescribeWriteRefusal() const {
    if (const ServerMonitor::Server* writer = sources_.server_monitor.FindWriter()) {
      return writer->status->write_refusal();
    }
    if (!status_.has_volume()) {
      return status_.etcd_error().empty() ? "the volume is created once the storage nodes of three sites are up"
                                          : status_.etcd_error();
    }
    if (!status_.blocked_segments().empty()) {
      return fmt::format("{} segments have fewer than four reachable copies", status_.blocked_segments_size());
    }
    return "no server is the writer";
  }

  const StatusSources& sources_;
  const ClusterState& state_;
  const pb::ClusterStatusRequest& request_;
  const TimePoint now_;
  pb::ClusterStatus status_;
  std::map<std::string, pb::ClusterStatus::Node*> nodes_;
  std::set<std::string> blocking_nodes_;
};

}  // namespace

pb::ClusterStatus BuildClusterStatus(const StatusSources& sources, const pb::ClusterStatusRequest& request,
                                     TimePoint now) {
  return StatusBuilder(sources, request, now).Build();
}

void ExportStatusMetrics(const pb::ClusterStatus& status, MetricSink& sink) {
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
  sink.AddGauge("hexad_controller_repairs", "Full copies that are being built.", status.repairs_size());
  sink.AddGauge("hexad_controller_log_only_copies", "Log-only copies, in any role.", status.log_only_copy_count());
  for (const pb::ClusterStatus::Site& site : status.sites()) {
    sink.AddGauge("hexad_controller_nodes", "Registered storage nodes.", site.node_count(), {{"site", site.name()}});
    sink.AddGauge("hexad_controller_live_nodes", "Storage nodes that reply to this controller.", site.live_node_count(),
                  {{"site", site.name()}});
  }
}

}  // namespace hexad::controller
