#include "sql/types/json.h"

#include <unicode/utf16.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <iterator>
#include <vector>

#include "engine/error.h"
#include "sql/row_codec.h"
#include "sql/types/conversion.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

// The letters of the short escapes, and the characters that they stand for.
constexpr std::string_view kEscapeLetters = "\"\\bfnrt/";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t/";
constexpr size_t kCodeUnitDigits = 4;

bool IsJsonSpace(char character) {
  return character == ' ' || character == '\n' || character == '\t' || character == '\r';
}

void CheckDepth(size_t depth) {
  if (depth <= kMaxJsonDepth) return;
  throw engine::Error(sql_state::kStatementTooComplex, "JSON value exceeds the limit of {} nested levels",
                      kMaxJsonDepth);
}

// Returns -1 unless `text` starts with four hexadecimal digits.
int32_t ConsumeCodeUnit(std::string_view& text) {
  uint16_t code_unit = 0;
  if (text.size() < kCodeUnitDigits ||
      std::from_chars(text.begin(), text.begin() + kCodeUnitDigits, code_unit, 16).ptr !=
          text.begin() + kCodeUnitDigits) {
    return -1;
  }
  text.remove_prefix(kCodeUnitDigits);
  return code_unit;
}

// `text` follows "\u".
void ConsumeUnicodeEscape(std::string_view& text, std::string& output) {
  UChar32 code_point = ConsumeCodeUnit(text);
  if (U16_IS_LEAD(code_point) && ConsumeCharacter(text, '\\') && ConsumeCharacter(text, 'u')) {
    const int32_t trail = ConsumeCodeUnit(text);
    if (U16_IS_TRAIL(trail)) code_point = U16_GET_SUPPLEMENTARY(code_point, trail);
  }
  if (code_point == 0) throw engine::Error(sql_state::kUntranslatableCharacter, "\\u0000 cannot be converted to text");
  if (code_point < 0 || U_IS_SURROGATE(code_point)) {
    throw engine::Error(sql_state::kInvalidTextRepresentation,
                        "invalid input syntax for type json: unpaired Unicode surrogate");
  }
  std::array<uint8_t, U8_MAX_LENGTH> bytes{};
  size_t size = 0;
  U8_APPEND_UNSAFE(bytes, size, code_point);  // NOLINT(bugprone-*): findings in ICU's macro.
  output.append(bytes.begin(), bytes.begin() + size);
}

// Removes one value, which is not validated, from the front of `text`.
std::string_view ConsumeValue(std::string_view& text) {
  if (!StartsWithAny(text, "\"[{")) {
    return ConsumeWhile(text,
                        [](char byte) { return byte != ',' && byte != ']' && byte != '}' && !IsJsonSpace(byte); });
  }
  size_t depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (character == '\\') ++index;
    } else if (character == '[' || character == '{') {
      CheckDepth(++depth);
    } else if (character == ']' || character == '}') {
      --depth;
    }
    if (depth == 0 && !is_in_string) return std::exchange(text, text.substr(index + 1)).substr(0, index + 1);
  }
  ThrowCorruptValue(TypeId::kJson);
}

// Checks the grammar of RFC 8259, and for jsonb writes the normalized text.
class JsonParser {
 public:
  JsonParser(std::string_view text, bool normalizes) : text_(text), rest_(text), normalizes_(normalizes) {}

  std::string Parse() {
    std::string output;
    ParseValue(0, output);
    ConsumeWhile(rest_, IsJsonSpace);
    if (!rest_.empty()) ThrowInvalid();
    if (!normalizes_) return std::string(text_);
    CheckValueSize(output.size());
    return output;
  }

 private:
  struct Member {
    std::string key;
    std::string value;
  };

  [[noreturn]] void ThrowInvalid() const {
    engine::Error error(sql_state::kInvalidTextRepresentation, "invalid input syntax for type json");
    error.detail = rest_.empty() ? "The input string ended unexpectedly."
                                 : fmt::format("The input is invalid at byte {}.", text_.size() - rest_.size() + 1);
    throw std::move(error);
  }

