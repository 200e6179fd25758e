// `hexad node declare-lost`: the operator's statement that processes will not return with their disks.
#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"

namespace hexad::cli {
namespace {

// Throws if a process that `targets` requires to be down answers. Its disk is not lost, so the target is mistyped or
// the outage has ended. A site's etcd members may have outlived its storage nodes, and are only dropped from
// `member_names`.
void ExcludeRunningProcesses(ClusterClient& client, const std::vector<std::string>& targets, const ProcessList& nodes,
                             std::vector<std::string>& member_names) {
  std::vector<std::string> running_names = client.ListRunningStorageNodes(nodes);
  for (const pb::EtcdMemberState& state : client.FetchEtcdMemberStates()) {
    if (state.phase() == pb::EtcdMemberState::LOST) continue;
    std::erase(member_names, state.name());
    if (std::ranges::count(targets, state.name()) > 0) running_names.push_back(state.name());
  }
  if (running_names.empty()) return;
  throw CommandError("{} is running, so nothing was declared. Name only nodes that are down",
                     std::ranges::min(running_names));
}

// etcd may be down, so the members that wait are told directly. The storage nodes can be declared only once it is up.
void DeclareEtcdMembersLost(ClusterClient& client, const std::vector<std::string>& names) {
  client.FetchEtcdMemberStates(names);
  WaitForPrecondition([&] { return client.DescribeEtcdWait(); });
  for (const std::string& name : names) fmt::print("Declared {} lost\n", name);
}

void DeclareStorageNodesLost(ClusterClient& client, const ProcessList& nodes) {
  for (const ProcessConfig* node : nodes) {
    // etcd may have only just started. In an upgrade, a controller has then yet to raise its format version.
    WaitForPrecondition([&] {
      const absl::Status status = client.GetStore().DeclareNodeLost(node->name, GetTime() + kRequestTimeout);
      // A node that has never registered holds no copy.
      return status.ok() || absl::IsNotFound(status)
                 ? ""
                 : fmt::format("cannot declare {} lost: {}", node->name, GetMessage(status));
    });
    fmt::print("Declared {} lost\n", node->name);
  }
}

void DeclareLost(ClusterClient& client, const std::vector<std::string>& targets) {
  ProcessList nodes;
  std::vector<std::string> member_names;
  for (const ProcessConfig* process : ResolveDiskTargets(client.GetConfig(), targets)) {
    if (process->kind == ProcessKind::kStorage) nodes.push_back(process);
    if (process->kind == ProcessKind::kEtcd) member_names.push_back(process->name);
  }
  ExcludeRunningProcesses(client, targets, nodes, member_names);
  if (!member_names.empty()) DeclareEtcdMembersLost(client, member_names);
  DeclareStorageNodesLost(client, nodes);
  fmt::print("Nothing waits for these disks now. One that returns after all is used again, as an unverified disk.\n");
}

}  // namespace

ProcessList ResolveDiskTargets(const ClusterConfig& config, const std::vector<std::string>& targets) {
  ProcessList processes;
  for (const std::string& target : targets) {
    bool has_match = false;
    for (const ProcessConfig& process : config.processes) {
      if (process.kind != ProcessKind::kStorage && process.kind != ProcessKind::kEtcd) continue;
      if (process.name != target && "site-" + process.site != target) continue;
      has_match = true;
      if (std::ranges::count(processes, &process) == 0) processes.push_back(&process);
    }
    if (!has_match) {
      throw CommandError("TARGET: expected a storage node, an etcd member or a site such as site-{}, got {:?}",
                         config.ListSites().front(), target);
    }
  }
  return processes;
}

void AddDeclareLostCommand(CLI::App& node_group) {
  const auto targets = std::make_shared<std::vector<std::string>>();
  AddClientCommand(node_group, "declare-lost",
                   "Stop waiting for nodes that will not return with their disks. If one of the remaining disks was "
                   "restored from a snapshot or lacks writes that it had synced, this can lose acknowledged commits",
                   [targets](const ClusterDirectory&, ClusterClient& client) { DeclareLost(client, *targets); })
      .add_option("TARGET", *targets, "Storage nodes, etcd members, or a site as site-NAME")
      ->required();
}

}  // namespace hexad::cli
