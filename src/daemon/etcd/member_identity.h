// Replaces an etcd member's identity. To Raft the old one has then failed for good, whatever it has forgotten.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "metadata/etcd_client.h"
#include "runtime/environment.h"

namespace hexad {

// Short, because a member that is itself joining accepts connections before it answers them.
inline constexpr Duration kMemberRequestTimeout = 3s;

// The functions suspend, and need a majority of the other members.

// Removes every etcd member that has the name or the peer address of `member`. First fills the gap that an interrupted
// replacement has left, because a second gap would lower the majority.
absl::Status RemoveEtcdIdentity(metadata::EtcdClient& etcd, const ClusterConfig& config, const ProcessConfig& member);

// Removes voters that `config` does not list, such as a member's identity under its former name, until there is just
// room for `member`. They would raise the majority. `config` must be the current cluster file.
absl::Status RemoveUnlistedEtcdMembers(metadata::EtcdClient& etcd, const ClusterConfig& config,
                                       const ProcessConfig& member);

// Removes the identity, adds a new one, and returns the entries of --initial-cluster. Calls `retire_log` first, once a
// majority without `member` has committed a write, which proves that they hold all that its log is needed for.
absl::StatusOr<std::vector<std::string>> ReplaceEtcdIdentity(Environment& environment, metadata::EtcdClient& etcd,
                                                             const ClusterConfig& config, const ProcessConfig& member,
                                                             const std::function<void()>& retire_log);

}  // namespace hexad
