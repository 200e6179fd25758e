// Enum types. A value is its label's sort key, so comparisons need no catalog, and labels can be renamed and inserted
// anywhere without changing stored values.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/value.h"

namespace hexad::sql {

struct EnumLabel {
  std::string name;
  // Its bytes are from 0x01 to 0xfd, so it can be a key column as text is.
  std::string sort_key;
};

struct EnumType {
  Oid oid = 0;
  std::string schema;
  std::string name;
  std::string owner;
  std::string comment;
  // In order of their sort keys.
  std::vector<EnumLabel> labels;

  // Returns labels.size() if there is none.
  [[nodiscard]] size_t FindLabel(std::string_view label) const;
  // Returns the sort key. Throws 22P02.
  [[nodiscard]] const std::string& ParseLabel(std::string_view label) const;
  [[nodiscard]] const std::string& GetLabel(std::string_view sort_key) const;
  // Inserts before `labels[index]`, or appends if `index` is labels.size().
  void InsertLabel(size_t index, std::string label);
};

}  // namespace hexad::sql
