#include "simulation/simulator.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <memory>

#include "runtime/check.h"
#include "runtime/probe.h"
#include "simulation/simulated_loop.h"

namespace hexad::simulation {
namespace {

Simulator* current_simulator = nullptr;

// Prefixes each line with the virtual time and the running loop.
class VirtualTimeSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const auto* loop = dynamic_cast<SimulatedLoop*>(EventLoop::GetCurrent());
    const std::chrono::duration<double> time = current_simulator ? current_simulator->GetTime() : Duration();
    fmt::print(stderr, "{:11.6f} {} {:<24} {}\n", time.count(), spdlog::level::to_short_c_str(message.level),
               loop != nullptr ? loop->GetName() : "-", message.payload);
  }
  void flush_() override { std::fflush(stderr); }
};

}  // namespace

Simulator::Simulator(uint64_t seed, const SimulatorOptions& options)
    : options_(options),
      scheduler_(seed),
      network_(*new SimulatedNetwork(scheduler_, options.network)),
      key_value_store_(scheduler_, options.key_value_store) {
  HEXAD_CHECK(current_simulator == nullptr, "another Simulator exists");
  current_simulator = this;
  probe_observer = &CountProbe;
  const bool is_verbose = options.is_verbose || std::getenv("HEXAD_SIMULATION_VERBOSE") != nullptr;
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("simulation", std::make_shared<VirtualTimeSink>()));
  spdlog::set_level(is_verbose ? spdlog::level::debug : spdlog::level::off);
  AddMachine("test").Start();
}

Simulator::~Simulator() {
  probe_observer = nullptr;
  current_simulator = nullptr;
}

Machine& Simulator::AddMachine(const std::string& name, const std::string& site) {
  return machines_.emplace_back(scheduler_, network_, options_.machine, Host{name, site});
}

bool Simulator::RunFiber(Machine& machine, const Body& body) {
  HEXAD_CHECK(EventLoop::GetCurrent() == nullptr, "RunFiber was called from inside the simulation; use RunOnLoop");
  Environment& environment = machine.GetEnvironment();
  bool has_returned = false;
  std::exception_ptr exception;
  Spawn(machine.GetMainLoop(), [&] {
    try {
      body(environment);
    } catch (...) {
      exception = std::current_exception();
    }
    has_returned = true;
  });
  const Duration end_time = GetTime() + options_.fiber_timeout;
  while (!has_returned && machine.IsRunning() && &machine.GetEnvironment() == &environment) {
    HEXAD_CHECK(scheduler_.RunNextEvent(end_time), "the fiber on {} did not return within {} s of virtual time",
                machine.name, options_.fiber_timeout / 1s);
  }
  if (exception) {
    std::rethrow_exception(exception);
  }
  return has_returned;
}

void Simulator::RunFor(Duration duration) {
  HEXAD_CHECK(EventLoop::GetCurrent() == nullptr, "RunFor was called from inside the simulation; use Sleep");
  const Duration end_time = GetTime() + duration;
  while (scheduler_.RunNextEvent(end_time)) {
  }
}

void Simulator::IsolateMachine(Machine& machine) {
  key_value_store_.BlockHost(machine);
  for (const Machine& other : machines_) {
    if (&other != &machine) {
      network_.BlockLink(machine, other);
      network_.BlockLink(other, machine);
    }
  }
}

void Simulator::ReconnectMachine(Machine& machine) {
  key_value_store_.UnblockHost(machine);
  for (const Machine& other : machines_) {
    network_.UnblockLink(machine, other);
    network_.UnblockLink(other, machine);
  }
}

void Simulator::CountProbe(const char* name) {
  spdlog::debug("probe {}", name);
  auto& counts = current_simulator->probe_counts_;
  const auto entry = counts.find(std::string_view(name));
  ++(entry != counts.end() ? entry->second : counts[name]);
}

uint64_t Simulator::GetProbeCount(std::string_view name) const {
  const auto entry = probe_counts_.find(name);
  return entry != probe_counts_.end() ? entry->second : 0;
}

void RunSimulated(const Simulator::Body& body, uint64_t seed) { Simulator(seed).RunFiber(body); }

bool WaitUntil(const std::function<bool()>& condition, Duration timeout, Duration period) {
  const TimePoint deadline = GetTime() + timeout;
  while (!condition()) {
    if (GetTime() >= deadline) {
      return false;
    }
    Sleep(period);
  }
  return true;
}

}  // namespace hexad::simulation
