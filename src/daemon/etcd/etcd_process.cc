#include "daemon/etcd/etcd_process.h"

#include <fmt/ranges.h>

#include <regex>

#include "runtime/certificates.h"
#include "runtime/host/command_error.h"
#include "runtime/host/sockets.h"

namespace hexad {
namespace {

constexpr int kMinMinorVersion = 4;
// This version renamed the flags with the prefix "experimental-", and the next removed the old names.
constexpr int kStableFlagsMinorVersion = 6;

std::string FormatUrl(std::string_view host, uint16_t port) { return "https://" + FormatAddress(host, port); }

}  // namespace

std::string GetEtcdPeerUrl(const ProcessConfig& member) { return FormatUrl(member.host, member.service_port); }

std::vector<std::string> ListConfiguredEtcdPeers(const ClusterConfig& config) {
  std::vector<std::string> entries;
  for (const ProcessConfig* member : config.ListProcesses(ProcessKind::kEtcd)) {
    entries.push_back(member->name + "=" + GetEtcdPeerUrl(*member));
  }
  return entries;
}

int ReadEtcdMinorVersion(const ProcessConfig& member) {
  const std::string output = RunProgram({member.etcd.binary, "--version"});
  std::smatch match;
  if (!std::regex_search(output, match, std::regex(R"(etcd Version: 3\.(\d{1,3})\.)")) ||
      std::stoi(match[1]) < kMinMinorVersion) {
    throw CommandError("binary of {}: expected etcd 3.{} or a later 3.x, but `{} --version` prints {:?}", member.name,
                       kMinMinorVersion, member.etcd.binary, output.substr(0, output.find('\n')));
  }
  return std::stoi(match[1]);
}

CommandLine CreateEtcdCommandLine(const ProcessDirectory& directory, const ProcessConfig& member, int minor_version,
                                  const EtcdLaunch& launch) {
  const Path binary = member.etcd.binary;
  CommandLine command = {
      binary.has_parent_path() ? std::filesystem::absolute(binary) : binary,
      "--name=" + member.name,
      "--data-dir=" + directory.GetDataDirectory(member).string(),
      // A rebuild's token makes the members of the former etcd strangers to the new one.
      "--initial-cluster-token=hexad-" + directory.ReadClusterId() +
          TryReadFile(directory.GetBootstrapFile()).value_or(""),
      fmt::format("--initial-cluster={}", fmt::join(launch.initial_cluster, ",")),
      fmt::format("--initial-cluster-state={}", launch.is_new_cluster ? "new" : "existing"),
      // Clients reach it only through the supervisor, which authorizes each request.
      fmt::format("--listen-client-urls=unix://{}", kEtcdSocketName),
      "--advertise-client-urls=" + FormatUrl(member.host, member.port),
      // etcd listens only on IP addresses.
      "--listen-peer-urls=" + FormatUrl(ResolveHost(member.host), member.service_port),
      "--initial-advertise-peer-urls=" + GetEtcdPeerUrl(member),
      "--logger=zap",
      "--enable-grpc-gateway=true",
      "--peer-client-cert-auth=true",
      "--peer-trusted-ca-file=" + directory.GetCaFile().string(),
      "--peer-cert-file=" + directory.GetCredentialsFile().string(),
      "--peer-key-file=" + directory.GetCredentialsFile().string(),
      // A peer's source address need not be its configured host (NAT, several interfaces). Its certificate must still
      // come from the cluster's authority.
      fmt::format("--{}peer-skip-client-san-verification",
                  minor_version < kStableFlagsMinorVersion ? "experimental-" : ""),
      // An election must end well within the writer's lease. Pre-vote keeps a returning member from forcing one.
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote=true",
      // The strict check refuses to add a member while any other is down, so a wiped site could never rejoin.
      // Replacing a member that does not vote leaves the number of live members and the majority as they were.
      "--strict-reconfig-check=false",
      // The lease is rewritten several times a second, and no reader needs old revisions.
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--quota-backend-bytes=4294967296",
      // The controller changes hundreds of memberships in one transaction.
      "--max-txn-ops=8192",
      "--max-request-bytes=8388608",
  };
  // Later versions have this default, and deprecate the flag.
  if (minor_version < kStableFlagsMinorVersion) command.emplace_back("--snapshot-count=10000");
  if (launch.checks_peer_kind) command.push_back(fmt::format("--peer-cert-allowed-hostname={}", kEtcdMemberHostName));
  return command;
}

}  // namespace hexad
