// Exact decimal numbers. Results have the scale that PostgreSQL gives them; one that needs more than
// kMaxNumericDigits digits throws 22003, and is never rounded to fit.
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

Numeric ParseNumeric(std::string_view text);
void AppendNumericText(const Numeric& value, std::string& output);
Numeric DecodeBinaryNumeric(std::string_view bytes);
void AppendBinaryNumeric(const Numeric& value, std::string& output);

// The decimal digits of the coefficient's magnitude; empty for zero.
std::string FormatCoefficient(const Numeric& value);

std::strong_ordering CompareNumerics(const Numeric& left, const Numeric& right);
Numeric ComputeNumeric(ArithmeticOperator arithmetic_operator, const Numeric& left, const Numeric& right);
// Rounds half away from zero.
Numeric RoundNumeric(const Numeric& value, int32_t scale);
Numeric ApplyNumericModifier(const Numeric& value, NumericModifier modifier);

}  // namespace hexad::sql
