#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "runtime/clock.h"
#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "runtime/metrics.h"
#include "runtime/network.h"

namespace hexad {

// Memory that the next process in the same directory finds as this one left it, however this one ends. It is zero
// after a reboot, and may be zero at any start.
using BootMemory = std::array<std::atomic<uint64_t>, 8>;

// Everything that one process uses of the outside world. Thread-safe.
//
// Processes are crash-only: long-lived components are never destroyed, and their fibers are never cancelled.
// Behaviour must not depend on anything outside this interface (addresses, hash table iteration order, global
// mutable state), so that the simulator replays a seed exactly.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual const Clock& GetClock() = 0;
  virtual Network& GetNetwork() = 0;
  virtual Disk& GetDisk() = 0;
  virtual BootMemory& GetBootMemory() = 0;
  virtual MetricRegistry& GetMetrics() = 0;

  // Starts a loop that runs until the process ends. `name` has at most 15 characters.
  virtual EventLoop& CreateEventLoop(std::string_view name) = 0;

  // Lets `loop` preempt other threads when it wakes, without raising its share of the CPU. Only a hint.
  virtual void ShortenTimeSlice(EventLoop& /*loop*/) {}

  // Trades the latency of `loop` for CPU time: it never spins, and while File::StartRead has reads in flight it wakes
  // once for many of them, which may delay its other work by a fraction of a millisecond. Only a hint.
  virtual void PreferThroughput(EventLoop& /*loop*/) {}

  // Uniform, and not for secrets.
  virtual uint64_t DrawRandom() = 0;

  // False where loops share a thread or a core, so that spinning cannot observe progress.
  [[nodiscard]] virtual bool CanSpin() const = 0;

  // Logs `reason` and ends the process with a failure status. Call from a fiber.
  [[noreturn]] virtual void ExitProcess(std::string_view reason) = 0;
  // The same with a success status, for a process that is no longer needed, so that no service manager restarts it.
  [[noreturn]] virtual void StopProcess(std::string_view reason) = 0;
  // Logs `reason` and replaces the process with a fresh instance of itself. Call from a fiber.
  [[noreturn]] virtual void RestartProcess(std::string_view reason) = 0;
  // False in a program that embeds the volume library, where a restart would repeat the work of `main`. The library
  // then never calls RestartProcess.
  [[nodiscard]] virtual bool IsAutomaticRestartEnabled() const { return true; }
};

}  // namespace hexad
