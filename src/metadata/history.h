// Tells whether an etcd holds every membership change that a process has seen. No I/O.
// See journal/decisions/disk_identity.md.
//
// Revisions cannot: an etcd that was restored from a backup goes on counting, and reuses the revisions that it lost. So
// membership changes are grouped in terms. A term is a run of consecutive updates by one controller, and has a random
// id. A restore breaks the run, so it ends the term at the backup's last change for good.
#pragma once

#include <cstdint>

#include "metadata/key_value_store.h"
#include "protocol/cluster.pb.h"

namespace hexad::metadata {

// The newest change in `history`. Its revision is 0 if there is none.
pb::MetadataPosition GetNewestPosition(const pb::MetadataHistory& history);

// False if `history` lacks the change at `position`: it is older, or has diverged.
bool ContainsPosition(const pb::MetadataHistory& history, const pb::MetadataPosition& position);

// Makes `term_id` the last term, unless it is that already. The oldest terms are pruned.
void EnterTerm(uint64_t term_id, pb::MetadataHistory& history);

// Records the revision at which etcd stored `history`, which is that of the last term's newest change.
void SetNewestRevision(Revision revision, pb::MetadataHistory& history);

}  // namespace hexad::metadata
