// The counters behind sequences. The writer hands out values from memory, and logs only the end of each block of them.
// See journal/decisions/sequences.md.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "engine/btree/tree_writer.h"
#include "engine/cache/interruptible_wait.h"

namespace hexad::engine {

// The only key of a counter's tree.
inline constexpr std::string_view kCounterKey = "c";

// Throws XX001 if `value` is malformed.
CounterState DecodeCounterState(std::string_view value);

// Thread-safe. The methods with a CallContext may suspend and throw Error. Each raises `observed_lsn` to the commit
// that must be durable before its result is revealed.
class Counter {
 public:
  Counter(TreeWriter& writer, TreeId tree, PageId root, CounterState stored_state)
      : writer_(writer), tree_(tree), root_(root), state_(stored_state) {}

  std::optional<int64_t> Advance(const CallContext& context, const CounterRules& rules, Lsn& observed_lsn);
  void SetState(const CallContext& context, CounterState state, Lsn& observed_lsn);
  CounterState GetState(Lsn& observed_lsn);

 private:
  void ReserveBlock(const CallContext& context, const CounterRules& rules);
  void LockWriteMutex(const CallContext& context);
  Lsn StoreState(const CallContext& context, CounterState state);

  TreeWriter& writer_;
  const TreeId tree_;
  const PageId root_;

  // Held for each write of the tree, and for these two fields.
  InterruptibleMutex write_mutex_;
  int64_t block_size_ = 0;
  TimePoint reservation_time_;

  alignas(kCacheLineBytes) std::mutex mutex_;
  CounterState state_;
  // How many more values the stored state covers.
  int64_t reserved_count_ = 0;
  // That count holds only for these.
  CounterRules reserved_rules_;
  Lsn stored_lsn_;
};

// The counters that this writer has used. Thread-safe.
class CounterTable {
 public:
  std::shared_ptr<Counter> FindCounter(TreeId tree);
  // Returns the tree's counter, which is `counter` unless another has been added meanwhile.
  std::shared_ptr<Counter> AddCounter(TreeId tree, const std::shared_ptr<Counter>& counter);
  void RemoveCounter(TreeId tree);

 private:
  std::mutex mutex_;
  absl::flat_hash_map<TreeId, std::shared_ptr<Counter>> counters_;
};

}  // namespace hexad::engine
