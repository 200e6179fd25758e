// Functions on text. As in the C locale, only ASCII letters have a case.
#include <unicode/utf8.h>

#include <array>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "sql/functions/characters.h"
#include "sql/functions/registry.h"
#include "sql/parser/identifier.h"
#include "sql/parser/syntax.h"
#include "sql/types/conversion.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using enum TypeId;

constexpr char kSubstringError[] = "22011";

bool IsBinary(const Arguments& arguments) { return arguments.GetType(0) == kBytea; }

// Counts characters, or the bytes of a bytea.
int64_t GetLength(const Arguments& arguments, std::string_view text) {
  return IsBinary(arguments) ? std::ssize(text) : CountCharacters(text);
}

std::string_view GetPrefix(const Arguments& arguments, std::string_view text, int64_t length) {
  const size_t count = std::max<int64_t>(length, 0);
  return IsBinary(arguments) ? text.substr(0, count) : GetCharacterPrefix(text, count);
}

std::string_view RemovePrefix(const Arguments& arguments, std::string_view text, int64_t length) {
  return text.substr(GetPrefix(arguments, text, length).size());
}

void AppendChecked(std::string_view text, std::string& output) {
  CheckValueSize(output.size() + text.size());
  output += text;
}

Value MeasureLength(const Arguments& arguments) {
  const std::string_view text = arguments.GetText(0);
  return GetLength(arguments, arguments.GetType(0) == kChar ? TrimPadding(text) : text);
}

Value CountBytes(const Arguments& arguments) { return int64_t{std::ssize(arguments.GetText(0))}; }
Value ConvertToLower(const Arguments& arguments) { return absl::AsciiStrToLower(arguments.GetText(0)); }
Value ConvertToUpper(const Arguments& arguments) { return absl::AsciiStrToUpper(arguments.GetText(0)); }

Value CapitalizeWords(const Arguments& arguments) {
  std::string text = arguments.GetText(0);
  bool is_in_word = false;
  for (char& byte : text) {
    byte = is_in_word ? absl::ascii_tolower(byte) : absl::ascii_toupper(byte);
    is_in_word = absl::ascii_isalnum(byte);
  }
  return text;
}

Value GetSubstring(const Arguments& arguments) {
  std::string_view text = arguments.GetText(0);
  const int64_t skipped_count = arguments.GetInteger(1) - 1;
  if (arguments.GetCount() > 2) {
    if (arguments.GetInteger(2) < 0) throw Error(kSubstringError, "negative substring length not allowed");
    text = GetPrefix(arguments, text, skipped_count + arguments.GetInteger(2));
  }
  return std::string(RemovePrefix(arguments, text, skipped_count));
}

Value GetLeftPart(const Arguments& arguments) {
  const std::string_view text = arguments.GetText(0);
  const int64_t count = arguments.GetInteger(1);
  return std::string(GetPrefix(arguments, text, count < 0 ? CountCharacters(text) + count : count));
}

Value GetRightPart(const Arguments& arguments) {
  const std::string_view text = arguments.GetText(0);
  const int64_t count = arguments.GetInteger(1);
  return std::string(RemovePrefix(arguments, text, count < 0 ? -count : CountCharacters(text) - count));
}

template <bool PadsLeft>
Value PadText(const Arguments& arguments) {
  const std::string text(GetPrefix(arguments, arguments.GetText(0), arguments.GetInteger(1)));
  const std::string_view fill = arguments.GetCount() > 2 ? arguments.GetText(2) : std::string_view(" ");
  std::string padding;
  std::string_view remaining_fill;
  for (int64_t length = CountCharacters(text); length < arguments.GetInteger(1) && !fill.empty(); ++length) {
    if (remaining_fill.empty()) remaining_fill = fill;
    padding += TakeCharacter(remaining_fill);
    CheckValueSize(padding.size() + text.size());
  }
  return PadsLeft ? padding + text : text + padding;
}

