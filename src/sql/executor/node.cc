#include "sql/executor/node.h"

#include <numeric>

#include "sql/functions/registry.h"
#include "sql/limits.h"

namespace hexad::sql {
namespace {

// The time at which a random value is drawn cannot be observed.
bool IsOrderedCall(const Expression& node) {
  if (node.kind != ExpressionKind::kFunction) return false;
  const Function& function = GetFunction(node.detail);
  return function.volatility == Volatility::kVolatile && function.name != "random" &&
         function.name != "gen_random_uuid";
}

}  // namespace

SlotSet::SlotSet(std::vector<Slot> slots) : slots_(std::move(slots)) {
  std::ranges::sort(slots_);
  slots_.erase(std::ranges::unique(slots_).begin(), slots_.end());
}

SlotSet::SlotSet(SlotRange range) : slots_(ListSlots(range)) {}

bool SlotSet::Includes(const SlotSet& other) const {
  return std::ranges::all_of(other.slots_, [this](Slot slot) { return Contains(slot); });
}

SlotSet& SlotSet::operator|=(const SlotSet& other) {
  if (Includes(other)) return *this;
  if (slots_.empty() || slots_.back() < other.slots_.front()) {
    slots_.insert(slots_.end(), other.slots_.begin(), other.slots_.end());
    return *this;
  }
  std::vector<Slot> slots;
  std::ranges::set_union(slots_, other.slots_, std::back_inserter(slots));
  slots_ = std::move(slots);
  return *this;
}

SlotSet SlotSet::operator&(const SlotSet& other) const {
  SlotSet result;
  std::ranges::set_intersection(slots_, other.slots_, std::back_inserter(result.slots_));
  return result;
}

SlotSet SlotSet::operator-(const SlotSet& other) const {
  SlotSet result;
  std::ranges::set_difference(slots_, other.slots_, std::back_inserter(result.slots_));
  return result;
}

std::vector<Slot> ListSlots(SlotRange range) {
  std::vector<Slot> slots(range.count);
  std::iota(slots.begin(), slots.end(), range.first);
  return slots;
}

Node::Node(SlotSet own_slots, NodePointer first_child, NodePointer second_child) : defined_slots(std::move(own_slots)) {
  for (NodePointer* child : {&first_child, &second_child}) {
    if (*child == nullptr) continue;
    defined_slots |= (*child)->defined_slots;
    height_ = std::max(height_, (*child)->height_ + 1);
    children.push_back(std::move(*child));
  }
  if (height_ > kMaxPlanHeight) {
    throw Error(sql_state::kStatementTooComplex, "query plan exceeds the limit of {} levels", kMaxPlanHeight);
  }
}

void Node::Prepare(const SlotSet& required_slots, Program& program) {
  program.stack_guard.CheckDepth();
  program.context->transaction.CheckForInterrupt();
  output_slots = required_slots & defined_slots;
  const size_t side_effect_count = program.side_effect_count;
  if (has_side_effects) ++program.side_effect_count;
  SlotSet used_slots = PrepareSelf(program);
  for (auto child = children.rbegin(); child != children.rend(); ++child) {
    SlotSet needed_slots = used_slots;
    (*child)->Prepare(needed_slots |= output_slots, program);
    used_slots |= (*child)->free_slots;
    (*child)->defined_slots = {};
  }
  free_slots = used_slots - defined_slots;
  has_side_effects = program.side_effect_count > side_effect_count;
}

SlotSet Program::ListUsedSlots(std::span<const Expression> expressions) {
  using enum ExpressionKind;
  std::vector<Slot> slots;
  const auto add_slots = [&](const Expression& node) {
    if (node.kind == kColumn || node.kind == kOuterColumn || node.kind == kComputedColumn) slots.push_back(node.detail);
    if (IsOrderedCall(node)) ++side_effect_count;
    if (node.kind != kSubquery) return;
    PrepareSubquery(node.detail);
    const SubqueryPlan& plan = subqueries[node.detail];
    if (plan.root->has_side_effects) ++side_effect_count;
    const SlotSet outer_slots = plan.root->free_slots - SlotSet(plan.subquery->operand_slots);
    std::ranges::copy(outer_slots.GetSlots(), std::back_inserter(slots));
  };
  for (const Expression& expression : expressions) VisitNodes(expression, add_slots);
  return SlotSet(std::move(slots));
}

SlotSet Program::ListUsedSlots(const Expression& expression) { return ListUsedSlots(std::span(&expression, 1)); }

SlotSet Program::ListUsedSlots(const std::optional<Expression>& expression) {
  return expression ? ListUsedSlots(*expression) : SlotSet();
}

void Program::PrepareSubquery(size_t index) {
  SubqueryPlan& plan = subqueries[index];
  if (plan.root != nullptr && !std::exchange(plan.is_prepared, true)) {
    plan.root->Prepare(SlotSet(plan.subquery->result), *this);
  }
}

}  // namespace hexad::sql
