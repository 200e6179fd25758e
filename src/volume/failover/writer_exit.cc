#include "volume/failover/writer_exit.h"

#include <optional>

#include "protocol/log_segment.h"
#include "protocol/server.pb.h"
#include "runtime/backoff.h"
#include "runtime/connect_error.h"
#include "volume/failover/node_survey.h"

namespace hexad::volume {
namespace {

// An exiting process closes its connections and its listener one after another, and a busy node first works through
// the frames that it has received.
constexpr BackoffPolicy kCheckBackoff{.initial_delay = 2ms, .max_delay = 16ms};
constexpr int kMaxCheckCount = 16;

// Empty if the connection was reset, which shows nothing.
std::optional<bool> IsWriterAbsentFromAddress(VolumeState& state, const std::string& address) {
  RpcClient client(state.environment.GetNetwork(), *EventLoop::GetCurrent(), address);
  const absl::StatusOr<pb::ServerStatus> status =
      client.Call<pb::ServerStatus>(pb::ServerStatusRequest(), GetTime() + state.options.heartbeat_period);
  if (HasConnectError(status.status(), ConnectError::kRefused)) return true;
  if (!status.ok()) return absl::IsUnavailable(status.status()) ? std::nullopt : std::optional(false);
  return status->role() != pb::ServerStatus::WRITER && status->role() != pb::ServerStatus::RECOVERING;
}

bool HasReadQuorumWithoutAppendStream(const VolumeOptions& options, const Route& route) {
  NodeSurvey<pb::LeadershipReply> survey(GetTime() + options.heartbeat_period);
  for (size_t index = 0; index < route.nodes.size(); ++index) {
    pb::LeadershipProbe request;
    request.set_segment(route.segment);
    request.set_copy_id(route.rule.GetMembers()[index].id());
    survey.StartCall(*route.nodes[index], request);
  }
  while (survey.CollectReplies([](const pb::LeadershipReply& reply) { return !reply.has_append_stream(); })) {
    if (route.rule.IsReadQuorum(survey.SelectMembers(route, [](const pb::CopyStatus&) { return true; }))) return true;
  }
  return false;
}

}  // namespace

bool HasWriterExited(VolumeState& state, const pb::VolumeRecord& volume) {
  // A stalled relay keeps its group's streams open. Log nodes have no relays.
  const RoutePointer route =
      UsesLogSegment(volume.volume_epoch()) ? state.topology.GetLogRoute() : state.topology.FindRoute(0);
  if (route == nullptr) return false;
  Backoff backoff(state.environment, kCheckBackoff);
  for (int check_count = 1;; ++check_count) {
    const std::optional<bool> is_absent = IsWriterAbsentFromAddress(state, volume.writer_address());
    if (is_absent == false) return false;
    if (is_absent == true && HasReadQuorumWithoutAppendStream(state.options, *route)) return true;
    const bool has_successor = state.metadata.GetView()->volume->writer_token() != volume.writer_token();
    if (has_successor || check_count == kMaxCheckCount) return false;
    backoff.SleepBeforeRetry();
  }
}

}  // namespace hexad::volume
