// Key columns:
//   NULL         fe
//   integer < 0  08 - n, then the low n bytes (1 to 8), big-endian
//   integer >= 0 10 + (n << 4) + the next four bits, then the low n bytes (0 to 8), big-endian
//   text kinds   the bytes, then 00 (text has no zero byte, and UTF-8 has neither fe nor ff); likewise enums
//   bytea        01, the bytes with 00 as 01 01 and 01 as 01 02, then 00
//   uuid         01, then 16 bytes
//   composite    for interval, jsonb and arrays: the key columns of their parts, together encoded as a bytea
//   numeric      02 for zero; else 03, the decimal exponent as an integer, pairs of digits plus one, then 00.
//                A negative number is 01, then the complement of its magnitude's encoding.
//
// Row columns start with a varint whose count of leading one bits is the count of further bytes (seven ones mean
// eight bytes). The byte ff starts no varint, and means NULL.
//   integer      zigzag
//   strings      size, then the bytes; char omits its padding and appends the padding's size
//   numeric      scale * 2 + (1 if the coefficient exceeds 64 bits), then one or two integers. With more than 38
//   digits:
//                4096 + scale * 2 + (1 if negative), then the digits as a string

#include "sql/row_codec.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "runtime/flatten.h"
#include "sql/types/array.h"
#include "sql/types/conversion.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

constexpr char kKeyNull = '\xfe';
constexpr char kKeyNotNull = '\x01';
constexpr uint8_t kKeyNegativeBase = 0x08;
constexpr uint8_t kKeyPositiveBase = 0x10;
constexpr char kKeyEscape = '\x01';
constexpr char kNumericNegative = '\x01';
constexpr char kNumericZero = '\x02';
constexpr char kNumericPositive = '\x03';
constexpr char kRowNull = '\xff';
constexpr uint64_t kWideNumericBase = 4096;
static_assert(2 * kMaxNumericDigits + 1 < kWideNumericBase);

// Whether the values of `type` are neither strings nor numerics.
bool IsHeldAsInteger(TypeId type) {
  using enum TypeId;
  return type == kInt8 || type == kInt4 || type == kInt2 || type == kBoolean || type == kDate || type == kTimestamp ||
         type == kTimestampTz || type == kTime || IsFloat(type) || IsObjectId(type);
}

bool IsComposite(TypeId type) {
  return type != TypeId::kText && type != TypeId::kVarchar && type != TypeId::kChar &&
         (type == TypeId::kInterval || type == TypeId::kJsonb || IsArray(type));
}

[[noreturn, gnu::noinline]] void ThrowCorruption() {
  throw engine::Error(sql_state::kDataCorrupted, "a stored key or row does not match its table's columns");
}

std::string_view ConsumeBytes(std::string_view& input, size_t size) {
  if (size > input.size()) [[unlikely]] {
    ThrowCorruption();
  }
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(size);
  return bytes;
}

uint8_t ConsumeByte(std::string_view& input) { return ConsumeBytes(input, 1).front(); }

// Appends `header`, then the low `size` bytes of `value`, most significant first.
void AppendSuffixed(uint8_t header, uint64_t value, size_t size, std::string& output) {
  if (size == sizeof(value)) {
    output.push_back(static_cast<char>(header));
    return AppendBigEndian(value, output);
  }
  // One word, because a copy from several recent stores would wait for them.
  const uint64_t word =
      boost::endian::native_to_big(uint64_t{header} << 56 | (value << (56 - 8 * size) & UINT64_MAX >> 8));
  output.append(reinterpret_cast<const char*>(&word), size + 1);
}

// Shifts `size` bytes from `input` into `high_bits`.
uint64_t ConsumeSuffix(std::string_view& input, uint64_t high_bits, size_t size) {
  for (const uint8_t byte : ConsumeBytes(input, size)) high_bits = high_bits << 8 | byte;
  return high_bits;
}

uint8_t GetBitsAbove(uint64_t value, size_t byte_count) { return byte_count == 8 ? 0 : value >> (8 * byte_count); }

void AppendKeyInteger(int64_t value, std::string& key) {
  const auto bits = static_cast<uint64_t>(value);
  if (value < 0) {
    const size_t size = (std::bit_width(~bits | 1) + 7) / 8;
    AppendSuffixed(kKeyNegativeBase - size, bits, size, key);
  } else {
    const size_t size = (std::bit_width(bits) + 3) / 8;
    AppendSuffixed(kKeyPositiveBase + (size << 4) + GetBitsAbove(bits, size), bits, size, key);
  }
}

