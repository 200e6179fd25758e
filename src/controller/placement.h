#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "controller/cluster_state.h"
#include "controller/controller_options.h"
#include "rpc/relay_format.h"

namespace hexad::controller {

// Chooses data nodes for new copies: the least loaded of the site, and randomly among equals, so that a node's peers
// differ from segment to segment. A node's load is its full copy count, scaled by its capacity. In a large site, a
// segment's copies go to different relay groups, so that a stalled relay delays only one of them.
//
// A node's registered disk is *unproven* if it holds no voter, and the node is either down or has voters on another
// disk. It may be a temporary directory, as under a missing mount, whose copies are lost when the real one returns. So
// it is chosen last. See journal/decisions/disk_identity.md.
//
// It counts a snapshot of the state, plus its own choices. `occupied` lists the nodes that hold a copy of the segment.
// It belongs to the controller's loop.
class Placement {
 public:
  using NodeList = std::span<const Node* const>;

  enum class Purpose {
    kNewSegment,    // Falls back on nodes that are down or draining, so that the volume grows during an outage.
    kRepair,        // Spreads over as many nodes as possible, among those that have space for the copy.
    kUrgentRepair,  // Like kRepair, but falls back on the other nodes, even draining ones. See IsRepairUrgent.
    kMove,          // Like kRepair, within `max_moves_per_node` and not to a node that is nearly low on space.
    kUrgentMove,    // Like kMove, but to any node that keeps a margin above its reserve. See HasUrgentMove.
    kLogOnly,
  };

  // What a full learner requires of its node.
  struct Constraints {
    uint64_t copy_bytes = 0;
    // A repair may fall back on nodes with a present or past delivery fault.
    bool allows_backoff = false;
    // See Replacement.stalled_nodes. Nodes with fewer entries are preferred.
    std::vector<std::string> stalled_nodes;
  };

  Placement(const ClusterState& state, const RepairOptions& options, uint64_t seed, TimePoint now);

  // Returns a copy with a new id, or nothing if no node of `site` is eligible.
  std::optional<pb::Copy> PlaceCopy(const std::string& site, Purpose purpose, NodeList occupied,
                                    const Constraints& constraints);
  std::optional<pb::Copy> PlaceCopy(const std::string& site, Purpose purpose, NodeList occupied) {
    return PlaceCopy(site, purpose, occupied, {});
  }
  // Returns a replacement for a full copy on `source`, if a node with space for it has a strictly lower DefectRank. The
  // copy counts do not matter. `purpose` is a move or kUrgentRepair for a voter, and a repair for a learner.
  std::optional<pb::Copy> PlaceForRelocation(const Node& source, Purpose purpose, NodeList occupied,
                                             const Constraints& constraints);
  // Returns a replacement for a full copy on `source`, if moving it improves the balance of its site.
  std::optional<pb::Copy> PlaceForBalance(const Node& source, NodeList occupied, uint64_t copy_bytes);
  // Returns a replacement for a learner that has waited on `source` since `start_time`, if a node in no worse a Tier
  // would have less to fetch with it than `source` has. Since `start_time`, that node must have stayed up and have
  // fetched something: a faulty one has a short queue too.
  std::optional<pb::Copy> PlaceInShorterQueue(const Node& source, TimePoint start_time, NodeList occupied,
                                              const Constraints& constraints);
  // True if `site` has free nodes, and none of them has the space that kRepair or kMove needs for `copy_bytes`.
  [[nodiscard]] bool LacksSpace(const std::string& site, Purpose purpose, NodeList occupied, uint64_t copy_bytes) const;
  // The nodes of `site` that could take a copy now.
  [[nodiscard]] int CountFreeNodes(const std::string& site, NodeList occupied) const;
  // True if a node of `site` is serving, and neither draining nor low on space.
  [[nodiscard]] bool HasNodeWithSpace(const std::string& site) const;
  // A free, draining node of `site` that could take a repair of `copy_bytes` if its drain were cancelled, or null.
  [[nodiscard]] const Node* FindDrainingSpareNode(const std::string& site, NodeList occupied,
                                                  uint64_t copy_bytes) const;
  // Returns a copy of the log segment with a new id, on `node`.
  pb::Copy CreateLogCopy(const Node& node);
  // Requires a data node that is not removed.
  [[nodiscard]] bool HasProvenDisk(const Node& node) const { return candidates_.at(&node)->HasProvenDisk(); }

