#pragma once

#include <cstdint>

#include "volume/writer/append_stream.h"

namespace hexad::volume {

// One log node's subscription to the log batches of another, its *source*. It decides when the writer may stop sending
// to that node itself. Duplicates are harmless, so both send while it is in doubt. Not thread-safe.
class ForwardedFeed {
 public:
  struct Observation {
    TimePoint now;
    // Null if the node should have no subscription.
    const Node* source;
    // The node's, its source's, and the highest of any log node.
    Lsn scl;
    Lsn source_scl;
    Lsn highest_scl;
    // No pending batch has completed for `spare_delay`.
    bool is_paused;
    // None has for so long that every source may have stalled.
    bool is_suspect;
  };

  // Call every few milliseconds while batches are pending. Returns true if the writer need not send to the node.
  bool Update(const Observation& observation, const VolumeOptions& options, AppendStream& stream);
  // Null ends the subscription.
  void SetSource(const Node* source, AppendStream& stream);

 private:
  const Node* source_ = nullptr;
  uint64_t subscription_id_ = 0;
  // No subscription starts before this.
  TimePoint retry_time_ = TimePoint::min();
  // The writer sends until then.
  TimePoint direct_end_time_;
  // How far the subscription has brought the node, and when that last rose or was the highest SCL.
  Lsn reached_lsn_;
  TimePoint progress_time_;
  // The source had acknowledged this LSN at this time.
  Lsn awaited_lsn_;
  TimePoint awaited_time_;
};

}  // namespace hexad::volume
