#include "metadata/rebuild/rebuild_plan.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "metadata/cluster_store.h"
#include "protocol/cuts.h"
#include "protocol/log_segment.h"
#include "protocol/lsn.h"
#include "protocol/quorum.h"
#include "protocol/site_votes.h"
#include "runtime/check.h"
#include "runtime/probe.h"

namespace hexad::metadata {
namespace {

template <typename... Arguments>
absl::Status MakeRefusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(absl::StatusCode::kFailedPrecondition, format, std::forward<Arguments>(arguments)...);
}

class RebuildPlanner {
 public:
  RebuildPlanner(std::vector<pb::NodeRecord> nodes, const DiskReports& reports,
                 absl::FunctionRef<uint64_t()> draw_random, const DiskReports& controller_reports)
      : reports_(reports),
        controller_reports_(controller_reports),
        draw_random_(draw_random),
        plan_{.nodes = std::move(nodes)} {}

  absl::StatusOr<RebuildPlan> Run() {
    HEXAD_RETURN_IF_ERROR(PlanVolume());
    CollectMemberships();
    HEXAD_RETURN_IF_ERROR(PlanNodes());
    HEXAD_RETURN_IF_ERROR(PlanMemberships());
    return std::move(plan_);
  }

 private:
  absl::Status PlanVolume() {
    const pb::DiskReport* previous = nullptr;
    pb::VolumeEpoch volume_epoch;
    for (const auto& [name, report] : reports_) {
      // A node has applied every cut up to its epoch. The old writer may have brought an empty disk there too.
      if (report.volume_epoch().epoch() > volume_epoch.epoch()) volume_epoch = report.volume_epoch();
      if (report.volume_id() == 0) continue;
      if (previous != nullptr && report.volume_id() != previous->volume_id()) {
        return MakeRefusal("the disk of {} belongs to volume {:016x}, and that of {} to volume {:016x}",
                           previous->node(), previous->volume_id(), name, report.volume_id());
      }
      previous = &report;
      plan_.generation = std::max(plan_.generation, report.generation() + 1);
      // Each field is set once, and never changed.
      plan_.volume.MergeFrom(report.metadata().volume());
      if (report.records().volume_id() == report.volume_id() && report.records().revision() > plan_.records.revision())
        plan_.records = report.records();
    }
    if (previous == nullptr) return MakeRefusal("no node that answers has a disk of a volume");
    if (plan_.volume.volume_id() == 0) {
      return MakeRefusal(
          "no node that answers has stored the volume record, which release 0.2.1 and older ones do not");
    }
    for (const auto& [name, report] : controller_reports_) {
      // A controller's disk may be of another history, if the rest of the cluster has been restored from snapshots.
      if (report.volume_id() == plan_.volume.volume_id() && report.volume_epoch().epoch() > volume_epoch.epoch() &&
          HaveSameCuts(report.volume_epoch(), volume_epoch) && !VoidsCommits(report.volume_epoch())) {
        RecordProbe("rebuild.cut_from_controller");
        volume_epoch = report.volume_epoch();
      }
    }
    *plan_.volume.mutable_volume_epoch() = volume_epoch;
    const uint32_t epoch = volume_epoch.epoch() + kRebuildEpochMargin;
    if (epoch >= Lsn::kMaxEpoch) return MakeRefusal("the volume has used all of its epochs");
    plan_.volume.mutable_volume_epoch()->set_epoch(epoch);
    plan_.volume.set_writer_confirms_reads(true);
    return absl::OkStatus();
  }

  // A writer that keeps its epoch through a rollback shares every earlier cut with the abandoned history.
  [[nodiscard]] bool VoidsCommits(const pb::VolumeEpoch& volume_epoch) const {
    return std::ranges::any_of(reports_ | std::views::values, [&](const pb::DiskReport& report) {
      return IsVoidWithoutConsent(volume_epoch, Lsn::FromValue(report.durable_lsn()));
    });
  }

  void CollectMemberships() {
    for (const auto& [name, report] : reports_) {
      for (const pb::StoredMembership& stored : report.metadata().memberships()) {
        const pb::StoredMembership*& newest = stored_memberships_[stored.membership().segment()];
        if (newest == nullptr || stored.revision() > newest->revision()) newest = &stored;
      }
      for (const pb::DiskReport::Copy& copy : report.copies()) copies_[copy.copy_id()] = &copy;
    }
  }

