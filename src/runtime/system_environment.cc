#include "runtime/system_environment.h"

#include <sched.h>
#include <semaphore.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <future>
#include <iostream>
#include <list>
#include <random>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/fiber_context.h"
#include "runtime/system/boot_directory.h"
#include "runtime/system/disk_executor.h"
#include "runtime/system/log_sink.h"
#include "runtime/system/system_disk.h"
#include "runtime/system/system_event_loop.h"
#include "runtime/system/system_network.h"
#include "runtime/system/time_slice.h"

namespace hexad {
namespace {

constexpr size_t kMainStackBytes = size_t{8} << 20;
constexpr size_t kMaxDiskThreadCount = 32;
// A process that ends, or restarts, waits this long for its loops to finish their current tasks.
constexpr Duration kLoopStopTimeout = 3s;
constexpr Duration kRestartLoopStopTimeout = 250ms;
constexpr int kMinCoreCountForSpinning = 4;

// Posted by each termination signal, and by the end of the shutdown callback.
sem_t termination_semaphore;
std::atomic<bool> is_terminating;
std::atomic<bool> is_automatic_restart_enabled;

int CountUsableCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

void FlushOutput() {
  spdlog::default_logger()->flush();
  std::cout.flush();
  std::fflush(nullptr);
}

// The result is ready once `loop` will never run another task.
std::future<void> StopLoop(EventLoop& loop) {
  std::promise<void> has_stopped;
  std::future<void> result = has_stopped.get_future();
  loop.Post([has_stopped = std::move(has_stopped)]() mutable {
    has_stopped.set_value();
    while (true) pause();
  });
  return result;
}

class LinuxEnvironment final : public SystemEnvironment {
 public:
  explicit LinuxEnvironment(SystemOptions options) : options_(std::move(options)) {}

  // Starts no thread unless it succeeds.
  absl::Status StartEnvironment() {
    const bool has_tls = !(options_.ca_file.empty() && options_.certificate_file.empty() && options_.key_file.empty());
    if (has_tls) {
      HEXAD_RETURN_IF_ERROR(tls_context_.LoadFiles());
    }
    if (!options_.data_directory.empty()) {
      HEXAD_ASSIGN_OR_RETURN(disk_, OpenSystemDisk(options_, disk_pool_));
    }
    if (!options_.boot_directory.empty()) {
      if (const absl::StatusOr<BootMemory*> memory = MapBootMemory(options_.boot_directory); memory.ok()) {
        boot_memory_ = *memory;
      } else {
        spdlog::warn("every restart will count as a reboot: {}", GetMessage(memory.status()));
      }
    }
    BlockingPool::StartReserveThread();
    main_loop_ = &CreateEventLoop("main-loop");
    metrics_.AddCollector([this](MetricSink& sink) { CollectLoopMetrics(sink); });
    if (has_tls) {
      metrics_.AddCollector([this](MetricSink& sink) { tls_context_.CollectMetrics(sink); });
      Spawn(*main_loop_, [this] { WatchCertificateFiles(); });
    }
    return absl::OkStatus();
  }

  const Clock& GetClock() override { return clock_; }
  Network& GetNetwork() override { return network_; }
  BootMemory& GetBootMemory() override { return *boot_memory_; }
  MetricRegistry& GetMetrics() override { return metrics_; }
  EventLoop& GetMainLoop() override { return *main_loop_; }
  [[nodiscard]] bool CanSpin() const override { return can_spin_; }
  [[nodiscard]] bool IsAutomaticRestartEnabled() const override { return is_automatic_restart_enabled; }

  Disk& GetDisk() override {
    HEXAD_CHECK(disk_ != nullptr, "SystemOptions::data_directory is empty");
    return *disk_;
  }

  EventLoop& CreateEventLoop(std::string_view name) override {
    const std::scoped_lock lock(loops_mutex_);
    return loops_.emplace_back(std::string(name), can_spin_ ? options_.max_spin_duration : Duration::zero());
  }

