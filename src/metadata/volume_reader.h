// Reads the changes of the volume's metadata for one process, without skipping any after a restore of etcd.
#pragma once

#include "metadata/cluster_store.h"

namespace hexad::metadata {

// A restored etcd reuses revisions, so the changes since `known_revision` can omit some that the caller has never seen.
// The reader then returns every record. One fiber owns it.
class VolumeReader {
 public:
  explicit VolumeReader(ClusterStore& store) : store_(store) {}

  // As ClusterStore::ReadVolume. `known_history` has the newest membership change that the caller has applied, and
  // must not change during the call.
  absl::StatusOr<VolumeView> ReadChanges(Revision known_revision, const pb::MetadataHistory& known_history,
                                         TimePoint deadline);

 private:
  ClusterStore& store_;
  // The caller's `known_revision` when a restore was suspected. It stays suspect until the caller applies a later view.
  std::optional<Revision> suspect_revision_;
  // Empty after a failed read.
  std::optional<TimePoint> last_read_time_;
};

}  // namespace hexad::metadata
