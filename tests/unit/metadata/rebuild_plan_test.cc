// A model of one segment's membership changes, of which each node has seen only some.
#include "metadata/rebuild/rebuild_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <set>

#include "protocol/quorum.h"
#include "simulation/random.h"

namespace hexad::metadata {
namespace {

constexpr int kNodesPerSite = 4;

class PartialHistory {
 public:
  explicit PartialHistory(uint64_t seed) : random_(seed) {
    for (const char site : {'a', 'b', 'c'}) {
      for (int index = 0; index < kNodesPerSite; ++index) {
        pb::NodeRecord& node = nodes_.emplace_back();
        node.set_site({site});
        node.set_name(node.site() + std::to_string(index));
        if (index < kMaxVotesPerSite) *membership_.add_voters() = CreateCopy(node);
      }
    }
    for (const pb::NodeRecord& node : nodes_) AnnounceTo(node.name());
    for (int64_t step_count = random_.DrawInteger(0, 9); step_count > 0; --step_count) {
      AdvanceChange();
      const double probability = random_.DrawChoice({0.0, 0.0, 0.2, 1.0});
      for (const pb::NodeRecord& node : nodes_) {
        if (random_.DrawBoolean(probability)) AnnounceTo(node.name());
      }
    }
  }

  // Commits on a smallest write quorum, and then destroys or rolls back disks within the fault model. Returns false if
  // some trusted read quorum of the rebuilt membership lacks the commit, and nothing if there is no such membership.
  std::optional<bool> CheckRebuild() {
    const QuorumRule rule(membership_);
    std::set<uint64_t> holder_ids;
    for (const pb::Copy& copy : DrawQuorum(rule.GetVoters(), &QuorumRule::IsWriteQuorum)) {
      if (!HasCopy(copy)) AnnounceTo(copy.node());
      holder_ids.insert(copy.id());
    }
    std::vector<pb::Copy> members(rule.GetMembers().begin(), rule.GetMembers().end());
    random_.Shuffle(members);
    const int64_t old_count = random_.DrawInteger(0, kMaxSilentFaultCount);
    const int64_t fault_count = random_.DrawInteger(old_count, kMaxFaultCount);
    for (int64_t index = 0; index < fault_count; ++index) {
      holder_ids.erase(members[index].id());
      std::vector<pb::StoredMembership>& views = views_[members[index].node()];
      views.resize(index < old_count ? random_.DrawInteger(1, std::ssize(views)) : 0);
    }

    const absl::StatusOr<RebuildPlan> plan =
        PlanRebuild(nodes_, BuildReports(holder_ids), [this] { return ++last_id_; });
    if (!plan.ok()) return std::nullopt;
    const QuorumRule rebuilt(plan->memberships.at(0));
    const auto select = [&](const auto& predicate) {
      return rebuilt.SelectMembers([&](size_t index) { return predicate(rebuilt.GetMembers()[index]); });
    };
    const MemberSet lost =
        select([&](const pb::Copy& copy) { return copy.incarnation() == 0 || views_[copy.node()].empty(); });
    const MemberSet holders = select([&](const pb::Copy& copy) { return holder_ids.contains(copy.id()); });
    return !rebuilt.IsTrustedReadQuorum({.unverified = rebuilt.GetVoters() & ~holders & ~lost, .lost = lost});
  }

 private:
  pb::Copy CreateCopy(const pb::NodeRecord& node) {
    pb::Copy copy;
    copy.set_id(++last_id_);
    copy.set_node(node.name());
    copy.set_site(node.site());
    copy.set_incarnation(1);
    return copy;
  }

  void AnnounceTo(const std::string& node) {
    pb::StoredMembership& view = views_[node].emplace_back();
    *view.mutable_membership() = membership_;
    view.set_revision(membership_.epoch() + 1);
  }

  bool HasCopy(const pb::Copy& copy) {
    return QuorumRule(views_[copy.node()].back().membership()).FindMember(copy.id()).has_value();
  }

  std::vector<pb::Copy> DrawQuorum(MemberSet members, bool (QuorumRule::*is_quorum)(MemberSet) const) {
    const QuorumRule rule(membership_);
    for (int attempt_count = 0; attempt_count < 30; ++attempt_count) {
      const MemberSet smaller = members & ~GetMemberBit(random_.DrawIndex(rule.GetMembers().size()));
      if ((rule.*is_quorum)(smaller)) members = smaller;
    }
    std::vector<pb::Copy> copies;
    for (; members != 0; members &= members - 1) copies.push_back(rule.GetMembers()[std::countr_zero(members)]);
    return copies;
  }

  // One step of docs/protocol.md, "Membership change", with only the announcements that it requires.
  void AdvanceChange() {
    pb::Membership next = membership_;
    next.set_epoch(next.epoch() + 1);
    if (!next.next_voters().empty()) {
      if (random_.DrawBoolean(0.8)) {
        for (const pb::Copy& witness : DrawQuorum(GetMemberBit(next.voters_size()) - 1, &QuorumRule::IsReadQuorum)) {
          AnnounceTo(witness.node());
        }
        *next.mutable_voters() = next.next_voters();
      }
      next.clear_next_voters();
    } else if (!next.learners().empty()) {
      *next.mutable_next_voters() = next.voters();
      for (const pb::Copy& learner : next.learners()) {
        AnnounceTo(learner.node());
        auto& voters = *next.mutable_next_voters();
        voters.erase(std::ranges::find(voters, learner.site(), &pb::Copy::site));
        *voters.Add() = learner;
      }
      next.clear_learners();
    } else {
      for (const pb::NodeRecord& node : nodes_) {
        if (std::ranges::count(next.voters(), node.name(), &pb::Copy::node) == 0 && random_.DrawBoolean(0.3))
          *next.add_learners() = CreateCopy(node);
      }
    }
    membership_ = std::move(next);
  }

  DiskReports BuildReports(const std::set<uint64_t>& holder_ids) {
    DiskReports reports;
    for (const auto& [name, views] : views_) {
      if (views.empty()) continue;
      pb::DiskReport& report = reports[name];
      report.set_incarnation(1);
      report.set_volume_id(1);
      report.mutable_metadata()->mutable_volume()->set_volume_id(1);
      const QuorumRule rule(views.back().membership());
      const auto copy = std::ranges::find(rule.GetMembers(), name, &pb::Copy::node);
      if (copy == rule.GetMembers().end()) continue;
      *report.mutable_metadata()->add_memberships() = views.back();
      pb::DiskReport::Copy& description = *report.add_copies();
      description.set_copy_id(copy->id());
      description.set_has_records(holder_ids.contains(copy->id()) || random_.DrawBoolean());
    }
    return reports;
  }

  simulation::Random random_;
  uint64_t last_id_ = 0;
  std::vector<pb::NodeRecord> nodes_;
  // As etcd had it.
  pb::Membership membership_;
  // What each node has installed, oldest first. Empty for a destroyed disk.
  std::map<std::string, std::vector<pb::StoredMembership>> views_;
};

TEST(RebuildPlanTest, EveryTrustedReadQuorumHasEveryCommit) {
  for (uint64_t seed = 1; seed <= 8'000; ++seed) {
    ASSERT_EQ(PartialHistory(seed).CheckRebuild(), true) << "seed " << seed;
  }
}

}  // namespace
}  // namespace hexad::metadata
