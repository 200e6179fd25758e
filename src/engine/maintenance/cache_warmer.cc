#include "engine/maintenance/cache_warmer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/btree/node.h"
#include "engine/error.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// 64 MiB/s, which fills 16 GiB in about four minutes.
constexpr size_t kMaxLoadsPerSecond = 8192;
// A full cache evicts a page for each load. If the changed pages do not fit, that never ends.
constexpr int kFullCacheSlowdown = 8;
constexpr Duration kMaxBurstDuration = 100ms;
// Under load, the last leaf of a growing table changes many times within the minimum, and then never again.
constexpr Duration kMinChangeInterval = 100ms;
constexpr Duration kMaxChangeInterval = 5s;
// Finds the inner nodes that are new or have been evicted.
constexpr Duration kInnerNodePeriod = 60s;

}  // namespace

CacheWarmer::CacheWarmer(Components& engine, EventLoop& background_loop)
    : engine_(engine), background_loop_(background_loop), changes_(engine.pool.GetFrames().GetFrameCount()) {}

void CacheWarmer::SetEnabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  if (is_enabled && !has_started_.exchange(true)) Spawn(background_loop_, [this] { RunInnerNodeLoading(); });
}

Duration CacheWarmer::GetLoadInterval() const {
  const FramePool& frames = engine_.pool.GetFrames();
  const Duration interval = Duration(1s) / std::min(kMaxLoadsPerSecond, frames.GetFrameCount());
  return frames.IsFull() ? kFullCacheSlowdown * interval : interval;
}

void CacheWarmer::ObserveRedo(std::span<const RedoRecord> records, LoopIndex loop) {
  if (!IsActive()) return;
  const TimePoint now = GetTime();
  const Duration interval = GetLoadInterval();
  next_load_time_ = std::max(next_load_time_, now - kMaxBurstDuration);
  for (const RedoRecord& record : records) {
    if (next_load_time_ > now) return;
    if (record.page == kReservedPage || engine_.pool.FindFrame(record.page) != nullptr) continue;
    if (!RecordChange(record.page, now)) continue;
    RecordProbe("engine.changed_page_warmed");
    next_load_time_ += interval;
    ++load_count_;
    engine_.pool.PrefetchPage(record.page, loop);
  }
}

bool CacheWarmer::RecordChange(PageId page_id, TimePoint now) {
  const uint64_t hash = HashPageId(page_id);
  const Change change{.page_tag = static_cast<uint32_t>(hash >> 32) | 1,
                      .time_ms = static_cast<uint32_t>(now.time_since_epoch() / 1ms)};
  Change& previous = changes_[static_cast<uint32_t>(hash) % engine_.pool.GetFrames().GetFrameCount()];
  const Duration interval = (change.time_ms - previous.time_ms) * 1ms;
  // Two pages that replaced each other's entry would never be loaded.
  if (previous.page_tag == 0 || interval > kMaxChangeInterval) {
    previous = change;
    return false;
  }
  if (previous.page_tag != change.page_tag || interval < kMinChangeInterval) return false;
  previous = {};
  return true;
}

void CacheWarmer::RunInnerNodeLoading() {
  const CallContext context{.loop = engine_.loops.GetCurrentIndex()};
  SnapshotReader reader(engine_.pool, context);
  while (!engine_.snapshots.IsWriter()) {
    Sleep(1s);
    if (!IsActive() || engine_.role != Role::kReplica) continue;
    try {
      Snapshot snapshot(engine_.snapshots);
      snapshot.Acquire(context.loop);
      const std::vector<TreeLocation> trees = TreeDirectory::ListTrees(reader, TreeState::kLive, snapshot.GetLsn());
      snapshot.Release();
      reader.DiscardOldVersions();
      for (const TreeLocation& tree : trees) LoadSubtree(tree.root, SIZE_MAX, context);
      if (IsActive()) Sleep(kInnerNodePeriod);
    } catch (const Error& error) {
      spdlog::debug("loading the inner nodes will be retried: {}", error.what());
    }
  }
}

void CacheWarmer::LoadSubtree(PageId page_id, size_t max_level, const CallContext& context) {
  constexpr size_t kNodesPerGroup = 32;
  BufferPool& pool = engine_.pool;
  const auto should_stop = [&] {
    return !IsActive() || pool.GetFrames().GetInnerNodeCount() > pool.GetFrames().GetFrameCount() / 2;
  };
  if (should_stop()) return;
  std::vector<PageId> children;
  SharedLatch latch = pool.LatchShared(page_id, context);
  const size_t level = GetLevel(latch.GetPage());
  if (level < 2 || level > max_level) return;
  children.reserve(GetCellCount(latch.GetPage()));
  for (size_t index = 0; index < GetCellCount(latch.GetPage()); ++index) {
    children.push_back(GetChild(latch.GetPage(), index));
  }
  latch.Release();

  for (size_t begin = 0; begin < children.size() && !should_stop(); begin += kNodesPerGroup) {
    const auto group = std::span(children).subspan(begin, std::min(kNodesPerGroup, children.size() - begin));
    const TimePoint end_time = GetTime() + GetLoadInterval() * group.size();
    for (const PageId child : group) {
      if (pool.FindFrame(child) != nullptr) continue;
      RecordProbe("engine.inner_node_warmed");
      ++load_count_;
      pool.PrefetchPage(child, context.loop);
    }
    for (const PageId child : group) LoadSubtree(child, level - 1, context);
    SleepUntil(end_time);
  }
}

}  // namespace hexad::engine