  bool Accept(char character) {
    ConsumeWhile(rest_, IsJsonSpace);
    return ConsumeCharacter(rest_, character);
  }

  void Expect(char character) {
    if (!Accept(character)) ThrowInvalid();
  }

  // Follows the opening quote. Returns the decoded text, if it normalizes.
  std::string ParseString() {
    const char* const start = rest_.begin() - 1;
    while (true) {
      ConsumeWhile(rest_, [](char byte) { return byte != '"' && byte != '\\' && static_cast<uint8_t>(byte) >= ' '; });
      if (ConsumeCharacter(rest_, '"')) return normalizes_ ? DecodeJsonString({start, rest_.begin()}) : "";
      if (!ConsumeCharacter(rest_, '\\')) ThrowInvalid();
      if (StartsWithAny(rest_, kEscapeLetters)) {
        rest_.remove_prefix(1);
      } else if (!ConsumeCharacter(rest_, 'u') || ConsumeCodeUnit(rest_) < 0) {
        ThrowInvalid();
      }
    }
  }

  void ExpectDigits() {
    if (ConsumeWhile(rest_, IsDigit).empty()) ThrowInvalid();
  }

  void ParseNumber(std::string& output) {
    const char* const start = rest_.begin();
    ConsumeCharacter(rest_, '-');
    if (!ConsumeCharacter(rest_, '0')) ExpectDigits();
    if (ConsumeCharacter(rest_, '.')) ExpectDigits();
    if (ConsumeCharacter(rest_, 'e') || ConsumeCharacter(rest_, 'E')) {
      if (!ConsumeCharacter(rest_, '+')) ConsumeCharacter(rest_, '-');
      ExpectDigits();
    }
    if (!normalizes_) return;
    const size_t old_size = output.size();
    AppendNumericText(ParseNumeric({start, rest_.begin()}), output);
    // An exponent can make a number much longer than its input.
    CheckValueSize(number_bytes_ += output.size() - old_size);
  }

  void ParseArray(size_t depth, std::string& output) {
    output += '[';
    if (!Accept(']')) {
      for (ParseValue(depth, output); Accept(','); ParseValue(depth, output)) output += ", ";
      Expect(']');
    }
    output += ']';
  }

  void ParseObject(size_t depth, std::string& output) {
    std::vector<Member> members;
    if (!Accept('}')) {
      do {
        Expect('"');
        members.push_back({.key = ParseString()});
        Expect(':');
        ParseValue(depth, members.back().value);
      } while (Accept(','));
      Expect('}');
    }
    if (normalizes_) AppendMembers(members, output);
  }

  // Shorter keys come first, and the last of equal keys wins.
  static void AppendMembers(std::vector<Member>& members, std::string& output) {
    std::ranges::stable_sort(
        members, {}, [](const Member& member) { return std::pair(member.key.size(), std::string_view(member.key)); });
    output += '{';
    for (size_t index = 0; index < members.size(); ++index) {
      const bool is_last = index + 1 == members.size();
      if (!is_last && members[index].key == members[index + 1].key) continue;
      AppendJsonString(members[index].key, output);
      output.append(": ").append(members[index].value).append(is_last ? "" : ", ");
    }
    output += '}';
  }

  void ParseValue(size_t depth, std::string& output) {
    if (Accept('"')) return AppendJsonString(ParseString(), output);
    if (StartsWithAny(rest_, "[{")) CheckDepth(depth + 1);
    if (Accept('[')) return ParseArray(depth + 1, output);
    if (Accept('{')) return ParseObject(depth + 1, output);
    for (const std::string_view word : {"true", "false", "null"}) {
      if (!rest_.starts_with(word)) continue;
      output += word;
      return rest_.remove_prefix(word.size());
    }
    ParseNumber(output);
  }

  std::string_view text_;
  std::string_view rest_;
  bool normalizes_;
  size_t number_bytes_ = 0;
};

