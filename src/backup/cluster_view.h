#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "metadata/volume_reader.h"
#include "protocol/lsn.h"

namespace hexad::backup {

// The volume record, the data segments' memberships and the nodes, as last read from etcd. One fiber refreshes it, and
// others of its loop may read it between their suspensions.
class ClusterView {
 public:
  struct Voter {
    uint64_t copy_id = 0;
    std::string node;
    std::string address;
  };

  explicit ClusterView(metadata::ClusterStore& store) : reader_(store) {}

  // Once it has the volume, it accepts no etcd without it. Suspends.
  absl::Status Refresh(TimePoint deadline);

  [[nodiscard]] const std::optional<pb::VolumeRecord>& GetVolume() const { return volume_; }
  [[nodiscard]] size_t GetSegmentCount() const { return memberships_.size(); }
  // The start of the newest opened epoch. Requires the volume, as the next two do.
  [[nodiscard]] Lsn GetOpenedLsn() const;
  // Cut.id of the cut that opened `epoch`. Empty if there is none, or if it has been pruned.
  [[nodiscard]] std::optional<uint64_t> FindCutId(Epoch epoch) const;
  // True if the cuts show that this volume has not opened `epoch` with `cut_id`, and never will.
  [[nodiscard]] bool ExcludesCut(Epoch epoch, uint64_t cut_id) const;
  // Empty for an unknown segment.
  [[nodiscard]] std::vector<Voter> ListFullVoters(SegmentId segment) const;

 private:
  metadata::VolumeReader reader_;
  metadata::Revision revision_ = 0;
  pb::MetadataHistory history_;
  std::optional<pb::VolumeRecord> volume_;
  std::vector<pb::Membership> memberships_;
  std::map<std::string, std::string> node_addresses_;
};

}  // namespace hexad::backup
