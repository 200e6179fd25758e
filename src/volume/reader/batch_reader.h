#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "volume/reader/copy_selector.h"
#include "volume/reader/read_counters.h"
#include "volume/volume.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Serves Volume::StartRead with one request to each node for all the reads of an interval, and with no fiber or timer
// for a read. The reads that a request leaves unanswered, or has not answered in time, join the next batch and go to
// other copies. Only a read's first result counts. Thread-safe. See journal/cell_reads.md.
class BatchReader {
 public:
  // Returns the members that are known to have reached an LSN, or all members.
  using MemberLookup = std::function<MemberSet(const Route&, Lsn)>;

  BatchReader(VolumeState& state, ReadCounters& counters, MemberLookup get_members_at);

  // Sends the batches. Call it once, in a fiber of its own.
  [[noreturn]] void Run();

  // `min_snapshot` is durable.
  void StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                 Volume::ReadCallback callback);

 private:
  struct Read;
  struct Request;
  using ReadPointer = std::shared_ptr<Read>;
  using RequestPointer = std::shared_ptr<Request>;

  // Only from Run.
  void SendBatch(std::vector<ReadPointer>& reads);
  void SendRequest(const RequestPointer& request, Lsn snapshot);
  // Adds the reads of the requests that have become overdue. Returns when the next one does.
  TimePoint CollectOverdueReads(std::vector<ReadPointer>& reads);

  void HandleReply(Request& request, const absl::StatusOr<std::string_view>& body);
  absl::Status CompleteReads(const Request& request, std::string_view body);
  void QueueReads(std::span<const ReadPointer> reads);

  VolumeState& state_;
  ReadCounters& counters_;
  const MemberLookup get_members_at_;

  SpinLock queue_lock_;
  std::vector<ReadPointer> queue_;
  // Notified when the queue stops being empty.
  Event queue_event_;

  // Also guards the flags of every Request.
  std::mutex mutex_;
  CopySelector selector_;
  // By the time at which each becomes overdue. Only for Run.
  std::multimap<TimePoint, std::weak_ptr<Request>> sent_requests_;
};

}  // namespace hexad::volume
