#pragma once

#include <cstdint>

#include "config/process_directory.h"
#include "runtime/clock.h"

namespace hexad {

// A process is in a crash loop after kCrashLoopCount crashes, until one run lasts for kStableRunDuration.
inline constexpr uint32_t kCrashLoopCount = 3;
inline constexpr Duration kStableRunDuration = 60s;

// Counts a process's consecutive crashes in its boot directory, so a reboot resets the count. The count only affects
// `hexad status --wait`, so file errors are ignored.
class CrashCounter {
 public:
  explicit CrashCounter(const ProcessDirectory& directory);

  [[nodiscard]] uint32_t ReadCount() const;
  // Sets the result of ReadCount in the next run.
  void WriteCount(uint32_t crash_count) const;

 private:
  // Empty without a boot directory.
  Path file_;
};

}  // namespace hexad
