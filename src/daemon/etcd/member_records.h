// Records in etcd where each of its members belongs. A process.toml may be outdated, and etcd's own list has no entry
// for a member between two identities, or for one that has been removed.
#pragma once

#include <map>
#include <string>

#include "config/cluster_config.h"
#include "daemon/etcd/member_state.pb.h"
#include "metadata/etcd_client.h"

namespace hexad {

// How often each process reads the records.
inline constexpr Duration kMemberRecordPeriod = 5s;
// Within this time every process that runs has read a changed record. Until then another member must keep its address.
inline constexpr Duration kAddressPropagationDelay = kMemberRecordPeriod + 2s;

// A member of release 0.2.0 has no record until it has run a later one.
struct MemberRecord {
  pb::EtcdMemberRecord contents;
  metadata::Revision revision = 0;
};

// By the member's name.
using MemberRecords = std::map<std::string, MemberRecord>;

// The transaction of LoadMemberRecords.
metadata::KeyValueTransaction CreateMemberRecordRead();

// Those of the functions that take `etcd` suspend.

absl::StatusOr<MemberRecords> LoadMemberRecords(metadata::EtcdClient& etcd, TimePoint deadline);

pb::EtcdMemberRecord CreateMemberRecord(const ProcessConfig& member);

// True if the record of `member` has its present client address.
bool HasRecordedAddress(const MemberRecords& records, const ProcessConfig& member);

// Sets the records in `changes`, by name. Fails with Aborted if one has changed since `records` were loaded.
absl::Status SaveMemberRecords(metadata::EtcdClient& etcd, const MemberRecords& records,
                               const std::map<std::string, pb::EtcdMemberRecord>& changes, TimePoint deadline);

// The members of `config` other than its own process. A record overrides the entry of the same name.
std::vector<metadata::EtcdEndpoint> ListEtcdEndpoints(const ClusterConfig& config, const MemberRecords& records);

// Points `etcd` at the recorded addresses as well as those of `config`, every kMemberRecordPeriod. While etcd does not
// answer, it also takes those that the process file `config_file` has by now.
[[noreturn]] void FollowMemberRecords(metadata::EtcdClient& etcd, const ClusterConfig& config, const Path& config_file);

}  // namespace hexad
