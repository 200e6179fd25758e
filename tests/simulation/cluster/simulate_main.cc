// hexad_simulate: runs random scenarios, each in a child process. See docs/simulation.md.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstring>
#include <map>
#include <sstream>

#include "runtime/check.h"
#include "simulation/cluster/random_scenario.h"

namespace hexad::simulation {
namespace {

// A seed that exceeds either has a livelock or a leak.
constexpr rlim_t kMaxCpuSeconds = 60;
constexpr int64_t kMaxResidentKibibytes = int64_t{1} << 20;

struct Arguments {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  std::vector<std::string> required_probes;
  uint64_t max_extra_seed_count = 1500;
  size_t job_count = 1;
  size_t max_failure_count = 20;
  FaultModel fault_model = FaultModel::kWide;
  bool is_verbose = false;
  bool checks_replay = false;
};

// Runs the seeds, and prints each failure and then the probe counts.
class SeedRunner {
 public:
  explicit SeedRunner(const Arguments& arguments) : arguments_(arguments) {}

  bool RunSeeds() {
    for (uint64_t index = 0; ShouldRunSeed(index); ++index) {
      for (int run = 0; run < (arguments_.checks_replay ? 2 : 1); ++run) {
        if (children_.size() == arguments_.job_count) {
          WaitForChild();
        }
        StartChild(arguments_.first_seed + index, run);
      }
    }
    while (!children_.empty()) {
      WaitForChild();
    }
    fmt::print("{:<44} {:>12} {:>8}\n", "probe", "count", "runs");
    for (const auto& [name, total] : totals_) {
      fmt::print("{:<44} {:>12} {:>8}\n", name, total.count, total.run_count);
    }
    fmt::print("{} runs, {} failed, {:.3f} s of CPU each\n", run_count_, failure_count_, cpu_seconds_ / run_count_);
    const std::vector<std::string> missing_probes = ListMissingProbes();
    if (!missing_probes.empty()) fmt::print("no seed reached the probes {}\n", fmt::join(missing_probes, ", "));
    return failure_count_ == 0 && missing_probes.empty();
  }

 private:
  struct Child {
    uint64_t seed;
    int output_descriptor;
  };
  struct Total {
    uint64_t count = 0;
    uint64_t run_count = 0;
  };

  [[nodiscard]] std::vector<std::string> ListMissingProbes() const {
    std::vector<std::string> probes = arguments_.required_probes;
    std::erase_if(probes, [this](const std::string& probe) { return totals_.contains(probe); });
    return probes;
  }

  bool ShouldRunSeed(uint64_t index) {
    if (failure_count_ >= arguments_.max_failure_count) return false;
    if (index < arguments_.seed_count) return true;
    // Extra seeds start in groups, so which of them run does not depend on the order in which children end.
    const uint64_t extra_index = index - arguments_.seed_count;
    if (extra_index >= arguments_.max_extra_seed_count) return false;
    if (extra_index % arguments_.job_count != 0) return true;
    while (!children_.empty()) WaitForChild();
    return !ListMissingProbes().empty();
  }

  void StartChild(uint64_t seed, int run) {
    const int descriptor = memfd_create("output", 0);
    std::fflush(stdout);
    const pid_t pid = fork();
    HEXAD_CHECK(descriptor >= 0 && pid >= 0, "cannot start a child process: {}", std::strerror(errno));
    if (pid != 0) {
      children_[pid] = {seed, descriptor};
      return;
    }
    dup2(descriptor, STDOUT_FILENO);
    if (!arguments_.is_verbose) {
      dup2(descriptor, STDERR_FILENO);
    }
    const rlimit cpu_limit{kMaxCpuSeconds, kMaxCpuSeconds + 1};
    const rlimit core_limit{0, 0};
    setrlimit(RLIMIT_CPU, &cpu_limit);
    setrlimit(RLIMIT_CORE, &core_limit);
    // Shifts the heap of the second run, which exposes dependence on addresses and on hash table order.
    std::vector<std::string> padding;
    for (int size = 0; size < run * 4096; size += 8) {
      padding.emplace_back(size, 0);
    }
    const ScenarioResult result = RunRandomScenario(seed, arguments_.fault_model, arguments_.is_verbose);
    fmt::print("{}\n", result.trace_hash);
    for (const auto& [name, count] : result.counts) {
      fmt::print("{} {}\n", name, count);
    }
    std::fflush(stdout);
    _exit(0);
  }

