// Divides a match among the parenthesized groups of its pattern, by PostgreSQL's rules. RE2 follows Perl's.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "sql/functions/regex_syntax.h"

namespace hexad::sql {

// A nondeterministic automaton, in which each part of the pattern has its own entry and exit. Immutable.
class RegexGroupFinder {
 public:
  explicit RegexGroupFinder(RegexNode root);
  RegexGroupFinder(const RegexGroupFinder&) = delete;
  RegexGroupFinder& operator=(const RegexGroupFinder&) = delete;

  // `groups[0]` is a match within `text`. Sets each other item, to a null view if its group has no part in the match.
  // `count_steps` gets the work since its last call, and may throw or yield.
  void FindGroups(std::string_view text, std::span<std::string_view> groups,
                  absl::FunctionRef<void(size_t)> count_steps) const;

 private:
  class Search;
  using State = uint32_t;

  struct Transition {
    State target = 0;
    // A character set or a constraint. Null if the transition is unconditional.
    const RegexNode* label = nullptr;
  };

  // No path within a part leads to its entry, or away from its exit.
  struct Part {
    enum class Kind : uint8_t { kWithoutGroups, kSequence, kAlternation, kIteration, kGroup };

    Kind kind = Kind::kWithoutGroups;
    State entry = 0;
    State exit = 0;
    uint32_t group_number = 0;
    std::vector<Part> children;
    // The state after each child of a sequence, or after each iteration. An unbounded iteration has one for all.
    std::vector<State> continuations;
  };

  State AddState();
  void AddTransition(State source, State target, const RegexNode* label = nullptr);
  Part CreatePart(Part::Kind kind);
  Part BuildPart(const RegexNode& node, bool finds_groups);
  Part BuildSequence(std::span<const RegexNode> nodes, bool finds_groups);
  Part BuildRepetition(const RegexNode& atom, uint32_t min_count, uint32_t max_count, bool finds_groups);
  Part ConcatenateParts(std::vector<Part> parts);

  const RegexNode syntax_;
  // By state. The second has the reversed transitions.
  std::vector<std::vector<Transition>> successors_;
  std::vector<std::vector<Transition>> predecessors_;
  Part root_;
};

}  // namespace hexad::sql
