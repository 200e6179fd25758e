#pragma once

#include <chrono>
#include <string>

namespace hexad {

// Reports a long command's progress on stderr, at most once a second. A command that ends sooner prints nothing.
class ProgressReporter {
 public:
  // An unchanged message is repeated less often.
  void Report(const std::string& message);
  [[nodiscard]] std::chrono::duration<double> GetElapsedTime() const;

 private:
  using SteadyClock = std::chrono::steady_clock;

  const SteadyClock::time_point start_time_ = SteadyClock::now();
  SteadyClock::time_point last_report_time_ = start_time_;
  std::string last_message_;
};

}  // namespace hexad
