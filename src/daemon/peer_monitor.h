#pragma once

#include <functional>
#include <string>
#include <vector>

#include "daemon/admin/cluster_client.h"

namespace hexad {

// For a controller's status. Every few seconds, passes to `report` the other controllers that do not reply and the
// members of etcd that cannot serve a read. A member that only etcd's records list is named by its address.
[[noreturn]] void MonitorPeers(Network& network, ClusterClient& client,
                               const std::function<void(std::vector<std::string>)>& report);

}  // namespace hexad
