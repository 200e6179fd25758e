#pragma once

#include "engine/transaction/components.h"

namespace hexad::engine {

// Merges a sparse node with a sibling, or replaces a root by its only child, in a commit of its own. Queues the
// merges that this makes possible. Suspends and throws Error.
//
// Only the maintenance worker may call it. Nothing else frees a node, so page ids that it has read stay valid.
void MergeNode(Components& engine, const CallContext& context, const MergeRequest& request);

}  // namespace hexad::engine
