// What the cluster waits for, the command that ends the wait, and that command's risk.
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "daemon/admin/backup_setup.h"
#include "daemon/admin/data_loss.h"
#include "daemon/admin/status_report.h"
#include "protocol/log_segment.h"

namespace hexad {
namespace {

using Node = pb::ClusterStatus::Node;
using Names = std::vector<std::string>;

class WaitDescriber {
 public:
  explicit WaitDescriber(const StatusReport& report)
      : report_(report), writer_(FindWriter(report.servers)), storage_(report.GetStorageStatus()) {}

  // From the cause that explains the most to the one that explains the least.
  [[nodiscard]] std::string Describe() const {
    for (const auto describe :
         {&WaitDescriber::DescribeRefusedRestore, &WaitDescriber::DescribeOldEtcd, &WaitDescriber::DescribeReadQuorum,
          &WaitDescriber::DescribeIncompleteLog, &WaitDescriber::DescribeWriteQuorum, &WaitDescriber::DescribeEtcd,
          &WaitDescriber::DescribeNoWriter, &WaitDescriber::DescribeRefusedDisk, &WaitDescriber::DescribeRebuildSpace,
          &WaitDescriber::DescribePlacement, &WaitDescriber::DescribeGrowth}) {
      if (std::string wait = (this->*describe)(); !wait.empty()) return wait;
    }
    return "";
  }

 private:
  [[nodiscard]] bool AcceptsWrites() const { return writer_ != nullptr && writer_->write_refusal().empty(); }

  template <typename Predicate>
  [[nodiscard]] Names SelectNodes(const Predicate& predicate) const {
    Names names;
    for (const Node& node : storage_.nodes()) {
      if (predicate(node)) names.push_back(node.name());
    }
    return names;
  }

  [[nodiscard]] Names ListDownNodes() const {
    return SelectNodes([](const Node& node) { return node.state() != "up"; });
  }

  template <typename Range>
  [[nodiscard]] Names SelectDownNodes(const Range& candidates) const {
    const std::set<std::string> names(candidates.begin(), candidates.end());
    return SelectNodes([&](const Node& node) { return node.state() != "up" && names.contains(node.name()); });
  }

  // Names a site instead of its nodes if `names` has all of them.
  [[nodiscard]] std::string FormatTargets(const Names& names) const {
    const std::set<std::string> name_set(names.begin(), names.end());
    std::set<std::string> partial_sites = {""};
    for (const Node& node : storage_.nodes()) {
      if (!name_set.contains(node.name())) partial_sites.insert(node.site());
    }
    std::set<std::string> targets;
    for (const Node& node : storage_.nodes()) {
      if (name_set.contains(node.name()))
        targets.insert(partial_sites.contains(node.site()) ? node.name() : "site-" + node.site());
    }
    return fmt::format("{}", fmt::join(targets, " "));
  }

  [[nodiscard]] std::string FormatStartCommand(std::string_view kind, std::string_view targets) const {
    if (report_.is_local) return fmt::format("`hexad local start {}`", targets);
    if (targets == kind) return fmt::format("`systemctl start hexad-{0}@NAME` for each [[{0}]] table", kind);
    return fmt::format("`systemctl start hexad-{}@NAME` for {}", kind, targets);
  }

  // Starting them again does not help nodes that refuse to start.
  [[nodiscard]] std::string DescribeNodeStart(const Names& names) const {
    const auto refusing = std::ranges::find_if(storage_.nodes(), [&](const Node& node) {
      return !node.refusal().empty() && std::ranges::count(names, node.name()) > 0;
    });
    const std::string command = FormatStartCommand("storage", FormatTargets(names)) + " (no risk)";
    if (refusing == storage_.nodes().end()) return "Run " + command;
    return fmt::format("{} refuses to start, because {}. Correct that, and run {}", refusing->name(),
                       refusing->refusal(), command);
  }

  [[nodiscard]] std::string DescribeRefusedRestore() const {
    return storage_.has_volume() && storage_.restore().is_running() ? DescribeRestore(storage_.restore()) : "";
  }

