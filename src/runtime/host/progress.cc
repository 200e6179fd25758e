#include "runtime/host/progress.h"

#include <fmt/format.h>

namespace hexad {

void ProgressReporter::Report(const std::string& message) {
  const std::chrono::seconds min_interval(message == last_message_ ? 10 : 1);
  if (SteadyClock::now() - last_report_time_ < min_interval) return;
  last_report_time_ = SteadyClock::now();
  last_message_ = message;
  fmt::print(stderr, "[{:3.0f} s] {}\n", GetElapsedTime().count(), message);
}

std::chrono::duration<double> ProgressReporter::GetElapsedTime() const { return SteadyClock::now() - start_time_; }

}  // namespace hexad
