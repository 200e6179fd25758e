#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>

#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/float.h"
#include "sql/types/integer.h"
#include "sql/types/numeric.h"

namespace hexad::sql {
namespace {

using enum ArithmeticOperator;
using enum TypeId;

constexpr char kInvalidArgumentForLogarithm[] = "2201E";
constexpr char kInvalidArgumentForPower[] = "2201F";

double GetDouble(const Arguments& arguments, size_t index) { return DecodeFloat(arguments.GetInteger(index)); }

int GetNumericSign(const Value& value) {
  const std::strong_ordering order = CompareNumerics(value, Numeric());
  return std::is_eq(order) ? 0 : std::is_lt(order) ? -1 : 1;
}

Value ComputeAbsoluteValue(const Arguments& arguments) {
  const TypeId type = arguments.GetResultType();
  if (IsFloat(type)) return EncodeFloat(std::abs(GetDouble(arguments, 0)));
  Value negation = type == kNumeric ? Value(Numeric()) : Value(int64_t{0});
  if (std::is_gteq(CompareNonNull(type, arguments[0], negation))) return arguments[0];
  ApplyArithmetic(kSubtract, type, negation, arguments[0]);
  return negation;
}

Value ComputeRemainder(const Arguments& arguments) {
  Value result = arguments[0];
  ApplyArithmetic(kModulo, arguments.GetResultType(), result, arguments[1]);
  return result;
}

// 10 to the power of -scale.
Value GetUnit(int32_t scale) {
  return scale >= 0 ? Value(Numeric{1, scale}) : ParseNumeric(fmt::format("1e{}", -scale));
}

int32_t GetRequestedScale(const Arguments& arguments) {
  const int64_t scale = arguments.GetCount() > 1 ? arguments.GetInteger(1) : 0;
  // A larger scale is an error either way.
  return static_cast<int32_t>(std::clamp<int64_t>(scale, 1 - kMaxNumericDigits, kMaxNumericDigits + 1));
}

// Rounds towards zero.
Value TruncateToScale(const Value& value, int32_t scale) {
  return RoundNumeric(ComputeNumeric(kSubtract, value, ComputeNumeric(kModulo, value, GetUnit(scale))),
                      std::max(scale, 0));
}

Value TruncateNumeric(const Arguments& arguments) {
  return TruncateToScale(arguments[0], GetRequestedScale(arguments));
}

Value RoundToScale(const Arguments& arguments) {
  const int32_t scale = GetRequestedScale(arguments);
  if (scale >= 0) return RoundNumeric(arguments[0], scale);
  const Value half_unit = ComputeNumeric(kMultiply, GetUnit(scale + 1), Numeric{5 * GetNumericSign(arguments[0]), 0});
  return TruncateToScale(ComputeNumeric(kAdd, arguments[0], half_unit), scale);
}

// `Direction` is 1 for ceil and -1 for floor.
template <int Direction>
Value RoundInDirection(const Arguments& arguments) {
  Value integer = TruncateToScale(arguments[0], 0);
  const bool needs_step = GetNumericSign(ComputeNumeric(kSubtract, arguments[0], integer)) == Direction;
  return needs_step ? ComputeNumeric(kAdd, integer, Numeric{Direction, 0}) : std::move(integer);
}

Value DivideTruncating(const Arguments& arguments) {
  const Value multiple = ComputeNumeric(kSubtract, arguments[0], ComputeNumeric(kModulo, arguments[0], arguments[1]));
  return RoundNumeric(ComputeNumeric(kDivide, multiple, arguments[1]), 0);
}

Value GetSignOfNumeric(const Arguments& arguments) { return Numeric{GetNumericSign(arguments[0]), 0}; }
Value GetScale(const Arguments& arguments) { return int64_t{WidenNumeric(arguments[0]).scale}; }

template <double (*Compute)(double)>
Value ApplyToFloat(const Arguments& arguments) {
  return EncodeFloat(Compute(GetDouble(arguments, 0)));
}

double RoundHalfToEven(double number) { return std::rint(number); }
double RoundTowardsZero(double number) { return std::trunc(number); }
double RoundUp(double number) { return std::ceil(number); }
double RoundDown(double number) { return std::floor(number); }
double GetFloatSign(double number) { return number > 0 ? 1 : number < 0 ? -1 : 0; }

double ComputeSquareRoot(double number) {
  if (number < 0) throw Error(kInvalidArgumentForPower, "cannot take square root of a negative number");
  return std::sqrt(number);
}

double CheckLogarithmArgument(double number) {
  if (number > 0 || std::isnan(number)) return number;
  throw Error(kInvalidArgumentForLogarithm, "cannot take logarithm of {}", number == 0 ? "zero" : "a negative number");
}

double ComputeNaturalLogarithm(double number) { return std::log(CheckLogarithmArgument(number)); }
double ComputeDecimalLogarithm(double number) { return std::log10(CheckLogarithmArgument(number)); }

// For finite operands whose exact result is not zero.
double CheckRange(double result) {
  if (!std::isinf(result) && result != 0) return result;
  throw Error(sql_state::kNumericValueOutOfRange, "value out of range: {}", result == 0 ? "underflow" : "overflow");
}

double ComputeExponential(double number) {
  return std::isfinite(number) ? CheckRange(std::exp(number)) : std::exp(number);
}

Value ComputePower(const Arguments& arguments) {
  const double base = GetDouble(arguments, 0);
  const double exponent = GetDouble(arguments, 1);
  if (base == 0 && exponent < 0) throw Error(kInvalidArgumentForPower, "zero raised to a negative power is undefined");
  if (base < 0 && !std::isnan(exponent) && std::floor(exponent) != exponent) {
    throw Error(kInvalidArgumentForPower, "a negative number raised to a non-integer power yields a complex result");
  }
  const double result = std::pow(base, exponent);
  return EncodeFloat(std::isfinite(base) && std::isfinite(exponent) && base != 0 ? CheckRange(result) : result);
}

Value GetPi(const Arguments&) { return EncodeFloat(std::numbers::pi); }

Value DrawFraction(const Arguments& arguments) {
  constexpr int kFractionBits = 53;
  const uint64_t bits = arguments.context.environment.DrawRandom() >> (64 - kFractionBits);
  return EncodeFloat(std::ldexp(static_cast<double>(bits), -kFractionBits));
}

template <typename Operation>
Value CombineBits(const Arguments& arguments) {
  return Operation()(arguments.GetInteger(0), arguments.GetInteger(1));
}

Value InvertBits(const Arguments& arguments) { return ~arguments.GetInteger(0); }

// As in PostgreSQL on x86-64, the count is taken modulo 32 or 64, and excess bits are dropped.
template <bool IsLeft>
Value ShiftBits(const Arguments& arguments) {
  const TypeId type = arguments.GetResultType();
  const int64_t value = arguments.GetInteger(0);
  const int64_t bit_count = arguments.GetInteger(1) & (type == kInt8 ? 63 : 31);
  const int64_t result = IsLeft ? static_cast<int64_t>(static_cast<uint64_t>(value) << bit_count) : value >> bit_count;
  return type == kInt8 ? result : int64_t{type == kInt4 ? static_cast<int32_t>(result) : static_cast<int16_t>(result)};
}

}  // namespace

void AddMathFunctions(FunctionList& list) {
  for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8}) {
    for (const char* name : {"abs", "@"}) list.push_back({name, {type}, type, ComputeAbsoluteValue});
    if (!IsFloat(type)) list.push_back({"mod", {type, type}, type, ComputeRemainder});
  }
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    list.push_back({"&", {type, type}, type, CombineBits<std::bit_and<int64_t>>});
    list.push_back({"|", {type, type}, type, CombineBits<std::bit_or<int64_t>>});
    list.push_back({"#", {type, type}, type, CombineBits<std::bit_xor<int64_t>>});
    list.push_back({"~", {type}, type, InvertBits});
    list.push_back({"<<", {type, kInt4}, type, ShiftBits<true>});
    list.push_back({">>", {type, kInt4}, type, ShiftBits<false>});
  }
  list.push_back({"round", {kNumeric}, kNumeric, RoundToScale});
  list.push_back({"round", {kNumeric, kInt4}, kNumeric, RoundToScale});
  list.push_back({"round", {kFloat8}, kFloat8, ApplyToFloat<RoundHalfToEven>});
  list.push_back({"trunc", {kNumeric}, kNumeric, TruncateNumeric});
  list.push_back({"trunc", {kNumeric, kInt4}, kNumeric, TruncateNumeric});
  list.push_back({"trunc", {kFloat8}, kFloat8, ApplyToFloat<RoundTowardsZero>});
  for (const char* name : {"ceil", "ceiling"}) {
    list.push_back({name, {kNumeric}, kNumeric, RoundInDirection<1>});
    list.push_back({name, {kFloat8}, kFloat8, ApplyToFloat<RoundUp>});
  }
  list.push_back({"floor", {kNumeric}, kNumeric, RoundInDirection<-1>});
  list.push_back({"floor", {kFloat8}, kFloat8, ApplyToFloat<RoundDown>});
  list.push_back({"sign", {kNumeric}, kNumeric, GetSignOfNumeric});
  list.push_back({"sign", {kFloat8}, kFloat8, ApplyToFloat<GetFloatSign>});
  list.push_back({"div", {kNumeric, kNumeric}, kNumeric, DivideTruncating});
  list.push_back({"scale", {kNumeric}, kInt4, GetScale});
  list.push_back({"sqrt", {kFloat8}, kFloat8, ApplyToFloat<ComputeSquareRoot>});
  list.push_back({"exp", {kFloat8}, kFloat8, ApplyToFloat<ComputeExponential>});
  list.push_back({"ln", {kFloat8}, kFloat8, ApplyToFloat<ComputeNaturalLogarithm>});
  for (const char* name : {"log", "log10"}) {
    list.push_back({name, {kFloat8}, kFloat8, ApplyToFloat<ComputeDecimalLogarithm>});
  }
  for (const char* name : {"power", "pow", "^"}) list.push_back({name, {kFloat8, kFloat8}, kFloat8, ComputePower});
  list.push_back({"pi", {}, kFloat8, GetPi});
  list.push_back({"random", {}, kFloat8, DrawFraction, Volatility::kVolatile});

  // Without these signatures, a numeric argument would be computed as a float.
  for (const char* name : {"sqrt", "exp", "ln", "log", "log10"}) list.push_back({name, {kNumeric}, kNumeric});
  for (const char* name : {"power", "pow", "^", "log"}) list.push_back({name, {kNumeric, kNumeric}, kNumeric});
}

}  // namespace hexad::sql