  absl::Status PlanNodes() {
    std::set<std::string> names;
    for (pb::NodeRecord& node : plan_.nodes) {
      names.insert(node.name());
      const auto report = reports_.find(node.name());
      if (report != reports_.end()) node.set_incarnation(report->second.incarnation());
      node.set_is_declared_lost(report == reports_.end() || !report->second.damage().empty());
    }
    for (const auto& [segment, stored] : stored_memberships_) {
      for (const std::string& name : ListMemberNodes(stored->membership())) {
        if (names.contains(name)) continue;
        return MakeRefusal("segment {} has a copy on node {}, which the cluster file lacks. Add its table", segment,
                           name);
      }
    }
    return absl::OkStatus();
  }

  // Null if the disk that held `copy` is lost.
  [[nodiscard]] const pb::DiskReport* FindDisk(const pb::Copy& copy) const {
    const auto report = reports_.find(copy.node());
    const bool is_intact = report != reports_.end() && report->second.damage().empty() &&
                           report->second.incarnation() == copy.incarnation();
    return is_intact ? &report->second : nullptr;
  }

  [[nodiscard]] const pb::DiskReport::Copy* FindCopy(const pb::Copy& copy) const {
    const auto entry = copies_.find(copy.id());
    return entry == copies_.end() || FindDisk(copy) == nullptr ? nullptr : entry->second;
  }

  [[nodiscard]] bool IsLost(const pb::Copy& copy) const {
    return FindDisk(copy) == nullptr || (FindCopy(copy) != nullptr && FindCopy(copy)->is_failed());
  }

  // The writer may have committed under a later membership than any node has stored. So every member that may hold a
  // commit becomes a voter, and the controller removes the surplus by an ordinary change.
  pb::Membership MergeVoters(const pb::Membership& stored) {
    pb::Membership membership;
    membership.set_segment(stored.segment());
    membership.set_epoch(stored.epoch() + 1);
    *membership.mutable_vacated_nodes() = stored.vacated_nodes();
    const QuorumRule rule(stored);
    for (size_t index = 0; index < rule.GetMembers().size(); ++index) {
      const pb::Copy& copy = rule.GetMembers()[index];
      const bool has_records = !IsLost(copy) && FindCopy(copy) != nullptr && FindCopy(copy)->has_records();
      const bool is_voter = std::cmp_less(index, stored.voters_size());
      if (is_voter || has_records) *membership.add_voters() = copy;
    }
    if (membership.voters_size() > stored.voters_size()) RecordProbe("rebuild.merged_voters");

    bool may_have_changed = std::cmp_greater(rule.GetMembers().size(), stored.voters_size());
    for (pb::Copy& voter : *membership.mutable_voters()) {
      if (IsLost(voter) || FindCopy(voter) != nullptr) continue;
      // Its node has not heard of the copy, or has deleted it under a later membership.
      RecordProbe("rebuild.absent_voter");
      voter.set_id(draw_random_());
      may_have_changed = true;
    }
    // A later membership may have had a lost voter that this one lacks, and its commits be on only one copy. With a
    // lost voter, a trusted read quorum needs all others.
    if (may_have_changed && std::ranges::none_of(membership.voters(), std::bind_front(&RebuildPlanner::IsLost, this))) {
      pb::Copy& lost_voter = *membership.add_voters() = stored.voters(0);
      lost_voter.set_id(draw_random_());
      lost_voter.set_incarnation(0);
    }
    return membership;
  }

  // For a segment that etcd had, and that none of its nodes has heard of. It takes the nodes of segment 0.
  pb::Membership CreateEmptySegment(SegmentId segment) {
    RecordProbe("rebuild.empty_segment");
    pb::Membership membership;
    membership.set_segment(segment);
    membership.set_epoch(1);
    std::vector<pb::Copy> voters(plan_.memberships[0].voters().begin(), plan_.memberships[0].voters().end());
    std::ranges::stable_sort(voters, {}, std::bind_front(&RebuildPlanner::IsLost, this));
    for (pb::Copy& voter : voters) {
      if (voter.log_only() ||
          std::ranges::count(membership.voters(), voter.site(), &pb::Copy::site) == kMaxVotesPerSite)
        continue;
      voter.set_id(draw_random_());
      *membership.add_voters() = std::move(voter);
    }
    return membership;
  }

  // True if a disk of `node` that may have held `segment` has not answered. The node may run on another one.
  [[nodiscard]] bool MayHaveLostSegment(const pb::NodeRecord& node, SegmentId segment) const {
    return HasLostDisk(reports_, node.name()) || segment < reports_.at(node.name()).metadata().lost_segment_count();
  }

