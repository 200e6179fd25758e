#pragma once

#include <map>
#include <memory>
#include <string>

#include "rpc/relay_format.h"
#include "runtime/synchronization.h"

namespace hexad {

// The client's end of a relay connection (relay_format.h). What its streams write during one turn of the loop leaves
// in one message. Use it and its streams on one loop. It lives until the connection fails.
class RelayClient : public std::enable_shared_from_this<RelayClient> {
 public:
  // Suspends for at most `timeout`. The connection later fails if the relay is silent for that long.
  static absl::StatusOr<std::shared_ptr<RelayClient>> Connect(Network& network, const std::string& relay_address,
                                                              Duration timeout);

  explicit RelayClient(std::unique_ptr<Channel> channel) : channel_(std::move(channel)) {}

  // Does not wait for the relay to connect. The stream fails with Unavailable if the relay's connection to `address`
  // does, and with Aborted if the connection to the relay does. Its Write never suspends, so the protocol on the
  // stream must bound the unanswered bytes. If its output is delayed on a slow link to the relay, a Read does not time
  // out until `transit_timeout` after that.
  std::unique_ptr<Stream> OpenStream(const std::string& address, Duration transit_timeout);

  // OK until the connection fails.
  [[nodiscard]] const absl::Status& GetStatus() const { return status_; }

 private:
  class RelayedStream;

  absl::Status ReceiveFrames(Duration timeout);
  void HandleArrivalReport(std::string_view payload);
  void SendFrames();
  void QueueFrame(const RelayFrame& frame);
  void Fail(const absl::Status& cause);

  const std::unique_ptr<Channel> channel_;
  absl::Status status_;
  Event frame_queued_;
  // The streams that have not ended, by id.
  std::map<uint64_t, RelayedStream*> streams_;
  uint64_t last_stream_id_ = 0;
  uint64_t queued_frame_count_ = 0;
};

}  // namespace hexad