 private:
  // From the most preferred to the least. Those up to kCrashLooping are serving, and that one takes a copy only if
  // the segment would otherwise lack one.
  enum class Tier {
    kUsable,
    kUnproven,
    kLowOnSpace,
    kCrashLooping,
    kDeliveryBackoff,
    kDown,
    kDraining,
    kDownAndUnproven
  };

  // Lower is better: whether the node is impaired, its entries in Constraints::stalled_nodes, and its fallback rank.
  using DefectRank = std::tuple<bool, ptrdiff_t, int>;

  struct Candidate {
    [[nodiscard]] double GetLoad(int added_count = 0) const { return (full_count + added_count) / relative_capacity; }
    [[nodiscard]] bool HasProvenDisk() const { return has_voter || (node->IsServing() && !lost_incarnation); }
    // It can fill one more copy of `copy_bytes`, besides those that it is receiving, without becoming low. Except for
    // kUrgentRepair, it also keeps its learner margin.
    [[nodiscard]] bool HasSpace(Purpose purpose, uint64_t copy_bytes) const;
    // It would not be impaired with that copy.
    [[nodiscard]] bool CanHoldCopy(Purpose purpose, uint64_t copy_bytes) const {
      return !node->IsImpaired() && HasSpace(purpose, copy_bytes);
    }
    // Repairs prefer the lowest: 1 if draining, 2 after a delivery fault, which may persist, 3 during one, else 0.
    [[nodiscard]] int GetFallbackRank() const;
    [[nodiscard]] DefectRank GetDefectRank(const Constraints& constraints) const;

    const Node* node;
    Tier tier;
    // Usable, and up for `rebalance_delay`.
    bool is_stable;
    // See DeliveryHistory::IsInBackoff.
    bool is_in_backoff;
    // Serving, but draining or in kDeliveryBackoff, and eligible for kUrgentRepair all the same.
    bool is_urgent_fallback;
    size_t relay_group;
    uint64_t margin_bytes;
    double relative_capacity = 1;
    // Learners included, and retiring copies not.
    int full_count = 0;
    int log_only_count = 0;
    int incoming_count = 0;
    // What its full learners have yet to store.
    uint64_t incoming_bytes = 0;
    // On its registered disk.
    bool has_voter = false;
    // The disk of one of its lost voters.
    std::optional<uint64_t> lost_incarnation;
  };
  struct SiteCandidates {
    // In name order.
    std::vector<Candidate> candidates;
    int usable_count = 0;
    bool has_node_with_space = false;
    // Over the stable candidates.
    double mean_load = 0;
    // A lower bound on the load of the candidates that can receive a move.
    double min_target_load = 0;
    // Over the candidates up to kLowOnSpace, as of the snapshot.
    uint64_t min_incoming_bytes = 0;
  };

  void CountCopies(const ClusterState& state, const Segment& segment);
  void CountIncomingBytes(const ClusterState& state, const Segment& segment);
  static void DemoteUnprovenDisks(SiteCandidates& site);
  void SummarizeSite(SiteCandidates& site) const;
  [[nodiscard]] bool CanReceiveMove(const Candidate& candidate, Purpose purpose) const;
  [[nodiscard]] bool IsEligible(const Candidate& candidate, Purpose purpose, const Constraints& constraints) const;
  // None in a site that is too small for relays.
  static std::bitset<kRelayGroupsPerSite> GetOccupiedGroups(const SiteCandidates& site, NodeList occupied);
  Candidate* ChooseCandidate(SiteCandidates& site, Purpose purpose, NodeList occupied, bool needs_stable_node,
                             const Constraints& constraints);
  pb::Copy CreateCopyOnNode(const pb::NodeRecord& record, bool is_log_only);
  pb::Copy CreateCopy(Candidate& candidate, Purpose purpose, uint64_t copy_bytes);

  const RepairOptions& options_;
  std::mt19937_64 random_;
  std::map<std::string, SiteCandidates> sites_;
  // For lookups only.
  absl::flat_hash_map<const Node*, Candidate*> candidates_;
};

}  // namespace hexad::controller
