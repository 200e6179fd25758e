// Drives one storage node's WAL, page store and read path on a real disk, without a network. It updates and reads
// uniformly chosen rows at fixed rates, and checks every read. journal/decisions/delta_files.md has the results.
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <random>

#include "protocol/encoding.h"
#include "protocol/redo_operations.h"
#include "runtime/fiber.h"
#include "runtime/system_environment.h"
#include "storage/copy/chunk_indexer.h"
#include "storage/copy/manifest.h"
#include "storage/deltas/delta_loader.h"
#include "storage/deltas/delta_writer.h"
#include "storage/pages/materializer.h"
#include "storage/service/batch_read.h"
#include "tools/bench/statistics.h"

namespace hexad::storage {
namespace {

// A row is a keyed cell: its header, a key of one byte, the LSN of its last update, and a payload.
constexpr size_t kRowBytes = 80;
constexpr size_t kValueOffset = 2;
constexpr size_t kMaxRowsPerPage = 96;
constexpr size_t kPagesPerLoadChunk = 32;
// This fraction of the pages is hot.
constexpr size_t kHotPageDivisor = 1000;
constexpr Duration kTickPeriod = 1ms;
constexpr Epoch kEpoch = 1;
constexpr double kMegabyte = 1e6;
// A node with 400 GB of pages, and the default `redo_memory` of a machine with 64 GiB.
constexpr double kFullNodePageCount = 52e6;
constexpr double kFullNodeRedoBytes = uint64_t{16} << 30;

struct BenchmarkOptions {
  std::filesystem::path directory = std::filesystem::temp_directory_path();
  size_t page_count = 1'000'000;
  size_t copy_count = 40;
  size_t rows_per_page = kMaxRowsPerPage;
  size_t random_row_bytes = kRowBytes;
  double record_rate = 11'750;
  double read_rate = 5'700;
  // With 0, these two are scaled from those of a full node.
  double max_redo_age_seconds = 0;
  size_t redo_mebibytes = 0;
  size_t update_bytes = sizeof(Lsn);
  double hot_share = 0;
  bool is_append_only = false;
  bool uses_deltas = true;
  size_t cache_mebibytes = 0;
  int duration_seconds = 1800;
  int report_seconds = 60;
  bool should_restart = false;
  size_t load_thread_count = 8;
  // Set by the process that has run the load, for the one that replaces it.
  bool is_restarted = false;
};

// Counters since the start of the process.
struct Totals {
  TimePoint time;
  uint64_t record_count = 0;
  uint64_t read_count = 0;
  uint64_t page_write_count = 0;
  MaterializerCounters materializer;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  double process_cpu_seconds = 0;
  double main_cpu_seconds = 0;
};

// Since the last report.
struct Samples {
  bench::LatencyHistogram read_latencies;
  bench::LatencyHistogram commit_latencies;
  uint64_t omitted_read_count = 0;
  uint64_t max_backlog_bytes = 0;
  double max_disk_ratio = 0;
};

void CheckStatus(const absl::Status& status) { HEXAD_CHECK(status.ok(), "{}", GetMessage(status)); }

double GetCpuSeconds(const rusage& usage) {
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// Includes the page files that are being written, and the removed ones that are not yet truncated.
uint64_t MeasurePageFileBytes() {
  uint64_t total_bytes = 0;
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    if (!std::filesystem::read_symlink(descriptor, error).filename().native().starts_with(kPageFilePrefix)) continue;
    const uintmax_t size = std::filesystem::file_size(descriptor, error);
    if (!error) total_bytes += size;
  }
  return total_bytes;
}

pb::Manifest FormatDirectory(Environment& environment, const StorageOptions& options) {
  Wal::Create(environment, options);
  pb::Manifest manifest;
  manifest.set_first_wal_file(kFirstWalFile);
  manifest.mutable_progress()->mutable_volume_epoch()->set_epoch(kEpoch);
  CheckStatus(WriteManifest(environment.GetDisk(), manifest));
  return manifest;
}

StorageOptions CreateStorageOptions(const BenchmarkOptions& options) {
  StorageOptions storage;
  const double scale = static_cast<double>(options.page_count) / kFullNodePageCount;
  const double age_seconds =
      options.max_redo_age_seconds > 0 ? options.max_redo_age_seconds : scale * (storage.max_redo_age / 1.0s);
  storage.max_redo_age = std::chrono::duration_cast<Duration>(age_seconds * 1s);
  storage.redo_memory_bytes =
      options.redo_mebibytes > 0 ? options.redo_mebibytes << 20 : static_cast<size_t>(scale * kFullNodeRedoBytes);
  // A file has as many images as one of full pages does. An image takes about a row's size more than its rows.
  storage.max_page_file_bytes = storage.max_page_file_bytes * (options.rows_per_page + 1) / (kMaxRowsPerPage + 1);
  if (!options.uses_deltas) storage.max_delta_file_count = 0;
  // A count for each `max_redo_age`, so it is scaled with that.
  storage.min_deferred_page_count =
      storage.min_deferred_page_count * storage.max_redo_age / StorageOptions().max_redo_age;
  return storage;
}

// It belongs to the main loop, and lives until the process ends.
class NodeBenchmark {
 public:
  NodeBenchmark(Environment& environment, const BenchmarkOptions& options)
      : options_(options),
        storage_options_(CreateStorageOptions(options)),
        store_(environment, storage_options_, FormatDirectory(environment, storage_options_)),
        cache_(options.cache_mebibytes << 20),
        indexer_(store_, storage_options_),
        background_loop_(environment.CreateEventLoop("materializer")),
        materializer_(store_, cache_, storage_options_, background_loop_),
        delta_writer_(store_, background_loop_, [] { return true; }),
        executor_(store_, cache_),
        builders_(options.copy_count),
        pages_(options.page_count) {
    environment.ShortenTimeSlice(*EventLoop::GetCurrent());
    CheckStatus(store_.Recover(/*known_position=*/0));
    store_.Start();
    for (SegmentId segment = 0; segment < options.copy_count; ++segment) {
      copies_.push_back(store_.CreateCopy(segment, segment + 1, /*is_log_only=*/false));
    }
    indexer_.Start();
    materializer_.Start();
    delta_writer_.Start();
  }

