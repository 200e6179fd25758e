#include "metadata/etcd_gateway.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <optional>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/synchronization.h"

namespace hexad::metadata {
namespace {

// A linearizable read of the key "/", which succeeds only on a member that is in contact with a majority.
constexpr const char* kProbePath = "/v3/kv/range";
constexpr const char* kProbeBody = R"({"key":"Lw=="})";

// Alternating between the remote sites keeps one silent site from costing three hedge delays in a row. The random
// rotation spreads clients over the members.
std::vector<EtcdEndpoint> OrderEndpoints(std::vector<EtcdEndpoint> endpoints, const std::string& site,
                                         uint64_t random) {
  std::map<std::string, size_t> member_counts;
  for (const EtcdEndpoint& endpoint : endpoints) {
    ++member_counts[endpoint.site];
  }
  std::map<std::string, size_t> next_indexes;
  std::multimap<std::pair<bool, size_t>, EtcdEndpoint> ranked;
  for (const EtcdEndpoint& endpoint : endpoints) {
    const size_t member_count = member_counts[endpoint.site];
    const size_t index = (next_indexes[endpoint.site]++ + random % member_count) % member_count;
    ranked.emplace(std::pair(endpoint.site != site, index), endpoint);
  }
  std::ranges::transform(ranked, endpoints.begin(), [](const auto& entry) { return entry.second; });
  return endpoints;
}

// The gateway reports a gRPC status, whose codes are Abseil's, as {"code": 3, "message": "..."}.
absl::Status ParseError(const HttpResponse& response) {
  const nlohmann::json error = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (!error.contains("code") || !error["code"].is_number_integer() || !error.contains("message")) {
    return MakeError(absl::StatusCode::kUnavailable, "HTTP status {}", response.status_code);
  }
  const auto code = error["code"].get<absl::StatusCode>();
  // To ClusterStore's callers, Aborted means that a comparison failed.
  const bool is_reserved = code == absl::StatusCode::kOk || code == absl::StatusCode::kAborted;
  return MakeError(is_reserved ? absl::StatusCode::kUnknown : code, "{}", error["message"].dump());
}

// Every member would give the same answer: the request is malformed, too large or not permitted, or the store is full.
bool IsPermanent(const absl::Status& error) {
  return absl::IsInvalidArgument(error) || absl::IsResourceExhausted(error) || absl::IsPermissionDenied(error);
}

HttpRequest BuildRequest(const std::string& path, std::string body) {
  return {.method = "POST", .target = path, .content_type = "application/json", .body = std::move(body)};
}

}  // namespace

// Shared by the fibers of one PostWithHedging, which are all on one loop.
struct EtcdGateway::Call {
  HttpRequest request;
  bool is_read = false;
  size_t attempt_count = 0;
  std::optional<std::string> reply_body;
  absl::Status last_error = absl::DeadlineExceededError("no member replied");
  // By member: a request to it is in flight.
  std::vector<bool> is_pending;
  Event attempt_ended;
};

EtcdGateway::EtcdGateway(Environment& environment, EtcdClientOptions options)
    : clock_(environment.GetClock()), options_(std::move(options)) {
  options_.endpoints = OrderEndpoints(std::move(options_.endpoints), options_.site, environment.DrawRandom());
  for (const EtcdEndpoint& endpoint : options_.endpoints) {
    clients_.emplace_back(environment.GetNetwork(), endpoint.address,
                          HttpClientOptions{.server_kind = HolderKind::kEtcd});
  }
}

absl::StatusOr<EtcdGateway::Reply> EtcdGateway::PostWithFailover(const std::string& path, std::string body,
                                                                 TimePoint deadline) {
  return PostWithHedging(BuildRequest(path, std::move(body)), options_.hedge_delay, deadline);
}

absl::StatusOr<EtcdGateway::Reply> EtcdGateway::PostRead(const std::string& path, std::string body,
                                                         TimePoint deadline) {
  const Duration hedge_delay = std::max(options_.hedge_delay, 2 * read_latency_.exchange(Duration::zero()));
  return PostWithHedging(BuildRequest(path, std::move(body)), hedge_delay, deadline, /*is_read=*/true);
}

absl::StatusOr<EtcdGateway::Reply> EtcdGateway::PostExpensive(const std::string& path, std::string body,
                                                              TimePoint deadline) {
  HEXAD_RETURN_IF_ERROR(FindLiveMember(deadline).status());
  return PostWithHedging(BuildRequest(path, std::move(body)), options_.expensive_hedge_delay, deadline);
}

absl::StatusOr<EtcdGateway::Reply> EtcdGateway::PostWithHedging(HttpRequest request, Duration hedge_delay,
                                                                TimePoint deadline, bool is_read) {
  if (clients_.empty()) {
    return absl::InvalidArgumentError("no etcd endpoint is configured");
  }
  const auto call = std::make_shared<Call>();
  call->request = std::move(request);
  call->is_read = is_read;
  call->is_pending.resize(clients_.size());
  std::vector<size_t> members = RankMembers();
  const Duration max_hedge_delay = std::max(hedge_delay, options_.max_hedge_delay);

  for (size_t turn = 0; clock_.GetTime() < deadline; ++turn) {
    if (turn < members.size()) PostponeSilentSites(*call, std::span(members).subspan(turn));
    const size_t member = members[turn % members.size()];
    if (!call->is_pending[member]) {
      StartAttempt(call, member, deadline);
      if (!call->attempt_ended.Wait(std::min(deadline, clock_.GetTime() + hedge_delay))) {
        RecordProbe("metadata.etcd_hedge");
        hedge_delay = std::min(2 * hedge_delay, max_hedge_delay);
      }
    }
    if (!call->reply_body && (turn + 1) % members.size() == 0) {
      call->attempt_ended.Wait(std::min(deadline, clock_.GetTime() + options_.retry_delay));
    }
    if (call->reply_body) {
      return Reply{.body = std::move(*call->reply_body), .may_be_duplicate = turn > 0};
    }
    if (IsPermanent(call->last_error)) {
      return call->last_error;
    }
  }
  return MakeError(absl::StatusCode::kDeadlineExceeded, "etcd is unavailable: {}", GetMessage(call->last_error));
}

// Two silent members suggest that their whole site is paused or cut off.
void EtcdGateway::PostponeSilentSites(const Call& call, std::span<size_t> members) const {
  std::map<std::string_view, size_t> pending_counts;
  for (size_t member = 0; member < call.is_pending.size(); ++member) {
    if (call.is_pending[member]) ++pending_counts[options_.endpoints[member].site];
  }
  if (pending_counts.empty()) return;
  std::ranges::stable_partition(members,
                                [&](size_t member) { return pending_counts[options_.endpoints[member].site] < 2; });
}

void EtcdGateway::StartAttempt(const std::shared_ptr<Call>& call, size_t member, TimePoint deadline) {
  call->is_pending[member] = true;
  Spawn([self = shared_from_this(), call, member, deadline, is_first = call->attempt_count++ == 0] {
    const TimePoint start_time = self->clock_.GetTime();
    // A member skips the handshake of a closed connection. Otherwise those of earlier reads would fill its queue.
    absl::StatusOr<std::string> body =
        self->PostToMember(member, call->request, call->is_read ? kNoDeadline : deadline, deadline);
    call->is_pending[member] = false;
    if (!body.ok()) {
      call->last_error = body.status();
    } else if (!call->reply_body) {
      call->reply_body = *std::move(body);
      self->PreferMember(member);
      if (call->is_read && is_first) self->read_latency_ = self->clock_.GetTime() - start_time;
    }
    call->attempt_ended.Notify();
  });
}

absl::StatusOr<size_t> EtcdGateway::FindLiveMember(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (clock_.GetTime() >= trusted_until_) {
    lock.unlock();
    HEXAD_RETURN_IF_ERROR(PostWithFailover(kProbePath, kProbeBody, deadline).status());
    lock.lock();
  }
  return preferred_member_;
}

absl::StatusOr<EtcdGateway::Reply> EtcdGateway::PostOnce(const std::string& path, std::string body,
                                                         TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const size_t member, FindLiveMember(deadline));
  absl::StatusOr<std::string> reply_body = PostToMember(member, BuildRequest(path, std::move(body)), deadline);
  if (!reply_body.ok()) {
    const std::scoped_lock lock(mutex_);
    trusted_until_ = TimePoint::min();
    return reply_body.status();
  }
  return Reply{.body = *std::move(reply_body)};
}

