// Row locks and writes. A statement's scans do not see its own writes, so rows can be changed while they are open.
#include <list>
#include <ranges>

#include "runtime/probe.h"
#include "sql/access/table_writer.h"
#include "sql/executor/batch_reader.h"
#include "sql/executor/nodes.h"
#include "sql/parser/identifier.h"

namespace hexad::sql {
namespace {

// Drops the outputs that are not in `slots`, and adds the slots that `recheck` reads.
void PrepareRecheck(Recheck& recheck, Program& program, SlotSet& slots) {
  program.stack_guard.CheckDepth();
  std::erase_if(recheck.outputs, [&slots](const SlotAssignment& output) { return !slots.Contains(output.slot); });
  for (const SlotAssignment& output : recheck.outputs) slots |= program.ListUsedSlots(output.value);
  slots |= program.ListUsedSlots(recheck.condition);
  for (Recheck& input : std::views::reverse(recheck.inputs)) PrepareRecheck(input, program, slots);
  if (recheck.presence_slot) slots |= SlotSet(std::vector{*recheck.presence_slot});
}

struct LockNode : Node {
  LockNode(NodePointer child, std::vector<LockedTable> tables, Recheck recheck)
      : Node({}, std::move(child)), tables(std::move(tables)), recheck(std::move(recheck)) {}

  SlotSet PrepareSelf(Program& program) override {
    SlotSet slots = output_slots;
    PrepareRecheck(recheck, program, slots);
    for (const LockedTable& locked : tables) {
      slots |= SlotSet(std::vector{locked.lock.key_slot, locked.lock.version_slot});
      ScanRequest request{.columns = ColumnSet(locked.slots.count),
                          .locks_rows = true,
                          .skips_locked_rows = locked.lock.skips_locked_rows,
                          .excludes_references = locked.lock.excludes_references};
      for (size_t column = 0; column < locked.slots.count; ++column) {
        request.columns[column] = slots.Contains(locked.slots[column]) || output_slots.Contains(locked.slots[column]);
      }
      plans.emplace_back(*locked.table, std::move(request), *program.context);
    }
    return slots;
  }
  [[nodiscard]] std::string Describe() const override { return "LockRows"; }

  std::vector<LockedTable> tables;
  Recheck recheck;
  std::list<ScanPlan> plans;
};

class LockOperator final : public UnaryOperator {
 public:
  LockOperator(const LockNode& node, Execution& execution)
      : UnaryOperator(node, execution), node_(node), child_slots_(node.children[0]->output_slots.GetSlots()) {
    for (const ScanPlan& plan : node.plans) {
      const TableScanner& scanner = scanners_.emplace_back(plan, execution.context);
      execution.buffer_gauges.emplace_back([&scanner] { return scanner.GetAllocatedBytes(); });
    }
  }

  void Open() override {
    snapshot_row_.reset();
    GetChild().Open();
  }

  bool ReadRow() override {
    while (true) {
      if (snapshot_row_) GetExecution().DecodeSlots(child_slots_, *std::exchange(snapshot_row_, std::nullopt));
      if (!GetChild().ReadRow()) return false;
      if (!LockRows()) continue;
      if (!snapshot_row_) return true;
      RecordProbe("sql.join_recheck_after_lock");
      if (RunRecheck(node_.recheck)) return true;
    }
  }

 private:
  bool LockRows() {
    Execution& execution = GetExecution();
    for (auto scanner = scanners_.begin(); const LockedTable& locked : node_.tables) {
      if (!scanner->LockRow(std::get<std::string>(execution.slots[locked.lock.key_slot]))) return false;
      if (scanner->GetStoredValue() != std::get<std::string>(execution.slots[locked.lock.version_slot])) {
        if (!snapshot_row_) snapshot_row_ = execution.EncodeSlots(child_slots_);
        for (const Slot slot : child_slots_) {
          if (locked.slots.Contains(slot)) execution.SetSlot(slot, scanner->GetRow()[slot - locked.slots.first]);
        }
      }
      ++scanner;
    }
    return true;
  }

  // As in PostgreSQL, the new versions stay joined to the same rows of the other tables.
  bool RunRecheck(const Recheck& recheck) {
    Execution& execution = GetExecution();
    if ((!recheck.presence_slot || !IsNull(execution.slots[*recheck.presence_slot])) &&
        std::ranges::all_of(recheck.inputs, [this](const Recheck& input) { return RunRecheck(input); }) &&
        (!recheck.condition || execution.Satisfies(*recheck.condition))) {
      for (const auto& [slot, value] : recheck.outputs) execution.SetSlot(slot, execution.Evaluate(value));
      return true;
    }
    if (!recheck.nullable_slots) return false;
    execution.SetNulls((*recheck.nullable_slots & node_.children[0]->output_slots).GetSlots());
    return true;
  }

