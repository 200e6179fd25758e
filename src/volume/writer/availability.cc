#include "volume/writer/availability.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <map>
#include <ranges>

#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

constexpr size_t kMaxListedNodeCount = 10;

// The members of every site in which a log-only voter answers.
MemberSet SelectCoveredMembers(const QuorumRule& rule, MemberSet answering) {
  const std::span<const pb::Copy> members = rule.GetMembers();
  MemberSet covered = 0;
  for (MemberSet rest = answering & rule.GetVoters() & ~rule.GetFullCopies(); rest != 0; rest &= rest - 1) {
    const std::string& site = members[std::countr_zero(rest)].site();
    covered |= rule.SelectMembers([&](size_t index) { return members[index].site() == site; });
  }
  return covered;
}

// The members that are short of disk space.
struct SpaceShortage {
  void AddMember(const QuorumRule& rule, MemberSet member, pb::SpaceLevel level) {
    if (level != pb::SPACE_SUFFICIENT) low |= member & rule.GetVoters();
    if (level == pb::SPACE_EXHAUSTED) exhausted |= member;
  }

  MemberSet low = 0;
  MemberSet exhausted = 0;
};

// One full disk refuses nothing while the other copies can commit, so that no single node can stop the volume. Two do:
// the volume would otherwise grow on a bare quorum, and leave copies behind that can never catch up.
pb::SpaceLevel EvaluateSpace(const QuorumRule& rule, MemberSet answering, SpaceShortage shortage) {
  const auto [low, exhausted] = shortage;
  if (exhausted != 0 && !IsCommitQuorum(rule, answering & ~exhausted)) return pb::SPACE_EXHAUSTED;
  // A log copy that has fallen behind needs no space to catch up.
  if (rule.GetFullCopies() == 0)
    return low == 0 || rule.IsWriteQuorum(answering & ~low) ? pb::SPACE_SUFFICIENT : pb::SPACE_LOW;
  const MemberSet low_full_copies = low & rule.GetFullCopies();
  const bool has_space = low_full_copies == 0 || (std::has_single_bit(low_full_copies) &&
                                                  rule.IsWriteQuorum(answering & ~low & rule.GetFullCopies()));
  return has_space ? pb::SPACE_SUFFICIENT : pb::SPACE_LOW;
}

// The most redo, up to `max_bytes`, that a commit quorum of `members` has space for. `max_bytes` if they hold no
// quorum.
uint64_t FindQuorumSpace(const Route& route, MemberSet members, std::span<const NodeHealth> health,
                         uint64_t max_bytes) {
  const auto get_space = [&](size_t index) { return health[route.nodes[index]->index].redo_space_bytes; };
  const auto has_quorum = [&](uint64_t byte_count) {
    return IsCommitQuorum(
        route.rule, members & route.rule.SelectMembers([&](size_t index) { return get_space(index) >= byte_count; }));
  };
  if (has_quorum(max_bytes) || !has_quorum(0)) return max_bytes;
  uint64_t space_bytes = 0;
  for (size_t index = 0; index < route.nodes.size(); ++index) {
    if (get_space(index) > space_bytes && has_quorum(get_space(index))) space_bytes = get_space(index);
  }
  return space_bytes;
}

// `down_sites`, and the sites that are failing or returning and in which no voter of `route` answers.
SiteSet ExtendDownSites(SiteSet down_sites, const Route& route, MemberSet answering, const OutageHistory& history) {
  const QuorumRule& rule = route.rule;
  for (MemberSet missing = rule.GetVoters() & ~answering; missing != 0; missing &= missing - 1) {
    const Node& node = *route.nodes[std::countr_zero(missing)];
    const MemberSet site = rule.SelectMembers([&](size_t index) { return route.nodes[index]->site == node.site; });
    if ((site & rule.GetVoters() & answering) == 0 && history.MayBeInOutage(node)) down_sites.push_back(node.site);
  }
  return down_sites;
}

std::vector<std::string> ListNames(std::span<const Node* const> nodes) {
  std::vector<std::string> names;
  for (const Node* node : nodes) {
    if (node != nullptr) names.push_back(node->name);
  }
  std::ranges::sort(names);
  return names;
}

std::string FormatNodeList(std::span<const std::string> names) {
  const std::span listed_names = names.first(std::min(names.size(), kMaxListedNodeCount));
  return fmt::format("{}{}", fmt::join(listed_names, ", "),
                     listed_names.size() < names.size() ? " and more nodes" : "");
}

}  // namespace