int64_t ConsumeKeyInteger(std::string_view& key) {
  const uint8_t header = ConsumeByte(key);
  return static_cast<int64_t>(
      header < kKeyNegativeBase
          ? ConsumeSuffix(key, UINT64_MAX, kKeyNegativeBase - header)
          : ConsumeSuffix(key, header & 0xf, static_cast<size_t>(header - kKeyPositiveBase) >> 4));
}

std::string_view ConsumeTerminated(std::string_view& key) {
  const std::string_view bytes = ConsumeBytes(key, key.find('\0'));
  key.remove_prefix(1);
  return bytes;
}

void AppendKeyBytea(std::string_view bytes, std::string& key) {
  key.push_back(kKeyNotNull);
  for (const char byte : bytes) {
    const bool needs_escape = byte == '\0' || byte == kKeyEscape;
    if (needs_escape) key.push_back(kKeyEscape);
    key.push_back(needs_escape ? static_cast<char>(byte + 1) : byte);
  }
  key.push_back('\0');
}

void ConsumeKeyBytea(std::string_view& key, std::string& bytes) {
  ConsumeByte(key);
  for (std::string_view escaped = ConsumeTerminated(key); !escaped.empty();) {
    const uint8_t byte = ConsumeByte(escaped);
    bytes.push_back(static_cast<char>(byte == kKeyEscape ? ConsumeByte(escaped) - 1 : byte));
  }
}

[[gnu::noinline]] void AppendCompositeKey(TypeId type, const Value& value, std::string& key) {
  std::string parts;
  if (type == TypeId::kInterval) {
    const __int128 span = GetIntervalSpan(DecodeInterval(value));
    AppendKeyInteger(static_cast<int64_t>(span >> 32), parts);
    AppendKeyInteger(static_cast<uint32_t>(span), parts);
  } else if (type == TypeId::kJsonb) {
    AppendJsonbSortKey(std::get<std::string>(value), parts);
  } else {
    const TypeId element_type = GetElementType(type);
    for (const Value& element : DecodeArray(type, value)) AppendKeyColumn(element_type, element, parts);
  }
  AppendKeyBytea(parts, key);
}

void ComplementBytes(std::string& bytes, size_t start) {
  for (size_t i = start; i < bytes.size(); ++i) bytes[i] = static_cast<char>(~bytes[i]);
}

void AppendKeyNumeric(WideNumeric value, std::string& key) {
  std::string& digits = value.digits;
  if (digits.empty()) return key.push_back(kNumericZero);
  key.push_back(value.is_negative ? kNumericNegative : kNumericPositive);
  const size_t start = key.size();
  AppendKeyInteger(static_cast<int64_t>(digits.size()) - value.scale, key);
  digits.resize((digits.find_last_not_of('0') / 2 + 1) * 2, '0');
  for (size_t i = 0; i < digits.size(); i += 2) {
    key.push_back(static_cast<char>((digits[i] - '0') * 10 + (digits[i + 1] - '0') + 1));
  }
  key.push_back('\0');
  if (value.is_negative) ComplementBytes(key, start);
}

Value ConsumeKeyNumeric(std::string_view& key) {
  constexpr size_t kMaxEncodedBytes = kMaxNumericDigits / 2 + 16;
  const uint8_t sign = ConsumeByte(key);
  if (sign == kNumericZero) return Numeric();
  std::string magnitude(key.substr(0, kMaxEncodedBytes));
  if (sign == kNumericNegative) ComplementBytes(magnitude, 0);
  std::string_view rest = magnitude;
  const int64_t exponent = ConsumeKeyInteger(rest);
  std::string digits;
  for (const uint8_t pair : ConsumeTerminated(rest)) digits += fmt::format("{:02}", pair - 1);
  digits.resize(digits.find_last_not_of('0') + 1);
  key.remove_prefix(magnitude.size() - rest.size());
  return ParseNumeric(fmt::format("{}.{}e{}", sign == kNumericNegative ? "-" : "", digits, exponent));
}

