#include "daemon/crash_counter.h"

#include <string>

#include "absl/strings/numbers.h"
#include "runtime/system/boot_directory.h"

namespace hexad {

CrashCounter::CrashCounter(const ProcessDirectory& directory) {
  const absl::StatusOr<Path> boot_directory = CreateBootDirectory(directory.path, directory.ReadClusterId());
  if (boot_directory.ok()) file_ = *boot_directory / "crash_count";
}

uint32_t CrashCounter::ReadCount() const {
  uint32_t crash_count = 0;
  return absl::SimpleAtoi(TryReadFile(file_).value_or(""), &crash_count) ? crash_count : 0;
}

void CrashCounter::WriteCount(uint32_t crash_count) const {
  if (!file_.empty()) ReplaceFileDurably(file_, std::to_string(crash_count), kPublicFileMode).IgnoreError();
}

}  // namespace hexad
