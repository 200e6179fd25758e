// One lexical pass over a query before libpg_query sees it. The library recurses without checking its stack, and its
// cost grows with the product of size and depth, so both are bounded here. The same pass separates the literals from
// the rest of the text, so that queries which differ only in their literals can share a parse tree.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace hexad::sql {

inline constexpr size_t kMaxQueryBytes = size_t{128} << 20;
inline constexpr size_t kMaxQueryTokens = 1'000'000;
inline constexpr size_t kMaxQueryDepth = 400;
// Bounds the token count times the depth.
inline constexpr size_t kMaxQueryComplexity = 16'000'000;

// The bytes of a number, or of a string with its quotes.
struct LiteralRange {
  uint32_t offset = 0;
  uint32_t size = 0;
};

struct QueryShape {
  // The text with a placeholder for each literal. Empty if the query has a lexical feature that prevents sharing.
  std::string key;
  std::vector<LiteralRange> literals;
};

// Throws 54000 or 54001 beyond the limits above, and 0A000 for an assignment to a list of columns. Leaves syntax errors
// to the parser.
QueryShape ComputeQueryShape(std::string_view text);
// Throws 54001, naming kMaxQueryDepth.
[[noreturn]] void ThrowNestingTooDeep();

}  // namespace hexad::sql
