#include "engine/bulk/tree_loader.h"

#include <algorithm>

#include "runtime/fiber.h"

namespace hexad::engine {
namespace {

// A batch's pages cannot be evicted until it is durable.
constexpr size_t kMinBatchesPerCache = 64;
// Enough to keep storage busy. Every later commit in the log waits for these.
constexpr size_t kMaxUndurableBatchCount = 24;
// While others commit. See journal/decisions/index_builds.md.
constexpr size_t kMaxSharedUndurableBatchCount = 4;
// For this long after another commit, more are expected.
constexpr Duration kSharedLogDuration = 100ms;
// The wait only paces the load. If storage has stalled, the commit's admission reports that.
constexpr Duration kMaxPacingDuration = 100ms;

}  // namespace

size_t TreeLoader::GetBatchBytes(const EngineOptions& options) {
  return std::min(options.bulk_batch_bytes, options.cache_bytes / kMinBatchesPerCache);
}

void TreeLoader::AddEntry(std::string_view key, std::string_view value) {
  batch_.push_back({location_.tree, location_.root, key, value});
  batch_bytes_ += GetStoredLeafBytes(key, value);
  if (batch_bytes_ >= max_batch_bytes_) Flush();
}

void TreeLoader::Flush() {
  if (batch_.empty()) return;
  Yield();
  WaitForOlderBatches();
  // Every key belongs at the end of the last leaf, so one descent locates them all.
  LeafHint hint;
  while (true) {
    SharedLatch leaf = LatchNodeShared(engine_.pool, context_, location_.root, batch_.front().key);
    hint = LeafHint(leaf, {.index = static_cast<uint16_t>(GetCellCount(leaf.GetPage()))});
    if (!IsPartialPage(leaf.GetPage())) break;
    const PageId page_id = leaf.GetFrame().GetPageId();
    leaf.Release();
    engine_.pool.LoadPage(page_id, context_);
  }
  for (TreeWrite& write : batch_) write.hint = hint;
  commit_lsns_.push_back(engine_.writer.CommitWrites(context_, batch_, [](AtomicWrite&) {}));
  batch_.clear();
  batch_bytes_ = 0;
}

void TreeLoader::WaitForOlderBatches() {
  const TimePoint now = GetTime();
  if (yields_to_commits_ && !commit_lsns_.empty() && engine_.snapshots.GetLastCommitLsn() > commit_lsns_.back())
    shared_log_end_time_ = now + kSharedLogDuration;
  const size_t max_count = now < shared_log_end_time_ ? kMaxSharedUndurableBatchCount : kMaxUndurableBatchCount;
  for (; commit_lsns_.size() >= max_count; commit_lsns_.pop_front())
    engine_.volume.WaitUntilDurable(commit_lsns_.front(), now + kMaxPacingDuration).IgnoreError();
}

}  // namespace hexad::engine
