// Faults of the network, and of access to etcd.
#include <utility>

#include "simulation/cluster/faults/faults.h"

namespace hexad::simulation {

void IsolateMachines(FaultContext& context) {
  const Machines machines = context.DrawMachines();
  LogFault("fault.isolate", machines);
  context.cluster.SetIsolated(machines, true);
  context.HoldFault();
  LogFault("fault.reconnect", machines);
  context.cluster.SetIsolated(machines, false);
}

// Both sides still reach etcd and the remaining machines, and the partition may be one-way.
void BlockLinks(FaultContext& context) {
  Machines sources = context.DrawMachines();
  Machines destinations = context.cluster.GetMachines();
  const double spare_probability = context.random.DrawChoice({0.0, 0.5, 0.8});
  std::erase_if(destinations, [&](Machine*) { return context.random.DrawBoolean(spare_probability); });
  if (context.random.DrawBoolean()) {
    std::swap(sources, destinations);
  }
  const bool is_two_way = context.random.DrawBoolean();
  LogFault(is_two_way ? "fault.block_two_way" : "fault.block_one_way", sources);
  LogFault("fault.block_destinations", destinations);
  for (const bool is_blocked : {true, false}) {
    context.cluster.SetLinksBlocked(sources, destinations, is_blocked);
    context.cluster.SetLinksBlocked(destinations, is_two_way ? sources : Machines(), is_blocked);
    if (is_blocked) {
      context.HoldFault();
    }
  }
  LogFault("fault.unblock", sources);
}

// The writer loses etcd and keeps the storage nodes, so it goes on committing with an outdated membership. If it also
// loses the other servers, it is deposed without being told.
void CutOffWriter(FaultContext& context) {
  Machine* writer = context.cluster.FindWriter();
  if (writer == nullptr) {
    return;
  }
  const Machines servers = context.random.DrawBoolean() ? context.cluster.GetServers() : Machines();
  LogFault(servers.empty() ? "fault.writer_loses_etcd" : "fault.writer_loses_etcd_and_servers", {writer});
  context.simulator.GetKeyValueStore().BlockHost(*writer);
  context.cluster.SetLinksBlocked({writer}, servers, true);
  context.HoldFault();
  LogFault("fault.reconnect", {writer});
  context.cluster.SetLinksBlocked({writer}, servers, false);
  context.simulator.GetKeyValueStore().UnblockHost(*writer);
}

// The node keeps its outdated memberships and epoch, and still acknowledges to the writer.
void CutOffNode(FaultContext& context) {
  Machine& node = context.DrawNode();
  LogFault("fault.node_loses_etcd_and_controllers", {&node});
  context.simulator.GetKeyValueStore().BlockHost(node);
  context.cluster.SetLinksBlocked({&node}, context.cluster.GetControllers(), true);
  context.HoldFault();
  context.HoldFault();
  LogFault("fault.reconnect", {&node});
  context.cluster.SetLinksBlocked({&node}, context.cluster.GetControllers(), false);
  context.simulator.GetKeyValueStore().UnblockHost(node);
}

// Nodes miss commits, and then answer the servers and controllers but cannot fetch from their peers.
void BlockCatchUp(FaultContext& context) {
  const Machines nodes = context.DrawNodes();
  LogFault("fault.catch_up_blocked", nodes);
  context.cluster.SetLinksBlocked(nodes, context.cluster.GetNodes(), true);
  context.StopMachines(nodes, StopKind::kKill);
  context.HoldFault();
  context.ReleaseMachines(nodes);
  context.HoldFault(context.random.DrawChoice<Duration>({1s, 1min}));
  context.cluster.SetLinksBlocked(nodes, context.cluster.GetNodes(), false);
}

void ResetConnections(FaultContext& context) {
  Machine& machine = context.DrawMachine();
  LogFault("fault.reset_connections", {&machine});
  context.simulator.GetNetwork().ResetConnections(machine, context.random.DrawChoice({0.3, 1.0}));
}

void DisturbKeyValueStore(FaultContext& context) {
  KeyValueStoreOptions& options = context.simulator.GetKeyValueStore().GetOptions();
  ++context.key_value_store_fault_count;
  switch (context.random.DrawIndex(3)) {
    case 0:
      LogFault("fault.etcd_unavailable", {});
      options.is_available = false;
      break;
    case 1:
      LogFault("fault.etcd_slow", {});
      options.latency.max = context.random.DrawChoice<Duration>({50ms, 400ms});
      break;
    default:
      LogFault("fault.etcd_unreliable", {});
      options.lost_reply_probability = context.random.DrawChoice({0.1, 0.5});
      options.late_request_probability = context.random.DrawChoice({0.1, 0.5});
  }
  context.HoldFault();
  if (--context.key_value_store_fault_count == 0) {
    LogFault("fault.etcd_restored", {});
    options = context.cluster.GetConfiguration().simulator.key_value_store;
  }
}

}  // namespace hexad::simulation
