// `hexad node declare-lost`: the operator's statement that processes will not return with their disks.
#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "protocol/storage.pb.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/synchronization.h"

namespace hexad::cli {
namespace {

constexpr Duration kReplyTimeout = 2s;
constexpr size_t kMaxConcurrentRequestCount = 64;

// The processes with a disk that `targets` name, each once.
ProcessList ResolveTargets(const ClusterConfig& config, const std::vector<std::string>& targets) {
  ProcessList processes;
  for (const std::string& target : targets) {
    bool has_match = false;
    for (const ProcessConfig* process : config.ListProcesses(ProcessKind::kStorage)) {
      if (process->name != target && "site-" + process->site != target) continue;
      has_match = true;
      if (std::ranges::count(processes, process) == 0) processes.push_back(process);
    }
    if (!has_match) {
      throw CommandError("TARGET: expected a storage node or a site such as site-{}, got {:?}",
                         config.ListSites().front(), target);
    }
  }
  return processes;
}

// Throws if one of `nodes` answers. Its disk is not lost, so the target is mistyped or the outage has ended.
void CheckNodesAreDown(ClusterClient& client, const ProcessList& nodes) {
  std::vector<std::string> running_names;
  RunConcurrently(nodes.size(), kMaxConcurrentRequestCount, [&](size_t index) {
    RpcClient& node_client = client.GetRpcClient(*nodes[index]);
    if (node_client.Call<pb::NodeStatus>(pb::NodeStatusRequest(), GetTime() + kReplyTimeout).ok()) {
      running_names.push_back(nodes[index]->name);
    }
  });
  if (running_names.empty()) return;
  throw CommandError("{} is running, so nothing was declared. Name only nodes that are down",
                     std::ranges::min(running_names));
}

void DeclareStorageNodesLost(ClusterClient& client, const ProcessList& nodes) {
  for (const ProcessConfig* node : nodes) {
    const absl::Status status = client.GetStore().DeclareNodeLost(node->name, GetTime() + kRequestTimeout);
    // A node that has never registered holds no copy.
    if (!absl::IsNotFound(status)) ThrowIfError(status, fmt::format("declare {} lost", node->name));
    fmt::print("Declared {} lost\n", node->name);
  }
}

void DeclareLost(ClusterClient& client, const std::vector<std::string>& targets) {
  const ProcessList nodes = ResolveTargets(client.GetConfig(), targets);
  CheckNodesAreDown(client, nodes);
  DeclareStorageNodesLost(client, nodes);
  fmt::print("Nothing waits for these disks now. One that returns after all is used again, as an unverified disk.\n");
}

}  // namespace

void AddDeclareLostCommand(CLI::App& node_group) {
  const auto targets = std::make_shared<std::vector<std::string>>();
  AddClientCommand(node_group, "declare-lost",
                   "Stop waiting for nodes that will not return with their disks. If one of the remaining disks was "
                   "restored from a snapshot, this can lose acknowledged commits",
                   [targets](const ClusterDirectory&, ClusterClient& client) { DeclareLost(client, *targets); })
      .add_option("TARGET", *targets, "Storage nodes, or a site as site-NAME")
      ->required();
}

}  // namespace hexad::cli
