#include "simulation/cluster/scripted_scenario.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace hexad::simulation {

Machines Scenario::GetMachines(std::initializer_list<std::string> names) const {
  Machines machines;
  for (const std::string& name : names) {
    machines.push_back(&GetMachine(name));
  }
  return machines;
}

pb::Copy Scenario::GetFirstVoter(const std::string& site) {
  const pb::Membership membership = ReadVolume().memberships.at(0);
  return *std::ranges::find(membership.voters(), site, &pb::Copy::site);
}

Machines Scenario::ListVoterNodes(const std::string& site, bool is_log_only) {
  Machines nodes;
  const pb::Membership membership = ReadVolume().memberships.at(0);
  for (const pb::Copy& voter : membership.voters()) {
    if (voter.site() == site && voter.log_only() == is_log_only) nodes.push_back(&GetMachine(voter.node()));
  }
  return nodes;
}

Machine& Scenario::WaitForWriter(const Machine* previous) {
  Machine* writer = nullptr;
  operator_.RequireCondition([&] {
    writer = FindWriter();
    return writer != nullptr && writer != previous ? absl::OkStatus() : absl::UnavailableError("no new writer");
  });
  operator_.RequireCommit();
  return *writer;
}

void Scenario::StartBurst() {
  GetWorkload().StartBurst(40ms);
  Sleep(GetSimulator().GetRandom().DrawDuration(5ms, 20ms));
}

void Scenario::RunLoad(Duration duration) {
  GetWorkload().StartBurst(duration);
  Sleep(duration);
}

void Scenario::ExpectNoCommit(Duration duration) {
  const Duration start_time = GetSimulator().GetTime();
  Sleep(duration);
  EXPECT_LT(GetCounters().last_commit_start_time, start_time);
}

void Scenario::ExpectUninterruptedCommits(Duration duration, Duration max_latency) {
  WorkloadCounters& counters = GetCounters();
  const uint64_t failure_count = counters.refused_count + counters.unknown_count;
  counters.max_commit_latency = {};
  Sleep(duration);
  GetWorkload().SkipReadDelays(200ms);
  operator_.RequireCommit(200ms);
  EXPECT_EQ(counters.refused_count + counters.unknown_count, failure_count);
  EXPECT_LT(counters.max_commit_latency, max_latency);
}

void Scenario::WaitForLogOnlyVoters() {
  operator_.RequireCondition([this] {
    const auto has_ten_voters = [](const pb::Membership& membership) { return membership.voters_size() == 10; };
    return std::ranges::all_of(ReadVolume().memberships, has_ten_voters)
               ? absl::OkStatus()
               : absl::UnavailableError("a segment lacks log-only voters");
  });
}

void Scenario::StartLaggingSite() {
  const Machines nodes = ListNodesInSite("c");
  std::ranges::for_each(nodes, &Machine::Kill);
  RunLoad(100ms);
  SetLinksBlocked(nodes, GetNodes(), true);
  StartStoppedMachines(nodes);
  Sleep(3s);
}

void Scenario::SetWriterCutOff(Machine& writer, bool is_cut_off) {
  SimulatedKeyValueStore& store = GetSimulator().GetKeyValueStore();
  is_cut_off ? store.BlockHost(writer) : store.UnblockHost(writer);
  SetLinksBlocked({&writer}, GetServers(), is_cut_off);
}

void Scenario::CutTailHeldBy(const Machines& holders) {
  Machine& writer = WaitForWriter();
  Machines side = holders;
  side.push_back(&writer);
  StartBurst();
  SetIsolated(side, true);
  ExpectNoCommit(100ms);
  writer.CutPower();
  SetIsolated(holders, true);
  SetIsolated(side, false);
  WaitForWriter(&writer);
  writer.Restart();
}

void Scenario::CommitOnFirstFourNodesAndStop() {
  SetIsolated(GetMachines({"c0", "c1"}), true);
  const uint64_t acknowledged_count = GetCounters().acknowledged_count;
  GetWorkload().SkipReadDelays(50ms);
  RunLoad(50ms);
  EXPECT_GT(GetCounters().acknowledged_count, acknowledged_count);
  CutPower(GetServers());
  CutPower(GetMachines({"a0", "a1", "b0", "b1"}));
  SetIsolated(GetMachines({"c0", "c1"}), false);
}

void Scenario::InjectAtDiskOperation(Machine& node, int step, const std::function<void()>& fault) {
  node.GetDisk().SetOperationObserver([&] {
    if (--step == 0) {
      fault();
    }
  });
  EXPECT_TRUE(WaitUntil([&] { return step <= 0; }, ClusterOperator::kProgressTimeout, 1ms));
  node.GetDisk().SetOperationObserver(nullptr);
}

void Scenario::ReplaceCopy(const pb::Copy& copy) {
  const auto is_voter = [&] {
    return std::ranges::count(ReadVolume().memberships.at(0).voters(), copy.id(), &pb::Copy::id) > 0;
  };
  // Rebalancing may have moved the copy already.
  operator_.RequireCondition([&] { return is_voter() ? operator_.ReplaceCopy(0, copy.node()) : absl::OkStatus(); });
  operator_.RequireCondition(
      [&] { return is_voter() ? absl::UnavailableError("the copy is still a voter") : absl::OkStatus(); });
}

void Scenario::CutPower(const Machines& machines) { std::ranges::for_each(machines, &Machine::CutPower); }

void Scenario::StartStoppedMachines(const Machines& machines) {
  for (Machine* machine : machines) {
    machine->Resume();
    if (!machine->IsRunning()) {
      machine->Restart();
    }
  }
}

void RunScenario(const ClusterConfiguration& configuration, const std::function<void(Scenario&)>& script,
                 uint64_t seed_count) {
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Scenario scenario(seed, configuration);
    scenario.GetSimulator().RunFiber([&](Environment&) {
      scenario.WaitForWriter();
      scenario.RunLoad(50ms);
      scenario.GetOperator().RequireRedundancy();
      script(scenario);
      scenario.GetSimulator().GetNetwork().UnblockAllLinks();
      Scenario::StartStoppedMachines(scenario.GetMachines());
      scenario.GetOperator().RequireConvergence();
    });
  }
}

}  // namespace hexad::simulation
