#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/admin/cluster_client.h"

namespace hexad::cli {

// What `hexad status` shows. Its parts come from different processes, so each is available without the others.
struct StatusReport {
  // Empty if writes are possible.
  [[nodiscard]] std::string GetWriteRefusal() const;

  std::vector<pb::ServerStatus> servers;
  // Absent if no controller replies.
  std::optional<pb::ClusterStatus> cluster;
  size_t etcd_member_count = 0;
  std::vector<std::string> unhealthy_etcd_members;
};

// Suspends.
StatusReport FetchStatusReport(ClusterClient& client, bool include_segments);

// Lists the nodes that need attention or, with `list_all_nodes`, every node.
std::string FormatStatusText(const StatusReport& report, bool list_all_nodes);
nlohmann::json ConvertStatusToJson(const StatusReport& report);

// For example "3 copies being built, 1.2GiB of 4GiB, about 12s left". Empty if there are none.
std::string DescribeRepairs(const pb::ClusterStatus& cluster);

}  // namespace hexad::cli
