#pragma once

#include "protocol/server.pb.h"
#include "runtime/metrics.h"

namespace hexad::volume {

void ExportMetrics(const pb::ServerStatus& status, MetricSink& sink);

}  // namespace hexad::volume
