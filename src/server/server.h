#pragma once

#include <memory>

#include "absl/status/status.h"
#include "engine/engine.h"
#include "metadata/cluster_store.h"
#include "runtime/environment.h"
#include "server/frontend_options.h"
#include "sql/session.h"
#include "volume/cluster_volume.h"

namespace hexad::server {

struct ServerOptions {
  FrontendOptions frontend;
  sql::DatabaseOptions database;
  engine::EngineOptions engine;
  volume::VolumeOptions volume;
};

// One database server: a volume, an engine on it, and the PostgreSQL protocol in front. It starts as a replica and
// may be promoted. Never destroyed after Start.
// It belongs to the loop that calls Start; its components create their own.
class Server {
 public:
  Server(Environment& environment, metadata::ClusterStore& store, ServerOptions options);
  ~Server();

  // Listens for clients and joins the cluster. Call once, from a fiber. Does not wait for the volume: until it is
  // attached, clients get 57P03.
  absl::Status Start();
  // Follows Start.
  engine::Engine& GetEngine();

 private:
  struct Components;

  Environment& environment_;
  metadata::ClusterStore& store_;
  const ServerOptions options_;
  std::unique_ptr<Components> components_;
};

}  // namespace hexad::server
