// The storage layer's public interface: a volume of pages that changes only through redo records.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "protocol/read_batch.h"
#include "protocol/redo_record.h"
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
// (except the last four, which may overlap with anything).
//
// A server starts detached, follows the current writer as a replica, and may be promoted once. It is never demoted
// in place: after HandleDeposition its process restarts.
class VolumeListener {
 public:
  virtual ~VolumeListener() = default;

  // The replica is now at `position`, which is at least every earlier position. Unless `is_contiguous`, records
  // since the previous position were skipped, so cached pages may be stale and must be dropped.
  virtual void HandleAttachment(Lsn position, bool is_contiguous) = 0;

  // Delivers every record after the previous position and up to `position`: whole, durable transactions. Records of
  // one segment are in LSN order; records of different segments are in any order. Pages can already be read at
  // `position`. The views are valid until the call returns.
  virtual void HandleRedo(std::span<const RedoRecord> records, Lsn position) = 0;

  // This server is now the writer, and the log ends at `position`. `is_contiguous` is as in HandleAttachment.
  virtual void HandlePromotion(Lsn position, bool is_contiguous) = 0;

  // This server is no longer the writer, and every wait has failed. The process restarts when the call returns.
  virtual void HandleDeposition() = 0;

  // The oldest snapshot that is in use, or that may still be taken. Polled several times a second.
  virtual Lsn GetOldestSnapshot() = 0;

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

// Thread-safe. Usable from the first HandleAttachment or HandlePromotion on.
class Volume {
 public:
  // Runs on any loop, and must not suspend.
  using ReadCallback = absl::AnyInvocable<void(bool is_valid)>;

  virtual ~Volume() = default;

  // Begins following or competing for the writer role. Call once, from a fiber; returns at once.
  virtual void Start(VolumeListener& listener) = 0;

  [[nodiscard]] virtual VolumeGeometry GetGeometry() const = 0;

  // On the writer, VDL: the last transaction end up to which every record has a write quorum. On a replica, the
  // position of the latest delivery to the listener. One atomic load.
  [[nodiscard]] virtual Lsn GetDurableLsn() const = 0;

  // Suspends until GetDurableLsn() >= lsn. DeadlineExceeded and Aborted (deposed) both leave the outcome unknown.
  virtual absl::Status WaitUntilDurable(Lsn lsn, TimePoint deadline) = 0;

  // Reads the page as of `snapshot` from one copy, hedging and retrying as needed. Suspends, first until `snapshot`
  // is durable. Returns OutOfRange if that version has been collected, and never returns another version. A page
  // that has not changed since `snapshot` is always readable. Returns DataLoss if a record did not apply to the page,
  // until a later one initializes it.
  virtual absl::Status ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline) = 0;

  // Reads the page, or with `query` one cell of it, as of some durable LSN from `min_snapshot` on. Concurrent reads
  // share messages. Never suspends. `callback` runs once, on the caller's loop, within seconds and not during this
  // call, and `page` must live until then. A cell read leaves a partial page or the whole one. A read fails unless one
  // of a few copies can serve it at once: use ReadPage then.
  virtual void StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                         ReadCallback callback) = 0;

  // The methods below are for the writer only.

  // Returns Unavailable, naming the cause, while writes are refused. Never suspends, and is otherwise an atomic load.
  virtual absl::Status CheckWriteAvailability() = 0;

  // Call before an Append that adds data. Returns ResourceExhausted while the storage nodes are using their disk
  // reserves, which are for commits that delete data. A record that only initializes a page frees its disk space. If
  // the reserves run out too, the methods above and below return ResourceExhausted. Costs what CheckWriteAvailability
  // does.
  virtual absl::Status CheckSpace() { return absl::OkStatus(); }

  // Call before every Append, with no latch held. Suspends while too much redo lacks a quorum. Returns Unavailable,
  // naming the cause, while writes are refused; the caller must then not append.
  virtual absl::Status AdmitWrite(TimePoint deadline) = 0;

  // Gives the records consecutive LSNs and queues them. Returns the first record's LSN. Never suspends or fails.
  // `transaction` is not empty. The caller orders appends that touch the same page, by holding its latch.
  virtual Lsn Append(const RedoTransaction& transaction) = 0;

  // True if lease reads are on and, by this server's clock, no other can have become the writer yet. Check it after
  // taking a snapshot. Never suspends.
  [[nodiscard]] virtual bool HasLease() const = 0;

  // Proves that this server was the writer at the time of the call (I9). Call it before revealing what was read, unless
  // a later commit has become durable. Suspends, usually for one round trip to storage, which concurrent calls share.
  virtual absl::Status ConfirmLeadership(TimePoint deadline) = 0;

  // Segments 0 to GetSegmentCount() - 1 may be written.
  [[nodiscard]] virtual uint32_t GetSegmentCount() const = 0;

  // Asks the controller to grow the volume to `segment_count` segments, which takes up to about a second. Does not
  // suspend. An allocator calls it well ahead of need.
  virtual void RequestSegments(uint32_t segment_count) = 0;
};

}  // namespace hexad::volume
