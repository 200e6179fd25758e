// Framing and field decoding of the messages that a client sends. Malformed input throws engine::Error 08P01.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "engine/memory_quota.h"
#include "runtime/input_offsets.h"
#include "runtime/network.h"
#include "sql/types/conversion.h"

namespace hexad::server {

// Consumes the fields of one message's payload, in place.
class FieldReader {
 public:
  explicit FieldReader(std::string_view payload) : rest_(payload) {}

  std::string_view ReadBytes(size_t size) {
    if (size > rest_.size()) [[unlikely]] {
      ThrowTruncated();
    }
    const std::string_view bytes(rest_.begin(), rest_.begin() + size);
    rest_.remove_prefix(size);
    return bytes;
  }

  template <typename Integer>
  Integer ReadInteger() {
    return sql::LoadBigEndian<Integer>(ReadBytes(sizeof(Integer)));
  }

  // Reads a string that ends with a zero byte.
  std::string_view ReadString() {
    // The names of most statements and portals are too short to pay for a call of memchr.
    size_t size = 0;
    while (size < std::min<size_t>(rest_.size(), 4) && rest_[size] != '\0') ++size;
    if (size == rest_.size() || rest_[size] != '\0') size = rest_.find('\0', size);
    const std::string_view text = ReadBytes(size);
    rest_.remove_prefix(1);
    return text;
  }

  void ExpectEnd() const {
    if (!rest_.empty()) [[unlikely]] {
      ThrowTrailingBytes();
    }
  }

 private:
  [[noreturn]] static void ThrowTruncated();
  [[noreturn]] void ThrowTrailingBytes() const;

  std::string_view rest_;
};

enum class FrontendMessage : char {
  kStartupPacket = 0,
  kBind = 'B',
  kClose = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyFail = 'f',
  kDescribe = 'D',
  kExecute = 'E',
  kFlush = 'H',
  kFunctionCall = 'F',
  kParse = 'P',
  kQuery = 'Q',
  kSaslResponse = 'p',
  kSync = 'S',
  kTerminate = 'X',
};

struct Message {
  // Any byte, not only an enumerator.
  FrontendMessage type;
  // Valid until the reader's next Fill.
  std::string_view payload;
  // The size of a payload that was too long to be buffered, and which `payload` omits. Otherwise zero.
  size_t discarded_bytes = 0;
};

enum class Framing {
  kStartup,  // A length, then the payload.
  kTyped,    // A type byte first.
};

inline constexpr size_t kTypedHeaderBytes = 1 + sizeof(uint32_t);

[[noreturn]] void ThrowInvalidLength(size_t length, size_t max_bytes);

// Removes the first message from `bytes`, if it is complete. Throws if its length is invalid or above `max_bytes`.
inline std::optional<Message> ConsumeMessage(std::string_view& bytes, Framing framing, size_t max_bytes) {
  const size_t type_bytes = framing == Framing::kTyped ? 1 : 0;
  if (bytes.size() < type_bytes + sizeof(uint32_t)) return std::nullopt;
  const size_t length = sql::LoadBigEndian<uint32_t>(bytes.substr(type_bytes));
  if (length < sizeof(uint32_t) || length > max_bytes) [[unlikely]] {
    ThrowInvalidLength(length, max_bytes);
  }
  if (bytes.size() < type_bytes + length) return std::nullopt;
  const Message message = {type_bytes == 0 ? FrontendMessage::kStartupPacket : FrontendMessage{bytes.front()},
                           bytes.substr(type_bytes + sizeof(uint32_t), length - sizeof(uint32_t))};
  bytes.remove_prefix(type_bytes + length);
  return message;
}

// For looking ahead. Returns the first typed message of `bytes` with its header, or nothing if it is incomplete or its
// length is invalid. Unlike a Message, the result stays in registers.
inline std::string_view PeekWholeMessage(std::string_view bytes, size_t max_bytes) {
  if (bytes.size() < kTypedHeaderBytes) return {};
  const size_t length = sql::LoadBigEndian<uint32_t>({bytes.begin() + 1, bytes.end()});
  if (length < sizeof(uint32_t) || length > max_bytes || length >= bytes.size()) return {};
  return {bytes.begin(), bytes.begin() + 1 + length};
}
// These two take a result of PeekWholeMessage. The payload needs one that is not empty.
inline bool HasType(std::string_view message, FrontendMessage type) {
  return message.starts_with(static_cast<char>(type));
}
inline std::string_view GetPayload(std::string_view message) {
  return {message.begin() + kTypedHeaderBytes, message.end()};
}

// Buffers a stream and splits it into messages. The buffer grows with the bytes that arrive, never with the length
// that a header claims, and shrinks again after a large message.
// It belongs to its connection's current loop.
class MessageReader {
 public:
  MessageReader(Stream& stream, engine::MemoryQuota& quota) : stream_(stream), charge_(quota) {}

  // Returns the next message if all of it is buffered.
  std::optional<Message> TakeMessage(Framing framing, size_t max_bytes) {
    return ConsumeMessage(buffered_, framing, max_bytes);
  }

  // Removes at most `max_bytes` from the buffered bytes, and returns their number.
  size_t DiscardBytes(size_t max_bytes) {
    const size_t byte_count = std::min(max_bytes, buffered_.size());
    buffered_.remove_prefix(byte_count);
    return byte_count;
  }

  // Reads from the stream once. Suspends. Throws 53200 if the quota does not allow the buffer to grow.
  absl::Status Fill(TimePoint deadline);
  // The same, if input is available and the buffer has room. Leaves any error to the next Fill.
  void FillWithoutWaiting();

  // The bytes after the last message taken.
  [[nodiscard]] std::string_view GetBufferedBytes() const { return buffered_; }
  // See InputOffsets. The start of the last input that was read into an empty buffer, or 0 if the stream has no
  // offsets.
  [[nodiscard]] uint64_t GetStartOffset() const { return start_offset_; }
  // Makes the typed message with `payload`, which was taken since the last Fill, the next one again.
  void Rewind(std::string_view payload) { buffered_ = {payload.begin() - kTypedHeaderBytes, buffered_.end()}; }

 private:
  Stream& stream_;
  const InputOffsets* const offsets_ = FindInputOffsets(stream_);
  uint64_t start_offset_ = 0;
  engine::MemoryCharge charge_;
  std::unique_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  std::string_view buffered_;
};

}  // namespace hexad::server