  void WaitForChild() {
    int status = 0;
    rusage usage{};
    const pid_t pid = wait4(-1, &status, 0, &usage);
    HEXAD_CHECK(pid > 0, "wait4: {}", std::strerror(errno));
    const Child child = children_.extract(pid).mapped();
    std::string output(lseek(child.output_descriptor, 0, SEEK_END), 0);
    HEXAD_CHECK(pread(child.output_descriptor, output.data(), output.size(), 0) >= 0);
    close(child.output_descriptor);

    ++run_count_;
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      cpu_seconds_ += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
    }
    if (status != 0) {
      ReportFailure(child.seed,
                    fmt::format("{}: {}", WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "Exited", output));
    } else if (usage.ru_maxrss > kMaxResidentKibibytes) {
      ReportFailure(child.seed, fmt::format("used {} KiB of memory", usage.ru_maxrss));
    } else {
      AddResult(child.seed, output);
    }
  }

  void AddResult(uint64_t seed, const std::string& output) {
    if (arguments_.checks_replay) {
      if (const auto [first_run, is_first] = outputs_.emplace(seed, output); !is_first && first_run->second != output) {
        ReportFailure(seed, "two runs differ");
      }
    }
    std::istringstream lines(output.substr(output.find('\n')));
    std::string name;
    for (uint64_t count = 0; lines >> name >> count;) {
      totals_[name].count += count;
      ++totals_[name].run_count;
    }
  }

  void ReportFailure(uint64_t seed, const std::string& message) {
    ++failure_count_;
    fmt::print("seed {} failed: {}\n", seed, message);
  }

  Arguments arguments_;
  std::map<pid_t, Child> children_;
  std::map<uint64_t, std::string> outputs_;
  std::map<std::string, Total> totals_;
  uint64_t run_count_ = 0;
  size_t failure_count_ = 0;
  double cpu_seconds_ = 0;
};

}  // namespace
}  // namespace hexad::simulation

int main(int argc, char** argv) {
  using hexad::simulation::FaultModel;
  hexad::simulation::Arguments arguments;
  bool runs_in_process = false;
  CLI::App app("Runs Hexad under random faults in a deterministic simulation");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", arguments.first_seed, "The first seed");
  app.add_option("--seeds", arguments.seed_count, "How many consecutive seeds to run")->check(CLI::PositiveNumber);
  app.add_option("--require-probes", arguments.required_probes, "Run further seeds until each of these has run");
  app.add_option("--max-extra-seeds", arguments.max_extra_seed_count, "The limit on those further seeds");
  app.add_option("--jobs", arguments.job_count, "How many seeds to run at a time")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.max_failure_count, "Start no more seeds after this many failures")
      ->check(CLI::PositiveNumber);
  const std::map<std::string, FaultModel> fault_models{{"wide", FaultModel::kWide}, {"beyond", FaultModel::kBeyond}};
  app.add_option("--fault-model", arguments.fault_model, "wide, or beyond: exceed the fault model in every seed")
      ->transform(CLI::CheckedTransformer(fault_models));
  app.add_flag("--verbose", arguments.is_verbose, "Write the log to stderr, with virtual times and process names");
  app.add_flag("--check-replay", arguments.checks_replay, "Run each seed twice, and require identical event traces");
  app.add_flag("--no-fork", runs_in_process, "Run the first seed in this process, for a debugger");
  CLI11_PARSE(app, argc, argv);
  if (runs_in_process) {
    hexad::simulation::RunRandomScenario(arguments.first_seed, arguments.fault_model, arguments.is_verbose);
    return 0;
  }
  return hexad::simulation::SeedRunner(arguments).RunSeeds() ? 0 : 1;
}