std::string Availability::DescribeRefusal() const {
  if (is_stalled && blocked_segments.empty()) {
    return "writes are refused: storage nodes answer, but no pending commit has completed for over four times "
           "silence_timeout";
  }
  if (is_distribution_stalled && blocked_segments.empty()) {
    return "writes are refused: the undistributed redo is at its limit, and none has reached a write quorum of its "
           "data segments for over four times silence_timeout";
  }
  if (blocked_segments.empty()) return space_level == pb::SPACE_EXHAUSTED ? DescribeSpaceShortage() : "";
  if (blocked_segments.front() == kLogSegment) {
    return fmt::format(
        "writes are refused: the log segment has fewer than four reachable votes; unreachable copies are on {}",
        FormatNodeList(unreachable_nodes));
  }
  return fmt::format(
      "writes are refused: {} segments (first: {}) have fewer than four reachable copies; "
      "unreachable copies are on {}",
      blocked_segments.size(), blocked_segments.front(), FormatNodeList(unreachable_nodes));
}

std::string Availability::DescribeSpaceShortage() const {
  if (space_level == pb::SPACE_EXHAUSTED) {
    return fmt::format("writes are refused: the disks of {} are full; free space on them, or add storage nodes",
                       FormatNodeList(full_nodes));
  }
  return fmt::format("writes that add data are refused: {} are low on disk space; delete data, or add storage nodes",
                     FormatNodeList(full_nodes));
}

SiteSet FindDownSites(std::span<const RoutePointer> routes,
                      absl::FunctionRef<bool(const Route&, size_t member_index)> is_answering) {
  SiteSet down_sites;
  if (routes.empty() || routes.back()->segment != kLogSegment) return down_sites;
  for (const std::span<const RoutePointer> group : {routes.first(routes.size() - 1), routes.last(1)}) {
    std::map<std::string_view, bool> has_answer_by_site;
    for (const RoutePointer& route : group) {
      for (MemberSet voters = route->rule.GetVoters(); voters != 0; voters &= voters - 1) {
        const size_t index = std::countr_zero(voters);
        bool& has_answer = has_answer_by_site[route->nodes[index]->site];
        has_answer = has_answer || is_answering(*route, index);
      }
      // Every segment has voters in every site.
      if (std::ranges::all_of(has_answer_by_site | std::views::values, std::identity())) break;
    }
    for (const auto& [site, has_answer] : has_answer_by_site) {
      if (!has_answer) down_sites.push_back(site);
    }
  }
  return down_sites;
}

void OutageHistory::Update(TimePoint now, std::span<const RoutePointer> routes, std::span<const NodeHealth> health,
                           const SiteSet& down_sites) {
  now_ = now;
  std::erase_if(down_times_, [&](const auto& entry) { return std::ranges::count(down_sites, entry.first) == 0; });
  for (const std::string_view site : down_sites) down_times_.emplace(site, now);
  outage_end_times_.resize(health.size(), TimePoint::min());
  for (size_t index = 0; index < health.size(); ++index) {
    TimePoint& end_time = outage_end_times_[index];
    if (health[index].silent_since == kNoDeadline) {
      end_time = TimePoint::min();
    } else if (end_time == TimePoint::min()) {
      end_time = now + detection_time_;
    }
  }
  // Every site is down for a moment while a new writer connects.
  for (const auto& [site, down_time] : down_times_) {
    if (now - down_time < detection_time_) continue;
    for (const RoutePointer& route : routes) {
      for (const Node* node : route->nodes) {
        TimePoint& end_time = outage_end_times_[node->index];
        if (end_time != TimePoint::min() && end_time != kNoDeadline && node->site == site) end_time = kNoDeadline;
      }
    }
  }
}

bool CanAcceptWrites(const QuorumRule& rule, MemberSet answering, MemberSet stalled, const SiteSet& down_sites) {
  const MemberSet full_copies = rule.GetFullCopies();
  if (full_copies == 0) return rule.IsWriteQuorum(answering);
  if (stalled != 0 && !down_sites.empty() && HasTwoFullVoters(rule, answering)) {
    const MemberSet in_other_sites = rule.SelectMembers(
        [&](size_t index) { return std::ranges::count(down_sites, rule.GetMembers()[index].site()) == 0; });
    if (rule.IsWriteQuorum((answering | (stalled & in_other_sites)) & full_copies)) return true;
  }
  if (stalled != 0) stalled &= SelectCoveredMembers(rule, answering);
  return IsCommitQuorum(rule, answering) && rule.IsWriteQuorum((answering | stalled) & full_copies);
}

