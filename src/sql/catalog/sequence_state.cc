#include "sql/catalog/sequence_state.h"

#include <ranges>

#include "sql/catalog/catalog.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {

const Sequence& GetSequence(ExecutionContext& context, Oid oid) {
  if (const Sequence* sequence = context.catalog.FindSequence(oid)) return *sequence;
  if (const std::optional<std::string> name = context.object_resolver.FormatObjectName(TypeId::kRegclass, oid)) {
    throw Error(sql_state::kWrongObjectType, "{} is not a sequence", *name);
  }
  throw Error(sql_state::kUndefinedTable, "sequence with OID {} does not exist", oid);
}

void CheckSequencePrivilege(ExecutionContext& context, Oid oid, Privileges privileges) {
  if (context.authorizer.IsRestricted()) context.authorizer.CheckPrivilege(GetSequence(context, oid), privileges);
}

engine::CounterState ReadSequenceState(ExecutionContext& context, Oid oid) {
  context.catalog.LockObject(oid, engine::TreeLockMode::kShared);
  return context.transaction.ReadCounter(GetSequence(context, oid).tree);
}

engine::CounterRules GetCounterRules(const Sequence& sequence) {
  return {sequence.increment, sequence.min_value, sequence.max_value, sequence.cycles};
}

void SkipValueInReplacedCounters(ExecutionContext& context, engine::TreeId tree, int64_t value) {
  for (const ReplacedCounter& counter : context.replaced_counters | std::views::reverse) {
    if (counter.replacement_tree != tree) continue;
    tree = counter.tree;
    const engine::CounterRules& rules = counter.rules;
    const engine::CounterState state = context.transaction.ReadCounter(tree);
    const __int128 distance = __int128{value} - state.value - (state.is_used ? rules.increment : 0);
    const bool can_return_value = value >= rules.min_value && value <= rules.max_value &&
                                  distance % rules.increment == 0 && distance / rules.increment >= 0;
    if (!can_return_value) continue;
    if (distance != 0) context.transaction.SetCounter(tree, {.value = value});
    context.transaction.AdvanceCounter(tree, rules);
  }
}

Table MakeSequenceView(std::string_view key, Oid oid) {
  const QualifiedName name = SplitRelationKey(key);
  return {.name = std::string(name.name),
          .columns = {{"last_value", {TypeId::kInt8}}, {"log_cnt", {TypeId::kInt8}}, {"is_called", {TypeId::kBoolean}}},
          .generate_rows =
              [oid](ExecutionContext& context, RowVisitor visit_row) {
                CheckSequencePrivilege(context, oid, privilege::kSelect);
                const engine::CounterState state = ReadSequenceState(context, oid);
                visit_row({state.value, int64_t{0}, int64_t{state.is_used}});
              },
          .oid = oid,
          .schema = std::string(name.schema),
          .key = std::string(key)};
}

}  // namespace hexad::sql
