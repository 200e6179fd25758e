#include "sql/types/array.h"

#include <algorithm>
#include <array>
#include <functional>

#include "engine/error.h"
#include "sql/limits.h"
#include "sql/row_codec.h"
#include "sql/types/conversion.h"
#include "sql/types/integer.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

constexpr int32_t kNullLength = -1;
// Above the OID of every built-in array type.
constexpr size_t kBuiltinOidEnd = 4096;

// Zero unless `type` is an array type.
Oid FindElementOid(TypeId type) {
  static const auto kElementOids = [] {
    std::array<uint16_t, kBuiltinOidEnd> oids{};
    for (const TypeDescriptor& element : ListBuiltinTypes()) {
      if (element.array_oid != 0) oids.at(element.array_oid) = static_cast<uint16_t>(element.id);
    }
    oids[static_cast<Oid>(TypeId::kInt2Vector)] = static_cast<uint16_t>(TypeId::kInt2);
    oids[static_cast<Oid>(TypeId::kOidVector)] = static_cast<uint16_t>(TypeId::kOid);
    return oids;
  }();
  const auto oid = static_cast<Oid>(type);
  if (oid < kBuiltinOidEnd) return kElementOids[oid];
  return IsUserType(type) && !IsEnum(type) ? oid - 1 : 0;
}

[[noreturn]] void ThrowMultipleDimensions() {
  throw engine::Error(sql_state::kFeatureNotSupported, "a multidimensional array is not supported");
}

void CheckLowerBound(TypeId array_type, int64_t lower_bound) {
  if (lower_bound == (IsVector(array_type) ? 0 : 1)) return;
  throw engine::Error(sql_state::kFeatureNotSupported, "an array with lower bound {} is not supported", lower_bound);
}

class ArrayLiteralParser {
 public:
  ArrayLiteralParser(TypeId array_type, std::string_view text) : array_type_(array_type), text_(text), rest_(text) {}

  // An absent element is NULL. The whole literal is checked before any element, as in PostgreSQL.
  std::vector<std::optional<std::string>> ParseElements() {
    const std::optional<int64_t> declared_count = ParseBounds();
    Expect('{');
    std::vector<std::optional<std::string>> elements;
    if (!Accept('}')) {
      if (Accept('{')) ThrowMultipleDimensions();
      do {
        // Bounds the memory: the encoding of each takes at least a byte.
        CheckValueSize(elements.size());
        elements.push_back(Accept('"') ? ParseQuotedElement() : ParseUnquotedElement());
      } while (Accept(','));
      Expect('}');
    }
    const auto element_count = static_cast<int64_t>(elements.size());
    if (!TrimSpaces(rest_).empty() || declared_count.value_or(element_count) != element_count) ThrowMalformed();
    return elements;
  }

 private:
  [[noreturn]] void ThrowMalformed() const {
    throw engine::Error(sql_state::kInvalidTextRepresentation, "malformed array literal: {}", QuoteInput(text_));
  }

  bool Accept(char character) {
    ConsumeWhile(rest_, IsSpace);
    return ConsumeCharacter(rest_, character);
  }

  void Expect(char character) {
    if (!Accept(character)) ThrowMalformed();
  }

  char TakeCharacter() {
    if (rest_.empty()) ThrowMalformed();
    const char character = rest_.front();
    rest_.remove_prefix(1);
    return character;
  }

  int64_t ParseBound() {
    const std::string_view number =
        ConsumeWhile(rest_, [](char byte) { return IsDigit(byte) || byte == '-' || byte == '+'; });
    if (number.empty()) ThrowMalformed();
    return ParseInteger(TypeId::kInt4, number);
  }

  // Returns the number of elements that a prefix such as "[1:3]=" declares.
  std::optional<int64_t> ParseBounds() {
    if (!Accept('[')) return std::nullopt;
    int64_t lower_bound = 1;
    int64_t upper_bound = ParseBound();
    if (ConsumeCharacter(rest_, ':')) lower_bound = std::exchange(upper_bound, ParseBound());
    if (!ConsumeCharacter(rest_, ']')) ThrowMalformed();
    if (upper_bound < lower_bound) {
      throw engine::Error(sql_state::kArraySubscriptError, "upper bound cannot be less than lower bound");
    }
    if (Accept('[')) ThrowMultipleDimensions();
    Expect('=');
    CheckLowerBound(array_type_, lower_bound);
    return upper_bound;
  }

  std::optional<std::string> ParseQuotedElement() {
    std::string element;
    for (char character = TakeCharacter(); character != '"'; character = TakeCharacter()) {
      element += character == '\\' ? TakeCharacter() : character;
    }
    return element;
  }

