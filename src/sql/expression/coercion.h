// PostgreSQL's rules for choosing and converting types (chapter "Type Conversion" of its manual).
#pragma once

#include <optional>
#include <span>

#include "sql/types.h"

namespace hexad::sql {

enum class TypeCategory {
  kUnknown,
  kBoolean,
  kNumber,
  kString,
  kDateTime,
  kBytea,
  kUuid,
  kTime,
  kInterval,
  kJson,
  kEnum,
  kArray,
  kObjectId,
  kInternalChar
};

TypeCategory GetCategory(TypeId type);
// pg_type.typcategory, which is coarser.
char GetPostgresCategory(TypeId type);
inline bool AreInOneCategory(TypeId left, TypeId right) {
  return GetPostgresCategory(left) == GetPostgresCategory(right);
}
bool IsInteger(TypeId type);
// Whether every value of `source` is also a value of `target`, with the same representation and order.
bool IsRelabeling(TypeId source, TypeId target);

// The type in which a binary operator compares or combines its operands, if there is one.
std::optional<TypeId> FindOperandType(TypeId left, TypeId right);
// The type of a CASE, COALESCE or IN list whose items so far have type `current`, after an item of type `next`.
std::optional<TypeId> FindCommonType(TypeId current, TypeId next);

// Applies the arguments of a type name, as in numeric(10, 2).
Type MakeType(TypeId id, std::span<const int64_t> arguments);

// What information_schema.columns reports about a type. The precision of an integer is in bits.
struct TypeDimensions {
  std::optional<int64_t> length;
  std::optional<int64_t> precision;
  std::optional<int64_t> scale;
};
TypeDimensions GetDimensions(Type type);

}  // namespace hexad::sql