  void LoadPages() {
    for (size_t number = 0; number < pages_.size(); ++number) {
      std::vector<std::string> rows;
      rows.reserve(options_.rows_per_page);
      for (size_t index = 0; index < options_.rows_per_page; ++index) rows.push_back(CreateRow(index));
      std::string operations;
      AppendInitialize(operations);
      AppendInsertCells(operations, 0, std::vector<std::string_view>(rows.begin(), rows.end()));
      AddRecord(number, options_.rows_per_page - 1, operations);
      const size_t chunk_page_count = kPagesPerLoadChunk * kMaxRowsPerPage / options_.rows_per_page;
      if (number % (chunk_page_count * copies_.size()) != 0 && number + 1 < pages_.size()) continue;
      CommitRecords();
      while (materializer_.GetAcknowledgementDelay() > 0ns) Sleep(storage_options_.maintenance_period);
    }
    while (store_.GetIndexedBytes() > 0) Sleep(storage_options_.maintenance_period);
    fmt::print(stderr, "loading {} pages wrote {} page images and {} bytes of delta files\n", pages_.size(),
               store_.GetManifests().GetPageWriteCount(), delta_writer_.GetWrittenBytes());
  }

  void RunLoad() {
    fmt::print(
        "seconds,records_per_s,reads_per_s,omitted_reads,max_outstanding_records_per_page,max_disk_ratio,read_p50_ms,"
        "read_p99_ms,commit_p99_ms,page_reads_per_record,page_writes_per_record,read_mb_per_s,written_mb_per_s,"
        "main_cpu_us_per_record,other_cpu_us_per_record\n");
    const TimePoint start_time = GetTime();
    Spawn([this] { SampleSizes(); });
    Totals previous = GetTotals();
    for (TimePoint tick = start_time; tick <= start_time + options_.duration_seconds * 1s; tick += kTickPeriod) {
      SleepUntil(tick);
      const double seconds = (tick - start_time) / 1.0s;
      for (; static_cast<double>(record_count_) < seconds * options_.record_rate; ++record_count_) {
        options_.is_append_only ? AppendRow() : UpdateRow();
      }
      Spawn([this, tick] {
        CommitRecords();
        samples_.commit_latencies.AddSample(GetTime() - tick);
      });
      const uint64_t read_count = static_cast<uint64_t>(seconds * options_.read_rate) - read_count_;
      read_count_ += read_count;
      if (read_count > 0) Spawn([this, tick, read_count] { ReadRows(read_count, tick); });
      if (tick == start_time || (tick - start_time) % (options_.report_seconds * 1s) != 0ns) continue;
      const Totals totals = GetTotals();
      PrintReport(seconds, std::exchange(previous, totals), totals);
    }
  }

