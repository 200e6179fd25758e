// The storage layer's public interface: a volume of pages that changes only through redo records.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "protocol/page_outline.h"
#include "protocol/read_batch.h"
#include "protocol/redo_record.h"
#include "protocol/snapshot_list.h"
#include "runtime/clock.h"

namespace hexad::volume {

// Connects an engine's check of its structures with the operator who waits for it. For the fiber that runs the check.
class CheckMonitor {
 public:
  virtual ~CheckMonitor() = default;

  // Returns false if the operator has interrupted the check, which should then release its snapshot and call
  // WaitForResumption. Never suspends.
  virtual bool ReportProgress(uint64_t checked_page_count) = 0;
  // Suspends. Returns false if the check should end.
  virtual bool WaitForResumption() = 0;
};

// What a database engine implements to follow a volume. Calls come from fibers, may suspend, and never overlap
// (except the last five, which may overlap with anything).
//
// A server starts detached, follows the current writer as a replica, and may be promoted once. It is never demoted
// in place: after HandleDeposition, only a new process can follow or write again.
class VolumeListener {
 public:
  virtual ~VolumeListener() = default;

  // The replica is now at `position`, which is at least every earlier position. Unless `is_contiguous`, records
  // since the previous position were skipped, so cached pages may be stale and must be dropped. If an operator has
  // accepted a loss of commits, earlier snapshots may be void too: end them, unless EnableAutomaticRestart does.
  virtual void HandleAttachment(Lsn position, bool is_contiguous) = 0;

  // Delivers every record after the previous position and up to `position`: whole, durable transactions. Records of
  // one segment are in LSN order; records of different segments are in any order. Pages can already be read at
  // `position`. The views are valid until the call returns.
  //
  // Known issue: after the writer has had no report from this replica for VolumeOptions::silent_replica_timeout, the
  // positions of this call and of HandleAttachment can be expired snapshots until the replica has caught up. The
  // records are still complete. See ReadPage for OutOfRange.
  virtual void HandleRedo(std::span<const RedoRecord> records, Lsn position) = 0;

  // This server is now the writer, and the log ends at `position`. `is_contiguous` is as in HandleAttachment.
  virtual void HandlePromotion(Lsn position, bool is_contiguous) = 0;

  // This server is no longer the writer, and every wait has failed. The process continues when the call returns, unless
  // it has called EnableAutomaticRestart (runtime/system_environment.h): then it is executed again from `main`.
  virtual void HandleDeposition() = 0;

  // The oldest snapshot that is in use, or that may still be taken. Polled several times a second.
  virtual Lsn GetOldestSnapshot() = 0;
  // The same in detail. Override it so that a long snapshot can be pinned while later ones are in use.
  virtual SnapshotList ListSnapshots() {
    const Lsn lsn = GetOldestSnapshot();
    return {{lsn}, lsn};
  }

  // This replica has become, or is no longer, the first to replace a failed writer. It may load the pages that it would
  // need then. Must not suspend.
  virtual void HandleSuccessorChange(bool /*is_likely_successor*/) {}

  // For `hexad verify`, on the writer: checks the engine's own structures and returns a one-line summary.
  virtual absl::StatusOr<std::string> CheckContents() = 0;
  // The same. Override it if the check is long enough to need progress reports and interruptions.
  virtual absl::StatusOr<std::string> CheckMonitoredContents(CheckMonitor& /*monitor*/) { return CheckContents(); }
};

// Fixed when the volume is created.
struct VolumeGeometry {
  uint32_t pages_per_segment = 0;
  // How many segments an allocator should fill at a time, to spread the load over all nodes.
  uint32_t stripe_width = 0;
};

// The LSNs of a transaction's records. Only `last` is a snapshot: an earlier one shows part of the transaction.
struct LsnRange {
  Lsn first;
  Lsn last;
};

// Thread-safe. Usable from the first HandleAttachment or HandlePromotion on.
//
// An invalid call changes nothing. It returns InvalidArgument for an argument, Unavailable if it is for the writer and
// this server is not, and FailedPrecondition before Start or if it would suspend outside a fiber. A method with no
// result logs the error.
class Volume {
 public:
  // Runs on any loop, and must not suspend.
  using ReadCallback = absl::AnyInvocable<void(bool is_valid)>;
  // Runs on the caller's loop, and must not suspend. `index` is that of the page's id.
  using OutlineVisitor = absl::FunctionRef<void(size_t index, const PageOutline& outline)>;

  virtual ~Volume() = default;

  // Begins following or competing for the writer role. Call once; returns at once.
  virtual void Start(VolumeListener& listener) = 0;

  // All zero until the volume is usable.
  [[nodiscard]] virtual VolumeGeometry GetGeometry() const = 0;

  // On the writer, the commit LSN: the last transaction end up to which every record has a write quorum. On a replica,
  // the position of the latest delivery to the listener. One atomic load.
  [[nodiscard]] virtual Lsn GetDurableLsn() const = 0;

