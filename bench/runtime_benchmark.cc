// Measures the runtime's primitives, one for each subcommand. journal/decisions/io_model.md has the results.
#include <sys/mman.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>

#include "runtime/certificates.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "runtime/system_environment.h"
#include "tools/bench/statistics.h"

namespace hexad {
namespace {

using bench::LatencyHistogram;

struct BenchmarkOptions {
  std::filesystem::path directory;
  double duration_seconds = 2;
  int spin_microseconds = SystemOptions().max_spin_duration / 1us;
  int pause_microseconds = 0;
  size_t message_bytes = 100;
  size_t connection_count = 1;
  std::string address = "127.0.0.1:11300";

  size_t write_bytes = 16384;
  size_t process_count = 1;
  bool separate_sync = false;
  bool append = false;
  bool use_thread_pool = false;
};

struct Measurement {
  void MergeMeasurement(const Measurement& other) {
    operation_count += other.operation_count;
    cpu_seconds += other.cpu_seconds;
    latencies.MergeHistogram(other.latencies);
  }

  uint64_t operation_count = 0;
  double cpu_seconds = 0;
  LatencyHistogram latencies;
};

void CheckStatus(const absl::Status& status) { HEXAD_CHECK(status.ok(), "{}", GetMessage(status)); }

template <typename Value>
Value GetValue(absl::StatusOr<Value> result) {
  CheckStatus(result.status());
  return *std::move(result);
}

SystemEnvironment& CreateEnvironment(const BenchmarkOptions& options, SystemOptions system_options = {}) {
  system_options.max_spin_duration = options.spin_microseconds * 1us;
  system_options.use_io_uring = !options.use_thread_pool;
  return *GetValue(CreateSystemEnvironment(system_options));
}

// Repeats operation(fiber index) in each of `fiber_count` fibers. Suspends.
Measurement MeasureOperation(const BenchmarkOptions& options, size_t fiber_count,
                             const std::function<void(size_t)>& operation) {
  Measurement measurement;
  const std::clock_t initial_cpu_time = std::clock();
  const TimePoint end_time = GetTime() + std::chrono::ceil<Duration>(options.duration_seconds * 1s);
  RunConcurrently(fiber_count, fiber_count, [&](size_t index) {
    for (TimePoint start_time = GetTime(); start_time < end_time; start_time = GetTime()) {
      operation(index);
      measurement.latencies.AddSample(GetTime() - start_time);
      ++measurement.operation_count;
      if (options.pause_microseconds > 0) {
        Sleep(options.pause_microseconds * 1us);
      }
    }
  });
  measurement.cpu_seconds = static_cast<double>(std::clock() - initial_cpu_time) / CLOCKS_PER_SEC;
  return measurement;
}

void PrintMeasurement(const BenchmarkOptions& options, std::string_view name, const Measurement& measurement) {
  fmt::print("{}: {:.0f}/s p50_us={:.2f} p99_us={:.2f} cpu_us={:.2f}\n", name,
             measurement.operation_count / options.duration_seconds, measurement.latencies.GetQuantile(0.5) / 1.0us,
             measurement.latencies.GetQuantile(0.99) / 1.0us,
             measurement.cpu_seconds * 1e6 / measurement.operation_count);
}

void MeasureFibers(const BenchmarkOptions& options) {
  // Each sample is many calls, because reading the clock costs as much as one.
  const auto measure_thousand_calls = [&](std::string_view name, const std::function<void()>& call) {
    PrintMeasurement(options, name, MeasureOperation(options, 1, [&](size_t /*index*/) {
                       for (int count = 0; count < 1000; ++count) {
                         call();
                       }
                     }));
  };
  CreateEnvironment(options).RunFiber([&] {
    Event event;
    measure_thousand_calls("1000 yields", Yield);
    measure_thousand_calls("1000 waits with a deadline", [&] {
      EventLoop::GetCurrent()->Post([&] { event.Notify(); });
      event.Wait(GetTime() + 1s);
    });
    measure_thousand_calls("1000 spawns and joins", [] { RunOnLoop(*EventLoop::GetCurrent(), [] {}); });
    PrintMeasurement(options, "sleep of 100 us", MeasureOperation(options, 1, [](size_t) { Sleep(100us); }));
  });
}

void MeasureWakeUp(const BenchmarkOptions& options) {
  SystemEnvironment& environment = CreateEnvironment(options);
  EventLoop& other_loop = environment.CreateEventLoop("other");
  environment.RunFiber([&] {
    PrintMeasurement(options, "cross-loop round trip",
                     MeasureOperation(options, 1, [&](size_t /*index*/) { RunOnLoop(other_loop, [] {}); }));
  });
}

// Answers every `message_bytes` bytes with one byte.
[[noreturn]] void AcknowledgeMessages(Stream& stream, size_t message_bytes) {
  std::vector<char> buffer(size_t{256} << 10);
  for (size_t received_bytes = 0;; received_bytes -= message_bytes) {
    while (received_bytes < message_bytes) {
      received_bytes += GetValue(stream.Read(buffer, GetTime() + 60s));
    }
    CheckStatus(stream.Write("a", kNoDeadline));
  }
}

void MeasureTls(const BenchmarkOptions& options) {
  const SystemOptions files{.ca_file = options.directory / "ca.pem",
                            .certificate_file = options.directory / "node.pem",
                            .key_file = options.directory / "node.key"};
  const Credentials authority = GetValue(GenerateCertificateAuthority("benchmark"));
  CheckStatus(WriteCredentials(authority, files.ca_file, options.directory / "ca.key"));
  CheckStatus(
      WriteCredentials(GetValue(IssueCertificate(authority, "node", {})), files.certificate_file, files.key_file));

  SystemEnvironment& environment = CreateEnvironment(options, files);
  Network& network = environment.GetNetwork();
  Spawn(environment.CreateEventLoop("server"),
        [&options, listener = GetValue(network.Listen(options.address, Security::kMutualTls))] {
          while (true) {
            Spawn([&, stream = GetValue(listener->Accept())] { AcknowledgeMessages(*stream, options.message_bytes); });
          }
        });
  environment.RunFiber([&] {
    // Never closed, because the server treats the end of a stream as a failure.
    auto& streams = *new std::vector<std::unique_ptr<Stream>>(options.connection_count);
    for (std::unique_ptr<Stream>& stream : streams) {
      stream = GetValue(network.Connect(options.address, GetTime() + 10s));
    }
    const std::string message(options.message_bytes, 'm');
    PrintMeasurement(options, "TLS round trip", MeasureOperation(options, streams.size(), [&](size_t index) {
                       char acknowledgement = 0;
                       CheckStatus(streams[index]->Write(message, kNoDeadline));
                       CheckStatus(streams[index]->Read({&acknowledgement, 1}, GetTime() + 60s).status());
                     }));
  });
}

Measurement MeasureWritesOfProcess(const BenchmarkOptions& options, size_t process_index, pthread_barrier_t& barrier) {
  constexpr size_t kFileBytes = size_t{16} << 20;
  alignas(kDiskBlockBytes) static std::array<char, kFileBytes> data;
  data.fill('d');
  SystemEnvironment& environment =
      CreateEnvironment(options, {.data_directory = options.directory / std::to_string(process_index)});
  std::unique_ptr<File> file;
  environment.RunFiber([&] {
    file = GetValue(environment.GetDisk().OpenFile("log", FileMode::kDirect));
    CheckStatus(file->WriteDurably({0, std::span(data).first(options.append ? kDiskBlockBytes : kFileBytes)}));
  });
  pthread_barrier_wait(&barrier);

  Measurement measurement;
  uint64_t offset = 0;
  environment.RunFiber([&] {
    measurement = MeasureOperation(options, 1, [&](size_t /*index*/) {
      const WriteRequest request{options.append ? offset : offset % kFileBytes,
                                 std::span(data).first(options.write_bytes)};
      offset += options.write_bytes;
      CheckStatus(options.separate_sync ? file->Write({&request, 1}) : file->WriteDurably(request));
      CheckStatus(options.separate_sync ? file->Sync() : absl::OkStatus());
    });
  });
  return measurement;
}

void MeasureDurableWrites(const BenchmarkOptions& options) {
  struct SharedState {
    pthread_barrier_t barrier;
    std::array<Measurement, 64> measurements;
  };
  void* memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  HEXAD_CHECK(memory != MAP_FAILED);
  SharedState& shared = *new (memory) SharedState();
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared.barrier, &attributes, options.process_count);
  for (size_t index = 0; index < options.process_count; ++index) {
    if (fork() == 0) {
      shared.measurements.at(index) = MeasureWritesOfProcess(options, index, shared.barrier);
      EndProcess(EXIT_SUCCESS);
    }
  }
  for (int status = 0; wait(&status) > 0;) {
    HEXAD_CHECK(status == 0, "a writing process failed");
  }
  Measurement total;
  for (const Measurement& measurement : shared.measurements) {
    total.MergeMeasurement(measurement);
  }
  PrintMeasurement(options, "durable write", total);
}

int RunCommand(int argc, char** argv) {
  BenchmarkOptions options{.directory = std::filesystem::temp_directory_path()};
  CLI::App app("Measures the runtime's primitives");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1)->fallthrough();
  app.add_option("--directory", options.directory, "Parent of the temporary files")->check(CLI::ExistingDirectory);
  app.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--spin", options.spin_microseconds, "max_spin_duration in microseconds");
  app.add_option("--pause", options.pause_microseconds, "Microseconds between the operations of a fiber");

