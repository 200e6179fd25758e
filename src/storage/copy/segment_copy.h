#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "protocol/log_segment.h"
#include "protocol/quorum.h"
#include "protocol/storage.pb.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "storage/copy/chunk_chain.h"
#include "storage/copy/copy_state.h"
#include "storage/copy/gossip_schedule.h"
#include "storage/copy/redo_index.h"
#include "storage/deltas/delta_list.h"
#include "storage/pages/page_store.h"
#include "storage/pages/pinned_pages.h"

namespace hexad::storage {

inline ChainPoint GetRecordedBase(const pb::CopyRecord& record) {
  const Lsn base = Lsn::FromValue(record.base_lsn());
  return record.has_base_record_count() ? ChainPoint{base, record.base_record_count()}
                                        : ChainPoint::FromUncountedLsn(base);
}

inline ChainPoint GetRecordedDeltaEnd(const pb::CopyRecord& record) {
  return record.delta_files().empty() ? GetRecordedBase(record)
                                      : DeltaList::Entry{*record.delta_files().rbegin()}.GetEnd();
}

// The stripes of pages that a copy must still fetch before its page base can rise to `new_base`.
struct TransferPlan {
  ChainPoint new_base;
  // The first page of each.
  std::deque<PageIndex> stripes;
  size_t total_stripe_count = 0;
};

// A call of ReadPages (storage/pages/page_builder.h).
struct PageReadRequest;

// This node's copy of one segment. It belongs to the main loop. A fiber that suspends holds it by CopyPointer, and
// checks IsUsable afterwards.
//
//   page base <= delta end = the chain's base <= SCL
//
// Every stored page includes the records up to the page base. It may also include later ones, but none above the
// minimum read point (I5). The delta files hold the records from there to the delta end, which is at most VDL, and the
// WAL holds the rest. A new copy is simply one whose three points are Lsn().
struct SegmentCopy {
  SegmentCopy(Environment& environment, const StorageOptions& options, const pb::CopyRecord& record)
      : segment(record.segment()),
        id(record.copy_id()),
        is_log_only(record.log_only()),
        chain(GetRecordedDeltaEnd(record)),
        indexed_lsn(GetRecordedBase(record).lsn),
        pages(environment, options, segment, id),
        deltas(record),
        page_base(GetRecordedBase(record)),
        manifest_page_base(page_base),
        manifest_base(GetRecordedDeltaEnd(record)),
        is_diverged(record.is_diverged()) {
    if (record.is_failed()) state.MarkFailed();
  }

  [[nodiscard]] bool IsUsable() const { return state.IsUsable(); }
  [[nodiscard]] bool HasPages() const { return IsUsable() && !is_log_only; }
  // A log-only copy of a data segment, whose base follows the full copies. That of the log segment follows VDL.
  [[nodiscard]] bool FollowsFullCopies() const { return is_log_only && segment != kLogSegment; }
  [[nodiscard]] bool IsWritingPages() const { return is_writing_pages_; }
  [[nodiscard]] bool CanWritePages() const { return HasPages() && !IsWritingPages() && damaged_pages.empty(); }
  [[nodiscard]] bool IsPageWriteLockRequested() const { return GetTime() < page_write_request_deadline; }
  // A full learner that is still filling, and that no controller has recently called urgent.
  [[nodiscard]] bool IsOptional() const { return !is_log_only && state.IsFilling() && GetTime() >= urgency_deadline; }

  // Until it has, the copy cannot build pages.
  [[nodiscard]] bool HasLoadedDeltas() const { return is_log_only || indexed_lsn >= chain.GetBase(); }

  [[nodiscard]] ChainPoint GetPageBase() const { return is_log_only ? chain.FindPoint(chain.GetBase()) : page_base; }
  // The last point at or below `lsn` that could become the page base: the end of a chunk in the WAL or of a delta file.
  // The page base if there is none.
  [[nodiscard]] ChainPoint FindPoint(Lsn lsn) const {
    if (lsn >= chain.GetBase()) return chain.FindPoint(lsn);
    const DeltaList::Entry* file = deltas.FindFileUpTo(lsn);
    return file == nullptr ? GetPageBase() : file->GetEnd();
  }
  // The memory that the records between two such points take, or would take. It counts all of the first delta file.
  [[nodiscard]] uint64_t GetRedoBytes(Lsn after, Lsn last) const {
    return deltas.GetRedoBytes(after, std::min(last, chain.GetBase())) +
           chain.GetRedoBytes(std::max(after, chain.GetBase()), last);
  }
  // The same from the page base on.
  [[nodiscard]] uint64_t GetBacklogBytes(Lsn last = Lsn::GetMax()) const { return GetRedoBytes(page_base.lsn, last); }

