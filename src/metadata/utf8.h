#pragma once

#include <boost/locale/encoding_utf.hpp>
#include <string>
#include <string_view>

namespace hexad::metadata {

// Protobuf serializes any bytes in a string field, but does not parse a record that has invalid UTF-8 in one.
inline std::string RemoveInvalidUtf8(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.data(), text.data() + text.size());
}

inline bool IsValidUtf8(std::string_view text) { return RemoveInvalidUtf8(text) == text; }

}  // namespace hexad::metadata
