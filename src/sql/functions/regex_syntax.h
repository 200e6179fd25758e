// Parses PostgreSQL's regular expressions, and spells them for RE2 with constructs whose meaning is the same in both.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace hexad::sql {

inline constexpr char kInvalidRegularExpression[] = "2201B";

struct RegexOptions {
  bool ignores_case = false;
  // The caller uses the extent of the match, which for a non-greedy quantifier follows other rules in PostgreSQL.
  bool needs_extent = false;

  bool operator==(const RegexOptions&) const = default;
};

// Both ends are included.
struct CodePointRange {
  char32_t first = 0;
  char32_t last = 0;
};

struct RegexNode {
  enum class Kind : uint8_t {
    kCharacterSet,
    kTextStart,
    kTextEnd,
    kWordBoundary,
    kNoWordBoundary,
    kSequence,
    kAlternation,
    // These two have one child.
    kRepetition,
    kGroup,
  };
  static constexpr uint32_t kUnbounded = UINT32_MAX;

  Kind kind = Kind::kSequence;
  // It is a kGroup, or has one among its descendants.
  bool has_groups = false;
  // Of a kRepetition.
  uint32_t min_count = 0;
  uint32_t max_count = 0;
  // Of a kGroup, from 1.
  uint32_t group_number = 0;
  // The nodes of the subtree, with a copy for each bounded repetition.
  size_t expanded_size = 1;
  // Of a kCharacterSet: ascending and disjoint.
  std::vector<CodePointRange> ranges;
  std::vector<RegexNode> children;
};

struct RegexSyntax {
  RegexNode root;
  size_t group_count = 0;
};

// Classes and case follow the C locale. Throws 2201B for an invalid or too large pattern, and 0A000 for an unsupported
// one.
RegexSyntax ParseRegex(std::string_view pattern, RegexOptions options);
// The result has no capturing groups.
std::string FormatForRe2(const RegexNode& root);

}  // namespace hexad::sql
