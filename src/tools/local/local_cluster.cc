#include "tools/local/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <functional>
#include <thread>

#include "daemon/etcd/supervisor.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"
#include "runtime/host/sockets.h"
#include "runtime/host/subprocess.h"
#include "runtime/system/boot_directory.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

// A process that waits for etcd does not listen, so the wait for it is bounded and may fail.
constexpr Duration kListenTimeout = 3s;
constexpr Duration kEtcdRejoinTimeout = 30s;
constexpr Duration kStopTimeout = 15s;
constexpr Duration kKillTimeout = 120s;
// Next to the cluster file.
constexpr std::string_view kServerOmissionFileName = "no_servers";

// Waits until `is_done` has held once for each process. Returns false after `timeout`.
bool WaitForEachProcess(ProcessList pending, Duration timeout, std::string_view event,
                        const std::function<bool(const ProcessConfig*)>& is_done) {
  for (ProgressReporter progress;; std::this_thread::sleep_for(10ms)) {
    std::erase_if(pending, is_done);
    if (pending.empty()) return true;
    if (progress.GetElapsedTime() > timeout) return false;
    progress.Report(fmt::format("waiting for {}{} to {}", pending.front()->name,
                                pending.size() > 1 ? fmt::format(" and {} more", pending.size() - 1) : "", event));
  }
}

}  // namespace

LocalCluster::LocalCluster(const ClusterDirectory& cluster) : cluster_(cluster) {
  const ClusterConfig& config = cluster.GetConfig();
  if (!config.is_local) {
    throw CommandError("{} has no [local] table, so `hexad local` does not manage it", cluster.GetFile().string());
  }
  if (config.subnet_index) {
    network_.emplace(cluster.GetAdminDirectory().ReadClusterId(), *config.subnet_index, config.ListSites());
  }
}

LocalProcess LocalCluster::GetProcess(const ProcessConfig& process) const {
  return LocalProcess(cluster_.GetProcessDirectory(process).path);
}

ProcessList LocalCluster::ListAllProcesses() const {
  ProcessList processes;
  for (const ProcessConfig& process : cluster_.GetConfig().processes) processes.push_back(&process);
  return processes;
}

ProcessList LocalCluster::ListRunningProcesses() const {
  ProcessList processes = ListAllProcesses();
  std::erase_if(processes, [this](const ProcessConfig* process) { return !GetProcess(*process).IsRunning(); });
  return processes;
}

std::optional<Path> LocalCluster::FindRunningCopy() const {
  const auto is_running = [this](const ProcessConfig& process) { return GetProcess(process).IsRunning(); };
  const Path own_directory = cluster_.GetFile().parent_path();
  const std::optional<std::string> authority = TryReadFile(ProcessDirectory{own_directory / kOperatorName}.GetCaFile());
  if (!authority || std::ranges::any_of(cluster_.GetConfig().processes, is_running)) return std::nullopt;
  for (const Path& directory : LocalProcess::ListRunningDirectories()) {
    if (directory.parent_path() != own_directory && TryReadFile(ProcessDirectory{directory}.GetCaFile()) == authority) {
      return directory.parent_path();
    }
  }
  return std::nullopt;
}

void LocalCluster::CheckNoCopyIsRunning() const {
  if (const std::optional<Path> copy = FindRunningCopy()) {
    throw CommandError(
        "{0} and {1} are copies of one cluster, with the same ports and certificates, and {1} is running. Use that "
        "one, or first run `hexad local down --dir {2}`",
        cluster_.GetFile().parent_path().string(), copy->string(), QuoteShellArgument(*copy));
  }
}

void LocalCluster::RecordServerOmission() const {
  WriteFile(cluster_.GetFile().parent_path() / kServerOmissionFileName, "");
}

bool LocalCluster::AreServersOmitted() const {
  return fs::exists(cluster_.GetFile().parent_path() / kServerOmissionFileName);
}

bool LocalCluster::IsSqlProcess(const ProcessConfig* process) {
  return process->kind == ProcessKind::kServer || process->kind == ProcessKind::kProxy;
}

bool LocalCluster::IsEmptyCluster() const {
  return std::ranges::all_of(cluster_.GetConfig().processes, [this](const ProcessConfig& process) {
    const ProcessDirectory directory = cluster_.GetProcessDirectory(process);
    const Path data_directory = directory.GetDataDirectory(process);
    // A controller's files hold no part of a volume.
    return !GetProcess(process).IsRunning() &&
           (process.kind == ProcessKind::kController || !fs::exists(data_directory) || fs::is_empty(data_directory));
  });
}

bool LocalCluster::MustRejoinEtcd(const ProcessConfig& process) const {
  const ProcessDirectory directory = cluster_.GetProcessDirectory(process);
  return process.kind == ProcessKind::kEtcd && !HasEtcdData(directory, process) &&
         !fs::exists(directory.GetBootstrapFile());
}

