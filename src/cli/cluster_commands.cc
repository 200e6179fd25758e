// Commands that concern the cluster as a whole.
#include <fmt/ranges.h>

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/commands.h"
#include "config/backup_files.h"
#include "config/certificate_history.h"
#include "daemon/access_control.h"
#include "daemon/admin/layout_check.h"
#include "daemon/admin/status_report.h"
#include "daemon/admin/switchover.h"
#include "metadata/revocations.h"
#include "protocol/lsn.h"
#include "protocol/server_role.h"
#include "runtime/certificates.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"
#include "runtime/host/subprocess.h"
#include "runtime/synchronization.h"
#include "tools/local/local_cluster.h"

namespace hexad::cli {
namespace {

// Lets `hexad COMMAND PATH` stand for `hexad COMMAND --dir PATH`.
void AcceptPositionalLocation(CLI::App& command) {
  CLI::Option* directory_option = command.get_option("--dir");
  const auto forward_location = [directory_option](const std::string& location) {
    directory_option->clear();
    directory_option->add_result(location)->run_callback();
  };
  command.add_option_function<std::string>("CLUSTER_FILE", forward_location, "The same as --dir");
}

constexpr Duration kRecordTimeout = 3s;
constexpr size_t kMaxConcurrency = 16;

// True if the server, controller or storage node `process` replies at its address in the cluster file. Suspends.
bool IsProcessRunning(ClusterClient& client, const ProcessConfig& process) {
  if (process.kind == ProcessKind::kStorage) return !client.ListRunningStorageNodes({&process}).empty();
  if (process.kind == ProcessKind::kServer) {
    const pb::ServerStatus status = client.FetchServerStatus(process);
    return status.role() != pb::ServerStatus::DOWN && status.name() == process.name;
  }
  pb::ClusterStatusRequest request;
  request.set_omit_segments(true);
  const auto status = client.GetRpcClient(process).Call<pb::ClusterStatus>(request, GetTime() + kRecordTimeout);
  return status.ok() && status->controller() == process.name;
}

// After a reverted move, the listed process may still run with a certificate that the move's target supersedes. Only
// this command can tell etcd that the target must not replace it. Without such a move, etcd is not contacted.
void RecordRevertedMoves(const ClusterDirectory& cluster) {
  std::vector<std::pair<std::string, CertificateHistory>> histories;
  for (const ProcessConfig& process : cluster.GetConfig().processes) {
    auto history = ReadCertificateHistory(cluster.GetProcessDirectory(process).GetCredentialsFile());
    if (history && history->HasRevertedMove()) histories.emplace_back(process.name, *std::move(history));
  }
  if (histories.empty()) return;
  const auto record_moves = [&histories](const ClusterDirectory&, ClusterClient& client) {
    absl::Status first_error;
    RunConcurrently(histories.size(), kMaxConcurrency, [&](size_t index) {
      const auto& [name, history] = histories[index];
      // Release 0.2.0 does not register its host, and the move's target stops only if another host is current.
      std::optional<pb::HostRecord::Deployment> running_deployment;
      if (first_error.ok() && IsProcessRunning(client, *client.GetConfig().FindProcess(name)))
        running_deployment = history.current;
      for (const TimePoint deadline = GetTime() + kRecordTimeout; first_error.ok(); Sleep(kPollPeriod)) {
        const absl::Status status = client.GetStore().SetUnlistedDeployments(name, history.ListFormerDeployments(),
                                                                             running_deployment, deadline);
        if (status.ok()) return;
        if (GetTime() + kPollPeriod >= deadline) first_error.Update(status);
      }
    });
    if (!first_error.ok()) throw CommandError("{}", GetMessage(first_error));
  };
  try {
    RunClientAction(cluster, record_moves);
  } catch (const CommandError& error) {
    fmt::print(
        stderr,
        "warning: cannot record the reverted move of {} in etcd: {}. If the move's target starts, it may stop the "
        "listed process. Copy the new credentials.pem to the listed host, or repeat `hexad init` once etcd answers\n",
        fmt::join(std::views::keys(histories), ", "), error.what());
  }
}

// Returns the histories of the processes whose move an earlier command has prepared, except for reverted moves.
std::map<std::string, CertificateHistory> ReadMovedHistories(const ClusterDirectory& cluster) {
  std::map<std::string, CertificateHistory> histories;
  for (const ProcessConfig& process : cluster.GetConfig().processes) {
    auto history = ReadCertificateHistory(cluster.GetProcessDirectory(process).GetCredentialsFile());
    if (history && IsSameHost(history->current.host(), process.host) && !history->ListFormerDeployments().empty() &&
        !history->HasRevertedMove()) {
      histories.emplace(process.name, *std::move(history));
    }
  }
  return histories;
}

// A copy of the cluster directory may have recorded a move as reverted. Either directory may be the outdated one, so
// the entry in HostRecord.unlisted stays, and the move proceeds only once the operator deploys a new certificate.
void ReissueUnlistedCertificates(const ClusterDirectory& cluster,
                                 const std::map<std::string, CertificateHistory>& histories) {
  if (histories.empty()) return;
  ProcessList unlisted_processes;
  const auto find_unlisted_processes = [&](const ClusterDirectory&, ClusterClient& client) {
    const TimePoint deadline = GetTime() + kRecordTimeout;
    RunConcurrently(cluster.GetConfig().processes.size(), kMaxConcurrency, [&](size_t index) {
      const ProcessConfig& process = cluster.GetConfig().processes[index];
      const auto entry = histories.find(process.name);
      // Errors are ignored, because etcd may need this command's files to start.
      if (entry != histories.end() &&
          client.GetStore().IsAbandonedTarget(process.name, entry->second.current, deadline).value_or(false)) {
        unlisted_processes.push_back(&process);
      }
    });
    // The issue time, in seconds, distinguishes the certificates of one host.
    if (!unlisted_processes.empty()) Sleep(1100ms);
  };
  try {
    RunClientAction(cluster, find_unlisted_processes);
  } catch (const CommandError& error) {
    fmt::print(stderr, "warning: cannot check etcd for abandoned moves: {}\n", error.what());
  }
  for (const ProcessConfig* process : unlisted_processes) {
    const DirectoryLock lock(cluster.GetFile().parent_path());
    cluster.IssueCredentials(process);
    fmt::print(stderr,
               "warning: another `hexad init` has recorded the move of {0} to {1} as abandoned. If this cluster file "
               "is current, copy the new credentials.pem of {0} to {1}\n",
               process->name, process->host);
  }
}

// A restored backup or an outdated copy of the cluster directory can hold revoked certificates. Only etcd records
// revocations. Its errors are ignored, because it may need this command's files to start.
void ReissueRevokedCertificates(const ClusterDirectory& cluster) {
  absl::StatusOr<Revocations> revocations;
  const auto read_revocations = [&revocations](const ClusterDirectory&, ClusterClient& client) {
    revocations = metadata::ReadRevocations(client.GetEtcd(), GetTime() + kRecordTimeout);
  };
  RunClientAction(cluster, read_revocations);
  if (absl::IsPermissionDenied(revocations.status())) {
    cluster.IssueCredentials(nullptr);
    fmt::print(stderr, "warning: replaced admin/credentials.pem, which etcd refuses: {}\n",
               GetMessage(revocations.status()));
    RunClientAction(cluster, read_revocations);
    if (absl::IsPermissionDenied(revocations.status())) {
      fmt::print(stderr, "warning: etcd refuses the new one too. Check this host's clock, and repeat `hexad init`\n");
    }
  }
  if (!revocations.ok()) return;
  const DirectoryLock lock(cluster.GetFile().parent_path());
  for (const ProcessConfig& process : cluster.GetConfig().processes) {
    const auto entry = revocations->find(process.name);
    const Path file = cluster.GetProcessDirectory(process).GetCredentialsFile();
    if (entry == revocations->end() || ReadIssueTime(file) > entry->second) continue;
    if (std::time(nullptr) <= entry->second) {
      fmt::print(stderr,
                 "warning: the certificate of {} is revoked, and this host's clock is not past the revocation. Correct "
                 "the clock, and repeat `hexad init`\n",
                 process.name);
      continue;
    }
    cluster.IssueCredentials(&process);
    fmt::print(stderr,
               "warning: replaced the revoked certificate of {}. If this cluster file is current, copy {} to {}\n",
               process.name, file.string(), process.host);
  }
}

// The store need not be reachable from this host, so a failure is a warning.
void PrepareBackup(const ClusterDirectory& cluster, const std::optional<ClusterConfig>& previous_config) {
  const std::optional<BackupConfig>& backup = cluster.GetConfig().backup;
  if (!backup) {
    return fmt::print(
        stderr, "warning: the cluster has no backup, so nothing can undo a mistaken DELETE. Add a [backup] table\n");
  }
  if (previous_config && previous_config->backup && previous_config->backup->location.url == backup->location.url)
    return;
  fmt::print("Keep a copy of {} elsewhere: the backup cannot be read without it.\n",
             cluster.GetAdminDirectory().GetBackupKeyFile().string());
  try {
    CreateStoreDirectory(backup->location.url);
  } catch (const CommandError& error) {
    fmt::print(stderr, "warning: {}\n", error.what());
  }
}

void InitializeCluster(const ClusterDirectory& cluster, const RestoreRequest& restore) {
  cluster.CheckClock();
  const Path directory = cluster.GetFile().parent_path();
  const backup::StoreLocation store_settings = cluster.GetConfig().backup.value_or(BackupConfig()).location;
  if (const auto spec = PrepareRestore(directory, restore, ResolveCredentialsFile(directory, store_settings))) {
    SaveRestore(directory, *spec);
  }
  const std::optional<ClusterConfig> previous_config = cluster.LoadGeneratedConfig();
  cluster.RepairAdminCredentials();
  if (NeedsLayoutCheck(cluster)) RunClientAction(cluster, CheckLayout);
  const auto moved_histories = ReadMovedHistories(cluster);
  const bool is_repeated = cluster.HasAdminCredentials();
  const ClusterDirectory initialized_cluster = cluster.EditAndInitialize();
  if (is_repeated) ReissueRevokedCertificates(initialized_cluster);
  RecordRevertedMoves(initialized_cluster);
  ReissueUnlistedCertificates(initialized_cluster, moved_histories);
  for (const std::string& warning : ListRedundancyWarnings(cluster.GetConfig())) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
  if (const std::string advice = DescribeMissingLogNodes(cluster.GetConfig()); !advice.empty()) {
    fmt::print(stderr, "warning: {}\n", advice);
  }
  PrepareBackup(initialized_cluster, previous_config);
  fmt::print("Copy each directory in {} to its host, and run the command there:\n",
             cluster.GetFile().parent_path().string());
  for (const ProcessConfig& process : cluster.GetConfig().processes) {
    fmt::print("  {:15}  hexad {} --dir {}\n", process.host, GetKindName(process.kind), process.name);
  }
  fmt::print("Keep the directory admin secret and backed up. It holds the password of the user {}.\n",
             kInitialUserName);
}

// Why `report` is meaningless: it lists each process with a certificate or version error as down. Usually empty.
std::string DescribeUnknownState(const ClusterClient& client, const StatusReport& report) {
  std::string cause = client.DescribeAccessDenial();
  if (cause.empty()) cause = client.DescribeVersionErrors();
  const auto is_down = [](const pb::ServerStatus& server) { return server.role() == pb::ServerStatus::DOWN; };
  if (cause.empty() && !report.cluster && std::ranges::all_of(report.servers, is_down) &&
      report.running_etcd_members.empty() && report.etcd_wait.empty() &&
      report.unhealthy_etcd_members.size() == report.etcd_member_count) {
    cause = client.DescribeCertificateErrors();
  }
  return cause.empty() ? "" : "the cluster's state is unknown: " + cause;
}

// The nodes in the state "refusing", which includes those whose TLS handshake fails.
ProcessList ListRefusingNodes(const ClusterConfig& config, const StatusReport& report) {
  const auto& storage = report.surveyed_storage ? report.surveyed_storage : report.cluster;
  ProcessList nodes;
  if (!storage) return nodes;
  for (const pb::ClusterStatus::Node& node : storage->nodes()) {
    const ProcessConfig* process = node.state() == "refusing" ? config.FindProcess(node.name()) : nullptr;
    if (process != nullptr) nodes.push_back(process);
  }
  return nodes;
}

void AddStatusCommand(CLI::App& app) {
  struct Options {
    bool print_json = false;
    bool list_all_nodes = false;
    int wait_seconds = 0;
  };
  const auto options = std::make_shared<Options>();
  const auto print_status = [options](const ClusterDirectory& cluster, ClusterClient& client) {
    const std::chrono::seconds timeout(options->wait_seconds);
    const auto check_access = [&client] {
      if (const std::string denial = client.DescribeAccessDenial(); !denial.empty()) throw CommandError("{}", denial);
      if (const std::string errors = client.DescribeVersionErrors(); !errors.empty()) throw CommandError("{}", errors);
    };
    const std::string problem =
        timeout > 0s ? WaitUntilHealthy(client, GetTime(), GetTime() + timeout, check_access) : "";
    StatusReport report = FetchStatusReport(client, /*include_segments=*/options->print_json);
    if (const std::string error = DescribeUnknownState(client, report); !error.empty()) {
      if (options->print_json) {
        nlohmann::json json = ConvertStatusToJson(report);
        json["wait"] = error;
        json["write_refusal"] = error;
        fmt::print("{}\n", json.dump(2));
      }
      throw CommandError("{}", error);
    }
    client.ProbeNodeCertificates(ListRefusingNodes(client.GetConfig(), report));
    if (const std::string errors = client.DescribeCertificateErrors(); !errors.empty()) {
      fmt::print(stderr, "warning: running processes are reported as down: {}\n", errors);
    }
    report.are_servers_omitted = report.is_local && LocalCluster(cluster).AreServersOmitted();
    fmt::print("{}", options->print_json ? ConvertStatusToJson(report).dump(2) + "\n"
                                         : FormatStatusText(report, options->list_all_nodes));
    if (!problem.empty()) throw CommandError("not healthy after {} s: {}", options->wait_seconds, problem);
  };
  CLI::App& command = AddClientCommand(app, "status", "Show the cluster's health", print_status);
  command.add_flag("--json", options->print_json, "Print everything, each copy included, as JSON");
  command.add_flag("--nodes", options->list_all_nodes, "List healthy storage nodes too");
  command.add_option("--wait", options->wait_seconds, "First wait for full health, and fail if it takes longer")
      ->type_name("SECONDS")
      ->check(CLI::Range(1, 86'400));
  AcceptPositionalLocation(command);
}

void SwitchOver(ClusterClient& client, const std::string& requested_name) {
  const pb::ServerStatus writer = client.FetchWriterStatus();
  std::optional<std::string> name = requested_name;
  if (requested_name.empty()) {
    WaitForPrecondition([&] {
      name = ChooseSuccessor(client, writer);
      return name ? "" : "no replica is attached to the writer " + writer.name();
    });
  }
  const ProcessConfig& successor = client.GetConfig().GetProcess(ProcessKind::kServer, *name);
  if (successor.name != writer.name()) {
    WaitForPrecondition([&] {
      const pb::ServerStatus::Role role = client.FetchServerStatus(successor).role();
      return role == pb::ServerStatus::REPLICA
                 ? ""
                 : fmt::format("--to: expected a replica, but the role of {} is {}", *name, FormatRole(role));
    });
    SwitchWriter(client, writer, successor, GetTime() + 30s);
  }
  fmt::print("{} is the writer\n", successor.name);
  CheckDrainedLogNodesAreUnused(client, GetTime() + 10s);
}

void AddSwitchoverCommand(CLI::App& app) {
  const auto successor = std::make_shared<std::string>();
  AddClientCommand(app, "switchover", "Hand the writer role to a replica",
                   [successor](const ClusterDirectory&, ClusterClient& client) { SwitchOver(client, *successor); })
      .add_option("--to", *successor, "The new writer; by default a replica in the writer's site");
}

void RevokeCertificate(const ClusterDirectory& cluster, ClusterClient& client, const std::string& name) {
  const ProcessDirectory directory{cluster.GetFile().parent_path() / name};
  if (name.find('/') != std::string::npos || !std::filesystem::exists(directory.GetCaFile())) {
    throw CommandError("NAME: expected {} or a process that has a directory in {}, got {:?}", kOperatorName,
                       cluster.GetFile().parent_path().string(), name);
  }
  const ProcessConfig* process = cluster.GetConfig().FindProcess(name);
  // A failure after the revocation would leave the member its vote.
  if (process != nullptr && process->kind == ProcessKind::kEtcd) {
    cluster.CheckRequiredSecrets();
    cluster.CheckAuthorityKey();
  }
  if (name == kOperatorName) cluster.CheckAuthorityKey();
  RevokeCertificates(cluster, client, name);
  fmt::print("Revoked the certificate of {}. Every process refuses it within 5 s.\n", name);
  if (process != nullptr || name == kOperatorName) {
    if (process != nullptr) {
      cluster.CheckAuthorityKey();
      cluster.IssueCredentials(process);
    }
    fmt::print("Its new certificate is {}.\n", directory.GetCredentialsFile().string());
  } else {
    // While etcd does not answer, `hexad init` would keep it if the name were used again.
    RemoveFileDurably(directory.GetCredentialsFile());
  }
  if (name != kOperatorName && (process == nullptr || process->kind == ProcessKind::kEtcd)) {
    RemoveRevokedVoter(cluster, client, name);
  }
  SaveRevocationOnNodes(client, name);
}

void AddCertificateCommands(CLI::App& app) {
  const auto day_count = std::make_shared<int>(kDefaultCertificateValidity.count());
  const auto renew_certificates = [day_count](const ClusterDirectory& cluster) {
    cluster.RepairAdminCredentials();
    if (NeedsLayoutCheck(cluster)) RunClientAction(cluster, CheckLayout);
    cluster.RenewCertificates(std::chrono::days(*day_count));
    fmt::print("Renewed {} certificates for {} days. A running process loads its new credentials.pem by itself{}.\n",
               cluster.GetConfig().processes.size() + 1, *day_count,
               cluster.GetConfig().is_local ? "" : ", once you have copied it to its host");
  };
  CLI::App& group = AddCommandGroup(app, "certificates", "Manage TLS certificates");
  AddClusterCommand(group, "renew", "Issue a new key and certificate for every process", renew_certificates)
      .add_option("--days", *day_count, "The validity")
      ->capture_default_str()
      ->check(CLI::Range(1, 3650));
  const auto name = std::make_shared<std::string>();
  AddClientCommand(
      group, "revoke", "Refuse the certificate of a removed process, or one whose key has leaked",
      [name](const ClusterDirectory& cluster, ClusterClient& client) { RevokeCertificate(cluster, client, *name); })
      .add_option("NAME", *name, "The process, or admin")
      ->required();
}

// The first proxy if `name` is empty.
const ProcessConfig& GetProxy(const ClusterDirectory& cluster, const std::string& name) {
  const ClusterConfig& config = cluster.GetConfig();
  if (!name.empty()) return config.GetProcess(ProcessKind::kProxy, name);
  if (const ProcessList proxies = config.ListProcesses(ProcessKind::kProxy); !proxies.empty()) return *proxies.front();
  throw CommandError(
      "--proxy: the cluster has no proxy. {}",
      config.is_local ? fmt::format("`hexad local up --dir {} --proxies 1` adds one",
                                    QuoteShellArgument(cluster.GetFile().parent_path()))
                      : fmt::format("Add a [[proxy]] table to {}, and run `hexad init`", cluster.GetFile().string()));
}

}  // namespace

void AddDsnCommand(CLI::App& parent) {
  struct Options {
    std::string server_name;
    std::string proxy_name;
    const CLI::Option* proxy = nullptr;
    bool is_for_replicas = false;
    bool uses_socket = false;
    bool uses_passfile = false;
  };
  const auto options = std::make_shared<Options>();
  const auto format_dsn = [options](const ClusterDirectory& cluster) {
    if (options->proxy->count() > 0) {
      return cluster.FormatProxyDsn(GetProxy(cluster, options->proxy_name), options->is_for_replicas,
                                    options->uses_socket, options->uses_passfile);
    }
    if (options->server_name.empty()) return cluster.FormatDsn(nullptr, options->uses_passfile);
    return cluster.FormatDsn(&cluster.GetConfig().GetProcess(ProcessKind::kServer, options->server_name),
                             options->uses_passfile);
  };
  CLI::App& command =
      AddClusterCommand(parent, "dsn", "Print a libpq connection string, password included",
                        [format_dsn](const ClusterDirectory& cluster) { fmt::print("{}\n", format_dsn(cluster)); });
  CLI::Option* server =
      command.add_option("--server", options->server_name, "Connect to this server instead of finding the writer");
  CLI::Option* proxy =
      command.add_option("--proxy", options->proxy_name, "Connect through this proxy, or without NAME the first one")
          ->type_name("[NAME]")
          ->expected(0, 1)
          ->excludes(server);
  options->proxy = proxy;
  command.add_flag("--replicas", options->is_for_replicas, "Use the proxy's read port")->needs(proxy);
  command.add_flag("--socket", options->uses_socket, "Use the proxy's Unix socket")->needs(proxy);
  command.add_flag("--passfile", options->uses_passfile,
                   "Name a file instead of the password, for a command line, which other users can read");
}

void AddClusterCommands(CLI::App& app) {
  const auto restore = std::make_shared<RestoreRequest>();
  CLI::App& init = AddClusterCommand(
      app, "init", "Generate certificates, passwords and a directory for each process from a cluster file",
      [restore](const ClusterDirectory& cluster) { InitializeCluster(cluster, *restore); });
  AcceptPositionalLocation(init);
  AddRestoreOptions(init, *restore);
  AddDsnCommand(app);
  AddStatusCommand(app);
  AcceptPositionalLocation(AddVerifyCommand(app));
  AddSwitchoverCommand(app);
  AddCertificateCommands(app);
}

}  // namespace hexad::cli