  const LockNode& node_;
  const std::span<const Slot> child_slots_;
  std::list<TableScanner> scanners_;
  // The child's row, while the slots hold newer versions.
  std::optional<std::string> snapshot_row_;
};

struct WriteNode : Node {
  WriteNode(NodePointer child, Write specification)
      : Node(SlotSet(specification.result), std::move(child)), write(std::move(specification)) {}

  SlotSet PrepareSelf(Program& program) override {
    if (write.kind == Write::Kind::kInsert) return write.source == nullptr ? SlotSet() : SlotSet(write.input);
    SlotSet slots(write.input);
    for (const Assignment& assignment : write.assignments) slots |= program.ListUsedSlots(assignment.value);
    return slots |= SlotSet(std::vector{write.key_slot});
  }
  [[nodiscard]] std::string Describe() const override {
    const char* verb = write.kind == Write::Kind::kInsert   ? "Insert"
                       : write.kind == Write::Kind::kUpdate ? "Update"
                                                            : "Delete";
    return fmt::format("{} on {}", verb, QuoteIdentifier(write.table->name));
  }

  Write write;
};

class InsertOperator final : public Operator {
 public:
  InsertOperator(const WriteNode& node, Execution& execution)
      : node_(node), execution_(execution), input_(*node.children[0], execution, node.write.table->indexes.size()) {}

  void Open() override {
    Plan& insertion = *node_.write.insertion;
    if (node_.write.source != nullptr) {
      input_.Open();
      node_.write.source->read_row = [&] {
        return input_.ReadRow(/*has_lookups=*/true, [&] { insertion.RequestReads(); });
      };
    }
    outcome_ = insertion.Execute();
  }

  bool ReadRow() override {
    if (outcome_.row_count == 0) return false;
    --outcome_.row_count;
    if (outcome_.rows == nullptr) return true;
    for (Slot slot = node_.write.result.first; const Value& value : *outcome_.rows->ReadRow())
      execution_.SetSlot(slot++, value);
    return true;
  }

 private:
  const WriteNode& node_;
  Execution& execution_;
  BatchReader input_;
  Outcome outcome_;
};

// The writer's row is the old one, followed by the assigned values.
std::vector<Assignment> MakeCopyingAssignments(const Write& write) {
  std::vector<Assignment> assignments;
  assignments.reserve(write.assignments.size());
  for (const auto& [column, value] : write.assignments) {
    assignments.push_back(
        {column, MakeExpression(ExpressionKind::kColumn, value.type, write.input.count + assignments.size())});
  }
  return assignments;
}

class RowChangeOperator final : public UnaryOperator {
 public:
  RowChangeOperator(const WriteNode& node, Execution& execution)
      : UnaryOperator(node, execution),
        write_(node.write),
        writer_(*write_.table, execution.context, MakeCopyingAssignments(write_)),
        row_(write_.input.count + write_.assignments.size()) {}

  bool ReadRow() override {
    if (!GetChild().ReadRow()) return false;
    Execution& execution = GetExecution();
    const std::span old_row = std::span(execution.slots).subspan(write_.input.first, write_.input.count);
    const auto& key = std::get<std::string>(execution.slots[write_.key_slot]);
    if (write_.kind == Write::Kind::kDelete) {
      writer_.DeleteRow(key, old_row);
      return true;
    }
    auto value = std::ranges::copy(old_row, row_.begin()).out;
    for (const Assignment& assignment : write_.assignments) *value++ = execution.Evaluate(assignment.value);
    writer_.UpdateRow(key, row_);
    for (size_t column = 0; column < old_row.size(); ++column) execution.SetSlot(write_.result[column], row_[column]);
    return true;
  }

 private:
  const Write& write_;
  TableWriter writer_;
  Row row_;
};

}  // namespace

NodePointer MakeLock(NodePointer child, std::vector<LockedTable> tables, Recheck recheck) {
  return std::make_unique<NodeWithOperator<LockNode, LockOperator>>(std::move(child), std::move(tables),
                                                                    std::move(recheck));
}

NodePointer MakeWrite(NodePointer child, Write write) {
  if (write.kind == Write::Kind::kInsert) {
    return std::make_unique<NodeWithOperator<WriteNode, InsertOperator>>(std::move(child), std::move(write));
  }
  return std::make_unique<NodeWithOperator<WriteNode, RowChangeOperator>>(std::move(child), std::move(write));
}

}  // namespace hexad::sql
