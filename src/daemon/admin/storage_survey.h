#pragma once

#include <optional>

#include "daemon/admin/cluster_client.h"

namespace hexad {

// The nodes and segments of a ClusterStatus without a controller: reads etcd, and polls every node once. Absent if etcd
// does not answer. Sets `is_growth_requested` if the writer has asked for more segments than exist. Suspends.
std::optional<pb::ClusterStatus> SurveyStorageNodes(ClusterClient& client, bool& is_growth_requested);

}  // namespace hexad
