#include "daemon/admin/switchover.h"

#include "protocol/server_role.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"

namespace hexad {
namespace {

constexpr Duration kEtcdTimeout = 1s;

}  // namespace

std::optional<std::string> ChooseSuccessor(ClusterClient& client, const pb::ServerStatus& writer) {
  std::optional<std::string> successor;
  for (const pb::ServerStatus& status : client.FetchServerStatuses()) {
    if (status.role() != pb::ServerStatus::REPLICA || status.epoch() != writer.epoch()) continue;
    if (status.site() == writer.site()) return status.name();
    if (!successor) successor = status.name();
  }
  return successor;
}

void SwitchWriter(ClusterClient& client, const pb::ServerStatus& writer, const ProcessConfig& successor,
                  TimePoint deadline) {
  pb::SwitchoverRequest request;
  request.set_epoch(writer.epoch());
  request.set_successor(successor.name);
  ThrowIfError(client.GetStore().RequestSwitchover(request, deadline), "request the switchover in etcd");

  for (ProgressReporter progress;; Sleep(kPollPeriod)) {
    const pb::ServerStatus::Role role = client.FetchServerStatus(successor).role();
    if (role == pb::ServerStatus::WRITER) return;
    const absl::StatusOr<pb::SwitchoverRequest> answer = client.GetStore().ReadSwitchover(GetTime() + kEtcdTimeout);
    if (answer.ok() && answer->successor() == successor.name && !answer->refusal().empty()) {
      throw CommandError("{} stays the writer, because {} could not take over: {}", writer.name(), successor.name,
                         answer->refusal());
    }
    if (GetTime() >= deadline) {
      // Otherwise a successor that returns much later would still accept.
      client.GetStore().RequestSwitchover({}, GetTime() + kEtcdTimeout).IgnoreError();
      throw CommandError("switchover timed out: the role of {} is {}", successor.name, FormatRole(role));
    }
    progress.Report(fmt::format("the role of {} is {}", successor.name, FormatRole(role)));
  }
}

}  // namespace hexad
