#include "daemon/etcd_member.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "daemon/admin/cluster_client.h"
#include "daemon/etcd_join_lock.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/sockets.h"
#include "runtime/host/subprocess.h"

namespace hexad {
namespace {

// Short, because a member that is itself joining accepts connections before it answers them.
constexpr Duration kMemberRequestTimeout = 3s;
constexpr Duration kCatchUpTimeout = 1s;

// The entries of etcd's --initial-cluster, as "NAME=PEER_URL".
using InitialCluster = std::vector<std::string>;

std::string FormatUrl(std::string_view host, uint16_t port) { return "https://" + FormatAddress(host, port); }

std::string GetPeerUrl(const ProcessConfig& member) { return FormatUrl(member.host, member.service_port); }

InitialCluster ListConfiguredMembers(const ClusterConfig& config) {
  InitialCluster entries;
  for (const ProcessConfig* member : config.ListProcesses(ProcessKind::kEtcd)) {
    entries.push_back(member->name + "=" + GetPeerUrl(*member));
  }
  return entries;
}

absl::StatusOr<InitialCluster> ReplaceIdentity(metadata::EtcdClient& etcd, const ProcessConfig& member) {
  HEXAD_RETURN_IF_ERROR(AcquireJoinLock(etcd, member.name, kMemberRequestTimeout));
  HEXAD_RETURN_IF_ERROR(RemoveEtcdIdentity(etcd, member));
  HEXAD_ASSIGN_OR_RETURN(const auto peers, etcd.AddMember(GetPeerUrl(member), GetTime() + kMemberRequestTimeout));
  InitialCluster entries;
  for (const metadata::EtcdMember& peer : peers) {
    // etcd matches the other members by URL, so any unique name serves for them.
    for (const std::string& url : peer.peer_urls) {
      entries.push_back(fmt::format("{}={}", url == GetPeerUrl(member) ? member.name : std::to_string(peer.id), url));
    }
  }
  return entries;
}

// A starting member takes its identity from the first member that answers, which may not have applied the change yet.
// A linearizable read returns only once its member has. One that does not answer here will not be asked either.
void WaitUntilMembersAreCurrent(Environment& environment, const ClusterConfig& config) {
  const std::vector<const ProcessConfig*> members = config.ListProcesses(ProcessKind::kEtcd);
  RunConcurrently(members.size(), members.size(), [&](size_t index) {
    metadata::EtcdClient etcd(environment, {.endpoints = {{members[index]->GetAddress(), members[index]->site}}});
    etcd.Execute({.reads = {{.key = "/"}}}, GetTime() + kCatchUpTimeout).IgnoreError();
  });
}

InitialCluster RejoinCluster(const ProcessDirectory& directory, const ClusterConfig& config,
                             const ProcessConfig& member) {
  if (config.ListProcesses(ProcessKind::kEtcd).size() == 1) {
    throw CommandError("{} has no data, and there is no other etcd member to rejoin", member.name);
  }
  spdlog::info("{} has no data, so it rejoins etcd with a new identity", member.name);
  SystemEnvironment& environment = directory.CreateEnvironment();
  absl::StatusOr<InitialCluster> entries;
  environment.RunFiber([&] {
    // The members in this site may have lost their data too, so another site is asked first.
    const std::vector<std::string> sites = config.ListSites();
    auto& client = *new ClusterClient(environment, config, sites.front() == member.site ? sites.back() : sites.front());
    while (!(entries = ReplaceIdentity(client.GetEtcd(), member)).ok()) {
      spdlog::warn("cannot rejoin etcd yet: {}", GetMessage(entries.status()));
      Sleep(500ms);
    }
    WaitUntilMembersAreCurrent(environment, config);
  });
  return *entries;
}

CommandLine CreateCommandLine(const ProcessDirectory& directory, const ProcessConfig& member) {
  // etcd listens only on IP addresses.
  const std::string listen_host = ResolveHost(member.host);
  CommandLine command = {
      member.etcd.binary,
      "--name=" + member.name,
      "--data-dir=" + directory.GetDataDirectory(member).string(),
      "--initial-cluster-token=hexad-" + directory.ReadClusterId(),
      "--listen-client-urls=" + FormatUrl(listen_host, member.port),
      "--advertise-client-urls=" + FormatUrl(member.host, member.port),
      "--listen-peer-urls=" + FormatUrl(listen_host, member.service_port),
      "--initial-advertise-peer-urls=" + GetPeerUrl(member),
      "--listen-metrics-urls=http://" + FormatAddress(ResolveHost(member.metrics_host), member.metrics_port),
      "--logger=zap",
      "--enable-grpc-gateway=true",
      // A peer's source address need not be its configured host (NAT, several interfaces). Its certificate must still
      // come from the cluster's authority.
      "--experimental-peer-skip-client-san-verification",
      // An election must end well within the writer's lease. Pre-vote keeps a returning member from forcing one.
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote=true",
      // The strict check refuses to add a member while any other is down, so a wiped site could never rejoin.
      // Replacing a member that has no data leaves the number of live members and the majority as they were.
      "--strict-reconfig-check=false",
      // The lease is rewritten several times a second, and no reader needs old revisions.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--snapshot-count=10000",
      "--quota-backend-bytes=4294967296",
      // The controller changes hundreds of memberships in one transaction.
      "--max-txn-ops=8192",
      "--max-request-bytes=8388608",
  };
  for (const std::string_view prefix : {"--", "--peer-"}) {
    command.push_back(fmt::format("{}client-cert-auth=true", prefix));
    command.push_back(fmt::format("{}trusted-ca-file={}", prefix, directory.GetCaFile().string()));
    command.push_back(fmt::format("{}cert-file={}", prefix, directory.GetCredentialsFile().string()));
    command.push_back(fmt::format("{}key-file={}", prefix, directory.GetCredentialsFile().string()));
  }
  return command;
}

}  // namespace

bool HasEtcdData(const ProcessDirectory& directory, const ProcessConfig& member) {
  // etcd creates this directory atomically, and applies the same test.
  const Path wal_directory = directory.GetDataDirectory(member) / "member" / "wal";
  return std::filesystem::exists(wal_directory) && !std::filesystem::is_empty(wal_directory);
}

absl::Status RemoveEtcdIdentity(metadata::EtcdClient& etcd, const ProcessConfig& member) {
  HEXAD_ASSIGN_OR_RETURN(const auto peers, etcd.ListMembers(GetTime() + kMemberRequestTimeout));
  for (const metadata::EtcdMember& peer : peers) {
    if (peer.name == member.name || std::ranges::count(peer.peer_urls, GetPeerUrl(member)) > 0) {
      HEXAD_RETURN_IF_ERROR(etcd.RemoveMember(peer.id, GetTime() + kMemberRequestTimeout));
    }
  }
  return absl::OkStatus();
}

void RunEtcdMember(const ProcessDirectory& directory, const ClusterConfig& config, const ProcessConfig& member) {
  CommandLine command = CreateCommandLine(directory, member);
  // Fails before the identity is touched if etcd is not installed.
  RunProgram({member.etcd.binary, "--version"});

  const bool may_bootstrap = std::filesystem::exists(directory.GetBootstrapFile());
  RemoveFileDurably(directory.GetBootstrapFile());
  const bool must_rejoin = !may_bootstrap && !HasEtcdData(directory, member);
  // A member that has data ignores both flags.
  const InitialCluster entries = must_rejoin ? RejoinCluster(directory, config, member) : ListConfiguredMembers(config);
  command.push_back(fmt::format("--initial-cluster={}", fmt::join(entries, ",")));
  command.push_back(fmt::format("--initial-cluster-state={}", may_bootstrap ? "new" : "existing"));

  // The environment is minimal because etcd refuses to start if an ETCD_ variable repeats a flag.
  ReplaceProcess(command, {fmt::format("GOMAXPROCS={}", member.etcd.thread_count)});
}

}  // namespace hexad
