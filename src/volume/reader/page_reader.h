#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "protocol/storage.pb.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Reads a page from one copy: one of the quickest that are likely to have it, and if possible the same one each
// time, so that the nodes do not all cache the same pages. It asks a second copy when the first refuses,
// or is slower than 98% of recent reads. Latencies come in bursts that this estimate cannot follow, so while hedges
// exceed their budget, a read waits much longer for its first copy. Thread-safe.
class PageReader {
 public:
  explicit PageReader(VolumeState& state) : state_(state) {}

  // `snapshot` is durable. `get_members_at` returns the members that are known to have reached an LSN, or all members.
  absl::Status ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline,
                        absl::FunctionRef<MemberSet(const Route&, Lsn)> get_members_at);

  [[nodiscard]] uint64_t GetReadCount() const { return read_count_; }
  [[nodiscard]] uint64_t GetRequestCount() const { return request_count_; }

 private:
  struct NodeLoad {
    Duration smoothed_latency{};
    int outstanding_count = 0;
    // Outstanding requests that have been hedged.
    int overdue_count = 0;
    int consecutive_failure_count = 0;
    TimePoint avoid_until;
  };
  struct Round;

  // Asks each full copy at most once.
  absl::Status RunRound(const Route& route, const pb::ReadPageRequest& request, MemberSet preferred, Page& page,
                        TimePoint deadline);
  void StartRequest(const std::shared_ptr<Round>& round, const Route& route, size_t member, pb::ReadPageRequest request,
                    TimePoint deadline);
  void SendVolumeEpoch(const Node& node);

  // These need `mutex_`.
  NodeLoad& GetLoad(const Node& node);
  size_t ChooseMember(const Route& route, PageIndex page, MemberSet candidates, MemberSet preferred, TimePoint now);
  void RecordOutcome(NodeLoad& load, const absl::Status& status, Duration latency, TimePoint now);

  VolumeState& state_;
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> request_count_ = 0;

  // Also guards every Round.
  std::mutex mutex_;
  // Indexed by Node::index.
  std::deque<NodeLoad> loads_;
  Duration hedge_delay_ = 5ms;
  // Each read adds a fraction, and each hedge takes one.
  double hedge_budget_ = 64;
};

}  // namespace hexad::volume
