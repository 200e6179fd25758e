#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "runtime/clock.h"
#include "tools/bench/postgres_connection.h"

namespace hexad::bench {

// Opens connections on threads of its own: libpq applies connect_timeout only to blocking connects, and a SCRAM
// exchange would stall a load thread for milliseconds. Thread-safe.
//
// Attempts start at the host that last accepted one, so an unreachable host costs its timeout once, not once for each
// connection. While no host is known to work, a new attempt starts every probe period, even if others still hang.
class Connector {
 public:
  using Callback = absl::AnyInvocable<void(PostgresConnection, size_t host_index)>;

  Connector(const DataSource& source, size_t thread_count);
  // Waits for the attempts in progress.
  ~Connector();

  // Retries until it succeeds or is stopped. `callback` runs on a connector thread, and must not call this class.
  void RequestConnection(Callback callback);
  // Says that the host of a lost connection should be tried last.
  void ReportFailedHost(size_t host_index);
  // No callback runs after this returns.
  void StopConnecting();

  [[nodiscard]] size_t GetHostCount() const { return source_.GetHostCount(); }
  // The error of the latest attempt that failed.
  absl::Status GetLastError();

  // When any connection last received something from the host.
  std::atomic<TimePoint>& GetLastResponseTime(size_t host_index) { return last_response_times_[host_index]; }

 private:
  void RunAttempts();

  const DataSource& source_;
  std::vector<std::atomic<TimePoint>> last_response_times_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Callback> requests_;
  size_t first_host_index_ = 0;
  bool is_first_host_working_ = false;
  std::chrono::steady_clock::time_point next_probe_time_;
  absl::Status last_error_;
  bool is_stopped_ = false;

  std::vector<std::jthread> threads_;
};

}  // namespace hexad::bench
