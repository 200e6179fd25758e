// Explores every order of starts, crashes and faults around DecideStart, with one entry that was committed before them.
// A leader that lacks the entry needs a majority of voters that lack it, so there must never be one.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "absl/container/flat_hash_set.h"
#include "daemon/etcd/start_rule.h"

namespace hexad {
namespace {

using State = pb::EtcdMemberState;
using Action = StartDecision::Action;
using Rule = std::function<StartDecision(const EtcdTopology&, MemberStates, const State&)>;

constexpr size_t kMaxMemberCount = 9;
constexpr size_t kMaxSilentMemberCount = 3;
// Members that hold the entry have seen its term. The others have forgotten it, or never saw it.
constexpr uint64_t kEntryTerm = 7;

// A kChosen member votes, and the others still see its earlier reply as a waiting member.
enum Phase : uint8_t { kVerified, kWaiting, kChosen, kAdmitted, kEmpty, kDeclaredLost };

struct Member {
  [[nodiscard]] bool IsVoting() const { return phase == kVerified || phase == kChosen || phase == kAdmitted; }
  [[nodiscard]] bool IsLost() const { return phase >= kEmpty; }

  Phase phase : 3 = kEmpty;
  bool has_entry : 1 = false;
};

struct World {
  [[nodiscard]] uint64_t ComputeKey() const {
    uint64_t key = rollback_count * 16 + remaining_event_count;
    for (const Member& member : members) key = key << 4 | member.phase << 1 | uint64_t{member.has_entry};
    return key;
  }

  std::array<Member, kMaxMemberCount> members;
  uint8_t rollback_count = 0;
  // Reboots, rollbacks and wipes that may still happen while the members decide.
  uint8_t remaining_event_count = 0;
};

class Model {
 public:
  Model(EtcdTopology topology, Rule rule) : topology_(topology), rule_(std::move(rule)) {
    for (size_t index = 0; index < topology.member_count; ++index) names_.push_back(std::to_string(index));
  }

  // Returns the first violation, or an empty string.
  std::string Explore(uint8_t event_count) {
    AddInitialWorlds({.remaining_event_count = event_count}, 0, 0);
    while (!pending_.empty() && violation_.empty()) {
      const World world = pending_.back();
      pending_.pop_back();
      VisitWorld(world);
    }
    return violation_;
  }

  [[nodiscard]] size_t GetAdmissionCount() const { return admission_count_; }

 private:
  size_t CountMembers(const World& world, const std::function<bool(Member)>& predicate) const {
    return std::count_if(world.members.begin(), world.members.begin() + topology_.member_count, predicate);
  }

  // Adds the world if it is within the fault model: fewer faults than a majority needs to lose, and at most a site of
  // them silent.
  void AddWorld(const World& world) {
    const size_t fault_count = world.rollback_count + CountMembers(world, &Member::IsLost);
    if (world.rollback_count > topology_.largest_site_member_count ||
        fault_count + topology_.GetMajority() > topology_.member_count) {
      return;
    }
    if (visited_.insert(world.ComputeKey()).second) pending_.push_back(world);
  }

  // Names only break ties between equal logs, so it suffices to choose how many members there are of each class.
  void AddInitialWorlds(World world, size_t index, size_t first_class) {
    constexpr std::array<Member, 6> kClasses = {
        {{kVerified, true}, {kWaiting, true}, {kVerified, false}, {kWaiting, false}, {kEmpty}, {kDeclaredLost}}};
    if (index < topology_.member_count) {
      for (size_t member_class = first_class; member_class < kClasses.size(); ++member_class) {
        world.members[index] = kClasses[member_class];
        AddInitialWorlds(world, index + 1, member_class);
      }
      return;
    }
    // A majority stored the entry. Those of them that neither hold it nor are lost were rolled back, and rebooted.
    const size_t accounted_count =
        CountMembers(world, [](Member member) { return member.has_entry || member.IsLost(); });
    world.rollback_count = topology_.GetMajority() - std::min(topology_.GetMajority(), accounted_count);
    if (world.rollback_count <=
        CountMembers(world, [](Member member) { return member.phase == kWaiting && !member.has_entry; })) {
      AddWorld(world);
    }
  }

