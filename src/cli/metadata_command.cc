// `hexad metadata rebuild`: a new etcd from the storage nodes' disks (docs/metadata_rebuild.md).
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "daemon/etcd/member_survey.h"
#include "daemon/etcd/supervisor.h"
#include "metadata/rebuild/metadata_rebuild.h"
#include "protocol/log_segment.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"
#include "tools/local/local_cluster.h"

namespace hexad::cli {
namespace {

using MemberState = pb::EtcdMemberState;

constexpr Duration kSurveyTimeout = 2s;

struct RebuildArguments {
  std::vector<std::string> lost_targets;
  int timeout_seconds = 30;
};

ProcessList ListRemainingProcesses(const ClusterDirectory& cluster, ProcessKind kind,
                                   const ProcessList& lost_processes) {
  ProcessList processes = cluster.GetConfig().ListProcesses(kind);
  std::erase_if(processes,
                [&](const ProcessConfig* process) { return std::ranges::count(lost_processes, process) > 0; });
  return processes;
}

// `hexad local start` would wait for members that have no etcd to rejoin, and for nodes that wait for etcd.
void StartLocalProcesses(const ClusterDirectory& cluster, const ProcessList& lost_processes) {
  const LocalCluster local_cluster(cluster);
  const ProcessList members = ListRemainingProcesses(cluster, ProcessKind::kEtcd, lost_processes);
  const auto has_data = [&](const ProcessConfig* member) {
    return HasEtcdData(cluster.GetProcessDirectory(*member), *member);
  };
  if (std::ranges::any_of(cluster.GetConfig().ListProcesses(ProcessKind::kEtcd), has_data)) return;
  local_cluster.KillProcesses(members);
  cluster.PermitEtcdBootstrap();
  local_cluster.StartProcesses(members);
  if (std::ranges::count(local_cluster.ListRunningProcesses(), ProcessKind::kStorage, &ProcessConfig::kind) == 0) {
    local_cluster.StartProcesses(ListRemainingProcesses(cluster, ProcessKind::kStorage, lost_processes));
  }
}

// As ResolveDiskTargets, and also the controllers that `targets` name, directly or by their site.
ProcessList ResolveLostProcesses(const ClusterConfig& config, std::vector<std::string> targets) {
  ProcessList controllers;
  for (const ProcessConfig* controller : config.ListProcesses(ProcessKind::kController)) {
    if (std::erase(targets, controller->name) > 0 || std::ranges::count(targets, "site-" + controller->site) > 0) {
      controllers.push_back(controller);
    }
  }
  ProcessList processes = ResolveDiskTargets(config, targets);
  processes.insert(processes.end(), controllers.begin(), controllers.end());
  return processes;
}

std::vector<pb::NodeRecord> DescribeProcesses(const ProcessList& processes) {
  std::vector<pb::NodeRecord> records;
  for (const ProcessConfig* process : processes) {
    pb::NodeRecord& record = records.emplace_back();
    record.set_name(process->name);
    record.set_site(process->site);
    record.set_address(process->GetAddress());
    record.set_is_log_node(process->storage.is_log_node);
  }
  return records;
}

// Why the members do not found a new etcd. Empty if they may.
std::string DescribeFoundingObstacle(const ClusterConfig& config, const std::vector<MemberState>& states) {
  std::vector<std::string> names_with_data;
  for (const MemberState& state : states) {
    if (state.phase() != MemberState::LOST || state.last_entry_term() != 0) names_with_data.push_back(state.name());
  }
  std::ranges::sort(names_with_data);
  if (!names_with_data.empty()) {
    return fmt::format(
        "etcd has no leader, and these members still have data: {}. If a majority of the members' disks is lost for "
        "good, stop these, move each one's data/member aside, and start them again",
        fmt::join(names_with_data, ", "));
  }
  const size_t majority = GetEtcdTopology(config).GetMajority();
  if (states.size() >= majority) return "";
  return fmt::format("a new etcd needs {} running members with empty data directories, and {} answer", majority,
                     states.size());
}

// Only a majority without any data is asked to found etcd, so the former one can never have a majority again.
void WaitForEtcd(Network& network, const ClusterConfig& config, Duration timeout) {
  MemberSurvey survey(network, config);
  ProgressReporter progress;
  bool is_founding = false;
  for (const TimePoint deadline = GetTime() + timeout;; Sleep(4 * kPollPeriod)) {
    const std::vector<MemberState> states = survey.FetchStates(kSurveyTimeout);
    if (std::ranges::any_of(states, &MemberState::has_leader)) return;
    std::string problem = is_founding ? "" : DescribeFoundingObstacle(config, states);
    if (problem.empty()) {
      problem = "the new etcd has no leader yet";
      if (!std::exchange(is_founding, true)) {
        MemberState request;
        request.set_founding_token("-" + GeneratePassword());
        survey.FetchStates(kSurveyTimeout, request);
      }
    }
    if (GetTime() >= deadline) throw CommandError("{}", problem);
    progress.Report(problem);
  }
}

metadata::RebuildPlan RunRebuild(const ClusterDirectory& cluster, ClusterClient& client,
                                 const ProcessList& lost_processes, Duration timeout) {
  ProgressReporter progress;
  const auto report_progress = [&](const std::string& problem) {
    if (!cluster.GetConfig().is_local || !problem.starts_with(metadata::kAwaitedControllersMessage)) {
      return progress.Report(problem);
    }
    LocalCluster(cluster).StartProcesses(ListRemainingProcesses(cluster, ProcessKind::kController, lost_processes));
  };
  metadata::RebuildOptions options{.wait_timeout = timeout, .report_progress = report_progress};
  for (const ProcessConfig* process : lost_processes) options.lost_nodes.insert(process->name);
  options.nodes = DescribeProcesses(client.GetConfig().ListProcesses(ProcessKind::kStorage));
  options.controllers = DescribeProcesses(client.GetConfig().ListProcesses(ProcessKind::kController));
  absl::StatusOr<metadata::RebuildPlan> plan =
      metadata::RebuildMetadata(client.GetEnvironment(), client.GetEtcd(), options);
  if (plan.ok()) return *std::move(plan);
  const std::string_view message = GetMessage(plan.status());
  if (absl::IsAlreadyExists(plan.status())) {
    throw CommandError("etcd has a volume, so nothing was changed. A rebuild needs an etcd that has lost its data");
  }
  if (message.starts_with(metadata::kAwaitedNodesMessage) ||
      message.starts_with(metadata::kAwaitedControllersMessage)) {
    throw CommandError("{}. Start them or, if their disks are lost, name them or their site with --declare-lost",
                       message);
  }
  throw CommandError("{}", message);
}

void PrintPlan(const metadata::RebuildPlan& plan) {
  const auto is_data_segment = [](const pb::Membership& membership) { return membership.segment() != kLogSegment; };
  fmt::print("Rebuilt etcd with {} segments of volume {:016x}\n",
             std::ranges::count_if(plan.memberships, is_data_segment), plan.volume.volume_id());
  for (const pb::NodeRecord& node : plan.nodes) {
    if (node.is_declared_lost()) fmt::print("Declared {} lost\n", node.name());
  }
  if (plan.records.revision() == 0) {
    fmt::print(stderr, "warning: no node had the users and the revoked certificates. Create and revoke them again\n");
  }
  std::fflush(stdout);
}

// Returns false at once if no server runs.
bool WaitForWriter(ClusterClient& client, uint32_t min_epoch, Duration timeout) {
  // The running servers restart, and do not answer meanwhile.
  const TimePoint restart_deadline = GetTime() + kSurveyTimeout;
  for (const TimePoint deadline = GetTime() + timeout; GetTime() < deadline; Sleep(4 * kPollPeriod)) {
    const std::vector<pb::ServerStatus> statuses = client.FetchServerStatuses();
    if (const pb::ServerStatus* writer = FindWriter(statuses); writer != nullptr && writer->epoch() > min_epoch)
      return true;
    const auto is_down = [](const pb::ServerStatus& status) { return status.role() == pb::ServerStatus::DOWN; };
    if (GetTime() >= restart_deadline && std::ranges::all_of(statuses, is_down)) break;
  }
  return false;
}

void RebuildMetadata(const ClusterDirectory& cluster, const RebuildArguments& arguments) {
  const Duration timeout = std::chrono::seconds(arguments.timeout_seconds);
  const ProcessList lost_processes = ResolveLostProcesses(cluster.GetConfig(), arguments.lost_targets);
  if (cluster.GetConfig().is_local) StartLocalProcesses(cluster, lost_processes);
  RunClientAction(cluster, [&](const ClusterDirectory&, ClusterClient& client) {
    WaitForEtcd(client.GetEnvironment().GetNetwork(), client.GetConfig(), timeout);
    const metadata::RebuildPlan plan = RunRebuild(cluster, client, lost_processes, timeout);
    PrintPlan(plan);
    fmt::print("{}\n",
               WaitForWriter(client, plan.volume.volume_epoch().epoch(), timeout)
                   ? "The volume is open again"
                   : "The volume is not open yet. Start the servers and controllers, and run `hexad status --wait`");
  });
}

}  // namespace

void AddMetadataCommand(CLI::App& app) {
  const auto arguments = std::make_shared<RebuildArguments>();
  CLI::App& command = AddClusterCommand(
      AddCommandGroup(app, "metadata", "Recover from the loss of etcd"), "rebuild",
      "Found a new etcd after a majority of its members have lost their data, and fill it from the storage nodes",
      [arguments](const ClusterDirectory& cluster) { RebuildMetadata(cluster, *arguments); });
  command
      .add_option("--declare-lost", arguments->lost_targets,
                  "Storage nodes, controllers, or a site as site-NAME, that will not return with their disks")
      ->type_name("TARGET");
  command
      .add_option("--timeout", arguments->timeout_seconds,
                  "Seconds to wait for etcd, for the nodes and for a writer [30]")
      ->check(CLI::PositiveNumber);
}

}  // namespace hexad::cli
