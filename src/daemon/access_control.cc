#include "daemon/access_control.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <sstream>

#include "metadata/rebuild/record_mirror.h"
#include "metadata/revocations.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {
namespace {

// A revocation waits at most this long for the clock to pass a certificate's issue time.
constexpr std::chrono::seconds kMaxClockWait = 10s;

int64_t GetUnixSeconds() { return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()); }

// Each line has a holder's name and a time.
Revocations ReadRevocationFile(const Path& file) {
  Revocations revocations;
  std::istringstream input(TryReadFile(file).value_or(""));
  for (std::string name, time; input >> name >> time;) revocations[name] = metadata::ParseRevocationTime(time);
  return revocations;
}

// A process keeps serving if its directory is full or read-only.
void WriteRevocationFile(const Path& file, const Revocations& revocations) {
  std::string contents;
  for (const auto& [name, unix_seconds] : revocations) contents += fmt::format("{} {}\n", name, unix_seconds);
  if (const absl::Status status = ReplaceFileDurably(file, contents, kPublicFileMode); !status.ok()) {
    spdlog::error("cannot save the revocations: {}", GetMessage(status));
  }
}

[[noreturn]] void FollowRevocations(Environment& environment, const Path& file, Revocations known,
                                    metadata::KeyValueStore& store, Duration period) {
  for (bool has_loaded = false;; Sleep(has_loaded ? period : kPollPeriod)) {
    absl::StatusOr<Revocations> revocations = metadata::ReadRevocations(store, GetTime() + kRequestTimeout);
    // A process that has run keeps running, since its new certificate may be about to arrive.
    if (!has_loaded && absl::IsPermissionDenied(revocations.status())) {
      environment.ExitProcess(fmt::format("refusing to start: {}", GetMessage(revocations.status())));
    }
    if (!revocations.ok()) continue;
    has_loaded = true;
    // No command deletes a revocation, so an etcd that lacks one has lost it.
    revocations->insert(known.begin(), known.end());
    environment.GetNetwork().GetAuthenticator()->SetRevocations(*revocations);
    if (std::exchange(known, *revocations) != *revocations) WriteRevocationFile(file, known);
  }
}

}  // namespace

void StartAccessControl(Environment& environment, const ProcessDirectory& directory, const ClusterConfig& config,
                        metadata::KeyValueStore& store, Duration period) {
  Authenticator& authenticator = *environment.GetNetwork().GetAuthenticator();
  std::map<std::string, HolderKind> kinds = {{std::string(kOperatorName), HolderKind::kOperator}};
  for (const ProcessConfig& process : config.processes) kinds.emplace(process.name, GetHolderKind(process.kind));
  authenticator.SetKindsByName(std::move(kinds));

  const Path file = directory.path / "revocations";
  Revocations known = ReadRevocationFile(file);
  // A member serves no process until it has the current revocations, which its first SetRevocations signals.
  if (config.FindProcess(config.own_name)->kind != ProcessKind::kEtcd) authenticator.SetRevocations(known);
  Spawn([&environment, file, known = std::move(known), &store, period] {
    FollowRevocations(environment, file, known, store, period);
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

absl::Status SaveUsersOnNodes(ClusterClient& client, Duration retry_duration) {
  return metadata::MirrorRecords(client.GetEnvironment().GetNetwork(), client.GetEtcd(), retry_duration);
}

void SaveRevocationOnNodes(ClusterClient& client, const std::string& holder_name) {
  const absl::Status status = SaveUsersOnNodes(client);
  // An etcd without a volume keeps its revocations when it is filled.
  if (status.ok() || absl::IsNotFound(status)) return;
  throw CommandError("the certificate of {} is revoked, but a rebuild of etcd could undo that: {}", holder_name,
                     GetMessage(status));
}

}  // namespace hexad
