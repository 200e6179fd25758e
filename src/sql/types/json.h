// json and jsonb. A json value is its input text. A jsonb value is its output text, in which keys are unique and
// sorted, and spaces, numbers and escapes are normalized. So one reader serves both, and output costs nothing.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types.h"

namespace hexad::sql {

inline constexpr char kJsonbBinaryVersion = 1;
// Of nested arrays and objects. Deeper ones throw 54001.
inline constexpr size_t kMaxJsonDepth = 400;

// In jsonb's sort order.
enum class JsonKind : uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

// Validates UTF-8 `text`, and returns the value of `type`.
std::string ParseJson(TypeId type, std::string_view text);

// The functions below take valid JSON without surrounding spaces.
JsonKind GetJsonKind(std::string_view json);
inline bool IsJsonContainer(std::string_view json) { return GetJsonKind(json) >= JsonKind::kArray; }

// An element of an array, or a member of an object.
struct JsonItem {
  // With its quotes and escapes. Empty for an element.
  std::string_view key;
  std::string_view value;
};

// Reads the items of an array or an object, in their stored order.
class JsonReader {
 public:
  explicit JsonReader(std::string_view container)
      : is_object_(GetJsonKind(container) == JsonKind::kObject), rest_(container.substr(1)) {}

  bool ReadNext(JsonItem& item);

 private:
  bool is_object_;
  std::string_view rest_;
};

// Removes the quotes and escapes. Throws 22P05 for \u0000, and 22P02 for an unpaired surrogate.
std::string DecodeJsonString(std::string_view json);
void AppendJsonString(std::string_view text, std::string& output);

// Appends bytes whose memcmp order is that of the values.
void AppendJsonbSortKey(std::string_view jsonb, std::string& key);
// Returns a boolean if `target` is kBoolean, and else a numeric. Throws 22023 if `jsonb` is of another kind.
Value ConvertJsonbScalar(std::string_view jsonb, TypeId target);
// As json_typeof.
std::string_view GetJsonKindName(JsonKind kind);

}  // namespace hexad::sql
