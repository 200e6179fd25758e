#include "daemon/etcd/member_records.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "daemon/etcd/etcd_process.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/system/blocking_pool.h"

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

// Appends those of `candidates` whose address `endpoints` lacks.
void AddMissingEndpoints(const std::vector<metadata::EtcdEndpoint>& candidates,
                         std::vector<metadata::EtcdEndpoint>& endpoints) {
  for (const metadata::EtcdEndpoint& candidate : candidates) {
    if (std::ranges::count(endpoints, candidate.address, &metadata::EtcdEndpoint::address) == 0)
      endpoints.push_back(candidate);
  }
}

// Empty if `config_file` is unreadable or invalid. Suspends, so that a stalled disk does not block the loop.
std::vector<metadata::EtcdEndpoint> LoadConfiguredEndpoints(const Path& config_file) {
  static BlockingPool& pool = *new BlockingPool("config", 1);
  return pool.RunFunction([&config_file]() -> std::vector<metadata::EtcdEndpoint> {
    try {
      return ListEtcdEndpoints(
          ParseClusterConfig(ParseToml(ReadFile(config_file), config_file), DetectMachineResources()), {});
    } catch (const std::exception& error) {
      spdlog::warn("cannot read etcd's addresses again: {}", error.what());
      return {};
    }
  });
}

}  // namespace

metadata::KeyValueTransaction CreateMemberRecordRead() { return {.reads = {{std::string(kRecordPrefix), true}}}; }

absl::StatusOr<MemberRecords> LoadMemberRecords(metadata::EtcdClient& etcd, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const auto result, etcd.Execute(CreateMemberRecordRead(), deadline));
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

bool HasRecordedAddress(const MemberRecords& records, const ProcessConfig& member) {
  const auto record = records.find(member.name);
  return record != records.end() && record->second.contents.client_address() == member.GetAddress();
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

void FollowMemberRecords(metadata::EtcdClient& etcd, const ClusterConfig& config, const Path& config_file) {
  const std::vector<metadata::EtcdEndpoint> initial_endpoints = ListEtcdEndpoints(config, {});
  std::vector<metadata::EtcdEndpoint> recorded_endpoints;
  std::vector<metadata::EtcdEndpoint> redeployed_endpoints;
  for (std::string addresses = FormatAddresses(initial_endpoints);; Sleep(kMemberRecordPeriod)) {
    // Until the first reply, another fiber tries every member, and a second one would double the handshakes.
    const absl::StatusOr<MemberRecords> records = etcd.WaitForFirstReply(GetTime() + kMemberRecordPeriod)
                                                      ? LoadMemberRecords(etcd, GetTime() + kFollowTimeout)
                                                      : absl::UnavailableError("etcd has not replied yet");
    if (records.ok()) {
      recorded_endpoints = ListEtcdEndpoints(config, *records);
    } else {
      redeployed_endpoints = LoadConfiguredEndpoints(config_file);
    }
    // A member updates its record only after it has started to serve, so a file may be newer than the records.
    std::vector<metadata::EtcdEndpoint> endpoints = initial_endpoints;
    AddMissingEndpoints(recorded_endpoints, endpoints);
    AddMissingEndpoints(redeployed_endpoints, endpoints);
    if (FormatAddresses(endpoints) == addresses) continue;
    addresses = FormatAddresses(endpoints);
    spdlog::warn("now trying etcd's members at {}; the next start needs a current process.toml", addresses);
    etcd.SetEndpoints(std::move(endpoints));
  }
}

}  // namespace hexad
