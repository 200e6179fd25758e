// Replaces an etcd member's identity. To Raft the old one has then failed for good, whatever it has forgotten.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "daemon/etcd/join_lock.h"
#include "metadata/etcd_client.h"

namespace hexad {

// Short, because a member that is itself joining accepts connections before it answers them.
inline constexpr Duration kMemberRequestTimeout = 3s;

// The functions that take `etcd` suspend, and need a majority of the other members.

// Includes every change that was committed before the call.
absl::StatusOr<std::vector<metadata::EtcdMember>> ListEtcdVoters(metadata::EtcdClient& etcd);

// For the operator: records that the name of `member` belongs to its present address, and removes its former identity.
// Also removes voters that `config` does not list, such as its identity under a former name, until there is just room
// for `member`, and marks the records of unlisted names without an identity as removed. `config` must be the current
// cluster file, and its other healthy members must be a majority of it.
// Voters for whose client address `is_healthy` is false go first, and then those in the site of `member`.
// The caller has checked that majority under `lock`, which is renewed before each removal.
absl::Status AssignEtcdName(metadata::EtcdClient& etcd, const ClusterConfig& config, const ProcessConfig& member,
                            const std::function<bool(const std::string&)>& is_healthy, MemberChangeLock& lock);

// For a member that runs as `member_id`: brings its record and etcd's own list up to date with its addresses.
absl::Status RegisterEtcdAddresses(metadata::EtcdClient& etcd, const ProcessConfig& member, uint64_t member_id);

// Removes the identity, and adds and returns a new one. Calls `retire_log` first, once a
// majority without `member` has committed a write, which proves that they hold all that its log is needed for.
// `member_id` is the identity in that log, or 0. Throws CommandError, and changes nothing, if `member` has been
// replaced.
absl::StatusOr<metadata::EtcdMember> ReplaceEtcdIdentity(metadata::EtcdClient& etcd, const ClusterConfig& config,
                                                         const ProcessConfig& member, uint64_t member_id,
                                                         const std::function<void()>& retire_log);

// Those of `peers` that are no member of `config`. They raise the majority.
std::vector<metadata::EtcdMember> ListUnlistedVoters(const ClusterConfig& config,
                                                     std::vector<metadata::EtcdMember> peers);

}  // namespace hexad
