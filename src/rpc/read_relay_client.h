#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "protocol/read_relay.pb.h"
#include "rpc/rpc_client.h"

namespace hexad {

// Sends batches of reads through one relay (read_relay_server.h) at a time. It connects on demand, and after a failure
// to the next candidate. Use it on one loop. Never destroyed.
class ReadRelayClient {
 public:
  struct Call {
    // Of the node.
    std::string address;
    // An encoded pb::ReadBatchRequest.
    std::string request;
    RpcClient::Callback callback;
  };

  // A relay that is silent for `silence_timeout` is replaced.
  ReadRelayClient(Network& network, Duration silence_timeout, Duration call_timeout)
      : network_(network), silence_timeout_(silence_timeout), call_timeout_(call_timeout) {}

  // In the order of their use, and not empty. Call it before SendBatch. The current connection stays.
  void SetCandidates(std::vector<std::string> addresses) { candidates_ = std::move(addresses); }
  // Each callback runs once, as for RpcClient::StartCall, and with Unavailable if the relay is lost or none is found.
  void SendBatch(std::vector<Call> calls, Duration max_reply_delay);

 private:
  struct PendingCall {
    // Null once the call has ended.
    RpcClient::Callback callback;
    TimePoint start_time;
  };

  void RunConnection();
  absl::StatusOr<std::unique_ptr<Channel>> ConnectToNextRelay();
  absl::Status ReceiveReplies(Channel& channel);
  void StartFlush();
  void FailCalls(const absl::Status& status);

  Network& network_;
  const Duration silence_timeout_;
  const Duration call_timeout_;
  std::vector<std::string> candidates_;
  size_t attempt_count_ = 0;
  // After a failed search, calls fail at once until then.
  TimePoint retry_time_ = TimePoint::min();
  // RunConnection is running.
  bool is_active_ = false;
  std::shared_ptr<Channel> channel_;
  bool is_flushing_ = false;
  // Wait for the connection.
  std::vector<pb::RelayedRead> unsent_reads_;
  // Numbered consecutively from `first_call_id_`. The first has not ended.
  std::deque<PendingCall> calls_;
  uint64_t first_call_id_ = 1;
};

}  // namespace hexad
