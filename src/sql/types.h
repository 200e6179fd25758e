// Conversion, comparison and arithmetic of values, with PostgreSQL's results and SQLSTATEs. Failures throw
// engine::Error. No value passed to these functions is NULL.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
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

  bool operator==(const TimeZone&) const = default;

 private:
  // UTC for a fixed zone: Abseil never frees a zone, so it loads only those of the IANA database.
  absl::TimeZone rules_;
  int64_t fixed_offset_seconds_ = 0;
};

enum class Format : int16_t { kText = 0, kBinary = 1 };

enum class IntervalStyle : uint8_t { kPostgres, kIso8601 };

struct EnumType;

// Looks up the catalog objects that values refer to. Its methods may suspend, and throw if the object does not exist.
class ObjectResolver {
 public:
  virtual ~ObjectResolver() = default;
  // The reference lasts until the next call.
  virtual const EnumType& GetEnumType(TypeId type) = 0;
  // `type` is one for which IsObjectName holds.
  virtual Oid ParseObjectName(TypeId type, std::string_view text) = 0;
  // Returns std::nullopt if no such object has `oid`.
  virtual std::optional<std::string> FormatObjectName(TypeId type, Oid oid) = 0;
};

// What the conversion of a value depends on, besides its type.
struct ValueContext {
  TimeZone time_zone;
  IntervalStyle interval_style = IntervalStyle::kPostgres;
  // May be null only if no value is of an enum type or names an object.
  ObjectResolver* resolver = nullptr;
  // The modifier of the column for which text is read. It gives the unit of a bare number in an interval.
  int32_t type_modifier = -1;
};

// A built-in type that is not an array type.
struct TypeDescriptor {
  TypeId id;
  // Zero if it has no array type.
  Oid array_oid;
  std::string_view catalog_name;
  // A modifier goes between these two.
  std::string_view display_name;
  std::string_view display_suffix;
  int16_t length;
};
std::span<const TypeDescriptor> ListBuiltinTypes();

inline bool IsFloat(TypeId type) { return type == TypeId::kFloat4 || type == TypeId::kFloat8; }
inline constexpr int64_t kNegativeFloatZero = INT64_MIN;
// Maps the float -0 to 0, which equals it, and returns any other value of `type` unchanged.
inline int64_t NormalizeZero(TypeId type, int64_t value) {
  return value == kNegativeFloatZero && IsFloat(type) ? 0 : value;
}
inline bool IsJson(TypeId type) { return type == TypeId::kJson || type == TypeId::kJsonb; }
inline bool IsObjectName(TypeId type) {
  return type == TypeId::kRegproc || type == TypeId::kRegclass || type == TypeId::kRegtype ||
         type == TypeId::kRegnamespace;
}
inline bool IsObjectId(TypeId type) { return type == TypeId::kOid || IsObjectName(type); }
// False for json and its array type, whose values cannot be compared, sorted or indexed.
bool HasOrdering(TypeId type);
// Whether the output or input of a value needs ValueContext::resolver.
bool NeedsResolver(TypeId type);

// The name that error messages use, such as "character varying(10)". Without `resolver`, that of an enum is its OID.
std::string FormatTypeName(Type type, ObjectResolver* resolver = nullptr);
// Looks up a built-in type's name as the parser normalizes it, such as "int4", "bpchar", "timestamptz" or "_text".
std::optional<TypeId> FindTypeByName(std::string_view name);
// Does not check that a user-defined type exists.
std::optional<TypeId> FindTypeByOid(uint32_t oid);
// pg_type.typlen: the size of the binary format, or -1 if it varies.
int16_t GetTypeLength(TypeId type);

// Throws 22021 unless `text` is UTF-8 without zero bytes.
void ValidateText(std::string_view text);

// Converts a time point to the value of a timestamptz.
int64_t ConvertToTimestamp(WallTime time);

// Decodes into `value`, reusing its capacity. Validates UTF-8. Applies no modifier.
void DecodeValue(TypeId type, Format format, std::string_view bytes, const ValueContext& context, Value& value);
void AppendEncodedValue(TypeId type, Format format, const Value& value, const ValueContext& context,
                        std::string& output);

// In increasing order of permissiveness.
enum class CastContext { kImplicit, kAssignment, kExplicit };

bool CanCast(TypeId source, TypeId target, CastContext context);
// Whether the result of the cast depends on the settings or on the catalog.
bool IsCastSessionDependent(TypeId source, TypeId target);
// Converts in place, which may give NULL, then applies target.modifier (rounding, padding, or a length check).
void CastValue(TypeId source, Type target, CastContext cast_context, const ValueContext& context, Value& value);

// C collation; kChar ignores trailing spaces. `type` has an ordering.
std::strong_ordering CompareValues(TypeId type, const Value& left, const Value& right);

enum class ArithmeticOperator { kAdd, kSubtract, kMultiply, kDivide, kModulo };

// left = left OPERATOR right, where both and the result have `type`: a number type. Checks overflow. Floats have no
// kModulo.
void ApplyArithmetic(ArithmeticOperator arithmetic_operator, TypeId type, Value& left, const Value& right);

}  // namespace hexad::sql
