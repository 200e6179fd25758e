// The nodes that handle one row at a time, and keep none.
#include <limits>

#include "sql/executor/execution.h"
#include "sql/executor/nodes.h"
#include "sql/statements/select_query.h"

namespace hexad::sql {
namespace {

// Opening it opens its child with the same free slots.
class PassThroughOperator : public UnaryOperator {
 public:
  using UnaryOperator::UnaryOperator;

  [[nodiscard]] bool LooksUpKeys() const override { return GetChild().LooksUpKeys(); }
  void RequestReads() override { GetChild().RequestReads(); }
};

struct FilterNode : Node {
  FilterNode(NodePointer child, Expression condition) : Node({}, std::move(child)), condition(std::move(condition)) {}

  SlotSet PrepareSelf(Program& program) override { return program.ListUsedSlots(condition); }
  [[nodiscard]] std::string Describe() const override { return "Filter"; }

  Expression condition;
};

class FilterOperator final : public PassThroughOperator {
 public:
  FilterOperator(const FilterNode& node, Execution& execution) : PassThroughOperator(node, execution), node_(node) {}

  TableScanner* FindFirstScanner() override { return GetChild().FindFirstScanner(); }

  bool ReadRow() override {
    while (GetChild().ReadRow()) {
      if (GetExecution().Satisfies(node_.condition)) return true;
    }
    return false;
  }

 private:
  const FilterNode& node_;
};

SlotSet ListAssignedSlots(std::span<const SlotAssignment> assignments) {
  std::vector<Slot> slots;
  std::ranges::transform(assignments, std::back_inserter(slots), &SlotAssignment::slot);
  return SlotSet(std::move(slots));
}

struct ComputeNode : Node {
  ComputeNode(NodePointer child, std::vector<SlotAssignment> list)
      : Node(ListAssignedSlots(list), std::move(child)), assignments(std::move(list)) {}

  SlotSet PrepareSelf(Program& program) override {
    std::erase_if(assignments, [this](const SlotAssignment& assignment) {
      return !output_slots.Contains(assignment.slot) && !HasSideEffects(assignment.value);
    });
    SlotSet slots;
    for (const SlotAssignment& assignment : assignments) slots |= program.ListUsedSlots(assignment.value);
    return slots;
  }
  [[nodiscard]] std::string Describe() const override { return {}; }

  std::vector<SlotAssignment> assignments;
};

class ComputeOperator final : public PassThroughOperator {
 public:
  ComputeOperator(const ComputeNode& node, Execution& execution) : PassThroughOperator(node, execution), node_(node) {}

  TableScanner* FindFirstScanner() override { return GetChild().FindFirstScanner(); }

  bool ReadRow() override {
    if (!GetChild().ReadRow()) return false;
    Execution& execution = GetExecution();
    for (const auto& [slot, value] : node_.assignments) execution.SetSlot(slot, execution.Evaluate(value));
    return true;
  }

 private:
  const ComputeNode& node_;
};

struct LimitNode : Node {
  LimitNode(NodePointer child, LimitSpecification limit)
      : Node(SlotSet(std::vector{limit.bound_slot}), std::move(child)), specification(std::move(limit)) {}

  SlotSet PrepareSelf(Program& program) override {
    SlotSet slots(specification.tie_slots);
    slots |= program.ListUsedSlots(specification.offset);
    return slots |= program.ListUsedSlots(specification.limit);
  }
  [[nodiscard]] std::string Describe() const override { return "Limit"; }

  LimitSpecification specification;
};

class LimitOperator final : public PassThroughOperator {
 public:
  LimitOperator(const LimitNode& node, Execution& execution)
      : PassThroughOperator(node, execution), specification_(node.specification) {}

  void Open() override {
    EvaluateCounts();
    last_key_.reset();
    if (window_.limit != 0) GetChild().Open();
  }

  void RequestReads() override {
    const auto is_volatile = [](const std::optional<Expression>& count) {
      return count && CallsVolatileFunction(*count);
    };
    if (is_volatile(specification_.offset) || is_volatile(specification_.limit)) return;
    EvaluateCounts();
    GetChild().RequestReads();
  }

  bool ReadRow() override {
    Execution& execution = GetExecution();
    if (window_.limit == 0) {
      return last_key_ && GetChild().ReadRow() && execution.EncodeKey(specification_.tie_slots) == *last_key_;
    }
    for (; window_.offset > 0; --window_.offset) {
      if (!GetChild().ReadRow()) return false;
    }
    if (!GetChild().ReadRow()) return false;
    if (window_.limit && --*window_.limit == 0 && !specification_.tie_slots.empty()) {
      last_key_ = execution.EncodeKey(specification_.tie_slots);
    }
    return true;
  }

 private:
  void EvaluateCounts() {
    window_ = EvaluateRowWindow(specification_.offset, specification_.limit, GetExecution().context);
    const uint64_t bound =
        std::min<uint64_t>(window_.offset + window_.limit.value_or(0), std::numeric_limits<int64_t>::max());
    GetExecution().slots[specification_.bound_slot] = window_.limit ? Value(static_cast<int64_t>(bound)) : Value();
  }

  const LimitSpecification& specification_;
  RowWindow window_;
  std::optional<std::string> last_key_;
};

}  // namespace

NodePointer MakeFilter(NodePointer child, std::optional<Expression> condition) {
  if (!condition) return child;
  return std::make_unique<NodeWithOperator<FilterNode, FilterOperator>>(std::move(child), std::move(*condition));
}

NodePointer MakeCompute(NodePointer child, std::vector<SlotAssignment> assignments) {
  if (assignments.empty()) return child;
  return std::make_unique<NodeWithOperator<ComputeNode, ComputeOperator>>(std::move(child), std::move(assignments));
}

NodePointer MakeLimit(NodePointer child, LimitSpecification specification) {
  return std::make_unique<NodeWithOperator<LimitNode, LimitOperator>>(std::move(child), std::move(specification));
}

}  // namespace hexad::sql
