#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

namespace hexad::bench {

// Counts wrong answers, and describes the first few.
struct ViolationLog {
  static constexpr size_t kMaxMessageCount = 20;

  template <typename... Arguments>
  void AddViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    ++count;
    if (messages.size() < kMaxMessageCount) {
      messages.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  void MergeLog(const ViolationLog& other) {
    for (const std::string& message : other.messages) {
      AddViolation("{}", message);
    }
    count += other.count - other.messages.size();
  }

  uint64_t count = 0;
  std::vector<std::string> messages;
};

}  // namespace hexad::bench
