#pragma once

#include <atomic>
#include <span>

#include "engine/transaction/components.h"
#include "runtime/mapped_array.h"

namespace hexad::engine {

// Loads into the likely successor's cache what it will need as the writer, at a limited rate: every inner node, and
// each page that the redo changes twice within a few seconds. See journal/decisions/warm_failover.md.
//
// SetEnabled is thread-safe. ObserveRedo belongs to the loop that delivers the redo, and the inner nodes are loaded on
// `background_loop`.
class CacheWarmer {
 public:
  CacheWarmer(Components& engine, EventLoop& background_loop);

  // Does not suspend. It has no effect after a promotion.
  void SetEnabled(bool is_enabled);
  // Call after `records` have been applied. Does not suspend.
  void ObserveRedo(std::span<const RedoRecord> records, LoopIndex loop);

  [[nodiscard]] uint64_t GetLoadCount() const { return load_count_; }

 private:
  struct Change {
    uint32_t page_tag;
    uint32_t time_ms;
  };

  [[nodiscard]] bool IsActive() const { return is_enabled_ && !engine_.snapshots.IsWriter(); }
  [[nodiscard]] Duration GetLoadInterval() const;
  // Returns true if the page has also changed a short time ago.
  bool RecordChange(PageId page_id, TimePoint now);
  void RunInnerNodeLoading();
  // `max_level` bounds the descent, because a child's page may have been freed and reused since its parent was read.
  void LoadSubtree(PageId page_id, size_t max_level, const CallContext& context);

  Components& engine_;
  EventLoop& background_loop_;
  std::atomic<bool> is_enabled_ = false;
  std::atomic<bool> has_started_ = false;
  std::atomic<uint64_t> load_count_ = 0;
  // Indexed by a hash of the page. It has an entry for each frame, as a page that recurs less often would not stay.
  MappedArray<Change> changes_;
  TimePoint next_load_time_;
};

}  // namespace hexad::engine
