#pragma once

#include "engine/transaction/components.h"

namespace hexad::engine {

// Serves the maintenance queue until it is empty: merges sparse nodes, frees the pages of dropped trees, and finds the
// pages that earlier writers left free. Each step is one small commit, so a crash may interrupt it anywhere.
// At most one call runs at a time. Suspends.
void RunMaintenance(Components& engine);

}  // namespace hexad::engine
