// `hexad member`: the members of the cluster's etcd.
#include <fmt/ranges.h>

#include <memory>

#include "cli/commands.h"
#include "daemon/etcd/member_identity.h"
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
  std::vector<std::string> unhealthy_members = client.ListUnhealthyEtcdMembers();
  std::erase(unhealthy_members, member.name);
  const size_t healthy_count = member_count - 1 - unhealthy_members.size();
  if (healthy_count > member_count / 2) return "";
  return fmt::format("replacing {} needs {} other healthy etcd members, and there are {}", member.name,
                     member_count / 2 + 1, healthy_count);
}

void ReplaceMember(const ClusterDirectory& cluster, ClusterClient& client, const ProcessConfig& member) {
  WaitForPrecondition([&] { return DescribeReplacementProblem(client, member); });
  cluster.EditAndInitialize();
  RemoveFileDurably(cluster.GetProcessDirectory(member).GetBootstrapFile());
  // A request is lost if it coincides with an election, which the removal of the leader itself causes.
  WaitForPrecondition([&] {
    const absl::Status status = AssignEtcdName(client.GetEtcd(), cluster.GetConfig(), member);
    return status.ok() ? "" : fmt::format("cannot remove the etcd member {}: {}", member.name, GetMessage(status));
  });
  if (cluster.GetConfig().is_local) {
    const LocalCluster local_cluster(cluster);
    local_cluster.WipeProcesses({&member});
    local_cluster.StartProcesses({&member});
    fmt::print("Replaced {}\n", member.name);
  } else {
    fmt::print("Removed {} from etcd. It rejoins when it starts with an empty data directory.\n", member.name);
    PrintStartInstruction(cluster, member);
  }
}

}  // namespace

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
