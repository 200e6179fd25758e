#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

#include "engine/sql_state.h"

namespace hexad::engine {

// A failure that is reported to the client. The engine and the layers above it throw nothing else on purpose.
class Error : public std::runtime_error {
 public:
  // `sql_state` is a five-character literal from engine/sql_state.h.
  template <typename... Arguments>
  Error(const char* sql_state, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)), sql_state(sql_state) {}

  void AppendDetail(std::string_view sentence) {
    if (!detail.empty()) detail += ' ';
    detail += sentence;
  }

  // True for exhausted resources, cancellations, timeouts and system errors, which any statement may meet.
  [[nodiscard]] bool IsIndependentOfData() const {
    const std::string_view code = sql_state;
    return code.starts_with("53") || code.starts_with("57") || code.starts_with("58");
  }

  const char* sql_state;
  // Optional fields of the ErrorResponse message.
  std::string detail;
  std::string schema_name;
  std::string table_name;
  std::string column_name;
  std::string constraint_name;
  // A literal. Set only where drivers recognize the error by the function that raises it in PostgreSQL.
  std::string_view routine_name;
  // One-based character position in the statement, or 0.
  int position = 0;
};

[[noreturn]] inline void ThrowStatementTimeout() {
  throw Error(sql_state::kQueryCanceled, "canceling statement due to statement timeout");
}

[[noreturn]] inline void ThrowInterruption() {
  throw Error(sql_state::kQueryCanceled, "canceling statement due to user request");
}

[[noreturn]] inline void ThrowReadTimeout() {
  throw Error(sql_state::kIoError, "cannot read a page: no copy replied within the page read timeout");
}

[[noreturn]] inline void ThrowCacheExhausted() {
  throw Error(sql_state::kOutOfMemory, "out of cache memory: every cached page is in use or not yet durable");
}

}  // namespace hexad::engine
