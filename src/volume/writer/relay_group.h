#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "rpc/relay_client.h"
#include "volume/topology.h"

namespace hexad::volume {

// The nodes with one Node::relay_group_index. One of them relays the streams of all, so that a batch costs the
// writer one message and a new writer one TLS handshake for each group. When that node fails, the next takes over.
// Use it on the nodes' loop.
class RelayGroup {
 public:
  // A relay that is silent for a fraction of `silence_timeout` is replaced. The first relay is the result of
  // `find_preferred_relay`, unless that or its result is null.
  RelayGroup(Network& network, Duration silence_timeout, std::function<const Node*()> find_preferred_relay = nullptr);

  void AddNode(const Node& node) { nodes_.push_back(&node); }
  // Thread-safe.
  void Enable() { is_enabled_ = true; }
  [[nodiscard]] bool IsEnabled() const { return is_enabled_ && nodes_.size() > 1; }

  // Returns a stream as RelayClient::OpenStream does. Suspends while it looks for a relay, and fails if it finds none.
  absl::StatusOr<std::unique_ptr<Stream>> Connect(const Node& node, Duration transit_timeout = {});
  // The relay of the stream that Connect has just returned.
  [[nodiscard]] const std::string& GetRelayName() const { return relay_name_; }

 private:
  [[nodiscard]] bool HasRelay() const { return client_ != nullptr && client_->GetStatus().ok(); }
  const Node& ChooseNextRelay();
  void ConnectToNextRelay();

  Network& network_;
  const Duration timeout_;
  std::vector<const Node*> nodes_;
  std::atomic<bool> is_enabled_ = false;
  // Null once it has been called.
  std::function<const Node*()> find_preferred_relay_;
  const Node* previous_relay_ = nullptr;
  std::shared_ptr<RelayClient> client_;
  std::string relay_name_;
  bool is_connecting_ = false;
  ConditionVariable connecting_finished_;
  // After a failed search, the streams connect directly until then.
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace hexad::volume
