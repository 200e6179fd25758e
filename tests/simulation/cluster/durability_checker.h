#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "simulation/machine.h"

namespace hexad::simulation {

// Checks P1 below the storage node's code: it searches the bytes that each disk syncs for a marker that the commit
// wrote. A marker is random, so that neither compression nor redo differencing alters it.
class DurabilityChecker {
 public:
  static constexpr size_t kMarkerBytes = 32;

  void WatchDisk(Machine& machine);

  // Replaces the client's previous marker. Call before the commit.
  void TrackMarker(size_t client_index, std::string_view marker);
  // Stops tracking the marker. DataLoss unless four disks have synced it, counting at most two in any site.
  absl::Status CheckMarker(size_t client_index);

 private:
  struct TrackedCommit {
    std::string marker;
    std::vector<const Machine*> machines;
  };

  std::map<size_t, TrackedCommit> commits_;
};

}  // namespace hexad::simulation
