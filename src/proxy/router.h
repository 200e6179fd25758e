#pragma once

#include <map>
#include <memory>
#include <string>

#include "proxy/link_pool.h"
#include "proxy/server_directory.h"

namespace hexad::proxy {

// Chooses the server and the link for each new session, and leaves a writer once any server is in a later epoch.
// Never destroyed after Start. It belongs to the loop that calls Start.
class Router {
 public:
  Router(Environment& environment, const ProxyOptions& options);

  void Start();

  // Returns a link to a server that has reported `role`, or null after a wait that the caller may repeat. See
  // Link::session_count. Suspends for less than a second.
  std::shared_ptr<Link> AcquireLink(pb::ServerRole::Role role);
  // Sets `request.input_offset`, and sends `request` to every server. Suspends.
  void CancelStatement(pb::CancelStatementRequest request);
  void CollectMetrics(MetricSink& sink);

 private:
  void HandleDirectoryChange();
  LinkPool* ChooseWriterPool();
  LinkPool* ChooseReplicaPool();

  PoolContext context_;
  ServerDirectory directory_;
  // Null while no writer is known.
  std::shared_ptr<LinkPool> writer_pool_;
  uint32_t writer_epoch_ = 0;
  // By address. A pool outlives its server's role, since its sessions continue after a promotion.
  std::map<std::string, std::shared_ptr<LinkPool>> replica_pools_;
};

}  // namespace hexad::proxy
