#include "backup/node_job.h"

#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace hexad::backup {
namespace {

constexpr Duration kReportPeriod = 1s;
constexpr Duration kSilenceTimeout = 5s;

}  // namespace

absl::StatusOr<pb::JobReport> RunNodeJob(Network& network, const std::string& address,
                                         const google::protobuf::MessageLite& request, const bool& is_cancelled) {
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<Channel> channel,
                         OpenStream(network, address, request, GetTime() + kSilenceTimeout));
  pb::JobReport report;
  while (!report.is_finished()) {
    if (is_cancelled) return absl::CancelledError("the job is no longer needed");
    HEXAD_RETURN_IF_ERROR(channel->ReceiveMessage(report, GetTime() + kSilenceTimeout));
  }
  HEXAD_RETURN_IF_ERROR(absl::Status(static_cast<absl::StatusCode>(report.error_code()), report.error_message()));
  return report;
}

absl::Status ServeNodeJob(Channel& channel,
                          const std::function<absl::Status(const std::atomic<bool>&, pb::JobReport&)>& job) {
  std::atomic<bool> is_abandoned = false;
  pb::JobReport report;
  Event finished;
  Spawn([&] {
    const absl::Status status = job(is_abandoned, report);
    report.set_is_finished(true);
    report.set_error_code(static_cast<int32_t>(status.code()));
    report.set_error_message(std::string(status.message()));
    finished.Notify();
  });
  while (!finished.Wait(GetTime() + kReportPeriod)) {
    if (!is_abandoned) is_abandoned = !channel.SendMessage(pb::JobReport(), GetTime() + kSilenceTimeout).ok();
  }
  return is_abandoned ? absl::OkStatus() : channel.SendMessage(report, GetTime() + kSilenceTimeout);
}

}  // namespace hexad::backup
