// The nodes without children: tables, VALUES and functions.
#include "absl/container/inlined_vector.h"
#include "sql/executor/execution.h"
#include "sql/executor/nodes.h"
#include "sql/parser/identifier.h"

namespace hexad::sql {
namespace {

SlotSet ListDefinedSlots(const ScanSpecification& specification) {
  SlotSet slots(specification.slots);
  if (specification.lock) slots |= SlotSet(std::vector{specification.lock->key_slot, specification.lock->version_slot});
  return slots;
}

struct ScanNode : Node {
  explicit ScanNode(ScanSpecification scan) : Node(ListDefinedSlots(scan)), specification(std::move(scan)) {}

  SlotSet PrepareSelf(Program& program) override {
    ScanRequest request{.filter = std::move(specification.filter),
                        .columns = ColumnSet(specification.slots.count),
                        .order = specification.order,
                        .is_limited = specification.row_limit_slot.has_value(),
                        .locks_rows = specification.lock.has_value()};
    for (const Slot slot : output_slots.GetSlots()) {
      if (specification.slots.Contains(slot))
        request.columns[columns.emplace_back(slot - specification.slots.first)] = true;
    }
    SlotSet used_slots;
    if (request.filter) {
      // The table's columns are not slots.
      Expression outer_part = *request.filter;
      ReplaceNodes(outer_part, [](Expression& node) {
        if (node.kind == ExpressionKind::kColumn) node = {};
      });
      used_slots = program.ListUsedSlots(outer_part);
    }
    if (specification.row_limit_slot) used_slots |= SlotSet(std::vector{*specification.row_limit_slot});
    plan.emplace(*specification.table, std::move(request), *program.context);
    return used_slots;
  }

  [[nodiscard]] bool UsesKeys() const { return !plan->path.equalities.empty() || plan->path.has_range; }

  [[nodiscard]] std::string Describe() const override {
    const Table& table = *specification.table;
    const AccessPath& path = plan->path;
    std::string target = QuoteIdentifier(table.name);
    if (specification.alias != table.name) target += " " + QuoteIdentifier(specification.alias);
    if (table.generate_rows != nullptr) return "View Scan on " + target;
    if (path.index == &table.primary_key && !UsesKeys() && !(path.is_ordered && !specification.order.empty())) {
      return "Seq Scan on " + target;
    }
    return fmt::format("Index {}Scan {}using {} on {}", plan->is_index_only ? "Only " : "",
                       path.is_reverse ? "Backward " : "", QuoteIdentifier(path.index->name), target);
  }

  ScanSpecification specification;
  std::vector<size_t> columns;
  std::optional<ScanPlan> plan;
};

class ScanOperator final : public Operator {
 public:
  ScanOperator(const ScanNode& node, Execution& execution)
      : node_(node), execution_(execution), scanner_(*node.plan, execution.context) {
    execution.buffer_gauges.emplace_back([this] { return scanner_.GetAllocatedBytes(); });
  }

  void Open() override {
    ExecutionContext& context = execution_.context;
    scanner_.Close();
    // A list of long keys is charged at each Open, although the scanner reuses their memory.
    context.expression_bytes -= std::min(context.expression_bytes, std::exchange(key_bytes_, 0));
    const size_t old_bytes = context.expression_bytes;
    scanner_.Open(GetRowLimit());
    key_bytes_ = context.expression_bytes - std::min(old_bytes, context.expression_bytes);
  }

  bool ReadRow() override {
    if (!scanner_.ReadRow()) return false;
    const ScanSpecification& specification = node_.specification;
    const Row& row = scanner_.GetRow();
    for (const size_t column : node_.columns) execution_.SetSlot(specification.slots[column], row[column]);
    if (specification.lock) {
      execution_.SetSlot(specification.lock->key_slot, std::string(scanner_.GetKey()));
      execution_.SetSlot(specification.lock->version_slot, std::string(scanner_.GetStoredValue()));
    }
    return true;
  }

  TableScanner* FindFirstScanner() override { return &scanner_; }
  [[nodiscard]] bool LooksUpKeys() const override { return node_.UsesKeys(); }
  void RequestReads() override {
    scanner_.Close();
    scanner_.RequestReads(GetRowLimit());
  }

 private:
  [[nodiscard]] std::optional<uint64_t> GetRowLimit() const {
    const std::optional<Slot> slot = node_.specification.row_limit_slot;
    if (!slot || IsNull(execution_.slots[*slot])) return std::nullopt;
    return std::get<int64_t>(execution_.slots[*slot]);
  }

  const ScanNode& node_;
  Execution& execution_;
  TableScanner scanner_;
  size_t key_bytes_ = 0;
};

struct ValuesNode : Node {
  ValuesNode(SlotRange slots, std::vector<Expression> values, size_t row_count)
      : Node(SlotSet(slots)), slots(slots), values(std::move(values)), row_count(row_count) {}

