// UNION, INTERSECT, EXCEPT and WITH.
#include "sql/executor/execution.h"
#include "sql/executor/nodes.h"
#include "sql/parser/identifier.h"

namespace hexad::sql {
namespace {

class BinaryOperator : public UnaryOperator {
 protected:
  BinaryOperator(const Node& node, Execution& execution)
      : UnaryOperator(node, execution), second_child_(node.children[1]->CreateOperator(execution)) {}

  [[nodiscard]] Operator& GetSecondChild() const { return *second_child_; }

 private:
  std::unique_ptr<Operator> second_child_;
};

struct AppendNode : Node {
  AppendNode(NodePointer first, NodePointer second) : Node({}, std::move(first), std::move(second)) {}

  [[nodiscard]] std::string Describe() const override { return "Append"; }
};

class AppendOperator final : public BinaryOperator {
 public:
  AppendOperator(const AppendNode& node, Execution& execution) : BinaryOperator(node, execution) {}

  void Open() override {
    is_in_second_ = false;
    GetChild().Open();
  }

  bool ReadRow() override {
    if (!is_in_second_) {
      if (GetChild().ReadRow()) return true;
      is_in_second_ = true;
      GetSecondChild().Open();
    }
    return GetSecondChild().ReadRow();
  }

 private:
  bool is_in_second_ = false;
};

// Compares whole rows, so it needs all their slots.
struct RowSetNode : Node {
  RowSetNode(SlotSet own_slots, NodePointer first, NodePointer second, SlotRange range, bool keeps_duplicates)
      : Node(std::move(own_slots), std::move(first), std::move(second)),
        slots(ListSlots(range)),
        keeps_duplicates(keeps_duplicates) {}

  SlotSet PrepareSelf(Program&) override { return SlotSet(slots); }

  std::vector<Slot> slots;
  bool keeps_duplicates;
};

struct SetOperationNode : RowSetNode {
  SetOperationNode(NodePointer first, NodePointer second, SlotRange range, bool is_intersection, bool keeps_duplicates)
      : RowSetNode({}, std::move(first), std::move(second), range, keeps_duplicates),
        is_intersection(is_intersection) {}

  [[nodiscard]] std::string Describe() const override {
    return is_intersection ? "HashSetOp Intersect" : "HashSetOp Except";
  }

  bool is_intersection;
};

class SetOperationOperator final : public BinaryOperator {
 public:
  SetOperationOperator(const SetOperationNode& node, Execution& execution)
      : BinaryOperator(node, execution), node_(node), keys_(execution.memory), counts_(&execution.memory) {}

  void Open() override {
    keys_.Clear();
    counts_.clear();
    for (GetSecondChild().Open(); GetSecondChild().ReadRow();) {
      const auto [number, is_new] = keys_.AddKey(GetExecution().EncodeKey(node_.slots));
      if (is_new) counts_.push_back(0);
      if (is_new || node_.keeps_duplicates) ++counts_[number];
    }
    GetChild().Open();
  }

  bool ReadRow() override {
    while (GetChild().ReadRow()) {
      const std::string_view key = GetExecution().EncodeKey(node_.slots);
      if (!node_.is_intersection && !node_.keeps_duplicates) {
        if (keys_.AddKey(key).second) return true;
        continue;
      }
      const std::optional<uint32_t> number = keys_.FindKey(key);
      const bool has_partner = number && counts_[*number] > 0;
      if (has_partner) --counts_[*number];
      if (has_partner == node_.is_intersection) return true;
    }
    return false;
  }

 private:
  const SetOperationNode& node_;
  KeyTable keys_;
  // The rows of the second child that no row of the first has been paired with.
  std::pmr::vector<uint64_t> counts_;
};

struct RecursiveUnionNode : RowSetNode {
  RecursiveUnionNode(NodePointer initial, NodePointer recursive, SlotRange range, bool keeps_duplicates, size_t cte,
                     Slot iteration_slot)
      : RowSetNode(SlotSet(std::vector{iteration_slot}), std::move(initial), std::move(recursive), range,
                   keeps_duplicates),
        cte(cte),
        iteration_slot(iteration_slot) {}

