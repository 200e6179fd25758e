#include "engine/transaction/lookahead_budget.h"

#include <algorithm>
#include <mutex>

namespace hexad::engine {
namespace {

constexpr Duration kPeriod = 1s;
constexpr size_t kFramesPerSessionFrame = 4;

size_t SubtractSaturating(size_t left, size_t right) { return left - std::min(left, right); }

}  // namespace

size_t LookaheadBudget::GetCapacity(const Share& share, TimePoint now) {
  const size_t spare_count = pool_.GetSpareFrameCount();
  const size_t max_share_count = pool_.GetFrames().GetFrameCount() / kFramesPerSessionFrame;
  const std::scoped_lock lock(lock_);
  AdvancePeriod(now);
  return std::min(SubtractSaturating(spare_count, frame_counts_[0] + frame_counts_[1]),
                  SubtractSaturating(max_share_count, share.frame_count));
}

void LookaheadBudget::SetFrameCount(Share& share, size_t frame_count, TimePoint now) {
  const std::scoped_lock lock(lock_);
  AdvancePeriod(now);
  if (const int64_t age = period_ - share.period; age < std::ssize(frame_counts_)) {
    frame_counts_[age] -= share.frame_count;
  }
  frame_counts_[0] += frame_count;
  share = {frame_count, period_};
}

void LookaheadBudget::AdvancePeriod(TimePoint now) {
  const int64_t period = (now - TimePoint()) / kPeriod;
  if (period <= period_) return;
  frame_counts_ = {0, period == period_ + 1 ? frame_counts_[0] : 0};
  period_ = period;
}

}  // namespace hexad::engine
