#include "storage/pages/cleaning_policy.h"

#include <algorithm>
#include <utility>

#include "absl/functional/function_ref.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// When a copy has more small files than this, the smallest half are merged.
constexpr size_t kMaxSmallFileCount = 32;
// Divides the tolerated amount of dead images while the node is reclaiming space.
constexpr double kReclaimingGarbageDivisor = 8;
// A step copies at most this fraction of a small copy, so that it takes only files that are nearly the emptiest.
constexpr uint64_t kStepDivisor = 16;

double GetLiveRatio(uint64_t live_bytes, uint64_t stored_bytes) {
  return stored_bytes == 0 ? 1 : static_cast<double>(live_bytes) / static_cast<double>(stored_bytes);
}

double GetLiveRatio(const PageStore& pages) { return GetLiveRatio(pages.GetLiveBytes(), pages.GetStoredBytes()); }

double ComputeMaxGarbageBytes(const StorageOptions& options, uint64_t live_bytes) {
  return std::max(static_cast<double>(options.min_garbage_bytes),
                  options.max_garbage_ratio * static_cast<double>(live_bytes));
}

// Greedy: the emptiest files free the most space for each byte that is copied.
std::vector<size_t> SelectEmptiestFiles(const PageStore& pages, uint64_t max_copied_bytes) {
  std::vector<FileUsage> files = pages.ListFileUsage();
  const auto get_live_ratio = [](const FileUsage& file) { return GetLiveRatio(file.live_bytes, file.image_bytes); };
  std::ranges::stable_sort(files, {}, get_live_ratio);
  std::vector<size_t> slot_indexes;
  uint64_t copied_bytes = 0;
  for (const FileUsage& file : files) {
    copied_bytes += file.live_bytes;
    if (!slot_indexes.empty() && (copied_bytes > max_copied_bytes || get_live_ratio(file) > GetLiveRatio(pages))) break;
    slot_indexes.push_back(file.slot_index);
  }
  return slot_indexes;
}

std::vector<size_t> SelectSmallestFiles(const PageStore& pages) {
  std::vector<FileUsage> files = pages.ListFileUsage();
  std::ranges::stable_sort(files, {}, &FileUsage::image_bytes);
  std::vector<size_t> slot_indexes(kMaxSmallFileCount / 2);
  std::ranges::transform(std::span(files).first(slot_indexes.size()), slot_indexes.begin(), &FileUsage::slot_index);
  return slot_indexes;
}

// The emptiest file that `is_candidate` accepts, has no damaged page, and whose live images fit. Only one, because
// space for a second is certain only once the first has been freed.
std::optional<CleaningStep> SelectEmptiestFittingFile(std::span<const CopyPointer> copies,
                                                      const DiskSpaceMonitor& space,
                                                      absl::FunctionRef<bool(const FileUsage&)> is_candidate) {
  std::optional<CleaningStep> step;
  double min_live_ratio = 1;
  for (const CopyPointer& copy : copies) {
    const std::set<size_t> damaged_slot_indexes =
        copy->pages.FindSlotsOfPages(std::vector(copy->damaged_pages.begin(), copy->damaged_pages.end()));
    for (const FileUsage& file : copy->pages.ListFileUsage()) {
      const double live_ratio = GetLiveRatio(file.live_bytes, file.image_bytes);
      if ((step && live_ratio >= min_live_ratio) || !is_candidate(file) ||
          damaged_slot_indexes.contains(file.slot_index) || !space.HasSpace(SpaceUse::kCleaning, file.live_bytes)) {
        continue;
      }
      min_live_ratio = live_ratio;
      step = {copy, {file.slot_index}};
    }
  }
  return step;
}

}  // namespace

std::optional<CleaningStep> PlanCleaningStep(const CopySet& copies, const DiskSpaceMonitor& space,
                                             const SegmentCopy* locked_copy) {
  std::vector<CopyPointer> cleanable_copies;
  uint64_t live_bytes = 0;
  uint64_t garbage_bytes = 0;
  uint64_t largest_file_bytes = 0;
  CopyPointer emptiest;
  CopyPointer fragmented;
  // A copy that cannot be cleaned is not counted, or the others would be rewritten endlessly to make up for it.
  for (const auto& [segment, copy] : copies.GetCopies()) {
    if (!copy->HasPages() || (copy->IsWritingPages() && copy.get() != locked_copy)) continue;
    // The repair of its pages may be waiting for space.
    if (!copy->damaged_pages.empty() && !space.IsReclaiming()) continue;
    cleanable_copies.push_back(copy);
    largest_file_bytes = std::max(largest_file_bytes, copy->pages.GetLargestFileBytes());
    const PageStore& pages = copy->pages;
    live_bytes += pages.GetLiveBytes();
    garbage_bytes += pages.GetStoredBytes() - pages.GetLiveBytes();
    if (emptiest == nullptr || GetLiveRatio(pages) < GetLiveRatio(emptiest->pages)) emptiest = copy;
    if (pages.GetSmallFileCount() > kMaxSmallFileCount && copy->damaged_pages.empty()) fragmented = copy;
  }

  const StorageOptions& options = copies.GetOptions();
  const double max_garbage_bytes = ComputeMaxGarbageBytes(options, live_bytes);
  if (space.IsReclaiming()) {
    if (static_cast<double>(garbage_bytes) > max_garbage_bytes / kReclaimingGarbageDivisor ||
        garbage_bytes > space.GetAffordableGarbageBytes()) {
      return SelectEmptiestFittingFile(cleanable_copies, space,
                                       [](const FileUsage& file) { return file.live_bytes < file.image_bytes; });
    }
  } else if (static_cast<double>(garbage_bytes) > max_garbage_bytes) {
    const uint64_t max_copied_bytes =
        std::min<uint64_t>(options.max_page_file_bytes, emptiest->pages.GetLiveBytes() / kStepDivisor);
    return CleaningStep{emptiest, SelectEmptiestFiles(emptiest->pages, max_copied_bytes)};
  }
  // A larger reserve, or release 0.2.0, has left files that could not be cleaned once the disk is low.
  if (const uint64_t max_file_bytes = 2 * options.max_page_file_bytes + kMaxPageImageBytes;
      largest_file_bytes > max_file_bytes) {
    const auto is_oversized = [&](const FileUsage& file) { return file.image_bytes > max_file_bytes; };
    if (auto step = SelectEmptiestFittingFile(cleanable_copies, space, is_oversized)) return step;
  }
  if (fragmented != nullptr) return CleaningStep{fragmented, SelectSmallestFiles(fragmented->pages)};
  return std::nullopt;
}

uint64_t ComputeReclaimableGarbageBytes(const CopySet& copies) {
  uint64_t live_bytes = 0;
  uint64_t garbage_bytes = 0;
  for (const auto& [segment, copy] : copies.GetCopies()) {
    if (!copy->HasPages()) continue;
    live_bytes += copy->pages.GetLiveBytes();
    garbage_bytes += copy->pages.GetStoredBytes() - copy->pages.GetLiveBytes();
  }
  const auto kept_bytes =
      static_cast<uint64_t>(ComputeMaxGarbageBytes(copies.GetOptions(), live_bytes) / kReclaimingGarbageDivisor);
  return garbage_bytes - std::min(garbage_bytes, kept_bytes);
}

}  // namespace hexad::storage
