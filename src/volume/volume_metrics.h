#pragma once

#include "protocol/server.pb.h"
#include "runtime/metrics.h"
#include "volume/commit_latencies.h"
#include "volume/reader/read_counters.h"

namespace hexad::volume {

void ExportMetrics(const pb::ServerStatus& status, MetricSink& sink);
void ExportMetrics(const CommitLatencies& latencies, MetricSink& sink);
void ExportReplicaLag(const std::string& replica_name, double lag_seconds, MetricSink& sink);
void ExportMetrics(const ReadCounters& counters, MetricSink& sink);

}  // namespace hexad::volume
