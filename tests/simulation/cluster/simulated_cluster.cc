#include "simulation/cluster/simulated_cluster.h"

#include <algorithm>
#include <iterator>

#include "controller/controller.h"
#include "protocol/log_segment.h"
#include "runtime/check.h"
#include "simulation/cluster/checked_volume.h"
#include "volume/cluster_volume.h"

namespace hexad::simulation {
namespace {

constexpr Duration kRestartDelay = 300ms;
constexpr Duration kShutdownTimeout = 1s;

}  // namespace

std::vector<pb::Membership> ListUsedMemberships(const metadata::VolumeView& view) {
  std::vector<pb::Membership> memberships = view.memberships;
  if (view.volume && UsesLogSegment(view.volume->volume_epoch())) memberships.push_back(view.log_membership.value());
  return memberships;
}

SimulatedCluster::SimulatedCluster(uint64_t seed, const ClusterConfiguration& configuration)
    : configuration_(configuration),
      simulator_(seed, configuration.simulator),
      store_(simulator_.GetKeyValueStore().GetDirectClient()),
      workload_(simulator_, store_, configuration_) {
  for (size_t site_index = 0; site_index < kSiteCount; ++site_index) {
    const std::string site = GetSiteName(site_index);
    const size_t data_node_count = configuration.node_counts[site_index];
    for (size_t index = 0; index < data_node_count + configuration.log_nodes_per_site; ++index) {
      const std::string name = index < data_node_count ? site + std::to_string(index)
                                                       : fmt::format("log-{}{}", site, index - data_node_count);
      Machine& node = AddMachine(name, site_index, nodes_);
      configuration_.controller.storage_nodes.push_back(node.name);
      workload_.GetDurabilityChecker().WatchDisk(node);
      workload_.GetErrorChecker().WatchDisk(node);
      node.Start([this, &node](Environment& environment) { RunNode(environment, node); });
    }
    Machine& controller = AddMachine("controller-" + site, site_index, controllers_);
    configuration_.volume.controllers.push_back({site, GetAddress(controller)});
    controller.Start([this, &controller](Environment& environment) { RunController(environment, controller); });
  }
  for (size_t index = 0; index < configuration.server_count; ++index) {
    Machine& server = AddMachine(fmt::format("server-{}", index), index % kSiteCount, servers_);
    configuration_.controller.servers.push_back({server.name, server.site, GetAddress(server)});
    configuration_.volume.server_addresses.push_back(GetAddress(server));
    server.Start([this, &server, index](Environment& environment) { RunServer(environment, server, index); });
  }
}

Machine& SimulatedCluster::AddMachine(const std::string& name, size_t site_index, Machines& role_machines) {
  Machine& machine = simulator_.AddMachine(name, GetSiteName(site_index));
  machine.SetExitObserver(
      [this, &machine](std::string_view reason, bool is_restart) { HandleExit(machine, reason, is_restart); });
  machines_by_name_[name] = &machine;
  role_machines.push_back(&machine);
  machines_.push_back(&machine);
  return machine;
}

void SimulatedCluster::HandleExit(const Machine& machine, std::string_view reason, bool is_restart) {
  // A deposed writer restarts by design, and so does a node that is behind the pruned cuts.
  HEXAD_CHECK(restarts_.contains(machine.name) || is_restart, "{} exited unexpectedly: {}", machine.name, reason);
  if (!is_restart) {
    simulator_.GetScheduler().ScheduleAfter(kRestartDelay, restarts_[machine.name]);
  }
}

std::string SimulatedCluster::GetCurrentAddress(const Machine& machine) const {
  const auto entry = node_addresses_.find(machine.name);
  return entry == node_addresses_.end() ? GetAddress(machine) : entry->second;
}

void SimulatedCluster::RunNode(Environment& environment, const Machine& machine) {
  storage::StorageOptions options = configuration_.storage;
  options.name = machine.name;
  options.site = machine.site;
  options.is_log_node = IsLogNode(machine);
  options.address = GetCurrentAddress(machine);
  metadata::ClusterStore store(simulator_.GetKeyValueStore().GetClient(machine));
  storage::StorageNode node(environment, store, options);
  storage_nodes_[machine.name] = &node;
  if (configuration_.extend_node) configuration_.extend_node(environment, node);
  if (const absl::Status status = node.Start(); !status.ok()) {
    environment.ExitProcess(GetMessage(status));
  }
  SleepForever();
}

void SimulatedCluster::RunController(Environment& environment, const Machine& machine) {
  controller::ControllerOptions options = configuration_.controller;
  options.name = machine.name;
  options.site = machine.site;
  options.address = GetAddress(machine);
  metadata::ClusterStore store(simulator_.GetKeyValueStore().GetClient(machine));
  controller::Controller controller(environment, store, options);
  if (const absl::Status status = controller.Start(); !status.ok()) {
    environment.ExitProcess(GetMessage(status));
  }
  if (configuration_.extend_controller) configuration_.extend_controller(environment, store, options);
  SleepForever();
}

void SimulatedCluster::RunServer(Environment& environment, const Machine& machine, size_t server_index) {
  volume::VolumeOptions options = configuration_.volume;
  options.name = machine.name;
  options.site = machine.site;
  options.peer_address = GetAddress(machine);
  options.is_preferred_writer = server_index == 0;
  CutObserver etcd_client(simulator_.GetKeyValueStore().GetClient(machine), shadow_log_);
  metadata::ClusterStore store(etcd_client);
  if (configuration_.start_server) {
    engine::Engine& engine = configuration_.start_server(environment, store, options);
    engines_[&environment] = &engine;
    SleepForever();
  }
  const auto volume = volume::CreateClusterVolume(environment, store, options);
  ObservedVolume observed_volume(*volume,
                                 std::bind_front(&DurabilityChecker::RecordAppend, &workload_.GetDurabilityChecker()));
  CheckedVolume checked_volume(observed_volume, shadow_log_, simulator_.GetRandom(),
                               configuration_.read_delay_probability);
  const auto engine = engine::CreateEngine(
      environment, configuration_.has_shadow_log ? checked_volume : observed_volume, configuration_.engine);
  volume->Start(*engine);
  engines_[&environment] = engine.get();
  workload_.StartClients(environment, *engine, server_index);
  SleepForever();
}

Machines SimulatedCluster::GetLogNodes() const {
  Machines nodes = nodes_;
  std::erase_if(nodes, [](const Machine* node) { return !IsLogNode(*node); });
  return nodes;
}

Machines SimulatedCluster::ListMachinesInSite(const std::string& site) const {
  Machines machines;
  std::ranges::copy_if(machines_, std::back_inserter(machines),
                       [&](Machine* machine) { return machine->site == site; });
  return machines;
}

Machines SimulatedCluster::ListNodesInSite(const std::string& site) const {
  Machines nodes = nodes_;
  std::erase_if(nodes, [&](const Machine* node) { return node->site != site; });
  return nodes;
}

bool SimulatedCluster::HasSpareNode(const Machine& node) const {
  return IsLogNode(node) ? configuration_.log_nodes_per_site > 3
                         : ListNodesInSite(node.site).size() - configuration_.log_nodes_per_site > 2;
}

Machine* SimulatedCluster::FindWriter() {
  const metadata::VolumeView view = ReadVolume();
  if (!view.volume || view.volume->writer().empty()) {
    return nullptr;
  }
  Machine& server = GetMachine(view.volume->writer());
  const engine::Engine* engine = engines_[&server.GetEnvironment()];
  return server.IsRunning() && engine != nullptr && engine->GetRole() == engine::Role::kWriter ? &server : nullptr;
}

void SimulatedCluster::SetLinksBlocked(const Machines& sources, const Machines& destinations, bool is_blocked) {
  SimulatedNetwork& network = simulator_.GetNetwork();
  for (const Machine* source : sources) {
    for (const Machine* destination : destinations) {
      if (source != destination) {
        is_blocked ? network.BlockLink(*source, *destination) : network.UnblockLink(*source, *destination);
      }
    }
  }
}

void SimulatedCluster::SetIsolated(const Machines& side, bool is_isolated) {
  Machines others = machines_;
  others.push_back(&simulator_.GetTestMachine());
  for (Machine* machine : side) {
    std::erase(others, machine);
    SimulatedKeyValueStore& store = simulator_.GetKeyValueStore();
    is_isolated ? store.BlockHost(*machine) : store.UnblockHost(*machine);
  }
  SetLinksBlocked(side, others, is_isolated);
  SetLinksBlocked(others, side, is_isolated);
}

void SimulatedCluster::ShutDownNode(Machine& node) {
  const Environment& process = node.GetEnvironment();
  const auto has_ended = [&] { return !node.IsRunning() || &node.GetEnvironment() != &process; };
  Spawn(node.GetMainLoop(), [this, &node] {
    storage_nodes_.at(node.name)->Shutdown();
    node.Kill();
  });
  if (!WaitUntil(has_ended, kShutdownTimeout)) {
    node.Kill();
  }
}

}  // namespace hexad::simulation
