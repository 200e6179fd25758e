#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "daemon/admin/cluster_client.h"

namespace hexad {

// A proxy of the cluster file, as the servers see it. It may listen where the operator cannot reach it.
struct ProxyStatus {
  std::string name;
  std::string site;
  bool follows_writer = false;
  // On all servers.
  size_t session_count = 0;
};

std::vector<ProxyStatus> ListProxyStatuses(const ClusterConfig& config, const std::vector<pb::ServerStatus>& servers);

// What `hexad status` shows. Its parts come from different processes, so each is available without the others.
struct StatusReport {
  // Empty if writes are possible.
  [[nodiscard]] std::string GetWriteRefusal() const;
  [[nodiscard]] bool HasEtcdLeader() const {
    return etcd_wait.empty() &&
           (unhealthy_etcd_members.empty() || unhealthy_etcd_members.size() * 2 < etcd_member_count);
  }
  // True if a controller or the survey knows the current nodes and segments.
  [[nodiscard]] bool IsStorageKnown() const {
    return surveyed_storage || (cluster && cluster->unknown_reason().empty());
  }
  // The nodes and segments from that source. Otherwise they are as a controller last knew them, or empty.
  [[nodiscard]] const pb::ClusterStatus& GetStorageStatus() const;
  // Empty if nothing waits, every process takes part, and every segment has six verified copies. A storage node
  // counts only if it has answered the controller within `max_report_age`.
  [[nodiscard]] std::string DescribeHealthProblem(std::chrono::duration<double> max_report_age) const;

  std::vector<pb::ServerStatus> servers;
  std::vector<ProxyStatus> proxies;
  // Absent if no controller replies.
  std::optional<pb::ClusterStatus> cluster;
  // Those that run without the cluster file's [backup] table.
  std::vector<std::string> controllers_without_backup;
  size_t etcd_member_count = 0;
  std::vector<std::string> unhealthy_etcd_members;
  // Those whose supervisor answers. Fetched only while etcd has no leader.
  std::set<std::string> running_etcd_members;
  // The names, or else the peer URLs, of the voters that the cluster file lacks.
  std::vector<std::string> unlisted_etcd_voters;
  // Names a storage node that is up on another host than the cluster file's, if there is one.
  std::string host_mismatch;
  // What etcd's members wait for, with the command that ends the wait and its risk. Empty unless they hold back.
  std::string etcd_wait;
  // The command's own survey of the nodes, if no controller knows their state.
  std::optional<pb::ClusterStatus> surveyed_storage;
  // That survey found that the writer has asked for more segments than exist.
  bool is_growth_requested = false;
  // `hexad local` manages the processes.
  bool is_local = false;
  // The cluster was created with --no-servers.
  bool are_servers_omitted = false;
};

// Suspends.
StatusReport FetchStatusReport(ClusterClient& client, bool include_segments);
// Suspends until the cluster is healthy, and returns an empty string, or else its problem at `deadline`. Only what the
// nodes report after `start_time` counts, so one that has just been restarted is not mistaken for ready. Calls
// `handle_problem`, which may throw, each time that it finds one.
std::string WaitUntilHealthy(
    ClusterClient& client, TimePoint start_time, TimePoint deadline,
    const std::function<void()>& handle_problem = [] {});

// One line: what the cluster waits for, the command that ends the wait, and its risk. Empty if nothing waits.
std::string DescribeWait(const StatusReport& report);
// The same for the copies that no node has disk space for. Empty if there are none.
std::string DescribeUnplacedCopies(const pb::ClusterStatus& cluster);

// Empty if `names` is.
std::string DescribeControllersWithoutBackup(const std::vector<std::string>& names);

// Lists the nodes that need attention or, with `list_all_nodes`, every node.
std::string FormatStatusText(const StatusReport& report, bool list_all_nodes);
nlohmann::json ConvertStatusToJson(const StatusReport& report);

// For example "3 copies being built, 1.2GiB of 4GiB, about 12s left". Empty if there are none.
std::string DescribeRepairs(const pb::ClusterStatus& cluster);

// Joins the first few of `values`, and counts the others.
template <typename Range>
std::string FormatShortList(const Range& values) {
  constexpr ptrdiff_t kMaxListedCount = 12;
  const ptrdiff_t listed_count = std::min<ptrdiff_t>(std::ssize(values), kMaxListedCount);
  const ptrdiff_t omitted_count = std::ssize(values) - listed_count;
  return fmt::format("{}{}", fmt::join(values.begin(), values.begin() + listed_count, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

}  // namespace hexad