 private:
  struct PageState {
    Lsn lsn;
    uint16_t version = 0;
    // Of the row that the record at `lsn` has written.
    uint8_t row_index = 0;
  };

  [[nodiscard]] PageId GetPageId(size_t number) const {
    return {static_cast<SegmentId>(number % copies_.size()), static_cast<PageIndex>(number / copies_.size())};
  }

  std::string CreateRow(size_t index) {
    std::string row{char{2}, static_cast<char>(index)};
    AppendFixed(last_lsn_ + 1, row);
    while (row.size() < options_.random_row_bytes) AppendFixed(random_(), row);
    row.resize(std::max(options_.random_row_bytes, kValueOffset + sizeof(Lsn)));
    row.resize(kRowBytes, ' ');
    return row;
  }

  void AddRecord(size_t number, size_t row_index, std::string_view operations) {
    PageState& page = pages_[number];
    last_lsn_ = last_lsn_ + 1;
    builders_[GetPageId(number).segment].AddRecord({last_lsn_, GetPageId(number), page.version, true, operations});
    page = {last_lsn_, GetNextPageVersion(page.version, operations), static_cast<uint8_t>(row_index)};
  }

  void UpdateRow() {
    std::string value;
    AppendFixed(last_lsn_ + 1, value);
    while (value.size() < options_.update_bytes) value += static_cast<char>(random_());
    std::string operations;
    const size_t row_index = random_() % options_.rows_per_page;
    AppendSpliceCell(operations, row_index, kValueOffset, value.size(), value);
    record_bytes_ = RedoIndex::GetRecordBytes({.operations = operations});
    const bool is_hot = std::bernoulli_distribution(options_.hot_share)(random_);
    AddRecord(random_() % (is_hot ? pages_.size() / kHotPageDivisor : pages_.size()), row_index, operations);
  }

  void AppendRow() {
    const size_t row_index = (pages_.back().row_index + size_t{1}) % options_.rows_per_page;
    std::string operations;
    if (row_index == 0) {
      pages_.emplace_back();
      AppendInitialize(operations);
    }
    const std::string row = CreateRow(row_index);
    AppendInsertCells(operations, row_index, std::vector<std::string_view>{row});
    record_bytes_ = RedoIndex::GetRecordBytes({.operations = operations});
    AddRecord(pages_.size() - 1, row_index, operations);
  }

  void AppendChunks() {
    std::string chunks;
    for (const CopyPointer& copy : copies_) {
      ChunkBuilder& builder = builders_[copy->segment];
      if (builder.IsEmpty()) continue;
      builder.FinishChunk(copy->segment, copy->chain.GetTail(), last_lsn_, /*should_compress=*/false, chunks);
    }
    CheckStatus(store_.GetChunkLog().AppendChunks(chunks).status());
  }

