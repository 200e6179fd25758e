#include "daemon/etcd/member_survey.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "runtime/fiber.h"

namespace hexad {
namespace {

using State = pb::EtcdMemberState;

// Those that neither replied nor were declared lost.
ProcessList ListAwaitedMembers(const ClusterConfig& config, MemberStates states) {
  ProcessList members = config.ListProcesses(ProcessKind::kEtcd);
  std::erase_if(members, [states](const ProcessConfig* member) {
    return std::ranges::any_of(states, [member](const State& state) {
      return state.name() == member->name || std::ranges::count(state.declared_lost(), member->name) > 0;
    });
  });
  return members;
}

// The arguments of `hexad node declare-lost` for `members`.
std::vector<std::string> ListTargets(const ClusterConfig& config, const ProcessList& members,
                                     const std::function<bool(const std::string&)>& is_site_down) {
  std::vector<std::string> targets;
  for (const std::string& site : config.ListSites()) {
    std::vector<std::string> names;
    for (const ProcessConfig* member : members) {
      if (member->site == site) names.push_back(member->name);
    }
    const auto site_member_count =
        std::ranges::count(config.ListProcesses(ProcessKind::kEtcd), site, &ProcessConfig::site);
    if (!names.empty() && std::ssize(names) == site_member_count && is_site_down && is_site_down(site)) {
      names = {"site-" + site};
    }
    targets.insert(targets.end(), names.begin(), names.end());
  }
  return targets;
}

}  // namespace

EtcdTopology GetEtcdTopology(const ClusterConfig& config) {
  const ProcessList members = config.ListProcesses(ProcessKind::kEtcd);
  EtcdTopology topology{.member_count = members.size()};
  for (const ProcessConfig* member : members) {
    topology.largest_site_member_count = std::max<size_t>(
        topology.largest_site_member_count, std::ranges::count(members, member->site, &ProcessConfig::site));
  }
  return topology;
}

MemberSurvey::MemberSurvey(Network& network, const ClusterConfig& config) {
  for (const ProcessConfig* member : config.ListProcesses(ProcessKind::kEtcd)) {
    if (member->name == config.own_name) continue;
    members_.push_back(member);
    clients_.emplace_back(network, member->GetAddress(), HttpClientOptions{.server_kind = HolderKind::kEtcd});
  }
}

std::vector<State> MemberSurvey::FetchStates(Duration timeout, const std::vector<std::string>& lost_names,
                                             size_t padding_bytes) {
  State body;
  body.mutable_declared_lost()->Assign(lost_names.begin(), lost_names.end());
  body.mutable_padding()->resize(padding_bytes);
  return FetchStates(timeout, body);
}

std::vector<State> MemberSurvey::FetchStates(Duration timeout, const State& body) {
  const HttpRequest request{"POST", std::string(kMemberStatePath), "application/x-protobuf", body.SerializeAsString()};
  std::vector<State> states;
  RunConcurrently(members_.size(), members_.size(), [&](size_t index) {
    const absl::StatusOr<HttpResponse> response = clients_[index].SendRequest(request, GetTime() + timeout);
    if (State state; response.ok() && response->status_code == 200 && state.ParseFromString(response->body) &&
                     state.name() == members_[index]->name) {
      states.push_back(std::move(state));
    }
  });
  return states;
}

std::string DescribeMemberWait(const ClusterConfig& config, MemberStates states,
                               const std::function<bool(const std::string&)>& is_site_down) {
  const EtcdTopology topology = GetEtcdTopology(config);
  const SurveyCounts counts = CountSurvey(topology, states);
  if (std::ranges::any_of(states, &State::has_leader) || counts.IsReadQuorum()) return "";
  const bool is_any_waiting = std::ranges::count(states, State::WAITING, &State::phase) > 0;
  // The members of a new cluster are LOST too, until they found it.
  const bool is_founded = is_any_waiting || std::ranges::any_of(states, [](const State& state) {
                            return state.last_entry_term() > kFoundingTerm;
                          });
  if (is_founded && counts.lost_count + topology.GetMajority() > topology.member_count) {
    return fmt::format(
        "{} of {} etcd members have lost their data, and the others are no majority. Put their disks back, or run "
        "`hexad metadata rebuild`",
        counts.lost_count, topology.member_count);
  }
  if (!is_any_waiting) return "";
  std::vector<std::string> names;
  const ProcessList awaited_members = ListAwaitedMembers(config, states);
  for (const ProcessConfig* member : awaited_members) names.push_back(member->name);
  const std::string reason = fmt::format(
      "etcd waits for {} more of the members {}, because those that restarted cannot prove that their disks are "
      "current",
      counts.required_log_count - counts.log_count, fmt::join(names, ", "));
  if (counts.log_count < topology.GetMajority()) return reason + ". Start them: the others are no majority";
  return fmt::format(
      "{}. Start them, or run `hexad node declare-lost {}`, which can lose acknowledged commits if a remaining disk "
      "was restored from a snapshot or ignored fsync",
      reason, fmt::join(ListTargets(config, awaited_members, is_site_down), " "));
}

}  // namespace hexad
