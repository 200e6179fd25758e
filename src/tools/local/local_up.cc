#include "tools/local/local_up.h"

#include <libpq-fe.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <csignal>

#include "config/backup_files.h"
#include "controller/cluster_state.h"
#include "daemon/admin/cluster_client.h"
#include "daemon/admin/status_report.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"
#include "runtime/host/subprocess.h"
#include "runtime/host/units.h"
#include "tools/local/local_cluster.h"
#include "tools/local/local_layout.h"
#include "tools/local/port_reservation.h"

namespace hexad {
namespace {

// How long a restarted cluster that is writable is given to become healthy, which may need a long repair.
constexpr Duration kRestartHealthTimeout = 10s;

// How long a cluster that is healthy is given to have a current backup.
constexpr Duration kBackupTimeout = 30s;

// Later commands start processes too, possibly in another environment.
void RecordAwsVariables(toml::table& table) {
  const backup::StoreLocation location = backup::ApplyAwsVariables({table["url"].value_or("")});
  if (!location.endpoint.empty()) table.insert("endpoint", location.endpoint);
  if (!location.region.empty()) table.insert("region", location.region);
}

// The [backup] table that the flags alone give.
backup::StoreLocation GetStoreSettings(const LocalUpOptions& options) {
  toml::table document;
  for (const std::string& setting : options.settings) ApplySetting(setting, document);
  const auto table = document["backup"];
  const std::string file = table["credentials_file"].value_or("");
  return {"", table["endpoint"].value_or(""), table["region"].value_or(""),
          file.empty() ? Path() : Path(options.directory) / file};
}

ClusterDirectory SaveWithSettings(const Path& file, toml::table document, const LocalUpOptions& options) {
  std::vector<std::string> settings = options.settings;
  if (options.cache_size) settings.push_back("server.cache_size=" + *options.cache_size);
  if (options.backup_url) settings.push_back("backup.url=" + *options.backup_url);
  for (const std::string& setting : settings) ApplySetting(setting, document);
  if (options.backup_url) RecordAwsVariables(*document["backup"].as_table());
  // Checked before it is formatted, so that a message does not cite a line of a file that is never written.
  const ClusterConfig config = ParseClusterConfig(document, DetectMachineResources());
  if (options.backup_url) {
    CreateStoreDirectory(*options.backup_url);
    CheckStore(ResolveCredentialsFile(file.parent_path(), config.backup->location));
  }
  return ClusterDirectory::Save(file, FormatToml(document));
}

ClusterDirectory CreateCluster(const Path& file, const LocalUpOptions& options) {
  LocalLayout layout;
  layout.nodes_per_site = options.nodes_per_site.value_or(layout.nodes_per_site);
  if (options.has_log_nodes.value_or(layout.nodes_per_site * controller::kSiteCount >= kMinDataNodesForLogNodes)) {
    layout.log_nodes_per_site = controller::kLogVotersPerSite;
  }
  layout.replica_count = options.replica_count.value_or(layout.replica_count);
  layout.proxy_count = options.proxy_count.value_or(layout.proxy_count);
  layout.etcd_member_count = options.etcd_member_count.value_or(layout.etcd_member_count);
  if (options.base_port && *options.base_port + layout.CountPorts() > UINT16_MAX) {
    throw CommandError("--base-port: the cluster needs {} ports, which do not fit above {}", layout.CountPorts(),
                       *options.base_port);
  }
  layout.base_port = options.base_port ? *options.base_port : ReservePorts(layout.CountPorts(), file.parent_path());
  if (options.use_namespaces) {
    layout.subnet_index = SiteNetwork::ChooseSubnet();
    // Without the privileges this fails before the cluster file exists, so the user can retry without --netns.
    const SiteNetwork probe(fmt::format("probe{}", *layout.subnet_index), SiteNetwork::ChooseSubnet(), {});
    probe.Create();
    probe.Destroy();
  }
  toml::table document = CreateLocalDocument(layout, DetectMachineResources());
  if (options.segment_size) ApplySetting("volume.segment_size=" + *options.segment_size, document);
  if (options.initial_segment_count) {
    ApplySetting(fmt::format("volume.initial_segment_count={}", *options.initial_segment_count), document);
  }
  return SaveWithSettings(file, std::move(document), options);
}

template <typename Value>
void CheckFlagUnchanged(std::string_view flag, const std::optional<Value>& requested, Value existing) {
  if (requested && *requested != existing) {
    throw CommandError("{}: the existing cluster has {}, not {}; omit the flag, or use another --dir", flag, existing,
                       *requested);
  }
}

ClusterDirectory ReopenCluster(const Path& file, const LocalUpOptions& options) {
  ClusterDirectory cluster = ClusterDirectory::Load(file);
  const ClusterConfig& config = cluster.GetConfig();
  LocalCluster(cluster).CheckNoCopyIsRunning();
  const ProcessList servers = config.ListProcesses(ProcessKind::kServer);
  CheckFlagUnchanged("--nodes-per-site", options.nodes_per_site,
                     config.ListDataNodes().size() / config.ListSites().size());
  if (options.has_log_nodes == config.ListLogNodes().empty()) {
    throw CommandError("{}",
                       *options.has_log_nodes
                           ? "--log-nodes: the existing cluster has none; add them with `hexad node add --role log`"
                           : "--no-log-nodes: the existing cluster has them; omit the flag, or use another --dir");
  }
  CheckFlagUnchanged("--replicas", options.replica_count, servers.size() - 1);
  CheckFlagUnchanged("--etcd-members", options.etcd_member_count, config.ListProcesses(ProcessKind::kEtcd).size());
  CheckFlagUnchanged("--base-port", options.base_port, servers.front()->service_port);
  CheckFlagUnchanged("--segments", options.initial_segment_count, config.initial_segment_count);
  if (options.segment_size) {
    CheckFlagUnchanged<std::string>("--segment-size", FormatSize(*ParseSize(*options.segment_size)),
                                    FormatSize(config.segment_bytes));
  }
  if (options.use_namespaces && !config.subnet_index) {
    throw CommandError("--netns: the existing cluster is on loopback; omit the flag, or use another --dir");
  }
  const size_t proxy_count = config.ListProcesses(ProcessKind::kProxy).size();
  const bool adds_proxies = options.proxy_count > proxy_count;
  if (!adds_proxies) CheckFlagUnchanged("--proxies", options.proxy_count, proxy_count);
  if (options.settings.empty() && !options.cache_size && !options.backup_url && !adds_proxies) return cluster;
  toml::table document = cluster.GetDocument();
  if (adds_proxies) AddLocalProxies(*options.proxy_count, DetectMachineResources(), document);
  return SaveWithSettings(file, std::move(document), options);
}

// Empty if a client can log in and write.
std::string DescribeWriteRefusal(const ClusterDirectory& cluster, const StatusReport& report) {
  if (std::string refusal = report.GetWriteRefusal(); !refusal.empty()) return refusal;
  const ProcessConfig& writer =
      cluster.GetConfig().GetProcess(ProcessKind::kServer, FindWriter(report.servers)->name());
  const std::string dsn = cluster.FormatDsn(&writer) + " target_session_attrs=read-write";
  const std::unique_ptr<PGconn, decltype(&PQfinish)> connection(PQconnectdb(dsn.c_str()), PQfinish);
  return PQstatus(connection.get()) == CONNECTION_OK ? ""
                                                     : boost::trim_copy(std::string(PQerrorMessage(connection.get())));
}

void WaitUntilWritable(const ClusterDirectory& cluster, ClusterClient& client, std::chrono::seconds timeout) {
  const LocalCluster local_cluster(cluster);
  TimePoint deadline = GetTime() + timeout;
  uint32_t filled_copy_count = 0;
  for (ProgressReporter progress;; Sleep(2 * kPollPeriod)) {
    local_cluster.CheckProcessesRunning(local_cluster.ListAllProcesses());
    const StatusReport report = FetchStatusReport(client, /*include_segments=*/false);
    if (const std::string errors = client.DescribeVersionErrors(); !errors.empty()) throw CommandError("{}", errors);
    const std::string refusal = DescribeWriteRefusal(cluster, report);
    if (refusal.empty()) return;
    const pb::ClusterStatus::Restore& restore = report.GetStorageStatus().restore();
    if (restore.is_backup_unusable()) throw CommandError("cannot restore {}", restore.problem());
    if (restore.filled_copy_count() > filled_copy_count) {
      filled_copy_count = restore.filled_copy_count();
      deadline = GetTime() + timeout;
    }
    if (GetTime() >= deadline) {
      throw CommandError("no writer accepts commits after {} s: {}\n{}", timeout.count(), refusal,
                         FormatStatusText(report, false));
    }
    progress.Report(refusal);
  }
}

void WaitForCurrentBackup(ClusterClient& client) {
  const TimePoint start_time = GetTime();
  for (ProgressReporter progress;; Sleep(2 * kPollPeriod)) {
    const std::chrono::duration<double> elapsed = GetTime() - start_time;
    const pb::ClusterStatus::Backup backup =
        client.FetchControllerStatus(/*include_segments=*/false).value_or(pb::ClusterStatus()).backup();
    if (!backup.latest_time().empty() && backup.age_seconds() <= elapsed.count()) return;
    if (elapsed >= kBackupTimeout)
      return fmt::print(stderr, "warning: the backup is not current: {}\n", DescribeBackup(backup));
    progress.Report("waiting for the backup");
  }
}

// Processes read the [backup] table at their start. One site at a time keeps the cluster writable.
void RestartForBackup(const ClusterDirectory& cluster, ClusterClient& client, const ProcessList& running_processes) {
  const LocalCluster local_cluster(cluster);
  for (const std::string& site : cluster.GetConfig().ListSites()) {
    ProcessList processes = running_processes;
    std::erase_if(processes, [&site](const ProcessConfig* process) {
      return process->site != site ||
             (process->kind != ProcessKind::kStorage && process->kind != ProcessKind::kController);
    });
    if (processes.empty()) continue;
    local_cluster.StopProcesses(processes);
    local_cluster.StartProcesses(processes);
    WaitUntilHealthy(client, GetTime(), GetTime() + kRestartHealthTimeout);
  }
}

void WaitUntilReady(const ClusterDirectory& cluster, ClusterClient& client, std::chrono::seconds timeout, bool is_new) {
  const TimePoint start_time = GetTime();
  WaitUntilWritable(cluster, client, timeout);
  const TimePoint deadline = is_new ? start_time + timeout : GetTime() + kRestartHealthTimeout;
  const LocalCluster local_cluster(cluster);
  const auto check_processes = [&] { local_cluster.CheckProcessesRunning(local_cluster.ListAllProcesses()); };
  const std::string problem = WaitUntilHealthy(client, start_time, deadline, check_processes);
  if (!problem.empty()) fmt::print(stderr, "warning: the cluster accepts commits, but {}\n", problem);
  if (cluster.GetConfig().backup) WaitForCurrentBackup(client);
}

void PrintNextSteps(const ClusterDirectory& cluster) {
  const ClusterConfig& config = cluster.GetConfig();
  const std::string& page_address = config.ListProcesses(ProcessKind::kController).front()->controller.http_address;
  const std::string directory = QuoteShellArgument(cluster.GetFile().parent_path());
  fmt::print("  Connect:      psql \"$(hexad local dsn --dir {})\"\n", directory);
  if (!config.ListProcesses(ProcessKind::kProxy).empty()) {
    fmt::print("  One address:  psql \"$(hexad local dsn --dir {} --proxy)\"\n", directory);
  }
  if (config.backup) {
    fmt::print("  Backup key:   {} (keep a copy elsewhere)\n", cluster.GetAdminDirectory().GetBackupKeyFile().string());
  }
  if (config.subnet_index) {
    fmt::print("  Status page:  https://{}/ (password in {})\n", page_address,
               cluster.GetAdminDirectory().GetStatusPasswordFile().string());
  } else {
    fmt::print("  Status page:  http://{}/\n", page_address);
  }
}

}  // namespace

void RunLocalUp(const LocalUpOptions& options) {
  const ProgressReporter stopwatch;
  const std::optional<pb::RestoreSpec> restore =
      PrepareRestore(options.directory, options.restore, GetStoreSettings(options));
  std::filesystem::create_directories(options.directory);
  const DirectoryLock lock(options.directory);
  const Path file = Path(options.directory) / kClusterFileName;
  const bool is_new = !std::filesystem::exists(file);
  const toml::table previous_document = is_new ? toml::table() : ClusterDirectory::Load(file).GetDocument();
  // First, so that no interruption leaves a cluster that would start empty.
  if (restore) SaveRestore(options.directory, *restore);
  const ClusterDirectory cluster = is_new ? CreateCluster(file, options) : ReopenCluster(file, options);
  cluster.Initialize();

  const LocalCluster local_cluster(cluster);
  if (is_new && options.omit_servers) local_cluster.RecordServerOmission();
  const ProcessList already_running = local_cluster.ListRunningProcesses();
  try {
    local_cluster.SignalProcesses(already_running, SIGCONT);
    if (!already_running.empty() && previous_document["backup"] != cluster.GetDocument()["backup"]) {
      RunClientAction(cluster, [&](const ClusterDirectory&, ClusterClient& client) {
        RestartForBackup(cluster, client, already_running);
      });
    }
    ProcessList processes = local_cluster.ListAllProcesses();
    if (options.omit_servers || local_cluster.AreServersOmitted()) {
      std::erase_if(processes, LocalCluster::IsSqlProcess);
      local_cluster.StartProcesses(processes);
      return;
    }
    local_cluster.StartProcesses(processes);
    RunClientAction(cluster, [&](const ClusterDirectory& started_cluster, ClusterClient& client) {
      WaitUntilReady(started_cluster, client, std::chrono::seconds(options.timeout_seconds), is_new);
    });
  } catch (const CommandError&) {
    if (already_running.empty()) {
      local_cluster.KillProcesses(local_cluster.ListAllProcesses());
      local_cluster.ShutDown();
    }
    throw;
  }
  fmt::print("{} processes are up after {:.1f} s.\n", cluster.GetConfig().processes.size(),
             stopwatch.GetElapsedTime().count());
  PrintNextSteps(cluster);
}

}  // namespace hexad
