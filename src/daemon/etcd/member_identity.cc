#include "daemon/etcd/member_identity.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "absl/strings/strip.h"
#include "daemon/etcd/etcd_process.h"
#include "daemon/etcd/join_lock.h"
#include "daemon/etcd/member_records.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

using Peers = std::vector<metadata::EtcdMember>;

struct Roster {
  MemberRecords records;
  Peers peers;
};

bool IsIdentityOf(const std::string& name, const std::string& peer_url, const metadata::EtcdMember& peer) {
  return peer.name == name || std::ranges::count(peer.peer_urls, peer_url) > 0;
}

Peers ListIdentities(const ProcessConfig& member, Peers peers) {
  std::erase_if(peers, [&](const auto& peer) { return !IsIdentityOf(member.name, GetEtcdPeerUrl(member), peer); });
  return peers;
}

absl::StatusOr<Roster> LoadRoster(metadata::EtcdClient& etcd) {
  Roster roster;
  HEXAD_ASSIGN_OR_RETURN(roster.records, LoadMemberRecords(etcd, GetTime() + kMemberRequestTimeout));
  HEXAD_ASSIGN_OR_RETURN(roster.peers, etcd.ListMembers(GetTime() + kMemberRequestTimeout));
  return roster;
}

// The names of the members other than `member` that have a record and no identity. Those in `config` come first.
std::vector<std::string> ListVacantNames(const Roster& roster, const ClusterConfig& config,
                                         const ProcessConfig& member) {
  std::vector<std::string> names;
  for (const auto& [name, record] : roster.records) {
    const auto is_identity = [&](const auto& peer) { return IsIdentityOf(name, record.contents.peer_url(), peer); };
    if (name != member.name && !record.contents.is_removed() && std::ranges::none_of(roster.peers, is_identity)) {
      names.insert(config.FindProcess(name) != nullptr ? names.begin() : names.end(), name);
    }
  }
  return names;
}

std::optional<std::string> FindVacantPeerUrl(const Roster& roster, const ClusterConfig& config,
                                             const ProcessConfig& member) {
  if (const auto names = ListVacantNames(roster, config, member); !names.empty()) {
    return roster.records.at(names.front()).contents.peer_url();
  }
  for (const ProcessConfig* other : config.ListProcesses(ProcessKind::kEtcd)) {
    if (other->name != member.name && !roster.records.contains(other->name) &&
        ListIdentities(*other, roster.peers).empty()) {
      return GetEtcdPeerUrl(*other);
    }
  }
  return std::nullopt;
}

// Removing one of an even number of voters lowers the majority, and the start rule assumes that of all configured
// members. So this first fills the gap that an unfinished replacement has left, which never raises the majority.
absl::Status RemoveVoter(metadata::EtcdClient& etcd, const ClusterConfig& config, const ProcessConfig& member,
                         uint64_t member_id, Roster& roster) {
  if (roster.peers.size() % 2 == 0 && roster.peers.size() < config.ListProcesses(ProcessKind::kEtcd).size()) {
    if (const std::optional<std::string> peer_url = FindVacantPeerUrl(roster, config, member)) {
      HEXAD_ASSIGN_OR_RETURN(roster.peers, etcd.AddMember(*peer_url, GetTime() + kMemberRequestTimeout));
    }
  }
  HEXAD_RETURN_IF_ERROR(etcd.RemoveMember(member_id, GetTime() + kMemberRequestTimeout));
  std::erase_if(roster.peers, [member_id](const auto& peer) { return peer.id == member_id; });
  return absl::OkStatus();
}

// Why `member`, whose log has the identity `member_id`, may not join. Empty if it may.
std::string DescribeJoinRefusal(const Roster& roster, const ClusterConfig& config, const ProcessConfig& member,
                                uint64_t member_id) {
  if (std::ranges::count(roster.peers, member_id, &metadata::EtcdMember::id) > 0) return "";
  const std::string own_url = GetEtcdPeerUrl(member);
  const auto describe_successor = [&](const std::string& peer_url) {
    return peer_url == own_url ? "" : fmt::format("{} has been replaced by a member at {}", member.name, peer_url);
  };
  if (const auto record = roster.records.find(member.name); record != roster.records.end()) {
    const pb::EtcdMemberRecord& contents = record->second.contents;
    return contents.is_removed() ? fmt::format("{} has been replaced by a member with another name", member.name)
                                 : describe_successor(contents.peer_url());
  }
  if (const Peers identities = ListIdentities(member, roster.peers); !identities.empty()) {
    return describe_successor(identities.front().peer_urls.at(0));
  }
  if (roster.peers.size() < config.ListProcesses(ProcessKind::kEtcd).size()) return "";
  return fmt::format("{} is not among the {} voters that etcd already has", member.name, roster.peers.size());
}

