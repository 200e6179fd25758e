#include "simulation/cluster/faults/fault_budget.h"

#include <gtest/gtest.h>

#include "simulation/cluster/faults/faults.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation {
namespace {

TEST(FaultBudgetTest, AllowsThreeFaultsOfWhichTwoAreSilent) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts.fill(3);
  const auto script = [](Scenario& scenario) {
    FaultBudget budget(scenario, scenario.GetOperator());
    EXPECT_FALSE(budget.IsAllowed(scenario.GetMachines({"a0", "b0", "c0"}), Damage::kOld));
    EXPECT_TRUE(budget.IsAllowed(scenario.GetMachines({"a0", "b0", "c0"}), Damage::kLost));
    // A whole site counts as two.
    EXPECT_TRUE(budget.BeginFault(scenario.ListNodesInSite("a"), Damage::kOld));
    EXPECT_FALSE(budget.BeginFault(scenario.GetMachines({"b0"}), Damage::kOld));
    EXPECT_TRUE(budget.BeginFault(scenario.GetMachines({"b0"}), Damage::kLost));
    EXPECT_FALSE(budget.BeginFault(scenario.GetMachines({"c0"}), Damage::kLost));
  };
  RunScenario(configuration, script, 1);
}

TEST(FaultBudgetTest, DeclaredLossBeyondFaultModelForbidsFurtherDamageUntilRepair) {
  const auto script = [](Scenario& scenario) {
    FaultBudget budget(scenario, scenario.GetOperator());
    const Machines old_nodes = scenario.GetMachines({"a0", "b0"});
    ASSERT_TRUE(budget.BeginFault(old_nodes, Damage::kOld));
    budget.EndFault(old_nodes);
    EXPECT_TRUE(budget.IsAllowed(old_nodes, Damage::kOld));
    budget.ChargeDeclaredLoss(scenario.GetMachines({"c0"}));
    EXPECT_TRUE(budget.IsAllowed(old_nodes, Damage::kOld)) << "three faults are within the fault model";
    budget.ChargeDeclaredLoss(scenario.GetMachines({"c1"}));
    EXPECT_FALSE(budget.IsAllowed(old_nodes, Damage::kOld));
    EXPECT_TRUE(budget.IsAllowed(old_nodes, Damage::kNone));
    budget.ReleaseRepairedNodes();
    EXPECT_FALSE(budget.HasDamage());
  };
  RunScenario(CreateSmallConfiguration(), script, 1);
}

TEST(FaultBudgetTest, VoterOnUnregisteredDiskCountsAsLost) {
  const auto script = [](Scenario& scenario) {
    FaultBudget budget(scenario, scenario.GetOperator());
    const Machines nodes = scenario.GetMachines({"a0", "a1", "b0"});
    EXPECT_TRUE(budget.IsAllowed(nodes, Damage::kLost));
    Scenario::CutPower(scenario.GetControllers());
    Machine& node = scenario.GetMachine("c0");
    node.Kill();
    node.GetDisk().Wipe();
    node.Restart();
    Sleep(1s);
    EXPECT_FALSE(budget.IsAllowed(nodes, Damage::kLost));
  };
  RunScenario(CreateSmallConfiguration(), script, 1);
}

// The voters of a log segment that is not in use yet are replaced without a quorum, also by copies on a temporary
// directory. See journal/bugs/fault_budget_misses_destroyed_directory.md.
TEST(FaultBudgetTest, DestroyedTemporaryDirectoryCountsAsLostUntilItsNodeRegistersAgain) {
  const auto script = [](Scenario& scenario) {
    FaultContext context(scenario, scenario.GetOperator());
    const Machines nodes = scenario.GetMachines({"c0"});
    const Machines others = scenario.GetMachines({"a0", "a1", "b0"});
    context.StopMachines(nodes, StopKind::kKill);
    RunOnEmptyDirectories(context, nodes, [&] {
      Sleep(1s);
      scenario.GetOperator().RequireRedundancy();
      EXPECT_TRUE(context.budget.IsAllowed(others, Damage::kLost));
    });
    EXPECT_FALSE(context.budget.IsAllowed(others, Damage::kLost));
    context.ReleaseMachines(nodes);
    Sleep(1s);
    scenario.GetOperator().RequireRedundancy();
    EXPECT_TRUE(context.budget.IsAllowed(others, Damage::kLost));
  };
  RunScenario(CreateSmallConfiguration(), script, 1);
}

TEST(FaultBudgetTest, OldDiskCountsUntilWriterVerifiesIt) {
  const auto script = [](Scenario& scenario) {
    FaultBudget budget(scenario, scenario.GetOperator());
    const Machines nodes = scenario.GetMachines({"a0"});
    ASSERT_TRUE(budget.BeginFault(nodes, Damage::kOld));
    budget.ReleaseRepairedNodes();
    EXPECT_TRUE(budget.HasDamage()) << "the fault is still in progress";
    Scenario::CutPower(scenario.GetServers());
    nodes[0]->CutPower();
    nodes[0]->Restart();
    budget.EndFault(nodes);
    Sleep(2s);
    budget.ReleaseRepairedNodes();
    EXPECT_TRUE(budget.HasDamage()) << "there is no writer";
    Scenario::StartStoppedMachines(scenario.GetServers());
    scenario.GetOperator().RequireRedundancy();
    budget.ReleaseRepairedNodes();
    EXPECT_FALSE(budget.HasDamage());
  };
  RunScenario(CreateSmallConfiguration(), script, 1);
}

}  // namespace
}  // namespace hexad::simulation
