#include "backup/cluster_view.h"

#include "protocol/cuts.h"
#include "runtime/check.h"

namespace hexad::backup {

absl::Status ClusterView::Refresh(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(metadata::VolumeView view, reader_.ReadChanges(revision_, history_, deadline));
  if (volume_ && (!view.volume || view.volume->volume_id() != volume_->volume_id())) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "etcd no longer has the volume {:016x}",
                     volume_->volume_id());
  }
  revision_ = view.revision;
  history_ = std::move(view.history);
  volume_ = std::move(view.volume);
  for (pb::Membership& membership : view.memberships) {
    const SegmentId segment = membership.segment();
    if (segment >= memberships_.size()) memberships_.resize(size_t{segment} + 1);
    memberships_[segment] = std::move(membership);
  }
  for (const pb::NodeRecord& node : view.nodes) node_addresses_[node.name()] = node.address();
  return absl::OkStatus();
}

Lsn ClusterView::GetOpenedLsn() const { return hexad::GetOpenedLsn(volume_->volume_epoch()); }

std::optional<uint64_t> ClusterView::FindCutId(Epoch epoch) const {
  for (const pb::Cut& cut : volume_->volume_epoch().cuts()) {
    if (cut.opened_epoch() == epoch) return cut.id();
  }
  return std::nullopt;
}

bool ClusterView::ExcludesCut(Epoch epoch, uint64_t cut_id) const {
  return epoch > volume_->volume_epoch().pruned_epoch() && epoch <= GetOpenedLsn().GetEpoch() &&
         FindCutId(epoch) != cut_id;
}

std::vector<ClusterView::Voter> ClusterView::ListFullVoters(SegmentId segment) const {
  std::vector<Voter> voters;
  if (segment >= memberships_.size()) return voters;
  for (const pb::Copy& copy : memberships_[segment].voters()) {
    const auto address = node_addresses_.find(copy.node());
    if (!copy.log_only() && address != node_addresses_.end())
      voters.push_back({copy.id(), copy.node(), address->second});
  }
  return voters;
}

}  // namespace hexad::backup
