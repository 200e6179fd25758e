#pragma once

#include <memory>

#include "metadata/cluster_store.h"
#include "runtime/environment.h"
#include "volume/volume.h"
#include "volume/volume_options.h"

namespace hexad::volume {

// Returns the volume of the cluster that `store` describes. It must live until the process ends. Once started, it
// listens on `options.peer_address` (protocol/server.proto), and runs elections, recovery and failover by itself.
// It ends the process if the volume belongs to another engine than `options.engine_name`.
std::unique_ptr<Volume> CreateClusterVolume(Environment& environment, metadata::ClusterStore& store,
                                            const VolumeOptions& options);

}  // namespace hexad::volume
