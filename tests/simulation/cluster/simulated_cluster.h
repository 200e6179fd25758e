#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "metadata/cluster_store.h"
#include "simulation/cluster/configuration.h"
#include "simulation/cluster/shadow_log.h"
#include "simulation/cluster/workload.h"
#include "simulation/simulator.h"
#include "storage/storage_node.h"

namespace hexad::simulation {

using Machines = std::vector<Machine*>;

// The memberships that a recovery needs: those of the data segments, and last that of the log segment if it is in use.
std::vector<pb::Membership> ListUsedMemberships(const metadata::VolumeView& view);

// The production storage nodes, controllers and servers on simulated machines, with the workload in the servers.
// Nodes are named "a0", "a1", "b0" and so on, by site, and log nodes "log-a0" and so on. A process that exits aborts
// the simulation, unless AllowExit has been called for it.
class SimulatedCluster {
 public:
  // Starts every process.
  SimulatedCluster(uint64_t seed, const ClusterConfiguration& configuration);

  static std::string GetSiteName(size_t site_index) { return {static_cast<char>('a' + site_index)}; }
  static bool IsLogNode(const Machine& machine) { return machine.name.starts_with("log-"); }
  static std::string GetAddress(const Machine& machine) { return machine.name + ":1"; }

  Simulator& GetSimulator() { return simulator_; }
  Workload& GetWorkload() { return workload_; }
  ShadowLog& GetShadowLog() { return shadow_log_; }
  // Controllers that start later poll `server`.
  void AddPolledServer(const Machine& server) {
    configuration_.controller.servers.push_back({server.name, server.site, GetAddress(server)});
  }
  [[nodiscard]] const ClusterConfiguration& GetConfiguration() const { return configuration_; }
  // Never suspends or fails.
  metadata::ClusterStore& GetStore() { return store_; }
  metadata::VolumeView ReadVolume() { return store_.ReadVolume(0, kNoDeadline).value(); }

  // Includes the log nodes.
  [[nodiscard]] const Machines& GetNodes() const { return nodes_; }
  [[nodiscard]] Machines GetLogNodes() const;
  [[nodiscard]] const Machines& GetServers() const { return servers_; }
  [[nodiscard]] const Machines& GetControllers() const { return controllers_; }
  [[nodiscard]] const Machines& GetMachines() const { return machines_; }
  [[nodiscard]] Machines ListMachinesInSite(const std::string& site) const;
  [[nodiscard]] Machines ListNodesInSite(const std::string& site) const;
  // True if the site of `node` has more nodes of its role than a segment has voters there.
  [[nodiscard]] bool HasSpareNode(const Machine& node) const;
  [[nodiscard]] Machine& GetMachine(const std::string& name) const { return *machines_by_name_.at(name); }
  // The running server that etcd names as the writer, if it has that role.
  Machine* FindWriter();

  // Blocks the links from each of `sources` to each of `destinations`, or undoes one such call.
  void SetLinksBlocked(const Machines& sources, const Machines& destinations, bool is_blocked);
  // Cuts `side` off from the other machines, the operator and etcd, or undoes one such call.
  void SetIsolated(const Machines& side, bool is_isolated);

  // The node's later processes listen on `address`, which may have been another node's.
  void SetNodeAddress(const Machine& node, const std::string& address) { node_addresses_[node.name] = address; }
  [[nodiscard]] std::string GetCurrentAddress(const Machine& machine) const;

  // SIGTERM: the node saves its position and then stops. Suspends.
  void ShutDownNode(Machine& node);
  // From now on the node's process may exit. `restart` is then called after a delay, as by a service manager.
  void AllowExit(const Machine& node, std::function<void()> restart) { restarts_[node.name] = std::move(restart); }
  void ForbidExit(const Machine& node) { restarts_.erase(node.name); }

 protected:
  Machine& AddMachine(const std::string& name, size_t site_index, Machines& role_machines);

 private:
  void HandleExit(const Machine& machine, std::string_view reason, bool is_restart);
  void RunNode(Environment& environment, const Machine& machine);
  void RunController(Environment& environment, const Machine& machine);
  void RunServer(Environment& environment, const Machine& machine, size_t server_index);

  ClusterConfiguration configuration_;
  Simulator simulator_;
  metadata::ClusterStore store_;
  Workload workload_;
  ShadowLog shadow_log_{store_};
  Machines nodes_;
  Machines servers_;
  Machines controllers_;
  Machines machines_;
  std::map<std::string, Machine*> machines_by_name_;
  // By process. Never iterated.
  std::map<const Environment*, engine::Engine*> engines_;
  std::map<std::string, storage::StorageNode*> storage_nodes_;
  std::map<std::string, std::function<void()>> restarts_;
  std::map<std::string, std::string> node_addresses_;
};

}  // namespace hexad::simulation
