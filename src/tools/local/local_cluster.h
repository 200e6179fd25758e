#pragma once

#include <optional>

#include "config/cluster_directory.h"
#include "tools/local/local_process.h"
#include "tools/local/site_network.h"

namespace hexad {

// Starts and stops the processes of a cluster on this machine. Every method blocks, and throws CommandError.
class LocalCluster {
 public:
  explicit LocalCluster(const ClusterDirectory& cluster);

  [[nodiscard]] ProcessList ListAllProcesses() const;
  [[nodiscard]] ProcessList ListRunningProcesses() const;
  // Absent unless the cluster was created with --netns.
  [[nodiscard]] const std::optional<SiteNetwork>& GetNetwork() const { return network_; }

  // A copy of a cluster's directory has the original's ports, namespaces and certificates, so it cannot be told from
  // the original over the network. Returns the directory of such a cluster if it runs instead of this one.
  [[nodiscard]] std::optional<Path> FindRunningCopy() const;
  // Throws if FindRunningCopy finds one.
  void CheckNoCopyIsRunning() const;

  // Records, permanently, that the cluster was created with --no-servers.
  void RecordServerOmission() const;
  [[nodiscard]] bool AreServersOmitted() const;
  // True for a server or a proxy.
  [[nodiscard]] static bool IsSqlProcess(const ProcessConfig* process);

  // Starts those that are not running, and waits briefly for them to listen.
  void StartProcesses(const ProcessList& processes) const;
  void SignalProcesses(const ProcessList& processes, int signal_number) const;
  // Returns once they have stopped. Until one thread of a process has received SIGSTOP, the others keep running.
  void PauseProcesses(const ProcessList& processes) const;
  // Each of these returns once the processes have exited.
  void KillProcesses(const ProcessList& processes) const;
  // Kills the processes and removes their restart markers, as a reboot would.
  void CutPower(const ProcessList& processes) const;
  // SIGTERM, and SIGKILL after a timeout.
  void StopProcesses(const ProcessList& processes) const;
  // Kills the processes and empties their data directories.
  void WipeProcesses(const ProcessList& processes) const;

  // Stops every process and removes the network namespaces.
  void ShutDown() const;

  // If one of `processes` has exited, throws with the end of its log.
  void CheckProcessesRunning(const ProcessList& processes) const;

 private:
  [[nodiscard]] LocalProcess GetProcess(const ProcessConfig& process) const;
  [[nodiscard]] bool IsEmptyCluster() const;
  [[nodiscard]] bool MustRejoinEtcd(const ProcessConfig& process) const;
  void SpawnProcess(const ProcessConfig& process) const;
  void WaitUntilListening(const ProcessList& processes, Duration timeout) const;
  [[nodiscard]] bool WaitUntilExited(const ProcessList& processes, Duration timeout) const;

  const ClusterDirectory& cluster_;
  std::optional<SiteNetwork> network_;
};

}  // namespace hexad
