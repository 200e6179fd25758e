// smallint, integer, bigint and boolean.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types.h"

namespace hexad::sql {

inline bool IsInRange(TypeId type, int64_t value) {
  return type == TypeId::kInt8 ||
         (type == TypeId::kInt4 ? value == static_cast<int32_t>(value) : value == static_cast<int16_t>(value));
}

[[noreturn]] void ThrowIntegerOutOfRange(TypeId type);
[[noreturn]] void ThrowDivisionByZero();

int64_t ParseInteger(TypeId type, std::string_view text);
void AppendIntegerText(int64_t value, std::string& output);
int64_t ComputeInteger(ArithmeticOperator arithmetic_operator, TypeId type, int64_t left, int64_t right);

// The value of true, yes, on, false, no or off, of a unique prefix of these, or of 1 or 0. Ignores case.
std::optional<bool> FindBooleanWord(std::string_view word);
bool ParseBoolean(std::string_view text);

}  // namespace hexad::sql