void AppendSortKey(std::string_view json, std::string& key) {
  const JsonKind kind = GetJsonKind(json);
  AppendKeyColumn(TypeId::kInt8, static_cast<int64_t>(kind), key);
  if (kind == JsonKind::kString) return AppendKeyColumn(TypeId::kText, DecodeJsonString(json), key);
  if (kind == JsonKind::kNumber) return AppendKeyColumn(TypeId::kNumeric, ParseNumeric(json), key);
  // "false" sorts before "true".
  if (!IsJsonContainer(json)) return key.push_back(json.front());
  std::string item_keys;
  int64_t item_count = 0;
  JsonReader reader(json);
  for (JsonItem item; reader.ReadNext(item); ++item_count) {
    if (!item.key.empty()) AppendSortKey(item.key, item_keys);
    AppendSortKey(item.value, item_keys);
  }
  AppendKeyColumn(TypeId::kInt8, item_count, key);
  key += item_keys;
}

}  // namespace

std::string ParseJson(TypeId type, std::string_view text) { return JsonParser(text, type == TypeId::kJsonb).Parse(); }

JsonKind GetJsonKind(std::string_view json) {
  if (json.empty()) ThrowCorruptValue(TypeId::kJson);
  switch (json.front()) {
    case '{':
      return JsonKind::kObject;
    case '[':
      return JsonKind::kArray;
    case '"':
      return JsonKind::kString;
    case 'n':
      return JsonKind::kNull;
    case 't':
    case 'f':
      return JsonKind::kBoolean;
    default:
      return JsonKind::kNumber;
  }
}

bool JsonReader::ReadNext(JsonItem& item) {
  const auto skip = [this](char separator) {
    ConsumeWhile(rest_, [separator](char byte) { return byte == separator || IsJsonSpace(byte); });
  };
  skip(',');
  item.key = is_object_ ? ConsumeValue(rest_) : std::string_view();
  skip(':');
  item.value = ConsumeValue(rest_);
  return !item.value.empty();
}

std::string DecodeJsonString(std::string_view json) {
  if (json.size() < 2) ThrowCorruptValue(TypeId::kJson);
  std::string text;
  for (std::string_view rest = json.substr(1, json.size() - 2); !rest.empty();) {
    text += ConsumeWhile(rest, [](char byte) { return byte != '\\'; });
    if (!ConsumeCharacter(rest, '\\')) break;
    if (StartsWithAny(rest, kEscapeLetters)) {
      text += kEscapedCharacters[kEscapeLetters.find(rest.front())];
      rest.remove_prefix(1);
    } else {
      ConsumeCharacter(rest, 'u');
      ConsumeUnicodeEscape(rest, text);
    }
  }
  return text;
}

void AppendJsonString(std::string_view text, std::string& output) {
  output += '"';
  for (const char character : text) {
    if (character != '"' && character != '\\' && static_cast<uint8_t>(character) >= ' ') {
      output += character;
    } else if (const size_t index = kEscapedCharacters.find(character); index != std::string_view::npos) {
      output.append(1, '\\').append(1, kEscapeLetters[index]);
    } else {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", static_cast<int>(character));
    }
  }
  output += '"';
}

void AppendJsonbSortKey(std::string_view jsonb, std::string& key) {
  // In PostgreSQL, an empty array at the top level sorts before everything else.
  if (jsonb != "[]") AppendSortKey(jsonb, key);
}

Value ConvertJsonbScalar(std::string_view jsonb, TypeId target) {
  const JsonKind kind = GetJsonKind(jsonb);
  if (kind != (target == TypeId::kBoolean ? JsonKind::kBoolean : JsonKind::kNumber)) {
    throw engine::Error(sql_state::kInvalidParameterValue, "cannot cast jsonb {} to type {}", GetJsonKindName(kind),
                        FormatTypeName({target}));
  }
  return kind == JsonKind::kNumber ? ParseNumeric(jsonb) : Value(int64_t{jsonb == "true"});
}

std::string_view GetJsonKindName(JsonKind kind) {
  constexpr auto kNames = std::to_array<std::string_view>({"null", "string", "number", "boolean", "array", "object"});
  return kNames[static_cast<size_t>(kind)];
}

}  // namespace hexad::sql
