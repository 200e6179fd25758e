// Runs a member of the cluster's etcd.
//
// Raft is safe only if a member never forgets its votes and its log. A member whose data directory is empty must
// therefore not reuse its identity. It starts as a founding member only once, by consuming the bootstrap file that the
// first `hexad init` wrote. At any other time it has the running members remove its old identity and add a new one.
#pragma once

#include "absl/status/status.h"
#include "config/process_directory.h"
#include "metadata/etcd_client.h"

namespace hexad {

bool HasEtcdData(const ProcessDirectory& directory, const ProcessConfig& member);

// Removes every etcd member that has the name or the peer address of `member`. Suspends.
absl::Status RemoveEtcdIdentity(metadata::EtcdClient& etcd, const ProcessConfig& member);

// Replaces this process with etcd. To rejoin, it first waits for a majority of the other members.
[[noreturn]] void RunEtcdMember(const ProcessDirectory& directory, const ClusterConfig& config,
                                const ProcessConfig& member);

}  // namespace hexad
