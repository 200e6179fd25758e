// The kinds of plan nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/access/table_scanner.h"
#include "sql/executor/node.h"

namespace hexad::sql {

// In source_nodes.cc.

struct ScanSpecification {
  const Table* table = nullptr;
  std::string alias;
  SlotRange slots;
  std::optional<RowLock> lock;
  // In these two, kColumn is a column of the table.
  std::optional<Expression> filter;
  std::vector<SortKey> order;
  // Holds about how many rows will be read, or NULL for all.
  std::optional<Slot> row_limit_slot;
};
NodePointer MakeScan(ScanSpecification specification);
// `values` has `row_count` rows, with one expression for each slot.
NodePointer MakeValues(SlotRange slots, std::vector<Expression> values, size_t row_count);
inline NodePointer MakeSingleRow() { return MakeValues({}, {}, 1); }
// A function that has no more rows gives NULLs, until none has.
NodePointer MakeSetFunctions(std::vector<SetFunction> functions, std::optional<Slot> ordinality_slot);

// In row_nodes.cc.

// Returns `child` if there is no condition.
NodePointer MakeFilter(NodePointer child, std::optional<Expression> condition);
struct SlotAssignment {
  Slot slot = 0;
  Expression value;
};
NodePointer MakeCompute(NodePointer child, std::vector<SlotAssignment> assignments);
struct LimitSpecification {
  std::optional<Expression> offset;
  std::optional<Expression> limit;
  // Before the child is opened, receives the sum of the two, or NULL.
  Slot bound_slot = 0;
  // The rows that equal the last one in these slots are included.
  std::vector<Slot> tie_slots;
};
NodePointer MakeLimit(NodePointer child, LimitSpecification specification);

// In sort_nodes.cc.

struct SortSpecification {
  std::vector<SortKey> keys;
  // Holds how many rows will be read at most, or NULL.
  std::optional<Slot> bound_slot;
  bool is_stable = false;
  // The child gives the same set of rows whenever it is opened, so rows beyond the work memory can wait for a later
  // pass.
  bool is_input_repeatable = false;
  // Set if workers may sort parts of a repeatable input. The sort then has no bound, and is not stable.
  CopyPlanner plan_copy;
};
NodePointer MakeSort(NodePointer child, SortSpecification specification);
// Keeps the first row for each value of `key_slots`. If `is_sorted`, equal rows are adjacent.
NodePointer MakeDistinct(NodePointer child, std::vector<Slot> key_slots, bool is_sorted);

// In aggregate_node.cc. Each group has the other slots of its first row. Without `key_slots` there is always one.
// `plan_copy` is null unless workers may aggregate parts of the rows.
NodePointer MakeAggregate(NodePointer child, std::vector<Slot> key_slots, std::vector<Aggregate> aggregates,
                          SlotRange result, bool is_input_repeatable, CopyPlanner plan_copy);
// In window_node.cc. The calls have the same keys, and the rows are sorted by those.
NodePointer MakeWindow(NodePointer child, std::vector<WindowCall> calls);

// In join_nodes.cc.

// Opens `inner` for each row of `outer`, and keeps the order of `outer`. If `is_batched`, it may read ahead in `outer`
// to load the pages of many lookups at once.
NodePointer MakeJoin(NodePointer outer, NodePointer inner, JoinKind kind, bool is_batched);
struct JoinKeys {
  // Pairs that must be equal. The first of each is evaluated on the stored rows.
  std::vector<Expression> build;
  std::vector<Expression> probe;
  // What else a stored row must satisfy.
  std::optional<Expression> condition;
};
// Keeps the rows of `stored` in a hash table, and at each Open gives those that match. `direct` may be null. Otherwise
// it gives the same rows without the table, and serves until building the table has paid off. If `is_optional`, it also
// serves if the table is too large.
NodePointer MakeHashLookup(NodePointer stored, JoinKeys keys, NodePointer direct, bool is_optional);
NodePointer MakeFullJoin(NodePointer outer, NodePointer stored, JoinKeys keys);

// In set_nodes.cc. Both children set `slots`.

NodePointer MakeAppend(NodePointer first, NodePointer second);
NodePointer MakeSetOperation(NodePointer first, NodePointer second, SlotRange slots, SetOperation operation,
                             bool keeps_duplicates);
NodePointer MakeRecursiveUnion(NodePointer initial, NodePointer recursive, SlotRange slots, bool keeps_duplicates,
                               size_t cte, Slot iteration_slot);
// Provides `ctes` to `child`. Those in `eager_ctes` are run to their end first.
NodePointer MakeWith(NodePointer child, std::vector<size_t> ctes, std::vector<size_t> eager_ctes,
                     const Program& program);
NodePointer MakeCteScan(const Source& source, Slot version_slot);

// In write_nodes.cc.

struct LockedTable {
  const Table* table = nullptr;
  SlotRange slots;
  RowLock lock;
};
// What is evaluated again, in the order of the members, if a locked row has changed since the snapshot.
struct Recheck {
  // It fails if this slot is NULL, or if an input or the condition fails.
  std::optional<Slot> presence_slot;
  std::vector<Recheck> inputs;
  std::optional<Expression> condition;
  // Of a LATERAL source.
  std::vector<SlotAssignment> outputs;
  // For a LEFT JOIN, the slots that become NULL instead of a failure. Any other failure drops the row.
  std::optional<SlotSet> nullable_slots;
};
// Locks each row, and replaces its columns by their latest values.
NodePointer MakeLock(NodePointer child, std::vector<LockedTable> tables, Recheck recheck);
NodePointer MakeWrite(NodePointer child, Write write);

}  // namespace hexad::sql