  [[nodiscard]] std::string Describe() const override { return "Recursive Union"; }

  size_t cte;
  Slot iteration_slot;
};

class RecursiveUnionOperator final : public BinaryOperator {
 public:
  RecursiveUnionOperator(const RecursiveUnionNode& node, Execution& execution)
      : BinaryOperator(node, execution), node_(node), seen_rows_(execution.memory), new_rows_(execution.memory) {}

  void Open() override {
    seen_rows_.Clear();
    new_rows_.Clear();
    term_ = &GetChild();
    term_->Open();
  }

  bool ReadRow() override {
    Execution& execution = GetExecution();
    while (true) {
      while (term_->ReadRow()) {
        if (!node_.keeps_duplicates && !seen_rows_.AddKey(execution.EncodeKey(node_.slots)).second) continue;
        new_rows_.Append(execution.EncodeSlots(node_.slots));
        return true;
      }
      if (new_rows_.GetSize() == 0) return false;
      std::swap(execution.GetCte(node_.cte).previous_iteration, new_rows_);
      new_rows_.Clear();
      execution.slots[node_.iteration_slot] = execution.GenerateVersion();
      term_ = &GetSecondChild();
      term_->Open();
    }
  }

 private:
  const RecursiveUnionNode& node_;
  KeyTable seen_rows_;
  ByteStringList new_rows_;
  Operator* term_ = nullptr;
};

// Appends one row to the CTE's state. Returns false after the last.
bool ProduceRow(size_t cte, Execution& execution) {
  const CtePlan& plan = execution.program.ctes[cte];
  CteState& state = execution.GetCte(cte);
  if (state.is_complete) return false;
  execution.stack_guard.CheckDepth();
  if (state.error) std::rethrow_exception(state.error);
  if (state.producer == nullptr) state.producer = plan.root->CreateOperator(execution);
  try {
    if (!std::exchange(state.is_started, true)) state.producer->Open();
    state.is_complete = !state.producer->ReadRow();
  } catch (const Error&) {
    state.error = std::current_exception();
    throw;
  }
  if (!state.is_complete && plan.has_readers)
    state.rows.Append(execution.EncodeSlots(plan.root->output_slots.GetSlots()));
  return !state.is_complete;
}

SlotSet ListVersionSlots(std::span<const size_t> ctes, const Program& program) {
  std::vector<Slot> slots;
  for (const size_t cte : ctes) slots.push_back(program.ctes[cte].version_slot);
  return SlotSet(std::move(slots));
}

struct WithNode : Node {
  WithNode(NodePointer child, std::vector<size_t> list, std::vector<size_t> eager_ctes, const Program& program)
      : Node(ListVersionSlots(list, program), std::move(child)),
        ctes(std::move(list)),
        eager_ctes(std::move(eager_ctes)) {}

  SlotSet PrepareSelf(Program& program) override {
    SlotSet slots;
    for (const size_t cte : ctes) {
      Node& root = *program.ctes[cte].root;
      root.Prepare(SlotSet(program.ctes[cte].result), program);
      // It has run to its end before anything reads it.
      if (std::ranges::count(eager_ctes, cte) > 0) root.has_side_effects = false;
      slots |= root.free_slots;
    }
    return slots;
  }
  [[nodiscard]] std::string Describe() const override { return {}; }

  std::vector<size_t> ctes;
  std::vector<size_t> eager_ctes;
};

class WithOperator final : public UnaryOperator {
 public:
  WithOperator(const WithNode& node, Execution& execution) : UnaryOperator(node, execution), node_(node) {}

