#include "sql/types/numeric.h"

#include <algorithm>
#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <charconv>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types/conversion.h"
#include "sql/types/integer.h"

namespace hexad::sql {
namespace {

// For intermediate results that may exceed 128 bits.
using BigInteger =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

constexpr int32_t kMaxScale = 1000;
// PostgreSQL's binary format and its choice of a quotient's scale both use groups of four decimal digits.
constexpr int32_t kGroupDigits = 4;
constexpr uint16_t kNegativeSign = 0x4000;

constexpr auto kPowersOfTen = [] {
  std::array<__int128, kMaxNumericDigits + 1> powers = {1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();
constexpr __int128 kCoefficientLimit = kPowersOfTen.back();

[[noreturn]] void ThrowOverflow() {
  throw engine::Error(sql_state::kNumericValueOutOfRange,
                      "value overflows numeric format: the limits are {} digits and a scale of {}", kMaxNumericDigits,
                      kMaxScale);
}

[[noreturn]] void ThrowNotFinite() {
  throw engine::Error(sql_state::kFeatureNotSupported, "numeric NaN and infinity are not supported");
}

__int128 GetMagnitude(__int128 value) { return value < 0 ? -value : value; }

int32_t CountDigits(__int128 coefficient) {
  return static_cast<int32_t>(std::ranges::upper_bound(kPowersOfTen, GetMagnitude(coefficient)) - kPowersOfTen.begin());
}

template <typename Integer>
Numeric MakeNumeric(const Integer& coefficient, int64_t scale) {
  if (coefficient >= kCoefficientLimit || coefficient <= -kCoefficientLimit || scale > kMaxScale) ThrowOverflow();
  return {static_cast<__int128>(coefficient), static_cast<int32_t>(scale)};
}

// Returns coefficient * 10^exponent, which must be a valid coefficient.
__int128 ShiftLeft(__int128 coefficient, int64_t exponent) {
  if (coefficient == 0) return 0;
  if (CountDigits(coefficient) + exponent > kMaxNumericDigits) ThrowOverflow();
  return coefficient * kPowersOfTen[exponent];
}

// Returns the coefficient that `value` has at a `scale` that is at least its own.
BigInteger WidenToScale(const Numeric& value, int32_t scale) {
  return BigInteger(value.coefficient) * pow(BigInteger(10), scale - value.scale);
}

template <typename Integer>
Integer DivideRounding(const Integer& dividend, const Integer& divisor) {
  Integer quotient = dividend / divisor;
  Integer remainder = dividend % divisor;
  if (remainder < 0) remainder = -remainder;
  if (remainder < (divisor < 0 ? -divisor : divisor) - remainder) return quotient;
  return quotient + ((dividend < 0) == (divisor < 0) ? 1 : -1);
}

struct LeadingGroup {
  // The power of 10,000 that the group counts.
  int32_t weight = 0;
  int32_t value = 0;
};

LeadingGroup FindLeadingGroup(const Numeric& value) {
  if (value.coefficient == 0) return {};
  const int32_t weight = (CountDigits(value.coefficient) - 1 - value.scale) >> 2;  // Rounds down.
  const int32_t shift = value.scale + weight * kGroupDigits;
  const __int128 magnitude = GetMagnitude(value.coefficient);
  return {weight,
          static_cast<int32_t>(shift >= 0 ? magnitude / kPowersOfTen[shift] : magnitude * kPowersOfTen[-shift])};
}

// A quotient gets at least 16 significant digits, and at least the scale of either operand.
int32_t ChooseQuotientScale(const Numeric& dividend, const Numeric& divisor) {
  constexpr int32_t kMinSignificantDigits = 16;
  const LeadingGroup left = FindLeadingGroup(dividend);
  const LeadingGroup right = FindLeadingGroup(divisor);
  const int32_t weight = left.weight - right.weight - (left.value <= right.value ? 1 : 0);
  return std::min(std::max({kMinSignificantDigits - weight * kGroupDigits, dividend.scale, divisor.scale}), kMaxScale);
}

Numeric Add(const Numeric& left, const Numeric& right) {
  if (left.scale == right.scale) {
    __int128 sum = 0;
    if (__builtin_add_overflow(left.coefficient, right.coefficient, &sum)) ThrowOverflow();
    return MakeNumeric(sum, left.scale);
  }
  const int32_t scale = std::max(left.scale, right.scale);
  return MakeNumeric(WidenToScale(left, scale) + WidenToScale(right, scale), scale);
}

// Removes an optional sign. Returns true for a minus.
bool ConsumeSign(std::string_view& text) { return !ConsumeCharacter(text, '+') && ConsumeCharacter(text, '-'); }

void AppendDigit(int digit, __int128& coefficient) {
  if (coefficient >= kCoefficientLimit / 10) ThrowOverflow();
  coefficient = coefficient * 10 + digit;
}

}  // namespace

NumericModifier NumericModifier::Decode(int32_t modifier) {
  const int32_t bits = modifier - kModifierOffset;
  return {bits >> 16, bits & 0xffff};
}

Numeric ParseNumeric(std::string_view text) {
  std::string_view rest = TrimSpaces(text);
  if (EqualsIgnoringCase(rest, "nan")) ThrowNotFinite();
  const bool is_negative = ConsumeSign(rest);
  if (EqualsIgnoringCase(rest, "infinity") || EqualsIgnoringCase(rest, "inf")) ThrowNotFinite();

  __int128 coefficient = 0;
  const auto consume_digits = [&] {
    int64_t digit_count = 0;
    for (; !rest.empty() && IsDigit(rest.front()); rest.remove_prefix(1), ++digit_count) {
      AppendDigit(rest.front() - '0', coefficient);
    }
    return digit_count;
  };
  const int64_t integer_digit_count = consume_digits();
  int64_t scale = ConsumeCharacter(rest, '.') ? consume_digits() : 0;
  if (integer_digit_count + scale == 0) ThrowInvalidSyntax(TypeId::kNumeric, text);

  if (ConsumeCharacter(rest, 'e') || ConsumeCharacter(rest, 'E')) {
    const bool is_exponent_negative = ConsumeSign(rest);
    uint32_t exponent = 0;
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), exponent);
    if (error == std::errc::result_out_of_range) ThrowOverflow();
    if (error != std::errc()) ThrowInvalidSyntax(TypeId::kNumeric, text);
    rest = {end, rest.end()};
    scale += is_exponent_negative ? int64_t{exponent} : -int64_t{exponent};
  }
  if (!rest.empty()) ThrowInvalidSyntax(TypeId::kNumeric, text);
  if (is_negative) coefficient = -coefficient;
  return scale < 0 ? Numeric{ShiftLeft(coefficient, -scale), 0} : MakeNumeric(coefficient, scale);
}

std::string FormatCoefficient(const Numeric& value) {
  return value.coefficient == 0 ? std::string() : fmt::to_string(GetMagnitude(value.coefficient));
}

void AppendNumericText(const Numeric& value, std::string& output) {
  if (value.coefficient < 0) output.push_back('-');
  fmt::format_to(std::back_inserter(output), "{:0{}}", GetMagnitude(value.coefficient), value.scale + 1);
  if (value.scale > 0) output.insert(output.size() - value.scale, 1, '.');
}

Numeric DecodeBinaryNumeric(std::string_view bytes) {
  constexpr size_t kHeaderBytes = 8;
  if (bytes.size() < kHeaderBytes) CheckBinarySize(TypeId::kNumeric, bytes, kHeaderBytes);
  const size_t group_count = LoadBigEndian<uint16_t>(bytes);
  const auto weight = LoadBigEndian<int16_t>(bytes.substr(2));
  const auto sign = LoadBigEndian<uint16_t>(bytes.substr(4));
  const int32_t scale = LoadBigEndian<uint16_t>(bytes.substr(6));
  CheckBinarySize(TypeId::kNumeric, bytes, kHeaderBytes + 2 * group_count);
  if (sign == 0xc000 || sign == 0xd000 || sign == 0xf000) ThrowNotFinite();
  if (sign != 0 && sign != kNegativeSign) {
    throw engine::Error(sql_state::kInvalidBinaryRepresentation, "invalid sign {:#x} in a binary numeric", sign);
  }

  // `pending_digit_count` digits remain up to the scale; digits beyond it are truncated, as in PostgreSQL.
  __int128 coefficient = 0;
  int32_t pending_digit_count = (weight + 1) * kGroupDigits + scale;
  for (size_t i = 0; i < group_count; ++i) {
    const auto group = LoadBigEndian<uint16_t>(bytes.substr(kHeaderBytes + 2 * i));
    if (group > 9999) {
      throw engine::Error(sql_state::kInvalidBinaryRepresentation, "invalid digit {} in a binary numeric", group);
    }
    for (int divisor = 1000; divisor > 0 && pending_digit_count > 0; divisor /= 10, --pending_digit_count) {
      AppendDigit(group / divisor % 10, coefficient);
    }
  }
  coefficient = ShiftLeft(coefficient, pending_digit_count);
  return MakeNumeric(sign == kNegativeSign ? -coefficient : coefficient, scale);
}

void AppendBinaryNumeric(const Numeric& value, std::string& output) {
  const int32_t weight = FindLeadingGroup(value).weight;
  std::string digits = FormatCoefficient(value);
  if (!digits.empty()) {
    // Align the digits to whole groups, without trailing groups of zeros.
    digits.insert(0, (weight + 1) * kGroupDigits + value.scale - digits.size(), '0');
    digits.resize((digits.find_last_not_of('0') / kGroupDigits + 1) * kGroupDigits, '0');
  }
  AppendBigEndian<uint16_t>(digits.size() / kGroupDigits, output);
  AppendBigEndian<int16_t>(weight, output);
  AppendBigEndian<uint16_t>(value.coefficient < 0 ? kNegativeSign : 0, output);
  AppendBigEndian<uint16_t>(value.scale, output);
  for (size_t offset = 0; offset < digits.size(); offset += kGroupDigits) {
    uint16_t group = 0;
    std::from_chars(digits.data() + offset, digits.data() + offset + kGroupDigits, group);
    AppendBigEndian(group, output);
  }
}

std::strong_ordering CompareNumerics(const Numeric& left, const Numeric& right) {
  if (left.scale == right.scale) return left.coefficient <=> right.coefficient;
  const int32_t scale = std::max(left.scale, right.scale);
  return WidenToScale(left, scale).compare(WidenToScale(right, scale)) <=> 0;
}

Numeric ComputeNumeric(ArithmeticOperator arithmetic_operator, const Numeric& left, const Numeric& right) {
  if (arithmetic_operator == ArithmeticOperator::kAdd) return Add(left, right);
  if (arithmetic_operator == ArithmeticOperator::kSubtract) return Add(left, {-right.coefficient, right.scale});
  if (arithmetic_operator == ArithmeticOperator::kMultiply) {
    __int128 product = 0;
    if (__builtin_mul_overflow(left.coefficient, right.coefficient, &product)) ThrowOverflow();
    return MakeNumeric(product, left.scale + right.scale);
  }
  if (right.coefficient == 0) ThrowDivisionByZero();
  if (arithmetic_operator == ArithmeticOperator::kDivide) {
    const int32_t scale = ChooseQuotientScale(left, right);
    return MakeNumeric(DivideRounding(WidenToScale(left, scale + right.scale), BigInteger(right.coefficient)), scale);
  }
  const int32_t scale = std::max(left.scale, right.scale);
  return MakeNumeric(WidenToScale(left, scale) % WidenToScale(right, scale), scale);
}

Numeric RoundNumeric(const Numeric& value, int32_t scale) {
  if (scale >= value.scale) return MakeNumeric(ShiftLeft(value.coefficient, scale - value.scale), scale);
  const int32_t dropped_digit_count = value.scale - scale;
  const __int128 rounded = dropped_digit_count > kMaxNumericDigits
                               ? 0
                               : DivideRounding(value.coefficient, kPowersOfTen[dropped_digit_count]);
  return {rounded, scale};
}

Numeric ApplyNumericModifier(const Numeric& value, NumericModifier modifier) {
  const int32_t max_integer_digits = modifier.precision - modifier.scale;
  // Checking before padding with zeros reports the column's limit rather than the type's.
  const Numeric rounded = RoundNumeric(value, std::min(value.scale, modifier.scale));
  if (rounded.coefficient != 0 && CountDigits(rounded.coefficient) - rounded.scale > max_integer_digits) {
    engine::Error error(sql_state::kNumericValueOutOfRange, "numeric field overflow");
    error.detail = fmt::format("A field with precision {}, scale {} must round to an absolute value less than 10^{}.",
                               modifier.precision, modifier.scale, max_integer_digits);
    throw std::move(error);
  }
  return RoundNumeric(rounded, modifier.scale);
}

}  // namespace hexad::sql