  void VisitWorld(const World& world) {
    const size_t majority = topology_.GetMajority();
    if (CountMembers(world, [](Member member) { return member.IsVoting() && !member.has_entry; }) >= majority) {
      return ReportViolation("a majority votes without the entry", world);
    }
    const bool has_admission = AddAdmissions(world);
    if (!has_admission && CountMembers(world, &Member::IsVoting) < majority) {
      return ReportViolation("every member that is not lost replies, and no majority starts", world);
    }
    for (size_t index = 0; index < topology_.member_count; ++index) {
      const Member member = world.members[index];
      const auto add_step = [&](Member next_member, uint8_t event_count) {
        if (event_count > world.remaining_event_count) return;
        World next = world;
        next.members[index] = next_member;
        next.remaining_event_count -= event_count;
        next.rollback_count += member.has_entry && !next_member.has_entry && !next_member.IsLost() ? 1 : 0;
        AddWorld(next);
      };
      if (member.phase == kChosen) add_step({kAdmitted, member.has_entry}, 0);
      // An admission ends with its supervisor, and a marker only with the boot.
      if (member.IsVoting()) add_step({kWaiting, member.has_entry}, member.phase == kVerified ? 1 : 0);
      if (member.has_entry) add_step({kWaiting, false}, 1);
      if (!member.IsLost()) add_step({kEmpty}, 1);
    }
  }

  // Lets each waiting member decide, on the replies of every set of members. Returns true if one is admitted.
  bool AddAdmissions(const World& world) {
    bool has_admission = false;
    for (uint32_t silent_set = 0; silent_set < 1U << topology_.member_count; ++silent_set) {
      if (std::cmp_greater(std::popcount(silent_set), kMaxSilentMemberCount)) continue;
      const MemberStates states = CollectReplies(world, silent_set);
      for (const State& own : states) {
        const size_t index = own.name()[0] - '0';
        if (world.members[index].phase != kWaiting) continue;
        const StartDecision decision = rule_(topology_, states, own);
        if (decision.action != Action::kAdmit) continue;
        if (decision.term <= kEntryTerm) ReportViolation("a member may vote again in a term that it forgot", world);
        has_admission = true;
        ++admission_count_;
        World next = world;
        next.members[index].phase = kChosen;
        AddWorld(next);
      }
    }
    return has_admission;
  }

  MemberStates CollectReplies(const World& world, uint32_t silent_set) {
    constexpr std::array kReportedPhases = {State::VERIFIED, State::WAITING, State::WAITING, State::ADMITTED,
                                            State::LOST};
    size_t reply_count = 0;
    for (size_t index = 0; index < topology_.member_count; ++index) {
      const Member member = world.members[index];
      if ((silent_set >> index & 1) != 0 || member.phase == kDeclaredLost) continue;
      State& reply = replies_[reply_count++];
      reply.set_name(names_[index]);
      reply.set_phase(kReportedPhases[member.phase]);
      reply.set_term(member.has_entry ? kEntryTerm : 1);
      reply.set_last_entry_term(reply.term());
      // The old log is the longer one.
      reply.set_last_entry_index(member.has_entry ? 10 : 20);
    }
    replies_[0].clear_declared_lost();
    for (size_t index = 0; index < topology_.member_count; ++index) {
      if (world.members[index].phase == kDeclaredLost) replies_[0].add_declared_lost(names_[index]);
    }
    return std::span(replies_).first(reply_count);
  }

  void ReportViolation(std::string_view description, const World& world) {
    constexpr std::array kNames = {"verified", "waiting", "chosen", "admitted", "empty", "declared"};
    violation_ = fmt::format("{}:", description);
    for (const Member member : std::span(world.members).first(topology_.member_count)) {
      violation_ += fmt::format(" {}{}", kNames[member.phase], member.has_entry ? "+entry" : "");
    }
  }

