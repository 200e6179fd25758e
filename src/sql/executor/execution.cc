#include "sql/executor/execution.h"

#include "sql/executor/subquery_evaluator.h"
#include "sql/limits.h"
#include "sql/row_codec.h"

namespace hexad::sql {

bool FreeSlotWatcher::HaveChanged(const Node& node, Execution& execution) {
  if (is_valid_ && node.free_slots.IsEmpty()) return false;
  const std::string_view values = execution.EncodeSlots(node.free_slots.GetSlots());
  const int64_t operand_version = execution.GetOperandVersion(node.free_slots.GetSlots());
  const bool has_same_version = std::exchange(operand_version_, operand_version) == operand_version;
  if (std::exchange(is_valid_, true) && has_same_version && values == values_) return false;
  if (values.size() > charged_bytes_) {
    execution.memory.AddBytes(values.size() - charged_bytes_);
    charged_bytes_ = values.size();
  }
  values_ = values;
  return true;
}

Execution::Activation::Activation(Execution& execution) : execution_(execution) {
  ExecutionContext& context = execution.context;
  context.query = &execution;
  context.portal_catalog = execution.listed_catalog_;
  execution.stack_guard = StackGuard();
}

Execution::Activation::~Activation() {
  execution_.listed_catalog_ = std::move(execution_.context.portal_catalog);
  execution_.context.query = nullptr;
}

Execution::Execution(const Program& program)
    : program(program),
      context(*program.context),
      memory(context),
      listed_catalog_(context.portal_catalog),
      ctes_(program.ctes.size()),
      subqueries_(program.subqueries.size()) {
  slots.resize(program.slot_types.size());
}

Execution::~Execution() = default;

Value Execution::EvaluateSubquery(const Expression& expression, std::span<const Value> row) {
  // A speculation must not suspend. Its caller ignores the error.
  if (context.is_speculating) throw Error(sql_state::kInternalError, "a subquery cannot be evaluated speculatively");
  stack_guard.CheckDepth();
  const SubqueryPlan& plan = program.subqueries[expression.detail];
  for (size_t index = 0; index < expression.operands.size(); ++index) {
    SetSlot(plan.subquery->operand_slots[index], EvaluateExpression(expression.operands[index], row, context));
  }
  if (plan.is_volatile) {
    operand_versions_.resize(slots.size());
    for (const Slot slot : plan.subquery->operand_slots) operand_versions_[slot] = GenerateVersion();
  }
  std::unique_ptr<SubqueryEvaluator>& evaluator = subqueries_[expression.detail];
  if (evaluator == nullptr) evaluator = std::make_unique<SubqueryEvaluator>(plan, *this);
  return evaluator->Evaluate();
}

void Execution::CopyToSlot(Slot slot, const Value& value) {
  slots[slot] = value;
  ChargeSlot(slot);
}

// A query can copy one large value into thousands of slots.
void Execution::ChargeSlot(Slot slot) {
  const auto* const text = std::get_if<std::string>(&slots[slot]);
  if (text == nullptr || text->capacity() <= kLiteralBytesPerNode) return;
  slot_bytes_.resize(slots.size());
  if (text->capacity() <= slot_bytes_[slot]) return;
  memory.AddBytes(text->capacity() - slot_bytes_[slot]);
  slot_bytes_[slot] = text->capacity();
}

void Execution::SetNulls(std::span<const Slot> slot_list) {
  for (const Slot slot : slot_list) slots[slot] = Value();
}

std::string_view Execution::EncodeSlots(std::span<const Slot> slot_list) {
  encoded_bytes_.clear();
  for (const Slot slot : slot_list) AppendRowColumn(program.slot_types[slot], slots[slot], encoded_bytes_);
  return encoded_bytes_;
}

std::string_view Execution::EncodeKey(std::span<const Slot> slot_list) {
  key_.bytes.clear();
  for (const Slot slot : slot_list) key_.AppendColumn(program.slot_types[slot], slots[slot]);
  return key_.bytes;
}

void Execution::DecodeSlots(std::span<const Slot> slot_list, std::string_view bytes) {
  const bool may_have_large_value = bytes.size() > kLiteralBytesPerNode;
  for (const Slot slot : slot_list) {
    ReadRowColumn(program.slot_types[slot], bytes, slots[slot]);
    if (may_have_large_value) ChargeSlot(slot);
  }
}

int64_t Execution::GetOperandVersion(std::span<const Slot> slot_list) const {
  if (operand_versions_.empty()) return 0;
  int64_t version = 0;
  for (const Slot slot : slot_list) version = std::max(version, operand_versions_[slot]);
  return version;
}

CteState& Execution::GetCte(size_t index) {
  if (ctes_[index] == nullptr) ctes_[index] = std::make_unique<CteState>(memory);
  return *ctes_[index];
}

size_t Execution::GetBufferBytes() const {
  size_t byte_count = memory.GetUnchargedBytes() + encoded_bytes_.capacity() + key_.GetUnchargedBytes() +
                      slots.size() * kLiteralBytesPerNode;
  for (const std::function<size_t()>& get_bytes : buffer_gauges) byte_count += get_bytes();
  return byte_count;
}

}  // namespace hexad::sql
