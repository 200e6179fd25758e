// Chooses among etcd's members, and fails over between them. Internal to this layer.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "metadata/etcd_client.h"
#include "runtime/http.h"

namespace hexad::metadata {

// Thread-safe. Held by shared_ptr, because a request to a slow member may outlive the call that started it.
class EtcdGateway : public std::enable_shared_from_this<EtcdGateway> {
 public:
  struct Reply {
    std::string body;
    // The request also went to another member, which may have applied it.
    bool may_be_duplicate = false;
  };

  EtcdGateway(Environment& environment, EtcdClientOptions options);

  // Posts to one member after another, without abandoning the slow ones, and returns the first reply. Suspends.
  absl::StatusOr<Reply> PostWithFailover(const std::string& path, std::string body, TimePoint deadline);
  // The same for a request that changes nothing. It adds no load to an etcd whose members are all slow: its attempts,
  // once connected, outlast `deadline`, which keeps their connections, and after a slow read it is hedged late.
  // Suspends.
  absl::StatusOr<Reply> PostRead(const std::string& path, std::string body, TimePoint deadline);
  // As PostWithFailover, but first finds a member that is up, and then waits for `expensive_hedge_delay`. Suspends.
  absl::StatusOr<Reply> PostExpensive(const std::string& path, std::string body, TimePoint deadline);
  // Posts once, to a member that has just replied. Suspends.
  absl::StatusOr<Reply> PostOnce(const std::string& path, std::string body, TimePoint deadline);

 private:
  struct Call;

  absl::StatusOr<Reply> PostWithHedging(HttpRequest request, Duration hedge_delay, TimePoint deadline,
                                        bool is_read = false);
  // Returns the preferred member, after a probe unless it has just replied.
  absl::StatusOr<size_t> FindLiveMember(TimePoint deadline);
  absl::StatusOr<std::string> PostToMember(size_t member, const HttpRequest& request, TimePoint deadline,
                                           TimePoint connect_deadline = kNoDeadline);
  void PostponeSilentSites(const Call& call, std::span<size_t> members) const;
  void StartAttempt(const std::shared_ptr<Call>& call, size_t member, TimePoint deadline);
  std::vector<size_t> RankMembers();
  void PreferMember(size_t member);

  const Clock& clock_;
  // The endpoints are in the default order: this site's first, and then the other sites' in turn.
  EtcdClientOptions options_;
  std::deque<HttpClient> clients_;
  // The latency of the last read, unless a hedge was faster. The next read takes it, so a member that falls silent
  // delays only one.
  std::atomic<Duration> read_latency_{};

  std::mutex mutex_;
  size_t preferred_member_ = 0;
  TimePoint preferred_since_;
  // Until then the preferred member is assumed to be up.
  TimePoint trusted_until_ = TimePoint::min();
};

}  // namespace hexad::metadata
