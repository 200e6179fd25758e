// What one controller knows: etcd's records, and its own observations of the storage nodes. No I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/delivery_history.h"
#include "controller/failure_history.h"
#include "controller/fill_progress.h"
#include "controller/lag_tracker.h"
#include "metadata/cluster_store.h"
#include "metadata/lost_copies.h"
#include "protocol/log_segment.h"
#include "protocol/page.h"
#include "protocol/quorum.h"
#include "protocol/record_count.h"
#include "protocol/server.pb.h"
#include "protocol/storage.pb.h"

namespace hexad::controller {

inline constexpr size_t kSiteCount = 3;
inline constexpr int kCopiesPerSite = 2;
inline constexpr int kCopiesPerSegment = kSiteCount * kCopiesPerSite;
inline constexpr int kLogVotersPerSite = 3;
inline constexpr int kLogVoterCount = kSiteCount * kLogVotersPerSite;

enum class Liveness { kUnknown, kUp, kSilent, kRefusing };

// The liveness of a node whose poll has ended with `status`.
inline Liveness ClassifyFailure(const absl::Status& status) {
  return absl::IsDeadlineExceeded(status) ? Liveness::kSilent : Liveness::kRefusing;
}

struct Node {
  // The first report of a transfer that is still running.
  struct TransferStart {
    TimePoint time;
    uint64_t copied_bytes = 0;
  };

  [[nodiscard]] bool IsUp() const { return liveness == Liveness::kUp; }
  // Up, and on a disk that is not lost.
  [[nodiscard]] bool IsServing() const { return IsUp() && !metadata::IsDiskLost(status.incarnation(), record); }
  [[nodiscard]] bool IsLowOnSpace() const { return IsServing() && status.space_level() != pb::SPACE_SUFFICIENT; }
  // Its copies should move to other nodes, although it answers at times or always. It still counts in every quorum.
  [[nodiscard]] bool IsImpaired() const { return IsLowOnSpace() || failures.IsCrashLoop(); }
  // It answers polls, but is replaced like a silent node. It still counts in every quorum.
  [[nodiscard]] bool HasDeliveryFault() const { return deliveries.HasFault() && IsUp(); }
  // It is exhausted, and fetches no chunks from its peers either, so its SCLs cannot rise.
  [[nodiscard]] bool LacksFetchSpace() const;
  // See NodeStatus.learner_space_bytes. Nothing if its file system reports no size.
  [[nodiscard]] std::optional<int64_t> GetLearnerSpaceBytes() const;
  // GetLearnerSpaceBytes, but counted from the reserve itself.
  [[nodiscard]] std::optional<int64_t> GetSpaceAboveReserveBytes() const;
  // It is low, or its learners would have to make it so.
  [[nodiscard]] bool LacksLearnerSpace() const {
    return IsLowOnSpace() || (IsServing() && GetLearnerSpaceBytes().value_or(1) <= 0);
  }
  // What must remain of GetLearnerSpaceBytes after a new learner has filled. It grows each time that the node loses
  // learners for lack of space, so that a wrong size estimate causes no loop.
  [[nodiscard]] uint64_t GetLearnerMarginBytes(TimePoint now) const;
  [[nodiscard]] const pb::CopyStatus* FindCopy(SegmentId segment, uint64_t copy_id) const;

  pb::NodeRecord record;
  // At least the revision of the last change to the node's memberships or to its peers' addresses.
  metadata::Revision membership_revision = 0;
  // Those whose membership names the node.
  std::set<SegmentId> segments;

  Liveness liveness = Liveness::kUnknown;
  // When it last went up or down. A change between silent and refusing does not count.
  TimePoint liveness_since;
  // Since it last stayed up for `replacement_delay` with no copy lagging, or its whole site was down.
  FailureHistory failures;
  // Since its process started.
  DeliveryHistory deliveries;
  // It has not replied since its whole site was down, or since this controller started.
  bool is_awaited_with_site = true;
  // Its latest reply, with the copies in segment order.
  pb::NodeStatus status;
  TimePoint status_request_time = TimePoint::min();
  std::map<SegmentId, TransferStart> transfer_starts;
  FillProgress fill_progress;
  // Its full learners that were placed with a space check. Only the loss of these shows a wrong size estimate.
  std::set<uint64_t> space_checked_learner_ids;
  // How often it has recently lost such learners for lack of space, and when it last did.
  int space_failure_count = 0;
  TimePoint space_failure_time;
};

struct Site {
  // At least one of its data nodes is up.
  bool is_up = false;
  TimePoint liveness_since;
  // When a node with `is_awaited_with_site` last replied.
  TimePoint last_arrival_time;
  // When one of its nodes last went down.
  TimePoint last_failure_time;
};

// What the controller has learned about a membership's change. It holds for one membership epoch and one volume
// epoch, and a successor can learn it again, so none of it is stored.
struct ChangeProgress {
  // What a copy must reach to have caught up, and when that was sampled.
  std::optional<Lsn> catch_up_lsn;
  TimePoint catch_up_sample_time;
  // Step 3's result.
  std::optional<Lsn> target_lsn;
  // At or above the start point of every joining log-only copy.
  std::optional<Lsn> join_lsn;
};

struct Segment {
  Segment(pb::Membership new_membership, TimePoint now);

