// The rules, from the outside in:
// - In a sequence, each item is as long as possible, from the left. Adjacent items without groups count as one.
// - An alternation takes its first branch that matches.
// - x{m,n} with m > 0 is the sequence of x{m-1,n-1}, whose groups are ignored, and x.
// - In x{0,n} each iteration is as long as possible, and only the last one sets groups.
#include "sql/functions/regex_groups.h"

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "sql/functions/characters.h"

namespace hexad::sql {
namespace {

bool ContainsCodePoint(std::span<const CodePointRange> ranges, char32_t code_point) {
  const auto range = std::ranges::lower_bound(ranges, code_point, {}, &CodePointRange::last);
  return range != ranges.end() && range->first <= code_point;
}

bool IsWordByte(std::string_view text, size_t offset) {
  return offset < text.size() && (absl::ascii_isalnum(text[offset]) || text[offset] == '_');
}

bool SatisfiesConstraint(RegexNode::Kind constraint, std::string_view text, size_t offset) {
  if (constraint == RegexNode::Kind::kTextStart) return offset == 0;
  if (constraint == RegexNode::Kind::kTextEnd) return offset == text.size();
  const bool is_boundary = (offset > 0 && IsWordByte(text, offset - 1)) != IsWordByte(text, offset);
  return is_boundary == (constraint == RegexNode::Kind::kWordBoundary);
}

}  // namespace

// Positions are byte offsets into the text.
class RegexGroupFinder::Search {
 public:
  Search(const RegexGroupFinder& finder, std::string_view text, std::span<std::string_view> groups,
         absl::FunctionRef<void(size_t)> count_steps)
      : finder_(finder),
        text_(text),
        groups_(groups),
        count_steps_(count_steps),
        visit_numbers_(finder.successors_.size()) {}

  // `part` matches the text from `start` to `end`.
  void DivideMatch(const Part& part, size_t start, size_t end) {
    switch (part.kind) {
      case Part::Kind::kWithoutGroups:
        return;
      case Part::Kind::kGroup:
        groups_[part.group_number] = text_.substr(start, end - start);
        return DivideMatch(part.children[0], start, end);
      case Part::Kind::kAlternation:
        for (const Part& branch : part.children) {
          if (MatchesExactly(branch, start, end)) return DivideMatch(branch, start, end);
        }
        return;
      case Part::Kind::kSequence:
        return DivideSequence(part, start, end);
      case Part::Kind::kIteration:
        return DivideIteration(part, start, end);
    }
  }

 private:
  // Tells from which continuations of a part, at which positions, the rest of its match is possible.
  struct Suffixes {
    const Part& part;
    size_t start = 0;
    size_t end = 0;
    // By position and then by continuation. Empty until a choice needs it.
    std::vector<bool> flags;
  };

  void DivideSequence(const Part& part, size_t start, size_t end) {
    Suffixes suffixes{part, start, end};
    for (size_t index = 0; index < part.children.size(); ++index) {
      const Part& child = part.children[index];
      const size_t child_end = index + 1 == part.children.size() ? end : ChooseEnd(child, start, suffixes, index);
      DivideMatch(child, std::exchange(start, child_end), child_end);
    }
  }

  void DivideIteration(const Part& part, size_t start, size_t end) {
    const Part& atom = part.children[0];
    if (start == end && !MatchesExactly(atom, start, end)) return;
    Suffixes suffixes{part, start, end};
    for (size_t index = 0;; index = std::min(index + 1, part.continuations.size() - 1)) {
      const size_t iteration_end = ChooseEnd(atom, start, suffixes, index);
      if (iteration_end == end) return DivideMatch(atom, start, end);
      start = iteration_end;
    }
  }

