// A property of the planner: under any lasting faults, a segment settles after a bounded number of memberships.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>
#include <set>

#include "controller/segment_planner.h"

namespace hexad::controller {
namespace {

// Each behavior lasts for the whole run.
enum class Behavior {
  kHealthy,
  kDraining,
  kLowOnSpace,
  // It answers polls, and its transfers stop half-way.
  kStalled,
  // It is down for 3 s in every 15 s, so it is never in a crash loop.
  kRestarting,
  kDead,
};

constexpr int kRunSeconds = 1200;
constexpr int kFillSeconds = 40;

// One segment, on model nodes that reply once a second.
class ModelCluster {
 public:
  explicit ModelCluster(uint64_t seed) : random_(seed) {
    metadata::VolumeView view{.volume = pb::VolumeRecord(), .volume_revision = 1};
    view.volume->mutable_volume_epoch()->set_epoch(1);
    pb::Membership& membership = view.memberships.emplace_back();
    membership.set_epoch(1);
    const bool is_site_down = random_() % 2 == 0;
    // The segment keeps a read quorum.
    int failure_budget = is_site_down ? 1 : 3;
    for (const std::string site : {"a", "b", "c"}) {
      bool has_restarting_voter = false;
      for (int index = 0, count = 3 + static_cast<int>(random_() % 4); index < count; ++index) {
        const std::string name = site + std::to_string(index);
        Behavior behavior = random_() % 2 == 0 ? Behavior::kHealthy : static_cast<Behavior>(random_() % 6);
        const bool is_voter = index < kCopiesPerSite;
        if (behavior == Behavior::kRestarting && !is_voter) behavior = Behavior::kStalled;
        if (behavior >= Behavior::kRestarting && is_voter && failure_budget-- <= 0) behavior = Behavior::kHealthy;
        // A node that is draining or low keeps a learner only while the voter is down, so it would get one each time.
        if (has_restarting_voter && index == count - 1) behavior = Behavior::kHealthy;
        has_restarting_voter |= behavior == Behavior::kRestarting;
        behaviors_[name] = is_site_down && site == "c" ? Behavior::kDead : behavior;
        pb::NodeRecord& node = view.nodes.emplace_back();
        node.set_name(name);
        node.set_site(site);
        node.set_is_draining(behavior == Behavior::kDraining);
        if (!is_voter) continue;
        pb::Copy& voter = *membership.add_voters();
        voter.set_id(random_());
        voter.set_node(name);
        voter.set_site(site);
        filled_seconds_[voter.id()] = kFillSeconds;
      }
    }
    // They may take the only node that a stalled learner could move to. See docs/known_issues.md.
    if (HasBehavior(Behavior::kStalled)) options_.repair.extra_voters_per_site = 0;
    EXPECT_TRUE(state_.ApplyView(view, now_).ok());
  }

  void Run() {
    for (int second = 0; second < kRunSeconds; ++second, now_ += 1s) {
      for (const auto& [name, behavior] : behaviors_) PollNode(name, behavior, second);
      Placement placement(state_, options_.repair, random_(), now_);
      AwaitedNodes awaited;
      const PlanningContext context{state_, options_, placement, awaited, now_};
      const std::optional<pb::Membership> next = SegmentPlanner(context, state_.GetSegment(0)).PlanNextMembership();
      if (!next) continue;
      ASSERT_TRUE(state_.ApplyView({.memberships = {*next}}, now_).ok());
      ++membership_count;
      for (const pb::Copy& learner : next->learners()) {
        if (!learner.log_only()) full_learner_ids.insert(learner.id());
      }
    }
  }

  [[nodiscard]] bool HasBehavior(Behavior behavior) const {
    return std::ranges::any_of(behaviors_, [&](const auto& entry) { return entry.second == behavior; });
  }

