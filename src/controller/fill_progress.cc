#include "controller/fill_progress.h"

#include <algorithm>
#include <utility>

namespace hexad::controller {

void FillProgress::RecordReply(const pb::NodeStatus& status, TimePoint now) {
  std::map<uint64_t, CopyProgress> previous_copies = std::exchange(copies_, {});
  if (std::exchange(run_id_, status.run_id()) != status.run_id()) previous_copies.clear();
  for (const pb::CopyStatus& copy : status.copies()) {
    const auto entry = previous_copies.find(copy.copy_id());
    const CopyProgress previous = entry == previous_copies.end() ? CopyProgress() : entry->second;
    const auto transfer = std::ranges::find(status.transfers(), copy.segment(), &pb::NodeStatus::Transfer::segment);
    const uint64_t copied_bytes = transfer == status.transfers().end() ? 0 : transfer->copied_bytes();
    const uint64_t max_copied_bytes = copy.scl() == previous.scl ? previous.max_copied_bytes : 0;
    if (copied_bytes > max_copied_bytes || copy.fetch_progress_count() != previous.fetch_progress_count) {
      last_progress_time_ = now;
    }
    if (copied_bytes > 0 || max_copied_bytes > 0 || copy.fetch_progress_count() > 0) {
      copies_[copy.copy_id()] = {copy.scl(), copy.fetch_progress_count(), std::max(copied_bytes, max_copied_bytes)};
    }
  }
}

}  // namespace hexad::controller