  void CommitRecords() {
    AppendChunks();
    const Lsn lsn = last_lsn_;
    store_.GetWal().WaitUntilDurable(store_.GetWal().GetAppendPosition());
    store_.GetEpochs().AdvanceReadPoints(lsn, lsn);
  }

  // Reads the most recently updated row of each of `count` pages.
  void ReadRows(size_t count, TimePoint start_time) {
    AppendChunks();
    std::vector<ReadableVersion> versions;
    versions.reserve(copies_.size());
    for (const CopyPointer& copy : copies_) versions.push_back({copy, last_lsn_});
    std::string keys(count, '\0');
    std::vector<BatchedRead> reads;
    std::vector<PageState> expected_pages;
    for (size_t index = 0; index < count; ++index) {
      const size_t number = random_() % pages_.size();
      expected_pages.push_back(pages_[number]);
      keys[index] = static_cast<char>(pages_[number].row_index);
      reads.push_back({GetPageId(number).segment, GetPageId(number).index, CellQuery{{&keys[index], 1}}});
    }
    std::string results;
    executor_.ExecuteReads(versions, reads, results);
    size_t result_count = 0;
    for (std::string_view input = results; !input.empty(); ++result_count) {
      const std::optional<ReadResult> result = ConsumeReadResult(input);
      HEXAD_CHECK(result.has_value());
      const auto& summary = std::get<PageSummary>(result->contents);
      const PageState& expected = expected_pages.at(result->read_index);
      std::string_view value = summary.cell.substr(kValueOffset);
      Lsn row_lsn;
      HEXAD_CHECK(ConsumeFixed(value, row_lsn) && row_lsn == expected.lsn && summary.lsn == expected.lsn &&
                      summary.version == expected.version,
                  "a read returned the row at {} of the page at {}, expected {}", row_lsn, summary.lsn, expected.lsn);
    }
    samples_.read_latencies.AddSample(GetTime() - start_time, count);
    samples_.omitted_read_count += count - result_count;
  }

  void SampleSizes() {
    while (true) {
      Sleep(500ms);
      uint64_t live_bytes = 0;
      for (const CopyPointer& copy : copies_) live_bytes += copy->pages.GetLiveBytes();
      const double disk_ratio =
          static_cast<double>(MeasurePageFileBytes() + store_.GetDeltaFileBytes()) / static_cast<double>(live_bytes);
      samples_.max_disk_ratio = std::max(samples_.max_disk_ratio, disk_ratio);
      samples_.max_backlog_bytes = std::max(samples_.max_backlog_bytes, store_.GetIndexedBytes());
    }
  }

  Totals GetTotals() {
    constexpr uint64_t kSectorBytes = 512;
    rusage process{};
    rusage thread{};
    HEXAD_CHECK(getrusage(RUSAGE_SELF, &process) == 0 && getrusage(RUSAGE_THREAD, &thread) == 0);
    return {.time = GetTime(),
            .record_count = record_count_,
            .read_count = read_count_,
            .page_write_count = store_.GetManifests().GetPageWriteCount(),
            .materializer = materializer_.GetCounters(),
            .read_bytes = process.ru_inblock * kSectorBytes,
            .written_bytes = process.ru_oublock * kSectorBytes,
            .process_cpu_seconds = GetCpuSeconds(process),
            .main_cpu_seconds = GetCpuSeconds(thread)};
  }

