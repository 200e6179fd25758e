#pragma once

#include <mutex>
#include <optional>

#include "protocol/storage.pb.h"
#include "volume/reader/copy_selector.h"
#include "volume/reader/read_counters.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Reads one version of a page from one copy. It asks another when the first refuses or is overdue, and retries until
// its deadline. Thread-safe.
class PageReader {
 public:
  PageReader(VolumeState& state, ReadCounters& counters)
      : state_(state), counters_(counters), selector_(state.options.site) {}

  // `snapshot` is durable. `get_members_at` returns the members that are known to have reached an LSN, or all members.
  absl::Status ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline,
                        absl::FunctionRef<MemberSet(const Route&, Lsn)> get_members_at);

 private:
  struct Round;

  // Asks each full copy at most once. Returns OutOfRange only if the version is gone. `expiry_time` belongs to all
  // rounds of a read: once a copy has replied that it lacks the version, it is the end of the wait for the copies that
  // are down or silent.
  absl::Status RunRound(const Route& route, const pb::ReadPageRequest& request, MemberSet preferred, Page& page,
                        TimePoint deadline, TimePoint& expiry_time);
  void StartRequest(const std::shared_ptr<Round>& round, const Route& route, size_t member, pb::ReadPageRequest request,
                    TimePoint deadline);
  void SendVolumeEpoch(const Node& node);

  VolumeState& state_;
  ReadCounters& counters_;

  // Also guards every Round.
  std::mutex mutex_;
  CopySelector selector_;
};

}  // namespace hexad::volume