  const EtcdTopology topology_;
  const Rule rule_;
  std::vector<std::string> names_;
  std::array<State, kMaxMemberCount> replies_;
  absl::flat_hash_set<uint64_t> visited_;
  std::vector<World> pending_;
  size_t admission_count_ = 0;
  std::string violation_;
};

struct Scenario {
  size_t member_count;
  uint8_t event_count;
};

class StartRuleModelTest : public testing::TestWithParam<Scenario> {};

TEST_P(StartRuleModelTest, KeepsCommittedEntryAndStartsMajority) {
  const size_t member_count = GetParam().member_count;
  Model model({member_count, (member_count + 2) / 3}, DecideStart);
  EXPECT_EQ(model.Explore(GetParam().event_count), "");
  EXPECT_GT(model.GetAdmissionCount(), 0);
}

INSTANTIATE_TEST_SUITE_P(MemberCounts, StartRuleModelTest,
                         testing::Values(Scenario{1, 4}, Scenario{2, 4}, Scenario{3, 6}, Scenario{4, 6}, Scenario{5, 6},
                                         Scenario{6, 2}, Scenario{7, 1}, Scenario{8, 0}, Scenario{9, 0}),
                         [](const auto& info) { return std::to_string(info.param.member_count); });

std::string ExploreNineMembers(const Rule& rule) { return Model({9, 3}, rule).Explore(0); }

TEST(PlantedStartRuleTest, SevenOfNineIsCaught) {
  const auto rule = [](const EtcdTopology&, MemberStates states, const State& own) {
    const StartDecision decision = DecideStart({9, 2}, states, own);
    return StartDecision{decision.action, UINT64_MAX};
  };
  EXPECT_TRUE(ExploreNineMembers(rule).starts_with("a majority votes without the entry"));
}

// The five newest logs start, beside any verified members with older ones.
TEST(PlantedStartRuleTest, IgnoringVotersWithOldLogsIsCaught) {
  const auto rule = [](const EtcdTopology& topology, MemberStates states, const State& own) {
    std::vector<State> changed_states(states.begin(), states.end());
    for (State& state : changed_states) {
      if (state.phase() == State::VERIFIED) state.set_phase(State::WAITING);
    }
    return DecideStart(topology, changed_states, own);
  };
  EXPECT_TRUE(ExploreNineMembers(rule).starts_with("a majority votes without the entry"));
}

TEST(PlantedStartRuleTest, KeepingOwnTermIsCaught) {
  const auto rule = [](const EtcdTopology& topology, MemberStates states, const State& own) {
    return StartDecision{DecideStart(topology, states, own).action, own.term() + 1};
  };
  EXPECT_TRUE(ExploreNineMembers(rule).starts_with("a member may vote again"));
}

std::vector<State> CreateStates(const std::vector<State::Phase>& phases) {
  std::vector<State> states(phases.size());
  for (size_t index = 0; index < states.size(); ++index) {
    states[index].set_name(std::to_string(index));
    states[index].set_phase(phases[index]);
    states[index].set_run_id(100 + index);
  }
  return states;
}

TEST(StartRuleTest, KeepsIdentityOnlyIfItWaitedBeforeTheLeadersTerm) {
  std::vector<State> states = CreateStates({State::WAITING, State::ADMITTED, State::VERIFIED});
  const auto decide = [&states] { return DecideStart({3, 1}, states, states[0]); };
  states[2].set_has_leader(true);
  EXPECT_EQ(decide().action, Action::kRejoin);

  states[1].add_waiting_run_ids(states[0].run_id());
  states[1].set_admission_term(50);
  EXPECT_EQ(decide().action, Action::kAwaitResume) << "nothing is known to have committed in the raised term";
  states[1].set_phase(State::VERIFIED);
  EXPECT_EQ(decide().action, Action::kResume);
  EXPECT_EQ(decide().term, 50);

  states[0].set_run_id(1);
  EXPECT_EQ(decide().action, Action::kRejoin) << "it may have voted in the raised term before this run";
}

TEST(StartRuleTest, MajorityStartsBesideOneVoterThatRepliesButHasStalled) {
  for (size_t voter_count = 0; voter_count <= 5; ++voter_count) {
    std::vector phases(9, State::WAITING);
    std::fill_n(phases.begin(), voter_count, State::VERIFIED);
    const std::vector<State> states = CreateStates(phases);
    const size_t admitted_count = std::ranges::count_if(std::span(states).subspan(voter_count), [&](const State& own) {
      return DecideStart({9, 3}, states, own).action == Action::kAdmit;
    });
    EXPECT_EQ(voter_count + admitted_count, 6);
  }
}

// A power loss has interrupted the first member's rejoin, after it had retired its log.
TEST(StartRuleTest, InterruptedRejoinNeedsAllOtherLogs) {
  for (const size_t running_count : {8, 9}) {
    std::vector phases(running_count, State::WAITING);
    phases.front() = State::LOST;
    const std::vector<State> states = CreateStates(phases);
    EXPECT_EQ(DecideStart({9, 3}, states, states.back()).action, running_count == 9 ? Action::kAdmit : Action::kWait);
  }
}

TEST(StartRuleTest, MemberThatRepliesIsNotLost) {
  std::vector<State> states = CreateStates(std::vector(6, State::WAITING));
  for (const char* name : {"0", "1", "6"}) states[2].add_declared_lost(name);
  EXPECT_EQ(CountSurvey({9, 3}, states).lost_count, 1);
  EXPECT_FALSE(CountSurvey({9, 3}, states).IsReadQuorum());
  for (const char* name : {"6", "7", "8"}) states[3].add_declared_lost(name);
  EXPECT_TRUE(CountSurvey({9, 3}, states).IsReadQuorum());
}

}  // namespace
}  // namespace hexad
