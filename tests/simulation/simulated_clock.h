#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "runtime/clock.h"
#include "simulation/scheduler.h"

namespace hexad::simulation {

// One process's clock: virtual time with a random origin and a random, constant rate error.
class SimulatedClock : public Clock {
 public:
  SimulatedClock(Scheduler& scheduler, int64_t max_drift_ppm, Duration wall_clock_offset)
      : scheduler_(scheduler),
        wall_clock_offset_(wall_clock_offset),
        origin_(scheduler.GetRandom().DrawDuration(1s, 1000h)),
        drift_ppm_(scheduler.GetRandom().DrawInteger(-max_drift_ppm, max_drift_ppm)) {}

  [[nodiscard]] TimePoint GetTime() const override {
    const Duration time = stop_time_.value_or(scheduler_.GetTime()) - stopped_duration_;
    return origin_ + time + time * drift_ppm_ / kMillion;
  }

  [[nodiscard]] WallTime GetWallTime() const override {
    return std::chrono::sys_days(std::chrono::January / 1 / 2030) +
           std::chrono::duration_cast<WallTime::duration>(scheduler_.GetTime() + wall_clock_offset_);
  }

  // A virtual time at which this clock has just reached `deadline`, or one day from now if that is earlier.
  [[nodiscard]] Duration ConvertToVirtualTime(TimePoint deadline) const {
    const TimePoint now = GetTime();
    const Duration remaining = std::clamp(deadline, now, now + 24h) - now;
    return scheduler_.GetTime() + remaining - remaining * drift_ppm_ / (kMillion + drift_ppm_) + 2ns;
  }

  // A stopped clock continues from the same reading, as that of a suspended virtual machine does.
  void SetStopped(bool is_stopped) {
    if (stop_time_) stopped_duration_ += scheduler_.GetTime() - *stop_time_;
    stop_time_ = is_stopped ? std::optional(scheduler_.GetTime()) : std::nullopt;
  }

 private:
  static constexpr int64_t kMillion = 1'000'000;

  const Scheduler& scheduler_;
  const Duration wall_clock_offset_;
  TimePoint origin_;
  int64_t drift_ppm_;
  // In virtual time.
  std::optional<Duration> stop_time_;
  Duration stopped_duration_{};
};

}  // namespace hexad::simulation