  [[nodiscard]] bool IsLogSegment() const { return membership.segment() == kLogSegment; }
  // The copies that keep each record for as long as a recovery may need it: the full ones, or all of the log segment.
  [[nodiscard]] MemberSet GetRetainingCopies() const { return IsLogSegment() ? ~MemberSet{0} : rule.GetFullCopies(); }
  [[nodiscard]] bool IsJoint() const { return !membership.next_voters().empty(); }
  [[nodiscard]] bool IsChanging() const {
    return IsJoint() || !membership.learners().empty() || !membership.retiring_copy_ids().empty();
  }

  pb::Membership membership;
  QuorumRule rule;
  MemberSet voters = 0;
  MemberSet next_voters = 0;
  MemberSet learners = 0;
  // When this controller first saw the membership.
  TimePoint membership_since;
  // By id: when this controller first saw each learner.
  std::map<uint64_t, TimePoint> learner_start_times;
  ChangeProgress progress;
  // For its log-only copies, from replies in the current volume epoch.
  std::optional<ChainPoint> log_only_base;
};

// Used on the controller's loop only. References to nodes stay valid; those to segments, until a segment is added.
class ClusterState {
 public:
  ClusterState() = default;
  explicit ClusterState(const RepairOptions& options) : options_(options) {}

  // `view` is the result of ReadVolume(GetRevision()).
  absl::Status ApplyView(const metadata::VolumeView& view, TimePoint now);
  // Applies this controller's own update, which etcd committed at `revision`.
  void ApplyUpdate(const metadata::ControllerUpdate& update, metadata::Revision revision, TimePoint now);

  // Ignores `status` if the reply to a later request has arrived already. A reply from another node counts as a
  // refused connection.
  void RecordReply(const std::string& node, pb::NodeStatus status, TimePoint request_time, TimePoint now);
  void RecordFailure(const std::string& node, Liveness liveness, TimePoint now);
  // Updates Node::deliveries from `writer.unreachable_nodes`. Ignores a writer of another volume epoch.
  void RecordWriterStatus(const pb::ServerStatus& writer, TimePoint now);
  // Null if no writer answers. Ignores a position of another volume epoch.
  void RecordLogPosition(const pb::ServerStatus* writer);
  // While a recovery waits, a copy must also catch up with records that are not durable.
  void SetRecoveryWaiting(bool is_waiting) { is_recovery_waiting_ = is_waiting; }
  // Updates Node::deliveries after a poll. `has_failed`: the node has made no progress towards an announced revision.
  void RecordMembershipDelivery(const std::string& node, bool has_failed, TimePoint now);

  [[nodiscard]] metadata::Revision GetRevision() const { return revision_; }
  // The node's part of etcd's state, at the last revision for which the volume and every membership are known. Nothing
  // before the volume exists.
  [[nodiscard]] std::optional<pb::NodeSnapshot> BuildSnapshot(const Node& node) const;
  void AddLogOnlyBases(const Node& node, pb::NodeStatusRequest& request) const;
  // Adds a target for each complete copy of `node` that lags.
  void AddCatchUpTargets(const Node& node, pb::NodeStatusRequest& request) const;
  [[nodiscard]] const RepairOptions& GetOptions() const { return options_; }
  [[nodiscard]] const LagTracker& GetLagTracker() const { return lag_tracker_; }
  // The highest Node::membership_revision.
  [[nodiscard]] metadata::Revision GetMembershipRevision() const { return membership_revision_; }
  [[nodiscard]] const pb::MetadataHistory& GetHistory() const { return history_; }
  // Set while the writer of the current volume epoch answers, and commits through the log segment.
  [[nodiscard]] const std::optional<pb::LogSegmentPosition>& GetLogPosition() const { return log_position_; }
  // True if some segment's copies that are not lost are no read quorum, and no writer stands in for one. Only the
  // return of a disk ends that.
  [[nodiscard]] bool IsAwaitingLostDisks() const;
  // A node that has seen writes which etcd lacks, or null.
  [[nodiscard]] const Node* FindOldEtcdReporter() const;
  [[nodiscard]] const std::optional<pb::VolumeRecord>& GetVolume() const { return volume_; }
  [[nodiscard]] metadata::Revision GetVolumeRevision() const { return volume_revision_; }
  [[nodiscard]] Epoch GetVolumeEpoch() const { return volume_ ? volume_->volume_epoch().epoch() : 0; }
  [[nodiscard]] uint32_t GetRequestedSegmentCount() const { return requested_segment_count_; }