  [[nodiscard]] std::string DescribeOldEtcd() const {
    const Names reporters = SelectNodes([](const Node& node) { return node.reports_old_etcd(); });
    if (reporters.empty()) return "";
    if (!storage_.has_volume()) {
      return fmt::format(
          "waiting for the current etcd: this one has no volume, but {} have disks of one. Put the members' current "
          "directories back or, if those are lost, run `hexad metadata rebuild`",
          FormatShortList(reporters));
    }
    return fmt::format(
        "waiting for the current etcd: this one lacks writes that {} acted on, as after a restore from a backup. "
        "Stop the members, put their current directories back, and run {} (no risk)",
        FormatShortList(reporters), FormatStartCommand("etcd", "etcd"));
  }

  [[nodiscard]] std::string DescribeReadQuorum() const {
    const pb::ClusterStatus::ReadQuorumWait& wait = storage_.read_quorum_wait();
    if (wait.segment_count() == 0 || AcceptsWrites() || !report_.HasEtcdLeader()) return "";
    const std::string cause =
        fmt::format("waiting for a read quorum of {} segment{}: {} has {} verified, {} unverified and {} lost copies",
                    wait.segment_count(), wait.segment_count() == 1 ? "" : "s",
                    wait.segment() == kLogSegment ? "the log segment" : fmt::format("segment {}", wait.segment()),
                    wait.verified_count(), wait.unverified_count(), wait.lost_count());
    const Names down_nodes = SelectDownNodes(wait.awaited_nodes());
    const Names unreadable_nodes = SelectNodes([&](const Node& node) {
      return node.unreadable_copy_count() > 0 && std::ranges::count(wait.lost_nodes(), node.name()) > 0;
    });
    if (!unreadable_nodes.empty()) {
      return fmt::format("{}. {} cannot read files that their logs name: stop those nodes, and repair their disks. {}",
                         cause, FormatShortList(unreadable_nodes), DescribeNodeStart(unreadable_nodes));
    }
    if (!wait.lost_nodes().empty()) {
      const Names names(wait.lost_nodes().begin(), wait.lost_nodes().end());
      return fmt::format(
          "{}. Only the earlier disks of {} end the wait: stop those nodes, and put these disks back. {}", cause,
          FormatShortList(names), DescribeNodeStart(names));
    }
    if (!wait.damaged_nodes().empty()) {
      return fmt::format(
          "{}. The last WAL group of {} is damaged, and may have held commits that only the lost disks have. Start a "
          "node on one of those disks (no risk), or run `hexad recover --accept-data-loss`, which gives them up",
          cause, FormatShortList(Names(wait.damaged_nodes().begin(), wait.damaged_nodes().end())));
    }
    if (down_nodes.empty()) return cause + ". Its nodes are up, so no command is needed yet";
    const std::string start = fmt::format("{}. {}", cause, DescribeNodeStart(down_nodes));
    if (!wait.is_ended_by_declaration()) return start + "; too few copies answer to do without them";
    return fmt::format(
        "{}. If those disks are gone for good, run `hexad node declare-lost {}` instead. Risk: if an unverified disk "
        "is "
        "old, as after a restore from a snapshot, acknowledged commits are lost; Hexad cannot tell for those of the "
        "last 0.2 s",
        start, FormatTargets(down_nodes));
  }

  [[nodiscard]] std::string DescribeIncompleteLog() const {
    const auto server = std::ranges::find_if(report_.servers, &pb::ServerStatus::is_log_incomplete);
    if (writer_ != nullptr || server == report_.servers.end()) return "";
    const std::string cause =
        fmt::format("waiting for the disks that hold the rest of the log, which declare-lost cannot replace: {}",
                    server->recovery_wait_reason());
    const Names names = ListDownNodes();
    const std::string remedy =
        names.empty()
            ? fmt::format("Stop the nodes that are on old disks, put the current ones back, and run {} (no risk)",
                          FormatStartCommand("storage", "storage"))
            : DescribeNodeStart(names);
    if (!server->has_data_loss()) return fmt::format("{}. {}", cause, remedy);
    if (!server->data_loss().has_intact_lsn()) {
      return fmt::format("{}. {}. Nothing else opens the volume: {}", cause, remedy,
                         DescribeDataLoss(server->data_loss()));
    }
    return fmt::format(
        "{}. {}. If those disks are permanently lost, run `hexad recover --accept-data-loss`. It discards {}", cause,
        remedy, DescribeDataLoss(server->data_loss()));
  }

