#include "tools/bench/connector.h"

#include <openssl/crypto.h>
#include <unistd.h>

#include <tuple>
#include <utility>

#include "absl/debugging/leak_check.h"

namespace hexad::bench {
namespace {

constexpr Duration kProbePeriod = 100ms;
// A login takes about 10 ms of CPU time. After thousands of connections have ended, the connector's threads would
// otherwise leave the load threads too little to use the connections that have returned.
constexpr int kNiceIncrement = 8;

// Each of the 4,096 SCRAM iterations in libpq looks SHA-256 up under a lock of OpenSSL's library context, so threads
// that share a context spend their time on that lock. The context is never freed: connections outlive their thread.
void UsePrivateOpenSslContext() { OSSL_LIB_CTX_set0_default(absl::IgnoreLeak(OSSL_LIB_CTX_new())); }

}  // namespace

Connector::Connector(const DataSource& source, size_t thread_count)
    : source_(source), last_response_times_(source.GetHostCount()) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { RunAttempts(); });
  }
}

Connector::~Connector() { StopConnecting(); }

void Connector::RequestConnection(Callback callback) {
  const std::scoped_lock lock(mutex_);
  requests_.push_back(std::move(callback));
  changed_.notify_one();
}

void Connector::ReportFailedHost(size_t host_index) {
  const std::scoped_lock lock(mutex_);
  if (host_index == first_host_index_) {
    first_host_index_ = (host_index + 1) % source_.GetHostCount();
    is_first_host_working_ = false;
  }
}

void Connector::StopConnecting() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  changed_.notify_all();
}

absl::Status Connector::GetLastError() {
  const std::scoped_lock lock(mutex_);
  return last_error_;
}

void Connector::RunAttempts() {
  UsePrivateOpenSslContext();
  // On Linux this affects only the calling thread.
  std::ignore = nice(kNiceIncrement);
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_stopped_ || !requests_.empty(); });
    if (is_stopped_) {
      return;
    }
    const bool is_probe = !is_first_host_working_;
    if (is_probe) {
      const auto now = std::chrono::steady_clock::now();
      if (const auto probe_time = next_probe_time_; now < probe_time) {
        changed_.wait_until(lock, probe_time);
        continue;
      }
      next_probe_time_ = now + kProbePeriod;
    }
    // A probe may hang, so its request stays queued for the next one.
    Callback callback;
    const auto take_request = [&] {
      callback = std::move(requests_.front());
      requests_.pop_front();
    };
    if (!is_probe) {
      take_request();
    }

    const size_t first_host_index = first_host_index_;
    lock.unlock();
    absl::StatusOr<PostgresConnection> connection = source_.OpenConnection(first_host_index);
    lock.lock();

    is_first_host_working_ = connection.ok();
    changed_.notify_all();
    if (!connection.ok()) {
      last_error_ = connection.status();
      if (!is_probe) {
        requests_.push_front(std::move(callback));
      }
      continue;
    }
    first_host_index_ = source_.FindHostIndex(**connection);
    if (is_probe && !requests_.empty()) {
      take_request();
    }
    if (callback != nullptr && !is_stopped_) {
      callback(*std::move(connection), first_host_index_);
    }
  }
}

}  // namespace hexad::bench
