#include "runtime/check.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace hexad {
namespace {

constexpr unsigned kMaxAbortSeconds = 10;

}  // namespace

void FailCheck(const char* file, int line, const char* condition, std::string_view message) {
  // Ends the process even if stderr blocks. Its other threads would otherwise keep it looking alive.
  alarm(kMaxAbortSeconds);
  spdlog::default_logger()->flush();
  // Bypasses the logger, so that no log level can hide the cause of an abort.
  fmt::print(stderr, "{}:{}: check failed: {}{}{}\n", file, line, condition, message.empty() ? "" : ": ", message);
  std::abort();
}

}  // namespace hexad
