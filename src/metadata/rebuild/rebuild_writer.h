#pragma once

#include <optional>

#include "metadata/key_value_store.h"
#include "metadata/rebuild/rebuild_plan.h"

namespace hexad::metadata {

// One attempt to fill an etcd that has no volume. Its last transaction creates the volume and the nodes' records,
// without which no process acts on the earlier ones. A later attempt aborts it, and replaces what it has written.
// Every method suspends.
class RebuildWriter {
 public:
  // `timeout` bounds each transaction.
  RebuildWriter(KeyValueStore& store, Duration timeout) : store_(store), timeout_(timeout) {}

  // Call it first. AlreadyExists if etcd has a volume.
  absl::Status BeginAttempt();
  // `term_id` is random.
  absl::Status WritePlan(const RebuildPlan& plan, uint64_t term_id);

 private:
  using Writes = std::vector<KeyValueTransaction::Write>;

  absl::Status ApplyWrites(Writes writes);

  KeyValueStore& store_;
  const Duration timeout_;
  // Of this attempt's last transaction.
  Revision revision_ = 0;
};

// True if a rebuild has begun in this etcd. Suspends.
absl::StatusOr<bool> HasRebuildBegun(KeyValueStore& store, TimePoint deadline);

// Empty while etcd has no volume. Afterwards it never changes. Suspends.
absl::StatusOr<std::optional<Generation>> ReadGeneration(KeyValueStore& store, TimePoint deadline);

}  // namespace hexad::metadata
