#include "controller/placement.h"

#include <algorithm>
#include <limits>
#include <tuple>

#include "controller/learner_space.h"

namespace hexad::controller {
namespace {

// In a smaller site, separating relay groups would restrict the choice of nodes too much, and writers use no relays.
constexpr size_t kMinRelayedSiteNodeCount = 2 * kRelayGroupsPerSite;
// A copy moves only to a node that has this many times its disk reserve available, so that it does not move back.
constexpr uint64_t kMinReserveCount = 2;

bool IsRepair(Placement::Purpose purpose) {
  return purpose == Placement::Purpose::kRepair || purpose == Placement::Purpose::kUrgentRepair;
}

bool IsMove(Placement::Purpose purpose) {
  return purpose == Placement::Purpose::kMove || purpose == Placement::Purpose::kUrgentMove;
}

bool NeedsTransfer(Placement::Purpose purpose) { return IsRepair(purpose) || IsMove(purpose); }

}  // namespace

Placement::Placement(const ClusterState& state, const RepairOptions& options, uint64_t seed, TimePoint now)
    : options_(options), random_(seed) {
  for (const auto& [name, node] : state.GetNodes()) {
    if (node.record.is_removed() || node.record.is_log_node()) {
      continue;
    }
    Tier tier = Tier::kUsable;
    if (node.record.is_draining()) {
      tier = Tier::kDraining;
    } else if (!node.IsServing()) {
      tier = Tier::kDown;
    } else if (node.deliveries.IsInBackoff(now)) {
      tier = Tier::kDeliveryBackoff;
    } else if (node.failures.IsCrashLoop()) {
      tier = Tier::kCrashLooping;
    } else if (node.status.available_bytes() < options.min_available_share * node.status.capacity_bytes() ||
               node.status.available_bytes() < kMinReserveCount * node.status.reserve_bytes()) {
      tier = Tier::kLowOnSpace;
    }
    const bool is_stable = tier <= Tier::kLowOnSpace && now - node.liveness_since >= options.rebalance_delay;
    const bool is_urgent_fallback = tier > Tier::kCrashLooping && node.IsServing() &&
                                    node.status.space_level() != pb::SPACE_EXHAUSTED &&
                                    node.deliveries.AllowsUrgentRepair(now);
    SiteCandidates& site = sites_[node.record.site()];
    site.candidates.push_back({.node = &node,
                               .tier = tier,
                               .is_stable = is_stable,
                               .is_in_backoff = node.deliveries.IsInBackoff(now),
                               .is_urgent_fallback = is_urgent_fallback,
                               .relay_group = GetRelayGroup(name),
                               .margin_bytes = node.GetLearnerMarginBytes(now)});
    site.usable_count += tier <= Tier::kLowOnSpace ? 1 : 0;
    site.has_node_with_space |= tier <= Tier::kCrashLooping && !node.IsLowOnSpace();
  }
  for (auto& [name, site] : sites_) {
    uint64_t max_capacity_bytes = 0;
    for (Candidate& candidate : site.candidates) {
      candidates_[candidate.node] = &candidate;
      max_capacity_bytes = std::max(max_capacity_bytes, candidate.node->status.capacity_bytes());
    }
    for (Candidate& candidate : site.candidates) {
      if (const uint64_t capacity_bytes = candidate.node->status.capacity_bytes(); capacity_bytes > 0) {
        candidate.relative_capacity = static_cast<double>(capacity_bytes) / max_capacity_bytes;
      }
    }
  }
  for (const Segment& segment : state.GetSegments()) {
    CountCopies(state, segment);
    CountIncomingBytes(state, segment);
  }
  for (auto& [name, site] : sites_) {
    DemoteUnprovenDisks(site);
    SummarizeSite(site);
  }
}

void Placement::CountCopies(const ClusterState& state, const Segment& segment) {
  const auto& retiring_ids = segment.membership.retiring_copy_ids();
  const std::span<const pb::Copy> copies = segment.rule.GetMembers();
  for (size_t index = 0; index < copies.size(); ++index) {
    const pb::Copy& copy = copies[index];
    const Node& node = state.GetNodes().at(copy.node());
    if (!candidates_.contains(&node)) {
      continue;
    }
    Candidate& candidate = *candidates_.at(&node);
    const bool is_voter = (segment.voters & GetMemberBit(index)) != 0;
    if (metadata::IsCopyLost(copy, node.record)) {
      // A discarded voter has no incarnation.
      if (is_voter && copy.incarnation() != 0) candidate.lost_incarnation = copy.incarnation();
      continue;
    }
    candidate.has_voter |= is_voter;
    if (std::ranges::find(retiring_ids, copy.id()) != retiring_ids.end()) {
      continue;
    }
    if (copy.log_only()) {
      ++candidate.log_only_count;
    } else {
      ++candidate.full_count;
      candidate.incoming_count += is_voter ? 0 : 1;
    }
  }
}

void Placement::CountIncomingBytes(const ClusterState& state, const Segment& segment) {
  MemberSet learners = segment.learners & segment.rule.GetFullCopies();
  if (learners == 0) return;
  const SegmentHealth health(state, segment);
  const uint64_t copy_bytes = EstimateCopyBytes(segment, health);
  for (; learners != 0; learners &= learners - 1) {
    const SegmentHealth::Member& learner = health.GetMembers()[std::countr_zero(learners)];
    if (learner.health == CopyHealth::kLost || !candidates_.contains(learner.node)) continue;
    candidates_.at(learner.node)->incoming_bytes += EstimateRemainingBytes(segment, learner, copy_bytes);
  }
}

void Placement::DemoteUnprovenDisks(SiteCandidates& site) {
  for (Candidate& candidate : site.candidates) {
    if (candidate.HasProvenDisk()) {
      continue;
    }
    if (!candidate.node->IsServing()) {
      candidate.tier = Tier::kDownAndUnproven;
    } else if (candidate.tier == Tier::kUsable) {
      candidate.tier = Tier::kUnproven;
    }
  }
}

void Placement::SummarizeSite(SiteCandidates& site) const {
  double copy_count = 0;
  double capacity = 0;
  site.min_target_load = std::numeric_limits<double>::infinity();
  site.min_incoming_bytes = std::numeric_limits<uint64_t>::max();
  for (const Candidate& candidate : site.candidates) {
    if (candidate.tier <= Tier::kLowOnSpace) {
      site.min_incoming_bytes = std::min(site.min_incoming_bytes, candidate.incoming_bytes);
    }
    if (candidate.is_stable) {
      copy_count += candidate.full_count;
      capacity += candidate.relative_capacity;
      if (CanReceiveMove(candidate, Purpose::kMove)) {
        site.min_target_load = std::min(site.min_target_load, candidate.GetLoad());
      }
    }
  }
  site.mean_load = capacity > 0 ? copy_count / capacity : 0;
}

bool Placement::Candidate::HasSpace(Purpose purpose, uint64_t copy_bytes) const {
  if (node->IsLowOnSpace()) return false;
  const std::optional<int64_t> space_bytes =
      purpose == Purpose::kUrgentMove ? node->GetSpaceAboveReserveBytes() : node->GetLearnerSpaceBytes();
  const uint64_t required_bytes = incoming_bytes + copy_bytes;
  if (!space_bytes || std::cmp_greater(*space_bytes, required_bytes + margin_bytes)) return true;
  return purpose == Purpose::kUrgentRepair &&
         node->status.available_bytes() >= node->status.reserve_bytes() + required_bytes;
}

int Placement::Candidate::GetFallbackRank() const {
  if (is_in_backoff) return node->HasDeliveryFault() ? 3 : 2;
  return node->record.is_draining() ? 1 : 0;
}

Placement::DefectRank Placement::Candidate::GetDefectRank(const Constraints& constraints) const {
  return {node->IsImpaired(), std::ranges::count(constraints.stalled_nodes, node->record.name()), GetFallbackRank()};
}

bool Placement::CanReceiveMove(const Candidate& candidate, Purpose purpose) const {
  const bool has_fallback_tier =
      candidate.tier == Tier::kLowOnSpace || (candidate.tier == Tier::kDeliveryBackoff && candidate.is_urgent_fallback);
  const bool is_fallback = purpose == Purpose::kUrgentMove && has_fallback_tier && candidate.HasProvenDisk();
  return (candidate.tier == Tier::kUsable || is_fallback) && !candidate.node->IsLowOnSpace() &&
         std::cmp_less(candidate.incoming_count, options_.max_moves_per_node);
}

bool Placement::IsEligible(const Candidate& candidate, Purpose purpose, const Constraints& constraints) const {
  if ((purpose == Purpose::kRepair || IsMove(purpose)) && !candidate.HasSpace(purpose, constraints.copy_bytes)) {
    return false;
  }
  if (IsMove(purpose)) {
    return CanReceiveMove(candidate, purpose);
  }
  if (constraints.allows_backoff && candidate.tier == Tier::kDeliveryBackoff) return true;
  return purpose == Purpose::kNewSegment || (purpose == Purpose::kUrgentRepair && candidate.is_urgent_fallback) ||
         candidate.tier <= (IsRepair(purpose) ? Tier::kCrashLooping : Tier::kLowOnSpace);
}

std::bitset<kRelayGroupsPerSite> Placement::GetOccupiedGroups(const SiteCandidates& site, NodeList occupied) {
  std::bitset<kRelayGroupsPerSite> occupied_groups;
  if (site.candidates.size() >= kMinRelayedSiteNodeCount) {
    for (const Node* node : occupied) {
      if (node->record.site() == site.candidates.front().node->record.site()) {
        occupied_groups.set(GetRelayGroup(node->record.name()));
      }
    }
  }
  return occupied_groups;
}

Placement::Candidate* Placement::ChooseCandidate(SiteCandidates& site, Purpose purpose, NodeList occupied,
                                                 bool needs_stable_node, const Constraints& constraints) {
  const uint64_t copy_bytes = constraints.copy_bytes;
  const std::bitset<kRelayGroupsPerSite> occupied_groups = GetOccupiedGroups(site, occupied);
  const auto get_rank = [&](const Candidate& candidate) {
    const bool is_unsuitable = NeedsTransfer(purpose) && !candidate.CanHoldCopy(purpose, copy_bytes);
    const bool lacks_margin = purpose == Purpose::kUrgentRepair && !candidate.HasSpace(Purpose::kRepair, copy_bytes);
    const int fallback_rank = IsRepair(purpose) ? candidate.GetFallbackRank() : 0;
    return std::tuple(is_unsuitable, std::ranges::count(constraints.stalled_nodes, candidate.node->record.name()),
                      fallback_rank, lacks_margin, candidate.tier, occupied_groups.test(candidate.relay_group),
                      IsRepair(purpose) ? candidate.incoming_count : 0,
                      purpose == Purpose::kLogOnly ? candidate.log_only_count : candidate.GetLoad(1));
  };
  Candidate* best = nullptr;
  uint64_t tie_count = 0;
  for (Candidate& candidate : site.candidates) {
    // A restart ends a backoff, so a node in kDeliveryBackoff has not just started.
    const bool is_stable = candidate.is_stable || candidate.tier == Tier::kDeliveryBackoff;
    if (!IsEligible(candidate, purpose, constraints) || (needs_stable_node && !is_stable) ||
        (best != nullptr && get_rank(*best) < get_rank(candidate)) ||
        std::ranges::find(occupied, candidate.node) != occupied.end()) {
      continue;
    }
    tie_count = best != nullptr && get_rank(*best) == get_rank(candidate) ? tie_count + 1 : 1;
    if (random_() % tie_count == 0) {
      best = &candidate;
    }
  }
  return best;
}

pb::Copy Placement::CreateCopyOnNode(const pb::NodeRecord& record, bool is_log_only) {
  pb::Copy copy;
  copy.set_id(random_());
  copy.set_node(record.name());
  copy.set_site(record.site());
  copy.set_incarnation(record.incarnation());
  copy.set_log_only(is_log_only);
  return copy;
}

pb::Copy Placement::CreateLogCopy(const Node& node) { return CreateCopyOnNode(node.record, /*is_log_only=*/true); }

pb::Copy Placement::CreateCopy(Candidate& candidate, Purpose purpose, uint64_t copy_bytes) {
  pb::Copy copy = CreateCopyOnNode(candidate.node->record, /*is_log_only=*/purpose == Purpose::kLogOnly);
  // A stopped node may return on either disk. The copy then shares the state of the node's other voters, so that it is
  // no further fault.
  if (candidate.tier == Tier::kDownAndUnproven && candidate.lost_incarnation)
    copy.set_incarnation(*candidate.lost_incarnation);
  ++(copy.log_only() ? candidate.log_only_count : candidate.full_count);
  if (NeedsTransfer(purpose)) {
    ++candidate.incoming_count;
    candidate.incoming_bytes += copy_bytes;
  }
  return copy;
}

std::optional<pb::Copy> Placement::PlaceCopy(const std::string& site, Purpose purpose, NodeList occupied,
                                             const Constraints& constraints) {
  Candidate* candidate = ChooseCandidate(sites_[site], purpose, occupied, /*needs_stable_node=*/false, constraints);
  return candidate == nullptr ? std::nullopt : std::optional(CreateCopy(*candidate, purpose, constraints.copy_bytes));
}

std::optional<pb::Copy> Placement::PlaceForBalance(const Node& source_node, NodeList occupied, uint64_t copy_bytes) {
  const auto entry = candidates_.find(&source_node);
  if (entry == candidates_.end() || !entry->second->is_stable || source_node.IsImpaired()) {
    return std::nullopt;
  }
  Candidate& source = *entry->second;
  SiteCandidates& site = sites_[source_node.record.site()];
  const auto is_improvement = [&](double target_load, double load_after_move) {
    // The second condition keeps a copy from moving back and forth.
    return source.GetLoad() - target_load > options_.rebalance_tolerance * site.mean_load &&
           load_after_move < source.GetLoad() - 0.5;
  };
  if (source.GetLoad() < site.mean_load || !is_improvement(site.min_target_load, site.min_target_load + 1)) {
    return std::nullopt;
  }
  Candidate* target =
      ChooseCandidate(site, Purpose::kMove, occupied, /*needs_stable_node=*/true, {.copy_bytes = copy_bytes});
  if (target == nullptr || !target->CanHoldCopy(Purpose::kMove, copy_bytes) ||
      !is_improvement(target->GetLoad(), target->GetLoad(1))) {
    return std::nullopt;
  }
  --source.full_count;
  pb::Copy copy = CreateCopy(*target, Purpose::kMove, copy_bytes);
  SummarizeSite(site);
  return copy;
}

std::optional<pb::Copy> Placement::PlaceForRelocation(const Node& source_node, Purpose purpose, NodeList occupied,
                                                      const Constraints& constraints) {
  const auto source = candidates_.find(&source_node);
  const bool is_move = IsMove(purpose);
  // A node that has just started may be about to free space.
  if (source == candidates_.end() || (is_move && !source->second->is_stable && !source_node.failures.IsCrashLoop())) {
    return std::nullopt;
  }
  SiteCandidates& site = sites_[source_node.record.site()];
  Candidate* target = ChooseCandidate(site, purpose, occupied, /*needs_stable_node=*/is_move, constraints);
  if (target == nullptr || !target->CanHoldCopy(purpose, constraints.copy_bytes) ||
      target->GetDefectRank(constraints) >= source->second->GetDefectRank(constraints)) {
    return std::nullopt;
  }
  --source->second->full_count;
  pb::Copy copy = CreateCopy(*target, purpose, constraints.copy_bytes);
  SummarizeSite(site);
  return copy;
}

std::optional<pb::Copy> Placement::PlaceInShorterQueue(const Node& source_node, TimePoint start_time, NodeList occupied,
                                                       const Constraints& constraints) {
  const auto entry = candidates_.find(&source_node);
  if (entry == candidates_.end()) return std::nullopt;
  Candidate& source = *entry->second;
  SiteCandidates& site = sites_[source_node.record.site()];
  const uint64_t copy_bytes = constraints.copy_bytes;
  // Each move brings the two queues closer, so no learner moves back unless the nodes' progress differs.
  const uint64_t min_difference_bytes = copy_bytes + copy_bytes / 2 + 1;
  if (source.incoming_bytes < min_difference_bytes) return std::nullopt;
  const uint64_t max_incoming_bytes = source.incoming_bytes - min_difference_bytes;
  if (site.min_incoming_bytes > max_incoming_bytes) return std::nullopt;

  const std::bitset<kRelayGroupsPerSite> occupied_groups = GetOccupiedGroups(site, occupied);
  Candidate* target = nullptr;
  for (Candidate& candidate : site.candidates) {
    if (candidate.incoming_bytes <= max_incoming_bytes && candidate.tier <= std::min(source.tier, Tier::kLowOnSpace) &&
        candidate.HasProvenDisk() && (target == nullptr || candidate.incoming_bytes < target->incoming_bytes) &&
        candidate.node->liveness_since <= start_time &&
        candidate.node->fill_progress.GetLastProgressTime() > start_time &&
        (candidate.relay_group == source.relay_group || !occupied_groups.test(candidate.relay_group)) &&
        candidate.CanHoldCopy(Purpose::kRepair, copy_bytes) && candidate.GetDefectRank(constraints) == DefectRank() &&
        std::ranges::find(occupied, candidate.node) == occupied.end()) {
      target = &candidate;
    }
  }
  if (target == nullptr) return std::nullopt;
  --source.full_count;
  --source.incoming_count;
  source.incoming_bytes -= copy_bytes;
  return CreateCopy(*target, Purpose::kRepair, copy_bytes);
}

bool Placement::LacksSpace(const std::string& site, Purpose purpose, NodeList occupied, uint64_t copy_bytes) const {
  const auto entry = sites_.find(site);
  if (entry == sites_.end()) return false;
  bool has_free_node = false;
  for (const Candidate& candidate : entry->second.candidates) {
    if (candidate.tier > Tier::kCrashLooping || std::ranges::find(occupied, candidate.node) != occupied.end()) continue;
    if (candidate.HasSpace(purpose, copy_bytes) && (purpose != Purpose::kMove || candidate.tier != Tier::kLowOnSpace)) {
      return false;
    }
    has_free_node = true;
  }
  return has_free_node;
}

bool Placement::HasNodeWithSpace(const std::string& site) const {
  const auto entry = sites_.find(site);
  return entry != sites_.end() && entry->second.has_node_with_space;
}

const Node* Placement::FindDrainingSpareNode(const std::string& site, NodeList occupied, uint64_t copy_bytes) const {
  const auto entry = sites_.find(site);
  if (entry == sites_.end()) return nullptr;
  for (const Candidate& candidate : entry->second.candidates) {
    if (candidate.tier == Tier::kDraining && candidate.is_urgent_fallback &&
        candidate.HasSpace(Purpose::kRepair, copy_bytes) && std::ranges::count(occupied, candidate.node) == 0) {
      return candidate.node;
    }
  }
  return nullptr;
}

int Placement::CountFreeNodes(const std::string& site, NodeList occupied) const {
  const auto entry = sites_.find(site);
  if (entry == sites_.end()) {
    return 0;
  }
  return entry->second.usable_count - std::ranges::count_if(occupied, [&](const Node* node) {
           const auto candidate = candidates_.find(node);
           return node->record.site() == site && candidate != candidates_.end() &&
                  candidate->second->tier <= Tier::kLowOnSpace;
         });
}

}  // namespace hexad::controller
