#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "proxy/server_directory.h"
#include "proxy/session_loop.h"
#include "rpc/session_link.h"
#include "runtime/backoff.h"
#include "runtime/synchronization.h"

namespace hexad::proxy {

// An open link to a server.
struct Link {
  Link(SessionLoop& session_loop, std::unique_ptr<Channel> open_channel, SessionLink::Options options)
      : loop(session_loop),
        channel(std::move(open_channel)),
        sessions(*channel, std::move(options), loop.GetLinkCounters()) {}

  SessionLoop& loop;
  // These two belong to `loop`.
  const std::unique_ptr<Channel> channel;
  SessionLink sessions;
  // Raised by LinkPool::AcquireLink. Its caller lowers it, on any loop, when the session has ended.
  std::atomic<size_t> session_count = 0;
};

// What the pools of one proxy share.
struct PoolContext {
  Environment& environment;
  const ProxyOptions& options;
  const uint64_t proxy_id = environment.DrawRandom();
  // From a client's request to the first bytes of its reply.
  LatencyHistogram reply_latencies{};
  std::deque<SessionLoop> loops{};
  // Each pool's links take consecutive loops, from this one on.
  size_t next_loop_index = 0;
  // Sessions that ended because their link did.
  uint64_t lost_session_count = 0;
  // Notified when a waiting login may now find a link.
  ConditionVariable route_changed{};
};

// How many links a proxy with `session_count` sessions uses to a server.
//
// Each link is served by one of the server's loops, and sends its own packets. So a few proxies, or one with many
// sessions, need a link to every loop, while many proxies load the loops evenly with one each.
size_t ComputeLinkCount(const pb::ServerRole& report, size_t session_count);

// The links that carry the sessions of one role to one server. They are opened when a session needs them,
// except that one link to a writer is always open, which shows the proxy in its status.
// It belongs to the router's loop.
class LinkPool : public std::enable_shared_from_this<LinkPool> {
 public:
  LinkPool(PoolContext& context, std::shared_ptr<KnownServer> server, pb::ServerRole::Role role);

  // Opens the links that are missing of the first `link_count`, or of all that have been needed.
  void OpenLinks(size_t link_count);
  // Returns the link with the fewest sessions, or null if the caller should wait for `route_changed`.
  std::shared_ptr<Link> AcquireLink();
  // Ends all links and their sessions.
  void Close();

  [[nodiscard]] const KnownServer& GetServer() const { return *server_; }
  [[nodiscard]] size_t CountSessions() const;
  [[nodiscard]] size_t CountLinks() const;

 private:
  struct Slot {
    SessionLoop& loop;
    Backoff backoff;
    std::shared_ptr<Link> link{};
    // From the start of a connection attempt to the end of the backoff that follows the link.
    bool is_running = false;
    // While connecting: until when sessions wait for this link, rather than share another.
    TimePoint grace_end_time{};
  };

  void RunSlot(Slot& slot);
  absl::Status RunLink(Slot& slot);

  PoolContext& context_;
  const std::shared_ptr<KnownServer> server_;
  const pb::ServerRole::Role role_;
  const size_t first_loop_index_;
  std::deque<Slot> slots_;
  bool is_closed_ = false;
};

}  // namespace hexad::proxy
