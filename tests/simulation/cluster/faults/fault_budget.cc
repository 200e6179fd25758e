#include "simulation/cluster/faults/fault_budget.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::simulation {
namespace {

// The constants of protocol/quorum.h are repeated here, so that a defect in them is detected.
constexpr int kMaxDamagedVotes = 3;
constexpr int kMaxOldVotes = 2;
constexpr int kMaxSiteVotes = 2;

bool HasReadQuorumInProgress(const metadata::VolumeView& view) {
  if (!view.volume) {
    return true;
  }
  const pb::VolumeEpoch& epoch = view.volume->volume_epoch();
  return epoch.cuts().empty() || epoch.cuts().rbegin()->opened_epoch() != epoch.epoch() ||
         std::ranges::any_of(ListUsedMemberships(view),
                             [](const auto& membership) { return membership.next_voters_size(); });
}

bool AreCopiesVerified(const metadata::VolumeView& view, const std::string& node, const pb::NodeStatus& status) {
  for (const pb::Membership& membership : ListUsedMemberships(view)) {
    for (const pb::Copy& voter : membership.voters()) {
      const auto copy = std::ranges::find(status.copies(), voter.id(), &pb::CopyStatus::copy_id);
      if (voter.node() == node && (copy == status.copies().end() || copy->state() != pb::COPY_READY)) {
        return false;
      }
    }
    // The controller may promote a learner for what it reported before the fault.
    if (std::ranges::count(membership.learners(), node, &pb::Copy::node) > 0) {
      return false;
    }
  }
  return true;
}

}  // namespace

FaultBudget::NodeStates FaultBudget::GetEffectiveStates() const {
  NodeStates states = states_;
  const auto charge_loss = [&](const std::string& name) {
    states[name].damage = std::max(states[name].damage, Damage::kLost);
  };
  const metadata::VolumeView view = cluster_.ReadVolume();
  for (const pb::NodeRecord& node : view.nodes) {
    if (destroyed_incarnations_.contains(node.incarnation())) charge_loss(node.name());
  }
  for (const pb::Membership& membership : ListUsedMemberships(view)) {
    for (const pb::Copy& voter : membership.voters()) {
      if (std::ranges::find(view.nodes, voter.node(), &pb::NodeRecord::name)->incarnation() != voter.incarnation()) {
        charge_loss(voter.node());
      }
    }
  }
  return states;
}

int FaultBudget::CountVotes(const NodeStates& states, Damage min_damage) const {
  const auto count_votes = [&](bool are_log_nodes) {
    std::map<std::string, int> site_counts;
    return std::ranges::count_if(states, [&](const auto& entry) {
      const Machine& node = cluster_.GetMachine(entry.first);
      return SimulatedCluster::IsLogNode(node) == are_log_nodes && entry.second.damage >= min_damage &&
             ++site_counts[node.site] <= kMaxSiteVotes;
    });
  };
  return static_cast<int>(std::max(count_votes(false), count_votes(true)));
}

bool FaultBudget::IsAllowed(const Machines& nodes, Damage damage) const {
  NodeStates states = GetEffectiveStates();
  for (const Machine* node : nodes) {
    NodeState& state = states[node->name];
    if (state.is_reserved) {
      return false;
    }
    state.damage = std::max(state.damage, damage);
  }
  return damage == Damage::kNone ||
         (CountVotes(states, Damage::kLost) <= kMaxDamagedVotes && CountVotes(states, Damage::kOld) <= kMaxOldVotes);
}

bool FaultBudget::BeginFault(const Machines& nodes, Damage damage) {
  if (!IsAllowed(nodes, damage)) {
    RecordProbe("budget.refused");
    return false;
  }
  for (const Machine* node : nodes) {
    NodeState& state = states_[node->name];
    state = {std::max(state.damage, damage), true, state.fault_count + 1};
    operator_.SetDiskSuspect(*node, state.damage >= Damage::kOld);
  }
  if (damage != Damage::kNone && !nodes.empty()) {
    const int old_count = CountVotes(states_, Damage::kOld);
    RecordProbe(
        fmt::format("budget.{}_old_{}_lost", old_count, CountVotes(states_, Damage::kLost) - old_count).c_str());
  }
  return true;
}

void FaultBudget::ChargeDeclaredLoss(const Machines& nodes) {
  for (const Machine* node : nodes) {
    NodeState& state = states_[node->name];
    state.damage = std::max(state.damage, Damage::kLost);
    ++state.fault_count;
  }
}

void FaultBudget::EndFault(const Machines& nodes) {
  for (const Machine* node : nodes) {
    states_.at(node->name).is_reserved = false;
  }
}

bool FaultBudget::IsReserved(const Machine& node) const {
  const auto state = states_.find(node.name);
  return state != states_.end() && state->second.is_reserved;
}

bool FaultBudget::HasDamage() const { return CountVotes(GetEffectiveStates(), Damage::kLost) > 0; }

bool FaultBudget::HasLatentDamage(const Machines& nodes) const {
  return std::ranges::any_of(nodes, [&](const Machine* node) {
    return states_.contains(node->name) && states_.at(node->name).damage == Damage::kLatent;
  });
}

void FaultBudget::ReleaseRepairedNodes() {
  // Copied, because other faults begin while a status is fetched.
  for (const auto& [name, state] : NodeStates(states_)) {
    if (state.is_reserved || (state.damage != Damage::kLost && state.damage != Damage::kOld) ||
        HasReadQuorumInProgress(cluster_.ReadVolume())) {
      continue;
    }
    const absl::StatusOr<pb::NodeStatus> status = operator_.FetchNodeStatus(cluster_.GetMachine(name));
    const metadata::VolumeView view = cluster_.ReadVolume();
    if (status.ok() && states_[name].fault_count == state.fault_count && !HasReadQuorumInProgress(view) &&
        AreCopiesVerified(view, name, *status)) {
      spdlog::warn("the fault on {} is repaired", name);
      RecordProbe("budget.released");
      states_[name].damage = Damage::kNone;
      operator_.SetDiskSuspect(cluster_.GetMachine(name), false);
    }
  }
}

}  // namespace hexad::simulation