void AppendVarint(uint64_t value, std::string& row) {
  if (value < 0x80) return row.push_back(static_cast<char>(value));
  const size_t size = (std::bit_width(value) - 1) / 7;
  if (size >= 7) return AppendSuffixed(0xfe, value, 8, row);
  AppendSuffixed(0xff00 >> size | GetBitsAbove(value, size), value, size, row);
}

uint64_t ConsumeVarint(std::string_view& row) {
  const uint8_t header = ConsumeByte(row);
  if (header < 0x80) return header;
  // Branches on the commonest sizes let the processor predict where the next column starts.
  if (header < 0xc0) return ConsumeSuffix(row, header & 0x3f, 1);
  if (header < 0xe0) return ConsumeSuffix(row, header & 0x1f, 2);
  const int size = std::countl_one(header);
  return ConsumeSuffix(row, header & 0x7f >> size, size >= 7 ? 8 : size);
}

void AppendRowInteger(int64_t value, std::string& row) {
  AppendVarint(static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63), row);
}

int64_t ConsumeRowInteger(std::string_view& row) {
  const uint64_t zigzag = ConsumeVarint(row);
  return static_cast<int64_t>(zigzag >> 1 ^ -(zigzag & 1));
}

void AppendRowNumeric(const Numeric& value, std::string& row) {
  const auto low = static_cast<int64_t>(value.coefficient);
  const bool is_wide = low != value.coefficient;
  AppendVarint(static_cast<uint64_t>(value.scale) * 2 + (is_wide ? 1 : 0), row);
  AppendRowInteger(low, row);
  if (is_wide) AppendRowInteger(static_cast<int64_t>(value.coefficient >> 64), row);
}

void AppendRowWideNumeric(const WideNumeric& value, std::string& row) {
  AppendVarint(kWideNumericBase + static_cast<uint64_t>(value.scale) * 2 + (value.is_negative ? 1 : 0), row);
  AppendVarint(value.digits.size(), row);
  row += value.digits;
}

// `header` excludes kWideNumericBase.
[[gnu::noinline]] void DecodeWideNumeric(uint64_t header, std::string_view digits, Value& value) {
  if (header / 2 > kMaxNumericDigits || !std::ranges::all_of(digits, IsDigit)) ThrowCorruption();
  value = ParseNumeric(fmt::format("{}0{}e-{}", header % 2 == 0 ? "" : "-", digits, header / 2));
}

// Skips the column if `value` is null.
void ReadRowNumeric(std::string_view& row, Value* value) {
  const uint64_t header = ConsumeVarint(row);
  if (header >= kWideNumericBase) [[unlikely]] {
    const std::string_view digits = ConsumeBytes(row, ConsumeVarint(row));
    if (value != nullptr) DecodeWideNumeric(header - kWideNumericBase, digits, *value);
    return;
  }
  const int64_t low = ConsumeRowInteger(row);
  const __int128 coefficient =
      header % 2 == 0 ? __int128{low} : __int128{ConsumeRowInteger(row)} << 64 | static_cast<uint64_t>(low);
  // Its magnitude would overflow.
  if (coefficient == std::numeric_limits<__int128>::min()) ThrowCorruption();
  if (value != nullptr) *value = Numeric{coefficient, static_cast<int32_t>(header / 2)};
}

void ReadField(RowEncoding encoding, std::string_view& row, Value& value) {
  if (ConsumeCharacter(row, kRowNull)) {
    value = std::monostate();
  } else if (encoding == RowEncoding::kInteger) {
    value = ConsumeRowInteger(row);
  } else if (encoding == RowEncoding::kNumeric) {
    ReadRowNumeric(row, &value);
  } else {
    const std::string_view stored_bytes = ConsumeBytes(row, ConsumeVarint(row));
    const uint64_t padding_size = encoding == RowEncoding::kPaddedString ? ConsumeVarint(row) : 0;
    if (padding_size > kMaxValueBytes) ThrowCorruption();
    if (encoding == RowEncoding::kUuid && stored_bytes.size() != kUuidBytes) ThrowCorruption();
    // Consecutive rows often have values of one size, and then the string is only overwritten.
    if (!std::holds_alternative<std::string>(value)) value.emplace<std::string>();
    auto& bytes = std::get<std::string>(value);
    if (bytes.size() != stored_bytes.size() + padding_size) bytes.resize(stored_bytes.size() + padding_size);
    std::fill_n(std::copy_n(stored_bytes.data(), stored_bytes.size(), bytes.data()), padding_size, ' ');
  }
}

