#include "sql/executor/subquery_evaluator.h"

#include "absl/cleanup/cleanup.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using enum Subquery::Kind;

bool HasNull(std::span<const Slot> slots, const Execution& execution) {
  return std::ranges::any_of(slots, [&execution](Slot slot) { return IsNull(execution.slots[slot]); });
}

}  // namespace

SubqueryEvaluator::SubqueryEvaluator(const SubqueryPlan& plan, Execution& execution)
    : plan_(plan),
      subquery_(*plan.subquery),
      execution_(execution),
      result_slots_(ListSlots(subquery_.result)),
      root_(plan.root->CreateOperator(execution)),
      rows_(execution.memory),
      rows_with_nulls_(execution.memory),
      members_(execution.memory) {}

Value SubqueryEvaluator::Evaluate() {
  const bool is_quantified = subquery_.kind == kAny || subquery_.kind == kAll;
  if (watcher_.HaveChanged(*plan_.root, execution_) || plan_.is_volatile) {
    // BatchReader can defer an error, and the next evaluation must not use the incomplete result.
    absl::Cleanup discard_result = [this] { watcher_.Invalidate(); };
    root_->Open();
    if (is_quantified) {
      StoreRows();
    } else {
      value_ = ComputeValue();
    }
    if (const auto* text = std::get_if<std::string>(&value_); text != nullptr && text->capacity() > charged_bytes_) {
      execution_.memory.AddBytes(text->capacity() - charged_bytes_);
      charged_bytes_ = text->capacity();
    }
    std::move(discard_result).Cancel();
  }
  return is_quantified ? TestStoredRows() : value_;
}

Value SubqueryEvaluator::ComputeValue() {
  if (subquery_.kind == kExists) return ConvertBoolean(root_->ReadRow());
  const Slot slot = result_slots_[0];
  if (subquery_.kind == kArray) {
    std::string array;
    while (root_->ReadRow()) {
      AppendArrayElement(execution_.program.slot_types[slot], execution_.slots[slot], array);
      CheckValueSize(array.size());
    }
    return array;
  }
  if (!root_->ReadRow()) return {};
  Value value = execution_.slots[slot];
  if (!root_->ReadRow()) return value;
  throw Error(sql_state::kCardinalityViolation, "more than one row returned by a subquery used as an expression");
}

void SubqueryEvaluator::StoreRows() {
  rows_.Clear();
  rows_with_nulls_.Clear();
  members_.Clear();
  while (root_->ReadRow()) {
    if (subquery_.is_membership_test && !members_.AddKey(execution_.EncodeKey(result_slots_)).second) continue;
    (HasNull(result_slots_, execution_) ? rows_with_nulls_ : rows_).Append(execution_.EncodeSlots(result_slots_));
  }
}

Value SubqueryEvaluator::TestStoredRows() {
  const std::span subject = std::span(subquery_.operand_slots).first(result_slots_.size());
  const bool can_look_up = subquery_.is_membership_test && !HasNull(subject, execution_);
  if (can_look_up && members_.FindKey(execution_.EncodeKey(subject))) return ConvertBoolean(true);
  bool is_unknown = false;
  for (const ByteStringList* rows : {&rows_with_nulls_, &rows_}) {
    for (size_t index = 0; index < rows->GetSize(); ++index) {
      execution_.context.transaction.CheckForInterrupt();
      execution_.DecodeSlots(result_slots_, (*rows)[index]);
      const Value& result = execution_.Evaluate(*subquery_.test);
      // A membership test that gets here cannot be true.
      if (IsNull(result) ? subquery_.is_membership_test : IsTrue(result) == (subquery_.kind == kAny)) return result;
      is_unknown |= IsNull(result);
    }
    if (can_look_up) break;
  }
  return is_unknown ? Value() : ConvertBoolean(subquery_.kind == kAll);
}

}  // namespace hexad::sql
