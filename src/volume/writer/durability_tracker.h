#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "protocol/storage.pb.h"
#include "runtime/spin_lock.h"
#include "volume/batch.h"
#include "volume/topology.h"

namespace hexad::volume {

// True if a copy in `state` is complete up to the SCL that it reports.
inline bool HasKnownScl(pb::CopyState state) { return state == pb::COPY_READY || state == pb::COPY_UNVERIFIED; }

bool HasTwoFullVoters(const QuorumRule& rule, MemberSet members);

// True if the acknowledgements of `members` complete a chunk: they are a write quorum that includes two full copies,
// unless the segment is the log.
bool IsCommitQuorum(const QuorumRule& rule, MemberSet members);

// Some chunks of one batch.
struct ChunkSelection {
  BatchPointer batch;
  std::vector<ChunkRange> locations;
};

// Builds and appends the chunks. If it stops because `output` has `max_bytes`, it returns the end of the last batch.
std::optional<Lsn> AppendSelectedChunks(std::span<const ChunkSelection> selections, size_t max_bytes,
                                        std::string& output);

// Turns acknowledgements into complete batches: those up to VCL. It does no I/O, and belongs to no loop: its
// replicator's mutex guards it.
//
// A batch counts its chunks that lack a write quorum, and an acknowledgement looks only at its own segment's oldest
// chunks, so the cost of advancing VCL does not depend on the number of segments. With thousands of active segments,
// there are millions of statuses a second and their cost is cache misses, so what a status reads is contiguous.
class DurabilityTracker {
 public:
  // For the data segments. `segment_lsns` has the end of each one's last chunk when the epoch opened.
  explicit DurabilityTracker(std::span<const Lsn> segment_lsns = {});
  // For the log segment alone.
  explicit DurabilityTracker(Lsn log_end_lsn);

  // Numbers the segments of one tracker consecutively from 0.
  static size_t GetIndex(SegmentId segment) { return segment == kLogSegment ? 0 : segment; }

  // Enables TakeReadableBatch, before the first batch. Later calls change the number.
  void SetReadableSiteCount(int site_count);

  // Adopts a new segment or a newer membership.
  void SetRoute(RoutePointer route);

  // Batches come in LSN order, and touch only adopted segments. The first ones may precede the opened epoch.
  void AddBatch(BatchPointer batch);

  // The caller has checked the volume epoch. Returns false if the status is for a membership that has not been
  // adopted; it then counts once that is (I10).
  bool RecordStatus(const Node& node, const pb::CopyStatus& status);
  // The same for each status of `reply`. Returns false if any call would.
  bool RecordReply(const Node& node, const pb::AppendReply& reply);
  // Stops counting what `node` has acknowledged of the chunks that lack a write quorum, because it may be restarting
  // on an old disk (I6). Its next status counts again.
  void DiscardAcknowledgements(const Node& node);
  // The PGCL of each copy on `node`. The acknowledgements of the node's earlier streams must have been discarded.
  [[nodiscard]] pb::VerificationTargets ListVerificationTargets(const Node& node) const;

  // Returns each batch once, in order, when all of its chunks are on two full voters in the required number of sites,
  // or have a write quorum. One that was appended after `max_append_time` needs the quorum. Otherwise returns null.
  // Call it until then before TakeCompleteBatch.
  BatchPointer TakeReadableBatch(TimePoint max_append_time = TimePoint::max());
  // Removes and returns the oldest batch if all of its chunks have a write quorum; otherwise returns null.
  BatchPointer TakeCompleteBatch();
  // The oldest batch that has not been taken, or null.
  [[nodiscard]] const Batch* GetOldestBatch() const {
    return batches_.empty() ? nullptr : batches_.front().batch.get();
  }

  // The members of `route` that are known to have reached `lsn`. All of them, if `route` is not the adopted one.
  [[nodiscard]] MemberSet GetMembersAt(const Route& route, Lsn lsn) const;
  // The members that have reached PGCL, according to their nodes' current streams.
  [[nodiscard]] MemberSet GetConnectedMembersAtPgcl(SegmentId segment) const;
  // The members that have reported a failure. A status of COPY_FILLING says nothing about a voter: it is from before
  // the promotion, which the controller may have made while the next status was in transit.
  [[nodiscard]] MemberSet GetUnusableMembers(SegmentId segment) const;

