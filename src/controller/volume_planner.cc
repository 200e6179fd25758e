#include "controller/volume_planner.h"

#include <algorithm>
#include <map>

#include "controller/segment_health.h"
#include "metadata/lost_copies.h"

namespace hexad::controller {
namespace {

// Returns the sites of a new volume, or none while it is too early to create it.
std::vector<std::string> ChooseInitialSites(const PlanningContext& context) {
  const std::map<std::string, Node>& nodes = context.state.GetNodes();
  const std::vector<std::string>& expected_nodes = context.options.storage_nodes;
  const bool has_all_nodes = !expected_nodes.empty() && std::ranges::all_of(expected_nodes, [&](const auto& name) {
    return nodes.contains(name) && nodes.at(name).IsServing();
  });
  const bool has_timed_out = std::ranges::all_of(context.state.GetSites(), [&](const auto& site) {
    return context.now - site.second.last_arrival_time >= context.options.creation_timeout;
  });
  if (!has_all_nodes && !has_timed_out) {
    return {};
  }
  std::vector<std::string> sites;
  for (const auto& [name, site] : context.state.GetSites()) {
    if (sites.size() < kSiteCount && context.placement.CountFreeNodes(name, {}) >= kCopiesPerSite) {
      sites.push_back(name);
    }
  }
  return sites.size() == kSiteCount ? sites : std::vector<std::string>();
}

std::optional<pb::Membership> PlaceSegment(const PlanningContext& context, const std::vector<std::string>& sites,
                                           SegmentId segment) {
  pb::Membership membership;
  membership.set_segment(segment);
  membership.set_epoch(1);
  std::vector<const Node*> occupied;
  for (const std::string& site : sites) {
    for (int count = 0; count < kCopiesPerSite; ++count) {
      std::optional<pb::Copy> copy = context.placement.PlaceCopy(site, Placement::Purpose::kNewSegment, occupied);
      if (!copy) {
        return std::nullopt;
      }
      occupied.push_back(&context.state.GetNodes().at(copy->node()));
      *membership.add_voters() = *std::move(copy);
    }
  }
  // The unproven disks may all be lost at once. While a write quorum needs one, the other segments lack theirs too.
  const auto is_proven = [&](const Node* node) { return context.placement.HasProvenDisk(*node); };
  return std::ranges::count_if(occupied, is_proven) >= kWriteQuorumSize ? std::optional(membership) : std::nullopt;
}

// Returns nullopt unless `membership` has lost voters, and serving nodes can take all of their replacements.
std::optional<pb::Membership> ReplaceLostVoters(const PlanningContext& context, pb::Membership membership) {
  const std::map<std::string, Node>& nodes = context.state.GetNodes();
  std::vector<const Node*> occupied;
  std::vector<pb::Copy*> lost_voters;
  for (pb::Copy& voter : *membership.mutable_voters()) {
    const Node& node = nodes.at(voter.node());
    if (metadata::IsCopyLost(voter, node.record)) {
      lost_voters.push_back(&voter);
    } else {
      occupied.push_back(&node);
    }
  }
  for (pb::Copy* voter : lost_voters) {
    std::optional<pb::Copy> copy =
        context.placement.PlaceCopy(voter->site(), Placement::Purpose::kNewSegment, occupied);
    if (!copy || !nodes.at(copy->node()).IsServing()) {
      return std::nullopt;
    }
    occupied.push_back(&nodes.at(copy->node()));
    *voter = *std::move(copy);
  }
  membership.set_epoch(membership.epoch() + 1);
  return lost_voters.empty() ? std::nullopt : std::optional(std::move(membership));
}

// As for a commit, a write quorum suffices. The other voters that answer are awaited too, since they now fill fastest.
bool IsFilled(const ClusterState& state, const Segment& segment, uint64_t lsn) {
  const SegmentHealth health(state, segment);
  const MemberSet filled = health.SelectMembers(
      health.GetLiveMembers(), [lsn](const SegmentHealth::Member& member) { return member.status->scl() >= lsn; });
  return segment.rule.IsWriteQuorum(filled) && filled == health.GetLiveMembers();
}

}  // namespace

std::vector<pb::Membership> PlanInitialVoterReplacements(const PlanningContext& context) {
  std::vector<pb::Membership> memberships;
  // A node in a volume epoch has seen a writer, so etcd has lost the volume record, and the copies hold data.
  const auto has_seen_writer = [](const auto& entry) { return entry.second.status.epoch() != 0; };
  if (context.state.GetVolume() || std::ranges::any_of(context.state.GetNodes(), has_seen_writer)) {
    return memberships;
  }
  for (const Segment& segment : context.state.GetSegments()) {
    if (std::optional<pb::Membership> membership = ReplaceLostVoters(context, segment.membership)) {
      memberships.push_back(*std::move(membership));
    }
  }
  return memberships;
}

std::vector<pb::Membership> PlanNewSegments(const PlanningContext& context) {
  const ClusterState& state = context.state;
  const uint32_t desired_count = state.GetVolume()
                                     ? std::min(state.GetRequestedSegmentCount(), context.options.max_segment_count)
                                     : context.options.initial_segment_count;
  std::vector<pb::Membership> memberships;
  const std::vector<std::string> sites =
      state.GetSegments().empty() ? ChooseInitialSites(context) : state.GetVolumeSites();
  for (SegmentId segment = state.GetSegments().size(); segment < desired_count && !sites.empty(); ++segment) {
    std::optional<pb::Membership> membership = PlaceSegment(context, sites, segment);
    if (!membership) {
      break;
    }
    memberships.push_back(*std::move(membership));
  }
  return memberships;
}

std::optional<pb::VolumeRecord> PlanNewVolume(const ClusterState& state, const ControllerOptions& options,
                                              Environment& environment) {
  if (state.GetVolume() || state.GetSegments().size() < options.initial_segment_count) {
    return std::nullopt;
  }
  pb::VolumeRecord volume;
  volume.set_pages_per_segment(options.pages_per_segment);
  volume.set_stripe_width(options.initial_segment_count);
  if (options.restored_volume) {
    volume = options.restored_volume->record;
    const auto is_filled = [&](const Segment& segment) {
      return IsFilled(state, segment, volume.volume_epoch().cuts(0).last_lsn());
    };
    if (!std::ranges::all_of(state.GetSegments(), is_filled)) return std::nullopt;
  }
  if (volume.volume_id() == 0) volume.set_volume_id(environment.DrawRandom() | 1);
  return volume;
}

}  // namespace hexad::controller
