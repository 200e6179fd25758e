#pragma once

#include "absl/status/status.h"
#include "metadata/cluster_store.h"

namespace hexad::storage {

// Returns FailedPrecondition if `view` lacks the membership change at `position`, which the node has seen, or disagrees
// with the cuts in the node's `volume_epoch`. That epoch may be the newer one, since a fence can overtake a read of
// etcd.
absl::Status CheckEtcdState(const pb::MetadataPosition& position, const pb::VolumeEpoch& volume_epoch,
                            const metadata::NodeView& view);

// Also requires that etcd has reached `volume_epoch`. For a view that was read after the node entered that epoch.
absl::Status CheckEtcdIsCurrent(const pb::MetadataPosition& position, const pb::VolumeEpoch& volume_epoch,
                                const metadata::NodeView& view);

}  // namespace hexad::storage