  void PrintReport(double elapsed_seconds, const Totals& before, const Totals& after) {
    const auto get_change = [&](auto Totals::* field) { return static_cast<double>(after.*field - before.*field); };
    const double seconds = (after.time - before.time) / 1.0s;
    const double record_count = get_change(&Totals::record_count);
    const double main_cpu_seconds = get_change(&Totals::main_cpu_seconds);
    const auto page_read_count =
        static_cast<double>(after.materializer.page_read_count - before.materializer.page_read_count);
    fmt::print("{:.0f},{:.0f},{:.0f},{},{:.3f},{:.3f},{:.2f},{:.2f},{:.2f},{:.2f},{:.2f},{:.0f},{:.0f},{:.1f},{:.1f}\n",
               elapsed_seconds, record_count / seconds, get_change(&Totals::read_count) / seconds,
               samples_.omitted_read_count,
               static_cast<double>(samples_.max_backlog_bytes) / static_cast<double>(record_bytes_ * pages_.size()),
               samples_.max_disk_ratio, samples_.read_latencies.GetQuantile(0.5) / 1.0ms,
               samples_.read_latencies.GetQuantile(0.99) / 1.0ms, samples_.commit_latencies.GetQuantile(0.99) / 1.0ms,
               page_read_count / record_count, get_change(&Totals::page_write_count) / record_count,
               get_change(&Totals::read_bytes) / kMegabyte / seconds,
               get_change(&Totals::written_bytes) / kMegabyte / seconds, 1e6 * main_cpu_seconds / record_count,
               1e6 * (get_change(&Totals::process_cpu_seconds) - main_cpu_seconds) / record_count);
    std::fflush(stdout);
    samples_ = {};
  }

  const BenchmarkOptions options_;
  const StorageOptions storage_options_;
  CopyStore store_;
  PageCache cache_;
  ChunkIndexer indexer_;
  EventLoop& background_loop_;
  Materializer materializer_;
  DeltaWriter delta_writer_;
  BatchReadExecutor executor_;
  std::vector<CopyPointer> copies_;