  CLI::App* fiber = app.add_subcommand("fiber", "Switches, waits, spawns and timers on one loop");
  CLI::App* wake = app.add_subcommand("wake", "Round trips between two loops");
  CLI::App* tls = app.add_subcommand("tls", "Messages acknowledged over mutual TLS, between two loops");
  tls->add_option("--bytes", options.message_bytes)->check(CLI::PositiveNumber);
  tls->add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  tls->add_option("--address", options.address);
  CLI::App* disk = app.add_subcommand("disk", "Durable direct writes, one at a time in each process");
  disk->add_option("--bytes", options.write_bytes)->check(CLI::IsMember({4096, 16384, 65536, 262144, 1048576}));
  disk->add_option("--processes", options.process_count)->check(CLI::Range(1, 64));
  disk->add_flag("--separate-sync", options.separate_sync, "Write and Sync instead of WriteDurably");
  disk->add_flag("--append", options.append, "Extend the file instead of overwriting it");
  disk->add_flag("--thread-pool", options.use_thread_pool, "Do not use io_uring");
  CLI11_PARSE(app, argc, argv);

  options.directory /= fmt::format("hexad_runtime_benchmark_{}", getpid());
  HEXAD_CHECK(std::filesystem::create_directory(options.directory), "{} exists", options.directory.native());
  const std::map<CLI::App*, void (*)(const BenchmarkOptions&)> functions = {
      {fiber, MeasureFibers}, {wake, MeasureWakeUp}, {tls, MeasureTls}, {disk, MeasureDurableWrites}};
  functions.at(app.get_subcommands().front())(options);
  std::filesystem::remove_all(options.directory);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace hexad

int main(int argc, char** argv) { hexad::EndProcess(hexad::RunCommand(argc, argv)); }
