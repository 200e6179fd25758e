// The plan of a query is a tree of nodes. Each execution creates an operator for each node.
//
// Operators pull rows from their children and exchange them through the execution's slots, so a row is copied only by
// an operator that has to keep it. An operator can be opened again, and then sees the current values of its *free*
// slots: those that it reads and something outside it sets. That one mechanism serves joins, LATERAL and subqueries.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/binder/query.h"
#include "sql/stack_guard.h"

namespace hexad::sql {

class Execution;
struct Program;
class TableScanner;

class SlotSet {
 public:
  SlotSet() = default;
  explicit SlotSet(std::vector<Slot> slots);
  explicit SlotSet(SlotRange range);

  [[nodiscard]] bool Contains(Slot slot) const { return std::ranges::binary_search(slots_, slot); }
  [[nodiscard]] bool Includes(const SlotSet& other) const;
  [[nodiscard]] bool IsEmpty() const { return slots_.empty(); }
  // Ascending.
  [[nodiscard]] std::span<const Slot> GetSlots() const { return slots_; }

  SlotSet& operator|=(const SlotSet& other);
  SlotSet operator&(const SlotSet& other) const;
  SlotSet operator-(const SlotSet& other) const;

 private:
  std::vector<Slot> slots_;
};

std::vector<Slot> ListSlots(SlotRange range);

// Its execution owns it, directly or through its parent.
class Operator {
 public:
  virtual ~Operator() = default;
  // Starts before the first row. It may be called again at any point.
  virtual void Open() = 0;
  // Sets the node's output slots. The caller leaves them as they were, or restores them, before the next call. Not
  // called again after it has returned false.
  virtual bool ReadRow() = 0;
  // Whether the next Open would look up rows by key, so that RequestReads is worth calling.
  [[nodiscard]] virtual bool LooksUpKeys() const { return false; }
  // Makes the requests of engine::SpeculativeReader for an Open with the current slots. The operator must be opened
  // again afterwards.
  virtual void RequestReads() {}
  // Null unless each row comes from one row of that scanner, independently of its other rows.
  virtual TableScanner* FindFirstScanner() { return nullptr; }
};

class Node;
using NodePointer = std::unique_ptr<Node>;
// Plans a subtree again, with expressions of its own. Any thread may call it.
using CopyPlanner = std::function<NodePointer(Program& program)>;

class Node {
 public:
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  virtual ~Node() = default;

  // Called once, from the root down, with the slots that something reads after each row.
  void Prepare(const SlotSet& required_slots, Program& program);
  [[nodiscard]] virtual std::unique_ptr<Operator> CreateOperator(Execution& execution) const = 0;
  // One line of EXPLAIN. Empty for a node that is not worth one.
  [[nodiscard]] virtual std::string Describe() const = 0;

  // A later child may read the slots of an earlier one.
  std::vector<NodePointer> children;
  // The slots that the node and its descendants set.
  SlotSet defined_slots;
  // These two are set by Prepare. The first holds those of `defined_slots` that are required.
  SlotSet output_slots;
  SlotSet free_slots;
  // Reading a row has an effect whose time or count can be observed, so nothing may read ahead. Prepare adds the
  // effects of the node's expressions, subqueries and descendants.
  bool has_side_effects = false;

 protected:
  // Null children are dropped. Throws 54001 if the tree is too deep to execute.
  explicit Node(SlotSet own_slots, NodePointer first_child = nullptr, NodePointer second_child = nullptr);

  // Returns the slots that the node itself reads. `output_slots` is set, so it can drop what nothing needs.
  virtual SlotSet PrepareSelf(Program& /*program*/) { return {}; }

 private:
  size_t height_ = 1;
};

// Completes a node whose operator is constructed from the node and the execution.
template <typename NodeType, typename OperatorType>
class NodeWithOperator : public NodeType {
 public:
  using NodeType::NodeType;

  [[nodiscard]] std::unique_ptr<Operator> CreateOperator(Execution& execution) const override {
    return std::make_unique<OperatorType>(*this, execution);
  }
};

struct SubqueryPlan {
  Subquery* subquery = nullptr;
  // Null if the subquery has become a join.
  NodePointer root;
  bool is_prepared = false;
  // Each evaluation runs it again, even for the same operands.
  bool is_volatile = false;
};

struct CtePlan {
  // Null if its only reference has absorbed it, or if it has none.
  NodePointer root;
  SlotRange result;
  Slot version_slot = 0;
  std::string name;
  bool has_readers = false;
};

// A planned statement. Executions only read it, apart from the last results that its expressions keep.
struct Program {
  // The slots that evaluating `expression` reads, also in its subqueries.
  SlotSet ListUsedSlots(const Expression& expression);
  SlotSet ListUsedSlots(std::span<const Expression> expressions);
  SlotSet ListUsedSlots(const std::optional<Expression>& expression);
  void PrepareSubquery(size_t index);

  // Of the session that plans or executes it.
  ExecutionContext* context;
  std::vector<TypeId> slot_types;
  std::deque<Subquery> bound_subqueries;
  std::vector<SubqueryPlan> subqueries;
  std::vector<CtePlan> ctes;
  NodePointer root;
  SlotRange result;
  // While planning. The count grows with each side effect that Prepare finds.
  StackGuard stack_guard;
  size_t side_effect_count = 0;
};

}  // namespace hexad::sql
