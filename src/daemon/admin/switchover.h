#pragma once

#include <optional>
#include <string>

#include "daemon/admin/cluster_client.h"

namespace hexad {

// Returns a replica that is attached to `writer`, preferably in its site. Suspends.
std::optional<std::string> ChooseSuccessor(ClusterClient& client, const pb::ServerStatus& writer);

// Asks `writer` to hand over, and suspends until `successor` is the writer. Throws if `successor` lacks a quorum, or
// `deadline` passes first.
void SwitchWriter(ClusterClient& client, const pb::ServerStatus& writer, const ProcessConfig& successor,
                  TimePoint deadline);

// Throws if commits use the log segment although all of its voters are draining, so that nobody stops them. Suspends.
void CheckDrainedLogNodesAreUnused(ClusterClient& client, TimePoint deadline);

}  // namespace hexad