  // True if the last opened epoch commits through the log segment.
  [[nodiscard]] bool UsesLogSegment() const { return volume_ && hexad::UsesLogSegment(volume_->volume_epoch()); }
  // False if the log segment holds nothing of value, and no recovery can give it any without first changing the volume
  // record and then reading the membership.
  [[nodiscard]] bool IsLogSegmentNeeded() const;

  // The data segments.
  [[nodiscard]] const std::vector<Segment>& GetSegments() const { return segments_; }
  // Before the log segment's creation, its membership has epoch 0. Then, and after its removal, it has no voters.
  [[nodiscard]] const Segment& GetLogSegment() const { return log_segment_; }
  // These three also take kLogSegment.
  [[nodiscard]] bool HasSegment(SegmentId segment) const {
    return segment == kLogSegment || segment < segments_.size();
  }
  [[nodiscard]] const Segment& GetSegment(SegmentId segment) const {
    return segment == kLogSegment ? log_segment_ : segments_[segment];
  }
  Segment& GetSegment(SegmentId segment) { return segment == kLogSegment ? log_segment_ : segments_[segment]; }
  // The segments for which `has_quorum` is false, among those that a recovery needs.
  [[nodiscard]] size_t CountSegmentsWithoutQuorum(absl::FunctionRef<bool(const Segment&)> has_quorum) const;
  // Every node that a membership names is here, and every node's site.
  [[nodiscard]] const std::map<std::string, Node>& GetNodes() const { return nodes_; }
  [[nodiscard]] const std::map<std::string, Site>& GetSites() const { return sites_; }
  // The sites of the first segment, in name order; empty before it exists.
  [[nodiscard]] const std::vector<std::string>& GetVolumeSites() const { return volume_sites_; }

 private:
  static Segment CreateEmptyLogSegment();
  [[nodiscard]] absl::Status ValidateMembership(const pb::Membership& membership) const;
  void ApplyMembership(const pb::Membership& membership, metadata::Revision revision, TimePoint now);
  void RecordNewLearners(const Segment& previous, const Segment& next, TimePoint now);
  void RecordDroppedLearners(const Segment& previous, const Segment& next, TimePoint now);
  void ApplyNodeRecord(const pb::NodeRecord& record, metadata::Revision revision, TimePoint now);
  void RequireRevisionEverywhere(metadata::Revision revision);
  void ApplyVolume(const pb::VolumeRecord& volume, metadata::Revision revision);
  void SetLiveness(Node& node, Liveness liveness, TimePoint now);
  void RecordNodeFailure(Node& node, Liveness liveness, TimePoint now);
  // True if `node` has voters, and none is lost, failed or filling. The writer lists those as unreachable too.
  [[nodiscard]] bool HasOnlyIntactVoters(const Node& node) const;
  // True if `status` is of a full voter on `node` that must catch up, and another full voter of its site has done so.
  [[nodiscard]] bool IsCopyBehindSite(const Node& node, const pb::CopyStatus& status) const;
  // True if `status` is of a full voter on `node` that lacks redo which the other one of its site has, and for which
  // VDL waits. With the log segment, commits continue meanwhile, so that copy may never catch up although it advances.
  [[nodiscard]] bool IsCopyDelayingVdl(const Node& node, const pb::CopyStatus& status) const;
  void ClearFailuresIfStable(Node& node, TimePoint now);
  void UpdateSiteLiveness(const std::string& name, TimePoint now);

  RepairOptions options_;
  metadata::Revision revision_ = 0;
  metadata::Revision membership_revision_ = 0;
  // At which etcd held exactly `history_`, `volume_` and the memberships of `segments_`; 0 after a view that was
  // rejected.
  metadata::Revision snapshot_revision_ = 0;
  pb::MetadataHistory history_;
  std::optional<pb::VolumeRecord> volume_;
  metadata::Revision volume_revision_ = 0;
  uint32_t requested_segment_count_ = 0;
  std::vector<Segment> segments_;
  Segment log_segment_ = CreateEmptyLogSegment();
  std::map<std::string, Node> nodes_;
  std::map<std::string, Site> sites_;
  std::vector<std::string> volume_sites_;
  LagTracker lag_tracker_;
  bool is_recovery_waiting_ = false;
  std::optional<pb::LogSegmentPosition> log_position_;
};

}  // namespace hexad::controller