  // The last end of a match of `child` from which the continuation at `index` can complete the parent's match.
  size_t ChooseEnd(const Part& child, size_t start, Suffixes& suffixes, size_t index) {
    ListEnds(child, start, suffixes.end);
    if (ends_.size() == 1) return ends_[0];
    const std::vector<State>& continuations = suffixes.part.continuations;
    if (suffixes.flags.empty()) {
      const size_t flag_count = (suffixes.end - suffixes.start + 1) * continuations.size();
      count_steps_(flag_count);
      suffixes.flags.resize(flag_count);
      Simulate(finder_.predecessors_, suffixes.part.exit, suffixes.part.entry, suffixes.end, start,
               [&](size_t position) {
                 size_t flag = (position - suffixes.start) * continuations.size();
                 for (const State state : continuations) suffixes.flags[flag++] = IsActive(state);
               });
    }
    while (ends_.size() > 1 && !suffixes.flags[(ends_.back() - suffixes.start) * continuations.size() + index])
      ends_.pop_back();
    return ends_.empty() ? suffixes.end : ends_.back();
  }

  bool MatchesExactly(const Part& part, size_t start, size_t end) {
    ListEnds(part, start, end);
    return !ends_.empty() && ends_.back() == end;
  }

  void ListEnds(const Part& part, size_t start, size_t max_end) {
    ends_.clear();
    Simulate(finder_.successors_, part.entry, part.exit, start, max_end, [&](size_t position) {
      if (IsActive(part.exit)) ends_.push_back(position);
    });
  }

  [[nodiscard]] bool IsActive(State state) const { return visit_numbers_[state] == visit_number_; }

  // Follows `transitions` from `first_state` at `position` towards `limit`, which may precede it, but not beyond
  // `last_state`. Calls `visit` at each position that has active states.
  void Simulate(const std::vector<std::vector<Transition>>& transitions, State first_state, State last_state,
                size_t position, size_t limit, absl::FunctionRef<void(size_t)> visit) {
    for (pending_states_.assign(1, first_state); !pending_states_.empty();) {
      ActivatePendingStates(transitions, last_state, position);
      visit(position);
      if (position == limit) return;
      const bool is_backward = limit < position;
      while (is_backward && !IsCharacterStart(text_[--position])) {
      }
      std::string_view rest = text_.substr(position);
      const char32_t code_point = TakeCodePoint(rest);
      if (!is_backward) position = text_.size() - rest.size();
      for (const Transition* transition : character_transitions_) {
        if (ContainsCodePoint(transition->label->ranges, code_point)) pending_states_.push_back(transition->target);
      }
    }
  }

  // Also activates the states that follow without a character, and sets `character_transitions_`.
  void ActivatePendingStates(const std::vector<std::vector<Transition>>& transitions, State last_state,
                             size_t position) {
    ++visit_number_;
    character_transitions_.clear();
    size_t step_count = 0;
    for (; !pending_states_.empty(); ++step_count) {
      const State state = pending_states_.back();
      pending_states_.pop_back();
      if (std::exchange(visit_numbers_[state], visit_number_) == visit_number_ || state == last_state) continue;
      for (const Transition& transition : transitions[state]) {
        if (transition.label != nullptr && transition.label->kind == RegexNode::Kind::kCharacterSet) {
          character_transitions_.push_back(&transition);
        } else if (transition.label == nullptr || SatisfiesConstraint(transition.label->kind, text_, position)) {
          pending_states_.push_back(transition.target);
        }
      }
    }
    count_steps_(step_count);
  }

