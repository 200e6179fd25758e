// The text form of a StatusReport.
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>

#include "daemon/admin/backup_setup.h"
#include "daemon/admin/status_report.h"
#include "protocol/log_segment.h"
#include "protocol/lsn.h"
#include "protocol/server_role.h"
#include "runtime/host/units.h"

namespace hexad {
namespace {

using Row = std::vector<std::string>;

// Pads each cell but a row's last to the width of its column.
std::string FormatTable(const std::vector<Row>& rows) {
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column)
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    text += row.back() + "\n";
  }
  return text;
}

std::string FormatLsn(uint64_t value) { return fmt::format("{}", Lsn::FromValue(value)); }

std::string FormatSeconds(double seconds) {
  return FormatDuration(std::chrono::ceil<std::chrono::seconds>(std::chrono::duration<double>(seconds)));
}

std::string FormatSegments(const google::protobuf::RepeatedField<uint32_t>& segments) {
  Row names;
  for (const SegmentId segment : segments) {
    names.insert(segment == kLogSegment ? names.begin() : names.end(),
                 segment == kLogSegment ? "log" : std::to_string(segment));
  }
  return FormatShortList(names);
}

// Empty if the cluster has no log nodes.
std::string DescribeLogSegment(const pb::ClusterStatus& cluster, bool has_writer) {
  const pb::ClusterStatus::LogSegment& log = cluster.log_segment();
  if (log.voter_count() == 0) {
    const bool is_awaited = std::ranges::any_of(
        cluster.nodes(), [](const auto& node) { return node.is_log_node() && !node.is_draining(); });
    return is_awaited ? "NOT IN USE: it needs three live log nodes in each site" : "";
  }
  std::string text = fmt::format("{}/{} voters live", log.live_voter_count(), log.voter_count());
  if (!log.missing_nodes().empty()) text += "; not " + FormatShortList(log.missing_nodes());
  if (!has_writer || log.is_in_use() == log.should_be_used()) return text;
  return fmt::format("{}; {} until the next `hexad switchover`", text,
                     log.is_in_use() ? "drained, but IN USE" : "NOT IN USE");
}

void AddWriteRows(const StatusReport& report, std::vector<Row>& rows) {
  const pb::ServerStatus* writer = FindWriter(report.servers);
  const std::string refusal = report.GetWriteRefusal();
  const std::string wait = DescribeWait(report);
  if (refusal.empty()) {
    std::string limitation = wait;
    if (writer != nullptr && !writer->growth_refusal().empty()) {
      limitation = wait.empty() ? writer->growth_refusal() : writer->growth_refusal() + "; " + wait;
    }
    rows.push_back({"Writes", limitation.empty() ? "accepted" : "accepted, but " + limitation});
  } else {
    // A writer may have a reason of its own.
    const bool shows_refusal = wait.empty() || (writer != nullptr && refusal != wait);
    rows.push_back({"Writes", fmt::format("REFUSED: {}{}{}", shows_refusal ? refusal : "",
                                          shows_refusal && !wait.empty() ? "; " : "", wait)});
  }
  if (const pb::ClusterStatus& storage = report.GetStorageStatus(); storage.blocked_segments_size() > 0) {
    rows.push_back({"Blocked segments", FormatSegments(storage.blocked_segments())});
    rows.push_back({"Blocking nodes", FormatShortList(storage.blocking_nodes())});
  } else if (writer && writer->blocked_segments_size() > 0) {
    rows.push_back({"Blocked segments", FormatSegments(writer->blocked_segments())});
    rows.push_back({"Blocking nodes", FormatShortList(writer->unreachable_nodes())});
  }
  if (writer == nullptr) return;
  rows.push_back({"Writer", fmt::format("{}, epoch {}{}", writer->name(), writer->epoch(),
                                        writer->has_lease() ? "" : ", WITHOUT A LEASE")});
  rows.push_back({"Log", fmt::format("last {}, complete (VCL) {}, durable (VDL) {}, minimum read point {}",
                                     FormatLsn(writer->last_lsn()), FormatLsn(writer->complete_lsn()),
                                     FormatLsn(writer->durable_lsn()), FormatLsn(writer->min_read_point()))});
  const std::string rate = report.cluster ? fmt::format("{:.0f}/s, ", report.cluster->transactions_per_s()) : "";
  rows.push_back(
      {"Commits", fmt::format("{}p50 {:.1f} ms, p99 {:.1f} ms, {} awaiting a quorum", rate, writer->commit_p50_ms(),
                              writer->commit_p99_ms(), FormatSize(writer->undurable_bytes()))});
}

