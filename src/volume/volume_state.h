#pragma once

#include <array>

#include "volume/commit_latencies.h"
#include "volume/metadata_poller.h"
#include "volume/segment_positions.h"
#include "volume/tail_index.h"
#include "volume/topology.h"
#include "volume/volume_options.h"
#include "volume/watermark.h"

namespace hexad::volume {

// What the parts of a cluster volume share, in either role. Each member is thread-safe, and lives as long as the
// process.
struct VolumeState {
  Environment& environment;
  metadata::ClusterStore& store;
  const VolumeOptions options;
  Topology topology;
  MetadataPoller metadata;
  CommitLatencies commit_latencies{};
  // The end of the last committed transaction on the writer, and the applied position on a replica.
  LsnWatermark commit_lsn{&commit_latencies.release};
  SegmentPositions segment_positions;
  TailIndex tail_index{segment_positions};
  // Only a writer uses it. It exists from the start, so that a promotion needs no new thread.
  EventLoop& rounds_loop = environment.CreateEventLoop("volume-rounds");
  // Likewise. These send log batches, each to one site, where the bursts of the data streams do not delay a commit. The
  // first also seals them.
  std::array<EventLoop*, 3> log_loops{&environment.CreateEventLoop("volume-log-0"),
                                      &environment.CreateEventLoop("volume-log-1"),
                                      &environment.CreateEventLoop("volume-log-2")};
  EventLoop& distribution_loop = environment.CreateEventLoop("distribution");
};

}  // namespace hexad::volume
