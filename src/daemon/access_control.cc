#include "daemon/access_control.h"

#include <chrono>

#include "metadata/revocations.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

int64_t GetUnixSeconds() { return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()); }

}  // namespace

void StartAccessControl(Environment& environment, const ClusterConfig& config, metadata::KeyValueStore& store,
                        Duration period) {
  Authenticator& authenticator = *environment.GetNetwork().GetAuthenticator();
  std::map<std::string, HolderKind> kinds = {{std::string(kOperatorName), HolderKind::kOperator}};
  for (const ProcessConfig& process : config.processes) kinds.emplace(process.name, GetHolderKind(process.kind));
  authenticator.SetKindsByName(std::move(kinds));

  Spawn([&environment, &store, &authenticator, period] {
    while (true) {
      const absl::Status status = metadata::LoadRevocations(store, authenticator, GetTime() + kRequestTimeout);
      const bool has_loaded = authenticator.GetRevocationVersion() > 0;
      // A process that has run keeps running, since its new certificate may be about to arrive.
      if (!has_loaded && absl::IsPermissionDenied(status)) {
        environment.ExitProcess(fmt::format("refusing to start: {}", GetMessage(status)));
      }
      Sleep(has_loaded ? period : kPollPeriod);
    }
  });
}

void RevokeCertificates(ClusterClient& client, const std::string& holder_name) {
  const int64_t unix_seconds = GetUnixSeconds();
  WaitForPrecondition([&] {
    const absl::Status status =
        metadata::SaveRevocation(client.GetEtcd(), holder_name, unix_seconds, GetTime() + kRequestTimeout);
    return status.ok() ? "" : fmt::format("cannot revoke the certificate of {}: {}", holder_name, GetMessage(status));
  });
  // Certificates record their time in seconds, from the coarse clock that time() reads.
  while (std::time(nullptr) <= unix_seconds) Sleep(kPollPeriod);
}

}  // namespace hexad
