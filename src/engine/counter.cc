#include "engine/counter.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <tuple>

#include "absl/cleanup/cleanup.h"
#include "engine/error.h"
#include "runtime/fiber.h"

namespace hexad::engine {
namespace {

// A block that is used up within kShortBlockDuration doubles the next. So a failover skips at most about 32 values, or
// those of two such periods.
constexpr int64_t kMinBlockSize = 32;
constexpr int64_t kMaxBlockSize = 65'536;
constexpr Duration kShortBlockDuration = 100ms;

// The value, little-endian, then whether it is used.
constexpr size_t kStateBytes = sizeof(int64_t) + 1;

std::optional<int64_t> FindNextValue(CounterState state, const CounterRules& rules) {
  const __int128 next = __int128{state.value} + (state.is_used ? rules.increment : 0);
  if (next >= rules.min_value && next <= rules.max_value) return static_cast<int64_t>(next);
  // Under other rules, the counter may also have moved before the first value.
  const bool is_exhausted = rules.increment > 0 ? next > rules.max_value : next < rules.min_value;
  if (is_exhausted && !rules.cycles) return std::nullopt;
  return rules.increment > 0 ? rules.min_value : rules.max_value;
}

}  // namespace

CounterState DecodeCounterState(std::string_view value) {
  if (value.size() != kStateBytes)
    throw Error(sql_state::kDataCorrupted, "a stored counter has {} bytes, not {}", value.size(), kStateBytes);
  return {boost::endian::load_little_s64(reinterpret_cast<const unsigned char*>(value.data())), value.back() != 0};
}

std::optional<int64_t> Counter::Advance(const CallContext& context, const CounterRules& rules, Lsn& observed_lsn) {
  for (;; ReserveBlock(context, rules)) {
    const std::scoped_lock lock(mutex_);
    observed_lsn = std::max(observed_lsn, stored_lsn_);
    const std::optional<int64_t> value = FindNextValue(state_, rules);
    if (!value) return value;
    if (std::tie(rules.increment, rules.min_value, rules.max_value) !=
        std::tie(reserved_rules_.increment, reserved_rules_.min_value, reserved_rules_.max_value)) [[unlikely]] {
      reserved_count_ = 0;
    }
    if (reserved_count_ == 0) continue;
    --reserved_count_;
    state_ = {*value, true};
    return value;
  }
}

// While no value is reserved and `write_mutex_` is held, the state does not change.
void Counter::ReserveBlock(const CallContext& context, const CounterRules& rules) {
  LockWriteMutex(context);
  const absl::Cleanup unlock = [this] { write_mutex_.Unlock(); };
  std::unique_lock lock(mutex_);
  const std::optional<int64_t> first_value = FindNextValue(state_, rules);
  if (reserved_count_ > 0 || !first_value) return;
  lock.unlock();

  const TimePoint now = GetTime();
  const bool was_short = now - std::exchange(reservation_time_, now) < kShortBlockDuration;
  block_size_ = std::clamp(was_short ? 2 * block_size_ : 0, kMinBlockSize, kMaxBlockSize);
  const __int128 bound = rules.increment > 0 ? rules.max_value : rules.min_value;
  const __int128 step_count = std::clamp<__int128>((bound - *first_value) / rules.increment, 0, block_size_ - 1);
  const Lsn lsn = StoreState(context, {static_cast<int64_t>(*first_value + step_count * rules.increment), true});

  lock.lock();
  reserved_count_ = static_cast<int64_t>(step_count) + 1;
  reserved_rules_ = rules;
  stored_lsn_ = lsn;
}

void Counter::SetState(const CallContext& context, CounterState state, Lsn& observed_lsn) {
  LockWriteMutex(context);
  const absl::Cleanup unlock = [this] { write_mutex_.Unlock(); };
  std::unique_lock lock(mutex_);
  reserved_count_ = 0;
  lock.unlock();
  const Lsn lsn = StoreState(context, state);
  lock.lock();
  state_ = state;
  stored_lsn_ = lsn;
  observed_lsn = std::max(observed_lsn, lsn);
}

CounterState Counter::GetState(Lsn& observed_lsn) {
  const std::scoped_lock lock(mutex_);
  observed_lsn = std::max(observed_lsn, stored_lsn_);
  return state_;
}

void Counter::LockWriteMutex(const CallContext& context) {
  while (!write_mutex_.TryLock(context, context.deadline)) ThrowIfCancelled(context);
}

Lsn Counter::StoreState(const CallContext& context, CounterState state) {
  std::array<unsigned char, kStateBytes> bytes{};
  boost::endian::store_little_s64(bytes.data(), state.value);
  bytes.back() = state.is_used ? 1 : 0;
  TreeWrite write{.tree = tree_,
                  .root = root_,
                  .key = kCounterKey,
                  .value = {reinterpret_cast<const char*>(bytes.data()), bytes.size()}};
  return writer_.CommitWrites(context, {&write, 1}, [](AtomicWrite&) {});
}

std::shared_ptr<Counter> CounterTable::FindCounter(TreeId tree) {
  const std::scoped_lock lock(mutex_);
  const auto entry = counters_.find(tree);
  return entry == counters_.end() ? nullptr : entry->second;
}

std::shared_ptr<Counter> CounterTable::AddCounter(TreeId tree, const std::shared_ptr<Counter>& counter) {
  const std::scoped_lock lock(mutex_);
  return counters_.try_emplace(tree, counter).first->second;
}

void CounterTable::RemoveCounter(TreeId tree) {
  const std::scoped_lock lock(mutex_);
  counters_.erase(tree);
}

}  // namespace hexad::engine