  void Open() override {
    Execution& execution = GetExecution();
    for (const size_t cte : node_.ctes) {
      const CtePlan& plan = execution.program.ctes[cte];
      CteState& state = execution.GetCte(cte);
      if (state.watcher.HaveChanged(*plan.root, execution)) {
        state.rows.Clear();
        state.is_started = state.is_complete = false;
        state.error = nullptr;
        state.version = execution.GenerateVersion();
      }
      execution.slots[plan.version_slot] = state.version;
    }
    for (const size_t cte : node_.eager_ctes) {
      while (ProduceRow(cte, execution)) {
      }
    }
    GetChild().Open();
  }

  bool ReadRow() override { return GetChild().ReadRow(); }

 private:
  const WithNode& node_;
};

struct CteScanNode : Node {
  CteScanNode(const Source& source, Slot version_slot)
      : Node(SlotSet(source.slots)),
        slots(ListSlots(source.slots)),
        name(source.name),
        cte(source.cte),
        is_self_reference(source.is_self_reference),
        version_slot(version_slot) {}

  SlotSet PrepareSelf(Program& program) override {
    // The root is null in a subquery of a CTE that nothing reads.
    const Node* const root = program.ctes[cte].root.get();
    if (!is_self_reference && root != nullptr && root->has_side_effects) ++program.side_effect_count;
    return SlotSet(std::vector{version_slot});
  }
  [[nodiscard]] std::string Describe() const override {
    return fmt::format("{} Scan on {}", is_self_reference ? "WorkTable" : "CTE", QuoteIdentifier(name));
  }

  std::vector<Slot> slots;
  std::string name;
  size_t cte;
  bool is_self_reference;
  Slot version_slot;
};

class CteScanOperator final : public Operator {
 public:
  CteScanOperator(const CteScanNode& node, Execution& execution)
      : node_(node),
        execution_(execution),
        rows_(node.is_self_reference ? execution.GetCte(node.cte).previous_iteration
                                     : execution.GetCte(node.cte).rows) {}

  void Open() override { next_row_ = 0; }

  bool ReadRow() override {
    execution_.context.transaction.CheckForInterrupt();
    if (next_row_ == rows_.GetSize() && (node_.is_self_reference || !ProduceRow(node_.cte, execution_))) return false;
    execution_.DecodeSlots(node_.slots, rows_[next_row_++]);
    return true;
  }

 private:
  const CteScanNode& node_;
  Execution& execution_;
  const ByteStringList& rows_;
  size_t next_row_ = 0;
};

}  // namespace

NodePointer MakeAppend(NodePointer first, NodePointer second) {
  return std::make_unique<NodeWithOperator<AppendNode, AppendOperator>>(std::move(first), std::move(second));
}

NodePointer MakeSetOperation(NodePointer first, NodePointer second, SlotRange slots, SetOperation operation,
                             bool keeps_duplicates) {
  if (operation != SetOperation::kUnion) {
    return std::make_unique<NodeWithOperator<SetOperationNode, SetOperationOperator>>(
        std::move(first), std::move(second), slots, operation == SetOperation::kIntersect, keeps_duplicates);
  }
  NodePointer rows = MakeAppend(std::move(first), std::move(second));
  return keeps_duplicates ? std::move(rows) : MakeDistinct(std::move(rows), ListSlots(slots), /*is_sorted=*/false);
}

NodePointer MakeRecursiveUnion(NodePointer initial, NodePointer recursive, SlotRange slots, bool keeps_duplicates,
                               size_t cte, Slot iteration_slot) {
  return std::make_unique<NodeWithOperator<RecursiveUnionNode, RecursiveUnionOperator>>(
      std::move(initial), std::move(recursive), slots, keeps_duplicates, cte, iteration_slot);
}

NodePointer MakeWith(NodePointer child, std::vector<size_t> ctes, std::vector<size_t> eager_ctes,
                     const Program& program) {
  if (ctes.empty()) return child;
  return std::make_unique<NodeWithOperator<WithNode, WithOperator>>(std::move(child), std::move(ctes),
                                                                    std::move(eager_ctes), program);
}

NodePointer MakeCteScan(const Source& source, Slot version_slot) {
  return std::make_unique<NodeWithOperator<CteScanNode, CteScanOperator>>(source, version_slot);
}

}  // namespace hexad::sql