absl::StatusOr<Roster> LoadRosterForJoin(metadata::EtcdClient& etcd, const ClusterConfig& config,
                                         const ProcessConfig& member, uint64_t member_id) {
  HEXAD_ASSIGN_OR_RETURN(Roster roster, LoadRoster(etcd));
  if (const std::string refusal = DescribeJoinRefusal(roster, config, member, member_id); !refusal.empty()) {
    throw CommandError("{}. If it is meant to run here, run `hexad member replace {}` first", refusal, member.name);
  }
  return roster;
}

// Also records the other names of `removed_peers` as removed.
absl::Status SaveRecords(metadata::EtcdClient& etcd, const ProcessConfig& member, const Peers& removed_peers,
                         Roster& roster) {
  pb::EtcdMemberRecord removal;
  removal.set_is_removed(true);
  std::map<std::string, pb::EtcdMemberRecord> changes = {{member.name, CreateMemberRecord(member)}};
  for (const metadata::EtcdMember& peer : removed_peers) {
    if (!peer.name.empty()) changes.try_emplace(peer.name, removal);
    // A peer has no name until it has started.
    for (const auto& [name, record] : roster.records) {
      if (peer.name.empty() && IsIdentityOf(name, record.contents.peer_url(), peer)) changes.try_emplace(name, removal);
    }
  }
  HEXAD_RETURN_IF_ERROR(SaveMemberRecords(etcd, roster.records, changes, GetTime() + kMemberRequestTimeout));
  for (const auto& [name, contents] : changes) roster.records[name].contents = contents;
  return absl::OkStatus();
}

std::set<uint64_t> FetchHealthyIds(const Peers& peers, const std::function<bool(const std::string&)>& is_healthy) {
  std::set<uint64_t> healthy_ids;
  RunConcurrently(peers.size(), peers.size(), [&](size_t index) {
    const metadata::EtcdMember& peer = peers[index];
    if (!peer.client_urls.empty() && is_healthy(std::string(absl::StripPrefix(peer.client_urls.front(), "https://")))) {
      healthy_ids.insert(peer.id);
    }
  });
  return healthy_ids;
}

// Returns the identities of `member` and up to `excess_count` unlisted voters, in the order of their removal.
// Unhealthy voters come first. The healthy voters' margin then rises and falls once, so a majority before the first
// removal and after the last implies one after each.
absl::StatusOr<Peers> PlanRemovals(const Roster& roster, const ClusterConfig& config, const ProcessConfig& member,
                                   size_t excess_count, const std::function<bool(const std::string&)>& is_healthy) {
  Peers identities = ListIdentities(member, roster.peers);
  if (excess_count == 0) return identities;
  const std::set<uint64_t> healthy_ids = FetchHealthyIds(roster.peers, is_healthy);
  // During an election, healthy voters fail the probe too, and the order would be arbitrary.
  if (healthy_ids.size() <= roster.peers.size() / 2) {
    return MakeError(absl::StatusCode::kUnavailable, "only {} of etcd's {} voters are healthy", healthy_ids.size(),
                     roster.peers.size());
  }
  const auto has_healthy_id = [&](const metadata::EtcdMember& peer) { return healthy_ids.contains(peer.id); };
  // The cluster file does not say which of several unlisted voters is the predecessor of `member`.
  Peers peers = ListUnlistedVoters(config, roster.peers);
  std::ranges::stable_sort(peers, {}, [&](const metadata::EtcdMember& peer) {
    const auto record = roster.records.find(peer.name);
    return std::pair(has_healthy_id(peer),
                     record == roster.records.end() || record->second.contents.site() != member.site);
  });
  peers.resize(std::min(peers.size(), excess_count));
  peers.insert(peers.end(), identities.begin(), identities.end());
  std::ranges::stable_sort(peers, {}, has_healthy_id);
  return peers;
}

}  // namespace

std::vector<metadata::EtcdMember> ListUnlistedVoters(const ClusterConfig& config, Peers peers) {
  for (const ProcessConfig* member : config.ListProcesses(ProcessKind::kEtcd)) {
    std::erase_if(peers,
                  [member](const auto& peer) { return IsIdentityOf(member->name, GetEtcdPeerUrl(*member), peer); });
  }
  return peers;
}

