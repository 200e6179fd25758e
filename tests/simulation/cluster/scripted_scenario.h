#pragma once

#include <functional>
#include <initializer_list>
#include <string>

#include "simulation/cluster/cluster_operator.h"

namespace hexad::simulation {

// The vocabulary of a scripted test. The workload and its checks run throughout. Every method may suspend.
class Scenario : public SimulatedCluster {
 public:
  Scenario(uint64_t seed, const ClusterConfiguration& configuration) : SimulatedCluster(seed, configuration) {}

  ClusterOperator& GetOperator() { return operator_; }
  WorkloadCounters& GetCounters() { return GetWorkload().GetCounters(); }
  [[nodiscard]] Machines GetMachines(std::initializer_list<std::string> names) const;
  using SimulatedCluster::GetMachines;
  // The first voter of segment 0 in `site`.
  pb::Copy GetFirstVoter(const std::string& site);

  // The nodes of segment 0's full or log-only voters in `site`.
  Machines ListVoterNodes(const std::string& site, bool is_log_only = false);

  // Waits for a writer other than `previous`, and for a commit.
  Machine& WaitForWriter(const Machine* previous = nullptr);
  // Returns in the middle of a burst of commits.
  void StartBurst();
  // Runs the clients without think time.
  void RunLoad(Duration duration);
  // Fails the test if a commit that starts after the call is acknowledged within `duration`.
  void ExpectNoCommit(Duration duration);
  // Fails the test if a commit fails or takes `max_latency` within `duration`.
  void ExpectUninterruptedCommits(Duration duration, Duration max_latency = 100ms);
  // With a site down: until every segment has two in each other site.
  void WaitForLogOnlyVoters();

  // Site c's nodes miss commits, and start again. They answer the servers and controllers, but cannot catch up until
  // their links to the other nodes are unblocked.
  void StartLaggingSite();

  // The writer loses etcd and the other servers, so it is replaced without being told.
  void SetWriterCutOff(Machine& writer, bool is_cut_off);
  // Leaves records on `holders` that no other node has, and powers the writer off. Returns with `holders` isolated,
  // after another server has cut those records.
  void CutTailHeldBy(const Machines& holders);
  // Commits on a0, a1, b0 and b1 only, and then powers off the servers and those nodes.
  void CommitOnFirstFourNodesAndStop();
  // Runs `fault` in the node's fiber at the start of its `step`th disk operation from now, and waits for that.
  void InjectAtDiskOperation(Machine& node, int step, const std::function<void()>& fault);
  // Requests the replacement until a controller accepts it, and waits until the copy has left the membership.
  void ReplaceCopy(const pb::Copy& copy);

  static void CutPower(const Machines& machines);
  static void StartStoppedMachines(const Machines& machines);

 private:
  ClusterOperator operator_{*this};
};

// For each of a few seeds: starts a cluster, runs `script` once it commits, then restores every machine and link, and
// requires convergence.
void RunScenario(const ClusterConfiguration& configuration, const std::function<void(Scenario&)>& script,
                 uint64_t seed_count = 4);

}  // namespace hexad::simulation
