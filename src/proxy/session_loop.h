#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "proxy/proxy_options.h"
#include "proxy/reply_tracker.h"
#include "rpc/session_link.h"
#include "runtime/event_loop.h"
#include "runtime/latency_histogram.h"
#include "runtime/network.h"

namespace hexad::proxy {

// One of the loops that carry sessions. A client's connection is served by the loop of its link, so a request crosses
// no thread. Never destroyed. Except for the accessors, it belongs to that loop.
class SessionLoop {
 public:
  SessionLoop(EventLoop& loop, const ProxyOptions& options, LatencyHistogram& reply_latencies);

  [[nodiscard]] EventLoop& GetEventLoop() const { return loop_; }
  SessionLink::Counters& GetLinkCounters() { return link_counters_; }

  // Sends `startup_packet` to `server`, and then copies bytes both ways. If the server's end closes first, the client
  // still gets what has arrived. Once both streams are closed, `handle_end` is called and destroyed. The other
  // arguments must live until then.
  void StartSession(Stream& client, SessionStream& server, std::string_view startup_packet, Task handle_end);
  // Returns the value for `request.input_offset`, or 0 unless this loop carries the session that `request` names.
  [[nodiscard]] uint64_t FindInputOffset(const pb::CancelStatementRequest& request) const;

 private:
  // The session id and the secret of BackendKeyData.
  using CancelKey = std::pair<uint32_t, uint32_t>;

  // Each direction has a fiber only while it has data. The last one to end destroys the session.
  struct Session {
    Session(Stream& client_stream, SessionStream& server_stream) : client(client_stream), server(server_stream) {}

    void CloseStreams() const {
      client.Close();
      server.Close();
    }

    Stream& client;
    SessionStream& server;
    // Null if `client` lacks that interface. Its fiber then stays.
    ReaderSpawner* const client_spawner = dynamic_cast<ReaderSpawner*>(&client);
    // The bytes that have been read for `server`.
    uint64_t input_offset = 0;
    // Of the first input since the last reply.
    std::optional<TimePoint> request_time;
    // Whether the client's input has advanced since the previous check of its reachability.
    bool has_progressed = true;
    bool is_writing_to_server = false;
    bool has_direction_ended = false;
    // The incomplete last reply of the login. Null once no BackendKeyData can follow.
    std::unique_ptr<std::string> login_replies = std::make_unique<std::string>();
    std::optional<CancelKey> cancel_key;
    // Null unless the client is lib/pq.
    std::unique_ptr<ReplyTracker> reply_tracker;
    // Set by the first check that finds the server's end closed.
    TimePoint close_deadline = kNoDeadline;
    Task handle_end;
    std::list<Session>::iterator position;
  };

  static void SendToServer(Session& session, std::string_view data);
  // These two copy the input that has arrived, and continue in a new fiber when there is more.
  void ForwardRequests(Session& session);
  void ForwardReplies(Session& session);
  void EndDirection(Session& session);
  // Registers `session` under its key if `data`, the next part of its replies, completes BackendKeyData.
  void ScanLoginReplies(Session& session, std::string_view data);
  [[noreturn]] void CheckSessionsForever();
  [[nodiscard]] bool IsAbandoned(Session& session, TimePoint now, bool checks_reachability) const;

  EventLoop& loop_;
  const ProxyOptions& options_;
  LatencyHistogram& reply_latencies_;
  std::list<Session> sessions_;
  std::map<CancelKey, const Session*> sessions_by_key_;
  SessionLink::Counters link_counters_;
};

}  // namespace hexad::proxy
