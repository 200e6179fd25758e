#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "proxy/proxy_options.h"
#include "rpc/session_link.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace hexad::proxy {

// One of the loops that carry sessions. A client's connection is served by the loop of its link, so a request crosses
// no thread. Never destroyed. Except for the accessors, it belongs to that loop.
class SessionLoop {
 public:
  SessionLoop(EventLoop& loop, const ProxyOptions& options);

  [[nodiscard]] EventLoop& GetEventLoop() const { return loop_; }
  SessionLink::Counters& GetLinkCounters() { return link_counters_; }

  // Sends `startup_packet` to `server`, and then copies bytes both ways. If the server's end closes first, the client
  // still gets what has arrived. Suspends until both streams are closed.
  void ForwardSession(Stream& client, Stream& server, std::string_view startup_packet);
  // Returns the value for `request.input_offset`, or 0 unless this loop carries the session that `request` names.
  [[nodiscard]] uint64_t FindInputOffset(const pb::CancelStatementRequest& request) const;

 private:
  // The session id and the secret of BackendKeyData.
  using CancelKey = std::pair<uint32_t, uint32_t>;

  struct Session : boost::intrusive::list_base_hook<> {
    Session(Stream& client_stream, Stream& server_stream) : client(client_stream), server(server_stream) {}

    void CloseStreams() const {
      client.Close();
      server.Close();
    }

    Stream& client;
    Stream& server;
    // The bytes that have been read for `server`.
    uint64_t input_offset = 0;
    // The incomplete last reply of the login. Absent once no BackendKeyData can follow.
    std::optional<std::string> login_replies = std::string();
    std::optional<CancelKey> cancel_key;
    // Whether the client's input has advanced since the previous check of its reachability.
    bool has_progressed = true;
    bool is_writing_to_server = false;
    // Set by the first check that finds the server's end closed.
    TimePoint close_deadline = kNoDeadline;
  };

  static void ForwardRequests(Session& session, std::string_view startup_packet);
  void ForwardReplies(Session& session);
  // Registers `session` under its key if `data`, the next part of its replies, completes BackendKeyData.
  void ScanLoginReplies(Session& session, std::string_view data);
  [[noreturn]] void CheckSessionsForever();
  [[nodiscard]] bool IsAbandoned(Session& session, TimePoint now, bool checks_reachability) const;

  EventLoop& loop_;
  const ProxyOptions& options_;
  boost::intrusive::list<Session> sessions_;
  std::map<CancelKey, const Session*> sessions_by_key_;
  SessionLink::Counters link_counters_;
};

}  // namespace hexad::proxy
