#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "metadata/volume_reader.h"
#include "runtime/synchronization.h"

namespace hexad::volume {

// A view without its memberships and nodes, and when it was read.
struct ObservedView : metadata::VolumeView {
  TimePoint read_time;
  // When `lease_revision` was first seen: no renewal that began later has succeeded.
  TimePoint lease_seen_time;
  // Since when every read of etcd has succeeded.
  TimePoint connected_time;
  // See metadata::ReportsOldEtcd.
  std::set<std::string> old_etcd_reporters;
};

// Reads etcd periodically and on demand, one read at a time, so views are seen in revision order. Thread-safe.
class MetadataPoller {
 public:
  // `handle_view` runs in the polling fiber, before the view is published.
  MetadataPoller(metadata::ClusterStore& store, Duration period,
                 std::function<void(const metadata::VolumeView&)> handle_view)
      : reader_(store), period_(period), handle_view_(std::move(handle_view)) {}

  [[noreturn]] void Run();

  // Never null. Its revision is 0 until the first read succeeds.
  [[nodiscard]] std::shared_ptr<const ObservedView> GetView() const;
  // Starts a read soon. Does not suspend.
  void RequestRefresh() { refresh_requested_.Notify(); }
  // Suspends until the next read succeeds or `deadline` passes, and returns the latest view either way.
  std::shared_ptr<const ObservedView> WaitForView(TimePoint deadline);
  // The same, but reads etcd at once and until the view has at least `min_revision`.
  std::shared_ptr<const ObservedView> WaitForRevision(metadata::Revision min_revision, TimePoint deadline);

 private:
  void PublishView(metadata::VolumeView view, bool follows_failure);

  metadata::VolumeReader reader_;
  const Duration period_;
  const std::function<void(const metadata::VolumeView&)> handle_view_;
  Event refresh_requested_;
  mutable std::mutex mutex_;
  ConditionVariable view_published_;
  std::shared_ptr<const ObservedView> view_ = std::make_shared<ObservedView>();
};

}  // namespace hexad::volume
