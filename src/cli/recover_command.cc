// `hexad recover`: shows which commits keep the volume closed, and opens it without them if the operator consents.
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

// Empty if the volume is open. The servers take turns at the recovery, so a report can be absent for a moment.
std::optional<pb::DataLoss> FetchDataLoss(ClusterClient& client) {
  std::optional<pb::DataLoss> loss;
  WaitForPrecondition([&] {
    const std::vector<pb::ServerStatus> statuses = client.FetchServerStatuses();
    if (FindWriter(statuses) != nullptr) return "";
    const auto status = std::ranges::find_if(statuses, &pb::ServerStatus::has_data_loss);
    if (status == statuses.end())
      return "no server reports a missing commit. `hexad status` says why there is no writer";
    loss = status->data_loss();
    return "";
  });
  return loss;
}

void WaitForOpenVolume(ClusterClient& client) {
  for (const TimePoint deadline = GetTime() + kOpenTimeout; GetTime() < deadline; Sleep(kPollPeriod)) {
    const std::vector<pb::ServerStatus> statuses = client.FetchServerStatuses();
    if (const pb::ServerStatus* writer = FindWriter(statuses)) return fmt::print("{} is the writer\n", writer->name());
  }
  throw CommandError("the consent is saved, but the volume has not opened within {} s. `hexad status` says why",
                     kOpenTimeout / 1s);
}

void RecoverVolume(ClusterClient& client, bool accepts_data_loss) {
  const std::optional<pb::DataLoss> loss = FetchDataLoss(client);
  if (!loss) return fmt::print("The volume is open, so nothing was changed\n");
  if (!loss->has_intact_lsn()) {
    throw CommandError("the volume cannot open without the missing disks: {}", DescribeDataLoss(*loss));
  }
  if (!accepts_data_loss) {
    throw CommandError("opening the volume would discard {}. Start the nodes that hold them, or add --accept-data-loss",
                       DescribeDataLoss(*loss));
  }
  pb::DataLossConsent consent;
  consent.set_opened_epoch(loss->opened_epoch());
  consent.set_intact_lsn(loss->intact_lsn());
  ThrowIfError(client.GetStore().SaveDataLossConsent(consent, GetTime() + kRequestTimeout), "save the consent");
  fmt::print("Discarding {}\n", DescribeDataLoss(*loss));
  WaitForOpenVolume(client);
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
