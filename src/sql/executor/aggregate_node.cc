#include <list>

#include "sql/executor/aggregator.h"
#include "sql/executor/execution.h"
#include "sql/executor/nodes.h"

namespace hexad::sql {
namespace {

struct AggregateNode : Node {
  AggregateNode(NodePointer child, std::vector<Slot> key_slots, std::vector<Aggregate> aggregates, SlotRange result,
                bool is_input_repeatable)
      : Node(SlotSet(result), std::move(child)),
        key_slots(std::move(key_slots)),
        aggregates(std::move(aggregates)),
        result(result),
        is_input_repeatable(is_input_repeatable) {}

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
  bool is_input_repeatable;
  // Of each group's first row.
  SlotSet kept_slots;
};

// If the groups of a repeatable input exceed the work memory, each pass over it aggregates one partition of their keys.
class AggregateOperator final : public UnaryOperator {
 public:
  AggregateOperator(const AggregateNode& node, Execution& execution)
      : UnaryOperator(node, execution), node_(node), keys_(execution.memory), first_rows_(execution.memory) {
    for (const Aggregate& aggregate : node.aggregates)
      aggregators_.emplace_back(aggregate, execution.context, execution.memory);
  }

  void Open() override {
    pending_partitions_.assign(1, {});
    AggregateNextPartition();
  }

  bool ReadRow() override {
    while (next_group_ == first_rows_.GetSize()) {
      if (pending_partitions_.empty()) {
        DiscardGroups();
        return false;
      }
      AggregateNextPartition();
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
  // The keys whose hash, modulo `count`, is `index`.
  struct Partition {
    size_t index = 0;
    size_t count = 1;
  };

  static constexpr size_t kSplitFactor = 4;
  static constexpr size_t kMaxPartitionCount = 64;
  // With fewer groups, something else has used the memory.
  static constexpr size_t kMinGroupsForSplit = 256;

  void AggregateNextPartition() {
    while (true) {
      const Partition partition = pending_partitions_.back();
      pending_partitions_.pop_back();
      DiscardGroups();
      try {
        if (TryAggregateRows(partition)) break;
      } catch (const Error& error) {
        if (!is_adding_row_ || !CanSplit(partition) || error.sql_state != std::string_view(sql_state::kOutOfMemory))
          throw;
      }
      for (size_t part = 0; part < kSplitFactor; ++part) {
        pending_partitions_.push_back({partition.index + part * partition.count, partition.count * kSplitFactor});
      }
    }
    keys_.Clear();
    for (Aggregator& aggregator : aggregators_) aggregator.FinishInput();
  }

  [[nodiscard]] bool CanSplit(Partition partition) const {
    return node_.is_input_repeatable && partition.count < kMaxPartitionCount && keys_.GetSize() >= kMinGroupsForSplit;
  }

  // Returns false if the partition should be split, to leave an eighth of the work memory to the other operators.
  bool TryAggregateRows(Partition partition) {
    Execution& execution = GetExecution();
    const size_t max_bytes = execution.memory.GetLimitBytes() / 8 * 7;
    const bool has_keys = !node_.key_slots.empty();
    if (!has_keys) AddGroup();
    is_adding_row_ = false;
    for (GetChild().Open(); GetChild().ReadRow(); is_adding_row_ = false) {
      is_adding_row_ = true;
      uint32_t group = 0;
      if (has_keys) {
        const std::string_view key = execution.EncodeKey(node_.key_slots);
        if (partition.count > 1 && std::hash<std::string_view>()(key) % partition.count != partition.index) continue;
        bool is_new = false;
        std::tie(group, is_new) = keys_.AddKey(key);
        if (is_new && execution.memory.GetUsedBytes() > max_bytes && CanSplit(partition)) return false;
        if (is_new) AddGroup();
      }
      for (Aggregator& aggregator : aggregators_) aggregator.AddRow(execution.slots, group);
    }
    return true;
  }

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
  std::vector<Partition> pending_partitions_;
  // The child cannot be opened again after it has thrown.
  bool is_adding_row_ = false;
};

}  // namespace

NodePointer MakeAggregate(NodePointer child, std::vector<Slot> key_slots, std::vector<Aggregate> aggregates,
                          SlotRange result, bool is_input_repeatable) {
  return std::make_unique<NodeWithOperator<AggregateNode, AggregateOperator>>(
      std::move(child), std::move(key_slots), std::move(aggregates), result, is_input_repeatable);
}

}  // namespace hexad::sql
