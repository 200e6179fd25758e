#pragma once

#include <functional>
#include <string>

#include "daemon/etcd/member_state.pb.h"
#include "daemon/etcd/shared_reads.h"
#include "runtime/host/files.h"
#include "runtime/http.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"
#include "runtime/system/unix_socket_network.h"

namespace hexad {

// Serves an etcd member's `port`: authorizes each request, and passes it to etcd's JSON gateway, which listens only on
// a private socket. It answers kMemberStatePath itself.
// Use it on the supervisor's main loop, and keep it until the process ends.
class EtcdClientPort {
 public:
  // Takes the request, and returns the reply.
  using StateHandler = std::function<pb::EtcdMemberState(const pb::EtcdMemberState&)>;

  EtcdClientPort(Network& network, const Path& socket_file, StateHandler handle_state_request);

  absl::Status Listen(const std::string& address);
  // Serves etcd's /health and /metrics without TLS, the latter followed by the supervisor's own `metrics`.
  absl::Status ListenForMetrics(const std::string& address, MetricRegistry& metrics);

  // Asks the member's own etcd, which answers only once it has committed a write in this run. Requests are refused
  // until the first answer, and after MarkStopped. An etcd with a stalled disk keeps naming its last leader. Suspends.
  absl::StatusOr<bool> FetchHasLeader(TimePoint deadline);
  // OK if the member's own etcd has applied all that was committed before the call. Suspends.
  absl::Status ConfirmLeader(TimePoint deadline);
  // When FetchHasLeader last saw etcd's commit index change.
  [[nodiscard]] TimePoint GetLastCommitTime() const { return last_commit_time_; }
  [[nodiscard]] bool IsServing() const { return is_serving_; }
  void MarkStopped() { is_serving_ = false; }

 private:
  HttpResponse HandleRequest(const HttpRequest& request);
  absl::StatusOr<HttpResponse> ServeRequest(const HttpRequest& request);
  [[nodiscard]] bool IsReadyFor(HolderKind kind) const;

  Network& network_;
  const StateHandler handle_state_request_;
  UnixSocketNetwork etcd_network_;
  HttpClient etcd_client_;
  SharedReads shared_reads_;
  bool is_serving_ = false;
  std::string commit_index_;
  TimePoint last_commit_time_ = TimePoint::min();
  ConditionVariable serving_started_;
  // A client that retries is logged once.
  absl::Status last_refusal_;
};

}  // namespace hexad