template <bool TrimsLeft, bool TrimsRight>
Value TrimText(const Arguments& arguments) {
  absl::flat_hash_set<std::string_view> trimmed_characters;
  std::string_view list = arguments.GetCount() > 1 ? arguments.GetText(1) : std::string_view(" ");
  while (!list.empty()) trimmed_characters.insert(TakeCharacter(list));
  const std::string_view text = arguments.GetText(0);
  const char* start = nullptr;
  const char* end = nullptr;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view character = TakeCharacter(rest);
    if (trimmed_characters.contains(character)) continue;
    if (start == nullptr) start = character.begin();
    end = character.end();
  }
  if (start == nullptr) return std::string();
  return std::string(TrimsLeft ? start : text.begin(), TrimsRight ? end : text.end());
}

Value FindPosition(const Arguments& arguments) {
  const std::string_view text = arguments.GetText(0);
  const size_t offset = FindBytes(text, arguments.GetText(1));
  return offset == std::string_view::npos ? 0 : GetLength(arguments, text.substr(0, offset)) + 1;
}

// An empty `delimiter` occurs nowhere.
std::vector<std::string_view> SplitText(std::string_view text, std::string_view delimiter) {
  std::vector<std::string_view> parts;
  for (size_t offset = 0; !delimiter.empty() && (offset = FindBytes(text, delimiter)) != std::string_view::npos;) {
    parts.push_back(text.substr(0, offset));
    text.remove_prefix(offset + delimiter.size());
  }
  parts.push_back(text);
  return parts;
}

Value ReplaceText(const Arguments& arguments) {
  std::string result;
  std::string_view separator;
  for (const std::string_view part : SplitText(arguments.GetText(0), arguments.GetText(1))) {
    AppendChecked(std::exchange(separator, arguments.GetText(2)), result);
    AppendChecked(part, result);
  }
  return result;
}

Value GetField(const Arguments& arguments) {
  const int64_t position = arguments.GetInteger(2);
  if (position == 0) throw Error(sql_state::kInvalidParameterValue, "field position must not be zero");
  const std::vector<std::string_view> parts = SplitText(arguments.GetText(0), arguments.GetText(1));
  const int64_t index = position > 0 ? position - 1 : std::ssize(parts) + position;
  return index >= 0 && index < std::ssize(parts) ? std::string(parts[index]) : std::string();
}

Value TranslateCharacters(const Arguments& arguments) {
  absl::flat_hash_map<std::string_view, std::string_view> replacements;
  for (std::string_view sources = arguments.GetText(1), targets = arguments.GetText(2); !sources.empty();) {
    const std::string_view source = TakeCharacter(sources);
    replacements.emplace(source, targets.empty() ? targets : TakeCharacter(targets));
  }
  std::string result;
  for (std::string_view text = arguments.GetText(0); !text.empty();) {
    const std::string_view character = TakeCharacter(text);
    const auto replacement = replacements.find(character);
    AppendChecked(replacement == replacements.end() ? character : replacement->second, result);
  }
  return result;
}

template <bool HasSeparator>
Value ConcatenateValues(const Arguments& arguments) {
  if (HasSeparator && IsNull(arguments[0])) return {};
  std::string result;
  std::string_view separator;
  for (size_t index = HasSeparator ? 1 : 0; index < arguments.GetCount(); ++index) {
    if (IsNull(arguments[index])) continue;
    if (HasSeparator) AppendChecked(std::exchange(separator, arguments.GetText(0)), result);
    AppendChecked(arguments.FormatText(index), result);
  }
  return result;
}

Value RepeatText(const Arguments& arguments) {
  const std::string& text = arguments.GetText(0);
  const size_t byte_count = text.size() * std::max<int64_t>(arguments.GetInteger(1), 0);
  CheckValueSize(byte_count);
  std::string result;
  result.reserve(byte_count);
  while (result.size() < byte_count) result += text;
  return result;
}

Value ReverseText(const Arguments& arguments) {
  std::string_view text = arguments.GetText(0);
  std::string result(text.size(), '\0');
  while (!text.empty()) {
    const std::string_view character = TakeCharacter(text);
    character.copy(result.data() + text.size(), character.size());
  }
  return result;
}

Value StartsWith(const Arguments& arguments) {
  return ConvertBoolean(arguments.GetText(0).starts_with(arguments.GetText(1)));
}

