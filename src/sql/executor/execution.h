#pragma once

#include <exception>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/key_buffer.h"
#include "sql/executor/node.h"
#include "sql/executor/query_memory.h"

namespace hexad::sql {

class SubqueryEvaluator;

// Tells whether the free slots of a node have changed, and with them the rows that were kept from it.
class FreeSlotWatcher {
 public:
  // Also true for the first call, and for the first after Invalidate.
  bool HaveChanged(const Node& node, Execution& execution);
  void Invalidate() { is_valid_ = false; }

 private:
  bool is_valid_ = false;
  std::string values_;
  int64_t operand_version_ = 0;
  size_t charged_bytes_ = 0;
};

// The rows of a CTE, which are computed when the first reader needs them.
struct CteState {
  explicit CteState(QueryMemory& memory) : rows(memory), previous_iteration(memory) {}

  std::unique_ptr<Operator> producer;
  FreeSlotWatcher watcher;
  ByteStringList rows;
  int64_t version = 0;
  bool is_started = false;
  bool is_complete = false;
  // Follows the last of `rows`. Another reader can reach it if BatchReader has deferred it.
  std::exception_ptr error;
  ByteStringList previous_iteration;
};

// One run of a Program. Its session's fiber owns it.
class Execution final : public QueryState {
 public:
  // Makes the session's expressions use the execution, for as long as it exists.
  class Activation {
   public:
    explicit Activation(Execution& execution);
    Activation(const Activation&) = delete;
    Activation& operator=(const Activation&) = delete;
    ~Activation();

   private:
    Execution& execution_;
  };

  explicit Execution(const Program& program);
  ~Execution() override;

  Value EvaluateSubquery(const Expression& expression, std::span<const Value> row) override;

  const Value& Evaluate(const Expression& expression) { return EvaluateExpression(expression, slots, context); }
  template <typename Condition>
  bool Satisfies(const Condition& condition) {
    return IsSatisfied(condition, slots, context);
  }

  void SetSlot(Slot slot, const Value& value) {
    Value& target = slots[slot];
    if (const auto* integer = std::get_if<int64_t>(&value); integer != nullptr && target.index() == value.index()) {
      *std::get_if<int64_t>(&target) = *integer;
    } else {
      CopyToSlot(slot, value);
    }
  }
  void SetNulls(std::span<const Slot> slot_list);
  // The result of each of these two is valid until its next call. Equal values have equal keys.
  std::string_view EncodeSlots(std::span<const Slot> slot_list);
  std::string_view EncodeKey(std::span<const Slot> slot_list);
  void DecodeSlots(std::span<const Slot> slot_list, std::string_view bytes);
  // A value for a version slot that no earlier call has returned.
  int64_t GenerateVersion() { return ++last_version_; }
  // Changes whenever one of the slots becomes the operand of a subquery with side effects, even with the same value.
  [[nodiscard]] int64_t GetOperandVersion(std::span<const Slot> slot_list) const;
  CteState& GetCte(size_t index);

  // Roughly the bytes that the work memory is not charged for.
  [[nodiscard]] size_t GetBufferBytes() const;

  const Program& program;
  ExecutionContext& context;
  QueryMemory memory;
  StackGuard stack_guard;
  // For GetBufferBytes: what the operators hold outside `memory`.
  std::vector<std::function<size_t()>> buffer_gauges;

 private:
  void CopyToSlot(Slot slot, const Value& value);
  void ChargeSlot(Slot slot);

  // The most that each slot's string has allocated, if that is much.
  std::vector<uint32_t> slot_bytes_;
  std::string encoded_bytes_;
  KeyBuffer key_{memory};
  int64_t last_version_ = 0;
  // By slot. Empty until a subquery with side effects is evaluated.
  std::vector<int64_t> operand_versions_;
  // The system views of one statement show one version of the catalog.
  std::shared_ptr<const Catalog> listed_catalog_;
  std::vector<std::unique_ptr<CteState>> ctes_;
  std::vector<std::unique_ptr<SubqueryEvaluator>> subqueries_;
};

// The base of an operator with one child.
class UnaryOperator : public Operator {
 public:
  void Open() override { child_->Open(); }

 protected:
  UnaryOperator(const Node& node, Execution& execution)
      : execution_(execution), child_(node.children[0]->CreateOperator(execution)) {}

  [[nodiscard]] Execution& GetExecution() const { return execution_; }
  [[nodiscard]] Operator& GetChild() const { return *child_; }

 private:
  Execution& execution_;
  std::unique_ptr<Operator> child_;
};

}  // namespace hexad::sql
