#include "runtime/check.h"

#include <spdlog/spdlog.h>

#include <cstdio>
#include <cstdlib>

namespace hexad {

void FailCheck(const char* file, int line, const char* condition, std::string_view message) {
  spdlog::default_logger()->flush();
  // Bypasses the logger, so that no log level can hide the cause of an abort.
  fmt::print(stderr, "{}:{}: check failed: {}{}{}\n", file, line, condition, message.empty() ? "" : ": ", message);
  std::abort();
}

}  // namespace hexad