Value GetFirstCodePoint(const Arguments& arguments) {
  std::string_view text = arguments.GetText(0);
  return text.empty() ? int64_t{0} : int64_t{TakeCodePoint(text)};
}

Value EncodeCodePoint(const Arguments& arguments) {
  const int64_t code_point = arguments.GetInteger(0);
  if (code_point <= 0 || code_point > 0x10ffff || U_IS_SURROGATE(code_point)) {
    throw Error(code_point < 0 ? sql_state::kInvalidParameterValue : sql_state::kProgramLimitExceeded,
                "{} is not the code point of a permitted character", code_point);
  }
  std::array<uint8_t, U8_MAX_LENGTH> bytes{};
  size_t size = 0;
  U8_APPEND_UNSAFE(bytes, size, code_point);
  return std::string(bytes.begin(), bytes.begin() + size);
}

Value FormatHexadecimal(const Arguments& arguments) {
  const auto bits = static_cast<uint64_t>(arguments.GetInteger(0));
  return fmt::format("{:x}", arguments.GetType(0) == kInt4 ? static_cast<uint32_t>(bits) : bits);
}

// Valid whatever standard_conforming_strings is where the result is used.
std::string QuoteArgument(const Arguments& arguments, size_t index) {
  if (IsNull(arguments[index])) return "NULL";
  const std::string text = arguments.FormatText(index);
  std::string literal = text.find('\\') == std::string::npos ? "'" : "E'";
  for (const char byte : text) literal.append(byte == '\'' || byte == '\\' ? 2 : 1, byte);
  AppendChecked("'", literal);
  return literal;
}

Value QuoteValue(const Arguments& arguments) {
  if (arguments.GetType(0) != kBoolean || IsNull(arguments[0])) return QuoteArgument(arguments, 0);
  return IsTrue(arguments[0]) ? "'true'" : "'false'";
}

Value QuoteName(const Arguments& arguments) {
  std::string name = QuoteIdentifier(arguments.GetText(0));
  CheckValueSize(name.size());
  return name;
}

// Calls `visit` with the text before each specifier, the specifier's type, and its argument's position or 0. The type
// is '\0' at the end.
template <typename Visitor>
void ParseFormat(std::string_view format, Visitor visit) {
  while (true) {
    const std::string_view text = ConsumeWhile(format, [](char byte) { return byte != '%'; });
    if (!ConsumeCharacter(format, '%')) return visit(text, '\0', 0);
    const std::string_view digits = ConsumeWhile(format, IsDigit);
    RejectFeatureIf((!digits.empty() && !ConsumeCharacter(format, '$')) || format.starts_with('-') ||
                        format.starts_with('*') || (!format.empty() && IsDigit(format.front())),
                    "a width in format()");
    const int64_t position = digits.empty() ? 0 : ConvertDigits(digits);
    if (!StartsWithAny(format, digits.empty() ? "sIL%" : "sIL") || (position == 0 && !digits.empty())) {
      throw Error(sql_state::kInvalidParameterValue, "invalid format() specifier; write %% for a single %");
    }
    visit(text, TakeCharacter(format).front(), position);
  }
}

void CheckFormat(const Expression& call) {
  if (const std::string* format = FindConstantText(call, 0))
    ParseFormat(*format, [](std::string_view, char, size_t) {});
}

Value FormatValues(const Arguments& arguments) {
  if (IsNull(arguments[0])) return {};
  std::string result;
  size_t index = 0;
  ParseFormat(arguments.GetText(0), [&](std::string_view text, char type, size_t position) {
    AppendChecked(text, result);
    if (type == '\0' || type == '%') return AppendChecked(type == '%' ? "%" : "", result);
    index = position == 0 ? index + 1 : position;
    if (index >= arguments.GetCount()) throw Error(sql_state::kInvalidParameterValue, "too few arguments for format()");
    if (type == 'L') return AppendChecked(QuoteArgument(arguments, index), result);
    if (!IsNull(arguments[index])) {
      AppendChecked(type == 'I' ? QuoteIdentifier(arguments.FormatText(index)) : arguments.FormatText(index), result);
    } else if (type == 'I') {
      throw Error(sql_state::kNullValueNotAllowed, "null values cannot be formatted as an SQL identifier");
    }
  });
  return result;
}

}  // namespace

