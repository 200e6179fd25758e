// The production Environment: a thread per loop, TCP with TLS 1.3, and a directory of real files.
#pragma once

#include <cstdint>
#include <string>

#include "absl/status/statusor.h"
#include "runtime/environment.h"

namespace hexad {

struct SystemOptions {
  // Created if missing, and locked against other processes. Empty: GetDisk must not be called.
  std::string data_directory;
  // How long to wait for a previous process to release `data_directory`.
  Duration lock_timeout = 5s;
  // From CreateBootDirectory. Empty: the BootMemory ends with the process.
  std::string boot_directory;

  // PEM files, reloaded when they change. All empty: only Security::kNone listeners without AcceptTls work.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  Duration certificate_poll_period = 5s;
  // A connection changes its key after sending this many records. RFC 8446, section 5.5, allows 2^24.5 with AES-GCM.
  uint64_t tls_records_per_key = uint64_t{1} << 23;

  // A connection fails after its peer has acknowledged nothing, keepalive probes included, for this long.
  Duration tcp_user_timeout = 30s;

  // The longest that a loop polls before it sleeps. A loop polls only while work keeps arriving within this time,
  // so an idle process does not. See journal/decisions/io_model.md.
  Duration max_spin_duration = 50us;

  // If false, or if the kernel forbids io_uring, a thread pool does the disk I/O, at about twice the CPU time.
  bool use_io_uring = true;
};

class SystemEnvironment : public Environment {
 public:
  // The loop of the functions below.
  virtual EventLoop& GetMainLoop() = 0;

  // Runs `body` in a fiber on the main loop, and until it returns blocks the calling thread, which is not a loop's,
  // or suspends the calling fiber. An exception that escapes `body` is rethrown to the caller.
  virtual void RunFiber(Task body) = 0;

  // Runs `start` in a fiber, blocks until SIGTERM or SIGINT, and then runs `shutdown` in a fiber. `start` need not
  // return. Returns when `shutdown` does, or after `shutdown_timeout` or a second signal. Follow with EndProcess.
  // After the signal, RestartProcess ends the process with a success status instead.
  virtual void RunUntilSignal(Task start, Task shutdown, Duration shutdown_timeout = 30s) = 0;
};

// Ignores SIGPIPE and SIGXFSZ, and raises RLIMIT_NOFILE to its hard limit.
void ConfigureProcess();

// Sets Environment::IsAutomaticRestartEnabled for this process. Only for a program whose `main` is safe to repeat.
void EnableAutomaticRestart();

// Calls ConfigureProcess. The result is never destroyed.
absl::StatusOr<SystemEnvironment*> CreateSystemEnvironment(const SystemOptions& options);

// Flushes the standard streams and exits without running static destructors, which would race with the loops.
// Use this instead of returning from main.
[[noreturn]] void EndProcess(int exit_code);

// Sends the log to stderr, with UTC timestamps, and never blocks a caller that logs.
// `level` is trace, debug, info, warning, error, critical or off.
absl::Status ConfigureLogging(const std::string& level);

}  // namespace hexad
