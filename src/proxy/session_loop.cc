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

SessionLoop::SessionLoop(EventLoop& loop, const ProxyOptions& options) : loop_(loop), options_(options) {
  Spawn(loop_, [this] { CheckSessionsForever(); });
}

void SessionLoop::ForwardSession(Stream& client, Stream& server, std::string_view startup_packet) {
  Session session(client, server);
  sessions_.push_back(session);
  Event replies_finished;
  Spawn([&] {
    ForwardReplies(session);
    replies_finished.Notify();
  });
  ForwardRequests(session, startup_packet);
  replies_finished.Wait();
  if (session.cancel_key) sessions_by_key_.erase(*session.cancel_key);
  sessions_.erase(sessions_.iterator_to(session));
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
    session.login_replies = std::string(replies);
  } catch (const engine::Error&) {
    // The session's cancel requests then have no offset.
    session.login_replies.reset();
  }
}

void SessionLoop::ForwardRequests(Session& session, std::string_view startup_packet) {
  std::array<char, kBufferBytes> buffer;
  std::string_view data = startup_packet;
  while (true) {
    session.input_offset += data.size();
    session.is_writing_to_server = true;
    // After a failure the input is still read. A client that is blocked in a write might otherwise never read the
    // server's last messages.
    session.server.Write(data, kNoDeadline).IgnoreError();
    session.is_writing_to_server = false;
    const absl::StatusOr<size_t> read_bytes = session.client.Read(buffer, kNoDeadline);
    if (!read_bytes.ok()) return session.CloseStreams();
    session.has_progressed = true;
    data = {buffer.data(), *read_bytes};
  }
}

void SessionLoop::ForwardReplies(Session& session) {
  std::array<char, kBufferBytes> buffer;
  while (true) {
    const absl::StatusOr<size_t> read_bytes = session.server.Read(buffer, kNoDeadline);
    if (!read_bytes.ok()) break;
    const std::string_view data(buffer.data(), *read_bytes);
    ScanLoginReplies(session, data);
    if (!session.client.Write(data, kNoDeadline).ok()) break;
  }
  session.CloseStreams();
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
