#pragma once

#include <memory>
#include <vector>

#include "sql/executor/execution.h"

namespace hexad::sql {

// Runs one subquery of an expression, and runs it again only if the values that it reads have changed.
class SubqueryEvaluator {
 public:
  SubqueryEvaluator(const SubqueryPlan& plan, Execution& execution);

  // The operand slots are set.
  Value Evaluate();

 private:
  Value ComputeValue();
  void StoreRows();
  Value TestStoredRows();

  const SubqueryPlan& plan_;
  const Subquery& subquery_;
  Execution& execution_;
  const std::vector<Slot> result_slots_;
  const std::unique_ptr<Operator> root_;
  FreeSlotWatcher watcher_;
  Value value_;
  size_t charged_bytes_ = 0;
  // For ANY and ALL. A membership test also has the keys of all rows in `members_`.
  ByteStringList rows_;
  ByteStringList rows_with_nulls_;
  KeyTable members_;
};

}  // namespace hexad::sql
