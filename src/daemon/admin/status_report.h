#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "daemon/admin/cluster_client.h"

namespace hexad {

// What `hexad status` shows. Its parts come from different processes, so each is available without the others.
struct StatusReport {
  // Empty if writes are possible.
  [[nodiscard]] std::string GetWriteRefusal() const;
  // Empty if writes are possible, every process takes part, and every segment has six live copies. A storage node
  // counts only if it has answered the controller within `max_report_age`.
  [[nodiscard]] std::string DescribeHealthProblem(std::chrono::duration<double> max_report_age) const;

  std::vector<pb::ServerStatus> servers;
  // Absent if no controller replies.
  std::optional<pb::ClusterStatus> cluster;
  size_t etcd_member_count = 0;
  std::vector<std::string> unhealthy_etcd_members;
  // From ClusterClient::DescribeEtcdWait.
  std::string etcd_wait;
};

// Suspends.
StatusReport FetchStatusReport(ClusterClient& client, bool include_segments);
// Suspends until the cluster is healthy, and returns an empty string, or else its problem at `deadline`. Only what the
// nodes report after `start_time` counts, so one that has just been restarted is not mistaken for ready. Calls
// `handle_problem`, which may throw, each time that it finds one.
std::string WaitUntilHealthy(
    ClusterClient& client, TimePoint start_time, TimePoint deadline,
    const std::function<void()>& handle_problem = [] {});

// Lists the nodes that need attention or, with `list_all_nodes`, every node.
std::string FormatStatusText(const StatusReport& report, bool list_all_nodes);
nlohmann::json ConvertStatusToJson(const StatusReport& report);

// For example "3 copies being built, 1.2GiB of 4GiB, about 12s left". Empty if there are none.
std::string DescribeRepairs(const pb::ClusterStatus& cluster);

}  // namespace hexad
