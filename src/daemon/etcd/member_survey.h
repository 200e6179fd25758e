// Requests to the supervisors of etcd's members, which answer also while etcd is down.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "config/cluster_config.h"
#include "daemon/etcd/start_rule.h"
#include "runtime/http.h"

namespace hexad {

// Every founder's log starts with entries of this term, and a first leader has a later one.
inline constexpr uint64_t kFoundingTerm = 1;

// On a member's `port`. The body of a request is an EtcdMemberState, of which only `declared_lost`, `padding` and
// `founding_token` are used. The reply is the member's EtcdMemberState.
inline constexpr std::string_view kMemberStatePath = "/hexad/member_state";

EtcdTopology GetEtcdTopology(const ClusterConfig& config);

// Use it on one loop. `config` must outlive it.
class MemberSurvey {
 public:
  MemberSurvey(Network& network, const ClusterConfig& config);

  // Returns the states of the members that reply within `timeout`, but not of config.own_name. Those that wait first
  // add `lost_names` to their declared_lost. Each request and reply carries `padding_bytes`. Suspends.
  std::vector<pb::EtcdMemberState> FetchStates(Duration timeout, const std::vector<std::string>& lost_names = {},
                                               size_t padding_bytes = 0);
  // The same for any request.
  std::vector<pb::EtcdMemberState> FetchStates(Duration timeout, const pb::EtcdMemberState& body);

 private:
  ProcessList members_;
  std::deque<HttpClient> clients_;
};

// What the members wait for, the command that ends the wait, and its risk. Empty if they wait for nothing but an
// election, or for a majority of ordinary members. The command names a whole site if all of its members are awaited
// and `is_site_down` holds for it.
std::string DescribeMemberWait(const ClusterConfig& config, MemberStates states,
                               const std::function<bool(const std::string&)>& is_site_down = nullptr);

}  // namespace hexad
