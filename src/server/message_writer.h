// Encoding of the messages that the server sends.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "engine/error.h"
#include "sql/session.h"
#include "sql/types/conversion.h"

namespace hexad::server {

enum class BackendMessage : char {
  kAuthentication = 'R',
  kBackendKeyData = 'K',
  kBindComplete = '2',
  kCloseComplete = '3',
  kCommandComplete = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyInResponse = 'G',
  kCopyOutResponse = 'H',
  kDataRow = 'D',
  kEmptyQueryResponse = 'I',
  kErrorResponse = 'E',
  kNegotiateProtocolVersion = 'v',
  kNoData = 'n',
  kNoticeResponse = 'N',
  kParameterDescription = 't',
  kParameterStatus = 'S',
  kParseComplete = '1',
  kPortalSuspended = 's',
  kReadyForQuery = 'Z',
  kRowDescription = 'T',
};

// Appends one message to `output`. The destructor fills in its length, so the fiber must not suspend before then.
class MessageWriter {
 public:
  MessageWriter(BackendMessage type, std::string& output) : output_(output), length_offset_(output.size() + 1) {
    const char header[] = {static_cast<char>(type), 0, 0, 0, 0};
    output_.append(header, sizeof(header));
  }
  ~MessageWriter() {
    has_failed_ ? output_.resize(length_offset_ - 1) : StoreLength(length_offset_, output_.size() - length_offset_);
  }

  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;

  template <typename Integer>
  MessageWriter& AddInteger(Integer value) {
    sql::AppendBigEndian(value, output_);
    return *this;
  }

  MessageWriter& AddBytes(std::string_view bytes) {
    output_ += bytes;
    return *this;
  }

  // Adds `text` and a zero byte. `text` contains none.
  MessageWriter& AddString(std::string_view text) {
    output_.append(text).push_back('\0');
    return *this;
  }

  // Adds a value or NULL, preceded by its length. If it throws, the destructor removes the message.
  void AddValue(sql::TypeId type, sql::Format format, const sql::Value& value, const sql::ValueContext& context);

 private:
  void StoreLength(size_t offset, size_t length) {
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(output_.data() + offset), length);
  }

  std::string& output_;
  const size_t length_offset_;
  size_t array_bytes_ = 0;
  bool has_failed_ = false;
};

// Appends a message that has no payload.
inline void AppendMessage(BackendMessage type, std::string& output) {
  const char message[] = {static_cast<char>(type), 0, 0, 0, sizeof(uint32_t)};
  output.append(message, sizeof(message));
}

// The format of item `index`, given the list in a Bind message: none means text, and one applies to all items.
inline sql::Format SelectFormat(std::span<const sql::Format> formats, size_t index) {
  return formats.empty() ? sql::Format::kText : formats[formats.size() == 1 ? 0 : index];
}

void AppendRowDescription(std::span<const sql::ResultColumn> columns, std::span<const sql::Format> formats,
                          std::string& output);

// Appends an ErrorResponse or a NoticeResponse. Bytes that are not UTF-8 text are replaced.
void AppendDiagnostic(BackendMessage type, std::string_view severity, const engine::Error& error, std::string& output);

}  // namespace hexad::server