void AddStorageRows(const pb::ClusterStatus& cluster, bool has_writer, std::vector<Row>& rows) {
  Row counts;
  for (int copy_count = cluster.segments_by_live_copies_size() - 1; copy_count >= 0; --copy_count) {
    if (const uint32_t segment_count = cluster.segments_by_live_copies(copy_count)) {
      counts.push_back(fmt::format("{} with {} live copies", segment_count, copy_count));
    }
  }
  if (cluster.log_only_copy_count() > 0)
    counts.push_back(fmt::format("{} log-only copies", cluster.log_only_copy_count()));
  rows.push_back({"Segments", counts.empty() ? "none" : fmt::format("{}", fmt::join(counts, ", "))});
  if (std::string log = DescribeLogSegment(cluster, has_writer); !log.empty())
    rows.push_back({"Log segment", std::move(log)});

  Row copies;
  for (const auto& [count, state] :
       {std::pair(cluster.unverified_copy_count(), "unverified"), std::pair(cluster.diverged_copy_count(), "diverged"),
        std::pair(cluster.failed_copy_count(), "failed"), std::pair(cluster.lost_copy_count(), "lost"),
        std::pair(cluster.lagging_copy_count(), "catching up")}) {
    if (count > 0) copies.push_back(fmt::format("{} {}", count, state));
  }
  if (!copies.empty()) rows.push_back({"Copies", fmt::format("{}", fmt::join(copies, ", "))});

  Row sites;
  for (const pb::ClusterStatus::Site& site : cluster.sites()) {
    sites.push_back(fmt::format("{} {}/{}", site.name(), site.live_node_count(), site.node_count()));
  }
  rows.push_back({"Nodes up", fmt::format("{}", fmt::join(sites, ", "))});

  uint64_t stored_bytes = 0;
  uint64_t backlog_bytes = 0;
  for (const pb::ClusterStatus::Node& node : cluster.nodes()) {
    stored_bytes += node.stored_bytes();
    backlog_bytes += node.backlog_bytes();
  }
  rows.push_back(
      {"Storage", fmt::format("{} stored, {} of redo backlog", FormatSize(stored_bytes), FormatSize(backlog_bytes))});
  rows.push_back({"Repair", cluster.repairs().empty() ? "none" : DescribeRepairs(cluster)});
}

std::string DescribeController(const StatusReport& report) {
  if (!report.cluster) return "NONE REPLIES: no repairs run";
  const std::string& name = report.cluster->active_controller();
  if (name.empty()) return "NONE ACTIVE";
  // A standby knows only which controller last wrote the record in etcd.
  return report.cluster->controller() == name ? name : "NO ACTIVE ONE REPLIES; the last was " + name;
}

std::string DescribeEtcd(const StatusReport& report) {
  const std::vector<std::string>& unhealthy = report.unhealthy_etcd_members;
  const std::vector<std::string>& unlisted = report.unlisted_etcd_voters;
  return fmt::format("{}/{} members healthy{}{}", report.etcd_member_count - unhealthy.size(), report.etcd_member_count,
                     unhealthy.empty() ? "" : "; not " + FormatShortList(unhealthy),
                     unlisted.empty() ? "" : "; VOTERS NOT IN THE CLUSTER FILE: " + FormatShortList(unlisted));
}

std::string DescribeProxies(const std::vector<ProxyStatus>& proxies) {
  std::vector<std::string> detached_names;
  size_t session_count = 0;
  for (const ProxyStatus& proxy : proxies) {
    if (!proxy.follows_writer) detached_names.push_back(proxy.name);
    session_count += proxy.session_count;
  }
  return fmt::format("{}/{} follow the writer, {} session{}{}", proxies.size() - detached_names.size(), proxies.size(),
                     session_count, session_count == 1 ? "" : "s",
                     detached_names.empty() ? "" : "; not " + FormatShortList(detached_names));
}

std::string FormatServers(const StatusReport& report) {
  const pb::ServerStatus* writer = FindWriter(report.servers);
  std::vector<Row> rows{{"SERVER", "SITE", "ROLE", "POSITION", "LAG P99"}};
  for (const pb::ServerStatus& server : report.servers) {
    Row& row = rows.emplace_back(Row{server.name(), server.site(), FormatRole(server.role())});
    if (server.role() != pb::ServerStatus::DOWN) row.push_back(FormatLsn(server.durable_lsn()));
    if (server.role() != pb::ServerStatus::REPLICA || writer == nullptr) continue;
    const auto replica = std::ranges::find(writer->replicas(), server.name(), &pb::ServerStatus::Replica::name);
    row.push_back(replica == writer->replicas().end() ? "detached" : fmt::format("{:.1f} ms", replica->lag_p99_ms()));
  }
  return FormatTable(rows);
}

