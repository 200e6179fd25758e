// An explicit-state model checker. A model has a trivially copyable `State`, whose default is the initial one, and:
//
//   void ListSteps(const State&, const StepVisitor<State>& try_step) const;
//   bool NormalizeState(State&) const;              Applies forced steps. False rejects a state that is out of bounds.
//   uint64_t GetFingerprint(const State&) const;    Equal for states that need only one visit.
//   std::string FindViolation(const State&) const;  Empty if there is none.
//
// Visited states are stored as 64-bit fingerprints, so n states include a collision with probability n^2 / 2^65.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <cstring>
#include <deque>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "simulation/random.h"

namespace hexad::simulation {

// A set of copies or of records.
using Mask = unsigned;
constexpr Mask GetBit(int index) { return 1U << index; }
constexpr Mask GetLowestBit(Mask mask) { return mask & -mask; }
constexpr bool IsSubset(Mask subset, Mask superset) { return (subset & ~superset) == 0; }

template <typename Value>
uint64_t HashBytes(const Value& value, uint64_t seed = 0) {
  static_assert(std::has_unique_object_representations_v<Value>);
  uint64_t words[(sizeof value + 7) / 8 + 1] = {};
  std::memcpy(words, &value, sizeof value);
  uint64_t hash = (seed + 1) * 0x9e3779b97f4a7c15;
  for (const uint64_t word : words) {
    hash = (hash ^ word) * 0xbf58476d1ce4e5b9;
    hash ^= hash >> 31;
  }
  return hash;
}

// Formatted only for a counterexample.
struct Step {
  // {0} is `subject`, and {1} is `value`.
  const char* format;
  const char* subject = "";
  int value = 0;
};

template <typename State>
class StepVisitor {
 public:
  StepVisitor(const State& state, absl::FunctionRef<void(State&, const Step&)> visit) : state_(state), visit_(visit) {}

  // If `is_enabled`, visits the state that `apply_step` makes of a copy of the current one.
  void operator()(bool is_enabled, const Step& step, const auto& apply_step) const {
    if (is_enabled) {
      State next = state_;
      apply_step(next);
      visit_(next, step);
    }
  }

 private:
  const State& state_;
  absl::FunctionRef<void(State&, const Step&)> visit_;
};

struct SearchResult {
  size_t state_count = 0;
  std::string violation;
  std::vector<Step> trace;

  [[nodiscard]] std::string FormatCounterexample() const {
    std::string text;
    for (size_t index = 0; index < trace.size() && !violation.empty(); ++index) {
      const Step& step = trace[index];
      text += fmt::format("{:3}. {}\n", index + 1, fmt::format(fmt::runtime(step.format), step.subject, step.value));
    }
    return text + violation;
  }
};

template <typename State>
void VisitSuccessors(const auto& model, const State& state, const auto& visit_state) {
  const auto visit_if_in_bounds = [&](State& next, const Step& step) {
    if (model.NormalizeState(next)) visit_state(next, step);
  };
  model.ListSteps(state, StepVisitor<State>(state, visit_if_in_bounds));
}

enum class SearchOrder { kBreadthFirst, kDepthFirst };

// Stops at the first state for which `check_state` returns a nonempty string. Breadth first gives a shortest trace.
template <typename State>
SearchResult SearchStates(const auto& model, State state, const auto& check_state, SearchOrder order) {
  const uint64_t root = model.GetFingerprint(state);
  absl::flat_hash_map<uint64_t, uint64_t> parents{{root, root}};
  std::vector<uint64_t> path;
  SearchResult result;
  for (std::deque<State> queue{state}; !queue.empty() && path.empty();) {
    const State current = queue.front();
    const uint64_t parent = model.GetFingerprint(current);
    queue.pop_front();
    VisitSuccessors(model, current, [&](const State& next, const Step&) {
      uint64_t fingerprint = model.GetFingerprint(next);
      if (!path.empty() || !parents.try_emplace(fingerprint, parent).second) return;
      order == SearchOrder::kDepthFirst ? queue.push_front(next) : queue.push_back(next);
      result.violation = check_state(next);
      for (; !result.violation.empty() && fingerprint != root; fingerprint = parents[fingerprint]) {
        path.push_back(fingerprint);
      }
    });
  }
  for (; !path.empty(); path.pop_back()) {
    bool is_found = false;
    VisitSuccessors(model, State(state), [&](const State& next, const Step& step) {
      if (model.GetFingerprint(next) != path.back() || std::exchange(is_found, true)) return;
      state = next;
      result.trace.push_back(step);
    });
  }
  result.state_count = parents.size();
  return result;
}

template <typename Model, typename State = typename Model::State>
SearchResult SearchAllStates(const Model& model) {
  const auto find_violation = [&](const State& state) { return model.FindViolation(state); };
  return SearchStates(model, State{}, find_violation, SearchOrder::kBreadthFirst);
}

// For a model with too many states. Each kind of step has a random weight, which changes about every fifth step, so
// that some kinds are long delayed.
template <typename Model, typename State = typename Model::State>
SearchResult WalkRandomly(const Model& model, int walk_count) {
  constexpr size_t kWalkLength = 50;
  Random random(1);
  SearchResult result;
  for (uint64_t salt = 0; walk_count > 0 && result.violation.empty(); --walk_count) {
    State state{};
    for (result.trace.clear(); result.trace.size() < kWalkLength && result.violation.empty(); ++result.state_count) {
      if (random.DrawIndex(5) == 0) salt = random.DrawBits();
      uint64_t total_weight = 0;
      const State current = state;
      const uint64_t current_hash = HashBytes(current);
      result.trace.push_back({"no step is enabled"});
      VisitSuccessors(model, current, [&](const State& next, const Step& step) {
        if (HashBytes(next) == current_hash) return;
        const uint64_t weight = GetBit(HashBytes(std::hash<std::string_view>()(step.format), salt) % 6);
        total_weight += weight;
        if (random.DrawIndex(total_weight) >= weight) return;
        state = next;
        result.trace.back() = step;
      });
      result.violation = model.FindViolation(state);
    }
  }
  return result;
}

}  // namespace hexad::simulation
