#pragma once

#include "engine/transaction.h"

namespace hexad::sql {

// The scope in which a statement locks a row, examines it, and releases the lock unless it needs the row.
class ProvisionalLockScope {
 public:
  explicit ProvisionalLockScope(engine::Transaction& transaction) : transaction_(transaction) {
    transaction_.SetLocksProvisional(true);
  }
  ProvisionalLockScope(const ProvisionalLockScope&) = delete;
  ProvisionalLockScope& operator=(const ProvisionalLockScope&) = delete;
  ~ProvisionalLockScope() { transaction_.SetLocksProvisional(false); }

 private:
  engine::Transaction& transaction_;
};

}  // namespace hexad::sql
