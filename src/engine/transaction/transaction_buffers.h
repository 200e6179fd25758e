#pragma once

#include <cstdint>
#include <vector>

#include "engine/btree/tree_planner.h"
#include "engine/transaction/deferred_locks.h"
#include "engine/transaction/write_set.h"

namespace hexad::engine {

// The containers that a SessionTransaction borrows from its loop.
struct TransactionBuffers {
  WriteSet::Buffers write_set;
  DeferredLocks::Buffers deferred_locks;
  std::vector<uint32_t> locked_rows;
  std::vector<TreeWrite> tree_writes;
};

}  // namespace hexad::engine
