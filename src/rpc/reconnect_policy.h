#pragma once

#include "absl/status/status.h"
#include "runtime/backoff.h"

namespace hexad {

// When one client may connect to one peer again, and how long it then waits for it. A peer that is slow because it is
// overloaded gets fewer handshakes and more time for each. It belongs to the client's loop.
class ReconnectPolicy {
 public:
  explicit ReconnectPolicy(uint64_t seed);

  [[nodiscard]] TimePoint GetNextAttemptTime() const { return next_attempt_time_; }
  [[nodiscard]] Duration GetConnectTimeout() const;
  // A call that times out on a connection silent for this long closes it, so that the next call does not wait for TCP's
  // retransmission backoff after a partition heals.
  [[nodiscard]] Duration GetSilenceTimeout() const;

  void RecordConnectFailure(const absl::Status& status, TimePoint now);
  // The end of a connection that has delivered a reply is no failure.
  void RecordDisconnection(TimePoint now);
  void RecordReply();

 private:
  void RecordWastedHandshake(TimePoint now);

  Backoff absence_backoff_;
  Backoff handshake_backoff_;
  TimePoint next_attempt_time_;
  // Consecutive handshakes that led to no reply, up to a limit.
  int wasted_handshake_count_ = 0;
  bool has_reply_ = false;
};

}  // namespace hexad
