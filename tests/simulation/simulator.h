// Runs any number of processes on one thread, in virtual time, as a function of one seed.
//
//   TEST(ExampleTest, UsesOneProcess) {
//     RunSimulated([](Environment& environment) { ... });  // In a fiber.
//   }
//
//   TEST(ExampleTest, UsesSeveralProcesses) {
//     Simulator simulator;
//     Machine& server = simulator.AddMachine("server", "site-a");
//     server.Start([](Environment& environment) { ...listens on "server:1"...; SleepForever(); });
//     simulator.RunFiber([&](Environment& environment) { ...; server.CutPower(); server.Restart(); ... });
//   }
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>

#include "runtime/fiber.h"
#include "simulation/machine.h"
#include "simulation/scheduler.h"
#include "simulation/simulated_key_value_store.h"
#include "simulation/simulated_network.h"

namespace hexad::simulation {

struct SimulatorOptions {
  MachineOptions machine;
  NetworkOptions network;
  KeyValueStoreOptions key_value_store;
  // RunFiber aborts if its body takes more virtual time, which is how a deadlock shows.
  Duration fiber_timeout = 1h;
  // Shows the log, with virtual times and process names. So does the environment variable HEXAD_SIMULATION_VERBOSE.
  bool is_verbose = false;
};

// At most one exists at a time, because it installs the logger and the probe observer.
class Simulator {
 public:
  using Body = std::function<void(Environment&)>;

  explicit Simulator(uint64_t seed = 1, const SimulatorOptions& options = {});
  ~Simulator();

  Machine& AddMachine(const std::string& name, const std::string& site = "site-a");
  // Named "test". Its process is always running, for the code that drives a test.
  Machine& GetTestMachine() { return machines_.front(); }

  Scheduler& GetScheduler() { return scheduler_; }
  Random& GetRandom() { return scheduler_.GetRandom(); }
  [[nodiscard]] Duration GetTime() const { return scheduler_.GetTime(); }
  SimulatedNetwork& GetNetwork() { return network_; }
  SimulatedKeyValueStore& GetKeyValueStore() { return key_value_store_; }

  // These run the simulation, so they must be called from outside it.

  // Runs `body` in a fiber of the machine's process, until it returns or that process ends. Returns true if it
  // returned. An exception that escapes `body` is rethrown.
  bool RunFiber(Machine& machine, const Body& body);
  void RunFiber(const Body& body) { RunFiber(GetTestMachine(), body); }
  void RunFor(Duration duration);

  // Blocks or unblocks both directions between `machine` and every other machine, and its key-value store access.
  void IsolateMachine(Machine& machine);
  void ReconnectMachine(Machine& machine);

  // How often each RecordProbe has run.
  [[nodiscard]] const std::map<std::string, uint64_t, std::less<>>& GetProbeCounts() const { return probe_counts_; }
  [[nodiscard]] uint64_t GetProbeCount(std::string_view name) const;

 private:
  static void CountProbe(const char* name);

  SimulatorOptions options_;
  Scheduler scheduler_;
  // Leaked, because leaked processes own its streams.
  SimulatedNetwork& network_;
  SimulatedKeyValueStore key_value_store_;
  std::deque<Machine> machines_;
  std::map<std::string, uint64_t, std::less<>> probe_counts_;
};

// Runs `body` in a fiber of a simulated process, until it returns.
void RunSimulated(const Simulator::Body& body, uint64_t seed = 1);

// Suspends until `condition` holds, testing it every `period`. Returns false after `timeout`.
bool WaitUntil(const std::function<bool()>& condition, Duration timeout, Duration period = 10ms);

}  // namespace hexad::simulation
