// Stops a server, controller or storage node whose name has moved to another host. Its own process.toml cannot show
// that, and its certificate stays valid. No commit depends on this check.
#pragma once

#include "config/cluster_config.h"
#include "config/process_directory.h"
#include "metadata/cluster_store.h"
#include "runtime/environment.h"

namespace hexad {

// Call from a fiber, once `process` listens on its host, so that a start on the wrong machine replaces nothing.
// Periodically calls ClusterStore::RegisterHost, and sends this process SIGTERM once it has been replaced.
void StartHostMonitor(Environment& environment, metadata::ClusterStore& store, const ProcessDirectory& directory,
                      const ProcessConfig& process);

}  // namespace hexad
