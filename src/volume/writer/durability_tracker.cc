#include "volume/writer/durability_tracker.h"

#include <algorithm>
#include <bit>

#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "runtime/processor.h"

namespace hexad::volume {
namespace {

// A node can be ahead of the writer by the segments that the controller has just created, but by no more.
constexpr size_t kMaxUnadoptedSegmentCount = size_t{1} << 16;

// Only full copies slow the writer down when materialization is behind, and only they serve reads. If log-only voters
// could complete a quorum by themselves, the full copies' lag would have no bound. See
// journal/decisions/site_outage.md.
constexpr int kMinFullCopyCount = 2;
constexpr int kPrefetchDistance = 4;

}  // namespace

bool HasTwoFullVoters(const QuorumRule& rule, MemberSet members) {
  return std::popcount(members & rule.GetVoters() & rule.GetFullCopies()) >= kMinFullCopyCount;
}

bool IsCommitQuorum(const QuorumRule& rule, MemberSet members) {
  return rule.IsWriteQuorum(members) && (rule.GetFullCopies() == 0 || HasTwoFullVoters(rule, members));
}

std::optional<Lsn> AppendSelectedChunks(std::span<const ChunkSelection> selections, size_t max_bytes,
                                        std::string& output) {
  for (const ChunkSelection& selection : selections) {
    selection.batch->BuildChunks(selection.locations);
    for (const ChunkRange& location : selection.locations) output.append(selection.batch->GetChunk(location));
    if (output.size() >= max_bytes && &selection != &selections.back()) return selection.batch->end;
  }
  return std::nullopt;
}

DurabilityTracker::DurabilityTracker(std::span<const Lsn> segment_lsns) {
  for (const Lsn lsn : segment_lsns) segments_.emplace_back().pgcl = lsn;
}

DurabilityTracker::DurabilityTracker(Lsn log_end_lsn) : segments_(1), is_log_(true) { segments_[0].pgcl = log_end_lsn; }

void DurabilityTracker::SetReadableSiteCount(int site_count) {
  if (std::exchange(readable_site_count_, site_count) <= site_count) return;
  for (Segment& segment : segments_) AdvanceSegment(segment);
}

void DurabilityTracker::SetRoute(RoutePointer route) {
  const size_t index = GetIndex(route->segment);
  if (index >= segments_.size()) segments_.resize(index + 1);
  Segment& segment = segments_[index];
  segment.route = std::move(route);
  segment.membership_epoch = segment.route->membership_epoch;
  const std::vector<Acknowledgement> earlier(segment.counted.begin(), segment.counted.end());
  segment.counted.clear();
  for (const pb::Copy& copy : segment.route->rule.GetMembers()) {
    segment.counted.push_back({.copy_id = copy.id(), .node = segment.route->nodes[segment.counted.size()]});
  }
  for (const Acknowledgement& acknowledgement : earlier) TryCount(segment, acknowledgement);
  std::erase_if(segment.deferred, [&](const Acknowledgement& deferred) { return TryCount(segment, deferred); });
  AdvanceSegment(segment);
}

void DurabilityTracker::AddBatch(BatchPointer batch) {
  const size_t chunk_count = batch->chunks.size();
  PendingBatch& pending = batches_.emplace_back(PendingBatch{std::move(batch), chunk_count, chunk_count});
  for (const ChunkRange& chunk : pending.batch->chunks) {
    const size_t index = GetIndex(chunk.segment);
    HEXAD_CHECK(index < segments_.size() && segments_[index].route != nullptr,
                "redo was appended for segment {}, which does not exist", chunk.segment);
    Segment& segment = segments_[index];
    segment.pending.push_back({pending.batch->end, &pending});
    // The copies may have this chunk from an earlier writer, and would then not report it again.
    if (pending.batch->end <= segment.pgcl) AdvanceSegment(segment);
  }
}

bool DurabilityTracker::RecordStatus(const Node& node, const pb::CopyStatus& status) {
  if ((status.segment() == kLogSegment) != is_log_) return true;
  const size_t index = GetIndex(status.segment());
  if (index >= segments_.size()) {
    if (index >= segments_.size() + kMaxUnadoptedSegmentCount) return false;
    segments_.resize(index + 1);
  }
  Segment& segment = segments_[index];
  const bool is_usable = HasKnownScl(status.state());
  const Acknowledgement acknowledgement{status.copy_id(),
                                        status.membership_epoch(),
                                        is_usable,
                                        /*has_failed=*/status.state() == pb::COPY_FAILED,
                                        /*is_connected=*/true,
                                        is_usable ? Lsn::FromValue(status.scl()) : Lsn(),
                                        &node};
  std::erase_if(segment.deferred, [&](const Acknowledgement& other) { return other.copy_id == status.copy_id(); });
  if (!TryCount(segment, acknowledgement)) {
    RecordProbe("volume.deferred_acknowledgement");
    segment.deferred.push_back(acknowledgement);
    return false;
  }
  AdvanceSegment(segment);
  return true;
}

bool DurabilityTracker::RecordReply(const Node& node, const pb::AppendReply& reply) {
  bool is_topology_current = true;
  for (int index = -kPrefetchDistance; index < reply.copies_size(); ++index) {
    if (index + kPrefetchDistance < reply.copies_size())
      PrefetchSegment(reply.copies(index + kPrefetchDistance).segment());
    if (index >= 0) is_topology_current &= RecordStatus(node, reply.copies(index));
  }
  return is_topology_current;
}

void DurabilityTracker::PrefetchSegment(SegmentId segment) const {
  if (segment >= segments_.size()) return;
  for (size_t offset = 0; offset < sizeof(Segment); offset += kCacheLineBytes) {
    PrefetchLine(reinterpret_cast<const char*>(&segments_[segment]) + offset);
  }
}

void DurabilityTracker::DiscardAcknowledgements(const Node& node) {
  if (IsBugInjected("log_keeps_old_acknowledgements") && is_log_) return;
  for (Segment& segment : segments_) {
    const bool has_pending_chunks = !segment.pending.empty();
    for (Acknowledgement& counted : segment.counted) {
      if (counted.node != &node) continue;
      counted.is_connected = false;
      if (has_pending_chunks) counted.scl = Lsn();
    }
    if (!has_pending_chunks) continue;
    std::erase_if(segment.deferred, [&](const Acknowledgement& deferred) { return deferred.node == &node; });
  }
}

pb::VerificationTargets DurabilityTracker::ListVerificationTargets(const Node& node) const {
  pb::VerificationTargets targets;
  for (const Segment& segment : segments_) {
    for (size_t index = 0; index < segment.counted.size(); ++index) {
      if (segment.route->nodes[index] != &node) continue;
      pb::VerificationTargets::Target& target = *targets.add_targets();
      target.set_segment(segment.route->segment);
      target.set_copy_id(segment.counted[index].copy_id);
      target.set_membership_epoch(segment.route->membership_epoch);
      target.set_pgcl(IsBugInjected("log_target_is_vdl") && is_log_ ? 0 : segment.pgcl.GetValue());
    }
  }
  return targets;
}

// Returns false if the acknowledgement must wait for a newer route. One from a former member is consumed.
bool DurabilityTracker::TryCount(Segment& segment, const Acknowledgement& acknowledgement) {
  if (segment.route == nullptr) return false;
  const bool ignores_epoch = segment.route->segment == kLogSegment ? IsBugInjected("log_counts_newer_membership")
                                                                   : IsBugInjected("ignore_membership_epoch");
  if (acknowledgement.membership_epoch > segment.membership_epoch && !ignores_epoch) return false;
  const auto counted = std::ranges::find(segment.counted, acknowledgement.copy_id, &Acknowledgement::copy_id);
  // A stream may reach a node that has taken over another's address. Discarding is by stream, so only the copy's own
  // stream counts (I6).
  if (counted != segment.counted.end() && counted->node == acknowledgement.node) *counted = acknowledgement;
  return true;
}

MemberSet DurabilityTracker::GetMembersAt(const Segment& segment, Lsn lsn) {
  MemberSet members = 0;
  for (size_t index = 0; index < segment.counted.size(); ++index) {
    // Without a branch, which would be unpredictable.
    const Acknowledgement& counted = segment.counted[index];
    members |= (static_cast<MemberSet>(counted.scl >= lsn) & static_cast<MemberSet>(counted.is_usable)) << index;
  }
  return members;
}

bool DurabilityTracker::IsReadable(const Segment& segment, MemberSet members) const {
  if (std::popcount(members) < kMinFullCopyCount) return false;
  const QuorumRule& rule = segment.route->rule;
  if (!HasTwoFullVoters(rule, members)) return false;
  if (readable_site_count_ == 1 || rule.IsWriteQuorum(members)) return true;
  members &= rule.GetVoters() & rule.GetFullCopies();
  const std::string& first_site = segment.counted[std::countr_zero(members)].node->site;
  for (members &= members - 1; members != 0; members &= members - 1) {
    if (segment.counted[std::countr_zero(members)].node->site != first_site) return true;
  }
  return false;
}

void DurabilityTracker::AdvanceSegment(Segment& segment) const {
  for (; readable_site_count_ != 0 && segment.readable_count < segment.pending.size(); ++segment.readable_count) {
    const PendingChunk& chunk = segment.pending[segment.readable_count];
    if (!IsReadable(segment, GetMembersAt(segment, chunk.end))) break;
    --chunk.batch->unreadable_chunk_count;
  }
  const PendingChunk* chunk = segment.pending.begin();
  for (; chunk != segment.pending.end(); ++chunk) {
    MemberSet members = GetMembersAt(segment, chunk->end);
    if ((is_log_ ? IsBugInjected("three_log_votes") : IsBugInjected("acknowledge_on_three_copies")) &&
        std::popcount(members) >= 3)
      members = segment.route->rule.GetVoters();
    // The count spares most statuses a read of the route.
    if (std::popcount(members) < kWriteQuorumSize || !IsCommitQuorum(segment.route->rule, members)) break;
    segment.pgcl = std::max(segment.pgcl, chunk->end);
    if (segment.readable_count > 0) {
      --segment.readable_count;
    } else {
      --chunk->batch->unreadable_chunk_count;
    }
    --chunk->batch->pending_chunk_count;
  }
  if (chunk != segment.pending.begin()) segment.pending.erase(segment.pending.begin(), chunk);
}

BatchPointer DurabilityTracker::TakeReadableBatch(TimePoint max_append_time) {
  if (readable_site_count_ == 0 || readable_batch_count_ == batches_.size()) return nullptr;
  const PendingBatch& next = batches_[readable_batch_count_];
  if (next.unreadable_chunk_count > 0 || (next.pending_chunk_count > 0 && next.batch->append_time > max_append_time)) {
    return nullptr;
  }
  ++readable_batch_count_;
  return next.batch;
}

BatchPointer DurabilityTracker::TakeCompleteBatch() {
  if (batches_.empty() || batches_.front().pending_chunk_count > 0) return nullptr;
  BatchPointer batch = std::move(batches_.front().batch);
  batches_.pop_front();
  if (readable_batch_count_ > 0) --readable_batch_count_;
  if (max_kept_bytes_ > 0) {
    kept_bytes_ += kept_batches_.emplace_back(batch)->deferred_chunks->GetLogBytes();
    KeepTakenBatches(max_kept_bytes_);
  }
  return batch;
}

void DurabilityTracker::KeepTakenBatches(size_t max_bytes) {
  for (max_kept_bytes_ = max_bytes; kept_bytes_ > max_bytes; kept_batches_.pop_front()) {
    kept_bytes_ -= kept_batches_.front()->deferred_chunks->GetLogBytes();
  }
}

MemberSet DurabilityTracker::GetMembersAt(const Route& route, Lsn lsn) const {
  const bool is_adopted = route.segment < segments_.size() && segments_[route.segment].route.get() == &route;
  return is_adopted ? GetMembersAt(segments_[route.segment], lsn) : ~MemberSet{0};
}

MemberSet DurabilityTracker::GetConnectedMembersAtPgcl(SegmentId segment_id) const {
  const Segment& segment = segments_[GetIndex(segment_id)];
  return GetMembersAt(segment, segment.pgcl) &
         segment.route->rule.SelectMembers([&](size_t index) { return segment.counted[index].is_connected; });
}

MemberSet DurabilityTracker::GetUnusableMembers(SegmentId segment_id) const {
  const Segment& segment = segments_[GetIndex(segment_id)];
  return segment.route->rule.SelectMembers([&](size_t index) { return segment.counted[index].has_failed; });
}

std::set<size_t> DurabilityTracker::ListLaggingNodes(TimePoint max_append_time, std::span<const Lsn> resend_limits,
                                                     bool includes_copies_behind) const {
  const auto is_overdue = [&](const PendingChunk& chunk) { return chunk.batch->batch->append_time <= max_append_time; };
  std::set<size_t> node_indexes;
  for (const Segment& segment : segments_) {
    const auto newest = std::find_if(segment.pending.rbegin(), segment.pending.rend(), is_overdue);
    if (newest == segment.pending.rend()) continue;
    const Lsn end = newest->end;
    for (size_t index = 0; index < segment.counted.size(); ++index) {
      const Acknowledgement& counted = segment.counted[index];
      const auto deferred = std::ranges::find(segment.deferred, counted.copy_id, &Acknowledgement::copy_id);
      const Lsn scl = (deferred == segment.deferred.end() ? counted : *deferred).scl;
      // The PGCL covers inherited chunks from the start.
      if (!includes_copies_behind && scl < segment.pgcl && segment.pgcl < segment.pending.front().end) continue;
      const auto* missing = std::ranges::upper_bound(segment.pending, scl, {}, &PendingChunk::end);
      const size_t node_index = counted.node->index;
      if (scl < end && (node_index >= resend_limits.size() || missing->end <= resend_limits[node_index])) {
        node_indexes.insert(node_index);
      }
    }
  }
  return node_indexes;
}

std::vector<ChunkSelection> DurabilityTracker::ListMissingChunks(const Node& node, Lsn after_lsn, Lsn last_lsn) const {
  if (batches_.empty() && kept_batches_.empty()) return {};
  // There can be a million chunks, so the loop over them reads only this compact table.
  std::vector<Lsn> scls(segments_.size(), Lsn::GetMax());
  for (size_t index = 0; index < segments_.size(); ++index) {
    const auto* counted = std::ranges::find(segments_[index].counted, &node, &Acknowledgement::node);
    if (counted != segments_[index].counted.end()) scls[index] = counted->scl;
  }
  after_lsn = std::max(after_lsn, std::ranges::min(scls));
  std::vector<ChunkSelection> selections;
  const auto select_chunks = [&](const BatchPointer& batch, std::span<const ChunkRange> chunks) {
    if (batch->end <= after_lsn || batch->end > last_lsn) return;
    std::vector<ChunkRange> locations;
    std::ranges::copy_if(chunks, std::back_inserter(locations), [&, end = batch->end](const ChunkRange& chunk) {
      return scls[GetIndex(chunk.segment)] < end;
    });
    if (!locations.empty()) selections.push_back({batch, std::move(locations)});
  };
  for (const BatchPointer& batch : kept_batches_) select_chunks(batch, batch->chunks);
  for (const PendingBatch& pending : batches_) {
    select_chunks(pending.batch, pending.resent_chunks ? *pending.resent_chunks : pending.batch->chunks);
  }
  return selections;
}

std::vector<ChunkRange> DurabilityTracker::NarrowBatch(Lsn end) {
  const auto pending = std::ranges::lower_bound(batches_, end, {}, GetEnd);
  if (pending == batches_.end() || GetEnd(*pending) != end) return {};
  std::vector<ChunkRange> locations;
  std::ranges::copy_if(pending->batch->chunks, std::back_inserter(locations), [&](const ChunkRange& chunk) {
    const auto& pending_chunks = segments_[GetIndex(chunk.segment)].pending;
    return !pending_chunks.empty() && pending_chunks.front().end <= end;
  });
  pending->resent_chunks = locations;
  return locations;
}

Lsn DurabilityTracker::GetAcknowledgedLsn(SegmentId segment, const Node& node) const {
  const auto& acknowledgements = segments_[GetIndex(segment)].counted;
  const auto* counted = std::ranges::find(acknowledgements, &node, &Acknowledgement::node);
  return counted == acknowledgements.end() ? Lsn() : counted->scl;
}

}  // namespace hexad::volume
