// Conversion, comparison and arithmetic of values, with PostgreSQL's results and SQLSTATEs. Failures throw
// engine::Error. No value passed to these functions is NULL.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "absl/time/time.h"
#include "runtime/clock.h"
#include "sql/value.h"

namespace hexad::sql {

// Decoding or casting a larger text or bytea value throws 54000.
inline constexpr size_t kMaxValueBytes = size_t{1} << 20;
// Bounds the digits of a numeric, and its scale.
inline constexpr int kMaxNumericDigits = 1000;
// The modifiers of char, varchar and numeric are offset by this (VARHDRSZ).
inline constexpr int32_t kModifierOffset = 4;

// The session's TimeZone setting. Copyable and cheap.
class TimeZone {
 public:
  // UTC.
  TimeZone() = default;
  // Accepts an IANA name in any case, a number of hours east of UTC, or a fixed POSIX zone such as "GMT-05:00", which
  // counts west. Throws 22023 for anything else. `shown_name` receives the name that SHOW returns.
  static TimeZone Load(std::string_view name, std::string* shown_name = nullptr);

  // Both count seconds east of UTC. For a skipped local time that is the offset before the transition, and for a
  // repeated one the offset after it.
  [[nodiscard]] int64_t FindOffset(absl::Time instant) const;
  [[nodiscard]] int64_t FindLocalOffset(absl::CivilSecond local_time) const;

 private:
  // UTC for a fixed zone: Abseil never frees a zone, so it loads only those of the IANA database.
  absl::TimeZone rules_;
  int64_t fixed_offset_seconds_ = 0;
};

enum class Format : int16_t { kText = 0, kBinary = 1 };

inline bool IsFloat(TypeId type) { return type == TypeId::kFloat4 || type == TypeId::kFloat8; }

// The name that error messages use, such as "character varying(10)".
std::string FormatTypeName(Type type);
// Looks up a name as the parser normalizes it, such as "int4", "bpchar" or "timestamptz". Floats are not found.
std::optional<TypeId> FindTypeByName(std::string_view name);
std::optional<TypeId> FindTypeByOid(uint32_t oid);
// pg_type.typlen: the size of the binary format, or -1 if it varies.
int16_t GetTypeLength(TypeId type);

// Throws 22021 unless `text` is UTF-8 without zero bytes.
void ValidateText(std::string_view text);

// Converts a time point to the value of a timestamptz.
int64_t ConvertToTimestamp(WallTime time);

// Decodes into `value`, reusing its capacity. Validates UTF-8. Applies no modifier.
void DecodeValue(TypeId type, Format format, std::string_view bytes, const TimeZone& time_zone, Value& value);
void AppendEncodedValue(TypeId type, Format format, const Value& value, const TimeZone& time_zone, std::string& output);

// In increasing order of permissiveness.
enum class CastContext { kImplicit, kAssignment, kExplicit };

bool CanCast(TypeId source, TypeId target, CastContext context);
// Converts in place, then applies target.modifier (rounding, padding, or a length check).
void CastValue(TypeId source, Type target, CastContext context, const TimeZone& time_zone, Value& value);

// C collation; kChar ignores trailing spaces.
std::strong_ordering CompareValues(TypeId type, const Value& left, const Value& right);

enum class ArithmeticOperator { kAdd, kSubtract, kMultiply, kDivide, kModulo };

// left = left OPERATOR right, where both and the result have `type`: a number type. Checks overflow. Floats have no
// kModulo.
void ApplyArithmetic(ArithmeticOperator arithmetic_operator, TypeId type, Value& left, const Value& right);

}  // namespace hexad::sql