  void ShortenTimeSlice(EventLoop& loop) override { loop.Post(RequestShortTimeSlice); }

  void PreferThroughput(EventLoop& loop) override {
    loop.Post([] {
      SystemEventLoop::GetCurrentSystemLoop().DisableSpinning();
      EnableCompletionBatching();
    });
  }

  uint64_t DrawRandom() override {
    thread_local std::mt19937_64 generator = [] {
      std::random_device device;
      std::seed_seq seed{device(), device(), device(), device()};
      return std::mt19937_64(seed);
    }();
    return generator();
  }

  [[noreturn]] void ExitProcess(std::string_view reason) override {
    spdlog::critical("exiting: {}", reason);
    EndProcess(EXIT_FAILURE);
  }

  [[noreturn]] void StopProcess(std::string_view reason) override {
    spdlog::info("stopping: {}", reason);
    CloseClientSessions(kLoopStopTimeout);
    EndProcess(EXIT_SUCCESS);
  }

  [[noreturn]] void RestartProcess(std::string_view reason) override {
    CloseClientSessions(is_terminating ? kLoopStopTimeout : kRestartLoopStopTimeout);
    if (is_terminating) {
      spdlog::info("exiting during shutdown: {}", reason);
      EndProcess(EXIT_SUCCESS);
    }
    spdlog::warn("restarting: {}", reason);
    FlushOutput();
    absl::StatusOr<std::string> command_line = ReadWholeFile("/proc/self/cmdline");
    if (!command_line.ok()) {
      ExitProcess(GetMessage(command_line.status()));
    }
    std::vector<char*> arguments;
    for (size_t offset = 0; offset < command_line->size(); offset += std::strlen(arguments.back()) + 1) {
      arguments.push_back(command_line->data() + offset);
    }
    arguments.push_back(nullptr);
    execv("/proc/self/exe", arguments.data());
    ExitProcess(GetMessage(MakeFileError(errno, "execute", "/proc/self/exe")));
  }

  void RunFiber(Task body) override {
    const bool is_in_fiber = Fiber::IsRunning();
    HEXAD_CHECK(is_in_fiber || EventLoop::GetCurrent() == nullptr, "RunFiber would block an event loop");
    // The exception is moved to the caller, so that the fiber's thread never releases the last reference to it.
    std::promise<std::exception_ptr> outcome;
    std::future<std::exception_ptr> future_outcome = outcome.get_future();
    const auto run_body = [&body]() -> std::exception_ptr {
      try {
        body();
        return nullptr;
      } catch (...) {
        return std::current_exception();
      }
    };
    Task report_outcome = [&, outcome = std::move(outcome)]() mutable { outcome.set_value(run_body()); };
    if (is_in_fiber) {
      RunOnLoop(*main_loop_, std::move(report_outcome));
    } else {
      Spawn(*main_loop_, std::move(report_outcome), kMainStackBytes);
    }
    if (const std::exception_ptr exception = future_outcome.get()) {
      std::rethrow_exception(exception);
    }
  }

  void RunUntilSignal(Task start, Task shutdown, Duration shutdown_timeout) override {
    // A handler, not a blocked signal, because child processes would inherit the signal mask.
    sem_init(&termination_semaphore, 0, 0);
    for (const int signal_number : {SIGTERM, SIGINT}) {
      std::signal(signal_number, [](int) {
        is_terminating = true;
        sem_post(&termination_semaphore);
      });
    }
    Spawn(*main_loop_, std::move(start), kMainStackBytes);
    while (sem_wait(&termination_semaphore) != 0) {
    }

    spdlog::info("received a termination signal; shutting down");
    Spawn(*main_loop_, [shutdown = std::move(shutdown)]() mutable {
      shutdown();
      sem_post(&termination_semaphore);
    });
    const timespec deadline = ConvertToTimespec(std::chrono::steady_clock::now().time_since_epoch() + shutdown_timeout);
    while (sem_clockwait(&termination_semaphore, CLOCK_MONOTONIC, &deadline) != 0 && errno == EINTR) {
    }
    CloseClientSessions(kLoopStopTimeout);
  }