absl::StatusOr<std::string> EtcdGateway::PostToMember(size_t member, const HttpRequest& request, TimePoint deadline,
                                                      TimePoint connect_deadline) {
  absl::StatusOr<HttpResponse> response = clients_[member].SendRequest(
      request, std::min(deadline, clock_.GetTime() + options_.request_timeout), connect_deadline);
  if (response.ok() && response->status_code == 200) {
    return std::move(response->body);
  }
  const absl::Status error = response.ok() ? ParseError(*response) : response.status();
  return MakeError(response.ok() ? error.code() : absl::StatusCode::kUnavailable, "etcd member {}: {}",
                   options_.endpoints[member].address, GetMessage(error));
}

std::vector<size_t> EtcdGateway::RankMembers() {
  std::vector<size_t> members(clients_.size());
  std::iota(members.begin(), members.end(), 0);
  const std::scoped_lock lock(mutex_);
  const TimePoint now = clock_.GetTime();
  if (options_.endpoints[preferred_member_].site != options_.endpoints.front().site &&
      now - preferred_since_ > options_.remote_preference_duration) {
    preferred_since_ = now;  // Only this request pays for testing whether the own site is back.
  } else {
    std::rotate(members.begin(), members.begin() + preferred_member_, members.begin() + preferred_member_ + 1);
  }
  return members;
}

void EtcdGateway::PreferMember(size_t member) {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = clock_.GetTime();
  if (std::exchange(preferred_member_, member) != member) {
    preferred_since_ = now;
  }
  trusted_until_ = now + options_.trust_duration;
}

}  // namespace hexad::metadata
