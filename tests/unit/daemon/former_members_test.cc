// The start rule among members whose logs are of different etcd clusters.
#include <gtest/gtest.h>

#include "daemon/etcd/start_rule.h"

namespace hexad {
namespace {

using State = pb::EtcdMemberState;
using Action = StartDecision::Action;

constexpr EtcdTopology kTopology{.member_count = 9, .largest_site_member_count = 3};
constexpr uint64_t kFormerClusterId = 1;
constexpr uint64_t kNewClusterId = 2;

// The former members come last, and have the longer logs.
std::vector<State> CreateStates(size_t new_count, uint32_t new_generation, uint32_t former_generation) {
  std::vector<State> states(new_count + 3);
  for (size_t index = 0; index < states.size(); ++index) {
    State& state = states[index];
    const bool is_new = index < new_count;
    state.set_name(std::to_string(index));
    state.set_phase(State::WAITING);
    state.set_cluster_id(is_new ? kNewClusterId : kFormerClusterId);
    state.set_generation(is_new ? new_generation : former_generation);
    state.set_last_entry_term(is_new ? 2 : 100);
  }
  return states;
}

size_t CountAdmittedMembers(const std::vector<State>& states) {
  return std::ranges::count_if(states, [&](const State& own) {
    return !IsSuperseded(kTopology, states, own) &&
           DecideStart(kTopology, SelectComparableStates(kTopology, states, own), own).action == Action::kAdmit;
  });
}

TEST(FormerMembersTest, CountAsLostBesideAMajorityOfAHigherGeneration) {
  std::vector<State> states = CreateStates(6, 0, 0);
  states.front().set_generation(1);
  EXPECT_TRUE(IsSuperseded(kTopology, states, states.back()));
  EXPECT_FALSE(IsSuperseded(kTopology, states, states[1]));
  EXPECT_EQ(CountAdmittedMembers(states), kTopology.GetMajority());
}

TEST(FormerMembersTest, AddNoLogToAReadQuorum) {
  EXPECT_EQ(CountAdmittedMembers(CreateStates(5, 1, 0)), 0);
  EXPECT_EQ(CountAdmittedMembers(CreateStates(6, 0, 0)), 0);
}

TEST(FormerMembersTest, YieldToALeaderOnlyOfAHigherGeneration) {
  for (const uint32_t new_generation : {0, 1, 2}) {
    std::vector<State> states = CreateStates(1, new_generation, 1);
    EXPECT_FALSE(IsSuperseded(kTopology, states, states.back()));
    states.front().set_has_leader(true);
    EXPECT_EQ(IsSuperseded(kTopology, states, states.back()), new_generation == 2);
  }
}

// An etcd that awaits its second rebuild has a lower generation than the former one.
TEST(FormerMembersTest, SupersedeNoEtcdThatAwaitsItsRebuild) {
  const std::vector<State> states = CreateStates(6, 0, 1);
  for (const State& state : states) EXPECT_FALSE(IsSuperseded(kTopology, states, state));
}

}  // namespace
}  // namespace hexad
