#include "sql/types/conversion.h"

#include <algorithm>
#include <charconv>

#include "absl/strings/ascii.h"
#include "engine/error.h"
#include "engine/sql_state.h"
#include "sql/types.h"
#include "sql/types/text.h"

namespace hexad::sql {

int GetHexDigitValue(char character) {
  if (IsDigit(character)) return character - '0';
  const char lower = absl::ascii_tolower(character);
  return lower >= 'a' && lower <= 'f' ? lower - 'a' + 10 : -1;
}

std::string_view TrimSpaces(std::string_view text) {
  while (!text.empty() && IsSpace(text.front())) text.remove_prefix(1);
  while (!text.empty() && IsSpace(text.back())) text.remove_suffix(1);
  return text;
}

bool EqualsIgnoringCase(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, absl::ascii_tolower, absl::ascii_tolower);
}

int64_t ConvertDigits(std::string_view digits) {
  int32_t value = INT32_MAX;
  std::from_chars(digits.begin(), digits.end(), value);
  return value;
}

std::string QuoteInput(std::string_view text) {
  constexpr size_t kMaxQuotedCharacters = 200;
  ValidateText(text);
  const std::string_view prefix = GetCharacterPrefix(text, kMaxQuotedCharacters);
  return fmt::format("\"{}{}\"", prefix, prefix.size() < text.size() ? "..." : "");
}

void ThrowInvalidSyntax(TypeId type, std::string_view text) {
  throw engine::Error(sql_state::kInvalidTextRepresentation, "invalid input syntax for type {}: {}",
                      FormatTypeName({type}), QuoteInput(text));
}

void ThrowCorruptValue(TypeId type) {
  throw engine::Error(sql_state::kDataCorrupted, "a stored value of type {} is malformed", FormatTypeName({type}));
}

ObjectResolver& GetResolver(const ValueContext& context) {
  if (context.resolver != nullptr) return *context.resolver;
  throw engine::Error(sql_state::kInternalError, "a value needs the catalog, which is not available in this context");
}

void CheckBinarySize(TypeId type, std::string_view bytes, size_t expected_size) {
  if (bytes.size() == expected_size) return;
  throw engine::Error(
      bytes.size() < expected_size ? sql_state::kProtocolViolation : sql_state::kInvalidBinaryRepresentation,
      "incorrect binary data format for type {}: {} bytes, expected {}", FormatTypeName({type}), bytes.size(),
      expected_size);
}

}  // namespace hexad::sql