 private:
  // Sends close_notify to every TLS client. It first stops all other loops for good, so the process must then end.
  void CloseClientSessions(Duration timeout) {
    if (network_.GetClientSessions().IsEmpty() || is_ending_.exchange(true)) return;
    std::vector<std::future<void>> stop_results;
    std::unique_lock lock(loops_mutex_);
    for (SystemEventLoop& loop : loops_) {
      if (&loop == EventLoop::GetCurrent()) continue;
      stop_results.push_back(StopLoop(loop));
    }
    lock.unlock();
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    for (const std::future<void>& result : stop_results) {
      if (result.wait_until(deadline) != std::future_status::ready) return;
    }
    network_.GetClientSessions().SendCloseNotifyToAll();
  }

  void CollectLoopMetrics(MetricSink& sink) {
    std::map<std::string, Duration> cpu_times;
    const std::scoped_lock lock(loops_mutex_);
    for (const SystemEventLoop& loop : loops_) cpu_times[loop.GetName()] += loop.GetCpuTime();
    for (const auto& [name, cpu_time] : cpu_times) {
      sink.AddCounter("hexad_loop_cpu_seconds_total", "User and system CPU time of an event loop's thread.",
                      cpu_time / 1.0s, {{"loop", name}});
    }
  }

  [[noreturn]] void WatchCertificateFiles() {
    absl::Status previous_status;
    while (true) {
      Sleep(options_.certificate_poll_period);
      const absl::Status status = disk_pool_.RunFunction([this] { return tls_context_.LoadFiles(); });
      if (!status.ok() && status != previous_status) {
        spdlog::warn("keeping the current TLS certificate: {}", GetMessage(status));
      }
      previous_status = status;
    }
  }

  const SystemOptions options_;
  const bool can_spin_ = CountUsableCores() >= kMinCoreCountForSpinning;
  SystemClock clock_;
  MetricRegistry metrics_;
  BlockingPool disk_pool_{"disk", kMaxDiskThreadCount};
  TlsContext tls_context_{options_};
  SystemNetwork network_{options_, tls_context_};
  std::unique_ptr<Disk> disk_;
  BootMemory private_memory_{};
  BootMemory* boot_memory_ = &private_memory_;
  EventLoop* main_loop_ = nullptr;

  std::mutex loops_mutex_;
  std::list<SystemEventLoop> loops_;
  std::atomic<bool> is_ending_ = false;
};

}  // namespace

void ConfigureProcess() {
  std::signal(SIGPIPE, SIG_IGN);
  // A write beyond RLIMIT_FSIZE then fails like one to a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  // After RestartProcess the kernel has named the process "exe".
  prctl(PR_SET_NAME, program_invocation_short_name);
}

void EnableAutomaticRestart() { is_automatic_restart_enabled = true; }

absl::StatusOr<SystemEnvironment*> CreateSystemEnvironment(const SystemOptions& options) {
  ConfigureProcess();
  auto environment = std::make_unique<LinuxEnvironment>(options);
  HEXAD_RETURN_IF_ERROR(environment->StartEnvironment());
  return environment.release();
}

void EndProcess(int exit_code) {
  FlushOutput();
  _exit(exit_code);
}

absl::Status ConfigureLogging(const std::string& level) {
  const spdlog::level::level_enum parsed_level = spdlog::level::from_str(level);
  if (parsed_level == spdlog::level::off && level != "off") {
    return MakeError(absl::StatusCode::kInvalidArgument,
                     "log level \"{}\" is not trace, debug, info, warning, error, critical or off", level);
  }
  static const std::shared_ptr<NonBlockingLogSink> kSink = NonBlockingLogSink::Create(STDERR_FILENO);
  auto logger = std::make_shared<spdlog::logger>("hexad", kSink);
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  logger->set_level(parsed_level);
  spdlog::set_default_logger(std::move(logger));
  return absl::OkStatus();
}

}  // namespace hexad