absl::StatusOr<Peers> ListEtcdVoters(metadata::EtcdClient& etcd) {
  HEXAD_ASSIGN_OR_RETURN(Roster roster, LoadRoster(etcd));
  return std::move(roster.peers);
}

absl::Status AssignEtcdName(metadata::EtcdClient& etcd, const ClusterConfig& config, const ProcessConfig& member,
                            const std::function<bool(const std::string&)>& is_healthy, MemberChangeLock& lock) {
  HEXAD_ASSIGN_OR_RETURN(Roster roster, LoadRoster(etcd));
  const Peers identities = ListIdentities(member, roster.peers);
  // The members that have been assigned a name, and have not started yet, will be voters too.
  const size_t vacant_count =
      std::ranges::count_if(ListVacantNames(roster, config, member),
                            [&](const std::string& name) { return config.FindProcess(name) != nullptr; });
  const size_t voter_count = roster.peers.size() - identities.size() + vacant_count + 1;
  const size_t excess_count = voter_count - std::min(voter_count, config.ListProcesses(ProcessKind::kEtcd).size());
  HEXAD_ASSIGN_OR_RETURN(const Peers removed_peers, PlanRemovals(roster, config, member, excess_count, is_healthy));
  // A member that was replaced while it had no identity has only a record, which would let it join.
  Peers former_members = removed_peers;
  for (const std::string& name : ListVacantNames(roster, config, member)) {
    if (config.FindProcess(name) == nullptr) former_members.push_back({.name = name});
  }
  // The records come first, so that no former host can take the name once its identity is gone.
  HEXAD_RETURN_IF_ERROR(SaveRecords(etcd, member, former_members, roster));
  for (const metadata::EtcdMember& peer : removed_peers) {
    HEXAD_RETURN_IF_ERROR(lock.RenewLock());
    HEXAD_RETURN_IF_ERROR(RemoveVoter(etcd, config, member, peer.id, roster));
  }
  return absl::OkStatus();
}

absl::Status RegisterEtcdAddresses(metadata::EtcdClient& etcd, const ProcessConfig& member, uint64_t member_id) {
  HEXAD_ASSIGN_OR_RETURN(Roster roster, LoadRoster(etcd));
  const auto identity = std::ranges::find(roster.peers, member_id, &metadata::EtcdMember::id);
  if (identity == roster.peers.end()) return absl::NotFoundError("etcd does not list this member's identity");
  HEXAD_RETURN_IF_ERROR(SaveRecords(etcd, member, {}, roster));
  const std::string own_url = GetEtcdPeerUrl(member);
  if (identity->peer_urls == std::vector{own_url}) return absl::OkStatus();
  spdlog::warn("changing the peer address of {} from {} to {}", member.name, fmt::join(identity->peer_urls, ","),
               own_url);
  return etcd.UpdateMember(member_id, own_url, GetTime() + kMemberRequestTimeout);
}

absl::StatusOr<metadata::EtcdMember> ReplaceEtcdIdentity(metadata::EtcdClient& etcd, const ClusterConfig& config,
                                                         const ProcessConfig& member, uint64_t member_id,
                                                         const std::function<void()>& retire_log) {
  // Also before the lock, which a refused member would otherwise take again at each of its restarts.
  HEXAD_RETURN_IF_ERROR(LoadRosterForJoin(etcd, config, member, member_id).status());
  const std::string own_url = GetEtcdPeerUrl(member);
  HEXAD_RETURN_IF_ERROR(AcquireJoinLock(etcd, std::bind_front(&metadata::EtcdClient::ListMembers, &etcd), member.name,
                                        own_url, kMemberRequestTimeout));
  HEXAD_ASSIGN_OR_RETURN(Roster roster, LoadRosterForJoin(etcd, config, member, member_id));
  const Peers identities = ListIdentities(member, roster.peers);
  // The record permits the next attempt, if this one ends between the two identities.
  HEXAD_RETURN_IF_ERROR(SaveRecords(etcd, member, identities, roster));
  retire_log();
  for (const metadata::EtcdMember& peer : identities)
    HEXAD_RETURN_IF_ERROR(RemoveVoter(etcd, config, member, peer.id, roster));
  HEXAD_ASSIGN_OR_RETURN(const auto peers, etcd.AddMember(own_url, GetTime() + kMemberRequestTimeout));
  const auto identity = std::ranges::find(peers, std::vector{own_url}, &metadata::EtcdMember::peer_urls);
  if (identity != peers.end()) return *identity;
  return MakeError(absl::StatusCode::kAborted, "etcd does not list the identity that it has added for {}", own_url);
}

}  // namespace hexad