std::string FormatNodes(const pb::ClusterStatus& cluster, bool list_all_nodes) {
  constexpr size_t kMaxListedCount = 20;
  std::vector<Row> rows{{"NODE", "SITE", "STATE", "COPIES", "STORED", "BACKLOG", "AVAILABLE"}};
  size_t omitted_count = 0;
  for (const pb::ClusterStatus::Node& node : cluster.nodes()) {
    const bool is_low_on_space = node.available_bytes() < node.capacity_bytes() / 10;
    if (!list_all_nodes && node.state() == "up" && !node.is_draining() && !is_low_on_space) continue;
    if (!list_all_nodes && rows.size() > kMaxListedCount) {
      ++omitted_count;
      continue;
    }
    const std::string state =
        node.state() + (node.down_seconds() > 0 ? " for " + FormatSeconds(node.down_seconds()) : "") +
        (node.is_draining() ? ", draining" : "") + (node.is_declared_lost() ? ", declared lost" : "") +
        (node.refusal().empty() ? "" : ", refuses its disk or etcd");
    rows.push_back(
        {node.name(), node.site(), state,
         node.is_log_node() && node.log_only_copy_count() > 0 ? "log" : std::to_string(node.full_copy_count()),
         FormatSize(node.stored_bytes()), FormatSize(node.backlog_bytes()), FormatSize(node.available_bytes())});
  }
  if (rows.size() == 1) return "";
  return "\n" + FormatTable(rows) + (omitted_count > 0 ? fmt::format("and {} more; see --nodes\n", omitted_count) : "");
}

}  // namespace

std::string DescribeRepairs(const pb::ClusterStatus& cluster) {
  if (cluster.repairs().empty()) return "";
  uint64_t copied_bytes = 0;
  uint64_t total_bytes = 0;
  double remaining_seconds = -1;
  for (const pb::ClusterStatus::Repair& repair : cluster.repairs()) {
    copied_bytes += repair.copied_bytes();
    total_bytes += repair.total_bytes();
    remaining_seconds = std::max(remaining_seconds, repair.remaining_seconds());
  }
  return fmt::format("{} {} being built, {} of {}{}", cluster.repairs_size(),
                     cluster.repairs_size() == 1 ? "copy" : "copies", FormatSize(copied_bytes), FormatSize(total_bytes),
                     remaining_seconds > 0 ? fmt::format(", about {} left", FormatSeconds(remaining_seconds)) : "");
}

std::string DescribeControllersWithoutBackup(const std::vector<std::string>& names) {
  return names.empty() ? ""
                       : "these controllers have not been restarted with the [backup] table: " + FormatShortList(names);
}

std::string FormatStatusText(const StatusReport& report, bool list_all_nodes) {
  std::vector<Row> summary;
  AddWriteRows(report, summary);
  if (report.IsStorageKnown()) {
    AddStorageRows(report.GetStorageStatus(), FindWriter(report.servers) != nullptr, summary);
  } else {
    summary.push_back({"Segments", "Unknown: " + (report.cluster ? report.cluster->unknown_reason()
                                                                 : "neither etcd nor a controller replies")});
  }
  if (report.cluster && !report.cluster->lost_commits().empty()) {
    summary.push_back({"Data loss", report.cluster->lost_commits()});
  }
  if (!report.host_mismatch.empty()) summary.push_back({"Hosts", report.host_mismatch});
  if (report.cluster) summary.push_back({"Backup", DescribeBackup(report.cluster->backup())});
  if (!report.controllers_without_backup.empty()) {
    summary.push_back({"", DescribeControllersWithoutBackup(report.controllers_without_backup)});
  }
  summary.push_back({"Controller", DescribeController(report)});
  summary.push_back({"etcd", DescribeEtcd(report)});
  if (!report.proxies.empty()) summary.push_back({"Proxies", DescribeProxies(report.proxies)});
  return FormatTable(summary) + "\n" + FormatServers(report) + FormatNodes(report.GetStorageStatus(), list_all_nodes);
}

}  // namespace hexad
