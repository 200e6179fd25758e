// Reads the state of a sequence.
#pragma once

#include "sql/catalog/catalog_entry.h"

namespace hexad::sql {

// Valid until the session's next use of its catalog. Throws 42809 for another relation, and 42P01 for none.
const Sequence& GetSequence(ExecutionContext& context, Oid oid);
engine::CounterState ReadSequenceState(ExecutionContext& context, Oid oid);
engine::CounterRules GetCounterRules(const Sequence& sequence);
// `value` has been drawn from the counter `tree`. Moves the counters that a rollback would restore past it.
void SkipValueInReplacedCounters(ExecutionContext& context, engine::TreeId tree, int64_t value);

// A view of one row, with the columns last_value, log_cnt and is_called. `key` is that of the sequence's name.
Table MakeSequenceView(std::string_view key, Oid oid);

// Throws 42501 unless the role has any of `privileges`.
void CheckSequencePrivilege(ExecutionContext& context, Oid oid, Privileges privileges);

}  // namespace hexad::sql
