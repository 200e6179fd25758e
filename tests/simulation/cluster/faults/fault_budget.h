#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/simulated_cluster.h"

namespace hexad::simulation {

// What a fault does to a node's data, from the least to the most dangerous.
enum class Damage {
  // The data is unavailable for a time, and cannot be mistaken for other data.
  kNone,
  // The node can tell that data is missing.
  kLost,
  // The node may be unable to tell.
  kOld,
  // Like kOld, and the node may find out at any later time, whatever copies it then holds. It is never released.
  kLatent,
};

// The fault model of docs/protocol.md: counting at most two in a site, three nodes may be lost or silently old, and
// two of those silently. It follows what the injector has done to the disks, not what the nodes have detected.
//
// It counts nodes and not copies, because the controller may put any three nodes into one segment at any time.
// Data nodes and log nodes share no segment, so each role has the whole budget.
// Use it on the test machine's loop.
class FaultBudget {
 public:
  FaultBudget(SimulatedCluster& cluster, ClusterOperator& cluster_operator)
      : cluster_(cluster), operator_(cluster_operator) {}

  // True if the fault model allows `damage` on `nodes`, and no other fault is working on their disks.
  [[nodiscard]] bool IsAllowed(const Machines& nodes, Damage damage) const;
  // If IsAllowed, charges the damage, reserves the disks until EndFault, and returns true.
  bool BeginFault(const Machines& nodes, Damage damage);
  // Charges `nodes` as lost even if that exceeds the fault model. No fault that destroys data is then allowed, also on
  // a node that is charged already, until enough nodes have been repaired.
  void ChargeDeclaredLoss(const Machines& nodes);
  // Call when the temporary directory with `incarnation` has been destroyed. Its node counts as lost until it registers
  // another, because the controller may place a copy on the registered one at any time.
  void RecordDestroyedDirectory(uint64_t incarnation) { destroyed_incarnations_.insert(incarnation); }
  // The damage stays charged until ReleaseRepairedNodes finds it repaired.
  void EndFault(const Machines& nodes);
  [[nodiscard]] bool IsReserved(const Machine& node) const;
  [[nodiscard]] bool HasDamage() const;
  [[nodiscard]] bool HasLatentDamage(const Machines& nodes) const;

  // Releases each node whose copies have all been verified or replaced, provided that no recovery or membership
  // change is in progress: one that began earlier may still count a reply of the damaged disk. Suspends.
  void ReleaseRepairedNodes();

 private:
  struct NodeState {
    Damage damage = Damage::kNone;
    bool is_reserved = false;
    uint64_t fault_count = 0;
  };
  using NodeStates = std::map<std::string, NodeState>;

  // `states_`, in which a node is also lost while a destroyed directory is registered for it, or a voter of it is not
  // on its registered disk. That needs no new fault: a copy may be placed on a temporary directory.
  [[nodiscard]] NodeStates GetEffectiveStates() const;
  // The nodes with at least `min_damage`, counting at most two in a site, of the role that has more.
  [[nodiscard]] int CountVotes(const NodeStates& states, Damage min_damage) const;

  SimulatedCluster& cluster_;
  ClusterOperator& operator_;
  NodeStates states_;
  std::set<uint64_t> destroyed_incarnations_;
};

}  // namespace hexad::simulation
