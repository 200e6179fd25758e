#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/cluster_state.h"
#include "controller/controller_options.h"
#include "protocol/server.pb.h"
#include "rpc/rpc_client.h"

namespace hexad::controller {

// Polls the servers, for the cluster's status and for the nodes that the writer cannot reach, and tells the writer of
// new memberships. A missing or late reply affects no safety. Used on the controller's loop only.
class ServerMonitor {
 public:
  struct Server {
    ServerEndpoint endpoint;
    // Absent if the last poll failed.
    std::optional<pb::ServerStatus> status;
    TimePoint status_time;
  };
  // The writer's activity during one polling period; zero without a writer.
  struct Sample {
    TimePoint time;
    double transactions_per_s = 0;
    double records_per_s = 0;
    double commit_p99_ms = 0;
    // Also true if no writer answered.
    bool are_writes_refused = false;
  };

  ServerMonitor(Environment& environment, ClusterState& state, const ControllerOptions& options);

  [[noreturn]] void Run();
  // Has the writer read etcd's `revision`. Returns false if there may be a writer that has not. Suspends, for at most
  // `writer_refresh_timeout`.
  [[nodiscard]] bool RefreshWriter(metadata::Revision revision);

  [[nodiscard]] const std::vector<Server>& GetServers() const { return servers_; }
  // When the last completed poll of all servers began.
  [[nodiscard]] TimePoint GetPollStartTime() const { return poll_start_time_; }
  // The server that reports the writer role in the current volume epoch, or null.
  [[nodiscard]] const Server* FindWriter() const;
  // Oldest first.
  [[nodiscard]] const std::deque<Sample>& GetHistory() const { return history_; }

 private:
  void PollServers();
  RpcClient& GetClient(const std::string& address);
  void RecordSample();

  Environment& environment_;
  ClusterState& state_;
  const ControllerOptions& options_;
  std::vector<Server> servers_;
  TimePoint poll_start_time_ = TimePoint::min();
  std::map<std::string, RpcClient> clients_;
  // As of the last sample.
  std::optional<Server> sampled_writer_;
  std::deque<Sample> history_;
};

}  // namespace hexad::controller
