#include "proxy/link_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/authenticator.h"
#include "runtime/fiber.h"

namespace hexad::proxy {
namespace {

// With this many links of all proxies for each loop, one more adds a quarter to a loop's load.
constexpr size_t kLinksPerServerLoop = 4;
constexpr size_t kSessionsPerLink = 128;
constexpr Duration kConnectTimeout = 5s;
constexpr Duration kConnectGracePeriod = 200ms;
constexpr BackoffPolicy kReconnectBackoff{.initial_delay = 10ms, .max_delay = 1s};

size_t DivideRoundingUp(size_t dividend, size_t divisor) { return (dividend + divisor - 1) / divisor; }

}  // namespace

size_t ComputeLinkCount(const pb::ServerRole& report, size_t session_count) {
  const size_t loop_count = std::max(report.session_loop_count(), 1U);
  const size_t share = DivideRoundingUp(kLinksPerServerLoop * loop_count, std::max(report.proxy_count(), 1U));
  return std::min(loop_count, std::max(share, DivideRoundingUp(session_count, kSessionsPerLink)));
}

LinkPool::LinkPool(PoolContext& context, std::shared_ptr<KnownServer> server, pb::ServerRole::Role role)
    : context_(context), server_(std::move(server)), role_(role), first_loop_index_(context.next_loop_index++) {}

void LinkPool::OpenLinks(size_t link_count) {
  while (slots_.size() < link_count) {
    slots_.push_back({.loop = context_.loops[(first_loop_index_ + slots_.size()) % context_.loops.size()],
                      .backoff = Backoff(context_.environment, kReconnectBackoff)});
  }
  for (Slot& slot : slots_) {
    if (!std::exchange(slot.is_running, true)) {
      slot.grace_end_time = GetTime() + kConnectGracePeriod;
      Spawn([self = shared_from_this(), &slot] { self->RunSlot(slot); });
    }
  }
}

std::shared_ptr<Link> LinkPool::AcquireLink() {
  OpenLinks(ComputeLinkCount(server_->report, CountSessions() + 1));
  const TimePoint now = GetTime();
  std::shared_ptr<Link> best_link;
  bool is_link_expected = false;
  for (const Slot& slot : slots_) {
    is_link_expected |= now < slot.grace_end_time;
    if (slot.link != nullptr && (best_link == nullptr || slot.link->session_count < best_link->session_count)) {
      best_link = slot.link;
    }
  }
  // Sessions never move, so those that arrive together must not all take the first link that opens.
  if (best_link == nullptr || (best_link->session_count > 0 && is_link_expected)) return nullptr;
  ++best_link->session_count;
  return best_link;
}

void LinkPool::RunSlot(Slot& slot) {
  const absl::Status status = RunLink(slot);
  if (is_closed_) return;
  spdlog::warn("a link to server {} has failed: {}", server_->client.GetAddress(), GetMessage(status));
  slot.backoff.SleepBeforeRetry();
  slot.is_running = false;
  if (!is_closed_ && role_ == pb::ServerRole::WRITER && server_->report.role() == role_) OpenLinks(1);
  context_.route_changed.NotifyAll();
}

absl::Status LinkPool::RunLink(Slot& slot) {
  pb::OpenProxyLink request;
  request.set_proxy_id(context_.proxy_id);
  request.set_role(role_);
  request.set_max_batch_interval_us(context_.options.max_batch_interval / 1us);
  request.set_accepts_reply_codes(true);
  absl::StatusOr<std::unique_ptr<Channel>> channel =
      OpenStream(context_.environment.GetNetwork(), server_->client.GetAddress(), request, GetTime() + kConnectTimeout);
  slot.grace_end_time = {};
  context_.route_changed.NotifyAll();
  if (!channel.ok() || is_closed_) return channel.status();
  const Authenticator* authenticator = context_.environment.GetNetwork().GetAuthenticator();
  if (const std::optional<CertificateHolder> holder = (*channel)->GetPeerHolder();
      holder && authenticator != nullptr && !authenticator->HasKind(*holder, HolderKind::kServer)) {
    return MakeError(absl::StatusCode::kPermissionDenied, "the certificate of {} is not a server's", holder->name);
  }

  // One long step of a statement stops its loop's heartbeats, but not the server's replies about its role.
  const auto is_peer_alive = [server = server_] {
    return GetTime() - server->last_reply_time.load() < SessionLink::kSilenceTimeout / 2;
  };
  const auto link =
      std::make_shared<Link>(slot.loop, *std::move(channel),
                             SessionLink::Options{.max_batch_interval = context_.options.max_batch_interval,
                                                  .delays_polling = true,
                                                  .is_peer_alive = is_peer_alive});
  slot.link = link;
  const TimePoint start_time = GetTime();
  absl::Status status;
  RunOnLoop(slot.loop.GetEventLoop(), [&] { status = link->sessions.Run(); });
  slot.link = nullptr;
  context_.lost_session_count += link->sessions.GetLostSessionCount();
  if (GetTime() - start_time > kReconnectBackoff.max_delay) slot.backoff.Reset();
  return status;
}

void LinkPool::Close() {
  is_closed_ = true;
  for (const Slot& slot : slots_) {
    if (slot.link != nullptr) slot.loop.GetEventLoop().Post([link = slot.link] { link->sessions.Close(); });
  }
}

size_t LinkPool::CountSessions() const {
  size_t session_count = 0;
  for (const Slot& slot : slots_) session_count += slot.link == nullptr ? 0 : slot.link->session_count.load();
  return session_count;
}

size_t LinkPool::CountLinks() const {
  return std::ranges::count_if(slots_, [](const Slot& slot) { return slot.link != nullptr; });
}

}  // namespace hexad::proxy
