#include "daemon/etcd/member_records.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "daemon/etcd/etcd_process.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

// The member's name follows.
constexpr std::string_view kRecordPrefix = "/hexad/etcd_members/";
// Long enough to pass over several silent members.
constexpr Duration kFollowTimeout = 10s;

std::string FormatAddresses(const std::vector<metadata::EtcdEndpoint>& endpoints) {
  std::vector<std::string> addresses(endpoints.size());
  std::ranges::transform(endpoints, addresses.begin(), &metadata::EtcdEndpoint::address);
  return fmt::format("{}", fmt::join(addresses, ", "));
}

}  // namespace

absl::StatusOr<MemberRecords> LoadMemberRecords(metadata::EtcdClient& etcd, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const auto result, etcd.Execute({.reads = {{std::string(kRecordPrefix), true}}}, deadline));
  MemberRecords records;
  for (const metadata::KeyValue& entry : result.reads[0]) {
    MemberRecord& record = records[entry.key.substr(kRecordPrefix.size())];
    record.revision = entry.modified_revision;
    if (!record.contents.ParseFromString(entry.value)) {
      return MakeError(absl::StatusCode::kDataLoss, "etcd key {} does not hold an EtcdMemberRecord", entry.key);
    }
  }
  return records;
}

pb::EtcdMemberRecord CreateMemberRecord(const ProcessConfig& member) {
  pb::EtcdMemberRecord record;
  record.set_site(member.site);
  record.set_client_address(member.GetAddress());
  record.set_peer_url(GetEtcdPeerUrl(member));
  return record;
}

absl::Status SaveMemberRecords(metadata::EtcdClient& etcd, const MemberRecords& records,
                               const std::map<std::string, pb::EtcdMemberRecord>& changes, TimePoint deadline) {
  metadata::KeyValueTransaction transaction;
  for (const auto& [name, contents] : changes) {
    const MemberRecord current = records.contains(name) ? records.at(name) : MemberRecord();
    if (current.contents.SerializeAsString() == contents.SerializeAsString()) continue;
    const std::string key = std::string(kRecordPrefix) + name;
    transaction.comparisons.push_back({key, current.revision});
    transaction.writes.push_back({key, contents.SerializeAsString()});
  }
  if (transaction.writes.empty()) return absl::OkStatus();
  HEXAD_ASSIGN_OR_RETURN(const auto result, etcd.Execute(transaction, deadline));
  return result.comparisons_held ? absl::OkStatus() : absl::AbortedError("a member's record has changed meanwhile");
}

std::vector<metadata::EtcdEndpoint> ListEtcdEndpoints(const ClusterConfig& config, const MemberRecords& records) {
  MemberRecords members = records;
  std::vector<std::string> names;
  for (const ProcessConfig* member : config.ListProcesses(ProcessKind::kEtcd)) {
    members.try_emplace(member->name, MemberRecord{CreateMemberRecord(*member)});
    names.push_back(member->name);
  }
  for (const auto& [name, record] : records) {
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  std::vector<metadata::EtcdEndpoint> endpoints;
  for (const std::string& name : names) {
    const pb::EtcdMemberRecord& record = members.at(name).contents;
    if (name != config.own_name && !record.is_removed()) endpoints.push_back({record.client_address(), record.site()});
  }
  return endpoints;
}

void FollowMemberRecords(metadata::EtcdClient& etcd, const ClusterConfig& config, Duration period) {
  const std::vector<metadata::EtcdEndpoint> configured_endpoints = ListEtcdEndpoints(config, {});
  for (std::string addresses;; Sleep(period)) {
    const absl::StatusOr<MemberRecords> records = LoadMemberRecords(etcd, GetTime() + kFollowTimeout);
    if (!records.ok()) continue;
    std::vector<metadata::EtcdEndpoint> endpoints = ListEtcdEndpoints(config, *records);
    std::erase_if(endpoints, [&](const metadata::EtcdEndpoint& endpoint) {
      return std::ranges::count(configured_endpoints, endpoint.address, &metadata::EtcdEndpoint::address) > 0;
    });
    if (FormatAddresses(endpoints) == addresses) continue;
    addresses = FormatAddresses(endpoints);
    if (!endpoints.empty()) {
      spdlog::warn("etcd records members at {}; if process.toml is outdated, deploy it before the next start",
                   addresses);
    }
    // A member updates its record only after it has started to serve, so the file may be the newer of the two.
    endpoints.insert(endpoints.end(), configured_endpoints.begin(), configured_endpoints.end());
    etcd.SetEndpoints(std::move(endpoints));
  }
}

}  // namespace hexad
