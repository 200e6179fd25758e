#include "simulation/rebuild/rebuild_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/rebuild/record_mirror.h"
#include "runtime/check.h"

namespace hexad::simulation {

RebuildOperator::RebuildOperator(SimulatedCluster& cluster, const std::string& name_prefix)
    : cluster_(cluster),
      command_machine_(cluster.GetSimulator().AddMachine(name_prefix + "rebuild", "a")),
      mirror_machine_(cluster.GetSimulator().AddMachine(name_prefix + "mirror", "a")) {
  mirror_machine_.Start([this](Environment& environment) {
    metadata::MirrorRecordsForever(environment.GetNetwork(),
                                   cluster_.GetSimulator().GetKeyValueStore().GetClient(mirror_machine_), 250ms);
  });
}

void RebuildOperator::StopEtcd() {
  spdlog::warn("stopping etcd");
  for (const Machine* machine : cluster_.GetMachines()) cluster_.GetSimulator().GetKeyValueStore().BlockHost(*machine);
}

void RebuildOperator::StartEmptyEtcd() {
  spdlog::warn("starting an empty etcd");
  SimulatedKeyValueStore& store = cluster_.GetSimulator().GetKeyValueStore();
  cluster_.GetWorkload().GetDurabilityChecker().SaveMemberships();
  // A server may be promoted only after the cut that it has published is gone from etcd.
  cluster_.GetShadowLog().ReadCuts();
  store.RestoreSnapshot({.revision = 1});
  for (const Machine* machine : cluster_.GetMachines()) store.UnblockHost(*machine);
}

void RebuildOperator::DestroyEtcd() {
  StopEtcd();
  StartEmptyEtcd();
}

void RebuildOperator::DestroyMachines(const Machines& machines) {
  for (Machine* machine : machines) {
    spdlog::warn("destroying {}", machine->name);
    machine->CutPower();
    machine->GetDisk().Wipe();
  }
}

void RebuildOperator::StartRebuild(const Machines& lost_nodes) {
  metadata::RebuildOptions options{.wait_timeout = 5s, .request_timeout = 500ms};
  const auto describe_machine = [this](const Machine* machine) {
    pb::NodeRecord record;
    record.set_name(machine->name);
    record.set_site(machine->site);
    record.set_address(cluster_.GetCurrentAddress(*machine));
    record.set_is_log_node(SimulatedCluster::IsLogNode(*machine));
    return record;
  };
  std::ranges::transform(cluster_.GetNodes(), std::back_inserter(options.nodes), describe_machine);
  std::ranges::transform(cluster_.GetControllers(), std::back_inserter(options.controllers), describe_machine);
  for (const Machine* node : lost_nodes) options.lost_nodes.insert(node->name);
  command_machine_.Kill();
  result_.reset();
  command_machine_.Start([this, options](Environment& environment) {
    result_ = metadata::RebuildMetadata(
        environment, cluster_.GetSimulator().GetKeyValueStore().GetClient(command_machine_), options);
    spdlog::warn("the rebuild has ended: {}", result_->status().ToString());
  });
}

absl::StatusOr<metadata::RebuildPlan> RebuildOperator::RunRebuild(const Machines& lost_nodes) {
  StartRebuild(lost_nodes);
  HEXAD_CHECK(WaitUntil([this] { return result_.has_value(); }, 1min));
  return *result_;
}

}  // namespace hexad::simulation