  [[nodiscard]] std::string DescribeWriteQuorum() const {
    if (AcceptsWrites() || (writer_ == nullptr && !report_.HasEtcdLeader())) return "";
    const bool is_writers_view = storage_.blocked_segments().empty();
    if (is_writers_view && (writer_ == nullptr || writer_->blocked_segments().empty())) return "";
    const int count = is_writers_view ? writer_->blocked_segments_size() : storage_.blocked_segments_size();
    const std::string cause = fmt::format("waiting for a write quorum: {} segment{} fewer than four reachable copies",
                                          count, count == 1 ? " has" : "s have");
    const Names down_nodes =
        SelectDownNodes(is_writers_view ? writer_->unreachable_nodes() : storage_.blocking_nodes());
    if (const std::string space_wait = DescribeRebuildSpace(); !space_wait.empty()) {
      return fmt::format("{}. {}Also, {}", cause, down_nodes.empty() ? "" : DescribeNodeStart(down_nodes) + ". ",
                         space_wait);
    }
    if (!down_nodes.empty()) {
      return fmt::format("{}. {}{}", cause, DescribeNodeStart(down_nodes),
                         storage_.repairs().empty() ? "" : ", or wait for the repair");
    }
    if (is_writers_view) {
      return fmt::format(
          "{}. The writer cannot reach {}: start them, or run `hexad switchover`. Risk: open sessions end", cause,
          FormatShortList(writer_->unreachable_nodes()));
    }
    if (!report_.HasEtcdLeader()) return "";
    if (!report_.cluster) {
      return fmt::format("{}, and no controller rebuilds them. Run {} (no risk)", cause,
                         FormatStartCommand("controller", "controller"));
    }
    return cause + ". Their nodes are up and the controller rebuilds the copies, so no command is needed";
  }

  [[nodiscard]] std::string DescribeEtcd() const {
    if (report_.HasEtcdLeader()) return "";
    if (!report_.etcd_wait.empty()) return report_.etcd_wait;
    const std::string cause = "failover, repair and process starts wait, because etcd has no majority";
    // Without a majority, the members that run are unhealthy too.
    Names stopped = report_.unhealthy_etcd_members;
    std::erase_if(stopped, [this](const std::string& name) { return report_.running_etcd_members.contains(name); });
    if (stopped.empty()) return cause + ". Every member runs: check the network between them, and their logs";
    return fmt::format("{}. Run {} (no risk)", cause,
                       FormatStartCommand("etcd", fmt::format("{}", fmt::join(stopped, " "))));
  }

  [[nodiscard]] std::string DescribeNoWriter() const {
    if (writer_ != nullptr) return "";
    if (storage_.restore().is_running()) return DescribeRestore(storage_.restore());
    const Names down_nodes = ListDownNodes();
    if (report_.IsStorageKnown() && !storage_.has_volume()) {
      const std::string cause =
          "the volume has not been created yet, which takes a controller and nodes in three sites";
      if (!report_.cluster)
        return fmt::format("{}. Run {} (no risk)", cause, FormatStartCommand("controller", "controller"));
      return down_nodes.empty() ? cause : fmt::format("{}. {}", cause, DescribeNodeStart(down_nodes));
    }
    for (const pb::ServerStatus& server : report_.servers) {
      if (server.role() != pb::ServerStatus::RECOVERING || server.recovery_wait_reason().empty()) continue;
      const std::string cause =
          fmt::format("the recovery on {} waits: {}", server.name(), server.recovery_wait_reason());
      return fmt::format("{}. {}", cause, down_nodes.empty() ? "It retries by itself" : DescribeNodeStart(down_nodes));
    }
    if (std::ranges::all_of(report_.servers,
                            [](const auto& server) { return server.role() == pb::ServerStatus::DOWN; })) {
      if (report_.are_servers_omitted) {
        return "no server is the writer, as --no-servers leaves the volume to another engine. Start that engine";
      }
      return fmt::format("no server is the writer, as none is running. Run {} (no risk)",
                         FormatStartCommand("server", "server"));
    }
    uint32_t delay_s = UINT32_MAX;
    for (const pb::ServerStatus& server : report_.servers) {
      if (server.role() != pb::ServerStatus::DOWN) delay_s = std::min(delay_s, server.claim_delay_s());
    }
    if (delay_s > 0) {
      return fmt::format(
          "no server is the writer for another {} s, because over 256 consecutive writers each ended within ten "
          "minutes. One then takes over by itself. Their logs say why they ended",
          delay_s);
    }
    return "no server is the writer yet. One takes over by itself within seconds, so no command is needed";
  }

