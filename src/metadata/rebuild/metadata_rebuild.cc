#include "metadata/rebuild/metadata_rebuild.h"

#include <fmt/ranges.h>

#include <deque>
#include <span>

#include "metadata/rebuild/rebuild_writer.h"
#include "protocol/site_votes.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace hexad::metadata {
namespace {

constexpr size_t kMaxConcurrentRequestCount = 256;
constexpr Duration kRetryDelay = 200ms;

class MetadataRebuild {
 public:
  MetadataRebuild(Environment& environment, KeyValueStore& store, const RebuildOptions& options)
      : environment_(environment), options_(options), writer_(store, options.request_timeout) {
    for (const pb::NodeRecord& node : options.nodes) {
      clients_.emplace_back(environment.GetNetwork(), *EventLoop::GetCurrent(), node.address());
    }
    for (const pb::NodeRecord& controller : options.controllers) {
      controller_clients_.emplace_back(environment.GetNetwork(), *EventLoop::GetCurrent(), controller.address());
    }
  }

  absl::StatusOr<RebuildPlan> Run() {
    HEXAD_RETURN_IF_ERROR(RetryEtcdUpdate([this] { return writer_.BeginAttempt(); }));
    HEXAD_ASSIGN_OR_RETURN(RebuildPlan plan, SurveyNodes(/*fence_generation=*/0));
    // Until their fence, running nodes take commits and memberships.
    for (Generation fence_generation = 0; fence_generation < plan.generation;) {
      fence_generation = plan.generation;
      HEXAD_ASSIGN_OR_RETURN(plan, SurveyNodes(fence_generation));
    }
    bool may_have_written = false;
    HEXAD_RETURN_IF_ERROR(RetryEtcdUpdate([&] {
      if (std::exchange(may_have_written, true)) {
        const absl::Status status = writer_.BeginAttempt();
        // The reply to the last transaction was lost, or a concurrent rebuild has finished.
        if (absl::IsAlreadyExists(status)) return absl::OkStatus();
        HEXAD_RETURN_IF_ERROR(status);
      }
      return writer_.WritePlan(plan, environment_.DrawRandom());
    }));
    return plan;
  }

 private:
  absl::Status RetryEtcdUpdate(absl::FunctionRef<absl::Status()> update) {
    for (const TimePoint deadline = GetTime() + options_.wait_timeout;; Sleep(kRetryDelay)) {
      absl::Status status = update();
      if (status.ok() || absl::IsAlreadyExists(status)) return status;
      const std::string problem = fmt::format("cannot write to etcd: {}", GetMessage(status));
      if (GetTime() >= deadline) return {status.code(), problem};
      options_.report_progress(problem);
    }
  }

  void FetchReports(std::span<const pb::NodeRecord> processes, std::deque<RpcClient>& clients,
                    const pb::DiskReportRequest& request, DiskReports& reports) const {
    RunConcurrently(clients.size(), kMaxConcurrentRequestCount, [&](size_t index) {
      const std::string& name = processes[index].name();
      if (reports.contains(name)) return;
      auto report = clients[index].Call<pb::DiskReport>(request, GetTime() + options_.request_timeout);
      if (report.ok() && report->node() == name) reports[name] = *std::move(report);
    });
  }

  // Returns the names of the nodes that are still awaited.
  std::vector<std::string> FetchNodeReports(const pb::DiskReportRequest& request, DiskReports& reports) {
    FetchReports(options_.nodes, clients_, request, reports);
    std::vector<std::string> awaited_names;
    for (const pb::NodeRecord& node : options_.nodes) {
      if (reports.contains(node.name())) {
        answering_nodes_.insert(node.name());
      } else if (!options_.lost_nodes.contains(node.name()) || answering_nodes_.contains(node.name())) {
        awaited_names.push_back(node.name());
      }
    }
    return awaited_names;
  }

  // Returns the names of the controllers that are still awaited. A writer has saved its cut on four disks, of which at
  // least three are nodes' (volume/failover/witnesses.h). So none is awaited unless all of those may be missing.
  std::vector<std::string> FetchControllerReports(const DiskReports& node_reports, DiskReports& reports) {
    SiteVotes missing_votes;
    for (const pb::NodeRecord& node : options_.nodes) {
      if (HasLostDisk(node_reports, node.name())) missing_votes.AddDisk(node.site());
    }
    const bool may_lack_cut = missing_votes.GetVoteCount() >= kMaxFaultCount;
    FetchReports(options_.controllers, controller_clients_, pb::DiskReportRequest(), reports);
    std::vector<std::string> awaited_names;
    for (const pb::NodeRecord& controller : options_.controllers) {
      if (reports.contains(controller.name())) continue;
      SiteVotes votes = missing_votes;
      votes.AddDisk(controller.site());
      if (may_lack_cut && votes.GetVoteCount() > missing_votes.GetVoteCount() &&
          !options_.lost_nodes.contains(controller.name())) {
        awaited_names.push_back(controller.name());
      }
    }
    return awaited_names;
  }

  absl::Status WaitForReports(std::string_view message, absl::FunctionRef<std::vector<std::string>()> fetch_reports) {
    for (const TimePoint deadline = GetTime() + options_.wait_timeout;; Sleep(kRetryDelay)) {
      const std::vector<std::string> awaited_names = fetch_reports();
      if (awaited_names.empty()) return absl::OkStatus();
      const std::string problem = fmt::format("{}: {}", message, fmt::join(awaited_names, ", "));
      if (GetTime() >= deadline) return absl::UnavailableError(problem);
      options_.report_progress(problem);
    }
  }

  // Any node may hold the only evidence that the others' memberships are outdated, so none may be skipped.
  absl::StatusOr<RebuildPlan> SurveyNodes(Generation fence_generation) {
    pb::DiskReportRequest request;
    request.set_fence_generation(fence_generation);
    DiskReports reports;
    HEXAD_RETURN_IF_ERROR(WaitForReports(kAwaitedNodesMessage, [&] { return FetchNodeReports(request, reports); }));
    const auto draw_random = [this] { return environment_.DrawRandom() | 1; };
    // A refusal that no controller can lift is reported first.
    HEXAD_RETURN_IF_ERROR(PlanRebuild(options_.nodes, reports, draw_random).status());
    DiskReports controller_reports;
    HEXAD_RETURN_IF_ERROR(WaitForReports(kAwaitedControllersMessage,
                                         [&] { return FetchControllerReports(reports, controller_reports); }));
    return PlanRebuild(options_.nodes, reports, draw_random, controller_reports);
  }

  Environment& environment_;
  const RebuildOptions& options_;
  RebuildWriter writer_;
  // One for each of `options_.nodes`.
  std::deque<RpcClient> clients_;
  std::deque<RpcClient> controller_clients_;
  // A running node restarts for its fence, and is awaited meanwhile even if it is in `lost_nodes`.
  std::set<std::string> answering_nodes_;
};

}  // namespace

absl::StatusOr<RebuildPlan> RebuildMetadata(Environment& environment, KeyValueStore& store,
                                            const RebuildOptions& options) {
  return MetadataRebuild(environment, store, options).Run();
}

}  // namespace hexad::metadata
