// Go's lib/pq repeats a statement if its connection ends without an error, although the statement may have committed.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace hexad::proxy {

// Follows the messages of one lib/pq session, which sends a request only after the previous one's ReadyForQuery.
class ReplyTracker {
 public:
  // Returns null for the startup packet of any other client.
  static std::unique_ptr<ReplyTracker> CreateForClient(std::string_view startup_packet);

  void RecordRequest() { has_request_ = is_logged_in_; }
  // `data` is the next part of the server's output.
  void ScanReplies(std::string_view data);
  // What the client gets when the server's stream ends: ERROR 08007 and ReadyForQuery if a request is unanswered.
  // Empty after an incomplete message or an error.
  [[nodiscard]] std::string FormatFinalReply() const;

 private:
  // The received part of the next message's type and length.
  std::string header_;
  uint32_t remaining_payload_bytes_ = 0;
  char last_type_ = 0;
  bool is_logged_in_ = false;
  bool has_request_ = false;
};

}  // namespace hexad::proxy
