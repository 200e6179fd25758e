#include "daemon/admin/layout_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "runtime/fiber.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

size_t CountEtcdMembers(const ClusterConfig& config) { return config.ListProcesses(ProcessKind::kEtcd).size(); }

bool HasOtherSites(const ClusterDirectory& cluster, const std::optional<ClusterConfig>& previous) {
  return previous && previous->ListSites() != cluster.GetConfig().ListSites();
}

bool HasFewerMembers(const ClusterDirectory& cluster, const std::optional<ClusterConfig>& previous) {
  return previous && CountEtcdMembers(cluster.GetConfig()) < CountEtcdMembers(*previous);
}

bool HasBootstrapMajority(const ClusterDirectory& cluster, const ClusterConfig& config) {
  const size_t founder_count =
      std::ranges::count_if(config.ListProcesses(ProcessKind::kEtcd), [&cluster](const ProcessConfig* member) {
        return std::filesystem::exists(cluster.GetProcessDirectory(*member).GetBootstrapFile());
      });
  return 2 * founder_count > CountEtcdMembers(config);
}

// `hexad local` writes the bootstrap files of an empty cluster itself.
bool LosesBootstrapMajority(const ClusterDirectory& cluster, const std::optional<ClusterConfig>& previous) {
  return previous && !cluster.GetConfig().is_local && HasBootstrapMajority(cluster, *previous) &&
         !HasBootstrapMajority(cluster, cluster.GetConfig());
}

// True if process files have been generated, but none shows the previous layout.
bool IsPreviousLayoutUnknown(const ClusterDirectory& cluster, const std::optional<ClusterConfig>& previous) {
  return !previous && cluster.HasAdminCredentials();
}

// The command continues, because etcd may need the regenerated process files to start.
void WarnOfSkippedCheck(std::string_view subject, const absl::Status& error) {
  fmt::print(stderr,
             "warning: cannot check {}, as no controller has a valid process.toml and etcd does not answer: {}\n",
             subject, GetMessage(error));
}

[[noreturn]] void RefuseUnconfirmedChange(const std::string& change, const absl::Status& error) {
  throw CommandError(
      "{}, and etcd cannot confirm that this fits the cluster: {}. Nothing was changed. Undo the edit or, for a "
      "cluster that has never started, run `hexad init` in a new directory",
      change, GetMessage(error));
}

void CheckMemberCount(const ClusterDirectory& cluster, ClusterClient& client) {
  const std::optional<ClusterConfig> previous = cluster.LoadGeneratedConfig();
  if (!HasFewerMembers(cluster, previous) && !IsPreviousLayoutUnknown(cluster, previous)) return;
  const size_t member_count = CountEtcdMembers(cluster.GetConfig());
  const std::string description = fmt::format("{} has {} [[etcd]] tables", cluster.GetFile().string(), member_count);
  const auto voters = client.GetEtcd().ListMembers(GetTime() + kRequestTimeout);
  if (!voters.ok()) {
    if (!previous) return WarnOfSkippedCheck("the number of etcd members", voters.status());
    RefuseUnconfirmedChange(fmt::format("{} instead of {}", description, CountEtcdMembers(*previous)), voters.status());
  }
  if (voters->size() <= member_count) return;
  throw CommandError(
      "{}, but etcd has {} voters, so it could not start after a power loss. Nothing was changed. Keep the table of a "
      "lost member until it has a new host, and then run `hexad member replace`",
      description, voters->size());
}

// New members get no bootstrap file: the cluster may have run, and a majority of them could found a second etcd.
void CheckFoundingMembers(const ClusterDirectory& cluster, ClusterClient& client) {
  if (!LosesBootstrapMajority(cluster, cluster.LoadGeneratedConfig())) return;
  const absl::Status status = client.GetEtcd().ListMembers(GetTime() + kRequestTimeout).status();
  if (status.ok()) return;
  throw CommandError(
      "only the members of the first `hexad init` may found etcd, and they are no majority of the {} [[etcd]] tables "
      "in "
      "{}. etcd cannot confirm that it has been founded: {}. Nothing was changed. For a cluster that has never "
      "started, "
      "run `hexad init` with this file in a new directory. For one that has, run `rm */bootstrap` beside the file, and "
      "repeat the command",
      CountEtcdMembers(cluster.GetConfig()), cluster.GetFile().string(), GetMessage(status));
}

}  // namespace

void CheckSiteNames(const ClusterDirectory& cluster, ClusterClient& client) {
  const std::optional<ClusterConfig> previous = cluster.LoadGeneratedConfig();
  if (!HasOtherSites(cluster, previous) && !IsPreviousLayoutUnknown(cluster, previous)) return;
  const std::vector<std::string> sites = cluster.GetConfig().ListSites();
  const std::string description =
      fmt::format("{} has the sites {}", cluster.GetFile().string(), fmt::join(sites, ", "));
  const auto view = client.GetStore().ReadVolume(0, GetTime() + kRequestTimeout);
  if (!view.ok()) {
    if (!previous) return WarnOfSkippedCheck("the site names", view.status());
    RefuseUnconfirmedChange(fmt::format("{} instead of {}", description, fmt::join(previous->ListSites(), ", ")),
                            view.status());
  }
  if (view->memberships.empty()) return;
  std::set<std::string> volume_sites;
  for (const pb::Copy& voter : view->memberships.front().voters()) volume_sites.insert(voter.site());
  if (std::ranges::equal(sites, volume_sites)) return;
  throw CommandError(
      "{}, but the volume's copies stay in the sites {}. Nothing was changed. To replace a site, keep its name and "
      "change its hosts",
      description, fmt::join(volume_sites, ", "));
}

void CheckLayout(const ClusterDirectory& cluster, ClusterClient& client) {
  CheckSiteNames(cluster, client);
  CheckMemberCount(cluster, client);
  CheckFoundingMembers(cluster, client);
}

bool NeedsLayoutCheck(const ClusterDirectory& cluster) {
  const std::optional<ClusterConfig> previous = cluster.LoadGeneratedConfig();
  return HasOtherSites(cluster, previous) || HasFewerMembers(cluster, previous) ||
         LosesBootstrapMajority(cluster, previous) || IsPreviousLayoutUnknown(cluster, previous);
}

}  // namespace hexad