  [[nodiscard]] std::string DescribeGrowth() const {
    if (report_.cluster || !report_.is_growth_requested || !AcceptsWrites()) return "";
    return fmt::format(
        "the volume's growth waits for a controller, and commits that need a new segment fail with 53100. Run {} (no "
        "risk)",
        FormatStartCommand("controller", "controller"));
  }

  [[nodiscard]] std::string DescribeRefusedDisk() const {
    const Names names = SelectNodes([](const Node& node) { return !node.refusal().empty() && node.state() != "up"; });
    return names.empty() ? "" : DescribeNodeStart(names);
  }

  [[nodiscard]] std::string DescribeRebuildSpace() const {
    ptrdiff_t copy_count = 0;
    const Names names = SelectNodes([&](const Node& node) {
      if (!node.is_low_on_space() || node.state() != "up") return false;
      const ptrdiff_t count = std::ranges::count(storage_.repairs(), node.name(), &pb::ClusterStatus::Repair::node);
      copy_count += count;
      return count > 0;
    });
    if (names.empty()) return "";
    return fmt::format(
        "the rebuild of {} {} waits for disk space on {}. Enlarge those file systems, or run `hexad node add` for "
        "their "
        "sites (no risk)",
        copy_count, copy_count == 1 ? "copy" : "copies", FormatShortList(names));
  }

  [[nodiscard]] std::string DescribePlacement() const {
    std::string wait = DescribeUnplacedCopies(storage_);
    const Names down_nodes = SelectNodes(
        [](const Node& node) { return node.unplaced_copy_count() > 0 && node.state() != "up" && !node.is_draining(); });
    if (down_nodes.empty()) return wait;
    return fmt::format("{}. If the old disks are intact, {} also ends the wait", wait,
                       FormatStartCommand("storage", FormatTargets(down_nodes)));
  }

  const StatusReport& report_;
  const pb::ServerStatus* writer_;
  const pb::ClusterStatus& storage_;
};

}  // namespace

std::string DescribeUnplacedCopies(const pb::ClusterStatus& cluster) {
  uint32_t copy_count = 0;
  Names names;
  std::set<std::string> sites;
  std::string cancellation;
  for (const Node& node : cluster.nodes()) {
    if (node.unplaced_copy_count() == 0) continue;
    copy_count += node.unplaced_copy_count();
    names.push_back(node.name());
    sites.insert(node.site());
    if (node.is_draining()) cancellation += fmt::format(". `hexad node drain {} --cancel` ends its drain", node.name());
  }
  if (copy_count == 0) return cluster.drain_wait();
  return fmt::format(
      "the rebuild of {} {} of {} waits for disk space in site {}. Run `hexad node add`, enlarge the file systems "
      "there (no risk), or delete data{}",
      copy_count, copy_count == 1 ? "copy" : "copies", FormatShortList(names), fmt::join(sites, " and "), cancellation);
}

std::string DescribeWait(const StatusReport& report) { return WaitDescriber(report).Describe(); }

}  // namespace hexad