  // The nodes that have not acknowledged a chunk which lacks a write quorum, by Node::index. Only batches with an
  // `append_time` up to `max_append_time` count, and for a node whose index `resend_limits` has, only those up to that
  // LSN. A copy that also lacks a chunk with a write quorum counts only with `includes_copies_behind`.
  [[nodiscard]] std::set<size_t> ListLaggingNodes(TimePoint max_append_time, std::span<const Lsn> resend_limits = {},
                                                  bool includes_copies_behind = true) const;
  // Keeps the newest taken distribution batches for ListMissingChunks, up to `max_bytes` of log.
  void KeepTakenBatches(size_t max_bytes);
  // In LSN order, the chunks of untaken or kept batches above `after_lsn`, up to `last_lsn`, that `node` should hold
  // and has not acknowledged.
  [[nodiscard]] std::vector<ChunkSelection> ListMissingChunks(const Node& node, Lsn after_lsn,
                                                              Lsn last_lsn = Lsn::GetMax()) const;
  // Returns the chunks of the batch that ends at `end` which lack a write quorum. ListMissingChunks omits its other
  // chunks from now on, as it does those of a taken batch.
  std::vector<ChunkRange> NarrowBatch(Lsn end);
  [[nodiscard]] Lsn GetPgcl(SegmentId segment) const { return segments_[GetIndex(segment)].pgcl; }
  // The SCL that counts for the copy on `node`, or Lsn().
  [[nodiscard]] Lsn GetAcknowledgedLsn(SegmentId segment, const Node& node) const;

 private:
  struct Acknowledgement {
    uint64_t copy_id = 0;
    uint32_t membership_epoch = 0;
    bool is_usable = true;
    bool has_failed = false;
    // The stream that delivered it has not ended.
    bool is_connected = false;
    Lsn scl;
    const Node* node = nullptr;
  };
  struct PendingBatch {
    BatchPointer batch;
    size_t pending_chunk_count;
    size_t unreadable_chunk_count;
    // Set by NarrowBatch.
    std::optional<std::vector<ChunkRange>> resent_chunks;
  };
  struct PendingChunk {
    Lsn end;
    PendingBatch* batch;
  };
  struct alignas(kCacheLineBytes) Segment {
    RoutePointer route;
    // The route's.
    uint32_t membership_epoch = 0;
    // How many of the first `pending` chunks are readable.
    uint32_t readable_count = 0;
    // The end of the last chunk that has had a write quorum. It never falls.
    Lsn pgcl;
    // The latest of each copy that is ahead of the route.
    std::vector<Acknowledgement> deferred;
    // One for each member of the route, with that member's node.
    absl::InlinedVector<Acknowledgement, 6> counted;
    // The chunks that lack a write quorum, which are those above PGCL, oldest first.
    absl::InlinedVector<PendingChunk, 3> pending;
  };

  static Lsn GetEnd(const PendingBatch& pending) { return pending.batch->end; }
  void PrefetchSegment(SegmentId segment) const;
  static bool TryCount(Segment& segment, const Acknowledgement& acknowledgement);
  static MemberSet GetMembersAt(const Segment& segment, Lsn lsn);
  void AdvanceSegment(Segment& segment) const;
  [[nodiscard]] bool IsReadable(const Segment& segment, MemberSet members) const;

  std::vector<Segment> segments_;
  std::deque<PendingBatch> batches_;
  // See KeepTakenBatches.
  std::deque<BatchPointer> kept_batches_;
  size_t kept_bytes_ = 0;
  size_t max_kept_bytes_ = 0;
  bool is_log_ = false;
  // 0 while readability is not tracked.
  int readable_site_count_ = 0;
  // How many of the first `batches_` TakeReadableBatch has returned.
  size_t readable_batch_count_ = 0;
};

}  // namespace hexad::volume
