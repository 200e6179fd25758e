#include "server/loop_balancer.h"

#include <algorithm>
#include <utility>

namespace hexad::server {

LoopBalancer::Placement LoopBalancer::AddConnection() {
  const std::scoped_lock lock(mutex_);
  if (free_slots_.empty()) free_slots_.push(slot_count_++);
  const size_t slot = free_slots_.top();
  free_slots_.pop();
  return {.slot = slot, .loop_index = slot % loops_.size()};
}

void LoopBalancer::RemoveConnection(const Placement& placement) {
  const std::scoped_lock lock(mutex_);
  free_slots_.push(placement.slot);
}

bool LoopBalancer::UpdatePlacement(Placement& placement, bool has_unsent_output) {
  const TimePoint now = loops_[placement.loop_index]->GetClock().GetTime();
  if (now - measurement_time_.load(std::memory_order_relaxed) >= kMeasurementPeriod) UpdateActiveCount(now);
  int& home_count = placement.home_transaction_count;
  const bool is_frequent = now - std::exchange(placement.last_transaction_time, now) <= kMaxFrequentInterval;
  home_count = std::max(home_count - 1, is_frequent ? 0 : kMinFrequentTransactionCount);
  if (has_unsent_output) home_count = kTransactionCountAfterOverlap;
  const size_t index = ChooseLoopIndex(placement, now);
  return std::exchange(placement.loop_index, index) != index;
}

size_t LoopBalancer::ChooseLoopIndex(const Placement& placement, TimePoint now) const {
  const size_t home_index = placement.slot % loops_.size();
  const size_t shared_index = placement.slot % GetActiveCount();
  if (shared_index == home_index || placement.home_transaction_count > 0) return home_index;
  return loops_[shared_index]->GetLoad(now).busy_period > kMaxBusyPeriod ? home_index : shared_index;
}

void LoopBalancer::UpdateActiveCount(TimePoint now) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock() || now - measurement_time_.load() < kMeasurementPeriod) return;
  max_needed_count_ = std::max(max_needed_count_, MeasureNeededCount(now));
  if (max_needed_count_ >= GetActiveCount() || now >= shrink_time_) {
    active_count_ = std::exchange(max_needed_count_, 1);
    shrink_time_ = now + kShrinkPeriod;
  }
}

size_t LoopBalancer::MeasureNeededCount(TimePoint now) {
  const std::chrono::duration<double> elapsed = now - measurement_time_.exchange(now);
  double total_utilization = 0;
  bool is_saturated = false;
  for (size_t index = 0; index < loops_.size(); ++index) {
    const Duration busy_time = loops_[index]->GetLoad(now).busy_time;
    const double utilization = (busy_time - std::exchange(busy_times_[index], busy_time)) / elapsed;
    total_utilization += std::max(utilization, 0.0);
    is_saturated |= utilization >= kSaturatedUtilization;
  }
  if (is_saturated) return loops_.size();
  return std::min(static_cast<size_t>(total_utilization / kTargetUtilization) + 1, loops_.size());
}

}  // namespace hexad::server
