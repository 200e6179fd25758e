#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

namespace hexad::sql {

// Each enumerator is PostgreSQL's type OID.
enum class TypeId : uint32_t {
  kBoolean = 16,
  kBytea = 17,
  kInt8 = 20,
  kInt2 = 21,
  kInt4 = 23,
  kText = 25,
  kFloat4 = 700,  // The float types are for parameters and the expressions that use them, not for columns.
  kFloat8 = 701,
  kUnknown = 705,  // A literal or parameter whose type is not yet inferred.
  kChar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTimestamp = 1114,
  kTimestampTz = 1184,
  kNumeric = 1700,
  kUuid = 2950,
};

struct Type {
  TypeId id = TypeId::kUnknown;
  // PostgreSQL's atttypmod (length, or precision and scale), or -1.
  int32_t modifier = -1;

  bool operator==(const Type&) const = default;
};

// coefficient / 10^scale, with at most 38 digits.
struct Numeric {
  __int128 coefficient = 0;
  int32_t scale = 0;
};

// A numeric of any size, as the decimal digits of its coefficient.
struct WideNumeric {
  // Without leading zeros, so empty for zero.
  std::string digits;
  int32_t scale = 0;
  bool is_negative = false;
};

// A value whose type is known from context:
//   std::monostate  NULL
//   int64_t         boolean, the integers, date (days since 2000-01-01), timestamps (microseconds since then),
//                   floats (in the encoding of sql/types/float.h, which sorts as they do)
//   Numeric         numeric
//   WideNumeric     numeric, only if it has too many digits for a Numeric
//   std::string     text, varchar, char, bytea, uuid (16 bytes)
using Value = std::variant<std::monostate, int64_t, Numeric, std::string, WideNumeric>;

inline bool IsNull(const Value& value) { return std::holds_alternative<std::monostate>(value); }

}  // namespace hexad::sql
