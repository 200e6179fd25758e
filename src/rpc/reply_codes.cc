#include "rpc/reply_codes.h"

#include <algorithm>
#include <cstdint>
#include <vector>

namespace hexad {
namespace {

// `payload` is shorter than 124 bytes.
std::string FormatMessage(char type, std::string_view payload = {}) {
  return std::string{type, 0, 0, 0, static_cast<char>(sizeof(uint32_t) + payload.size())}.append(payload);
}

// An entry's code is its index plus one, so this order is part of the protocol. The first entry that matches is used.
std::vector<std::string> ListEntries() {
  const std::string bind_complete = FormatMessage('2');
  const std::string no_data = FormatMessage('n');
  std::vector<std::string> entries;
  for (const std::string& prefix : {bind_complete + no_data, bind_complete, std::string()}) {
    for (const char* tag : {"INSERT 0 1", "UPDATE 1", "DELETE 1", "BEGIN", "COMMIT"}) {
      entries.push_back(prefix + FormatMessage('C', std::string(tag) + '\0'));
    }
  }
  entries.insert(entries.end(), {FormatMessage('Z', "I"), FormatMessage('Z', "T"), FormatMessage('1')});
  return entries;
}

const std::vector<std::string>& GetEntries() {
  static const auto& entries = *new std::vector<std::string>(ListEntries());
  return entries;
}

}  // namespace

bool TryEncodeReplies(std::string_view data, std::string& output) {
  const std::vector<std::string>& entries = GetEntries();
  const size_t initial_size = output.size();
  while (!data.empty()) {
    const auto entry = std::ranges::find_if(
        entries, [data](const std::string& bytes) { return data.front() == bytes.front() && data.starts_with(bytes); });
    if (entry == entries.end()) break;
    output.push_back(static_cast<char>(entry - entries.begin() + 1));
    data.remove_prefix(entry->size());
  }
  if (output.size() == initial_size) return false;
  output.append(1, '\0').append(data);
  return true;
}

bool TryDecodeReplies(std::string_view encoded, size_t max_bytes, std::string& output) {
  const std::vector<std::string>& entries = GetEntries();
  const size_t code_count = encoded.find('\0');
  if (code_count == std::string_view::npos) return false;
  output.clear();
  for (const unsigned char code : encoded.substr(0, code_count)) {
    if (code > entries.size() || output.size() > max_bytes) return false;
    output.append(entries[code - 1]);
  }
  return output.append(encoded.substr(code_count + 1)).size() <= max_bytes;
}

}  // namespace hexad
