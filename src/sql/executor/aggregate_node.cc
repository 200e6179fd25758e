#include <list>

#include "sql/executor/aggregator.h"
#include "sql/executor/execution.h"
#include "sql/executor/nodes.h"

namespace hexad::sql {
namespace {

struct AggregateNode : Node {
  AggregateNode(NodePointer child, std::vector<Slot> key_slots, std::vector<Aggregate> aggregates, SlotRange result)
      : Node(SlotSet(result), std::move(child)),
        key_slots(std::move(key_slots)),
        aggregates(std::move(aggregates)),
        result(result) {}

  SlotSet PrepareSelf(Program& program) override {
    kept_slots = output_slots - SlotSet(result);
    SlotSet slots(key_slots);
    for (Aggregate& aggregate : aggregates) {
      VisitAggregateInputs(aggregate, [&](Expression& input) { slots |= program.ListUsedSlots(input); });
    }
    return slots;
  }
  [[nodiscard]] std::string Describe() const override { return key_slots.empty() ? "Aggregate" : "HashAggregate"; }

  std::vector<Slot> key_slots;
  std::vector<Aggregate> aggregates;
  SlotRange result;
  // Of each group's first row.
  SlotSet kept_slots;
};

class AggregateOperator final : public UnaryOperator {
 public:
  AggregateOperator(const AggregateNode& node, Execution& execution)
      : UnaryOperator(node, execution), node_(node), keys_(execution.memory), first_rows_(execution.memory) {
    for (const Aggregate& aggregate : node.aggregates)
      aggregators_.emplace_back(aggregate, execution.context, execution.memory);
  }

  void Open() override {
    Execution& execution = GetExecution();
    DiscardGroups();
    const bool has_keys = !node_.key_slots.empty();
    if (!has_keys) AddGroup();
    GetChild().Open();
    while (GetChild().ReadRow()) {
      const auto [group, is_new] = has_keys ? keys_.AddKey(execution.EncodeKey(node_.key_slots)) : std::pair(0U, false);
      if (is_new) AddGroup();
      for (Aggregator& aggregator : aggregators_) aggregator.AddRow(execution.slots, group);
    }
    keys_.Clear();
    for (Aggregator& aggregator : aggregators_) aggregator.FinishInput();
  }

  bool ReadRow() override {
    if (next_group_ == first_rows_.GetSize()) {
      DiscardGroups();
      return false;
    }
    Execution& execution = GetExecution();
    execution.context.transaction.CheckForInterrupt();
    execution.DecodeSlots(node_.kept_slots.GetSlots(), first_rows_[next_group_]);
    for (Slot slot = node_.result.first; const Aggregator& aggregator : aggregators_) {
      execution.SetSlot(slot++, aggregator.GetResult(next_group_));
    }
    ++next_group_;
    return true;
  }

  [[nodiscard]] bool LooksUpKeys() const override { return GetChild().LooksUpKeys(); }
  void RequestReads() override { GetChild().RequestReads(); }

 private:
  void AddGroup() {
    first_rows_.Append(GetExecution().EncodeSlots(node_.kept_slots.GetSlots()));
    for (Aggregator& aggregator : aggregators_) aggregator.AddGroup();
  }

  void DiscardGroups() {
    next_group_ = 0;
    keys_.Clear();
    first_rows_.Clear();
    for (Aggregator& aggregator : aggregators_) aggregator.Reset();
  }

  const AggregateNode& node_;
  KeyTable keys_;
  ByteStringList first_rows_;
  std::list<Aggregator> aggregators_;
  uint32_t next_group_ = 0;
};

}  // namespace

NodePointer MakeAggregate(NodePointer child, std::vector<Slot> key_slots, std::vector<Aggregate> aggregates,
                          SlotRange result) {
  return std::make_unique<NodeWithOperator<AggregateNode, AggregateOperator>>(std::move(child), std::move(key_slots),
                                                                              std::move(aggregates), result);
}

}  // namespace hexad::sql
