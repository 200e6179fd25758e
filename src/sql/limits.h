// The limits that docs/sql.md states, except those of the query text (sql/parser/query_shape.h) and of values.
#pragma once

#include <cstddef>

namespace hexad::sql {

// Of the strings in a primary key or an index key.
inline constexpr size_t kMaxKeyBytes = 2048;
inline constexpr size_t kMaxNameBytes = 63;
inline constexpr size_t kMaxTableColumns = 1600;
inline constexpr size_t kMaxResultColumns = 1664;
inline constexpr size_t kMaxIndexColumns = 32;
inline constexpr size_t kMaxParameters = 65535;
// BETWEEN, IN and CASE repeat their first operand, so a statement can have more expression nodes than tokens.
inline constexpr size_t kMaxExpressionNodes = 1'000'000;
// A long literal counts as several nodes.
inline constexpr size_t kLiteralBytesPerNode = 256;
// Queries, FROM items and window calls in one statement, and the columns of all of them.
inline constexpr size_t kMaxQueryRelations = 4000;
inline constexpr size_t kMaxQuerySlots = 100'000;
// That are joined at one level of a query.
inline constexpr size_t kMaxJoinedSources = 100;
inline constexpr size_t kMaxPlanHeight = 2000;
// Of the strings in one result row, which can repeat a column many times.
inline constexpr size_t kMaxResultRowBytes = size_t{64} << 20;

}  // namespace hexad::sql
