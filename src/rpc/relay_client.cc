#include "rpc/relay_client.h"

#include "protocol/encoding.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

constexpr int kHeartbeatsPerTimeout = 4;

}  // namespace

class RelayClient::RelayedStream final : public Stream {
 public:
  RelayedStream(std::shared_ptr<RelayClient> client, uint64_t id, std::string address, Duration transit_timeout)
      : client_(std::move(client)),
        id_(id),
        address_(std::move(address)),
        transit_timeout_(transit_timeout),
        status_(client_->status_) {
    if (!status_.ok()) return;
    client_->streams_[id_] = this;
    client_->QueueFrame({id_, RelayFrame::Kind::kOpen, address_});
  }
  ~RelayedStream() override { Close(); }

  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint deadline) override {
    while (input_.empty()) {
      HEXAD_RETURN_IF_ERROR(status_);
      deadline = std::max(deadline, transit_deadline_);
      if (!input_changed_.Wait(deadline) && deadline >= transit_deadline_) {
        return MakeError(absl::StatusCode::kDeadlineExceeded, "timed out reading from {} through a relay", address_);
      }
    }
    const size_t size = input_.copy(buffer.data(), buffer.size());
    input_.erase(0, size);
    return size;
  }

  absl::Status Write(std::string_view data, TimePoint /*deadline*/) override {
    if (status_.ok()) client_->QueueFrame({id_, RelayFrame::Kind::kData, data});
    last_frame_number_ = client_->queued_frame_count_;
    return status_;
  }

  void Close() override {
    input_.clear();
    if (!status_.ok()) return;
    client_->QueueFrame({id_, RelayFrame::Kind::kClose, {}});
    End(absl::UnavailableError("the stream was closed"));
  }

  absl::StatusOr<std::string> AcceptTls(TimePoint /*deadline*/) override {
    return absl::FailedPreconditionError("a relayed stream is not an accepted one");
  }
  [[nodiscard]] bool IsClosedByPeer() const override { return !status_.ok(); }
  [[nodiscard]] std::string GetPeerAddress() const override { return address_; }

  void AddInput(std::string_view data) {
    input_.append(data);
    input_changed_.Notify();
  }

  // Output counts as delayed if it was already queued at the previous report.
  void HandleArrivalReport(uint64_t received_frame_count) {
    if (std::exchange(expected_frame_count_, last_frame_number_) > received_frame_count) {
      transit_deadline_ = GetTime() + transit_timeout_;
    }
  }

  // Reads return `status` after the buffered input.
  void End(absl::Status status) {
    status_ = std::move(status);
    client_->streams_.erase(id_);
    input_changed_.Notify();
  }

 private:
  const std::shared_ptr<RelayClient> client_;
  const uint64_t id_;
  const std::string address_;
  const Duration transit_timeout_;
  TimePoint transit_deadline_ = TimePoint::min();
  // Among the frames of all streams: this stream's last one, now and as of the previous arrival report.
  uint64_t last_frame_number_ = 0;
  uint64_t expected_frame_count_ = 0;
  absl::Status status_;
  std::string input_;
  Event input_changed_;
};

absl::StatusOr<std::shared_ptr<RelayClient>> RelayClient::Connect(Network& network, const std::string& relay_address,
                                                                  Duration timeout) {
  pb::OpenRelay request;
  request.set_heartbeat_period_ms(static_cast<uint32_t>(timeout / kHeartbeatsPerTimeout / 1ms));
  HEXAD_ASSIGN_OR_RETURN(std::unique_ptr<Channel> channel,
                         hexad::OpenStream(network, relay_address, request, GetTime() + timeout));
  auto client = std::make_shared<RelayClient>(std::move(channel));
  Spawn([client, timeout] { client->Fail(client->ReceiveFrames(timeout)); });
  Spawn([client] { client->SendFrames(); });
  return client;
}

std::unique_ptr<Stream> RelayClient::OpenStream(const std::string& address, Duration transit_timeout) {
  return std::make_unique<RelayedStream>(shared_from_this(), ++last_stream_id_, address, transit_timeout);
}

absl::Status RelayClient::ReceiveFrames(Duration timeout) {
  while (true) {
    HEXAD_ASSIGN_OR_RETURN(const RelayFrame frame, ReceiveRelayFrame(*channel_, GetTime() + timeout));
    if (frame.kind == RelayFrame::Kind::kHeartbeat) HandleArrivalReport(frame.payload);
    const auto entry = streams_.find(frame.stream_id);
    if (entry == streams_.end()) continue;
    if (frame.kind == RelayFrame::Kind::kData) {
      entry->second->AddInput(frame.payload);
    } else {
      entry->second->End(MakeError(absl::StatusCode::kUnavailable, "the relay reported: {}", frame.payload));
    }
  }
}

void RelayClient::HandleArrivalReport(std::string_view payload) {
  uint64_t received_frame_count = 0;
  if (!ConsumeVarint(payload, received_frame_count)) return;
  for (const auto& [id, stream] : streams_) stream->HandleArrivalReport(received_frame_count);
}

void RelayClient::SendFrames() {
  while (status_.ok()) {
    frame_queued_.Wait();
    if (const absl::Status status = channel_->Flush(kNoDeadline); !status.ok()) Fail(status);
  }
}

void RelayClient::QueueFrame(const RelayFrame& frame) {
  QueueRelayFrame(frame, *channel_);
  ++queued_frame_count_;
  frame_queued_.Notify();
}

void RelayClient::Fail(const absl::Status& cause) {
  if (!status_.ok()) return;
  status_ =
      MakeError(absl::StatusCode::kAborted, "lost the relay {}: {}", channel_->GetPeerAddress(), GetMessage(cause));
  channel_->Close();
  frame_queued_.Notify();
  while (!streams_.empty()) streams_.begin()->second->End(status_);
}

}  // namespace hexad
