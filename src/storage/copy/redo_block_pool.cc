#include "storage/copy/redo_block_pool.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "runtime/fiber.h"
#include "runtime/huge_pages.h"

namespace hexad::storage {
namespace {

constexpr size_t kSmallPageBytes = 4096;
constexpr size_t kBlocksPerHugePage = kHugePageBytes / RedoBlockPool::kBlockBytes;
constexpr size_t kReservePeriodCount = 4;
// Blocks are surplus if none was allocated for the first number of periods, or if they stayed free for the second,
// which is longer than a cycle of materializations.
constexpr size_t kIdlePeriodCount = 50;
constexpr size_t kWindowPeriodCount = 1200;
constexpr size_t kMaxReleasedPagesPerPeriod = 8;

}  // namespace

std::shared_ptr<char[]> RedoBlockPool::AllocateBlock(bool is_first_block) {
  if (is_first_block && (reserve_count_ == 0 || free_blocks_.empty())) {
    return MapMemory(kBlockBytes);
  }
  // An index's first block is no sign of a sustained load.
  if (!is_first_block) ++allocated_count_;
  if (free_blocks_.empty()) AddBlocks(MapMemory(kHugePageBytes));
  const auto entry = free_blocks_.extract(free_blocks_.begin());
  return {entry.mapped().get(),
          [this, number = entry.key(), block = entry.mapped()](char*) { free_blocks_.emplace(number, block); }};
}

void RedoBlockPool::AddBlocks(const std::shared_ptr<char[]>& huge_page) {
  for (size_t offset = 0; offset < kHugePageBytes; offset += kBlockBytes) {
    free_blocks_.try_emplace(next_block_number_++, huge_page, huge_page.get() + offset);
  }
  block_count_ += kBlocksPerHugePage;
}

void RedoBlockPool::AdjustReserve(EventLoop& background_loop, size_t max_reserve_bytes) {
  const size_t needed_count = std::min(kReservePeriodCount * allocated_count_, max_reserve_bytes / kBlockBytes);
  reserve_count_ = std::max(needed_count, reserve_count_ - std::min<size_t>(reserve_count_, 1));
  MeasureSurplus(std::exchange(allocated_count_, 0) > 0);
  for (size_t count = 0; count < kMaxReleasedPagesPerPeriod && surplus_count_ >= kBlocksPerHugePage; ++count) {
    surplus_count_ = ReleaseHugePage() ? surplus_count_ - kBlocksPerHugePage : 0;
  }

  if (free_blocks_.size() >= reserve_count_ || std::exchange(is_filling_reserve_, true)) return;
  Spawn([this, &background_loop] {
    while (free_blocks_.size() < reserve_count_) {
      std::shared_ptr<char[]> page;
      RunOnLoop(background_loop, [&page] {
        page = MapMemory(kHugePageBytes);
        for (size_t offset = 0; offset < kHugePageBytes; offset += kSmallPageBytes) page.get()[offset] = 0;
      });
      AddBlocks(page);
    }
    is_filling_reserve_ = false;
  });
}

void RedoBlockPool::MeasureSurplus(bool has_allocated) {
  const size_t spare_count = free_blocks_.size() - std::min(free_blocks_.size(), reserve_count_);
  min_spare_count_ = std::min(min_spare_count_, spare_count);
  if (++window_period_count_ == kWindowPeriodCount) {
    window_period_count_ = 0;
    surplus_count_ = std::exchange(min_spare_count_, SIZE_MAX);
  }
  // Memory that is freed later during the same idle time is surplus too, but not once the load has returned.
  if (has_allocated && idle_period_count_ >= kIdlePeriodCount) surplus_count_ = 0;
  idle_period_count_ = has_allocated ? 0 : idle_period_count_ + 1;
  surplus_count_ = idle_period_count_ >= kIdlePeriodCount ? spare_count : std::min(surplus_count_, spare_count);
}

bool RedoBlockPool::ReleaseHugePage() {
  for (auto end = free_blocks_.end(); end != free_blocks_.begin();) {
    const auto begin = free_blocks_.lower_bound(std::prev(end)->first / kBlocksPerHugePage * kBlocksPerHugePage);
    if (std::cmp_equal(std::distance(begin, end), kBlocksPerHugePage)) {
      free_blocks_.erase(begin, end);
      block_count_ -= kBlocksPerHugePage;
      return true;
    }
    end = begin;
  }
  return false;
}

}  // namespace hexad::storage