void AddStringFunctions(FunctionList& list) {
  using enum Volatility;
  for (const TypeId type : {kText, kChar, kBytea}) {
    list.push_back({"length", {type}, kInt4, MeasureLength});
    list.push_back({"octet_length", {type}, kInt4, CountBytes});
  }
  for (const TypeId type : {kText, kChar}) {
    for (const char* name : {"char_length", "character_length"}) list.push_back({name, {type}, kInt4, MeasureLength});
  }
  for (const TypeId type : {kText, kBytea}) {
    for (const char* name : {"substring", "substr"}) {
      list.push_back({name, {type, kInt4}, type, GetSubstring});
      list.push_back({name, {type, kInt4, kInt4}, type, GetSubstring});
    }
    list.push_back({"position", {type, type}, kInt4, FindPosition});
  }
  for (const std::vector<TypeId>& types : {std::vector{kText}, std::vector{kText, kText}}) {
    list.push_back({"btrim", types, kText, TrimText<true, true>});
    list.push_back({"ltrim", types, kText, TrimText<true, false>});
    list.push_back({"rtrim", types, kText, TrimText<false, true>});
  }
  for (const char* name : {"btrim", "ltrim", "rtrim"}) list.push_back({name, {kBytea, kBytea}, kBytea});
  for (const std::vector<TypeId>& types : {std::vector{kText, kInt4}, std::vector{kText, kInt4, kText}}) {
    list.push_back({"lpad", types, kText, PadText<true>});
    list.push_back({"rpad", types, kText, PadText<false>});
  }
  list.push_back({"lower", {kText}, kText, ConvertToLower});
  list.push_back({"upper", {kText}, kText, ConvertToUpper});
  list.push_back({"initcap", {kText}, kText, CapitalizeWords});
  list.push_back({"left", {kText, kInt4}, kText, GetLeftPart});
  list.push_back({"right", {kText, kInt4}, kText, GetRightPart});
  list.push_back({"strpos", {kText, kText}, kInt4, FindPosition});
  list.push_back({"replace", {kText, kText, kText}, kText, ReplaceText});
  list.push_back({"split_part", {kText, kText, kInt4}, kText, GetField});
  list.push_back({"translate", {kText, kText, kText}, kText, TranslateCharacters});
  list.push_back({"repeat", {kText, kInt4}, kText, RepeatText});
  list.push_back({"reverse", {kText}, kText, ReverseText});
  for (const char* name : {"starts_with", "^@"}) list.push_back({name, {kText, kText}, kBoolean, StartsWith});
  list.push_back({"ascii", {kText}, kInt4, GetFirstCodePoint});
  list.push_back({"chr", {kInt4}, kText, EncodeCodePoint});
  for (const TypeId type : {kInt4, kInt8}) list.push_back({"to_hex", {type}, kText, FormatHexadecimal});
  list.push_back({"quote_ident", {kText}, kText, QuoteName});
  for (const TypeId type : {kText, kAnyElement}) {
    const Volatility volatility = type == kText ? kImmutable : kStable;
    list.push_back({"quote_literal", {type}, kText, QuoteValue, volatility});
    list.push_back({"quote_nullable", {type}, kText, QuoteValue, volatility, /*is_strict=*/false});
  }
  const auto add_variadic = [&list](std::string_view name, std::vector<TypeId> types, decltype(Function::call) call) {
    list.push_back({name, std::move(types), kText, call, kStable, /*is_strict=*/false, /*is_variadic=*/true});
  };
  add_variadic("concat", {kAnyType}, ConcatenateValues<false>);
  add_variadic("concat_ws", {kText, kAnyType}, ConcatenateValues<true>);
  add_variadic("format", {kText, kAnyType}, FormatValues);
  list.back().check_constants = CheckFormat;
  list.push_back({"format", {kText}, kText, FormatValues, kStable});
}

}  // namespace hexad::sql
