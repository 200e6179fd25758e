#include "proxy/session_loop.h"

#include <algorithm>
#include <array>
#include <utility>

#include "engine/error.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "server/message_reader.h"
#include "server/message_writer.h"
#include "server/startup_packet.h"

namespace hexad::proxy {
namespace {

// On a fiber's stack, where only the part that has been used is resident.
constexpr size_t kBufferBytes = size_t{32} << 10;
constexpr Duration kCheckPeriod = 500ms;
// In checks. Each costs a system call for every idle session.
constexpr uint64_t kReachabilityCheckInterval = 4;

}  // namespace

SessionLoop::SessionLoop(EventLoop& loop, const ProxyOptions& options, LatencyHistogram& reply_latencies)
    : loop_(loop), options_(options), reply_latencies_(reply_latencies) {
  Spawn(loop_, [this] { CheckSessionsForever(); });
}

void SessionLoop::StartSession(Stream& client, SessionStream& server, std::string_view startup_packet,
                               Task handle_end) {
  Session& session = sessions_.emplace_front(client, server);
  session.position = sessions_.begin();
  session.handle_end = std::move(handle_end);
  session.reply_tracker = ReplyTracker::CreateForClient(startup_packet);
  server.SpawnReader([this, &session] { ForwardReplies(session); });
  Spawn([this, &session, startup_packet] {
    SendToServer(session, startup_packet);
    ForwardRequests(session);
  });
}

void SessionLoop::EndDirection(Session& session) {
  session.CloseStreams();
  if (!std::exchange(session.has_direction_ended, true)) return;
  if (session.cancel_key) sessions_by_key_.erase(*session.cancel_key);
  Task handle_end = std::move(session.handle_end);
  sessions_.erase(session.position);
  handle_end();
}

uint64_t SessionLoop::FindInputOffset(const pb::CancelStatementRequest& request) const {
  const auto found = sessions_by_key_.find({request.session_id(), request.secret()});
  if (found == sessions_by_key_.end()) return 0;
  const Session& session = *found->second;
  // The plaintext size of unread input is unknown, but one byte covers the request that it starts.
  return session.input_offset + (session.client.CountUnreadBytes() > 0 ? 1 : 0);
}

void SessionLoop::ScanLoginReplies(Session& session, std::string_view data) {
  if (!session.login_replies) return;
  std::string_view replies = session.login_replies->append(data);
  try {
    while (const auto message =
               server::ConsumeMessage(replies, server::Framing::kTyped, server::kMaxHandshakeMessageBytes)) {
      if (static_cast<server::BackendMessage>(message->type) != server::BackendMessage::kBackendKeyData) continue;
      server::FieldReader fields(message->payload);
      const auto session_id = fields.ReadInteger<uint32_t>();
      const CancelKey key(session_id, fields.ReadInteger<uint32_t>());
      if (sessions_by_key_.emplace(key, &session).second) session.cancel_key = key;
      return session.login_replies.reset();
    }
    *session.login_replies = std::string(replies);
  } catch (const engine::Error&) {
    // The session's cancel requests then have no offset.
    session.login_replies.reset();
  }
}

void SessionLoop::SendToServer(Session& session, std::string_view data) {
  session.input_offset += data.size();
  session.is_writing_to_server = true;
  // After a failure the input is still read. A client that is blocked in a write might otherwise never read the
  // server's last messages.
  session.server.Write(data, kNoDeadline).IgnoreError();
  session.is_writing_to_server = false;
}

void SessionLoop::ForwardRequests(Session& session) {
  std::array<char, kBufferBytes> buffer;
  // After a full read, TLS may hold more input, which FindInputOffset would miss.
  for (std::string_view data(buffer.data(), buffer.size());
       data.size() == buffer.size() || session.client_spawner == nullptr;) {
    const absl::StatusOr<size_t> read_bytes = session.client.Read(buffer, kNoDeadline);
    if (!read_bytes.ok()) return EndDirection(session);
    session.has_progressed = true;
    if (!session.request_time) session.request_time = GetTime();
    if (session.reply_tracker) session.reply_tracker->RecordRequest();
    data = {buffer.data(), *read_bytes};
    SendToServer(session, data);
  }
  session.client_spawner->SpawnReader([this, &session] { ForwardRequests(session); });
}

void SessionLoop::ForwardReplies(Session& session) {
  std::array<char, kBufferBytes> buffer;
  const absl::StatusOr<size_t> read_bytes = session.server.Read(buffer, kNoDeadline);
  if (!read_bytes.ok()) {
    const std::string reply = session.reply_tracker ? session.reply_tracker->FormatFinalReply() : "";
    if (!reply.empty()) session.client.Write(reply, GetTime() + options_.close_timeout).IgnoreError();
    return EndDirection(session);
  }
  const std::string_view data(buffer.data(), *read_bytes);
  if (session.reply_tracker) session.reply_tracker->ScanReplies(data);
  if (session.request_time) reply_latencies_.RecordLatency(GetTime() - *std::exchange(session.request_time, {}));
  ScanLoginReplies(session, data);
  if (!session.client.Write(data, kNoDeadline).ok()) return EndDirection(session);
  session.server.SpawnReader([this, &session] { ForwardReplies(session); });
}

void SessionLoop::CheckSessionsForever() {
  for (uint64_t check_count = 1;; ++check_count) {
    Sleep(kCheckPeriod);
    const TimePoint now = GetTime();
    for (Session& session : sessions_) {
      if (!IsAbandoned(session, now, check_count % kReachabilityCheckInterval == 0)) continue;
      RecordProbe("proxy.session_abandoned");
      session.CloseStreams();
    }
  }
}

// The cases that neither fiber of the session can see.
bool SessionLoop::IsAbandoned(Session& session, TimePoint now, bool checks_reachability) const {
  if (session.server.IsClosedByPeer()) {
    session.close_deadline = std::min(session.close_deadline, now + options_.close_timeout);
    return now >= session.close_deadline;
  }
  // While the server is behind, progress proves nothing: the input may have arrived long ago.
  if (session.is_writing_to_server && session.client.IsClosedByPeer()) return true;
  if (!checks_reachability) return false;
  const bool has_progressed = std::exchange(session.has_progressed, false);
  return (session.is_writing_to_server || !has_progressed) && session.client.IsPeerUnreachable();
}

}  // namespace hexad::proxy
