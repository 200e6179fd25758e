#include "sql/types/integer.h"

#include <charconv>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types/conversion.h"

namespace hexad::sql {

void ThrowIntegerOutOfRange(TypeId type) {
  throw engine::Error(sql_state::kNumericValueOutOfRange, "{} out of range", FormatTypeName({type}));
}

void ThrowDivisionByZero() { throw engine::Error(sql_state::kDivisionByZero, "division by zero"); }

int64_t ParseInteger(TypeId type, std::string_view text) {
  std::string_view digits = TrimSpaces(text);
  if (digits.size() > 1 && digits[0] == '+' && IsDigit(digits[1])) digits.remove_prefix(1);
  int64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error == std::errc::result_out_of_range || !IsInRange(type, value)) [[unlikely]] {
    throw engine::Error(sql_state::kNumericValueOutOfRange, "value {} is out of range for type {}", QuoteInput(text),
                        FormatTypeName({type}));
  }
  if (error != std::errc() || end != digits.end()) [[unlikely]] {
    ThrowInvalidSyntax(type, text);
  }
  return value;
}

void AppendIntegerText(int64_t value, std::string& output) {
  const fmt::format_int digits(value);
  output.append(digits.data(), digits.size());
}

int64_t ComputeInteger(ArithmeticOperator arithmetic_operator, TypeId type, int64_t left, int64_t right) {
  int64_t result = 0;
  bool has_overflowed = false;
  switch (arithmetic_operator) {
    case ArithmeticOperator::kAdd:
      has_overflowed = __builtin_add_overflow(left, right, &result);
      break;
    case ArithmeticOperator::kSubtract:
      has_overflowed = __builtin_sub_overflow(left, right, &result);
      break;
    case ArithmeticOperator::kMultiply:
      has_overflowed = __builtin_mul_overflow(left, right, &result);
      break;
    case ArithmeticOperator::kDivide:
      if (right == 0) ThrowDivisionByZero();
      has_overflowed = left == INT64_MIN && right == -1;
      if (!has_overflowed) result = left / right;
      break;
    case ArithmeticOperator::kModulo:
      if (right == 0) ThrowDivisionByZero();
      result = right == -1 ? 0 : left % right;
      break;
  }
  if (has_overflowed || !IsInRange(type, result)) [[unlikely]] {
    ThrowIntegerOutOfRange(type);
  }
  return result;
}

std::optional<bool> FindBooleanWord(std::string_view word) {
  const auto is_prefix_of = [word](std::string_view keyword, size_t min_size = 1) {
    return word.size() >= min_size && EqualsIgnoringCase(word, keyword.substr(0, word.size()));
  };
  if (is_prefix_of("true") || is_prefix_of("yes") || is_prefix_of("on", 2) || word == "1") return true;
  if (is_prefix_of("false") || is_prefix_of("no") || is_prefix_of("off", 2) || word == "0") return false;
  return std::nullopt;
}

bool ParseBoolean(std::string_view text) {
  if (const std::optional<bool> value = FindBooleanWord(TrimSpaces(text))) return *value;
  ThrowInvalidSyntax(TypeId::kBoolean, text);
}

}  // namespace hexad::sql
