#include "sql/types/enum_type.h"

#include <algorithm>

#include "engine/error.h"
#include "sql/types/conversion.h"

namespace hexad::sql {
namespace {

// No key ends in the lowest digit, so there is always another key below it.
constexpr int kLowestDigit = 0x01;
constexpr int kDigitEnd = 0xfe;

// A short key between `lower` and `upper`. An empty bound is absent.
std::string MakeKeyBetween(std::string_view lower, std::string_view upper) {
  // Appending is the common case, so it leaves most digits to later labels.
  const bool is_append = upper.empty();
  std::string key;
  for (size_t index = 0;; ++index) {
    const int low = index < lower.size() ? static_cast<uint8_t>(lower[index]) : kLowestDigit;
    const int high = index < upper.size() ? static_cast<uint8_t>(upper[index]) : kDigitEnd;
    if (high - low > 1) return key + static_cast<char>(is_append ? low + 1 : (low + high) / 2);
    key += static_cast<char>(low);
    if (high != low) upper = {};
  }
}

}  // namespace

size_t EnumType::FindLabel(std::string_view label) const {
  return std::ranges::find(labels, label, &EnumLabel::name) - labels.begin();
}

const std::string& EnumType::ParseLabel(std::string_view label) const {
  if (const size_t index = FindLabel(label); index < labels.size()) return labels[index].sort_key;
  throw engine::Error(sql_state::kInvalidTextRepresentation, "invalid input value for enum {}: {}", name,
                      QuoteInput(label));
}

const std::string& EnumType::GetLabel(std::string_view sort_key) const {
  const auto label = std::ranges::lower_bound(labels, sort_key, {}, &EnumLabel::sort_key);
  if (label == labels.end() || label->sort_key != sort_key) ThrowCorruptValue(TypeId{oid});
  return label->name;
}

void EnumType::InsertLabel(size_t index, std::string label) {
  std::string sort_key = MakeKeyBetween(index == 0 ? "" : labels[index - 1].sort_key,
                                        index == labels.size() ? "" : labels[index].sort_key);
  labels.insert(labels.begin() + static_cast<ptrdiff_t>(index), {std::move(label), std::move(sort_key)});
}

}  // namespace hexad::sql
