#pragma once

#include <atomic>
#include <functional>

#include "engine/btree/batch_descender.h"
#include "engine/btree/tree_directory.h"
#include "engine/btree/tree_replacements.h"
#include "engine/counter.h"
#include "engine/locks/advisory_locks.h"
#include "engine/locks/row_locks.h"
#include "engine/locks/tree_locks.h"
#include "engine/memory_quota.h"
#include "engine/transaction/key_prefetcher.h"
#include "engine/transaction/lookahead_budget.h"
#include "engine/transaction/miss_history.h"
#include "engine/transaction/transaction_buffers.h"

namespace hexad::engine {

// The parts of one engine, each after those that it uses.
struct Components {
  Components(Environment& process_environment, volume::Volume& engine_volume, const EngineOptions& engine_options,
             std::function<void()> start_maintenance)
      : environment(process_environment),
        volume(engine_volume),
        options(engine_options),
        maintenance(std::move(start_maintenance)) {}

  Environment& environment;
  volume::Volume& volume;
  const EngineOptions options;
  std::atomic<Role> role = Role::kStarting;

  LoopRegistry loops;
  SnapshotManager snapshots{volume, loops};
  BufferPool pool{environment, volume, options, snapshots, loops};
  PageAllocator allocator{volume, options, pool};
  Committer committer{environment, volume, options, snapshots, pool, allocator};
  MaintenanceQueue maintenance;
  StampResetLog stamp_resets{snapshots, options.cache_bytes};
  PerLoop<BatchDescender> descenders;
  TreeWriter writer{loops, pool, descenders, committer, maintenance, stamp_resets};
  TreeDirectory directory{snapshots, writer};
  TreeReplacements replacements;
  CounterTable counters;

  WaitGraph wait_graph{options.deadlock_timeout};
  RowLocks row_locks{environment, wait_graph, options.cache_bytes};
  TreeLocks tree_locks{wait_graph};
  AdvisoryLocks advisory_locks{wait_graph};
  MemoryQuota write_set_quota{options.total_transaction_bytes, "total_transaction_memory"};
  MemoryQuota old_version_quota{options.cache_bytes / 4, "the memory for reading old page versions ahead"};
  SpareBuffers<KeyPrefetcher::Buffers> spare_key_buffers;
  SpareBuffers<TransactionBuffers> spare_transaction_buffers;
  MissHistory miss_history{pool};
  LookaheadBudget lookahead_budget{pool};
};

}  // namespace hexad::engine
