// Makes etcd members that have lost their data rejoin one at a time, because concurrent removals would lower the
// majority below the one that the start rule assumes.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "metadata/etcd_client.h"

namespace hexad {

// As EtcdClient::ListMembers.
using MemberLister = std::function<absl::StatusOr<std::vector<metadata::EtcdMember>>(TimePoint deadline)>;

// Suspends until `member_name` holds the lock. The lock passes on once that member has started under a new identity,
// or after a timeout if it never does. `request_timeout` applies to each request. Members whose rejoin has failed,
// which leaves an unstarted identity with their `peer_url`, come last.
absl::Status AcquireJoinLock(metadata::KeyValueStore& store, const MemberLister& list_members,
                             const std::string& member_name, const std::string& peer_url, Duration request_timeout);

// The same lock, for a command that removes members. It excludes other commands and rejoins. Every method suspends.
class MemberChangeLock {
 public:
  // A rejoin of `replaced_name` does not delay the command: it may never succeed, and the command does not count it.
  MemberChangeLock(metadata::EtcdClient& etcd, std::string replaced_name, Duration request_timeout);

  // May be repeated by the holder.
  absl::Status AcquireLock();
  // Restarts the lock's timeout. Aborted if the lock has had another holder since AcquireLock.
  absl::Status RenewLock();
  // Does nothing unless the lock is held. After an error, the lock passes on by its timeout.
  void ReleaseLock();

 private:
  absl::Status WriteValue(const std::string& value);

  metadata::EtcdClient& etcd_;
  const std::string replaced_name_;
  const std::string holder_name_;
  const Duration request_timeout_;
  metadata::Revision revision_ = 0;
};

}  // namespace hexad
