#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "runtime/host/files.h"
#include "runtime/host/subprocess.h"

namespace hexad {

// A detached process, with its `pid` and `log` files in one directory. The pid file also records the boot and the
// process's start time, so a recycled pid is never mistaken for it. A copy of the directory does not own the process,
// whose log is elsewhere.
class LocalProcess {
 public:
  explicit LocalProcess(Path directory) : directory_(std::move(directory)) {}

  // The directories of all of this machine's processes that Start has started, in any cluster.
  static std::vector<Path> ListRunningDirectories();

  // Does nothing if the process is running.
  void Start(const CommandLine& command) const;
  // True also while it is paused, and until its last thread has exited.
  [[nodiscard]] bool IsRunning() const { return FindPid().has_value(); }
  [[nodiscard]] bool IsPaused() const;
  // Also to its children. Does nothing unless it is running.
  void SendSignal(int signal_number) const;

  [[nodiscard]] Path GetLogFile() const { return directory_ / "log"; }
  [[nodiscard]] std::string ReadLogTail() const;

 private:
  [[nodiscard]] Path GetPidFile() const { return directory_ / "pid"; }
  [[nodiscard]] std::optional<pid_t> FindPid() const;

  Path directory_;
};

}  // namespace hexad
