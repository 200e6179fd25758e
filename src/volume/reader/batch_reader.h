#pragma once

#include <atomic>
#include <bitset>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/spin_lock.h"
#include "volume/reader/copy_selector.h"
#include "volume/reader/pending_reads.h"
#include "volume/reader/read_counters.h"
#include "volume/reader/read_relays.h"
#include "volume/reader/read_targets.h"
#include "volume/volume.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Serves Volume::StartRead with one request to each node for all the reads of an interval, and with no fiber or timer
// for a read. The reads that a request leaves unanswered, or has not answered in time, join the next batch and go to
// other copies. Under load, a large cluster's first two attempts go through relays, to one site for each batch. Only a
// read's first result counts. Thread-safe. See journal/decisions/cell_reads.md.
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
  struct Read {
    // Nothing if the tail's records need the whole page.
    [[nodiscard]] std::optional<CellQuery> GetSentQuery() const;

    ReadTicket ticket;
    PageId page_id;
    Lsn min_snapshot;
    // After a membership change the bits may name other copies, which costs at most the fallback.
    MemberSet asked_members = 0;
    StoredQuery query;
    // As of the latest attempt.
    std::shared_ptr<const PageTail> tail;
    const Node* asked_node = nullptr;
    TimePoint queue_time;
  };
  struct Candidates {
    RoutePointer route;
    MemberSet members = 0;
    MemberSet complete_members = 0;
  };
  struct Request;
  struct Batch;
  using RequestPointer = std::shared_ptr<Request>;
  // The state of one loop that starts reads or receives their results.
  struct Caller {
    explicit Caller(EventLoop& loop) : pending_reads(loop) {}

    Caller* next = nullptr;
    PendingReads pending_reads;
    DeliveryQueue deliveries;
    // The loop queues these together, after its current tasks.
    std::vector<Read> unqueued_reads;
  };

  [[nodiscard]] bool HasRelays() const {
    return state_.topology.GetNodeCount() >= state_.options.min_relayed_node_count;
  }
  Caller& GetCurrentCaller();
  // Leaves `reads` empty.
  void QueueReads(std::vector<Read>& reads);

  // Only from Run. Returns the time that its messages count for in the interval.
  Duration SendBatch(std::vector<Read>& reads, bool uses_relays);
  // The segment's full voters besides `asked_members`, and those of all members that are known to be complete.
  Candidates FindCandidates(SegmentId segment, MemberSet asked_members, Lsn required_scl) const;
  // Null if the segment is unknown.
  const SegmentTargets* FindSegmentTargets(SegmentId segment, Lsn required_scl, TimePoint now);
  // The quickest candidates, if there are any.
  std::pair<RoutePointer, MemberSet> SelectMembers(const Read& read, Lsn required_scl, TimePoint now);
  // Adds `read` to the batch's request to `target`. `earlier_attempt_count` is as in Request.
  void AddRead(Batch& batch, Read&& read, const ReadTarget& target, Lsn required_scl, int earlier_attempt_count);
  void SendRequest(const RequestPointer& request, Lsn snapshot, bool is_relayed);
  // Adds the reads of the overdue requests that may be hedged. Returns when to call it again.
  TimePoint CollectOverdueReads(std::vector<Read>& reads);

  void HandleReply(Request& request, const absl::StatusOr<std::string_view>& body);
  absl::Status DeliverResults(const Request& request, std::string_view body, std::bitset<kMaxBatchReadCount>& answered);

  VolumeState& state_;
  ReadCounters& counters_;
  const MemberLookup get_members_at_;

  // A list that is read without a lock. `mutex_` guards additions.
  std::atomic<Caller*> first_caller_ = nullptr;
  std::deque<Caller> callers_;

  alignas(kCacheLineBytes) SpinLock queue_lock_;
  std::vector<Read> queue_;
  // Notified when the queue stops being empty.
  Event queue_event_;

  // Also guards the flags of every Request.
  std::mutex mutex_;
  CopySelector selector_;
  // By the time at which each becomes overdue. Only for Run.
  std::multimap<TimePoint, std::weak_ptr<Request>> sent_requests_;
  // Overdue requests that wait for CopySelector::MayHedge, in that order. Only for Run, like the members below.
  std::deque<std::weak_ptr<Request>> unhedged_requests_;
  ReadRelays relays_;
  SiteSelector sites_;
  // By segment.
  std::vector<SegmentTargets> segment_targets_;
  // As of the current batch. See CopySelector::ClassifyNodes.
  std::vector<NodeState> node_states_;
  // By Node::index: the current batch's request for first attempts, or null.
  std::vector<Request*> first_requests_;
  size_t typical_read_count_ = 1;
};

}  // namespace hexad::volume
