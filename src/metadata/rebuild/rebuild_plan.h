// Derives etcd's contents from the storage nodes' disks. No I/O. docs/metadata_rebuild.md says why the result is safe.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "metadata/generation_store.h"
#include "metadata/rebuild.pb.h"

namespace hexad::metadata {

// etcd may have had claims that no node has seen. Their servers must find every node in a later epoch.
inline constexpr uint32_t kRebuildEpochMargin = 256;

// By node name.
using DiskReports = std::map<std::string, pb::DiskReport>;

struct RebuildPlan {
  Generation generation = 0;
  pb::VolumeRecord volume;
  // In segment order, with that of the log segment last if there is one.
  std::vector<pb::Membership> memberships;
  std::vector<pb::NodeRecord> nodes;
  // Its revision is 0 if no node has any.
  pb::MirroredRecords records;
};

// `nodes` has the name, site, address and role of every storage node of the cluster. Each one without a report counts
// as lost. FailedPrecondition, which names the nodes that are needed, if the reports may lack an acknowledged commit.
// `controller_reports` may add cuts that only lost nodes had.
absl::StatusOr<RebuildPlan> PlanRebuild(std::vector<pb::NodeRecord> nodes, const DiskReports& reports,
                                        absl::FunctionRef<uint64_t()> draw_random,
                                        const DiskReports& controller_reports = {});

// True if the node `name` has not reported an intact disk of a volume.
bool HasLostDisk(const DiskReports& reports, const std::string& name);

}  // namespace hexad::metadata
