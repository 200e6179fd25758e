#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/environment.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_network.h"

namespace hexad::simulation {

struct MachineOptions {
  // Before a loop runs its next few tasks.
  LatencyModel scheduling_delay{200ns, 5us};
  // The error of each process's clock rate, in parts per million.
  int64_t max_clock_drift_ppm = 200;
  // The error of the wall clock. It applies from the next process on.
  Duration wall_clock_offset{};
  DiskOptions disk;
};

// A host with one disk and at most one process at a time. No method suspends.
//
// When a process ends, its tasks and fibers never run again and are leaked, with no destructor run, as in a crash.
class Machine : public Host {
 public:
  // Runs in a fiber on the process's first loop. The process continues after it returns, so it must not return
  // while other fibers use its local variables: see SleepForever.
  using Main = std::function<void(Environment&)>;
  using ExitObserver = std::function<void(std::string_view reason, bool is_restart)>;

  Machine(Scheduler& scheduler, SimulatedNetwork& network, const MachineOptions& options, Host host);
  ~Machine();

  // Powers the machine on, and starts a process. None may be running. Environment::RestartProcess runs `main` again.
  Environment& Start(Main main = [](Environment&) {});
  // Kills the process, if one is running, and starts the last `main` again.
  Environment& Restart();
  // SIGKILL: peers see their connections close, and the disk keeps its cache.
  void Kill();
  // Peers see silence, the disk loses unsynced changes, and the BootMemory is cleared.
  void CutPower();
  // SIGSTOP and SIGCONT: the clock runs, and the kernel still accepts connections and buffers their bytes.
  void Pause() { SetPaused(true); }
  void Resume() { SetPaused(false); }
  // Pause with the clock stopped, as in a suspended virtual machine. Resume undoes it.
  void Suspend();

  [[nodiscard]] bool IsRunning() const { return is_running_; }
  [[nodiscard]] bool IsPaused() const { return is_paused_; }
  // Of the latest process.
  Environment& GetEnvironment();
  EventLoop& GetMainLoop();
  SimulatedDisk& GetDisk() { return disk_; }
  MachineOptions& GetOptions() { return options_; }

  // The argument of the latest ExitProcess, RestartProcess or StopProcess, the last with the prefix "stopped: ".
  [[nodiscard]] const std::string& GetExitReason() const { return exit_reason_; }
  // `observer` runs after any of these calls has ended the process.
  void SetExitObserver(ExitObserver observer) { exit_observer_ = std::move(observer); }

 private:
  class Process;

  void SetPaused(bool is_paused);
  [[noreturn]] void HandleExit(const Process& process, std::string_view reason, bool is_restart);

  Scheduler& scheduler_;
  SimulatedNetwork& network_;
  MachineOptions options_;
  SimulatedDisk disk_;
  BootMemory boot_memory_{};
  // Leaked, oldest first.
  std::vector<Process*> processes_;
  Main main_;
  bool is_running_ = false;
  bool is_paused_ = false;
  std::string exit_reason_;
  ExitObserver exit_observer_;
};

// Suspends the calling fiber permanently, which keeps its local variables alive.
[[noreturn]] void SleepForever();

}  // namespace hexad::simulation
