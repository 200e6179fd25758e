// Reports what a controller knows, for `hexad status`, the status page and Prometheus. No I/O.
#pragma once

#include "controller/controller.pb.h"
#include "controller/leadership.h"
#include "controller/server_monitor.h"
#include "runtime/metrics.h"

namespace hexad::controller {

struct StatusSources {
  const ControllerOptions& options;
  const ClusterState& state;
  const Leadership& leadership;
  const ServerMonitor& server_monitor;
  // See PauseDetector. What was observed before it is stale.
  TimePoint resume_time = TimePoint::min();
};

// Fills in only the volume, its nodes and its segments.
pb::ClusterStatus BuildStorageStatus(const ClusterState& state, const pb::ClusterStatusRequest& request, TimePoint now);

pb::ClusterStatus BuildClusterStatus(const StatusSources& sources, const pb::ClusterStatusRequest& request,
                                     TimePoint now);

void ExportStatusMetrics(const pb::ClusterStatus& status, MetricSink& sink);

}  // namespace hexad::controller
