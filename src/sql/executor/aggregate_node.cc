#include <list>

#include "runtime/synchronization.h"
#include "sql/executor/aggregator.h"
#include "sql/executor/execution.h"
#include "sql/executor/nodes.h"
#include "sql/executor/parallel_scan.h"

namespace hexad::sql {
namespace {

struct AggregateNode : Node {
  AggregateNode(NodePointer child, std::vector<Slot> key_slots, std::vector<Aggregate> aggregates, SlotRange result,
                bool is_input_repeatable, CopyPlanner plan_copy)
      : Node(SlotSet(result), std::move(child)),
        key_slots(std::move(key_slots)),
        aggregates(std::move(aggregates)),
        result(result),
        is_input_repeatable(is_input_repeatable),
        plan_copy(std::move(plan_copy)) {}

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
  CopyPlanner plan_copy;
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

    // Not inlined, because the compiler would then compute the hash and the remainder for a single partition too.
    [[nodiscard, gnu::noinline]] bool HasKey(std::string_view key) const {
      return std::hash<std::string_view>()(key) % count == index;
    }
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
        if (TryAggregatePartition(partition)) break;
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

  // Returns false if the partition should be split.
  bool TryAggregatePartition(Partition partition) {
    if (node_.key_slots.empty()) AddGroup();
    is_adding_row_ = false;
    GetChild().Open();
    return (partition.count == 1 && TryAggregateInParallel()) || TryAggregateRows(partition);
  }

  // Returns false, with the groups and the child unchanged, if no workers ran or if they lacked memory.
  bool TryAggregateInParallel() {
    FiberMutex mutex;
    const auto run_worker = [&](const ScanWorker& worker) {
      AggregateOperator part(static_cast<const AggregateNode&>(worker.node), worker.execution);
      if (node_.key_slots.empty()) part.AddGroup();
      while (worker.open_next_range(part.GetChild())) part.TryAggregateRows({});
      const std::scoped_lock lock(mutex);
      MergeGroups(part);
    };
    try {
      return TryScanInParallel(node_, node_.plan_copy, GetChild(), GetExecution(), run_worker);
    } catch (const Error& error) {
      if (error.sql_state != std::string_view(sql_state::kOutOfMemory)) throw;
    }
    DiscardGroups();
    if (node_.key_slots.empty()) AddGroup();
    return false;
  }

  // Runs on the thread of `part`.
  void MergeGroups(const AggregateOperator& part) {
    for (uint32_t part_group = 0; part_group < part.first_rows_.GetSize(); ++part_group) {
      part.GetExecution().context.transaction.CheckForInterrupt();
      const auto [group, is_new] =
          node_.key_slots.empty() ? std::pair(0U, false) : keys_.AddKey(part.keys_.GetKey(part_group));
      if (is_new) AddGroup(part.first_rows_[part_group]);
      for (auto other = part.aggregators_.begin(); Aggregator & aggregator : aggregators_)
        aggregator.MergeGroup(*other++, part_group, group);
    }
  }

  // Returns false if the partition should be split, to leave an eighth of the work memory to the other operators.
  bool TryAggregateRows(Partition partition) {
    Execution& execution = GetExecution();
    const size_t max_bytes = execution.memory.GetLimitBytes() / 8 * 7;
    const bool has_keys = !node_.key_slots.empty();
    for (; GetChild().ReadRow(); is_adding_row_ = false) {
      is_adding_row_ = true;
      uint32_t group = 0;
      if (has_keys) {
        const std::string_view key = execution.EncodeKey(node_.key_slots);
        if (partition.count > 1 && !partition.HasKey(key)) continue;
        bool is_new = false;
        std::tie(group, is_new) = keys_.AddKey(key);
        if (is_new && execution.memory.GetUsedBytes() > max_bytes && CanSplit(partition)) return false;
        if (is_new) AddGroup();
      }
      for (Aggregator& aggregator : aggregators_) aggregator.AddRow(execution.slots, group);
    }
    return true;
  }

  void AddGroup() { AddGroup(GetExecution().EncodeSlots(node_.kept_slots.GetSlots())); }
  void AddGroup(std::string_view first_row) {
    first_rows_.Append(first_row);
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
                          SlotRange result, bool is_input_repeatable, CopyPlanner plan_copy) {
  return std::make_unique<NodeWithOperator<AggregateNode, AggregateOperator>>(
      std::move(child), std::move(key_slots), std::move(aggregates), result, is_input_repeatable, std::move(plan_copy));
}

}  // namespace hexad::sql