  // Suspends until the whole transaction that contains `lsn` is durable. DeadlineExceeded and Aborted (deposed) both
  // leave the outcome unknown. NotFound means that a later writer's recovery has discarded the transaction, which
  // GetDurableLsn() >= lsn does not show. That is known for the last VolumeOptions::max_cut_count / 2 recoveries.
  virtual absl::Status WaitUntilDurable(Lsn lsn, TimePoint deadline) = 0;

  // Reads the page as of `snapshot` from one copy, hedging and retrying as needed. Suspends, first until `snapshot`
  // is durable. Returns OutOfRange if that version has been collected, and never returns another version. A page
  // that has not changed since `snapshot` is always readable. Returns DataLoss if a record did not apply to the page,
  // until a later one initializes it, and InvalidArgument for a page that is outside the volume.
  //
  // OutOfRange means that `snapshot` has expired, not that data is lost. Do not retry at `snapshot`: restart the
  // operation at a later position. In HandleRedo or HandleAttachment, leave the page uncached and return, since the
  // position advances only after the call. Apply records only to cached pages, and read the others when needed.
  virtual absl::Status ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline) = 0;

  // Reads the page, or with `query` one cell of it, as of some durable LSN from `min_snapshot` on. Concurrent reads
  // share messages. Never suspends. `callback` runs once, on the caller's loop, within seconds and not during this
  // call, and `page` must live until then. `page` is written only just before `callback`, in the same task, so the
  // reads of one loop may share it. A cell read leaves a partial page or the whole one. A read fails unless one of a
  // few copies can serve it at once: use ReadPage then, which also names the cause of an invalid read. From a thread
  // that has no loop it fails, and `callback` runs on one of the volume's.
  virtual void StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                         ReadCallback callback) = 0;

  // For an engine's check of its structures: has the storage nodes check pages of keyed cells as of `snapshot`, so that
  // only their outlines cross the network. Visits each page at most once, in any order, on any one loop. It omits a
  // page that has no outline, or that a few copies have not served: use ReadPage then. Suspends.
  virtual void ReadOutlines(std::span<const PageId> /*page_ids*/, Lsn /*snapshot*/, OutlineVisitor /*visit*/) {}

  // The methods below are for the writer only.

  // Returns Unavailable, naming the cause, while writes are refused. Never suspends, and is otherwise an atomic load.
  virtual absl::Status CheckWriteAvailability() = 0;

  // Call before an Append that adds data. Returns ResourceExhausted while the storage nodes are using their disk
  // reserves, which are for commits that delete data. If the reserves run out too, the methods above and below return
  // ResourceExhausted. Costs what CheckWriteAvailability does.
  virtual absl::Status CheckSpace() { return absl::OkStatus(); }

  // Call just before an Append. Returns ResourceExhausted if `transaction` would exhaust the disks: those of the log
  // nodes, or with `adds_data` those of any segment. Never suspends, and costs an atomic load unless the disks are
  // nearly full.
  virtual absl::Status CheckCommitSize(const RedoTransaction& /*transaction*/, bool /*adds_data*/) {
    return absl::OkStatus();
  }

  // Call before every Append, with no latch held. Suspends while too much redo lacks a quorum. Returns Unavailable,
  // naming the cause, while writes are refused; the caller must then not append.
  virtual absl::Status AdmitWrite(TimePoint deadline) = 0;

  // Gives the records consecutive LSNs and queues them. Never suspends. The caller orders appends that touch the same
  // page, by holding its latch. Returns InvalidArgument if `transaction` is empty, or a record is for kReservedPage or
  // a page outside the volume, exceeds kMaxRedoOperationBytes, or fails AreOperationsWellFormed. Page versions and cell
  // indexes are not checked: see ReadPage.
  //
  // To free a page, append a record whose only operation is AppendInitialize. Its payload then reads as zero, and its
  // disk space returns once no snapshot needs the earlier version. The engine keeps track of which pages are free.
  virtual absl::StatusOr<LsnRange> TryAppend(const RedoTransaction& /*transaction*/) {
    return absl::UnimplementedError("this implementation of Volume has only Append");
  }

  // TryAppend that returns the first record's LSN. After an error it returns an LSN that never becomes durable, and for
  // which WaitUntilDurable returns the error of the latest Append that failed.
  virtual Lsn Append(const RedoTransaction& transaction) = 0;

  // Proves that this server was the writer at the time of the call (I9). Call it before revealing what was read, unless
  // a later commit has become durable. Suspends, usually for one round trip to storage, which concurrent calls share.
  virtual absl::Status ConfirmLeadership(TimePoint deadline) = 0;

  // Segments 0 to GetSegmentCount() - 1 may be written. Zero unless this server is the writer.
  [[nodiscard]] virtual uint32_t GetSegmentCount() const = 0;

  // Asks the controller to grow the volume to `segment_count` segments, which takes up to about a second. Does not
  // suspend. An allocator calls it well ahead of need. The request waits while etcd or every controller is down.
  virtual void RequestSegments(uint32_t segment_count) = 0;
};

}  // namespace hexad::volume
