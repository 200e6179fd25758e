#include "server/server.h"

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "server/frontend.h"
#include "server/proxy_service.h"

namespace hexad::server {
namespace {

// Passes the volume's calls on to the engine, and delays the restart that follows a deposition.
class GracePeriodListener final : public volume::VolumeListener {
 public:
  GracePeriodListener(engine::Engine& engine, Duration grace_period) : engine_(engine), grace_period_(grace_period) {}

  void HandleAttachment(Lsn position, bool is_contiguous) override {
    engine_.HandleAttachment(position, is_contiguous);
  }
  void HandleRedo(std::span<const RedoRecord> records, Lsn position) override { engine_.HandleRedo(records, position); }
  void HandlePromotion(Lsn position, bool is_contiguous) override { engine_.HandlePromotion(position, is_contiguous); }
  Lsn GetOldestSnapshot() override { return engine_.GetOldestSnapshot(); }
  SnapshotList ListSnapshots() override { return engine_.ListSnapshots(); }
  void HandleSuccessorChange(bool is_likely_successor) override { engine_.HandleSuccessorChange(is_likely_successor); }
  absl::StatusOr<std::string> CheckContents() override { return engine_.CheckContents(); }
  absl::StatusOr<std::string> CheckMonitoredContents(volume::CheckMonitor& monitor) override {
    return engine_.CheckMonitoredContents(monitor);
  }

  void HandleDeposition() override {
    engine_.HandleDeposition();
    // Every barrier has failed, so each session with held output is now sending 08007.
    Sleep(grace_period_);
  }

 private:
  engine::Engine& engine_;
  const Duration grace_period_;
};

volume::VolumeOptions GetVolumeOptions(const ServerOptions& options) {
  volume::VolumeOptions volume_options = options.volume;
  volume_options.engine_name = volume::kSqlEngineName;
  return volume_options;
}

}  // namespace

struct Server::Components {
  Components(Environment& environment, metadata::ClusterStore& store, const ServerOptions& options)
      : proxy_service(environment),
        volume(volume::CreateClusterVolume(environment, store, GetVolumeOptions(options), &proxy_service)),
        engine(engine::CreateEngine(environment, *volume, options.engine)),
        database(sql::CreateDatabase(environment, *engine, options.database)),
        frontend(
            environment, *engine, *database, [&store](TimePoint deadline) { return store.ListUsers(deadline); },
            options.frontend),
        listener(*engine, options.frontend.deposition_grace_period) {}

  ProxyService proxy_service;
  const std::unique_ptr<volume::Volume> volume;
  const std::unique_ptr<engine::Engine> engine;
  const std::unique_ptr<sql::Database> database;
  Frontend frontend;
  GracePeriodListener listener;
};

Server::Server(Environment& environment, metadata::ClusterStore& store, ServerOptions options)
    : environment_(environment), store_(store), options_(std::move(options)) {}

Server::~Server() = default;

absl::Status Server::Start() {
  components_ = std::make_unique<Components>(environment_, store_, options_);
  HEXAD_RETURN_IF_ERROR(components_->frontend.Start());
  components_->proxy_service.SetFrontend(components_->frontend);
  components_->volume->Start(components_->listener);
  return absl::OkStatus();
}

engine::Engine& Server::GetEngine() { return *components_->engine; }

}  // namespace hexad::server
