#include "sql/types/numeric.h"

#include <algorithm>
#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <charconv>
#include <optional>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types/conversion.h"
#include "sql/types/integer.h"

namespace hexad::sql {
namespace {

// For intermediate results that may exceed 128 bits.
using BigInteger =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

// Of a Numeric, which takes the fast paths.
constexpr int32_t kMaxNarrowDigits = 38;
// PostgreSQL's binary format and its choice of a quotient's scale both use groups of four decimal digits.
constexpr int32_t kGroupDigits = 4;
constexpr uint16_t kNegativeSign = 0x4000;

constexpr auto kPowersOfTen = [] {
  std::array<__int128, kMaxNarrowDigits + 1> powers = {1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();
constexpr __int128 kCoefficientLimit = kPowersOfTen.back();

[[noreturn]] void ThrowOverflow() {
  throw engine::Error(sql_state::kNumericValueOutOfRange, "value overflows numeric format: the limit is {} digits",
                      kMaxNumericDigits);
}

[[noreturn]] void ThrowNotFinite() {
  throw engine::Error(sql_state::kFeatureNotSupported, "numeric NaN and infinity are not supported");
}

__int128 GetMagnitude(__int128 value) { return value < 0 ? -value : value; }

int32_t CountDigits(const Value& value) {
  const auto* narrow = std::get_if<Numeric>(&value);
  if (narrow == nullptr) return static_cast<int32_t>(std::get<WideNumeric>(value).digits.size());
  return static_cast<int32_t>(std::ranges::upper_bound(kPowersOfTen, GetMagnitude(narrow->coefficient)) -
                              kPowersOfTen.begin());
}

int32_t GetScale(const Value& value) {
  const auto* narrow = std::get_if<Numeric>(&value);
  return narrow != nullptr ? narrow->scale : std::get<WideNumeric>(value).scale;
}

bool IsZero(const Value& value) {
  const auto* narrow = std::get_if<Numeric>(&value);
  return narrow != nullptr && narrow->coefficient == 0;
}

template <typename Integer>
bool IsNarrow(const Integer& coefficient) {
  return coefficient < kCoefficientLimit && coefficient > -kCoefficientLimit;
}

__int128 AppendDigits(__int128 coefficient, std::string_view digits) {
  for (const char digit : digits) coefficient = coefficient * 10 + (digit - '0');
  return coefficient;
}

// `digits` may have leading zeros, and `scale` may be negative.
Value MakeFromDigits(bool is_negative, std::string digits, int64_t scale) {
  digits.erase(0, digits.find_first_not_of('0'));
  const int64_t zero_count = digits.empty() ? 0 : std::max<int64_t>(-scale, 0);
  if (std::ssize(digits) + zero_count > kMaxNumericDigits || scale > kMaxNumericDigits) ThrowOverflow();
  digits.append(zero_count, '0');
  const auto final_scale = static_cast<int32_t>(std::max<int64_t>(scale, 0));
  if (digits.size() > kMaxNarrowDigits) return WideNumeric{std::move(digits), final_scale, is_negative};
  const __int128 magnitude = AppendDigits(0, digits);
  return Numeric{is_negative ? -magnitude : magnitude, final_scale};
}

Value MakeFromCoefficient(const BigInteger& coefficient, int32_t scale) {
  if (IsNarrow(coefficient) && scale <= kMaxNumericDigits) return Numeric{static_cast<__int128>(coefficient), scale};
  return MakeFromDigits(coefficient < 0, abs(coefficient).str(), scale);
}

BigInteger GetCoefficient(const Value& value) {
  if (const auto* narrow = std::get_if<Numeric>(&value)) return narrow->coefficient;
  const auto& wide = std::get<WideNumeric>(value);
  return BigInteger(wide.digits) * (wide.is_negative ? -1 : 1);
}

// Returns the coefficient that `value` has at a `scale` that is at least its own.
BigInteger GetCoefficientAtScale(const Value& value, int32_t scale) {
  return GetCoefficient(value) * pow(BigInteger(10), scale - GetScale(value));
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

LeadingGroup FindLeadingGroup(const WideNumeric& value) {
  if (value.digits.empty()) return {};
  const auto integer_digit_count = static_cast<int32_t>(value.digits.size()) - value.scale;
  const int32_t weight = (integer_digit_count - 1) >> 2;  // Rounds down.
  std::string digits = value.digits.substr(0, kGroupDigits);
  digits.resize(integer_digit_count - weight * kGroupDigits, '0');
  return {weight, static_cast<int32_t>(AppendDigits(0, digits))};
}

// A quotient gets at least 16 significant digits, and at least the scale of either operand.
int32_t ChooseQuotientScale(const WideNumeric& dividend, const WideNumeric& divisor) {
  constexpr int32_t kMinSignificantDigits = 16;
  const LeadingGroup left = FindLeadingGroup(dividend);
  const LeadingGroup right = FindLeadingGroup(divisor);
  const int32_t weight = left.weight - right.weight - (left.value <= right.value ? 1 : 0);
  return std::min(std::max({kMinSignificantDigits - weight * kGroupDigits, dividend.scale, divisor.scale}),
                  kMaxNumericDigits);
}

// Gives both the larger of their scales. Returns false if that needs more than 128 bits.
bool TryAlignScales(Numeric& left, Numeric& right) {
  if (left.scale == right.scale) return true;
  Numeric& coarser = left.scale < right.scale ? left : right;
  const int32_t digit_count = std::abs(left.scale - right.scale);
  coarser.scale += digit_count;
  return digit_count <= kMaxNarrowDigits &&
         !__builtin_mul_overflow(coarser.coefficient, kPowersOfTen[digit_count], &coarser.coefficient);
}

// The common cases, which need no more than 128 bits.
std::optional<Numeric> TryComputeNarrow(ArithmeticOperator arithmetic_operator, Numeric left, Numeric right) {
  bool is_exact = false;
  if (arithmetic_operator == ArithmeticOperator::kMultiply) {
    left.scale += right.scale;
    is_exact = !__builtin_mul_overflow(left.coefficient, right.coefficient, &left.coefficient);
  } else if (arithmetic_operator == ArithmeticOperator::kAdd && TryAlignScales(left, right)) {
    is_exact = !__builtin_add_overflow(left.coefficient, right.coefficient, &left.coefficient);
  } else if (arithmetic_operator == ArithmeticOperator::kSubtract && TryAlignScales(left, right)) {
    is_exact = !__builtin_sub_overflow(left.coefficient, right.coefficient, &left.coefficient);
  }
  return is_exact && IsNarrow(left.coefficient) && left.scale <= kMaxNumericDigits ? std::optional(left) : std::nullopt;
}

// Removes an optional sign. Returns true for a minus.
bool ConsumeSign(std::string_view& text) { return !ConsumeCharacter(text, '+') && ConsumeCharacter(text, '-'); }

std::string_view ConsumeDigits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, IsDigit));
  text.remove_prefix(digits.size());
  return digits;
}

}  // namespace

NumericModifier NumericModifier::Decode(int32_t modifier) {
  const int32_t bits = modifier - kModifierOffset;
  return {bits >> 16, bits & 0xffff};
}

Value ParseNumeric(std::string_view text) {
  std::string_view rest = TrimSpaces(text);
  if (EqualsIgnoringCase(rest, "nan")) ThrowNotFinite();
  const bool is_negative = ConsumeSign(rest);
  if (EqualsIgnoringCase(rest, "infinity") || EqualsIgnoringCase(rest, "inf")) ThrowNotFinite();

  const std::string_view integer_digits = ConsumeDigits(rest);
  const std::string_view fraction_digits = ConsumeCharacter(rest, '.') ? ConsumeDigits(rest) : "";
  const size_t digit_count = integer_digits.size() + fraction_digits.size();
  if (digit_count == 0) ThrowInvalidSyntax(TypeId::kNumeric, text);
  int64_t scale = std::ssize(fraction_digits);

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
  if (digit_count > kMaxNarrowDigits || scale < 0 || scale > kMaxNumericDigits) {
    return MakeFromDigits(is_negative, std::string(integer_digits).append(fraction_digits), scale);
  }
  const __int128 magnitude = AppendDigits(AppendDigits(0, integer_digits), fraction_digits);
  return Numeric{is_negative ? -magnitude : magnitude, static_cast<int32_t>(scale)};
}

WideNumeric WidenNumeric(const Value& value) {
  const auto* narrow = std::get_if<Numeric>(&value);
  if (narrow == nullptr) return std::get<WideNumeric>(value);
  return {narrow->coefficient == 0 ? std::string() : fmt::to_string(GetMagnitude(narrow->coefficient)), narrow->scale,
          narrow->coefficient < 0};
}

void AppendNumericText(const Value& value, std::string& output) {
  const WideNumeric wide = WidenNumeric(value);
  if (wide.is_negative) output.push_back('-');
  output.append(std::max<int64_t>(wide.scale + 1 - std::ssize(wide.digits), 0), '0').append(wide.digits);
  if (wide.scale > 0) output.insert(output.size() - wide.scale, 1, '.');
}

Value DecodeBinaryNumeric(std::string_view bytes) {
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
  std::string digits;
  int32_t pending_digit_count = (weight + 1) * kGroupDigits + scale;
  for (size_t i = 0; i < group_count; ++i) {
    const auto group = LoadBigEndian<uint16_t>(bytes.substr(kHeaderBytes + 2 * i));
    if (group > 9999) {
      throw engine::Error(sql_state::kInvalidBinaryRepresentation, "invalid digit {} in a binary numeric", group);
    }
    for (int divisor = 1000; divisor > 0 && pending_digit_count > 0; divisor /= 10, --pending_digit_count) {
      digits.push_back(static_cast<char>('0' + group / divisor % 10));
    }
  }
  digits.append(std::max(pending_digit_count, 0), '0');
  return MakeFromDigits(sign == kNegativeSign, std::move(digits), scale);
}

void AppendBinaryNumeric(const Value& value, std::string& output) {
  WideNumeric wide = WidenNumeric(value);
  const int32_t weight = FindLeadingGroup(wide).weight;
  std::string& digits = wide.digits;
  if (!digits.empty()) {
    // Align the digits to whole groups, without trailing groups of zeros.
    digits.insert(0, (weight + 1) * kGroupDigits + wide.scale - digits.size(), '0');
    digits.resize((digits.find_last_not_of('0') / kGroupDigits + 1) * kGroupDigits, '0');
  }
  AppendBigEndian<uint16_t>(digits.size() / kGroupDigits, output);
  AppendBigEndian<int16_t>(weight, output);
  AppendBigEndian<uint16_t>(wide.is_negative ? kNegativeSign : 0, output);
  AppendBigEndian<uint16_t>(wide.scale, output);
  for (size_t offset = 0; offset < digits.size(); offset += kGroupDigits) {
    uint16_t group = 0;
    std::from_chars(digits.data() + offset, digits.data() + offset + kGroupDigits, group);
    AppendBigEndian(group, output);
  }
}

std::strong_ordering CompareNumerics(const Value& left, const Value& right) {
  const auto* narrow_left = std::get_if<Numeric>(&left);
  const auto* narrow_right = std::get_if<Numeric>(&right);
  if (narrow_left != nullptr && narrow_right != nullptr) {
    Numeric aligned_left = *narrow_left;
    Numeric aligned_right = *narrow_right;
    if (TryAlignScales(aligned_left, aligned_right)) return aligned_left.coefficient <=> aligned_right.coefficient;
  }
  const int32_t scale = std::max(GetScale(left), GetScale(right));
  return GetCoefficientAtScale(left, scale).compare(GetCoefficientAtScale(right, scale)) <=> 0;
}

Value ComputeNumeric(ArithmeticOperator arithmetic_operator, const Value& left, const Value& right) {
  using enum ArithmeticOperator;
  if (std::holds_alternative<Numeric>(left) && std::holds_alternative<Numeric>(right)) {
    const auto result = TryComputeNarrow(arithmetic_operator, std::get<Numeric>(left), std::get<Numeric>(right));
    if (result) return *result;
  }
  if (arithmetic_operator == kMultiply) {
    return MakeFromCoefficient(GetCoefficient(left) * GetCoefficient(right), GetScale(left) + GetScale(right));
  }
  if ((arithmetic_operator == kDivide || arithmetic_operator == kModulo) && IsZero(right)) ThrowDivisionByZero();
  if (arithmetic_operator == kDivide) {
    const int32_t scale = ChooseQuotientScale(WidenNumeric(left), WidenNumeric(right));
    const BigInteger dividend = GetCoefficientAtScale(left, scale + GetScale(right));
    return MakeFromCoefficient(DivideRounding(dividend, GetCoefficient(right)), scale);
  }
  const int32_t scale = std::max(GetScale(left), GetScale(right));
  const BigInteger first = GetCoefficientAtScale(left, scale);
  const BigInteger second = GetCoefficientAtScale(right, scale);
  if (arithmetic_operator == kModulo) return MakeFromCoefficient(first % second, scale);
  return MakeFromCoefficient(arithmetic_operator == kAdd ? first + second : first - second, scale);
}

Value RoundNumeric(const Value& value, int32_t scale) {
  const int32_t added_digit_count = scale - GetScale(value);
  if (added_digit_count == 0) return value;
  if (const auto* narrow = std::get_if<Numeric>(&value)) {
    if (added_digit_count > 0 && CountDigits(value) + added_digit_count <= kMaxNarrowDigits) {
      return Numeric{narrow->coefficient * kPowersOfTen[added_digit_count], scale};
    }
    if (added_digit_count < 0 && -added_digit_count <= kMaxNarrowDigits) {
      return Numeric{DivideRounding(narrow->coefficient, kPowersOfTen[-added_digit_count]), scale};
    }
  }
  if (added_digit_count > 0) return MakeFromCoefficient(GetCoefficientAtScale(value, scale), scale);
  return MakeFromCoefficient(DivideRounding(GetCoefficient(value), pow(BigInteger(10), -added_digit_count)), scale);
}

Value ApplyNumericModifier(const Value& value, NumericModifier modifier) {
  const int32_t max_integer_digits = modifier.precision - modifier.scale;
  // Checking before padding with zeros reports the column's limit rather than the type's.
  const Value rounded = RoundNumeric(value, std::min(GetScale(value), modifier.scale));
  if (!IsZero(rounded) && CountDigits(rounded) - GetScale(rounded) > max_integer_digits) {
    engine::Error error(sql_state::kNumericValueOutOfRange, "numeric field overflow");
    error.detail = fmt::format("A field with precision {}, scale {} must round to an absolute value less than 10^{}.",
                               modifier.precision, modifier.scale, max_integer_digits);
    throw std::move(error);
  }
  return RoundNumeric(rounded, modifier.scale);
}

}  // namespace hexad::sql