  // Where a site has two healthy nodes, no full voter may stay on one that is dead, draining or low on space.
  void ExpectHealthyVoters() const {
    for (const pb::Copy& voter : state_.GetSegment(0).membership.voters()) {
      const auto healthy_count = std::ranges::count_if(behaviors_, [&](const auto& entry) {
        return entry.first.starts_with(voter.site()) && entry.second == Behavior::kHealthy;
      });
      const Behavior behavior = behaviors_.at(voter.node());
      if (voter.log_only() || healthy_count < kCopiesPerSite || !HasWriteQuorum()) continue;
      EXPECT_TRUE(behavior == Behavior::kHealthy || behavior == Behavior::kStalled || behavior == Behavior::kRestarting)
          << voter.node();
    }
  }

  // One digit for each node: its Behavior.
  [[nodiscard]] std::string DescribeCluster() const {
    std::string text;
    for (const auto& [name, behavior] : behaviors_) text += fmt::format("{}={} ", name, static_cast<int>(behavior));
    return text + state_.GetSegment(0).membership.ShortDebugString();
  }

  int membership_count = 0;
  std::set<uint64_t> full_learner_ids;

 private:
  // Without one, only a repair can finish.
  [[nodiscard]] bool HasWriteQuorum() const {
    return std::ranges::count_if(state_.GetSegment(0).membership.voters(),
                                 [&](const pb::Copy& voter) {
                                   return !voter.log_only() && behaviors_.at(voter.node()) != Behavior::kDead;
                                 }) >= kWriteQuorumSize ||
           full_learner_ids.empty();
  }

  void PollNode(const std::string& name, Behavior behavior, int second) {
    if (behavior == Behavior::kDead || (behavior == Behavior::kRestarting && second % 15 >= 12)) {
      return state_.RecordFailure(name, Liveness::kRefusing, now_);
    }
    pb::NodeStatus status;
    status.set_epoch(1);
    if (behavior == Behavior::kLowOnSpace) status.set_space_level(pb::SPACE_LOW);
    const Segment& segment = state_.GetSegment(0);
    for (const pb::Copy& member : segment.rule.GetMembers()) {
      if (member.node() != name) continue;
      pb::CopyStatus& copy = *status.add_copies();
      copy.set_copy_id(member.id());
      copy.set_membership_epoch(segment.membership.epoch());
      int& filled_seconds = filled_seconds_[member.id()];
      if (behavior != Behavior::kStalled || filled_seconds < kFillSeconds / 2) ++filled_seconds;
      if (member.log_only() || filled_seconds >= kFillSeconds) {
        copy.set_state(pb::COPY_READY);
        copy.set_scl(100);
      } else {
        status.add_transfers()->set_copied_bytes(filled_seconds);
      }
    }
    state_.RecordReply(name, status, now_, now_);
  }

  std::mt19937_64 random_;
  ControllerOptions options_;
  ClusterState state_;
  TimePoint now_;
  std::map<std::string, Behavior> behaviors_;
  // By copy id.
  std::map<uint64_t, int> filled_seconds_;
};

TEST(ConvergenceTest, LastingFaultsNeedBoundedNumberOfMemberships) {
  spdlog::set_level(spdlog::level::off);
  int replacement_count = 0;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    ModelCluster cluster(seed);
    cluster.Run();
    SCOPED_TRACE(testing::Message() << "seed " << seed << ": " << cluster.DescribeCluster());
    cluster.ExpectHealthyVoters();
    replacement_count += std::ssize(cluster.full_learner_ids);
    // Where every spare node stalls, the attempts continue, at intervals that double.
    EXPECT_LE(cluster.full_learner_ids.size(), cluster.HasBehavior(Behavior::kStalled) ? 40 : 8);
    // A restarting node may also lose and regain a log-only copy each time.
    if (!cluster.HasBehavior(Behavior::kRestarting)) {
      EXPECT_LE(cluster.membership_count, 3 * std::ssize(cluster.full_learner_ids) + 12);
    }
  }
  EXPECT_GT(replacement_count, 200);
}

}  // namespace
}  // namespace hexad::controller