  const RegexGroupFinder& finder_;
  const std::string_view text_;
  const std::span<std::string_view> groups_;
  const absl::FunctionRef<void(size_t)> count_steps_;
  // A state is active if it has the current number.
  std::vector<uint32_t> visit_numbers_;
  uint32_t visit_number_ = 0;
  std::vector<State> pending_states_;
  std::vector<const Transition*> character_transitions_;
  // Ascending. Set by ListEnds.
  std::vector<size_t> ends_;
};

RegexGroupFinder::RegexGroupFinder(RegexNode root) : syntax_(std::move(root)), root_(BuildPart(syntax_, true)) {}

void RegexGroupFinder::FindGroups(std::string_view text, std::span<std::string_view> groups,
                                  absl::FunctionRef<void(size_t)> count_steps) const {
  std::ranges::fill(groups.subspan(1), std::string_view());
  const size_t start = groups[0].data() - text.data();
  Search(*this, text, groups, count_steps).DivideMatch(root_, start, start + groups[0].size());
}

RegexGroupFinder::State RegexGroupFinder::AddState() {
  successors_.emplace_back();
  predecessors_.emplace_back();
  return static_cast<State>(successors_.size() - 1);
}

void RegexGroupFinder::AddTransition(State source, State target, const RegexNode* label) {
  successors_[source].push_back({target, label});
  predecessors_[target].push_back({source, label});
}

RegexGroupFinder::Part RegexGroupFinder::CreatePart(Part::Kind kind) {
  return {.kind = kind, .entry = AddState(), .exit = AddState()};
}

RegexGroupFinder::Part RegexGroupFinder::BuildPart(const RegexNode& node, bool finds_groups) {
  finds_groups &= node.has_groups;
  Part part;
  switch (node.kind) {
    case RegexNode::Kind::kSequence:
      part = BuildSequence(node.children, finds_groups);
      break;
    case RegexNode::Kind::kRepetition:
      part = BuildRepetition(node.children[0], node.min_count, node.max_count, finds_groups);
      break;
    case RegexNode::Kind::kGroup:
    case RegexNode::Kind::kAlternation:
      part = CreatePart(node.kind == RegexNode::Kind::kGroup ? Part::Kind::kGroup : Part::Kind::kAlternation);
      part.group_number = node.group_number;
      for (const RegexNode& child : node.children) {
        const Part& branch = part.children.emplace_back(BuildPart(child, finds_groups));
        AddTransition(part.entry, branch.entry);
        AddTransition(branch.exit, part.exit);
      }
      break;
    default:
      part = CreatePart(Part::Kind::kWithoutGroups);
      AddTransition(part.entry, part.exit, &node);
  }
  if (!finds_groups) part = {.entry = part.entry, .exit = part.exit};
  return part;
}

RegexGroupFinder::Part RegexGroupFinder::BuildSequence(std::span<const RegexNode> nodes, bool finds_groups) {
  std::vector<Part> parts;
  for (const RegexNode& node : nodes) {
    Part part = BuildPart(node, finds_groups);
    if (!node.has_groups && &node != nodes.data() && !(&node - 1)->has_groups) {
      AddTransition(std::exchange(parts.back().exit, part.exit), part.entry);
    } else {
      parts.push_back(std::move(part));
    }
  }
  return ConcatenateParts(std::move(parts));
}

RegexGroupFinder::Part RegexGroupFinder::BuildRepetition(const RegexNode& atom, uint32_t min_count, uint32_t max_count,
                                                         bool finds_groups) {
  const bool is_bounded = max_count != RegexNode::kUnbounded;
  if (finds_groups && min_count > 0) {
    std::vector<Part> parts;
    parts.push_back(
        BuildRepetition(atom, min_count - 1, is_bounded ? max_count - 1 : max_count, /*finds_groups=*/false));
    parts.push_back(BuildPart(atom, /*finds_groups=*/true));
    return ConcatenateParts(std::move(parts));
  }
  Part part = CreatePart(finds_groups && max_count > 0 ? Part::Kind::kIteration : Part::Kind::kWithoutGroups);
  State state = part.entry;
  const uint32_t copy_count = is_bounded ? max_count : std::max(min_count, 1U);
  for (uint32_t index = 0; index < copy_count; ++index) {
    if (index >= min_count) AddTransition(state, part.exit);
    Part copy = BuildPart(atom, finds_groups && index == 0);
    AddTransition(state, copy.entry);
    state = part.continuations.emplace_back(AddState());
    AddTransition(copy.exit, state);
    if (!is_bounded && index + 1 == copy_count) AddTransition(state, copy.entry);
    if (index == 0) part.children.push_back(std::move(copy));
  }
  AddTransition(state, part.exit);
  return part;
}

RegexGroupFinder::Part RegexGroupFinder::ConcatenateParts(std::vector<Part> parts) {
  Part sequence = CreatePart(Part::Kind::kSequence);
  State state = sequence.entry;
  for (const Part& part : parts) {
    AddTransition(std::exchange(state, part.exit), part.entry);
    sequence.continuations.push_back(state);
  }
  AddTransition(state, sequence.exit);
  sequence.children = std::move(parts);
  return sequence;
}

}  // namespace hexad::sql
