#include "server/message_reader.h"

#include <algorithm>
#include <cstring>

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

void MessageReader::ThrowInvalidLength(size_t length, size_t max_bytes) {
  throw engine::Error(sql_state::kProtocolViolation, "invalid message length {}: expected {} to {} bytes", length,
                      kLengthBytes, max_bytes);
}

absl::Status MessageReader::Fill(TimePoint deadline) {
  const size_t buffered_bytes = end_ - start_;
  size_t capacity = capacity_;
  if (buffered_bytes == capacity_ || (end_ == capacity_ && capacity_ < kStreamingCapacity)) {
    capacity = std::max(2 * capacity_, kInitialCapacity);
  } else if (buffered_bytes == 0 && capacity_ > kStreamingCapacity) {
    capacity = kStreamingCapacity;
  }

  if (capacity != capacity_) {
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
    std::copy_n(buffer_.get() + start_, buffered_bytes, buffer.get());
    buffer_ = std::move(buffer);
    capacity_ = capacity;
  } else if (start_ != 0) {
    std::memmove(buffer_.get(), buffer_.get() + start_, buffered_bytes);
  }
  start_ = 0;
  end_ = buffered_bytes;

  HEXAD_ASSIGN_OR_RETURN(const size_t read_bytes, stream_.Read({buffer_.get() + end_, capacity_ - end_}, deadline));
  end_ += read_bytes;
  return absl::OkStatus();
}

}  // namespace hexad::server
