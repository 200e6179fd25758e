#include "storage/redo_block_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "runtime/fiber.h"

namespace hexad::storage {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kSmallPageBytes = 4096;
constexpr size_t kReservePeriodCount = 4;
constexpr size_t kMaxReserveCount = 128;

std::shared_ptr<char[]> AllocateHugePage() {
  struct alignas(kHugePageBytes) HugePage {
    char bytes[kHugePageBytes];
  };
  const std::shared_ptr<HugePage> page = std::make_unique_for_overwrite<HugePage>();
  // Only a hint, so its result does not matter.
  madvise(page.get(), kHugePageBytes, MADV_HUGEPAGE);
  return {page, page->bytes};
}

}  // namespace

std::shared_ptr<char[]> RedoBlockPool::AllocateBlock(bool prefers_huge_page) {
  // An index's first block is no sign of a sustained load.
  if (prefers_huge_page) ++allocated_count_;
  if (free_blocks_.empty() && prefers_huge_page) AddBlocks(AllocateHugePage());
  if (free_blocks_.empty()) free_blocks_.push_back(std::make_unique_for_overwrite<char[]>(kBlockBytes));
  const std::shared_ptr<char[]> block = std::move(free_blocks_.back());
  free_blocks_.pop_back();
  return {block.get(), [this, block](char*) { free_blocks_.push_back(block); }};
}

// The page is freed with the last of its blocks.
void RedoBlockPool::AddBlocks(const std::shared_ptr<char[]>& huge_page) {
  for (size_t offset = 0; offset < kHugePageBytes; offset += kBlockBytes) {
    free_blocks_.emplace_back(huge_page, huge_page.get() + offset);
  }
}

void RedoBlockPool::AdjustReserve(EventLoop& background_loop) {
  const size_t needed_count = std::min(kReservePeriodCount * std::exchange(allocated_count_, 0), kMaxReserveCount);
  reserve_count_ = std::max(needed_count, reserve_count_ - std::min<size_t>(reserve_count_, 1));
  if (free_blocks_.size() > reserve_count_ && needed_count == 0) free_blocks_.pop_back();
  if (free_blocks_.size() >= reserve_count_ || std::exchange(is_filling_reserve_, true)) return;
  Spawn([this, &background_loop] {
    while (free_blocks_.size() < reserve_count_) {
      std::shared_ptr<char[]> page;
      RunOnLoop(background_loop, [&page] {
        page = AllocateHugePage();
        for (size_t offset = 0; offset < kHugePageBytes; offset += kSmallPageBytes) page.get()[offset] = 0;
      });
      AddBlocks(page);
    }
    is_filling_reserve_ = false;
  });
}

}  // namespace hexad::storage
