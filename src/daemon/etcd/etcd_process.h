#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/process_directory.h"
#include "runtime/host/subprocess.h"

namespace hexad {

// etcd's client socket, in its working directory. etcd requires the form of a host and a port.
inline constexpr std::string_view kEtcdSocketName = "client:0";

std::string GetEtcdPeerUrl(const ProcessConfig& member);

struct EtcdLaunch {
  // The entries of --initial-cluster, as "NAME=PEER_URL". Only a founder, which has no log, reads them.
  std::vector<std::string> initial_cluster;
  bool is_new_cluster = false;
  // Refuses peers whose certificate is not an etcd member's.
  bool checks_peer_kind = true;
};

std::vector<std::string> ListConfiguredEtcdPeers(const ClusterConfig& config);

// The minor version of the member's etcd binary. Blocks, and throws unless that is etcd 3.4 or a later 3.x.
int ReadEtcdMinorVersion(const ProcessConfig& member);

CommandLine CreateEtcdCommandLine(const ProcessDirectory& directory, const ProcessConfig& member, int minor_version,
                                  const EtcdLaunch& launch);

}  // namespace hexad
