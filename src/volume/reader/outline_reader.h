#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <span>

#include "volume/volume.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Serves Volume::ReadOutlines on all nodes at once. Thread-safe. See journal/decisions/verification_under_load.md.
class OutlineReader {
 public:
  explicit OutlineReader(VolumeState& state) : state_(state) {}

  // `snapshot` is durable. Suspends.
  void ReadOutlines(std::span<const PageId> page_ids, Lsn snapshot, Volume::OutlineVisitor visit);

 private:
  class Call;

  VolumeState& state_;
  std::atomic<size_t> call_count_ = 0;
  std::mutex mutex_;
  // When a request to each node last failed. Such a node is avoided for a while.
  std::map<const Node*, TimePoint> failure_times_;
};

}  // namespace hexad::volume
