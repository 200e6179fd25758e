#include "daemon/etcd/member_identity.h"

#include <algorithm>

#include "daemon/etcd/etcd_process.h"
#include "daemon/etcd/join_lock.h"
#include "daemon/etcd/member_survey.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

constexpr Duration kSurveyTimeout = 1s;
// A member that has just joined is replaying the log.
constexpr Duration kCatchUpTimeout = 5s;

bool IsIdentityOf(const ProcessConfig& member, const metadata::EtcdMember& peer) {
  return peer.name == member.name || std::ranges::count(peer.peer_urls, GetEtcdPeerUrl(member)) > 0;
}

absl::StatusOr<std::vector<metadata::EtcdMember>> ListCurrentMembers(metadata::EtcdClient& etcd) {
  // The list is local to the member that answers, so that member first catches up.
  HEXAD_RETURN_IF_ERROR(etcd.Execute({.reads = {{.key = "/"}}}, GetTime() + kMemberRequestTimeout).status());
  return etcd.ListMembers(GetTime() + kMemberRequestTimeout);
}

// A starting member takes its identity from the first member that answers, which may not have applied the change yet.
// A linearizable read returns only once its member has. One that does not answer here will not be asked either.
void WaitUntilMembersAreCurrent(Environment& environment, const ClusterConfig& config) {
  ProcessList members;
  for (const pb::EtcdMemberState& state : MemberSurvey(environment.GetNetwork(), config).FetchStates(kSurveyTimeout)) {
    if (state.phase() >= pb::EtcdMemberState::ADMITTED) members.push_back(config.FindProcess(state.name()));
  }
  RunConcurrently(members.size(), members.size(), [&](size_t index) {
    metadata::EtcdClient etcd(environment, {.endpoints = {{members[index]->GetAddress(), members[index]->site}}});
    etcd.Execute({.reads = {{.key = "/"}}}, GetTime() + kCatchUpTimeout).IgnoreError();
  });
}

}  // namespace

absl::Status RemoveEtcdIdentity(metadata::EtcdClient& etcd, const ClusterConfig& config, const ProcessConfig& member) {
  HEXAD_ASSIGN_OR_RETURN(auto peers, ListCurrentMembers(etcd));
  const ProcessList members = config.ListProcesses(ProcessKind::kEtcd);
  for (const ProcessConfig* other : members) {
    if (peers.size() < members.size() && other->name != member.name &&
        std::ranges::any_of(peers, std::bind_front(IsIdentityOf, std::cref(member))) &&
        std::ranges::none_of(peers, std::bind_front(IsIdentityOf, std::cref(*other)))) {
      HEXAD_ASSIGN_OR_RETURN(peers, etcd.AddMember(GetEtcdPeerUrl(*other), GetTime() + kMemberRequestTimeout));
    }
  }
  for (const metadata::EtcdMember& peer : peers) {
    if (IsIdentityOf(member, peer))
      HEXAD_RETURN_IF_ERROR(etcd.RemoveMember(peer.id, GetTime() + kMemberRequestTimeout));
  }
  return absl::OkStatus();
}

absl::Status RemoveUnlistedEtcdMembers(metadata::EtcdClient& etcd, const ClusterConfig& config,
                                       const ProcessConfig& member) {
  HEXAD_ASSIGN_OR_RETURN(const auto peers, ListCurrentMembers(etcd));
  const ProcessList members = config.ListProcesses(ProcessKind::kEtcd);
  size_t other_count = peers.size() - std::ranges::count_if(peers, std::bind_front(IsIdentityOf, std::cref(member)));
  for (const metadata::EtcdMember& peer : peers) {
    const auto is_listed = [&peer](const ProcessConfig* listed) { return IsIdentityOf(*listed, peer); };
    if (other_count < members.size() || std::ranges::any_of(members, is_listed)) continue;
    HEXAD_RETURN_IF_ERROR(etcd.RemoveMember(peer.id, GetTime() + kMemberRequestTimeout));
    --other_count;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> ReplaceEtcdIdentity(Environment& environment, metadata::EtcdClient& etcd,
                                                             const ClusterConfig& config, const ProcessConfig& member,
                                                             const std::function<void()>& retire_log) {
  HEXAD_RETURN_IF_ERROR(AcquireJoinLock(etcd, member.name, kMemberRequestTimeout));
  retire_log();
  HEXAD_RETURN_IF_ERROR(RemoveEtcdIdentity(etcd, config, member));
  const std::string own_url = GetEtcdPeerUrl(member);
  HEXAD_ASSIGN_OR_RETURN(const auto peers, etcd.AddMember(own_url, GetTime() + kMemberRequestTimeout));
  std::vector<std::string> entries;
  for (const metadata::EtcdMember& peer : peers) {
    // etcd matches the other members by URL, so any unique name serves for them.
    for (const std::string& url : peer.peer_urls) {
      entries.push_back(fmt::format("{}={}", url == own_url ? member.name : std::to_string(peer.id), url));
    }
  }
  WaitUntilMembersAreCurrent(environment, config);
  return entries;
}

}  // namespace hexad
