// Real controllers over simulated etcd and network, with storage nodes that only report what a real one would.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/controller.h"
#include "controller/controller.pb.h"
#include "protocol/storage.pb.h"
#include "runtime/check.h"
#include "simulation/simulator.h"

namespace hexad::controller {

// Nodes are named a1, a2, b1 and so on, log nodes a-log1 and so on, and controllers controller-a, controller-b and
// controller-c.
class FakeCluster {
 public:
  struct Node {
    simulation::Machine* machine = nullptr;
    uint64_t incarnation = 1;
    std::set<uint64_t> failed_copies;
    // When each copy that began as a learner is complete.
    std::map<uint64_t, TimePoint> fill_times;
  };

  FakeCluster(int nodes_per_site, uint32_t segment_count, uint64_t seed = 1);

  // Call before Start.
  void AddLogNodes(int count_per_site);
  // Starts every process, and waits for the volume.
  void Start();
  void StartProcesses();
  void StartNode(const std::string& name);
  // Restarts the node on an empty disk.
  void WipeNode(const std::string& name);
  Node& GetNode(const std::string& name) { return nodes_.at(name); }
  std::vector<std::string> ListNodes(char site) const;
  simulation::Machine& GetController(char site) { return *controllers_.at(site); }
  char GetActiveSite() { return GetValueOrDie(store_.ReadController(kNoDeadline)).controller.name().back(); }
  void CutSitePower(char site);
  void RestartSite(char site);

  // Runs the simulation until `condition` holds. Returns false after `timeout`.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);
  void RunFor(Duration duration) { simulator.RunFor(duration); }

  metadata::ClusterStore& GetStore() { return store_; }
  metadata::VolumeView ReadVolume() { return GetValueOrDie(store_.ReadVolume(0, kNoDeadline)); }
  // As of the latest write to etcd.
  [[nodiscard]] const std::map<SegmentId, pb::Membership>& GetMemberships() const { return memberships_; }
  [[nodiscard]] const pb::Membership& GetLogMembership() const { return log_membership_; }
  [[nodiscard]] int CountCopies(const std::string& node) const;
  // Every segment has exactly two full voters per site and `log_only_count` log-only ones, and no change in progress.
  [[nodiscard]] bool IsSettled(int log_only_count = 0) const;
  [[nodiscard]] uint64_t GetUpdateCount() const { return update_count_; }

  // The two updates of the volume record by a recovery.
  void ClaimEpoch();
  void OpenEpoch(bool uses_log_segment);

  pb::ClusterStatus RequestStatus(char site);
  absl::Status RequestReplacement(char site, SegmentId segment, const std::string& node);

  simulation::Simulator simulator;
  ControllerOptions options;
  Duration fill_duration = 1s;

 private:
  template <typename Value>
  static Value GetValueOrDie(absl::StatusOr<Value> result) {
    HEXAD_CHECK(result.ok(), "{}", GetMessage(result.status()));
    return *std::move(result);
  }

  [[noreturn]] void RunNode(const std::string& name, Environment& environment);
  [[noreturn]] void RunController(char site, Environment& environment);
  pb::NodeStatus BuildNodeStatus(const std::string& name, const metadata::NodeView& view);
  // Fails the test if `next` is not a legal successor of the segment's membership.
  void CheckTransition(const pb::Membership& next);
  void CheckVoterChange(const pb::Membership& previous, const pb::Membership& next);
  void CheckLogTransition(const pb::Membership& next);

  const int nodes_per_site_;
  metadata::ClusterStore store_{simulator.GetKeyValueStore().GetDirectClient()};
  std::map<std::string, Node> nodes_;
  std::map<char, simulation::Machine*> controllers_;
  std::map<SegmentId, pb::Membership> memberships_;
  pb::Membership log_membership_;
  bool is_log_segment_needed_ = false;
  uint64_t update_count_ = 0;
  bool has_volume_ = false;
};

}  // namespace hexad::controller