  std::optional<std::string> ParseUnquotedElement() {
    std::string element;
    size_t trimmed_size = 0;
    bool has_escape = false;
    while (!rest_.starts_with(',') && !rest_.starts_with('}')) {
      const char character = TakeCharacter();
      if (character == '{' || character == '"') ThrowMalformed();
      has_escape |= character == '\\';
      element += character == '\\' ? TakeCharacter() : character;
      if (!IsSpace(character)) trimmed_size = element.size();
    }
    if (trimmed_size == 0) ThrowMalformed();
    element.resize(trimmed_size);
    if (!has_escape && EqualsIgnoringCase(element, "null")) return std::nullopt;
    return element;
  }

  TypeId array_type_;
  std::string_view text_;
  std::string_view rest_;
};

std::vector<std::optional<std::string>> SplitVector(std::string_view text) {
  std::vector<std::optional<std::string>> elements;
  for (text = TrimSpaces(text); !text.empty(); text = TrimSpaces(text)) {
    CheckValueSize(elements.size());
    elements.emplace_back(ConsumeWhile(text, std::not_fn(IsSpace)));
  }
  return elements;
}

void AppendQuotedIfNeeded(std::string_view element, std::string& output) {
  if (!element.empty() && !EqualsIgnoringCase(element, "null") &&
      element.find_first_of("{},\"\\ \t\n\r\v\f") == std::string_view::npos) {
    output += element;
    return;
  }
  output += '"';
  for (const char character : element) {
    if (character == '"' || character == '\\') output += '\\';
    output += character;
  }
  output += '"';
}

[[noreturn]] void ThrowInvalidBinary(std::string_view reason) {
  throw engine::Error(sql_state::kInvalidBinaryRepresentation, "invalid binary array: {}", reason);
}

int32_t ConsumeInteger(std::string_view& bytes) {
  if (bytes.size() < sizeof(int32_t)) throw engine::Error(sql_state::kProtocolViolation, "binary array is truncated");
  const auto integer = LoadBigEndian<int32_t>(bytes);
  bytes.remove_prefix(sizeof(int32_t));
  return integer;
}

}  // namespace

bool IsArray(TypeId type) { return FindElementOid(type) != 0; }

TypeId GetElementType(TypeId array_type) { return TypeId{FindElementOid(array_type)}; }

TypeId GetScalarType(TypeId type) { return IsArray(type) ? GetElementType(type) : type; }

std::optional<TypeId> FindArrayType(TypeId element_type) {
  if (IsEnum(element_type)) return TypeId{static_cast<Oid>(element_type) + 1};
  const std::span<const TypeDescriptor> types = ListBuiltinTypes();
  const auto element = std::ranges::find(types, element_type, &TypeDescriptor::id);
  if (element == types.end() || element->array_oid == 0) return std::nullopt;
  return TypeId{element->array_oid};
}

TypeId GetArrayType(TypeId element_type) {
  if (const std::optional<TypeId> type = FindArrayType(element_type)) return *type;
  if (IsArray(element_type)) ThrowMultipleDimensions();
  throw engine::Error(sql_state::kUndefinedObject, "could not find array type for data type {}",
                      FormatTypeName({element_type}));
}

std::vector<Value> DecodeArray(TypeId array_type, const Value& array) {
  const TypeId element_type = GetElementType(array_type);
  std::vector<Value> elements;
  size_t string_bytes = 0;
  for (std::string_view rest = std::get<std::string>(array); !rest.empty();) {
    ReadRowColumn(element_type, rest, elements.emplace_back());
    // Before format version 4, the encoding omitted the padding of a char.
    if (const auto* text = std::get_if<std::string>(&elements.back()))
      CheckEncodedArraySize(string_bytes += text->size());
  }
  return elements;
}

Value EncodeArray(TypeId array_type, std::span<const Value> elements) {
  const TypeId element_type = GetElementType(array_type);
  std::string array;
  for (const Value& element : elements) AppendArrayElement(element_type, element, array);
  return array;
}

void AppendArrayElement(TypeId element_type, const Value& element, std::string& array) {
  if (element_type == TypeId::kChar && !IsNull(element)) {
    // The padding is stored as part of the string, and not as a count, so that the limit below covers it.
    AppendRowColumn(TypeId::kText, element, array);
    array.push_back('\0');
  } else {
    AppendRowColumn(element_type, element, array);
  }
  CheckValueSize(array.size());
}

