#include "simulation/backup/restored_cluster.h"

#include "backup/node_service.h"
#include "simulation/cluster/page_engine.h"

namespace hexad::simulation {

RestoredCluster::RestoredCluster(uint64_t seed, ClusterConfiguration configuration, SimulatedObjectStore& store,
                                 ExpectedRestore expected)
    : expected_(std::move(expected)) {
  const pb::RestoreSpec& spec = expected_.spec;
  configuration.server_count = 0;
  configuration.controller.initial_segment_count = spec.segment_count();
  configuration.controller.restored_volume = {backup::CreateRestoredVolume(spec),
                                              {spec.users().begin(), spec.users().end()}};
  configuration.extend_node = [&store](Environment& environment, storage::StorageNode& node) {
    auto* service = new backup::NodeService(environment, std::nullopt, backup::StoreAccess{&store, GetTestKey()});
    node.SetExtension(std::bind_front(&backup::NodeService::AddHandlers, service));
  };
  configuration.extend_controller = [this, &store, &spec](Environment& environment,
                                                          metadata::ClusterStore& cluster_store,
                                                          const controller::ControllerOptions& options) {
    auto* coordinator = new backup::RestoreCoordinator(environment, cluster_store,
                                                       {store, GetTestKey(), spec.archive_directory()}, spec);
    coordinators_[options.name] = coordinator;
    Spawn([coordinator] { coordinator->Run(); });
  };
  cluster_ = std::make_unique<SimulatedCluster>(seed, configuration);
}

void RestoredCluster::Run(const std::function<void()>& script) {
  cluster_->GetSimulator().RunFiber([&](Environment&) { script(); });
}

backup::RestoreStatus RestoredCluster::GetStatus(const Machine& controller) const {
  return coordinators_.contains(controller.name) ? coordinators_.at(controller.name)->GetStatus()
                                                 : backup::RestoreStatus();
}

void RestoredCluster::RequirePages() {
  // Its process and calls outlive this function.
  auto& server = *new PageEngine(*cluster_, "server", "a");
  auto& cluster_operator = *new ClusterOperator(*cluster_);
  cluster_operator.RequireCondition([&] {
    if (server.IsPromoted()) return absl::OkStatus();
    const backup::RestoreStatus status = GetStatus(*cluster_->GetControllers().front());
    return MakeError(absl::StatusCode::kUnavailable, "there is no writer, and {} of {} copies are filled. {}",
                     status.filled_copy_count, status.copy_count, status.problem);
  });
  server.UseVolume([&](volume::Volume& volume) {
    for (const auto& [id, bytes] : expected_.pages) {
      Page page{};
      const absl::Status status = volume.ReadPage(id, volume.GetDurableLsn(), page, GetTime() + 10s);
      HEXAD_CHECK(status.ok() && std::string_view(reinterpret_cast<const char*>(&page), sizeof page) == bytes,
                  "page {} of the restored segment {} is wrong. {}", id.index, id.segment, GetMessage(status));
    }
  });
  RedoTransaction transaction;
  for (SegmentId segment = 0; segment < expected_.spec.segment_count(); ++segment) {
    PageEngine::AddPage({segment, 1}, "after the restore", transaction);
  }
  cluster_operator.RequireCondition([&] { return server.Commit(transaction, 5s); });
  cluster_operator.RequireRedundancy();
  RpcClient client(cluster_->GetSimulator().GetTestMachine().GetEnvironment().GetNetwork(), *EventLoop::GetCurrent(),
                   SimulatedCluster::GetAddress(server.GetMachine()));
  absl::StatusOr<pb::VerifyReply> reply;
  cluster_operator.RequireCondition([&] {
    reply = client.Call<pb::VerifyReply>(pb::VerifyRequest(), GetTime() + 20s);
    HEXAD_CHECK(!absl::IsDataLoss(reply.status()), "{}", GetMessage(reply.status()));
    return reply.status();
  });
  // Besides the pages of the commit, and the reserved one.
  HEXAD_CHECK(reply->page_count() <= expected_.pages.size() + expected_.spec.segment_count() + 1);
}

}  // namespace hexad::simulation
