#pragma once

#include <fmt/format.h>

#include <string_view>
#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"

namespace hexad {

// Logs the violated invariant and aborts.
[[noreturn]] void FailCheck(const char* file, int line, const char* condition, std::string_view message);

// Abseil's string_view is a separate type in Debian's build; these two bridge it.
inline std::string_view GetMessage(const absl::Status& status) {
  return {status.message().data(), status.message().size()};
}

template <typename... Arguments>
absl::Status MakeError(absl::StatusCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace hexad

// Checks an invariant of this program, in every build type. Never use it on input from a peer, a client or a disk.
#define HEXAD_CHECK(condition, ...)                                                      \
  do {                                                                                   \
    if (!(condition)) [[unlikely]] {                                                     \
      ::hexad::FailCheck(__FILE__, __LINE__, #condition, ::fmt::format("" __VA_ARGS__)); \
    }                                                                                    \
  } while (false)

#define HEXAD_RETURN_IF_ERROR(expression)                                            \
  do {                                                                               \
    if (::absl::Status hexad_status = (expression); !hexad_status.ok()) [[unlikely]] \
      return hexad_status;                                                           \
  } while (false)

#define HEXAD_CONCATENATE_TOKENS(left, right) left##right
#define HEXAD_CONCATENATE(left, right) HEXAD_CONCATENATE_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define HEXAD_ASSIGN_OR_RETURN(target, expression)                  \
  auto HEXAD_CONCATENATE(hexad_result, __LINE__) = (expression);    \
  if (!HEXAD_CONCATENATE(hexad_result, __LINE__).ok()) [[unlikely]] \
    return HEXAD_CONCATENATE(hexad_result, __LINE__).status();      \
  target = *std::move(HEXAD_CONCATENATE(hexad_result, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
