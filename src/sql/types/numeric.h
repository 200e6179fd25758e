// Exact decimal numbers. Results have the scale that PostgreSQL gives them; one that needs more than
// kMaxNumericDigits digits throws 22003, and is never rounded to fit. Each Value here is a Numeric or a WideNumeric.
#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "sql/types.h"

namespace hexad::sql {

struct NumericModifier {
  static NumericModifier Decode(int32_t modifier);

  int32_t precision;
  int32_t scale;
};

Value ParseNumeric(std::string_view text);
void AppendNumericText(const Value& value, std::string& output);
Value DecodeBinaryNumeric(std::string_view bytes);
void AppendBinaryNumeric(const Value& value, std::string& output);

WideNumeric WidenNumeric(const Value& value);

std::strong_ordering CompareNumerics(const Value& left, const Value& right);
Value ComputeNumeric(ArithmeticOperator arithmetic_operator, const Value& left, const Value& right);
// Rounds half away from zero.
Value RoundNumeric(const Value& value, int32_t scale);
Value ApplyNumericModifier(const Value& value, NumericModifier modifier);

}  // namespace hexad::sql
