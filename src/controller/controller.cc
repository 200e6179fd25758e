#include "controller/controller.h"

#include <atomic>
#include <functional>
#include <mutex>

#include "controller/cluster_status.h"
#include "controller/pause_detector.h"
#include "controller/reconciler.h"
#include "controller/status_page.h"
#include "controller/witness_service.h"
#include "rpc/rpc_server.h"
#include "runtime/fiber.h"

namespace hexad::controller {
namespace {

// Keeps a segment's members, with their replacements, within kMaxMemberCount.
constexpr uint32_t kMaxExtraVotersPerSite = 4;

absl::Status ValidateOptions(const ControllerOptions& options) {
  if (options.name.empty() || options.pages_per_segment == 0 || options.max_batch_size == 0) {
    return absl::InvalidArgumentError("the controller's name, pages_per_segment and max_batch_size must be set");
  }
  if (options.initial_segment_count == 0 || options.initial_segment_count > options.max_segment_count) {
    return MakeError(absl::StatusCode::kInvalidArgument, "initial_segment_count is {}, and must be from 1 to {}",
                     options.initial_segment_count, options.max_segment_count);
  }
  if (options.repair.extra_voters_per_site > kMaxExtraVotersPerSite) {
    return MakeError(absl::StatusCode::kInvalidArgument, "extra_voters_per_site is {}, and must be at most {}",
                     options.repair.extra_voters_per_site, kMaxExtraVotersPerSite);
  }
  return absl::OkStatus();
}

}  // namespace

class Controller::Components {
 public:
  Components(Environment& environment, metadata::ClusterStore& store, ControllerOptions options)
      : environment_(environment),
        options_(std::move(options)),
        leadership_(environment, store, state_, options_),
        node_monitor_(environment, state_, options_, leadership_,
                      [this](const Node& node) { reconciler_.HandleNodeReply(node); }),
        server_monitor_(environment, state_, options_),
        reconciler_(environment, options_, state_, leadership_, node_monitor_, server_monitor_) {}

  absl::Status Start() {
    HEXAD_RETURN_IF_ERROR(ValidateOptions(options_));
    EventLoop& loop = environment_.CreateEventLoop("controller");
    absl::Status status;
    RunOnLoop(loop, [&] { status = ServeRequests(); });
    HEXAD_RETURN_IF_ERROR(status);
    Spawn(loop, [this] { witness_service_.LoadRecord(); });
    Spawn(loop, [this] { reconciler_.Run(); });
    Spawn(loop, [this] { server_monitor_.Run(); });
    Spawn(loop, [this] { pause_detector_.Run(); });
    environment_.GetMetrics().AddCollector(
        [this, &loop](MetricSink& sink) { RunOnLoop(loop, [&] { ExportMetrics(sink); }); });
    return absl::OkStatus();
  }

  void SetUnhealthyPeers(std::vector<std::string> names) {
    const std::scoped_lock lock(peers_mutex_);
    unhealthy_peers_ = std::move(names);
  }

  void SetRecentCrashCount(uint32_t crash_count) { recent_crash_count_ = crash_count; }
  void SetStatusExtension(std::function<void(pb::ClusterStatus&)> extension) {
    status_extension_ = std::move(extension);
  }

 private:
  absl::Status ServeRequests() {
    rpc_server_.HandleCalls<pb::ClusterStatusRequest, pb::ClusterStatus>(
        [this](const pb::ClusterStatusRequest& request, pb::ClusterStatus& reply) {
          reply = GetStatus(request);
          return absl::OkStatus();
        });
    rpc_server_.HandleCalls<pb::ReplaceCopyRequest, pb::ReplaceCopyReply>(
        [this](const pb::ReplaceCopyRequest& request, pb::ReplaceCopyReply& reply) {
          HEXAD_ASSIGN_OR_RETURN(const uint64_t copy_id, reconciler_.RetireCopy(request.segment(), request.node()));
          reply.set_copy_id(copy_id);
          return absl::OkStatus();
        });
    witness_service_.AddHandlers(rpc_server_);
    if (!options_.http_address.empty()) {
      HEXAD_RETURN_IF_ERROR(StartStatusPage(environment_.GetNetwork(), options_.http_address, options_.http_password,
                                            std::bind_front(&Components::GetStatus, this)));
    }
    return rpc_server_.Listen(environment_.GetNetwork(), options_.address);
  }

  pb::ClusterStatus GetStatus(const pb::ClusterStatusRequest& request) {
    pb::ClusterStatus status = BuildClusterStatus(
        {options_, state_, leadership_, server_monitor_, pause_detector_.GetResumeTime()}, request, GetTime());
    status.set_recent_crash_count(recent_crash_count_);
    if (state_.GetVolume()) status.set_lost_commits(witness_service_.ReportLostCommits(*state_.GetVolume()));
    if (status_extension_) status_extension_(status);
    const std::scoped_lock lock(peers_mutex_);
    status.mutable_unhealthy_peers()->Add(unhealthy_peers_.begin(), unhealthy_peers_.end());
    return status;
  }

  void ExportMetrics(MetricSink& sink) {
    pb::ClusterStatusRequest request;
    request.set_omit_segments(true);
    ExportStatusMetrics(GetStatus(request), sink);
    sink.AddGauge("hexad_controller_active", "1 on the controller that changes the cluster.", leadership_.IsActive());
    sink.AddCounter("hexad_controller_membership_updates_total", "Memberships that this controller has stored.",
                    reconciler_.GetMembershipUpdateCount());
  }

  Environment& environment_;
  const ControllerOptions options_;
  ClusterState state_{options_.repair};
  Leadership leadership_;
  NodeMonitor node_monitor_;
  ServerMonitor server_monitor_;
  Reconciler reconciler_;
  PauseDetector pause_detector_{options_.server_poll_period};
  WitnessService witness_service_{environment_, options_.name};
  RpcServer rpc_server_;
  std::function<void(pb::ClusterStatus&)> status_extension_;
  std::mutex peers_mutex_;
  std::vector<std::string> unhealthy_peers_;
  std::atomic<uint32_t> recent_crash_count_ = 0;
};

Controller::Controller(Environment& environment, metadata::ClusterStore& store, ControllerOptions options)
    : components_(std::make_unique<Components>(environment, store, std::move(options))) {
  store.RestartAfterRebuild(environment);
}

Controller::~Controller() = default;

void Controller::SetStatusExtension(std::function<void(pb::ClusterStatus&)> extension) {
  components_->SetStatusExtension(std::move(extension));
}

absl::Status Controller::Start() { return components_->Start(); }

void Controller::SetUnhealthyPeers(std::vector<std::string> names) { components_->SetUnhealthyPeers(std::move(names)); }

void Controller::SetRecentCrashCount(uint32_t crash_count) { components_->SetRecentCrashCount(crash_count); }

}  // namespace hexad::controller
