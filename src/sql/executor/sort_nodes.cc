// ORDER BY and DISTINCT.
#include "sql/executor/execution.h"
#include "sql/executor/nodes.h"
#include "sql/statements/row_buffer.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

struct SortNode : Node {
  SortNode(NodePointer child, SortSpecification sort) : Node({}, std::move(child)), specification(std::move(sort)) {}

  SlotSet PrepareSelf(Program& program) override {
    SlotSet slots;
    for (const SortKey& key : specification.keys) slots |= program.ListUsedSlots(key.expression);
    if (specification.bound_slot) slots |= SlotSet(std::vector{*specification.bound_slot});
    return slots;
  }
  [[nodiscard]] std::string Describe() const override { return "Sort"; }

  SortSpecification specification;
};

class SortOperator final : public UnaryOperator {
 public:
  SortOperator(const SortNode& node, Execution& execution) : UnaryOperator(node, execution), node_(node) {
    execution.buffer_gauges.emplace_back(
        [this] { return key_.capacity() + (sorter_ ? sorter_->GetUnchargedBytes() : 0); });
  }

  void Open() override {
    Execution& execution = GetExecution();
    const SortSpecification& specification = node_.specification;
    std::optional<uint64_t> bound;
    if (specification.bound_slot && !IsNull(execution.slots[*specification.bound_slot])) {
      bound = std::get<int64_t>(execution.slots[*specification.bound_slot]);
    }
    sorter_.emplace(execution.context, bound);
    GetChild().Open();
    for (uint64_t row_index = 0; GetChild().ReadRow(); ++row_index) {
      key_.clear();
      AppendSortKey(specification.keys, execution.slots, execution.context, key_);
      if (specification.is_stable) AppendBigEndian(row_index, key_);
      if (sorter_->IsCandidate(key_)) sorter_->AddEntry(key_, execution.EncodeSlots(node_.output_slots.GetSlots()));
    }
    sorter_->SortEntries();
  }

  bool ReadRow() override {
    const std::optional<std::string_view> payload = sorter_->ReadPayload();
    if (!payload) {
      sorter_.reset();
      return false;
    }
    GetExecution().DecodeSlots(node_.output_slots.GetSlots(), *payload);
    return true;
  }

  [[nodiscard]] bool LooksUpKeys() const override { return GetChild().LooksUpKeys(); }
  void RequestReads() override { GetChild().RequestReads(); }

 private:
  const SortNode& node_;
  std::optional<Sorter> sorter_;
  std::string key_;
};

struct DistinctNode : Node {
  DistinctNode(NodePointer child, std::vector<Slot> key_slots, bool is_sorted)
      : Node({}, std::move(child)), key_slots(std::move(key_slots)), is_sorted(is_sorted) {}

  SlotSet PrepareSelf(Program&) override { return SlotSet(key_slots); }
  [[nodiscard]] std::string Describe() const override { return is_sorted ? "Unique" : "Hash Distinct"; }

  std::vector<Slot> key_slots;
  bool is_sorted;
};

class DistinctOperator final : public UnaryOperator {
 public:
  DistinctOperator(const DistinctNode& node, Execution& execution)
      : UnaryOperator(node, execution), node_(node), keys_(execution.memory) {}

  void Open() override {
    keys_.Clear();
    GetChild().Open();
  }

  bool ReadRow() override {
    while (GetChild().ReadRow()) {
      const std::string_view key = GetExecution().EncodeKey(node_.key_slots);
      if (node_.is_sorted && keys_.GetSize() > 0 && keys_.GetKey(0) != key) keys_.Clear();
      if (keys_.AddKey(key).second) return true;
    }
    keys_.Clear();
    return false;
  }

 private:
  const DistinctNode& node_;
  KeyTable keys_;
};

}  // namespace

NodePointer MakeSort(NodePointer child, SortSpecification specification) {
  return std::make_unique<NodeWithOperator<SortNode, SortOperator>>(std::move(child), std::move(specification));
}

NodePointer MakeDistinct(NodePointer child, std::vector<Slot> key_slots, bool is_sorted) {
  return std::make_unique<NodeWithOperator<DistinctNode, DistinctOperator>>(std::move(child), std::move(key_slots),
                                                                            is_sorted);
}

}  // namespace hexad::sql
