#include "simulation/simulated_key_value_store.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>

#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::simulation {

using metadata::KeyValueResult;
using metadata::KeyValueTransaction;

metadata::KeyValueStore& SimulatedKeyValueStore::GetClient(const Host& host) { return FindClient(host); }

void SimulatedKeyValueStore::BlockHost(const Host& host) { ++FindClient(host).block_count; }

void SimulatedKeyValueStore::UnblockHost(const Host& host) { --FindClient(host).block_count; }

void SimulatedKeyValueStore::RestoreSnapshot(const Snapshot& snapshot) {
  entries_ = snapshot.entries;
  revision_ = snapshot.revision;
  ++restore_count_;
}

absl::StatusOr<KeyValueResult> SimulatedKeyValueStore::Client::Execute(const KeyValueTransaction& transaction,
                                                                       TimePoint deadline) {
  HEXAD_RETURN_IF_ERROR(store_.ValidateTransaction(transaction));
  if (this == &store_.direct_client_) {
    return store_.ApplyTransaction(transaction);
  }
  if (admitted_count == 0) return absl::PermissionDeniedError("the certificate has been revoked");
  --admitted_count;
  Random& random = store_.scheduler_.GetRandom();
  const KeyValueStoreOptions& options = store_.options_;
  const auto is_reachable = [&] { return options.is_available && block_count == 0; };
  const auto fail_after = [&](Duration delay) {
    SleepUntil(std::min(deadline, GetTime() + delay));
    return GetTime() >= deadline ? absl::DeadlineExceededError("etcd request timed out")
                                 : absl::UnavailableError("etcd is unavailable");
  };
  const auto fail = [&] { return fail_after(random.DrawChoice<Duration>({5ms, 5s})); };

  if (!is_reachable()) {
    return fail();
  }
  const Duration request_delay = options.latency.DrawLatency(random);
  const Duration round_trip = request_delay + options.latency.DrawLatency(random);
  const bool is_late = random.DrawBoolean(options.late_request_probability);
  // Applied by the scheduler, so that a request outlives a caller that is paused or killed.
  const auto result = std::make_shared<std::optional<KeyValueResult>>();
  store_.scheduler_.ScheduleAfter(
      is_late ? random.DrawDuration(request_delay, request_delay + options.max_late_delay) : request_delay,
      [&store = store_, transaction, result, restore_count = store_.restore_count_] {
        if (store.restore_count_ == restore_count) {
          *result = store.ApplyTransaction(transaction);
        }
      });
  if (is_late || GetTime() + round_trip > deadline) {
    return fail_after(round_trip);
  }
  Sleep(round_trip);
  if (!*result || !is_reachable() || random.DrawBoolean(options.lost_reply_probability)) {
    return fail();
  }
  return std::move(**result);
}

absl::Status SimulatedKeyValueStore::ValidateTransaction(const KeyValueTransaction& transaction) const {
  if (std::max(transaction.comparisons.size(), transaction.writes.size() + transaction.reads.size()) >
      options_.max_operation_count) {
    return absl::InvalidArgumentError("etcdserver: too many operations in txn request");
  }
  std::set<std::string_view> keys;
  for (const KeyValueTransaction::Write& write : transaction.writes) {
    if (!keys.insert(write.key).second) {
      return absl::InvalidArgumentError("etcdserver: duplicate key given in txn request");
    }
  }
  return absl::OkStatus();
}

KeyValueResult SimulatedKeyValueStore::ApplyTransaction(const KeyValueTransaction& transaction) {
  KeyValueResult result;
  result.comparisons_held = std::ranges::all_of(transaction.comparisons, [&](const auto& comparison) {
    const auto entry = entries_.find(comparison.key);
    return comparison.modified_revision == (entry != entries_.end() ? entry->second.modified_revision : 0);
  });
  bool has_changed = false;
  if (result.comparisons_held) {
    for (const KeyValueTransaction::Write& write : transaction.writes) {
      if (write.is_deletion) {
        has_changed |= entries_.erase(write.key) > 0;
      } else {
        entries_[write.key] = {write.key, write.value, revision_ + 1};
        has_changed = true;
      }
    }
  }
  revision_ += has_changed ? 1 : 0;
  result.revision = revision_;
  for (const KeyValueTransaction::Read& read : transaction.reads) {
    std::vector<metadata::KeyValue>& values = result.reads.emplace_back();
    for (auto entry = entries_.lower_bound(read.key);
         entry != entries_.end() && (read.is_prefix ? entry->first.starts_with(read.key) : entry->first == read.key);
         ++entry) {
      if (entry->second.modified_revision >= read.min_modified_revision) {
        values.push_back(entry->second);
      }
    }
  }
  if (has_changed && write_observer_) {
    write_observer_(transaction);
  }
  return result;
}

}  // namespace hexad::simulation
