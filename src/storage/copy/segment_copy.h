#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "protocol/quorum.h"
#include "protocol/storage.pb.h"
#include "runtime/check.h"
#include "storage/copy/chunk_chain.h"
#include "storage/copy/redo_index.h"
#include "storage/pages/built_pages.h"
#include "storage/pages/page_store.h"

namespace hexad::storage {

// This node's copy of one segment. It belongs to the main loop. A fiber that suspends holds it by CopyPointer, and
// checks IsUsable afterwards.
//
// Every stored page includes the records up to the chain's base. It may also include later ones, after a transfer or
// a repair, but none above the minimum read point (I5). A new copy is simply one whose base and SCL are Lsn().
struct SegmentCopy {
  SegmentCopy(Environment& environment, const StorageOptions& options, const pb::CopyRecord& record)
      : segment(record.segment()),
        id(record.copy_id()),
        is_log_only(record.log_only()),
        chain(Lsn::FromValue(record.base_lsn())),
        indexed_lsn(chain.GetBase()),
        pages(environment, options, segment, id),
        manifest_base(chain.GetBase()),
        is_failed(record.is_failed()) {}

  [[nodiscard]] bool IsUsable() const { return !is_failed && !is_removed; }
  [[nodiscard]] bool HasPages() const { return IsUsable() && !is_log_only; }

  [[nodiscard]] pb::CopyState GetState() const {
    if (is_failed) return pb::COPY_FAILED;
    if (is_filling) return pb::COPY_FILLING;
    return is_merged ? pb::COPY_READY : pb::COPY_UNMERGED;
  }

  void GetStatus(pb::CopyStatus& status) const {
    status.set_segment(segment);
    status.set_copy_id(id);
    status.set_membership_epoch(membership_epoch);
    status.set_scl(chain.GetScl().GetValue());
    status.set_state(GetState());
  }

  const SegmentId segment;
  const uint64_t id;
  const bool is_log_only;
  uint32_t membership_epoch = 0;
  QuorumRule rule;

  ChunkChain chain;
  // Holds the records from the base to `indexed_lsn`, in `indexed_bytes`. Later chunks are only in the WAL: they
  // arrived beyond a hole, or while memory was full.
  RedoIndex redo;
  Lsn indexed_lsn;
  uint64_t indexed_bytes = 0;
  BuiltPages built_pages;

  PageStore pages;
  // What the next manifest records. The chain's base follows once that is durable.
  Lsn manifest_base;
  // Held by the one materialization, cleaning, transfer or repair that may change `pages` and the base.
  bool is_writing_pages = false;
  // Awaiting repair from a peer.
  std::set<PageIndex> damaged_pages;
  // The last time at which the copy had nothing to materialize, or materialized it.
  TimePoint materialization_time;

  // A learner that has not yet caught up.
  bool is_filling = false;
  // It holds everything that it has ever acknowledged (I6).
  bool is_merged = false;
  bool is_failed;
  bool is_removed = false;

  bool is_gossip_running = false;
  bool is_gossip_requested = false;
  // When the periodic comparison last chose a peer of this copy, and how often it has.
  TimePoint comparison_time;
  size_t comparison_count = 0;
  // When a log-only copy last asked the full copies what it may discard.
  TimePoint trim_time;
  // Set during a page transfer.
  std::optional<pb::NodeStatus::Transfer> transfer;
};

using CopyPointer = std::shared_ptr<SegmentCopy>;

// Holds SegmentCopy::is_writing_pages, which must be free.
class PageWriteLock {
 public:
  explicit PageWriteLock(SegmentCopy& copy) : copy_(copy) {
    HEXAD_CHECK(!copy_.is_writing_pages);
    copy_.is_writing_pages = true;
  }
  ~PageWriteLock() { copy_.is_writing_pages = false; }
  PageWriteLock(const PageWriteLock&) = delete;
  PageWriteLock& operator=(const PageWriteLock&) = delete;

 private:
  SegmentCopy& copy_;
};

}  // namespace hexad::storage
