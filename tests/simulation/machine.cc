#include "simulation/machine.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <utility>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "simulation/simulated_loop.h"

// Processes are leaked by design.
extern "C" int __lsan_is_turned_off() { return 1; }  // NOLINT(bugprone-reserved-identifier)

namespace hexad::simulation {
namespace {

constexpr size_t kMaxLoopNameLength = 15;
constexpr Duration kRestartDelay = 20ms;

}  // namespace

class Machine::Process : public Environment {
 public:
  explicit Process(Machine& machine)
      : machine_(machine),
        clock_(machine.scheduler_, machine.options_.max_clock_drift_ppm, machine.options_.wall_clock_offset),
        network_(machine.network_.CreateInterface(machine)) {}

  const Clock& GetClock() override { return clock_; }
  Network& GetNetwork() override { return *network_; }
  Disk& GetDisk() override { return machine_.disk_; }
  BootMemory& GetBootMemory() override { return machine_.boot_memory_; }
  MetricRegistry& GetMetrics() override { return metrics_; }
  uint64_t DrawRandom() override { return machine_.scheduler_.GetRandom().DrawBits(); }
  [[nodiscard]] bool CanSpin() const override { return false; }
  [[noreturn]] void ExitProcess(std::string_view reason) override { machine_.HandleExit(*this, reason, false); }
  [[noreturn]] void StopProcess(std::string_view reason) override {
    machine_.HandleExit(*this, fmt::format("stopped: {}", reason), false);
  }
  [[noreturn]] void RestartProcess(std::string_view reason) override { machine_.HandleExit(*this, reason, true); }

  EventLoop& CreateEventLoop(std::string_view name) override {
    HEXAD_CHECK(name.size() <= kMaxLoopNameLength, "loop name {} is too long", name);
    return loops_.emplace_back(machine_.scheduler_, clock_, machine_.options_.scheduling_delay, machine_.processor,
                               fmt::format("{}/{}", machine_.name, name));
  }

  void SetClockStopped(bool is_stopped) { clock_.SetStopped(is_stopped); }
  std::deque<SimulatedLoop>& GetLoops() { return loops_; }

 private:
  Machine& machine_;
  SimulatedClock clock_;
  std::unique_ptr<Network> network_;
  MetricRegistry metrics_;
  std::deque<SimulatedLoop> loops_;
};

Machine::Machine(Scheduler& scheduler, SimulatedNetwork& network, const MachineOptions& options, Host host)
    : Host(std::move(host)),
      scheduler_(scheduler),
      network_(network),
      options_(options),
      disk_(scheduler, options.disk) {
  network.AddHost(*this);
}

Machine::~Machine() {
  for (Process* process : processes_) {
    for (SimulatedLoop& loop : process->GetLoops()) {
      loop.DiscardFibers();
    }
  }
}

Environment& Machine::Start(Main main) {
  HEXAD_CHECK(!is_running_, "machine {} already runs a process", name);
  if (!std::exchange(is_powered, true)) {
    network_.HandleLinkChange();
  }
  main_ = std::move(main);
  is_running_ = true;
  Process& process = *processes_.emplace_back(new Process(*this));
  Spawn(process.CreateEventLoop("main"), [&process, body = main_] {
    body(process);
    // The captures of `body` stay alive for the fibers that it has spawned.
    SleepForever();
  });
  return process;
}

Environment& Machine::Restart() {
  Kill();
  return Start(main_);
}

void Machine::Kill() {
  SetPaused(true);
  is_paused_ = false;
  is_running_ = false;
  network_.CloseSockets(*this);
}

void Machine::CutPower() {
  is_powered = false;
  Kill();
  network_.HandleLinkChange();
  disk_.LosePower();
  for (std::atomic<uint64_t>& word : boot_memory_) word = 0;
}

void Machine::Suspend() {
  Pause();
  if (is_running_) processes_.back()->SetClockStopped(true);
}

void Machine::SetPaused(bool is_paused) {
  if (is_running_) {
    is_paused_ = is_paused;
    if (!is_paused) processes_.back()->SetClockStopped(false);
    for (SimulatedLoop& loop : processes_.back()->GetLoops()) {
      loop.SetSuspended(is_paused);
    }
  }
}

Environment& Machine::GetEnvironment() {
  HEXAD_CHECK(!processes_.empty(), "machine {} has not been started", name);
  return *processes_.back();
}

EventLoop& Machine::GetMainLoop() { return static_cast<Process&>(GetEnvironment()).GetLoops().front(); }

void Machine::HandleExit(const Process& process, std::string_view reason, bool is_restart) {
  if (is_running_ && &process == processes_.back()) {
    spdlog::warn("{}: {}", is_restart ? "restarting" : "exiting", reason);
    exit_reason_ = reason;
    Kill();
    if (is_restart) {
      scheduler_.ScheduleAfter(kRestartDelay, [this, &process] {
        if (is_powered && &process == processes_.back()) {
          Restart();
        }
      });
    }
    if (exit_observer_) {
      exit_observer_(reason, is_restart);
    }
  }
  SleepForever();
}

void SleepForever() {
  while (true) {
    SleepUntil(kNoDeadline);
  }
}

}  // namespace hexad::simulation
