#include "daemon/etcd/start_rule.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace hexad {
namespace {

using State = pb::EtcdMemberState;
using Action = StartDecision::Action;

// Raft's order of logs, made total.
auto GetRank(const State& state) {
  return std::tuple(state.last_entry_term(), state.last_entry_index(), std::string_view(state.name()));
}

// A member that already votes takes a slot whatever its log is, or a majority of old logs could form around it.
// The rule is safe for any replies that are a read quorum, so each reply beyond one may be ignored. That adds a slot,
// without which a voter whose etcd has stalled would block the start, although a stopped one does not.
bool HasVotingSlot(const EtcdTopology& topology, MemberStates states, const SurveyCounts& counts, const State& own) {
  const size_t taken_count = std::ranges::count_if(states, [&own](const State& other) {
    return other.phase() == State::WAITING ? GetRank(other) > GetRank(own) : other.phase() != State::LOST;
  });
  return taken_count < topology.GetMajority() + counts.log_count - counts.required_log_count;
}

StartDecision DecideWithLeader(MemberStates states, const State& own) {
  StartDecision decision{Action::kRejoin};
  for (const State& other : states) {
    if (own.phase() == State::LOST || std::ranges::count(other.waiting_run_ids(), own.run_id()) == 0) continue;
    if (other.phase() == State::VERIFIED) return {Action::kResume, other.admission_term()};
    decision = {Action::kAwaitResume};
  }
  return decision;
}

// A member may have stopped before it read its cluster's generation.
uint32_t GetClusterGeneration(MemberStates states, const State& member) {
  uint32_t generation = member.generation();
  for (const State& other : states) {
    if (other.cluster_id() == member.cluster_id()) generation = std::max(generation, other.generation());
  }
  return generation;
}

}  // namespace

bool IsSuperseded(const EtcdTopology& topology, MemberStates states, const State& member) {
  if (member.cluster_id() == 0 || member.has_leader()) return false;
  const uint32_t generation = GetClusterGeneration(states, member);
  return std::ranges::any_of(states, [&](const State& other) {
    const size_t log_count = std::ranges::count(states, other.cluster_id(), &State::cluster_id);
    return other.cluster_id() != member.cluster_id() && GetClusterGeneration(states, other) > generation &&
           (other.has_leader() || log_count >= topology.GetMajority());
  });
}

std::vector<State> SelectComparableStates(const EtcdTopology& topology, MemberStates states, const State& own) {
  std::vector<State> result;
  for (const State& state : states) {
    if (IsSuperseded(topology, states, state)) {
      result.emplace_back(state).set_phase(State::LOST);
    } else if (own.phase() == State::LOST || state.phase() == State::LOST || state.has_leader() ||
               state.cluster_id() == 0 || state.cluster_id() == own.cluster_id()) {
      result.push_back(state);
    }
  }
  return result;
}

SurveyCounts CountSurvey(const EtcdTopology& topology, MemberStates states) {
  std::set<std::string_view> declared_lost;
  for (const State& state : states) declared_lost.insert(state.declared_lost().begin(), state.declared_lost().end());
  for (const State& state : states) declared_lost.erase(state.name());
  const size_t empty_count = std::ranges::count(states, State::LOST, &State::phase);

  SurveyCounts counts{.log_count = states.size() - empty_count, .lost_count = empty_count + declared_lost.size()};
  const size_t max_fault_count = topology.member_count - topology.GetMajority();
  const size_t max_old_log_count =
      std::min(topology.largest_site_member_count, max_fault_count - std::min(max_fault_count, counts.lost_count));
  counts.required_log_count = topology.GetMajority() + max_old_log_count;
  return counts;
}

StartDecision DecideStart(const EtcdTopology& topology, MemberStates states, const State& own) {
  if (std::ranges::any_of(states, &State::has_leader)) return DecideWithLeader(states, own);
  const SurveyCounts counts = CountSurvey(topology, states);
  if (own.phase() == State::LOST || !counts.IsReadQuorum() || !HasVotingSlot(topology, states, counts, own)) {
    return {Action::kWait};
  }
  return {Action::kAdmit, std::ranges::max_element(states, {}, &State::term)->term() + kAdmissionTermMargin};
}

}  // namespace hexad
