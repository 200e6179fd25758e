#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/clock.h"
#include "runtime/experiment.h"

namespace hexad {

// Decides when a session link may send again. A delay gathers frames only if other sessions are active, so it grows
// with their number: a few sessions never wait, however fast they are. It belongs to the link's loop.
class SendPacer {
 public:
  // A session is active if it has sent in the previous period.
  static constexpr Duration kActivityPeriod = 50ms;
  static constexpr int kMinPacedSessionCount = 8;
  // Less than a request costs the server, so the delay is a fraction of the time in which it serves all sessions once.
  static constexpr Duration kIntervalPerSession = 4us;

  explicit SendPacer(Duration max_interval) : max_interval_(max_interval) {}

  // `session_period` is the session's own variable, initially 0.
  void RecordActivity(uint64_t& session_period) {
    active_count_ += session_period == period_ ? 0 : 1;
    session_period = period_;
  }

  void RecordSend(TimePoint now) {
    if (const Duration elapsed = now - period_start_; elapsed >= kActivityPeriod) {
      const bool is_busy = active_count_ >= kMinPacedSessionCount && elapsed < 2 * kActivityPeriod;
      interval_ = is_busy ? std::min(max_interval_, active_count_ * experiment::Get(experiment::kPace, 4000) * 1ns) : Duration::zero();
      period_start_ = now;
      active_count_ = 0;
      ++period_;
    }
    next_send_time_ = now + interval_;
  }

  [[nodiscard]] TimePoint GetNextSendTime() const { return next_send_time_; }

 private:
  const Duration max_interval_;
  Duration interval_{};
  TimePoint next_send_time_;
  TimePoint period_start_;
  uint64_t period_ = 1;
  int active_count_ = 0;
};

}  // namespace hexad
