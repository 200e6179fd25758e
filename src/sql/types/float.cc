#include "sql/types/float.h"

#include <bit>
#include <charconv>
#include <cmath>
#include <limits>

#include "engine/error.h"
#include "runtime/check.h"
#include "sql/types/conversion.h"
#include "sql/types/integer.h"
#include "sql/types/numeric.h"

namespace hexad::sql {
namespace {

int GetSignificantDigitCount(TypeId type) {
  return type == TypeId::kFloat4 ? std::numeric_limits<float>::digits10 : std::numeric_limits<double>::digits10;
}

// Rounds to `type`. The flags say whether the operands justify an infinite or a zero result.
int64_t RoundAndCheck(TypeId type, double number, bool may_be_infinite, bool may_be_zero) {
  if (type == TypeId::kFloat4) number = static_cast<float>(number);
  if ((std::isinf(number) && !may_be_infinite) || (number == 0 && !may_be_zero)) {
    throw engine::Error(sql_state::kNumericValueOutOfRange, "value out of range: {}",
                        number == 0 ? "underflow" : "overflow");
  }
  return EncodeFloat(number);
}

template <typename Float>
int64_t ParseAs(TypeId type, std::string_view text) {
  std::string_view digits = TrimSpaces(text);
  if (!digits.starts_with("+-")) ConsumeCharacter(digits, '+');
  Float number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error == std::errc::result_out_of_range) {
    throw engine::Error(sql_state::kNumericValueOutOfRange, "{} is out of range for type {}", QuoteInput(text),
                        FormatTypeName({type}));
  }
  if (error != std::errc() || end != digits.end()) ThrowInvalidSyntax(type, text);
  return EncodeFloat(number);
}

// The shortest text that reads back as `number`.
template <typename Float>
void AppendShortestText(Float number, std::chars_format format, std::string& output) {
  char text[32];
  output.append(text, std::to_chars(std::begin(text), std::end(text), number, format).ptr);
}

}  // namespace

int64_t EncodeFloat(double number) {
  if (std::isnan(number)) return std::bit_cast<int64_t>(std::numeric_limits<double>::quiet_NaN());
  const auto magnitude = std::bit_cast<int64_t>(std::abs(number));
  if (!std::signbit(number)) return magnitude;
  return magnitude == 0 ? kNegativeFloatZero : -magnitude;
}

double DecodeFloat(int64_t value) {
  if (value == kNegativeFloatZero) return -0.0;
  return value < 0 ? -std::bit_cast<double>(-value) : std::bit_cast<double>(value);
}

int64_t ParseFloat(TypeId type, std::string_view text) {
  return type == TypeId::kFloat4 ? ParseAs<float>(type, text) : ParseAs<double>(type, text);
}

void AppendFloatText(TypeId type, int64_t value, std::string& output) {
  const double number = DecodeFloat(value);
  if (!std::isfinite(number)) {
    output += std::isnan(number) ? "NaN" : number < 0 ? "-Infinity" : "Infinity";
    return;
  }
  const double magnitude = std::abs(number);
  const bool is_fixed = number == 0 || (magnitude >= (type == TypeId::kFloat4 ? 1e-4F : 1e-4) &&
                                        magnitude < std::pow(10.0, GetSignificantDigitCount(type)));
  const std::chars_format format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  if (type == TypeId::kFloat4) return AppendShortestText(static_cast<float>(number), format, output);
  AppendShortestText(number, format, output);
}

int64_t DecodeBinaryFloat(TypeId type, std::string_view bytes) {
  CheckBinarySize(type, bytes, GetTypeLength(type));
  if (type == TypeId::kFloat4) return EncodeFloat(std::bit_cast<float>(LoadBigEndian<uint32_t>(bytes)));
  return EncodeFloat(std::bit_cast<double>(LoadBigEndian<uint64_t>(bytes)));
}

void AppendBinaryFloat(TypeId type, int64_t value, std::string& output) {
  const double number = DecodeFloat(value);
  if (type == TypeId::kFloat4) return AppendBigEndian(std::bit_cast<uint32_t>(static_cast<float>(number)), output);
  AppendBigEndian(std::bit_cast<uint64_t>(number), output);
}

// A double has enough digits that rounding its result to a float gives the result of the operation on floats.
int64_t ComputeFloat(ArithmeticOperator arithmetic_operator, TypeId type, int64_t left, int64_t right) {
  const double first = DecodeFloat(left);
  const double second = DecodeFloat(right);
  const bool has_infinity = std::isinf(first) || std::isinf(second);
  switch (arithmetic_operator) {
    case ArithmeticOperator::kAdd:
      return RoundAndCheck(type, first + second, has_infinity, /*may_be_zero=*/true);
    case ArithmeticOperator::kSubtract:
      return RoundAndCheck(type, first - second, has_infinity, /*may_be_zero=*/true);
    case ArithmeticOperator::kMultiply:
      return RoundAndCheck(type, first * second, has_infinity, first == 0 || second == 0);
    default:
      HEXAD_CHECK(arithmetic_operator == ArithmeticOperator::kDivide);
      if (std::isnan(first)) return left;
      if (second == 0) ThrowDivisionByZero();
      return RoundAndCheck(type, first / second, std::isinf(first), first == 0 || std::isinf(second));
  }
}

int64_t ConvertToFloat(TypeId source, TypeId target, const Value& value) {
  if (source == TypeId::kNumeric) {
    std::string text;
    AppendNumericText(value, text);
    return ParseFloat(target, text);
  }
  const int64_t integer = std::get<int64_t>(value);
  if (!IsFloat(source)) {
    return EncodeFloat(target == TypeId::kFloat4 ? static_cast<float>(integer) : static_cast<double>(integer));
  }
  const double number = DecodeFloat(integer);
  return RoundAndCheck(target, number, std::isinf(number), number == 0);
}

Value ConvertFromFloat(TypeId source, TypeId target, int64_t value) {
  const double number = DecodeFloat(value);
  if (target == TypeId::kNumeric) return ParseNumeric(fmt::format("{:.{}g}", number, GetSignificantDigitCount(source)));
  const double rounded = std::rint(number);
  const bool fits_in_64_bits = rounded >= -0x1p63 && rounded < 0x1p63;
  if (!fits_in_64_bits || !IsInRange(target, static_cast<int64_t>(rounded))) ThrowIntegerOutOfRange(target);
  return static_cast<int64_t>(rounded);
}

}  // namespace hexad::sql
