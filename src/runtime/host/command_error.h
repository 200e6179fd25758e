#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <string_view>
#include <system_error>
#include <utility>

#include "runtime/check.h"

namespace hexad {

// Ends a command. `main` prints the message and exits with status 1.
class CommandError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit CommandError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

// In the functions below, `action` completes the sentence "cannot ...".

[[noreturn]] inline void ThrowSystemError(std::string_view action, int error_number = errno) {
  throw CommandError("cannot {}: {}", action, std::generic_category().message(error_number));
}

inline void ThrowIfError(const absl::Status& status, std::string_view action) {
  if (!status.ok()) throw CommandError("cannot {}: {}", action, GetMessage(status));
}

template <typename Value>
Value GetValueOrThrow(absl::StatusOr<Value> result, std::string_view action) {
  ThrowIfError(result.status(), action);
  return *std::move(result);
}

}  // namespace hexad