Availability EvaluateAvailability(std::span<const RoutePointer> routes, std::span<const MemberSet> unusable_members,
                                  std::span<const NodeHealth> health, TimePoint extended_silence_start,
                                  OutageHistory* history) {
  Availability availability;
  std::vector<const Node*> unreachable_nodes(health.size());
  std::vector<const Node*> full_nodes(health.size());
  pb::SpaceLevel projected_level = pb::SPACE_SUFFICIENT;
  pb::SpaceLevel released_level = pb::SPACE_SUFFICIENT;
  const SiteSet down_sites = FindDownSites(routes, [&](const Route& route, size_t index) {
    return health[route.nodes[index]->index].silent_since == kNoDeadline;
  });
  availability.is_site_down = !down_sites.empty();
  if (history != nullptr) history->Update(GetTime(), routes, health, down_sites);
  for (const RoutePointer& route : routes) {
    const MemberSet unusable = unusable_members[&route - routes.data()];
    const QuorumRule& rule = route->rule;
    MemberSet answering = 0;
    MemberSet stalled = 0;
    bool has_held_space_pressure = false;
    SpaceShortage shortage;
    SpaceShortage projected_shortage;
    SpaceShortage released_shortage;
    for (size_t index = 0; index < route->nodes.size(); ++index) {
      const MemberSet member = GetMemberBit(index);
      const pb::Copy& copy = rule.GetMembers()[index];
      const Node* node = route->nodes[index];
      const NodeHealth& node_health = health[node->index];
      const bool exists =
          (node_health.incarnation == 0 || node_health.incarnation == copy.incarnation()) && (unusable & member) == 0;
      has_held_space_pressure |= node_health.silent_since == kNoDeadline &&
                                 node_health.projected_space_level > node_health.released_space_level;
      if (exists && node_health.silent_since == kNoDeadline) {
        answering |= member;
        shortage.AddMember(rule, member, node_health.space_level);
        projected_shortage.AddMember(rule, member, node_health.projected_space_level);
        released_shortage.AddMember(rule, member, node_health.released_space_level);
      } else if ((rule.GetVoters() & member) != 0) {
        unreachable_nodes[node->index] = node;
        if (exists && node_health.silent_since > extended_silence_start) stalled |= member;
      }
    }
    uint64_t& space_bytes =
        route->segment == kLogSegment ? availability.log_space_bytes : availability.data_space_bytes;
    space_bytes = FindQuorumSpace(*route, answering | stalled, health, space_bytes);
    projected_level = std::max(projected_level, EvaluateSpace(rule, answering, projected_shortage));
    released_level = std::max(released_level, EvaluateSpace(rule, answering, released_shortage));
    if (!CanAcceptWrites(rule, answering, stalled, down_sites) &&
        (history == nullptr || IsBugInjected("outage_begins_and_ends_at_once") ||
         !CanAcceptWrites(rule, answering, stalled, ExtendDownSites(down_sites, *route, answering, *history)))) {
      availability.blocked_segments.push_back(route->segment);
      // The repair may need the space of any member, also of a learner.
      availability.needs_held_space |= has_held_space_pressure;
      availability.is_isolated |= !rule.IsReadQuorum(answering);
    } else if (const pb::SpaceLevel level = EvaluateSpace(rule, answering, shortage); level != pb::SPACE_SUFFICIENT) {
      availability.space_level = std::max(availability.space_level, level);
      availability.is_log_exhausted |= route->segment == kLogSegment && level == pb::SPACE_EXHAUSTED;
      for (MemberSet low = shortage.low; low != 0; low &= low - 1) {
        const Node* node = route->nodes[std::countr_zero(low)];
        full_nodes[node->index] = node;
      }
    }
  }
  for (const Node* node : unreachable_nodes) {
    if (node == nullptr || node->IsLogNode()) continue;
    availability.site_silence.RecordSilence(node->site, health[node->index].silent_since);
  }
  availability.unreachable_nodes = ListNames(unreachable_nodes);
  availability.needs_held_space |= projected_level > released_level && availability.blocked_segments.empty();
  availability.full_nodes = ListNames(full_nodes);
  return availability;
}

}  // namespace hexad::volume