Value ParseArray(TypeId array_type, std::string_view text, const ValueContext& context) {
  ValidateText(text);
  // Whatever can be written as text can be read again.
  if (text.size() > kMaxResultRowBytes) CheckValueSize(text.size());
  const TypeId element_type = GetElementType(array_type);
  std::string array;
  Value element;
  for (const std::optional<std::string>& element_text :
       IsVector(array_type) ? SplitVector(text) : ArrayLiteralParser(array_type, text).ParseElements()) {
    element = Value();
    if (element_text) DecodeValue(element_type, Format::kText, *element_text, context, element);
    AppendArrayElement(element_type, element, array);
  }
  return array;
}

Value DecodeBinaryArray(TypeId array_type, std::string_view bytes, const ValueContext& context) {
  const TypeId element_type = GetElementType(array_type);
  const int32_t dimension_count = ConsumeInteger(bytes);
  const int32_t flags = ConsumeInteger(bytes);
  if (dimension_count < 0 || flags < 0 || flags > 1) ThrowInvalidBinary("wrong number of dimensions or flags");
  if (const auto oid = static_cast<Oid>(ConsumeInteger(bytes)); TypeId{oid} != element_type) {
    throw engine::Error(sql_state::kDatatypeMismatch, "binary data has array element type {} instead of expected {}",
                        oid, static_cast<Oid>(element_type));
  }
  if (dimension_count > 1) ThrowMultipleDimensions();
  const int32_t element_count = dimension_count == 0 ? 0 : ConsumeInteger(bytes);
  if (element_count < 0) ThrowInvalidBinary("negative number of elements");
  if (dimension_count == 1) {
    const int32_t lower_bound = ConsumeInteger(bytes);
    if (element_count > 0) CheckLowerBound(array_type, lower_bound);
  }
  std::string array;
  Value element;
  for (int32_t index = 0; index < element_count; ++index) {
    element = Value();
    if (const int32_t length = ConsumeInteger(bytes); length != kNullLength) {
      if (length < 0 || static_cast<size_t>(length) > bytes.size()) ThrowInvalidBinary("an element exceeds the value");
      DecodeValue(element_type, Format::kBinary, bytes.substr(0, length), context, element);
      bytes.remove_prefix(length);
    }
    AppendArrayElement(element_type, element, array);
  }
  if (!bytes.empty()) ThrowInvalidBinary("bytes follow the last element");
  return array;
}

void CheckEncodedArraySize(size_t byte_count) {
  if (byte_count <= kMaxResultRowBytes) return;
  throw engine::Error(sql_state::kProgramLimitExceeded,
                      "the output of the arrays of one row exceeds the limit of {} bytes", kMaxResultRowBytes);
}

void AppendArrayText(TypeId array_type, const Value& array, const ValueContext& context, std::string& output) {
  const bool is_vector = IsVector(array_type);
  const size_t start = output.size();
  if (!is_vector) output += '{';
  std::string_view separator;
  std::string text;
  for (const Value& element : DecodeArray(array_type, array)) {
    output += std::exchange(separator, is_vector ? " " : ",");
    if (IsNull(element)) {
      output += "NULL";
      continue;
    }
    text.clear();
    AppendEncodedValue(GetElementType(array_type), Format::kText, element, context, text);
    AppendQuotedIfNeeded(text, output);
    CheckEncodedArraySize(output.size() - start);
  }
  if (!is_vector) output += '}';
}

void AppendBinaryArray(TypeId array_type, const Value& array, const ValueContext& context, std::string& output) {
  const TypeId element_type = GetElementType(array_type);
  const std::vector<Value> elements = DecodeArray(array_type, array);
  const size_t start = output.size();
  const bool has_dimension = !elements.empty() || IsVector(array_type);
  AppendBigEndian<int32_t>(has_dimension ? 1 : 0, output);
  AppendBigEndian<int32_t>(std::ranges::any_of(elements, IsNull) ? 1 : 0, output);
  AppendBigEndian(static_cast<Oid>(element_type), output);
  if (!has_dimension) return;
  AppendBigEndian(static_cast<int32_t>(elements.size()), output);
  AppendBigEndian<int32_t>(IsVector(array_type) ? 0 : 1, output);
  std::string bytes;
  for (const Value& element : elements) {
    bytes.clear();
    if (!IsNull(element)) AppendEncodedValue(element_type, Format::kBinary, element, context, bytes);
    AppendBigEndian(IsNull(element) ? kNullLength : static_cast<int32_t>(bytes.size()), output);
    output += bytes;
    CheckEncodedArraySize(output.size() - start);
  }
}

}  // namespace hexad::sql
