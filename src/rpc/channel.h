#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "runtime/network.h"

namespace hexad {

inline constexpr size_t kMaxFrameBytes = size_t{32} << 20;
inline constexpr size_t kFrameHeaderBytes = 4;

// InvalidArgument if `bytes` is not an encoding of `message`'s type.
absl::Status ParseMessage(std::string_view bytes, google::protobuf::MessageLite& message);

// Length-prefixed frames on a stream. Use it on one loop: one fiber may receive while another sends.
class Channel {
 public:
  explicit Channel(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {}

  // Suspends. The payload is valid until the next call. After DeadlineExceeded the channel is still usable.
  absl::StatusOr<std::string_view> ReceiveFrame(TimePoint deadline);
  absl::Status ReceiveMessage(google::protobuf::MessageLite& message, TimePoint deadline);
  // True if ReceiveFrame would return without suspending.
  [[nodiscard]] bool HasBufferedFrame() const;
  // Suspends until more of the next frame has arrived. Requires that it is not yet whole.
  absl::Status ReceiveBytes(TimePoint deadline);
  // Rises while a large frame arrives in several reads, and so tells a slow link from a silent peer.
  [[nodiscard]] uint64_t GetLargeFrameBytes() const { return large_frame_bytes_; }

  // A frame's payload is whatever the caller appends to the returned buffer until EndFrame, without suspending.
  std::string& BeginFrame();
  void EndFrame();
  void QueueMessage(const google::protobuf::MessageLite& message);
  [[nodiscard]] size_t GetQueuedBytes() const { return output_.empty() ? 0 : output_.size() - kOutputPaddingBytes; }
  // Suspends until the queued frames are written. Other fibers may queue frames meanwhile, but not flush.
  absl::Status Flush(TimePoint deadline);
  // The same, but leaves the frames that are queued meanwhile.
  absl::Status WriteQueuedFrames(TimePoint deadline);
  absl::Status SendMessage(const google::protobuf::MessageLite& message, TimePoint deadline);

  // Fails every pending and later operation.
  void Close() { stream_->Close(); }
  [[nodiscard]] std::string GetPeerAddress() const { return stream_->GetPeerAddress(); }
  [[nodiscard]] std::optional<CertificateHolder> GetPeerHolder() const { return stream_->GetPeerHolder(); }
  [[nodiscard]] Duration GetUnacknowledgedDuration() const { return stream_->GetUnacknowledgedDuration(); }
  [[nodiscard]] Stream& GetStream() { return *stream_; }
  void EnforceRevocations() { stream_->EnforceRevocations(); }

 private:
  // Precedes the frames in an output buffer. Large buffers start at page boundaries, and AMD's Zen 3 and 4 copy many
  // times slower to an address that is 1 to 63 bytes further into its page than the source. Without the padding, a
  // payload's copy behind its header, and then into a TLS record, would both be such.
  static constexpr size_t kOutputPaddingBytes = 256;

  // The size of the first buffered frame with its header, or of the header while that is incomplete.
  [[nodiscard]] size_t GetNextFrameBytes() const;
  void ReserveInput(size_t frame_bytes);

  std::unique_ptr<Stream> stream_;
  // Received bytes are input_[input_begin_, input_end_).
  std::string input_;
  size_t input_begin_ = 0;
  size_t input_end_ = 0;
  uint64_t large_frame_bytes_ = 0;
  std::string output_;
  std::string flushing_;
  size_t frame_offset_ = 0;
};

}  // namespace hexad