void LocalCluster::SpawnProcess(const ProcessConfig& process) const {
  const ProcessDirectory directory = cluster_.GetProcessDirectory(process);
  if (!fs::exists(directory.GetConfigFile())) cluster_.InitializeProcess(process);
  const CommandLine command = {fs::read_symlink("/proc/self/exe"), std::string(GetKindName(process.kind)), "--dir",
                               directory.path};
  GetProcess(process).Start(network_ ? network_->WrapCommand(process.site, command) : command);
}

void LocalCluster::StartProcesses(const ProcessList& processes) const {
  if (network_) network_->Create();
  RemoveOrphanedBootDirectories();
  if (IsEmptyCluster()) cluster_.PermitEtcdBootstrap();
  ProcessList started;
  ProcessList rejoining_members;
  for (const ProcessConfig* process : processes) {
    if (GetProcess(*process).IsRunning()) continue;
    if (MustRejoinEtcd(*process)) rejoining_members.push_back(process);
    SpawnProcess(*process);
    started.push_back(process);
  }
  WaitUntilListening(rejoining_members, kEtcdRejoinTimeout);
  WaitUntilListening(started, kListenTimeout);
}

void LocalCluster::WaitUntilListening(const ProcessList& processes, Duration timeout) const {
  WaitForEachProcess(processes, timeout, "listen", [this](const ProcessConfig* process) {
    CheckProcessesRunning({process});
    if (process->kind == ProcessKind::kProxy) return IsPortListening(process->host, process->read_port);
    // A member's ports are open from its start, but it answers 503 until it has joined.
    if (process->kind == ProcessKind::kEtcd) return ProbeHttpTarget(process->host, process->metrics_port, "/metrics");
    return IsPortListening(process->host, process->port);
  });
}

void LocalCluster::CheckProcessesRunning(const ProcessList& processes) const {
  for (const ProcessConfig* config : processes) {
    if (const LocalProcess process = GetProcess(*config); !process.IsRunning()) {
      throw CommandError("{} has exited. The end of {}:\n{}", config->name, process.GetLogFile().string(),
                         process.ReadLogTail());
    }
  }
}

void LocalCluster::SignalProcesses(const ProcessList& processes, int signal_number) const {
  for (const ProcessConfig* process : processes) GetProcess(*process).SendSignal(signal_number);
}

void LocalCluster::PauseProcesses(const ProcessList& processes) const {
  SignalProcesses(processes, SIGSTOP);
  const auto has_stopped = [this](const ProcessConfig* config) {
    const LocalProcess process = GetProcess(*config);
    return process.IsPaused() || !process.IsRunning();
  };
  if (!WaitForEachProcess(processes, kKillTimeout, "pause", has_stopped)) {
    throw CommandError("a process has not stopped after SIGSTOP");
  }
}

bool LocalCluster::WaitUntilExited(const ProcessList& processes, Duration timeout) const {
  return WaitForEachProcess(processes, timeout, "exit", [this](const ProcessConfig* process) {
    if (GetProcess(*process).IsRunning()) return false;
    if (process->kind == ProcessKind::kEtcd) WaitUntilEtcdHasExited(cluster_.GetProcessDirectory(*process), *process);
    return true;
  });
}

void LocalCluster::KillProcesses(const ProcessList& processes) const {
  SignalProcesses(processes, SIGKILL);
  if (!WaitUntilExited(processes, kKillTimeout)) throw CommandError("a process has not exited after SIGKILL");
}

void LocalCluster::CutPower(const ProcessList& processes) const {
  KillProcesses(processes);
  for (const ProcessConfig* process : processes) cluster_.GetProcessDirectory(*process).RemoveBootDirectory();
}

void LocalCluster::StopProcesses(const ProcessList& processes) const {
  SignalProcesses(processes, SIGTERM);
  SignalProcesses(processes, SIGCONT);
  if (!WaitUntilExited(processes, kStopTimeout)) KillProcesses(processes);
}

void LocalCluster::WipeProcesses(const ProcessList& processes) const {
  KillProcesses(processes);
  for (const ProcessConfig* process : processes) {
    // The directory itself stays, because it may be a mount point.
    const Path data_directory = cluster_.GetProcessDirectory(*process).GetDataDirectory(*process);
    if (!fs::exists(data_directory)) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(data_directory)) fs::remove_all(entry);
  }
}

void LocalCluster::ShutDown() const {
  // Nothing of this directory runs, and the namespaces are the copy's.
  if (FindRunningCopy()) return;
  const ClusterConfig& config = cluster_.GetConfig();
  // They archive the last commits, which needs the servers.
  if (config.backup) StopProcesses(config.ListProcesses(ProcessKind::kController));
  // These have nothing to save, and a switchover or a repair would be wasted.
  KillProcesses(config.ListProcesses(ProcessKind::kProxy));
  KillProcesses(config.ListProcesses(ProcessKind::kServer));
  KillProcesses(config.ListProcesses(ProcessKind::kController));

  StopProcesses(config.ListProcesses(ProcessKind::kStorage));
  // etcd has synced what it acknowledged. On SIGTERM its leader would wait for a successor that is stopping too.
  KillProcesses(ListAllProcesses());
  if (network_) network_->Destroy();
}

}  // namespace hexad