  SlotSet PrepareSelf(Program& program) override { return program.ListUsedSlots(values); }
  [[nodiscard]] std::string Describe() const override { return slots.count == 0 ? "Result" : "Values Scan"; }

  SlotRange slots;
  std::vector<Expression> values;
  size_t row_count;
};

class ValuesOperator final : public Operator {
 public:
  ValuesOperator(const ValuesNode& node, Execution& execution) : node_(node), execution_(execution) {}

  void Open() override { row_index_ = 0; }

  bool ReadRow() override {
    if (row_index_ == node_.row_count) return false;
    execution_.context.transaction.CheckForInterrupt();
    const size_t first_value = row_index_++ * node_.slots.count;
    for (size_t column = 0; column < node_.slots.count; ++column) {
      execution_.SetSlot(node_.slots[column], execution_.Evaluate(node_.values[first_value + column]));
    }
    return true;
  }

 private:
  const ValuesNode& node_;
  Execution& execution_;
  size_t row_index_ = 0;
};

SlotSet ListDefinedSlots(std::span<const SetFunction> functions, std::optional<Slot> ordinality_slot) {
  SlotSet slots;
  for (const SetFunction& function : functions) slots |= SlotSet(function.slots);
  if (ordinality_slot) slots |= SlotSet(std::vector{*ordinality_slot});
  return slots;
}

struct FunctionNode : Node {
  FunctionNode(std::vector<SetFunction> calls, std::optional<Slot> ordinality_slot)
      : Node(ListDefinedSlots(calls, ordinality_slot)), functions(std::move(calls)), ordinality_slot(ordinality_slot) {}

  SlotSet PrepareSelf(Program& program) override {
    SlotSet slots;
    for (const SetFunction& function : functions) slots |= program.ListUsedSlots(function.call);
    return slots;
  }
  [[nodiscard]] std::string Describe() const override { return "Function Scan"; }

  std::vector<SetFunction> functions;
  std::optional<Slot> ordinality_slot;
};

class FunctionOperator final : public Operator {
 public:
  FunctionOperator(const FunctionNode& node, Execution& execution)
      : node_(node), execution_(execution), generators_(node.functions.size()) {}

  void Open() override {
    row_count_ = 0;
    execution_.memory.RemoveBytes(std::exchange(charged_bytes_, 0));
    for (size_t index = 0; index < generators_.size(); ++index)
      generators_[index] = CreateGenerator(node_.functions[index].call);
  }

  bool ReadRow() override {
    execution_.context.transaction.CheckForInterrupt();
    bool has_row = false;
    for (size_t index = 0; index < generators_.size(); ++index) {
      const SlotRange slots = node_.functions[index].slots;
      const std::span row = std::span(execution_.slots).subspan(slots.first, slots.count);
      if (generators_[index] != nullptr && generators_[index]->GenerateRow(row)) {
        has_row = true;
      } else {
        generators_[index].reset();
        std::ranges::fill(row, Value());
      }
    }
    if (node_.ordinality_slot) execution_.slots[*node_.ordinality_slot] = ++row_count_;
    return has_row;
  }

 private:
  // Returns null for an empty set.
  std::unique_ptr<RowGenerator> CreateGenerator(const Expression& call) {
    if (!IsSetFunction(call)) return GenerateValues({execution_.Evaluate(call)});
    const Function& function = GetFunction(call.detail);
    absl::InlinedVector<const Value*, 4> values;
    for (const Expression& operand : call.operands) {
      const Value& value = *values.emplace_back(&execution_.Evaluate(operand));
      if (IsNull(value) && function.is_strict) return nullptr;
      // For the generator's copy.
      if (const auto* text = std::get_if<std::string>(&value)) {
        execution_.memory.AddBytes(text->size());
        charged_bytes_ += text->size();
      }
    }
    return function.create_generator({execution_.context, call, values});
  }

  const FunctionNode& node_;
  Execution& execution_;
  std::vector<std::unique_ptr<RowGenerator>> generators_;
  int64_t row_count_ = 0;
  size_t charged_bytes_ = 0;
};

}  // namespace

NodePointer MakeScan(ScanSpecification specification) {
  return std::make_unique<NodeWithOperator<ScanNode, ScanOperator>>(std::move(specification));
}

NodePointer MakeValues(SlotRange slots, std::vector<Expression> values, size_t row_count) {
  return std::make_unique<NodeWithOperator<ValuesNode, ValuesOperator>>(slots, std::move(values), row_count);
}

NodePointer MakeSetFunctions(std::vector<SetFunction> functions, std::optional<Slot> ordinality_slot) {
  return std::make_unique<NodeWithOperator<FunctionNode, FunctionOperator>>(std::move(functions), ordinality_slot);
}

}  // namespace hexad::sql
