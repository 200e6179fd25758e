#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "metadata/volume_reader.h"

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

  // Suspends.
  absl::Status Refresh(TimePoint deadline);

  [[nodiscard]] const std::optional<pb::VolumeRecord>& GetVolume() const { return volume_; }
  [[nodiscard]] size_t GetSegmentCount() const { return memberships_.size(); }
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
