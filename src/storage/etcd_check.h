#pragma once

#include <span>

#include "absl/status/status.h"
#include "metadata/cluster_store.h"
#include "runtime/environment.h"
#include "storage/storage_options.h"

namespace hexad::storage {

// Returns FailedPrecondition if `view` lacks the membership change at `position`, which the node has seen, or disagrees
// with the cuts in the node's `volume_epoch`. That epoch may be the newer one, since a fence can overtake a read of
// etcd.
absl::Status CheckEtcdState(const pb::MetadataPosition& position, const pb::VolumeEpoch& volume_epoch,
                            const metadata::NodeView& view);

// Also requires that etcd has reached `volume_epoch`. For a view that was read after the node entered that epoch.
absl::Status CheckEtcdIsCurrent(const pb::MetadataPosition& position, const pb::VolumeEpoch& volume_epoch,
                                const metadata::NodeView& view);

// For a directory that has no MetadataPosition, as format version 1 wrote none. Returns FailedPrecondition if no state
// of etcd up to `memberships`, which are all of the volume's, can have named the copy: its segment does not exist yet,
// or still has a first membership without it.
absl::Status CheckCopyIsKnown(SegmentId segment, uint64_t copy_id, std::span<const pb::Membership> memberships);

// For a node that has seen a volume. If `registration` shows an etcd without any, registers the node as one
// that refuses this etcd, so that no controller creates a new volume there. Suspends.
absl::Status ReportLostVolume(metadata::ClusterStore& cluster_store, const StorageOptions& options,
                              uint64_t incarnation, const metadata::NodeRegistration& registration);

// Ends the process if etcd has denied a request of the node's start. A member that had not yet read the node's
// revocation may have admitted the earlier ones.
void ExitIfStartIsDenied(Environment& environment, const absl::Status& status);

}  // namespace hexad::storage
