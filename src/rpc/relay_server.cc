#include "rpc/relay_server.h"

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>

#include "protocol/encoding.h"
#include "rpc/relay_format.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"

namespace hexad {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kWriteTimeout = 10s;
constexpr Duration kMinHeartbeatPeriod = 1ms;
constexpr Duration kMaxReplyDelay = 3ms;
constexpr size_t kReadBufferBytes = size_t{8} << 10;
// Above what an append stream leaves unanswered.
constexpr size_t kMaxQueuedBytes = size_t{32} << 20;

// The relay's connection to one destination.
struct Destination {
  void Close() {
    is_closed = true;
    if (stream != nullptr) stream->Close();
    output_changed.Notify();
  }

  // Null while it connects.
  std::unique_ptr<Stream> stream;
  std::string output;
  Event output_changed;
  bool is_closed = false;
  // When the oldest client message arrived that had data for it, and that it has not replied to.
  std::optional<TimePoint> request_time;
};

// The fibers of its destinations keep it alive. They do not use the channel once their destination is closed.
class RelaySession : public std::enable_shared_from_this<RelaySession> {
 public:
  RelaySession(Network& network, Channel& channel) : network_(network), channel_(channel) {}

  absl::Status Serve(Duration heartbeat_period) {
    Event sender_finished;
    Spawn([&] {
      SendFrames(heartbeat_period);
      sender_finished.Notify();
    });
    const absl::Status status = ReceiveFrames();
    is_serving_ = false;
    for (const auto& [id, destination] : std::exchange(destinations_, {})) destination->Close();
    channel_.Close();
    flush_time_changed_.Notify();
    sender_finished.Wait();
    return status;
  }

 private:
  absl::Status ReceiveFrames() {
    TimePoint message_time;
    while (true) {
      const bool starts_message = !channel_.HasBufferedFrame();
      HEXAD_ASSIGN_OR_RETURN(const RelayFrame frame, ReceiveRelayFrame(channel_, kNoDeadline));
      ++received_frame_count_;
      if (starts_message) message_time = GetTime();
      const auto entry = destinations_.find(frame.stream_id);
      if (entry == destinations_.end()) {
        if (frame.kind == RelayFrame::Kind::kOpen) OpenDestination(frame.stream_id, std::string(frame.payload));
      } else if (frame.kind != RelayFrame::Kind::kData) {
        destinations_.extract(entry).mapped()->Close();
      } else if (Destination& destination = *entry->second; destination.output.size() > kMaxQueuedBytes) {
        FailDestination(frame.stream_id, absl::ResourceExhaustedError("the destination's queue is full"));
      } else {
        destination.output.append(frame.payload);
        destination.output_changed.Notify();
        if (!destination.request_time) destination.request_time = message_time;
      }
    }
  }

  void OpenDestination(uint64_t id, std::string address) {
    const auto destination = destinations_[id] = std::make_shared<Destination>();
    Spawn([self = shared_from_this(), id, destination, address = std::move(address)] {
      absl::StatusOr<std::unique_ptr<Stream>> stream = self->network_.Connect(address, GetTime() + kConnectTimeout);
      if (!stream.ok()) return self->FailDestination(id, stream.status());
      if (destination->is_closed) return;
      destination->stream = *std::move(stream);
      Spawn([self, id, destination] { self->FailDestination(id, self->ForwardReplies(id, *destination)); });
      self->FailDestination(id, ForwardRequests(*destination));
    });
  }

  // Does nothing if the destination is closed already.
  void FailDestination(uint64_t id, const absl::Status& status) {
    const auto entry = destinations_.extract(id);
    if (entry.empty()) return;
    entry.mapped()->Close();
    QueueFrame({id, RelayFrame::Kind::kClose, GetMessage(status)}, GetTime());
  }

  static absl::Status ForwardRequests(Destination& destination) {
    while (!destination.is_closed) {
      if (destination.output.empty()) {
        destination.output_changed.Wait();
      } else {
        HEXAD_RETURN_IF_ERROR(destination.stream->Write(std::exchange(destination.output, {}), kNoDeadline));
      }
    }
    return absl::OkStatus();
  }

  absl::Status ForwardReplies(uint64_t id, Destination& destination) {
    std::array<char, kReadBufferBytes> buffer;
    while (true) {
      HEXAD_ASSIGN_OR_RETURN(const size_t size, destination.stream->Read(buffer, kNoDeadline));
      if (destination.is_closed) return absl::OkStatus();
      QueueFrame({id, RelayFrame::Kind::kData, {buffer.data(), size}}, GetTime() + RecordReply(destination));
    }
  }

  // Returns how long the reply may wait for the others to the same client message: half of the time that it took. So
  // a silent destination lengthens the relay's round trip by at most half, on a network of any speed.
  Duration RecordReply(Destination& destination) {
    const std::optional<TimePoint> request_time = std::exchange(destination.request_time, std::nullopt);
    if (!request_time) return reply_delay_;
    reply_delay_ = std::min((GetTime() - *request_time) / 2, kMaxReplyDelay);
    const bool is_last = std::ranges::none_of(
        destinations_, [&](const auto& entry) { return entry.second->request_time == request_time; });
    return is_last ? Duration::zero() : reply_delay_;
  }

  void QueueFrame(const RelayFrame& frame, TimePoint flush_time) {
    QueueRelayFrame(frame, channel_);
    if (flush_time >= flush_time_) return;
    flush_time_ = flush_time;
    flush_time_changed_.Notify();
  }

  void QueueArrivalReport() {
    const uint64_t progress = received_frame_count_ + channel_.GetLargeFrameBytes();
    if (std::exchange(reported_progress_, progress) == progress) return;
    std::string payload;
    AppendVarint(received_frame_count_, payload);
    QueueRelayFrame({.kind = RelayFrame::Kind::kHeartbeat, .payload = payload}, channel_);
  }

  void SendFrames(Duration heartbeat_period) {
    TimePoint report_time = GetTime();
    while (is_serving_) {
      if (GetTime() < flush_time_) {
        flush_time_changed_.Wait(flush_time_);
        continue;
      }
      if (GetTime() >= report_time) {
        report_time = GetTime() + heartbeat_period;
        QueueArrivalReport();
      }
      if (channel_.GetQueuedBytes() == 0) QueueRelayFrame({.kind = RelayFrame::Kind::kHeartbeat}, channel_);
      flush_time_ = GetTime() + heartbeat_period;
      if (!channel_.Flush(GetTime() + kWriteTimeout).ok()) return channel_.Close();
    }
  }

  Network& network_;
  Channel& channel_;
  bool is_serving_ = true;
  uint64_t received_frame_count_ = 0;
  uint64_t reported_progress_ = 0;
  // The open ones, by stream id.
  std::map<uint64_t, std::shared_ptr<Destination>> destinations_;
  TimePoint flush_time_ = TimePoint::min();
  Event flush_time_changed_;
  Duration reply_delay_{};
};

}  // namespace

absl::Status ServeRelay(Network& network, const pb::OpenRelay& request, Channel& channel) {
  return std::make_shared<RelaySession>(network, channel)
      ->Serve(std::max<Duration>(request.heartbeat_period_ms() * 1ms, kMinHeartbeatPeriod));
}

}  // namespace hexad
