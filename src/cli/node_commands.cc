// `hexad node` and `hexad copy`: which storage nodes the cluster has, and which copies they hold.
#include <algorithm>
#include <functional>
#include <memory>

#include "cli/commands.h"
#include "controller/cluster_state.h"
#include "daemon/access_control.h"
#include "daemon/admin/layout_check.h"
#include "daemon/admin/status_report.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"
#include "tools/local/local_cluster.h"
#include "tools/local/local_layout.h"

namespace hexad::cli {
namespace {

using Node = pb::ClusterStatus::Node;

struct NodeOptions {
  std::string name;
  std::string new_name;
  std::string site;
  std::string role;
  std::string host;
  std::optional<uint16_t> port;
  std::optional<uint16_t> metrics_port;
  std::string directory;
  bool cancel_drain = false;
  bool drains_log_nodes = false;
  uint32_t segment = 0;
};

// Polls until `describe_wait` returns an empty string, and reports its other results as progress. The cluster does
// the work, so interrupting the command loses nothing.
void WaitForController(ClusterClient& client, bool include_segments,
                       const std::function<std::string(const pb::ClusterStatus&)>& describe_wait) {
  for (ProgressReporter progress;; Sleep(4 * kPollPeriod)) {
    const std::optional<pb::ClusterStatus> status = client.FetchControllerStatus(include_segments);
    std::string message = status ? describe_wait(*status) : "no controller replies";
    if (message.empty()) return;
    if (status) {
      for (const std::string& detail : {DescribeRepairs(*status), DescribeUnplacedCopies(*status)}) {
        if (!detail.empty()) message += "; " + detail;
      }
    }
    progress.Report(message);
  }
}

const Node* FindNode(const pb::ClusterStatus& status, const std::string& name) {
  const auto node = std::ranges::find(status.nodes(), name, &Node::name);
  return node == status.nodes().end() ? nullptr : &*node;
}

// Nodes can be added while etcd is down, and only a name that was removed earlier needs it.
void ReadmitNode(ClusterClient& client, const std::string& name) {
  const absl::Status status = client.GetStore().ReadmitNode(name, GetTime() + kRequestTimeout);
  if (status.ok() || absl::IsNotFound(status)) return;
  fmt::print(stderr, "warning: {}. If a node named {} was removed earlier, remove and add it again once etcd answers\n",
             GetMessage(status), name);
}

toml::table CreateNodeTable(const ClusterConfig& config, const std::string& name, const std::string& site,
                            const NodeOptions& options) {
  toml::table table = config.is_local ? CreateLocalNodeTable(config, site) : toml::table();
  if (!config.is_local && options.host.empty()) throw CommandError("--host is required");
  table.insert_or_assign("name", name);
  table.insert_or_assign("site", site);
  if (!options.role.empty()) table.insert_or_assign("role", options.role);
  if (!options.host.empty()) table.insert_or_assign("host", options.host);
  if (options.port) table.insert_or_assign("port", *options.port);
  if (options.metrics_port) table.insert_or_assign("metrics_port", *options.metrics_port);
  if (!options.directory.empty()) table.insert_or_assign("directory", options.directory);
  return table;
}

// The steps after the edit of the cluster file. They can be repeated.
void FinishNodeAddition(const ClusterDirectory& cluster, ClusterClient& client, const std::string& name) {
  ReadmitNode(client, name);
  const ProcessConfig& node = cluster.GetConfig().GetProcess(ProcessKind::kStorage, name);
  // A removed node of that name has left a revoked certificate.
  cluster.IssueCredentials(&node);
  if (cluster.GetConfig().is_local) {
    LocalCluster(cluster).StartProcesses({&node});
    fmt::print("Started {}\n", name);
  } else {
    PrintStartInstruction(cluster, node);
  }
  if (!node.storage.is_log_node || cluster.GetConfig().ListLogNodes().size() > controller::kLogVoterCount) return;
  const std::string problem = DescribeMissingLogNodes(cluster.GetConfig());
  fmt::print("{}\n", problem.empty()
                         ? "Once `hexad status` shows 9 live log voters, `hexad switchover` moves commits to them"
                         : "Note: " + problem);
}

bool MatchesOptions(const ProcessConfig& node, const NodeOptions& options) {
  return (options.host.empty() || options.host == node.host) && options.port.value_or(node.port) == node.port &&
         options.metrics_port.value_or(node.metrics_port) == node.metrics_port &&
         (options.directory.empty() || Path(options.directory).lexically_normal() == node.data_directory);
}

// Repeats the steps of an interrupted AddNode that follow the edit of the cluster file.
void ResumeNodeAddition(const ClusterDirectory& cluster, ClusterClient& client, const std::string& name) {
  cluster.CheckAuthorityKey();
  CheckLayout(cluster, client);
  FinishNodeAddition(cluster.EditAndInitialize(), client, name);
}

ClusterDirectory AddNode(const ClusterDirectory& cluster, ClusterClient& client, const std::string& name,
                         const std::string& site, const NodeOptions& options) {
  cluster.CheckAuthorityKey();
  CheckLayout(cluster, client);
  ClusterDirectory extended_cluster = cluster.EditAndInitialize([&](const ClusterDirectory& current) {
    return current.AddProcess(ProcessKind::kStorage, CreateNodeTable(current.GetConfig(), name, site, options));
  });
  FinishNodeAddition(extended_cluster, client, name);
  return extended_cluster;
}

void AddOrResumeNode(const ClusterDirectory& cluster, ClusterClient& client, const NodeOptions& options) {
  const ProcessConfig* node = cluster.GetConfig().FindProcess(options.name);
  if (node != nullptr && node->kind == ProcessKind::kStorage && node->site == options.site &&
      node->storage.is_log_node == (options.role == "log") && MatchesOptions(*node, options) &&
      client.ListRunningStorageNodes({node}).empty()) {
    return ResumeNodeAddition(cluster, client, options.name);
  }
  AddNode(cluster, client, options.name, options.site, options);
}

// Empty if the node's site has enough other nodes to take its copies.
std::string DescribeDrainProblem(ClusterClient& client, const ProcessConfig& node) {
  const std::optional<pb::ClusterStatus> status = client.FetchControllerStatus(/*include_segments=*/false);
  if (!status) return "no controller replies; see `hexad status`";
  const bool is_log_node = node.storage.is_log_node;
  // The controller gives a draining log node no copy.
  if (const Node* state = FindNode(*status, node.name);
      is_log_node && (state == nullptr || state->log_only_copy_count() == 0))
    return "";
  const int required_count = is_log_node ? controller::kLogVotersPerSite : controller::kCopiesPerSite;
  int remaining_count = 0;
  for (const Node& other : status->nodes()) {
    if (other.site() != node.site || other.name() == node.name || other.state() != "up" ||
        other.is_log_node() != is_log_node)
      continue;
    // The controller may not have read the drain that the previous command began.
    const auto registration = client.GetStore().ReadNodeRegistration(other.name(), GetTime() + kRequestTimeout);
    if (!registration.ok()) return fmt::format("cannot drain {}: {}", node.name, GetMessage(registration.status()));
    if (registration->node && !registration->node->is_draining() && !registration->node->is_removed())
      ++remaining_count;
    if (remaining_count >= required_count) return "";
  }
  return fmt::format("draining {} needs {} other live {}nodes in site {}, which has {}: add a node first{}", node.name,
                     required_count, is_log_node ? "log " : "", node.site, remaining_count,
                     is_log_node ? ", or stop using all with `hexad node drain --log-nodes`" : "");
}

absl::Status BeginDrain(const ClusterDirectory& cluster, ClusterClient& client, const ProcessConfig& node) {
  // Concurrent commands would each count the nodes that the others drain.
  const DirectoryLock lock(cluster.GetAdminDirectory().path);
  WaitForPrecondition([&] { return DescribeDrainProblem(client, node); });
  return client.GetStore().SetNodeDraining(node.name, true, GetTime() + kRequestTimeout);
}

void DrainNode(const ClusterDirectory& cluster, ClusterClient& client, const ProcessConfig& node) {
  const absl::Status result = BeginDrain(cluster, client, node);
  // It has never started, or an interrupted command has removed it from etcd already.
  if (absl::IsNotFound(result)) return fmt::print("{} is not registered, and has no copies\n", node.name);
  ThrowIfError(result, "drain " + node.name);
  WaitForController(client, /*include_segments=*/false, [&node](const pb::ClusterStatus& status) -> std::string {
    const Node* state = FindNode(status, node.name);
    if (state == nullptr || !state->is_draining()) return "waiting for the controller to begin the drain";
    const uint32_t copy_count = state->full_copy_count() + state->log_only_copy_count();
    return copy_count == 0 ? "" : fmt::format("{} still has {} copies", node.name, copy_count);
  });
  fmt::print("{} has no copies\n", node.name);
}

// With every voter's node draining, the next epoch opens without the log segment, and the controller removes it.
void DrainLogNodes(const ClusterDirectory& cluster, ClusterClient& client, bool is_draining) {
  const ProcessList nodes = cluster.GetConfig().ListLogNodes();
  if (nodes.empty()) throw CommandError("--log-nodes: the cluster file has no [[storage]] table with role = \"log\"");
  for (const ProcessConfig* node : nodes) {
    const absl::Status status = client.GetStore().SetNodeDraining(node->name, is_draining, GetTime() + kRequestTimeout);
    if (!absl::IsNotFound(status)) ThrowIfError(status, "update " + node->name);
  }
  fmt::print("Commits {} the log nodes from the next `hexad switchover` on{}\n", is_draining ? "do without" : "use",
             is_draining ? ". `hexad node remove` then removes each" : ", once `hexad status` shows 9 live log voters");
}

// A running node exits once it reads of its removal, which it cannot do with a revoked certificate.
void WaitForNodeExit(ClusterClient& client, const ProcessConfig& node) {
  const TimePoint deadline = GetTime() + 2 * node.storage.registration_check_period;
  for (ProgressReporter progress; GetTime() < deadline && !client.ListRunningStorageNodes({&node}).empty();
       Sleep(4 * kPollPeriod)) {
    progress.Report(fmt::format("waiting for {} to exit", node.name));
  }
}

void RemoveNode(const ClusterDirectory& cluster, ClusterClient& client, const ProcessConfig& node) {
  cluster.CheckRequiredSecrets();
  CheckLayout(cluster, client);
  const absl::Status status = client.GetStore().RemoveNode(node.name, GetTime() + kRequestTimeout);
  if (!absl::IsNotFound(status)) ThrowIfError(status, "remove " + node.name);
  if (cluster.GetConfig().is_local) {
    LocalCluster(cluster).KillProcesses({&node});
  } else {
    WaitForNodeExit(client, node);
  }
  RevokeCertificates(cluster, client, node.name);
  SaveRevocationOnNodes(client, node.name);
  cluster.EditAndInitialize([&node](const ClusterDirectory& current) {
    const ProcessConfig* listed_node = current.GetConfig().FindProcess(node.name);
    return listed_node == nullptr ? current : current.RemoveProcess(*listed_node);
  });
  fmt::print("Removed {}{}\n", node.name,
             cluster.GetConfig().is_local ? "" : ". Stop its process and disable its unit.");
}

void ReplaceNode(const ClusterDirectory& cluster, ClusterClient& client, NodeOptions options) {
  const ProcessConfig& old_node = cluster.GetConfig().GetProcess(ProcessKind::kStorage, options.name);
  if (old_node.storage.is_log_node) options.role = "log";
  cluster.CheckRequiredSecrets();
  // An interrupted replacement has already added the new node.
  const bool is_resumed = cluster.GetConfig().FindProcess(options.new_name) != nullptr;
  const ClusterDirectory extended_cluster = is_resumed
                                                ? ClusterDirectory::Load(cluster.GetFile())
                                                : AddNode(cluster, client, options.new_name, old_node.site, options);
  const ProcessConfig& new_node = extended_cluster.GetConfig().GetProcess(ProcessKind::kStorage, options.new_name);
  if (new_node.name == old_node.name || new_node.site != old_node.site ||
      new_node.storage.is_log_node != old_node.storage.is_log_node) {
    throw CommandError("NEW_NAME: expected another {}node in site {}, got {}",
                       old_node.storage.is_log_node ? "log " : "", old_node.site, new_node.name);
  }
  if (!MatchesOptions(new_node, options)) {
    throw CommandError(
        "{0} is in the cluster file with another host, port or directory. To change those, run `hexad node remove {0}` "
        "first",
        new_node.name);
  }
  if (is_resumed && client.ListRunningStorageNodes({&new_node}).empty())
    ResumeNodeAddition(cluster, client, new_node.name);
  WaitForController(client, /*include_segments=*/false, [&new_node](const pb::ClusterStatus& status) {
    const Node* state = FindNode(status, new_node.name);
    return state != nullptr && state->state() == "up" ? "" : fmt::format("waiting for {} to start", new_node.name);
  });
  DrainNode(cluster, client, old_node);
  RemoveNode(extended_cluster, client, old_node);
}

uint64_t RequestCopyReplacement(ClusterClient& client, const pb::ReplaceCopyRequest& request) {
  absl::Status error = absl::UnavailableError("no controller is active");
  for (const TimePoint deadline = GetTime() + kRequestTimeout; GetTime() < deadline; Sleep(kPollPeriod)) {
    const std::optional<pb::ClusterStatus> status = client.FetchControllerStatus(/*include_segments=*/false);
    const ProcessConfig* controller = status ? client.GetConfig().FindProcess(status->active_controller()) : nullptr;
    if (controller == nullptr) continue;
    const auto reply = client.GetRpcClient(*controller).Call<pb::ReplaceCopyReply>(request, deadline);
    if (reply.ok()) return reply->copy_id();
    error = reply.status();
    if (!absl::IsUnavailable(error)) break;
  }
  throw CommandError("cannot replace the copy: {}", GetMessage(error));
}

// The controller abandons a move whose last target is drained. While the move continues, `request` has no effect.
void RepeatCopyReplacement(ClusterClient& client, const pb::ClusterStatus& status,
                           const pb::ReplaceCopyRequest& request) {
  const ProcessConfig* controller = client.GetConfig().FindProcess(status.active_controller());
  if (controller == nullptr) return;
  const auto reply = client.GetRpcClient(*controller).Call<pb::ReplaceCopyReply>(request, GetTime() + kRequestTimeout);
  if (absl::IsFailedPrecondition(reply.status())) {
    throw CommandError("the controller has abandoned the move: {}", GetMessage(reply.status()));
  }
}

void ReplaceCopy(ClusterClient& client, uint32_t segment_id, const std::string& node) {
  pb::ReplaceCopyRequest request;
  request.set_segment(segment_id);
  request.set_node(node);
  const uint64_t copy_id = RequestCopyReplacement(client, request);
  // The controller may accept and abandon each request, which costs two memberships.
  constexpr Duration kRepetitionPeriod = 10s;
  TimePoint repetition_time = GetTime();
  WaitForController(client, /*include_segments=*/true, [&](const pb::ClusterStatus& status) {
    const auto segment = std::ranges::find(status.segments(), segment_id, &pb::ClusterStatus::Segment::id);
    const bool is_gone = segment != status.segments().end() &&
                         std::ranges::count(segment->copies(), copy_id, &pb::ClusterStatus::Copy::id) == 0;
    if (GetTime() >= repetition_time && segment != status.segments().end() && !is_gone &&
        std::ranges::all_of(segment->copies(), [](const auto& copy) { return copy.role() == "voter"; })) {
      RepeatCopyReplacement(client, status, request);
      repetition_time = GetTime() + kRepetitionPeriod;
    }
    return is_gone ? "" : fmt::format("segment {} still has its copy on {}", segment_id, node);
  });
  fmt::print("Moved the copy of segment {} off {}\n", segment_id, node);
}

void AddAddressOptions(CLI::App& command, NodeOptions& options) {
  command.add_option("--host", options.host, "The new node's host; not needed in a local cluster");
  command.add_option("--port", options.port, "Its port");
  command.add_option("--metrics-port", options.metrics_port, "Its metrics port");
  command.add_option("--directory", options.directory, "Its data directory");
}

void AddNodeSubcommands(CLI::App& group, const std::shared_ptr<NodeOptions>& options) {
  const auto get_node = [options](const ClusterDirectory& cluster) -> const ProcessConfig& {
    return cluster.GetConfig().GetProcess(ProcessKind::kStorage, options->name);
  };
  CLI::App& add = AddClientCommand(group, "add", "Add a node to the cluster file; copies move to it once it runs",
                                   [options](const ClusterDirectory& cluster, ClusterClient& client) {
                                     AddOrResumeNode(cluster, client, *options);
                                   });
  CLI::App& drain = AddClientCommand(
      group, "drain", "Move every copy off a node", [=](const ClusterDirectory& cluster, ClusterClient& client) {
        if (options->drains_log_nodes) return DrainLogNodes(cluster, client, !options->cancel_drain);
        if (options->name.empty()) throw CLI::RequiredError("NAME");
        const ProcessConfig& node = get_node(cluster);
        if (!options->cancel_drain) return DrainNode(cluster, client, node);
        ThrowIfError(client.GetStore().SetNodeDraining(node.name, false, GetTime() + kRequestTimeout),
                     "cancel the drain");
      });
  CLI::App& remove = AddClientCommand(
      group, "remove", "Remove a drained node from etcd and from the cluster file",
      [=](const ClusterDirectory& cluster, ClusterClient& client) { RemoveNode(cluster, client, get_node(cluster)); });
  CLI::App& replace = AddClientCommand(
      group, "replace", "Add a node, then drain and remove an old one",
      [=](const ClusterDirectory& cluster, ClusterClient& client) { ReplaceNode(cluster, client, *options); });
  for (CLI::App* command : {&add, &drain, &remove, &replace}) {
    command->add_option("NAME", options->name, "The storage node")->required(command != &drain);
  }
  add.add_option("--site", options->site, "The new node's site")->required();
  add.add_option("--role", options->role, "data or log [data]")->check(CLI::IsMember({"data", "log"}));
  AddAddressOptions(add, *options);
  drain.add_flag("--log-nodes", options->drains_log_nodes, "Instead of NAME: stop using the log segment")
      ->excludes("NAME");
  drain.add_flag("--cancel", options->cancel_drain, "Let the node receive copies again");
  replace.add_option("NEW_NAME", options->new_name, "The node that replaces it, in the same site")->required();
  AddAddressOptions(replace, *options);
}

}  // namespace

void AddNodeCommands(CLI::App& app) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& node_group = AddCommandGroup(app, "node", "Manage storage nodes");
  AddNodeSubcommands(node_group, options);
  AddDeclareLostCommand(node_group);
  AddCheckDiskCommand(node_group);

  CLI::App& replace_copy = AddClientCommand(AddCommandGroup(app, "copy", "Manage copies of segments"), "replace",
                                            "Move one copy to another node of its site",
                                            [options](const ClusterDirectory&, ClusterClient& client) {
                                              ReplaceCopy(client, options->segment, options->name);
                                            });
  replace_copy.add_option("SEGMENT", options->segment, "The segment's id")->required();
  replace_copy.add_option("NODE", options->name, "The storage node that has the copy")->required();
}

}  // namespace hexad::cli
