// Makes etcd members that have lost their data rejoin one at a time.
//
// While it starts, etcd 3.4 asks every member for its version, with no timeout, and exits if the member list has
// changed since its flags were computed. So two members that join together can deadlock.
#pragma once

#include <string>

#include "metadata/etcd_client.h"

namespace hexad {

// Suspends until `member_name` holds the lock. The lock passes on once that member has started under a new identity,
// or after a timeout if it never does. `request_timeout` applies to each request.
absl::Status AcquireJoinLock(metadata::EtcdClient& etcd, const std::string& member_name, Duration request_timeout);

}  // namespace hexad