  std::mt19937_64 random_{std::random_device()()};
  std::vector<ChunkBuilder> builders_;
  std::vector<PageState> pages_;
  Lsn last_lsn_{kEpoch, 0};
  size_t record_bytes_ = 1;
  uint64_t record_count_ = 0;
  uint64_t read_count_ = 0;
  Samples samples_;
};

// Does what a node's start does with its disk. A node listens after CopyStore::Start and `delta_load_timeout`.
void MeasureRestart(Environment& environment, const BenchmarkOptions& options) {
  const TimePoint start_time = GetTime();
  const StorageOptions& storage_options = *new StorageOptions(CreateStorageOptions(options));
  const absl::StatusOr<pb::Manifest> manifest = ReadManifest(environment.GetDisk());
  CheckStatus(manifest.status());
  CopyStore& store = *new CopyStore(environment, storage_options, *manifest);
  auto& loops = *new std::vector<EventLoop*>();
  while (loops.size() < options.load_thread_count) loops.push_back(&environment.CreateEventLoop("load"));
  CheckStatus(store.Recover(/*known_position=*/0, loops));
  store.Start();
  const TimePoint recovery_time = GetTime();
  StartLoadingDeltas(store, loops, 1h);
  size_t page_count = 0;
  for (const auto& [segment, copy] : store.GetCopies()) {
    HEXAD_CHECK(copy->IsUsable() && copy->HasLoadedDeltas(), "the copy of segment {} was not loaded", segment);
    page_count += copy->pages.GetPageLimit();
  }
  HEXAD_CHECK(page_count >= options.page_count, "{} pages were loaded, expected at least {}", page_count,
              options.page_count);
  fmt::print(
      "restart: pages={} wal_mb={:.0f} recovery_s={:.2f} redo_memory_mb={:.0f} delta_file_mb={:.0f} "
      "delta_load_s={:.2f}\n",
      page_count, static_cast<double>(store.GetWal().GetFileBytes()) / kMegabyte, (recovery_time - start_time) / 1.0s,
      static_cast<double>(store.GetIndexedBytes()) / kMegabyte,
      static_cast<double>(store.GetDeltaFileBytes()) / kMegabyte, (GetTime() - recovery_time) / 1.0s);
  std::fflush(stdout);
}

// The process keeps its id, and so its directory. Its node ends as in a crash.
[[noreturn]] void RestartProcess(std::span<char*> arguments) {
  std::string flag = "--restarted";
  std::vector<char*> new_arguments(arguments.begin(), arguments.end());
  new_arguments.insert(new_arguments.end(), {flag.data(), nullptr});
  execv("/proc/self/exe", new_arguments.data());
  CheckStatus(absl::ErrnoToStatus(errno, "execv"));
  EndProcess(EXIT_FAILURE);
}

int RunCommand(int argc, char** argv) {
  BenchmarkOptions options;
  CLI::App app("Measures one storage node under sparse updates, and prints CSV");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory, "Parent of the temporary files, which take 14 kB for each page")
      ->check(CLI::ExistingDirectory);
  app.add_option("--pages", options.page_count)->check(CLI::Range(1000, 100'000'000));
  app.add_option("--copies", options.copy_count)->check(CLI::Range(6, 1000));
  app.add_option("--rows-per-page", options.rows_per_page, "With few, a small disk holds as many pages as a full node")
      ->check(CLI::Range(size_t{2}, kMaxRowsPerPage));
  app.add_option("--random-bytes", options.random_row_bytes, "The incompressible part of each row")
      ->check(CLI::Range(size_t{0}, kRowBytes));
  app.add_option("--record-rate", options.record_rate, "Updates/s")->check(CLI::PositiveNumber);
  app.add_option("--read-rate", options.read_rate, "Cell reads/s")->check(CLI::Range(0, 250'000));
  app.add_option("--max-redo-age", options.max_redo_age_seconds,
                 "Seconds. By default 60, scaled from 400 GB to --pages")
      ->check(CLI::PositiveNumber);
  app.add_option("--redo-memory", options.redo_mebibytes, "In MiB. By default 16 GiB, scaled likewise")
      ->check(CLI::Range(1, 16384));
  app.add_option("--update-bytes", options.update_bytes,
                 "What an update writes. With 32, a record is as large as the ledger's")
      ->check(CLI::Range(sizeof(Lsn), kRowBytes - kValueOffset));
  app.add_option("--hot-share", options.hot_share, "The share of the updates that go to a thousandth of the pages")
      ->check(CLI::Range(0., 1.));
  app.add_flag("--append-only", options.is_append_only, "Each record adds a row to the last page, and updates none");
  app.add_flag("--deltas,!--no-deltas", options.uses_deltas, "Whether the node may write delta files");
  app.add_option("--cache", options.cache_mebibytes, "The node's page cache, in MiB");
  app.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--report", options.report_seconds, "Seconds for each line")->check(CLI::PositiveNumber);
  app.add_flag("--restart", options.should_restart, "Crash after the load, and measure the start that follows");
  app.add_option("--load-threads", options.load_thread_count, "For that start. A node uses half of its cores, up to 8")
      ->check(CLI::Range(1, 64));
  app.add_flag("--restarted", options.is_restarted)->group("");
  CLI11_PARSE(app, argc, argv);

  options.directory /= fmt::format("hexad_node_benchmark_{}", getpid());
  CheckStatus(ConfigureLogging("warning"));
  const absl::StatusOr<SystemEnvironment*> environment = CreateSystemEnvironment({.data_directory = options.directory});
  CheckStatus(environment.status());
  (*environment)->RunFiber([&] {
    if (options.is_restarted) {
      MeasureRestart(**environment, options);
    } else {
      NodeBenchmark& benchmark = *new NodeBenchmark(**environment, options);
      benchmark.LoadPages();
      benchmark.RunLoad();
      if (options.should_restart) RestartProcess({argv, static_cast<size_t>(argc)});
    }
    // The node cannot be stopped, and its background loop may be creating a file. So its directory goes first.
    const std::filesystem::path removed_directory = options.directory.native() + ".removed";
    std::filesystem::rename(options.directory, removed_directory);
    for (std::error_code error; std::filesystem::exists(removed_directory);) {
      std::filesystem::remove_all(removed_directory, error);
    }
    EndProcess(EXIT_SUCCESS);
  });
  return EXIT_FAILURE;
}

}  // namespace
}  // namespace hexad::storage

int main(int argc, char** argv) { hexad::EndProcess(hexad::storage::RunCommand(argc, argv)); }
