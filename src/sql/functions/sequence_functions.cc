// nextval and the other functions on sequences.
#include "sql/catalog/object_resolver.h"
#include "sql/catalog/sequence_state.h"
#include "sql/functions/registry.h"
#include "sql/parser/identifier.h"
#include "sql/privileges/authorizer.h"

namespace hexad::sql {
namespace {

// The lock keeps ALTER SEQUENCE from replacing the counter until this transaction ends.
const Sequence& LockForChange(ExecutionContext& context, Oid oid, std::string_view function_name) {
  if (context.settings.GetTransactionModes().is_read_only) {
    throw Error(sql_state::kReadOnlySqlTransaction, "cannot execute {}() in a read-only transaction", function_name);
  }
  context.transaction.CheckWriteAvailability();
  context.catalog.LockObject(oid, engine::TreeLockMode::kShared);
  return GetSequence(context, oid);
}

Oid GetOid(const Arguments& arguments) { return static_cast<Oid>(arguments.GetInteger(0)); }

Value DrawNextValue(const Arguments& arguments) {
  ExecutionContext& context = arguments.context;
  const Oid oid = GetOid(arguments);
  if (!arguments.call.is_identity_default) CheckSequencePrivilege(context, oid, privilege::kUsage | privilege::kUpdate);
  const Sequence& sequence = LockForChange(context, oid, "nextval");
  const std::optional<int64_t> value = context.sequence_draws.DrawValue(
      sequence.tree, [&] { return context.transaction.AdvanceCounter(sequence.tree, GetCounterRules(sequence)); });
  if (!value) {
    const bool is_ascending = sequence.increment > 0;
    throw Error(sql_state::kSequenceGeneratorLimitExceeded, R"(nextval: reached {} value of sequence "{}" ({}))",
                is_ascending ? "maximum" : "minimum", sequence.name,
                is_ascending ? sequence.max_value : sequence.min_value);
  }
  if (!context.replaced_counters.empty()) SkipValueInReplacedCounters(context, sequence.tree, *value);
  context.last_sequence = oid;
  return context.sequence_values[oid] = *value;
}

Value SetCurrentValue(const Arguments& arguments) {
  ExecutionContext& context = arguments.context;
  CheckSequencePrivilege(context, GetOid(arguments), privilege::kUpdate);
  const Sequence& sequence = LockForChange(context, GetOid(arguments), "setval");
  const engine::CounterState state{arguments.GetInteger(1), arguments.GetCount() == 2 || IsTrue(arguments[2])};
  if (state.value < sequence.min_value || state.value > sequence.max_value) {
    throw Error(sql_state::kNumericValueOutOfRange, R"(setval: value {} is out of bounds for sequence "{}" ({}..{}))",
                state.value, sequence.name, sequence.min_value, sequence.max_value);
  }
  context.transaction.SetCounter(sequence.tree, state);
  if (state.is_used) context.sequence_values[sequence.oid] = state.value;
  return state.value;
}

Value GetSessionValue(ExecutionContext& context, Oid oid) {
  CheckSequencePrivilege(context, oid, privilege::kUsage | privilege::kSelect);
  // The reply that first had the value may have been discarded, so this one also waits for its reservation.
  ReadSequenceState(context, oid);
  if (const auto entry = context.sequence_values.find(oid); entry != context.sequence_values.end())
    return entry->second;
  throw Error(sql_state::kObjectNotInPrerequisiteState,
              R"(currval of sequence "{}" is not yet defined in this session)", GetSequence(context, oid).name);
}

Value GetCurrentValue(const Arguments& arguments) { return GetSessionValue(arguments.context, GetOid(arguments)); }

Value GetLastValue(const Arguments& arguments) {
  ExecutionContext& context = arguments.context;
  if (context.catalog.FindSequence(context.last_sequence) != nullptr)
    return GetSessionValue(context, context.last_sequence);
  throw Error(sql_state::kObjectNotInPrerequisiteState, "lastval is not yet defined in this session");
}

Value GetLastSharedValue(const Arguments& arguments) {
  CheckSequencePrivilege(arguments.context, GetOid(arguments), privilege::kUsage | privilege::kSelect);
  const engine::CounterState state = ReadSequenceState(arguments.context, GetOid(arguments));
  return state.is_used ? Value(state.value) : Value();
}

Value FindSerialSequence(const Arguments& arguments) {
  ExecutionContext& context = arguments.context;
  // For its errors.
  context.object_resolver.ParseObjectName(TypeId::kRegclass, arguments.GetText(0));
  const std::vector<std::string> parts = ParseDottedName(arguments.GetText(0));
  const std::shared_ptr<const Catalog> part =
      context.catalog.ResolveRelation(GetQualifiedName(std::vector<std::string_view>(parts.begin(), parts.end())));
  const Table* table = part->FindTable(part->key);
  if (table == nullptr) return {};
  const Column& column = table->columns[table->GetColumnIndex(arguments.GetText(1))];
  if (column.owned_sequences.empty()) return {};
  const Sequence& sequence = GetSequence(context, column.owned_sequences.front());
  return fmt::format("{}.{}", QuoteIdentifier(sequence.schema), QuoteIdentifier(sequence.name));
}

}  // namespace

void AddSequenceFunctions(FunctionList& list) {
  using enum TypeId;
  using enum Volatility;
  list.push_back({"nextval", {kRegclass}, kInt8, DrawNextValue, kVolatile});
  list.push_back({"currval", {kRegclass}, kInt8, GetCurrentValue, kVolatile});
  list.push_back({"lastval", {}, kInt8, GetLastValue, kVolatile});
  list.push_back({"setval", {kRegclass, kInt8}, kInt8, SetCurrentValue, kVolatile});
  list.push_back({"setval", {kRegclass, kInt8, kBoolean}, kInt8, SetCurrentValue, kVolatile});
  list.push_back({"pg_sequence_last_value", {kRegclass}, kInt8, GetLastSharedValue, kVolatile});
  // Volatile because it reads the catalog, which may suspend.
  list.push_back({"pg_get_serial_sequence", {kText, kText}, kText, FindSerialSequence, kVolatile});
}

}  // namespace hexad::sql
