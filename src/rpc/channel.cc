#include "rpc/channel.h"

#include <algorithm>
#include <cstring>

#include "protocol/encoding.h"
#include "runtime/check.h"

namespace hexad {
namespace {

// Buffers start small, because a process may hold hundreds of idle channels, and grow with the traffic.
constexpr size_t kMinInputBytes = size_t{2} << 10;
constexpr size_t kMaxReadAheadBytes = size_t{256} << 10;
constexpr size_t kMaxRetainedBytes = size_t{4} << 20;
constexpr size_t kMinLargeFrameBytes = size_t{4} << 10;

}  // namespace

absl::Status ParseMessage(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return absl::OkStatus();
  return MakeError(absl::StatusCode::kInvalidArgument, "malformed {} message", message.GetTypeName());
}

size_t Channel::GetNextFrameBytes() const {
  std::string_view buffered(input_.data() + input_begin_, input_end_ - input_begin_);
  uint32_t payload_bytes = 0;
  return ConsumeFixed(buffered, payload_bytes) ? kFrameHeaderBytes + payload_bytes : kFrameHeaderBytes;
}

bool Channel::HasBufferedFrame() const { return input_end_ - input_begin_ >= GetNextFrameBytes(); }

void Channel::ReserveInput(size_t frame_bytes) {
  const bool was_filled = input_end_ == input_.size();
  std::memmove(input_.data(), input_.data() + input_begin_, input_end_ - input_begin_);
  input_end_ -= std::exchange(input_begin_, 0);
  if (input_end_ == 0 && input_.size() > kMaxRetainedBytes) std::string().swap(input_);
  const size_t read_ahead_bytes = was_filled ? std::clamp(2 * input_.size(), kMinInputBytes, kMaxReadAheadBytes) : 0;
  input_.resize(std::max({input_.size(), frame_bytes, read_ahead_bytes}));
}

absl::Status Channel::ReceiveBytes(TimePoint deadline) {
  const size_t frame_bytes = GetNextFrameBytes();
  if (frame_bytes > kFrameHeaderBytes + kMaxFrameBytes) {
    return MakeError(absl::StatusCode::kInvalidArgument, "a frame of {} bytes exceeds the limit of {} bytes",
                     frame_bytes - kFrameHeaderBytes, kMaxFrameBytes);
  }
  ReserveInput(frame_bytes);
  HEXAD_ASSIGN_OR_RETURN(const size_t read_bytes, stream_->Read(std::span(input_).subspan(input_end_), deadline));
  input_end_ += read_bytes;
  if (frame_bytes >= kMinLargeFrameBytes) large_frame_bytes_ += read_bytes;
  return absl::OkStatus();
}

absl::StatusOr<std::string_view> Channel::ReceiveFrame(TimePoint deadline) {
  while (!HasBufferedFrame()) HEXAD_RETURN_IF_ERROR(ReceiveBytes(deadline));
  const size_t frame_bytes = GetNextFrameBytes();
  const std::string_view payload(input_.data() + input_begin_ + kFrameHeaderBytes, frame_bytes - kFrameHeaderBytes);
  input_begin_ += frame_bytes;
  return payload;
}

absl::Status Channel::ReceiveMessage(google::protobuf::MessageLite& message, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const std::string_view payload, ReceiveFrame(deadline));
  return ParseMessage(payload, message);
}

std::string& Channel::BeginFrame() {
  if (output_.empty()) output_.resize(kOutputPaddingBytes);
  frame_offset_ = output_.size();
  return output_.append(kFrameHeaderBytes, '\0');
}

void Channel::EndFrame() {
  const size_t payload_bytes = output_.size() - frame_offset_ - kFrameHeaderBytes;
  HEXAD_CHECK(payload_bytes <= kMaxFrameBytes, "payload_bytes={}", payload_bytes);
  const auto header = static_cast<uint32_t>(payload_bytes);
  std::memcpy(output_.data() + frame_offset_, &header, sizeof header);
}

void Channel::QueueMessage(const google::protobuf::MessageLite& message) {
  message.AppendToString(&BeginFrame());
  EndFrame();
}

absl::Status Channel::Flush(TimePoint deadline) {
  HEXAD_CHECK(flushing_.empty(), "two fibers flush one channel");
  absl::Status status;
  while (status.ok() && !output_.empty()) status = WriteQueuedFrames(deadline);
  return status;
}

absl::Status Channel::WriteQueuedFrames(TimePoint deadline) {
  flushing_.swap(output_);
  absl::Status status =
      stream_->Write(std::string_view(flushing_).substr(std::min(flushing_.size(), kOutputPaddingBytes)), deadline);
  flushing_.clear();
  if (flushing_.capacity() > kMaxRetainedBytes) flushing_.shrink_to_fit();
  return status;
}

absl::Status Channel::SendMessage(const google::protobuf::MessageLite& message, TimePoint deadline) {
  QueueMessage(message);
  return Flush(deadline);
}

}  // namespace hexad
