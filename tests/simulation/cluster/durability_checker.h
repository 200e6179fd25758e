#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "metadata/cluster_store.h"
#include "protocol/redo_record.h"
#include "simulation/cluster/distribution_checker.h"
#include "simulation/machine.h"

namespace hexad::simulation {

// Checks P1 below the storage node's code: it searches the bytes that each disk syncs for a marker that the commit
// wrote. A marker is random, so that neither compression nor redo differencing alters it.
class DurabilityChecker {
 public:
  static constexpr size_t kMarkerBytes = 32;

  // `store` must not suspend.
  explicit DurabilityChecker(metadata::ClusterStore& store) : store_(store) {}

  // Also passes its synced data to the DistributionChecker.
  void WatchDisk(Machine& machine);
  DistributionChecker& GetDistributionChecker() { return distribution_checker_; }
  // Notes the segments to which the tracked markers are written.
  void RecordAppend(const RedoTransaction& transaction);

  // Call before etcd loses its data. Until it has a volume again, commits are checked against its last memberships.
  void SaveMemberships() { saved_view_ = ReadView(); }

  // Replaces the client's previous marker. Call before the commit.
  void TrackMarker(size_t client_index, std::string_view marker);
  // Stops tracking the marker. DataLoss unless, in the log segment or in each of its segments, the disks of four
  // current voters have synced it, counting at most two in any site. That also holds for a writer with an outdated
  // membership (I10).
  absl::Status CheckMarker(size_t client_index);

 private:
  struct TrackedCommit {
    std::string marker;
    bool is_appended = false;
    std::set<SegmentId> segments;
    std::set<std::string> nodes;
  };

  [[nodiscard]] metadata::VolumeView ReadView() const;

  metadata::ClusterStore& store_;
  DistributionChecker distribution_checker_{store_};
  metadata::VolumeView saved_view_;
  std::map<size_t, TrackedCommit> commits_;
};

}  // namespace hexad::simulation
