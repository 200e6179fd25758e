#include "storage/etcd_check.h"

#include <algorithm>

#include "metadata/history.h"
#include "protocol/cuts.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

absl::Status RefuseEtcd(std::string_view evidence) {
  RecordProbe("storage.etcd_refused");
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "etcd has lost committed writes, as after a restore from a backup: {}. Start the etcd members on "
                   "their current directories",
                   evidence);
}

}  // namespace

absl::Status CheckEtcdState(const pb::MetadataPosition& position, const pb::VolumeEpoch& volume_epoch,
                            const metadata::NodeView& view) {
  if (!metadata::ContainsPosition(view.history, position)) {
    return RefuseEtcd(
        fmt::format("it lacks the membership change of revision {}, which this node has seen", position.revision()));
  }
  if (!view.volume || HaveSameCuts(volume_epoch, view.volume->volume_epoch())) return absl::OkStatus();
  return RefuseEtcd(fmt::format("its cuts up to epoch {} are not those of this node", volume_epoch.epoch()));
}

absl::Status CheckEtcdIsCurrent(const pb::MetadataPosition& position, const pb::VolumeEpoch& volume_epoch,
                                const metadata::NodeView& view) {
  HEXAD_RETURN_IF_ERROR(CheckEtcdState(position, volume_epoch, view));
  const uint32_t etcd_epoch = view.volume ? view.volume->volume_epoch().epoch() : 0;
  if (volume_epoch.epoch() <= etcd_epoch) return absl::OkStatus();
  return RefuseEtcd(
      fmt::format("this node is in epoch {}, but etcd has gone back to epoch {}", volume_epoch.epoch(), etcd_epoch));
}

absl::Status CheckCopyIsKnown(SegmentId segment, uint64_t copy_id, std::span<const pb::Membership> memberships) {
  const auto membership = std::ranges::find(memberships, segment, &pb::Membership::segment);
  if (membership != memberships.end() &&
      (membership->epoch() > 1 || std::ranges::count(membership->voters(), copy_id, &pb::Copy::id) > 0)) {
    return absl::OkStatus();
  }
  return RefuseEtcd(
      fmt::format("it has never had copy {:016x} of segment {}, which this node holds", copy_id, segment));
}

absl::Status ReportLostVolume(metadata::ClusterStore& cluster_store, const StorageOptions& options,
                              uint64_t incarnation, const metadata::NodeRegistration& registration) {
  if (registration.volume || (registration.node && registration.node->is_etcd_behind())) return absl::OkStatus();
  pb::NodeRecord node;
  node.set_name(options.name);
  node.set_site(options.site);
  node.set_address(options.address);
  node.set_is_log_node(options.is_log_node);
  node.set_incarnation(incarnation);
  node.set_refusal("the data directory is in use, but etcd has no volume");
  node.set_is_etcd_behind(true);
  return cluster_store.RegisterNode(node, GetTime() + options.metadata_timeout).status();
}

void ExitIfStartIsDenied(Environment& environment, const absl::Status& status) {
  if (absl::IsPermissionDenied(status))
    environment.ExitProcess(fmt::format("refusing to start: {}", GetMessage(status)));
}

}  // namespace hexad::storage