  void GetStatus(pb::CopyStatus& status) const {
    status.set_segment(segment);
    status.set_copy_id(id);
    status.set_membership_epoch(membership_epoch);
    status.set_is_diverged(is_diverged);
    status.set_scl(chain.GetScl().GetValue());
    status.set_state(state.GetReportedState());
  }
  // Also sets the fields that depend on the node's VDL.
  void GetStatus(Lsn durable_lsn, pb::CopyStatus& status) const {
    GetStatus(status);
    const ChainPoint durable_point = chain.FindPoint(std::min(chain.GetScl(), durable_lsn));
    status.set_durable_scl(durable_point.lsn.GetValue());
    status.set_durable_record_count(durable_point.record_count);
  }

  const SegmentId segment;
  const uint64_t id;
  const bool is_log_only;
  uint32_t membership_epoch = 0;
  QuorumRule rule;
  // The voters that the controller is replacing as failed. One that still answers is the last choice of a source.
  std::vector<uint64_t> failed_voter_ids;
  CopyState state;

  ChunkChain chain;
  // Holds the records from the page base to `indexed_lsn`, in `indexed_bytes`. Later chunks are only in the WAL: they
  // arrived beyond a hole, while memory was full, or while the delta files were being loaded.
  RedoIndex redo;
  Lsn indexed_lsn;
  uint64_t indexed_bytes = 0;
  // How often indexed records have been removed from the end. Pages that were built before may include them.
  uint32_t cut_count = 0;

  // The reads that need unindexed chunks, in order of arrival. The first one builds the pages of those behind it too.
  std::vector<PageReadRequest*> unindexed_reads;

  PageStore pages;
  PinnedPageMap pinned_pages;
  // As the next manifest lists them.
  DeltaList deltas;
  // Set by the one flush, transfer or repair that may add delta files.
  bool is_writing_deltas = false;
  // Of a full copy.
  ChainPoint page_base;
  // What the next manifest records. The page base and the chain's base follow once that is durable.
  ChainPoint manifest_page_base;
  ChainPoint manifest_base;
  // The pages that the records up to here initialize, or give long chains, have been stored.
  Lsn initialized_lsn = page_base.lsn;
  // Permanent, and implies that the copy has failed (storage/copy/divergence.h).
  bool is_diverged;
  // Awaiting repair from a peer.
  std::set<PageIndex> damaged_pages;
  // The last time at which the copy had nothing to materialize, or materialized it.
  TimePoint materialization_time;
  // The last time at which the copy had nothing to move out of the WAL, or moved it.
  TimePoint wal_release_time;

  GossipSchedule gossip;
  // See NodeStatusRequest.urgent_segments.
  TimePoint urgency_deadline = TimePoint::min();
  // Until then, commits wait for this copy, which would fill much sooner if a snapshot did not hold its peers' redo.
  TimePoint pin_request_deadline = TimePoint::min();
  // A transfer or repair has found the PageWriteLock held, and will have tried again by then.
  TimePoint page_write_request_deadline = TimePoint::min();
  // See CopyStatus.
  uint64_t fetch_progress_count = 0;
  // Set during a page transfer.
  std::optional<pb::NodeStatus::Transfer> transfer;
  // What a failed transfer left to do. Reset when a page is damaged, as its repair may fetch an older image.
  std::optional<TransferPlan> unfinished_transfer;
  // When a transfer last completed, while the hole that it left is open. The next transfer is then a repeated one.
  std::optional<TimePoint> transfer_completion_time;

 private:
  friend class PageWriteLock;

  bool is_writing_pages_ = false;
};

using CopyPointer = std::shared_ptr<SegmentCopy>;

// Held by the one materialization, cleaning, transfer or repair that may change a copy's `pages` and page base. It must
// be free.
class PageWriteLock {
 public:
  explicit PageWriteLock(SegmentCopy& copy) : copy_(copy) {
    HEXAD_CHECK(!copy_.is_writing_pages_);
    copy_.is_writing_pages_ = true;
  }
  ~PageWriteLock() { copy_.is_writing_pages_ = false; }
  PageWriteLock(const PageWriteLock&) = delete;
  PageWriteLock& operator=(const PageWriteLock&) = delete;

 private:
  SegmentCopy& copy_;
};

}  // namespace hexad::storage
