// `hexad local`: a whole cluster on this machine, and faults to inject into it.
#include <algorithm>
#include <csignal>
#include <fstream>
#include <memory>

#include "cli/commands.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "tools/local/local_cluster.h"
#include "tools/local/local_up.h"

namespace hexad::cli {
namespace {

enum class TargetEffect { kFault, kRestore, kStart };
using TargetAction = std::function<void(const LocalCluster&, const ProcessList&)>;

// A paused or killed writer does not reply, but etcd still names it until another server takes over.
std::string FindWriterName(const ClusterDirectory& cluster) {
  std::string name;
  RunClientAction(cluster, [&name](const ClusterDirectory&, ClusterClient& client) {
    const absl::StatusOr<metadata::VolumeView> view = client.GetStore().ReadVolume(0, GetTime() + 2s);
    const bool has_writer = view.ok() && view->volume && !view->volume->writer().empty();
    name = has_writer ? view->volume->writer() : client.FetchWriterStatus().name();
  });
  return name;
}

// After `kill writer`, `start writer` means the same process, although another has taken over the role.
std::string ResolveWriterTarget(const ClusterDirectory& cluster, TargetEffect effect) {
  const Path file = cluster.GetFile().parent_path() / "faulted_writer.txt";
  if (effect != TargetEffect::kFault)
    return std::filesystem::exists(file) ? ReadFirstLine(file) : FindWriterName(cluster);
  std::string name = FindWriterName(cluster);
  // Not synced, which would delay the fault.
  std::ofstream(file) << name << '\n';
  return name;
}

ProcessList ResolveTargets(const ClusterDirectory& cluster, std::vector<std::string> targets, TargetEffect effect) {
  const std::vector<std::string> named_targets = targets;
  if (std::ranges::count(targets, "writer") > 0)
    std::ranges::replace(targets, "writer", ResolveWriterTarget(cluster, effect));
  const auto is_match = [](const std::string& target, const ProcessConfig& process) {
    return target == "all" || target == process.name || target == "site-" + process.site ||
           target == GetKindName(process.kind) || (target == "log" && process.storage.is_log_node);
  };
  const std::vector<ProcessConfig>& processes = cluster.GetConfig().processes;
  for (const std::string& target : targets) {
    if (std::ranges::none_of(processes, std::bind_front(is_match, target))) {
      throw CommandError(
          "TARGET: expected a process such as storage-a1, a kind such as etcd, a site such as site-a, writer or all; "
          "got {:?}",
          target);
    }
  }
  const bool omits_servers = effect == TargetEffect::kStart && LocalCluster(cluster).AreServersOmitted();
  ProcessList matches;
  for (const ProcessConfig& process : processes) {
    // A built-in server would claim the volume for the SQL engine, so it starts only by its name or its kind.
    if (omits_servers && LocalCluster::IsSqlProcess(&process) && std::ranges::count(named_targets, process.name) == 0 &&
        std::ranges::count(named_targets, GetKindName(process.kind)) == 0) {
      continue;
    }
    if (std::ranges::any_of(targets, [&](const std::string& target) { return is_match(target, process); })) {
      matches.push_back(&process);
    }
  }
  return matches;
}

CLI::App& AddTargetCommand(CLI::App& group, const std::string& name, const std::string& description,
                           TargetAction action, TargetEffect effect = TargetEffect::kFault) {
  const auto targets = std::make_shared<std::vector<std::string>>();
  CLI::App& command = AddClusterCommand(group, name, description,
                                        [targets, effect, action = std::move(action)](const ClusterDirectory& cluster) {
                                          action(LocalCluster(cluster), ResolveTargets(cluster, *targets, effect));
                                        });
  command.add_option("TARGET", *targets, "A process (storage-a1), a kind (etcd), a site (site-a), writer or all")
      ->required();
  return command;
}

void AddKillCommand(CLI::App& group) {
  const auto is_power_loss = std::make_shared<bool>();
  const auto kill_processes = [is_power_loss](const LocalCluster& cluster, const ProcessList& processes) {
    *is_power_loss ? cluster.CutPower(processes) : cluster.KillProcesses(processes);
  };
  AddTargetCommand(group, "kill", "Kill processes (SIGKILL)", kill_processes)
      .add_flag("--power-loss", *is_power_loss, "Also remove their restart markers, as a reboot would");
}

void AddUpCommand(CLI::App& group) {
  const auto options = std::make_shared<LocalUpOptions>();
  CLI::App& up = *group.add_subcommand("up", "Create or restart a cluster, and wait until it accepts commits");
  up.add_option("--dir", options->directory, "The cluster's directory")
      ->type_name("PATH")
      ->envname("HEXAD_DIR")
      ->required();
  up.add_option("--nodes-per-site", options->nodes_per_site, "Storage nodes in each site [4]")
      ->check(CLI::Range(2, 1000));
  CLI::Option* log_nodes = up.add_flag_callback(
      "--log-nodes", [options] { options->has_log_nodes = true; },
      fmt::format("Commit through nine log nodes [from {} storage nodes on]", kMinDataNodesForLogNodes));
  up.add_flag_callback(
        "--no-log-nodes", [options] { options->has_log_nodes = false; }, "Do without them")
      ->excludes(log_nodes);
  up.add_option("--replicas", options->replica_count, "Servers besides the writer [5]")->check(CLI::Range(0, 15));
  up.add_option("--proxies", options->proxy_count,
                "Session proxies, one in a site; also adds them to an existing cluster [1]")
      ->check(CLI::Range(0, 3));
  up.add_option("--etcd-members", options->etcd_member_count,
                "9 survive the loss of a site and one more member; 3 use less CPU, and survive only a site [9]")
      ->check(CLI::IsMember({3, 9}));
  up.add_option("--segment-size", options->segment_size, "The size of a segment [10GiB]")->check(CreateSizeValidator());
  up.add_option("--segments", options->initial_segment_count, "The initial segment count [the storage node count]")
      ->check(CLI::Range(1, 65'536));
  up.add_option("--cache-size", options->cache_size, "Each server's page cache [a share of the memory]")
      ->check(CreateSizeValidator());
  up.add_option("--base-port", options->base_port, "The first port, and server-a1's client port [any free range]")
      ->check(CLI::Range(1024, 65'535));
  up.add_flag("--netns", options->use_namespaces, "Give each site a network namespace, for `partition`; needs root");
  up.add_flag("--no-servers", options->omit_servers, "Leave the volume to another engine, built on the library");
  up.add_option("--backup", options->backup_url, "Back up continuously to file:///PATH or s3://BUCKET/PREFIX")
      ->type_name("URL");
  AddRestoreOptions(up, options->restore)->excludes("--segment-size")->excludes("--segments");
  up.add_option("--set", options->settings, "Set a key of the cluster file, such as storage.redo_memory=64MiB")
      ->type_name("TABLE.KEY=VALUE");
  up.add_option("--timeout", options->timeout_seconds, "Seconds to wait for the writer [300]")
      ->check(CLI::PositiveNumber);
  up.callback([options] { RunLocalUp(*options); });
}

SiteNetwork GetNetwork(const ClusterDirectory& cluster) {
  const LocalCluster local_cluster(cluster);
  if (!local_cluster.GetNetwork()) throw CommandError("partitions need a cluster that was created with --netns");
  return *local_cluster.GetNetwork();
}

void AddPartitionCommands(CLI::App& group) {
  const auto site = std::make_shared<std::string>();
  const auto partition_site = [site](const ClusterDirectory& cluster) {
    constexpr std::string_view kPrefix = "site-";
    GetNetwork(cluster).PartitionSite(site->starts_with(kPrefix) ? site->substr(kPrefix.size()) : *site);
  };
  AddClusterCommand(group, "partition", "Drop a site's traffic with the other sites", partition_site)
      .add_option("SITE", *site, "a, b or c")
      ->required();
  AddClusterCommand(group, "heal", "End every partition", [](const ClusterDirectory& cluster) {
    if (const LocalCluster local_cluster(cluster); local_cluster.GetNetwork())
      local_cluster.GetNetwork()->HealPartitions();
  });
}

TargetAction CreateSignalAction(int signal_number) {
  return [signal_number](const LocalCluster& cluster, const ProcessList& processes) {
    cluster.SignalProcesses(processes, signal_number);
  };
}

}  // namespace

void AddLocalCommands(CLI::App& app) {
  CLI::App& group = AddCommandGroup(app, "local", "Run a whole cluster on this machine");
  AddUpCommand(group);
  AddDirectoryCommand(group, "down", "Stop every process, and keep the data",
                      [](const ClusterDirectory& cluster) { LocalCluster(cluster).ShutDown(); });
  AddDsnCommand(group);
  AddTargetCommand(group, "start", "Start processes that are not running", &LocalCluster::StartProcesses,
                   TargetEffect::kStart);
  AddTargetCommand(group, "stop", "Stop processes cleanly (SIGTERM)", &LocalCluster::StopProcesses);
  AddKillCommand(group);
  AddTargetCommand(group, "wipe", "Kill processes and delete their data", &LocalCluster::WipeProcesses);
  AddTargetCommand(group, "pause", "Pause processes (SIGSTOP)", &LocalCluster::PauseProcesses);
  AddTargetCommand(group, "resume", "Resume paused processes (SIGCONT)", CreateSignalAction(SIGCONT),
                   TargetEffect::kRestore);
  AddPartitionCommands(group);
}

}  // namespace hexad::cli
