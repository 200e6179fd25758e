// `hexad recover`: shows which commits keep the volume closed, and opens it without them if the operator consents.
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <optional>

#include "cli/commands.h"
#include "daemon/admin/data_loss.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"

namespace hexad::cli {
namespace {

// Covers a repair of small copies, which the recovery needs if fewer than four are left.
constexpr Duration kOpenTimeout = 60s;

// Why the volume stays closed. Both members are empty if it is open.
struct LossReport {
  // Commits that are known to be missing.
  std::optional<pb::DataLoss> loss;
  // The nodes whose damaged last WAL groups may have held a commit.
  std::vector<std::string> damaged_nodes;
};

std::optional<pb::DataLoss> FindDataLoss(const std::vector<pb::ServerStatus>& statuses) {
  const auto status = std::ranges::find_if(statuses, &pb::ServerStatus::has_data_loss);
  return status == statuses.end() ? std::nullopt : std::optional(status->data_loss());
}

// The servers take turns at the recovery, so a report can be absent for a moment.
LossReport FetchLossReport(ClusterClient& client) {
  LossReport report;
  WaitForPrecondition([&] {
    const std::vector<pb::ServerStatus> statuses = client.FetchServerStatuses();
    const pb::ServerStatus* writer = FindWriter(statuses);
    if (writer != nullptr && writer->write_refusal().empty()) return "";
    if (const std::optional<pb::ClusterStatus> status = client.FetchControllerStatus(/*include_segments=*/false)) {
      const auto& names = status->read_quorum_wait().damaged_nodes();
      report.damaged_nodes.assign(names.begin(), names.end());
    }
    if (!report.damaged_nodes.empty()) return "";
    if (writer != nullptr) {
      return "the writer refuses writes, and `hexad status` says why. Only a recovery finds missing commits: if disks "
             "were restored, restart every server";
    }
    report.loss = FindDataLoss(statuses);
    return report.loss ? "" : "no process reports a missing commit. `hexad status` says why there is no writer";
  });
  return report;
}

std::string DescribeReport(const LossReport& report) {
  if (report.loss) return DescribeDataLoss(*report.loss);
  return fmt::format("any commit that was in the damaged last WAL groups of {}", fmt::join(report.damaged_nodes, ", "));
}

void SaveConsent(ClusterClient& client, const LossReport& report) {
  for (const std::string& node : report.damaged_nodes) {
    ThrowIfError(client.GetStore().AcceptWalDamage(node, GetTime() + kRequestTimeout), "save the consent");
  }
  if (!report.loss) return;
  pb::DataLossConsent consent;
  consent.set_opened_epoch(report.loss->opened_epoch());
  consent.set_intact_lsn(report.loss->intact_lsn());
  ThrowIfError(client.GetStore().SaveDataLossConsent(consent, GetTime() + kRequestTimeout), "save the consent");
}

void WaitForOpenVolume(ClusterClient& client, const LossReport& accepted) {
  for (const TimePoint deadline = GetTime() + kOpenTimeout; GetTime() < deadline; Sleep(kPollPeriod)) {
    const std::vector<pb::ServerStatus> statuses = client.FetchServerStatuses();
    if (const pb::ServerStatus* writer = FindWriter(statuses)) return fmt::print("{} is the writer\n", writer->name());
    const std::optional<pb::DataLoss> loss = FindDataLoss(statuses);
    if (loss && (!accepted.loss || loss->intact_lsn() < accepted.loss->intact_lsn())) {
      throw CommandError("the recovery has found a further loss, which needs its own consent. Run `hexad recover`");
    }
  }
  throw CommandError("the consent is saved, but the volume has not opened within {} s. `hexad status` says why",
                     kOpenTimeout / 1s);
}

void RecoverVolume(ClusterClient& client, bool accepts_data_loss) {
  const LossReport report = FetchLossReport(client);
  if (!report.loss && report.damaged_nodes.empty()) return fmt::print("The volume is open, so nothing was changed\n");
  if (report.loss && !report.loss->has_intact_lsn()) {
    throw CommandError("the volume cannot open without the missing disks: {}", DescribeReport(report));
  }
  if (!accepts_data_loss) {
    throw CommandError("opening the volume would discard {}. Start the missing nodes, or add --accept-data-loss",
                       DescribeReport(report));
  }
  SaveConsent(client, report);
  fmt::print("Discarding {}\n", DescribeReport(report));
  WaitForOpenVolume(client, report);
}

}  // namespace

void AddRecoverCommand(CLI::App& app) {
  const auto accepts_data_loss = std::make_shared<bool>(false);
  AddClientCommand(app, "recover", "Show which missing commits keep the volume closed, or open it without them",
                   [accepts_data_loss](const ClusterDirectory&, ClusterClient& client) {
                     RecoverVolume(client, *accepts_data_loss);
                   })
      .add_flag("--accept-data-loss", *accepts_data_loss,
                "Permanently discard acknowledged commits, and open the longest intact prefix of the log");
}

}  // namespace hexad::cli
