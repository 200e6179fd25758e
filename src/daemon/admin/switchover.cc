#include "daemon/admin/switchover.h"

#include <algorithm>

#include "metadata/log_nodes.h"
#include "protocol/log_segment.h"
#include "protocol/server_role.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"

namespace hexad {
namespace {

constexpr Duration kEtcdTimeout = 1s;

// A request applies to one epoch, so it has no effect once a concurrent switchover or a failover has ended that epoch.
void ThrowIfSuperseded(ClusterClient& client, const pb::SwitchoverRequest& request) {
  for (const pb::ServerStatus& status : client.FetchServerStatuses()) {
    if (status.role() == pb::ServerStatus::WRITER && status.epoch() > request.epoch() &&
        status.name() != request.successor()) {
      throw CommandError("{} has become the writer instead of {}, by another switchover or a failover", status.name(),
                         request.successor());
    }
  }
}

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
    const pb::ServerStatus status = client.FetchServerStatus(successor);
    const pb::ServerStatus::Role role = status.role();
    if (role == pb::ServerStatus::WRITER) return;
    const absl::StatusOr<pb::SwitchoverRequest> answer = client.GetStore().ReadSwitchover(GetTime() + kEtcdTimeout);
    if (answer.ok() && answer->successor() == successor.name && !answer->refusal().empty()) {
      throw CommandError("{} stays the writer, because {} could not take over: {}", writer.name(), successor.name,
                         answer->refusal());
    }
    if (role == pb::ServerStatus::REPLICA && status.epoch() > writer.epoch()) ThrowIfSuperseded(client, request);
    if (GetTime() >= deadline) {
      // Otherwise a successor that returns much later would still accept. Another command's request stays.
      if (!answer.ok() || (answer->successor() == successor.name && answer->epoch() == writer.epoch())) {
        client.GetStore().RequestSwitchover({}, GetTime() + kEtcdTimeout).IgnoreError();
      }
      throw CommandError("switchover timed out: the role of {} is {}", successor.name, FormatRole(role));
    }
    progress.Report(fmt::format("the role of {} is {}", successor.name, FormatRole(role)));
  }
}

void CheckDrainedLogNodesAreUnused(ClusterClient& client, TimePoint deadline) {
  const absl::StatusOr<metadata::VolumeView> view = client.GetStore().ReadVolume(0, deadline);
  ThrowIfError(view.status(), "read the new writer's commit path from etcd");
  if (!view->volume || !view->log_membership || !UsesLogSegment(view->volume->volume_epoch())) return;
  const auto is_draining = [&](const std::string& name) {
    const auto node = std::ranges::find(view->nodes, name, &pb::NodeRecord::name);
    return node != view->nodes.end() && node->is_draining();
  };
  if (!metadata::ShouldUseLogSegment(*view->log_membership, is_draining)) {
    throw CommandError(
        "commits still use the drained log nodes, because the data nodes lacked part of the log: keep the log nodes "
        "running, and repeat `hexad switchover` once `hexad status --wait` passes");
  }
}

}  // namespace hexad
