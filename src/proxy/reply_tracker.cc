#include "proxy/reply_tracker.h"

#include <algorithm>

#include "engine/error.h"
#include "server/message_reader.h"
#include "server/message_writer.h"

namespace hexad::proxy {

using server::BackendMessage;

std::unique_ptr<ReplyTracker> ReplyTracker::CreateForClient(std::string_view startup_packet) {
  using std::string_view_literals::operator""sv;
  // The parameter by which server::Connection also recognizes lib/pq.
  const bool is_lib_pq = startup_packet.find("\0datestyle\0ISO, MDY\0"sv) != std::string_view::npos;
  return is_lib_pq ? std::make_unique<ReplyTracker>() : nullptr;
}

void ReplyTracker::ScanReplies(std::string_view data) {
  constexpr size_t kHeaderBytes = 1 + sizeof(uint32_t);
  while (!data.empty()) {
    if (remaining_payload_bytes_ > 0) {
      const size_t byte_count = std::min<size_t>(remaining_payload_bytes_, data.size());
      remaining_payload_bytes_ -= byte_count;
      data.remove_prefix(byte_count);
      continue;
    }
    header_ += data.front();
    data.remove_prefix(1);
    if (header_.size() < kHeaderBytes) continue;
    last_type_ = header_.front();
    remaining_payload_bytes_ =
        server::FieldReader(std::string_view(header_).substr(1)).ReadInteger<uint32_t>() - sizeof(uint32_t);
    header_.clear();
    if (static_cast<BackendMessage>(last_type_) == BackendMessage::kReadyForQuery) {
      is_logged_in_ = true;
      has_request_ = false;
    }
  }
}

std::string ReplyTracker::FormatFinalReply() const {
  std::string reply;
  if (!has_request_ || !header_.empty() || remaining_payload_bytes_ > 0 ||
      static_cast<BackendMessage>(last_type_) == BackendMessage::kErrorResponse) {
    return reply;
  }
  const engine::Error error(
      sql_state::kTransactionResolutionUnknown,
      "the outcome of the transaction is unknown: the proxy has lost its connection to the server");
  server::AppendDiagnostic(BackendMessage::kErrorResponse, "ERROR", error, reply);
  server::MessageWriter(BackendMessage::kReadyForQuery, reply).AddInteger('I');
  return reply;
}

}  // namespace hexad::proxy
