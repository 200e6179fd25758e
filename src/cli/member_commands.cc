// `hexad member`: the members of the cluster's etcd.
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <set>

#include "cli/commands.h"
#include "daemon/admin/layout_check.h"
#include "daemon/etcd/member_identity.h"
#include "daemon/etcd/member_records.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "tools/local/local_cluster.h"

namespace hexad::cli {
namespace {

void PrintMembers(const ClusterDirectory&, ClusterClient& client) {
  for (const metadata::EtcdMember& member :
       GetValueOrThrow(client.GetEtcd().ListMembers(GetTime() + kRequestTimeout), "list the etcd members")) {
    fmt::print("{:016x}\t{}\t{}\n", member.id, member.name.empty() ? "(not started)" : member.name,
               fmt::join(member.peer_urls, ","));
  }
}

// Empty if the other members have a majority.
std::string DescribeReplacementProblem(ClusterClient& client, const ProcessConfig& member) {
  const size_t member_count = client.GetConfig().ListProcesses(ProcessKind::kEtcd).size();
  const std::vector<std::string> unhealthy_names = client.ListUnhealthyEtcdMembers();
  std::set<std::string> healthy_names;
  for (const ProcessConfig* other : client.GetConfig().ListProcesses(ProcessKind::kEtcd)) {
    if (other->name != member.name && std::ranges::count(unhealthy_names, other->name) == 0) {
      healthy_names.insert(other->name);
    }
  }
  if (healthy_names.size() > member_count / 2) {
    // A member that has just been removed reports a leader until it exits.
    const auto voters = ListEtcdVoters(client.GetEtcd());
    if (!voters.ok()) return fmt::format("cannot list the etcd members: {}", GetMessage(voters.status()));
    std::erase_if(healthy_names, [&voters](const std::string& name) {
      return std::ranges::count(*voters, name, &metadata::EtcdMember::name) == 0;
    });
  }
  const size_t healthy_count = healthy_names.size();
  if (healthy_count > member_count / 2) return "";
  return fmt::format("replacing {} needs {} other healthy etcd members, and there are {}", member.name,
                     member_count / 2 + 1, healthy_count);
}

// Returns an empty string if `lock` is held, and the other members had a majority under it. Otherwise the problem.
std::string LockAndCheckMajority(ClusterClient& client, const ProcessConfig& member, MemberChangeLock& lock) {
  // Also before the lock, so that a command that is refused does not delay rejoins.
  if (std::string problem = DescribeReplacementProblem(client, member); !problem.empty()) return problem;
  if (const absl::Status status = lock.AcquireLock(); !status.ok()) {
    return fmt::format("cannot lock etcd's members: {}", GetMessage(status));
  }
  return DescribeReplacementProblem(client, member);
}

void ReplaceMember(const ClusterDirectory& cluster, ClusterClient& client, const ProcessConfig& member) {
  cluster.CheckRequiredSecrets();
  CheckSiteNames(cluster, client);
  // Unlike the lock in etcd, this one has no timeout.
  std::optional<DirectoryLock> lock(std::in_place, cluster.GetAdminDirectory().path);
  // Concurrent commands would each count the members that the others remove.
  MemberChangeLock etcd_lock(client.GetEtcd(), member.name, kMemberRequestTimeout);
  WaitForPrecondition([&] {
    std::string problem = LockAndCheckMajority(client, member, etcd_lock);
    if (!problem.empty()) etcd_lock.ReleaseLock();
    return problem;
  });
  const auto records = LoadMemberRecords(client.GetEtcd(), GetTime() + kRequestTimeout);
  const bool may_move = !records.ok() || !HasRecordedAddress(*records, member);
  // etcd 3.4 panics if it is asked for its status after its removal.
  if (cluster.GetConfig().is_local) LocalCluster(cluster).KillProcesses({&member});
  // A request is lost if it coincides with an election, which the removal of the leader itself causes.
  // A failed removal may still take effect, so an error leaves `etcd_lock` to its timeout.
  WaitForPrecondition([&]() -> std::string {
    if (!etcd_lock.RenewLock().ok()) {
      if (std::string problem = LockAndCheckMajority(client, member, etcd_lock); !problem.empty()) return problem;
    }
    const absl::Status status =
        AssignEtcdName(client.GetEtcd(), cluster.GetConfig(), member,
                       std::bind_front(&ClusterClient::IsEtcdMemberHealthy, &client), etcd_lock);
    return status.ok() ? "" : fmt::format("cannot remove the etcd member {}: {}", member.name, GetMessage(status));
  });
  etcd_lock.ReleaseLock();
  // EditAndInitialize takes the same lock.
  lock.reset();
  // No process file may list fewer members than etcd has voters, so the excess voters have been removed first.
  cluster.EditAndInitialize();
  RemoveFileDurably(cluster.GetProcessDirectory(member).GetBootstrapFile());
  if (cluster.GetConfig().is_local) {
    const LocalCluster local_cluster(cluster);
    local_cluster.WipeProcesses({&member});
    local_cluster.StartProcesses({&member});
    fmt::print("Replaced {}\n", member.name);
  } else {
    fmt::print("Removed {} from etcd. It rejoins when it starts with an empty data directory.\n", member.name);
    PrintStartInstruction(cluster, member);
  }
  if (may_move) Sleep(kAddressPropagationDelay);
}

}  // namespace

void RemoveRevokedVoter(const ClusterDirectory& cluster, ClusterClient& client, const std::string& name) {
  const ProcessConfig* member = cluster.GetConfig().FindProcess(name);
  if (member == nullptr) {
    const auto voters = GetValueOrThrow(ListEtcdVoters(client.GetEtcd()), "list the etcd members");
    if (std::ranges::count(voters, name, &metadata::EtcdMember::name) == 0) return;
    throw CommandError("{} still votes in etcd. Run `hexad member replace` for its successor", name);
  }
  // A sole member has no peer.
  if (cluster.GetConfig().ListProcesses(ProcessKind::kEtcd).size() == 1) return;
  try {
    ReplaceMember(cluster, client, *member);
  } catch (const CommandError& error) {
    throw CommandError(
        "{0} still votes in etcd, unless `hexad member list` omits it: {1}. Correct that, and run "
        "`hexad member replace {0}`",
        name, error.what());
  }
}

void AddMemberCommands(CLI::App& app) {
  const auto name = std::make_shared<std::string>();
  CLI::App& group = AddCommandGroup(app, "member", "Manage etcd members");
  AddClientCommand(group, "list", "List the members that etcd knows", PrintMembers);
  AddClientCommand(group, "replace", "Give a member a new identity, on the host that the cluster file now names",
                   [name](const ClusterDirectory& cluster, ClusterClient& client) {
                     ReplaceMember(cluster, client, cluster.GetConfig().GetProcess(ProcessKind::kEtcd, *name));
                   })
      .add_option("NAME", *name, "The etcd member")
      ->required();
}

}  // namespace hexad::cli
