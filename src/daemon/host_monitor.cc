#include "daemon/host_monitor.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "config/certificate_history.h"
#include "runtime/authenticator.h"
#include "runtime/certificates.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

constexpr Duration kHostCheckPeriod = 1s;
// Limits the retries of hundreds of nodes during an upgrade.
constexpr Duration kNodeRefusalDelay = 9s;
constexpr Duration kHostCheckTimeout = 3s;

// Absent unless the certificate names `host`: a former host that is given its successor's must not replace it.
std::optional<CertificateHistory> ReadOwnHistory(const Path& credentials_file, const std::string& host) {
  std::optional<CertificateHistory> history = ReadCertificateHistory(credentials_file);
  if (!history || !IsSameHost(history->current.host(), host)) return std::nullopt;
  return history;
}

// Returns the successor's host. Errors are retried: an etcd member of an earlier release refuses the write.
std::string WaitForSuccessor(Authenticator& authenticator, metadata::ClusterStore& store, const Path& credentials_file,
                             const ProcessConfig& process) {
  const bool is_storage_node = process.kind == ProcessKind::kStorage;
  std::optional<CertificateHistory> history;
  for (bool is_registered = false;; Sleep(kHostCheckPeriod)) {
    // Reading the file blocks the loop, so it is repeated only after a renewal.
    if (!history || history->current.issue_unix_seconds() != authenticator.GetOwnHolder().issue_unix_seconds) {
      history = ReadOwnHistory(credentials_file, process.host);
      is_registered = false;
    }
    // A displaced storage node restarts by itself, and reads the record then.
    if (!history || (is_storage_node && is_registered)) continue;
    const auto successor_host = store.RegisterHost(process.name, history->current, history->ListFormerDeployments(),
                                                   GetTime() + kHostCheckTimeout);
    is_registered = successor_host.ok();
    if (is_registered && successor_host->has_value()) return **successor_host;
    if (is_storage_node && absl::IsPermissionDenied(successor_host.status())) Sleep(kNodeRefusalDelay);
  }
}

}  // namespace

void StartHostMonitor(Environment& environment, metadata::ClusterStore& store, const ProcessDirectory& directory,
                      const ProcessConfig& process) {
  Spawn([&environment, &store, credentials_file = directory.GetCredentialsFile(), &process] {
    const std::string successor_host =
        WaitForSuccessor(*environment.GetNetwork().GetAuthenticator(), store, credentials_file, process);
    spdlog::error(
        "stopping, because {} has moved from host {} to {}. Disable its unit here. To move it back, change its host "
        "in the cluster file, run `hexad init`, and copy its directory with the new credentials.pem",
        process.name, process.host, successor_host);
    // A writer then hands over its role, and the exit status is 0, after which systemd does not restart the unit.
    kill(getpid(), SIGTERM);
  });
}

}  // namespace hexad
