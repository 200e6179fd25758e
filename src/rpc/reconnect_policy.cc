#include "rpc/reconnect_policy.h"

#include <algorithm>
#include <utility>

#include "runtime/connect_error.h"

namespace hexad {
namespace {

// An attempt that reaches no process costs the peer nothing, and calls wait for the next one, so its delay is short.
constexpr BackoffPolicy kAbsenceBackoff{.initial_delay = 2ms, .max_delay = 50ms};
constexpr BackoffPolicy kHandshakeBackoff{.initial_delay = 20ms, .max_delay = 1s};
// Both double with each wasted handshake.
constexpr Duration kMinConnectTimeout = 2s;
constexpr Duration kMinSilenceTimeout = 1s;
constexpr Duration kMaxTimeout = 8s;
constexpr int kMaxWastedHandshakeCount = 3;

}  // namespace

ReconnectPolicy::ReconnectPolicy(uint64_t seed)
    : absence_backoff_(seed, kAbsenceBackoff), handshake_backoff_(seed, kHandshakeBackoff) {}

Duration ReconnectPolicy::GetConnectTimeout() const {
  return std::min(kMinConnectTimeout * (1 << wasted_handshake_count_), kMaxTimeout);
}

Duration ReconnectPolicy::GetSilenceTimeout() const {
  return std::min(kMinSilenceTimeout * (1 << wasted_handshake_count_), kMaxTimeout);
}

void ReconnectPolicy::RecordConnectFailure(const absl::Status& status, TimePoint now) {
  const bool is_absent = absl::IsDeadlineExceeded(status) ? !HasConnectError(status, ConnectError::kHandshakeTimeout)
                                                          : HasConnectError(status, ConnectError::kRefused);
  if (!is_absent) return RecordWastedHandshake(now);
  // A long timeout would let TCP's retransmission backoff delay the first connection after a partition.
  wasted_handshake_count_ = 0;
  handshake_backoff_.Reset();
  next_attempt_time_ = now + absence_backoff_.DrawNextDelay();
}

void ReconnectPolicy::RecordDisconnection(TimePoint now) {
  if (!std::exchange(has_reply_, false)) RecordWastedHandshake(now);
}

void ReconnectPolicy::RecordWastedHandshake(TimePoint now) {
  wasted_handshake_count_ = std::min(wasted_handshake_count_ + 1, kMaxWastedHandshakeCount);
  next_attempt_time_ = now + handshake_backoff_.DrawNextDelay();
}

void ReconnectPolicy::RecordReply() {
  has_reply_ = true;
  wasted_handshake_count_ = 0;
  absence_backoff_.Reset();
  handshake_backoff_.Reset();
}

}  // namespace hexad
