#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

namespace hexad::sql {

// PostgreSQL's type OID. Array types and user-defined types are valid without an enumerator.
enum class TypeId : uint32_t {
  kBoolean = 16,
  kBytea = 17,
  kInternalChar = 18,  // "char"
  kName = 19,
  kInt8 = 20,
  kInt2 = 21,
  kInt2Vector = 22,
  kInt4 = 23,
  kRegproc = 24,
  kText = 25,
  kOid = 26,
  kOidVector = 30,
  kJson = 114,
  kFloat4 = 700,
  kFloat8 = 701,
  kUnknown = 705,  // A literal or parameter whose type is not yet inferred.
  kTextArray = 1009,
  kChar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTime = 1083,
  kTimestamp = 1114,
  kTimestampTz = 1184,
  kInterval = 1186,
  kNumeric = 1700,
  kRegclass = 2205,
  kRegtype = 2206,
  kUuid = 2950,
  kJsonb = 3802,
  kRegnamespace = 4089,
};

// Identifies a table, index, sequence, constraint, type or schema.
using Oid = uint32_t;
// Objects that users create have OIDs from this one on. An enum type has an even OID, and its array type the next.
inline constexpr Oid kFirstUserOid = 16384;

constexpr bool IsUserType(TypeId type) { return static_cast<Oid>(type) >= kFirstUserOid; }
constexpr bool IsEnum(TypeId type) { return IsUserType(type) && static_cast<Oid>(type) % 2 == 0; }

struct Type {
  TypeId id = TypeId::kUnknown;
  // PostgreSQL's atttypmod (length, or precision and scale), or -1. That of an array applies to its elements.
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
//   int64_t         boolean, the integers, OIDs, date (days since 2000-01-01), timestamps (microseconds since then),
//                   time (microseconds), floats (in the encoding of sql/types/float.h, which sorts as they do)
//   Numeric         numeric
//   WideNumeric     numeric, only if it has too many digits for a Numeric
//   std::string     text, varchar, char, name, "char", bytea, uuid (16 bytes), and the encodings of json, jsonb,
//                   interval, enums and arrays that their headers in sql/types describe
using Value = std::variant<std::monostate, int64_t, Numeric, std::string, WideNumeric>;

inline bool IsNull(const Value& value) { return std::holds_alternative<std::monostate>(value); }

}  // namespace hexad::sql
