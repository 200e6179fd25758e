#include "daemon/admin/storage_survey.h"

#include "controller/cluster_status.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"

namespace hexad {
namespace {

constexpr Duration kSurveyTimeout = 2s;
// A silent site of 200 nodes costs one timeout.
constexpr size_t kMaxConcurrentRequestCount = 256;

}  // namespace

std::optional<pb::ClusterStatus> SurveyStorageNodes(ClusterClient& client, bool& is_growth_requested) {
  const absl::StatusOr<metadata::VolumeView> view = client.GetStore().ReadVolume(0, GetTime() + kSurveyTimeout);
  controller::ClusterState state;
  if (!view.ok() || !state.ApplyView(*view, GetTime()).ok()) return std::nullopt;
  is_growth_requested = state.GetRequestedSegmentCount() > state.GetSegments().size();
  RunConcurrently(view->nodes.size(), kMaxConcurrentRequestCount, [&](size_t index) {
    const std::string& name = view->nodes[index].name();
    const ProcessConfig* process = client.GetConfig().FindProcess(name);
    const TimePoint request_time = GetTime();
    absl::StatusOr<pb::NodeStatus> status = absl::NotFoundError("the cluster file lacks the node");
    if (process != nullptr) {
      status =
          client.GetRpcClient(*process).Call<pb::NodeStatus>(pb::NodeStatusRequest(), request_time + kSurveyTimeout);
    }
    if (status.ok()) {
      state.RecordReply(name, *std::move(status), request_time, GetTime());
    } else {
      state.RecordFailure(name, controller::ClassifyFailure(status.status()), GetTime());
    }
  });
  pb::ClusterStatusRequest request;
  request.set_omit_segments(true);
  return controller::BuildStorageStatus(state, request, GetTime());
}

}  // namespace hexad
