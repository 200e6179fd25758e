#pragma once

#include "absl/status/status.h"
#include "metadata/cluster_store.h"

namespace hexad::storage {

// Returns FailedPrecondition if `history` lacks the membership change at `position`, which a node has acted on.
absl::Status CheckHistory(const pb::MetadataPosition& position, const pb::MetadataHistory& history);

// The same for a whole state of etcd, which must also agree with the cuts in the node's `volume_epoch`. That epoch may
// be the newer one, since a fence can overtake a read of etcd.
absl::Status CheckEtcdState(const pb::MetadataPosition& position, const pb::VolumeEpoch& volume_epoch,
                            const metadata::NodeView& view);

// Also requires that etcd has reached `volume_epoch`. For a view that was read after the node entered that epoch.
absl::Status CheckEtcdIsCurrent(const pb::MetadataPosition& position, const pb::VolumeEpoch& volume_epoch,
                                const metadata::NodeView& view);

}  // namespace hexad::storage