  [[nodiscard]] bool MayHaveLostWriteQuorum(SegmentId segment) const {
    SiteVotes votes;
    for (const pb::NodeRecord& node : plan_.nodes) {
      if (!node.is_log_node() && MayHaveLostSegment(node, segment)) votes.AddDisk(node.site());
    }
    return votes.IsWriteQuorum();
  }

  [[nodiscard]] uint32_t CountSegments() const {
    uint32_t segment_count = std::max(plan_.volume.stripe_width(), plan_.records.segment_count());
    for (const auto& [name, report] : reports_) {
      segment_count = std::max({segment_count, report.logged_segment_count(), report.metadata().lost_segment_count()});
    }
    for (const auto& [segment, stored] : stored_memberships_) {
      if (segment != kLogSegment) segment_count = std::max(segment_count, segment + 1);
    }
    return segment_count;
  }

  absl::Status PlanMemberships() {
    const uint32_t segment_count = CountSegments();
    for (SegmentId segment = 0; segment < segment_count; ++segment) {
      if (stored_memberships_.contains(segment)) {
        CheckQuorum(plan_.memberships.emplace_back(MergeVoters(stored_memberships_.at(segment)->membership())));
        continue;
      }
      if (segment == 0 || MayHaveLostWriteQuorum(segment)) return MakeUnknownSegmentError(segment);
      plan_.memberships.push_back(CreateEmptySegment(segment));
    }
    const bool uses_log_segment = UsesLogSegment(plan_.volume.volume_epoch());
    if (stored_memberships_.contains(kLogSegment)) {
      plan_.memberships.push_back(MergeVoters(stored_memberships_.at(kLogSegment)->membership()));
      if (uses_log_segment) CheckQuorum(plan_.memberships.back());
    } else if (uses_log_segment) {
      return MakeUnknownSegmentError(kLogSegment);
    }
    if (incomplete_segment_count_ == 0) return absl::OkStatus();
    return MakeRefusal(
        "{} segments have lost a write quorum of their copies, and may lack acknowledged commits. Start these nodes on "
        "their own disks, until no segment lacks four copies: {}",
        incomplete_segment_count_, fmt::join(needed_nodes_, ", "));
  }

  [[nodiscard]] absl::Status MakeUnknownSegmentError(SegmentId segment) const {
    const std::string description = segment == kLogSegment ? "the log segment" : fmt::format("segment {}", segment);
    std::vector<std::string> names;
    for (const pb::NodeRecord& node : plan_.nodes) {
      if (MayHaveLostSegment(node, segment)) names.push_back(node.name());
    }
    return MakeRefusal("no node that answers has a copy of {}. Start these nodes on their own disks: {}", description,
                       fmt::join(names, ", "));
  }

  void CheckQuorum(const pb::Membership& membership) {
    const QuorumRule rule(membership);
    const MemberSet lost = rule.SelectMembers([&](size_t index) { return IsLost(rule.GetMembers()[index]); });
    if (rule.IsTrustedReadQuorum({.unverified = rule.GetVoters() & ~lost, .lost = lost})) return;
    ++incomplete_segment_count_;
    for (const pb::Copy& voter : membership.voters()) {
      if (IsLost(voter)) needed_nodes_.insert(voter.node());
    }
  }

  const DiskReports& reports_;
  const DiskReports& controller_reports_;
  absl::FunctionRef<uint64_t()> draw_random_;
  RebuildPlan plan_;
  // The newest of each segment.
  std::map<SegmentId, const pb::StoredMembership*> stored_memberships_;
  // By id.
  std::map<uint64_t, const pb::DiskReport::Copy*> copies_;
  size_t incomplete_segment_count_ = 0;
  // Those of the incomplete segments' lost copies.
  std::set<std::string> needed_nodes_;
};

}  // namespace

absl::StatusOr<RebuildPlan> PlanRebuild(std::vector<pb::NodeRecord> nodes, const DiskReports& reports,
                                        absl::FunctionRef<uint64_t()> draw_random,
                                        const DiskReports& controller_reports) {
  return RebuildPlanner(std::move(nodes), reports, draw_random, controller_reports).Run();
}

bool HasLostDisk(const DiskReports& reports, const std::string& name) {
  const auto report = reports.find(name);
  return report == reports.end() || !report->second.damage().empty() || report->second.volume_id() == 0;
}

}  // namespace hexad::metadata
