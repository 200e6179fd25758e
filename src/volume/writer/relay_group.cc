#include "volume/writer/relay_group.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

// One failed node does not leave the group without a relay, and a failed site is given up quickly.
constexpr int kMaxConsecutiveAttemptCount = 2;
// A silent relay is replaced within this fraction of `silence_timeout`, so that its nodes stay reachable.
constexpr int kRelayTimeoutDivisor = 3;

}  // namespace

RelayGroup::RelayGroup(Network& network, Duration silence_timeout, std::function<const Node*()> find_preferred_relay)
    : network_(network),
      timeout_(silence_timeout / kRelayTimeoutDivisor),
      find_preferred_relay_(std::move(find_preferred_relay)) {}

absl::StatusOr<std::unique_ptr<Stream>> RelayGroup::Connect(const Node& node, Duration transit_timeout) {
  if (is_connecting_) {
    connecting_finished_.Wait();
  } else if (!HasRelay() && GetTime() >= retry_time_) {
    is_connecting_ = true;
    ConnectToNextRelay();
    is_connecting_ = false;
    connecting_finished_.NotifyAll();
  }
  if (!HasRelay()) return absl::UnavailableError("no relay of its group is reachable");
  return client_->OpenStream(node.GetClient()->GetAddress(), transit_timeout);
}

const Node& RelayGroup::ChooseNextRelay() {
  const Node* relay = find_preferred_relay_ ? std::exchange(find_preferred_relay_, nullptr)() : nullptr;
  if (relay == nullptr) {
    const auto previous = std::ranges::find(nodes_, previous_relay_);
    relay = nodes_.end() - previous > 1 ? *(previous + 1) : nodes_.front();
  }
  previous_relay_ = relay;
  return *relay;
}

void RelayGroup::ConnectToNextRelay() {
  if (client_ != nullptr) {
    RecordProbe("volume.relay_lost");
    spdlog::warn("{}", GetMessage(std::exchange(client_, nullptr)->GetStatus()));
  }
  for (int count = 0; count < kMaxConsecutiveAttemptCount && client_ == nullptr; ++count) {
    const Node& relay = ChooseNextRelay();
    const std::string address = relay.GetClient()->GetAddress();
    relay_name_ = relay.name;
    client_ = RelayClient::Connect(network_, address, timeout_).value_or(nullptr);
  }
  if (client_ == nullptr) retry_time_ = GetTime() + timeout_;
}

}  // namespace hexad::volume
