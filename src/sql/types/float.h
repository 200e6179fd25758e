// real and double precision.
//
// A value is a double, held in an int64_t. After NormalizeZero it sorts as PostgreSQL's floats do, with NaN as the
// largest, so comparisons, keys and sorts treat it as an integer.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types.h"

namespace hexad::sql {

int64_t EncodeFloat(double number);
double DecodeFloat(int64_t value);

int64_t ParseFloat(TypeId type, std::string_view text);
void AppendFloatText(TypeId type, int64_t value, std::string& output);
int64_t DecodeBinaryFloat(TypeId type, std::string_view bytes);
void AppendBinaryFloat(TypeId type, int64_t value, std::string& output);

int64_t ComputeFloat(ArithmeticOperator arithmetic_operator, TypeId type, int64_t left, int64_t right);
// From any other number type to the float type `target`.
int64_t ConvertToFloat(TypeId source, TypeId target, const Value& value);
// To an integer type, rounding half to even; or to numeric, with 6 or 15 significant digits.
Value ConvertFromFloat(TypeId source, TypeId target, int64_t value);

}  // namespace hexad::sql
