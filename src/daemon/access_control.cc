#include "daemon/access_control.h"

#include <algorithm>
#include <chrono>

#include "metadata/revocations.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

// A revocation waits at most this long for the clock to pass a certificate's issue time.
constexpr std::chrono::seconds kMaxClockWait = 10s;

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

void RevokeCertificates(const ClusterDirectory& cluster, ClusterClient& client, const std::string& holder_name) {
  const ProcessDirectory directory{cluster.GetFile().parent_path() / holder_name};
  const int64_t unix_seconds = std::max(GetUnixSeconds(), ReadIssueTime(directory.GetCredentialsFile()));
  if (const std::chrono::seconds skew(unix_seconds - GetUnixSeconds()); skew > kMaxClockWait) {
    throw CommandError(
        "cannot revoke the certificate of {}: it was issued {} s ahead of this host's clock, and a revocation covers "
        "only earlier ones. Correct the clock, or repeat the command after that time",
        holder_name, skew.count());
  }
  const auto wait_for_next_second = [unix_seconds] {
    // Certificates record their time in seconds, from the coarse clock that time() reads.
    while (std::time(nullptr) <= unix_seconds) Sleep(kPollPeriod);
  };
  // An interrupted command can be repeated only with a certificate that its revocation does not cover.
  if (holder_name == kOperatorName) {
    wait_for_next_second();
    cluster.IssueCredentials(nullptr);
  }
  WaitForPrecondition([&] {
    const absl::Status status =
        metadata::SaveRevocation(client.GetEtcd(), holder_name, unix_seconds, GetTime() + kRequestTimeout);
    return status.ok() ? "" : fmt::format("cannot revoke the certificate of {}: {}", holder_name, GetMessage(status));
  });
  wait_for_next_second();
}

}  // namespace hexad
