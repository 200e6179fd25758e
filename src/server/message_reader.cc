#include "server/message_reader.h"

#include <algorithm>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "runtime/check.h"

namespace hexad::server {
namespace {

// Holds a typical pipelined transaction, so that it takes one read.
constexpr size_t kInitialCapacity = size_t{4} << 10;
// A client that streams small messages gets reads of up to this size.
constexpr size_t kStreamingCapacity = size_t{64} << 10;

}  // namespace

void FieldReader::ThrowTruncated() {
  throw engine::Error(sql_state::kProtocolViolation, "invalid message format: a field extends past the message's end");
}

void FieldReader::ThrowTrailingBytes() const {
  throw engine::Error(sql_state::kProtocolViolation, "invalid message format: {} bytes follow the last field",
                      rest_.size());
}

void ThrowInvalidLength(size_t length, size_t max_bytes) {
  throw engine::Error(sql_state::kProtocolViolation, "invalid message length {}: expected {} to {} bytes", length,
                      sizeof(uint32_t), max_bytes);
}

absl::Status MessageReader::Fill(TimePoint deadline) {
  const size_t buffered_bytes = buffered_.size();
  const bool was_filled = buffered_.end() == buffer_.get() + capacity_;
  size_t capacity = capacity_;
  if (buffered_bytes == capacity_ || (was_filled && capacity_ < kStreamingCapacity)) {
    capacity = std::max(2 * capacity_, kInitialCapacity);
  } else if (buffered_bytes == 0 && capacity_ > kStreamingCapacity) {
    capacity = kStreamingCapacity;
  }

  if (capacity != capacity_) {
    charge_.SetBytes(capacity);
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
    std::ranges::copy(buffered_, buffer.get());
    buffer_ = std::move(buffer);
    capacity_ = capacity;
  } else if (buffered_.begin() != buffer_.get()) {
    std::ranges::copy(buffered_, buffer_.get());
  }
  buffered_ = {buffer_.get(), buffered_bytes};

  const std::span<char> free_space = std::span(buffer_.get(), capacity_).subspan(buffered_bytes);
  HEXAD_ASSIGN_OR_RETURN(const size_t read_bytes, stream_.Read(free_space, deadline));
  buffered_ = {buffer_.get(), buffered_bytes + read_bytes};
  if (buffered_bytes == 0 && offsets_ != nullptr) start_offset_ = offsets_->GetLastReadOffset();
  return absl::OkStatus();
}

void MessageReader::FillWithoutWaiting() {
  // A buffer of this size is below the unit in which the quota is charged, so Fill does not throw.
  static_assert(kStreamingCapacity < engine::MemoryCharge::kUnitBytes);
  // Reading the end of the stream would close it, before the buffered messages have been answered.
  if (buffered_.size() <= kStreamingCapacity * 7 / 8 && !stream_.IsClosedByPeer()) Fill(TimePoint()).IgnoreError();
}

}  // namespace hexad::server
