#include "runtime/system/thread_start.h"

#include <fmt/format.h>

#include <cstdio>
#include <system_error>
#include <utility>

#include "runtime/clock.h"

namespace hexad {
namespace {

constexpr Duration kRetryDelay = 50ms;

}  // namespace

std::thread StartThread(const std::function<void()>& body) {
  for (bool is_first_failure = true;; std::this_thread::sleep_for(kRetryDelay)) {
    try {
      return std::thread(body);
    } catch (const std::system_error& error) {
      if (!std::exchange(is_first_failure, false)) continue;
      // The log's own thread may be the missing one.
      const std::string message = fmt::format(
          "cannot start a thread: {}; waiting until RLIMIT_NPROC or the control group's pids.max permits it\n",
          error.code().message());
      std::fputs(message.c_str(), stderr);
    }
  }
}

}  // namespace hexad