void SkipField(RowEncoding encoding, std::string_view& row) {
  if (ConsumeCharacter(row, kRowNull)) return;
  if (encoding == RowEncoding::kNumeric) return ReadRowNumeric(row, nullptr);
  const uint64_t header = ConsumeVarint(row);
  if (encoding != RowEncoding::kInteger) ConsumeBytes(row, header);
  if (encoding == RowEncoding::kPaddedString) ConsumeVarint(row);
}

}  // namespace

void AppendKeyColumn(TypeId type, const Value& value, std::string& key) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return AppendKeyInteger(NormalizeZero(type, *integer), key);
  if (IsNull(value)) return key.push_back(kKeyNull);
  if (!std::holds_alternative<std::string>(value)) return AppendKeyNumeric(WidenNumeric(value), key);
  const std::string_view bytes = std::get<std::string>(value);
  if (type == TypeId::kBytea) {
    AppendKeyBytea(bytes, key);
  } else if (type == TypeId::kUuid) {
    key.append(1, kKeyNotNull).append(bytes);
  } else if (IsComposite(type)) {
    AppendCompositeKey(type, value, key);
  } else {
    key.append(type == TypeId::kChar ? TrimPadding(bytes) : bytes).push_back('\0');
  }
}

void ReadKeyColumn(TypeId type, std::string_view& key, Value& value) {
  if (ConsumeCharacter(key, kKeyNull)) {
    value = std::monostate();
  } else if (type == TypeId::kNumeric) {
    value = ConsumeKeyNumeric(key);
  } else if (IsHeldAsInteger(type)) {
    value = ConsumeKeyInteger(key);
  } else if (type == TypeId::kBytea) {
    ConsumeKeyBytea(key, ResetToString(value));
  } else if (type == TypeId::kUuid) {
    ResetToString(value).append(ConsumeBytes(key, 1 + kUuidBytes).substr(1));
  } else if (IsComposite(type)) {
    ConsumeTerminated(key);
    value = std::monostate();
  } else {
    ResetToString(value).append(ConsumeTerminated(key));
  }
}

bool IsKeyEncodingLossless(TypeId type) {
  return type != TypeId::kNumeric && type != TypeId::kChar && !IsFloat(type) && !IsComposite(type);
}

void AppendRowColumn(TypeId type, const Value& value, std::string& row) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return AppendRowInteger(*integer, row);
  if (const auto* numeric = std::get_if<Numeric>(&value)) return AppendRowNumeric(*numeric, row);
  if (IsNull(value)) return row.push_back(kRowNull);
  if (const auto* wide = std::get_if<WideNumeric>(&value)) return AppendRowWideNumeric(*wide, row);
  const std::string_view bytes = std::get<std::string>(value);
  const std::string_view stored_bytes = type == TypeId::kChar ? TrimPadding(bytes) : bytes;
  AppendVarint(stored_bytes.size(), row);
  row += stored_bytes;
  if (type == TypeId::kChar) AppendVarint(bytes.size() - stored_bytes.size(), row);
}

RowEncoding GetRowEncoding(TypeId type) {
  if (type == TypeId::kNumeric) return RowEncoding::kNumeric;
  if (type == TypeId::kChar) return RowEncoding::kPaddedString;
  if (type == TypeId::kUuid) return RowEncoding::kUuid;
  return IsHeldAsInteger(type) ? RowEncoding::kInteger : RowEncoding::kString;
}

void ReadRowColumn(TypeId type, std::string_view& row, Value& value) { ReadField(GetRowEncoding(type), row, value); }

void SkipRowColumn(TypeId type, std::string_view& row) { SkipField(GetRowEncoding(type), row); }

// Flattened, so that the position in `row` stays in registers.
HEXAD_FLATTEN std::string_view ReadRowColumns(std::span<const StoredField> fields, std::string_view row,
                                              std::span<Value> values) {
  for (const StoredField& field : fields) {
    if (field.is_needed) {
      ReadField(field.encoding, row, values[field.column]);
    } else {
      SkipField(field.encoding, row);
    }
  }
  return row;
}

}  // namespace hexad::sql
