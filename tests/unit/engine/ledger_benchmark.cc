// The transactions of bench/ledger.py on the engine alone: no SQL, no network, and a volume that discards its redo.
#include <lz4.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstring>
#include <ctime>

#include "engine/engine.h"
#include "engine/error.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "runtime/system_environment.h"
#include "simulation/random.h"

namespace hexad::engine {
namespace {

constexpr size_t kBandCount = 10;
constexpr size_t kMinTransferRowChanges = 4;
constexpr size_t kMaxRowChanges = 20;
constexpr std::string_view kMemo = "card settlement batch reference text";
// Redo becomes durable after one or two of these.
constexpr Duration kDurabilityPeriod = 500us;

struct BenchmarkOptions {
  size_t thread_count = 16;
  size_t session_count = 1024;
  size_t account_count = 1'000'000;
  std::string distribution = "zipf";
  double seconds = 3;
  // Stands in for the protocol and SQL layers, whose time lengthens the holds of row locks.
  int64_t statement_nanoseconds = 0;
  size_t batch_row_count = 0;
  bool has_random_memos = false;
  size_t cache_mebibytes = 2048;
  bool gives_prefetch_hints = false;
  bool defers_locks = false;
};

// The cache must hold the whole database, since every page reads as never written.
class DiscardingVolume final : public volume::Volume {
 public:
  void Start(volume::VolumeListener& listener) override {
    listener.HandlePromotion(GetDurableLsn(), false);
    Spawn([this] {
      while (true) {
        const uint64_t last_lsn = last_lsn_;
        Sleep(kDurabilityPeriod);
        durable_lsn_ = last_lsn;
      }
    });
  }
  [[nodiscard]] volume::VolumeGeometry GetGeometry() const override { return {1U << 20, 12}; }
  [[nodiscard]] Lsn GetDurableLsn() const override { return Lsn::FromValue(durable_lsn_); }
  absl::Status WaitUntilDurable(Lsn lsn, TimePoint /*deadline*/) override {
    while (GetDurableLsn() < lsn) Sleep(2 * kDurabilityPeriod);
    return absl::OkStatus();
  }
  absl::Status ReadPage(PageId /*page_id*/, Lsn /*snapshot*/, Page& page, TimePoint /*deadline*/) override {
    page = {};
    return absl::OkStatus();
  }
  void StartRead(PageId /*page_id*/, const std::optional<CellQuery>& /*query*/, Lsn /*min_snapshot*/, Page& /*page*/,
                 ReadCallback callback) override {
    Spawn([callback = std::move(callback)]() mutable { callback(false); });
  }
  absl::Status CheckWriteAvailability() override { return absl::OkStatus(); }
  absl::Status AdmitWrite(TimePoint /*deadline*/) override { return absl::OkStatus(); }
  Lsn Append(const RedoTransaction& transaction) override {
    if (is_sampling_) {
      const std::scoped_lock lock(sample_mutex_);
      sample_ += transaction.GetOperations();
    }
    operation_bytes_ += transaction.GetOperations().size();
    return Lsn::FromValue(last_lsn_.fetch_add(transaction.GetEntries().size()) + 1);
  }
  absl::Status ConfirmLeadership(TimePoint /*deadline*/) override { return absl::OkStatus(); }
  [[nodiscard]] uint32_t GetSegmentCount() const override { return 12; }
  void RequestSegments(uint32_t /*segment_count*/) override {}

  [[nodiscard]] uint64_t GetRecordCount() const { return Lsn::FromValue(last_lsn_).GetCounter(); }
  [[nodiscard]] uint64_t GetOperationBytes() const { return operation_bytes_; }

  // Samples the redo for `duration`, and compresses it in blocks the size of one segment's batch.
  double MeasureCompressionRatio(Duration duration) {
    constexpr int kBlockBytes = 8192;
    is_sampling_ = true;
    Sleep(duration);
    is_sampling_ = false;
    const std::scoped_lock lock(sample_mutex_);
    std::array<char, LZ4_COMPRESSBOUND(kBlockBytes)> output;
    double compressed_bytes = 0;
    size_t offset = 0;
    for (; offset + kBlockBytes <= sample_.size(); offset += kBlockBytes) {
      compressed_bytes += LZ4_compress_default(&sample_[offset], output.data(), kBlockBytes, output.size());
    }
    return compressed_bytes / static_cast<double>(offset);
  }

 private:
  alignas(64) std::atomic<uint64_t> last_lsn_ = Lsn(1, 0).GetValue();
  std::atomic<uint64_t> operation_bytes_ = 0;
  alignas(64) std::atomic<uint64_t> durable_lsn_ = Lsn(1, 0).GetValue();
  std::atomic<bool> is_sampling_ = false;
  std::mutex sample_mutex_;
  std::string sample_;
};

// A length byte and the significant bytes, big-endian: about what the SQL layer stores for a bigint.
void AppendInteger(std::string& bytes, uint64_t number) {
  const size_t size = (std::bit_width(number) + 7) / 8;
  const uint64_t big_endian = __builtin_bswap64(number);
  bytes += static_cast<char>(size);
  bytes.append(reinterpret_cast<const char*>(&big_endian) + sizeof(number) - size, size);
}

int64_t GetBalance(std::string_view account) {
  int64_t balance = 0;
  std::memcpy(&balance, account.data(), sizeof(balance));
  return balance;
}

double GetProcessorSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class LedgerBenchmark {
 public:
  LedgerBenchmark(Environment& environment, const BenchmarkOptions& options)
      : environment_(environment),
        options_(options),
        engine_(CreateEngine(environment, volume_, {.cache_bytes = options.cache_mebibytes << 20})),
        results_(options.session_count + 1) {}

  void Run() {
    volume_.Start(*engine_);
    while (engine_->GetRole() != Role::kWriter) Sleep(1ms);
    LoadAccounts();

    std::vector<EventLoop*> loops;
    while (loops.size() < options_.thread_count) loops.push_back(&environment_.CreateEventLoop("session"));
    const size_t session_count = options_.session_count + (options_.batch_row_count > 0 ? 1 : 0);
    for (size_t session = 0; session < session_count; ++session) {
      Spawn(*loops[session % loops.size()], [this, session] {
        RunSession(session);
        finished_sessions_.Release();
      });
    }
    Sleep(500ms);
    const double compression_ratio = volume_.MeasureCompressionRatio(50ms);

    const uint64_t start_records = volume_.GetRecordCount();
    const uint64_t start_bytes = volume_.GetOperationBytes();
    const double start_processor_seconds = GetProcessorSeconds();
    const TimePoint start_time = GetTime();
    is_measuring_ = true;
    Sleep(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options_.seconds)));
    is_stopping_ = true;
    const double seconds = std::chrono::duration<double>(GetTime() - start_time).count();
    const double processor_seconds = GetProcessorSeconds() - start_processor_seconds;
    const auto records = static_cast<double>(volume_.GetRecordCount() - start_records);
    const auto bytes = static_cast<double>(volume_.GetOperationBytes() - start_bytes);
    finished_sessions_.Acquire(session_count);

    double rows = 0;
    std::vector<Duration> latencies;
    for (const SessionResult& result : results_) {
      rows += static_cast<double>(result.row_count);
      latencies.insert(latencies.end(), result.latencies.begin(), result.latencies.end());
    }
    std::ranges::sort(latencies);
    const auto get_microseconds = [&](double quantile) {
      return latencies[static_cast<size_t>(quantile * static_cast<double>(latencies.size() - 1))] / 1us;
    };
    fmt::print(
        "row_changes_per_s={:.0f} transactions_per_s={:.0f} cpu_us_per_row={:.2f} records_per_row={:.2f} "
        "bytes_per_row={:.1f} lz4_bytes_per_row={:.1f} p50_us={} p99_us={} p999_us={} max_us={}\n",
        rows / seconds, static_cast<double>(latencies.size()) / seconds, processor_seconds * 1e6 / rows, records / rows,
        bytes / rows, bytes / rows * compression_ratio, get_microseconds(0.5), get_microseconds(0.99),
        get_microseconds(0.999), get_microseconds(1));
    VerifyLedger();
  }

 private:
  struct alignas(64) SessionResult {
    uint64_t row_count = 0;
    // Of short transactions, up to the return of Commit.
    std::vector<Duration> latencies;
    // These two include the warm-up.
    uint64_t entry_count = 0;
    int64_t credit_sum = 0;
  };
  struct Statement {
    uint64_t account = 0;
    uint32_t leg = 0;
    int32_t amount = 0;
    // Of the account's balance. Otherwise the statement inserts an entry.
    bool is_update = false;
  };
  struct Session {
    std::unique_ptr<Transaction> transaction;
    simulation::Random random;
    SessionResult& result;
    uint64_t transfer_id = 0;
    std::string key;
    std::string value;
    std::vector<Statement> statements;
  };

  void LoadAccounts() {
    const auto transaction = engine_->CreateTransaction(0);
    transaction->Begin();
    accounts_ = transaction->CreateTree();
    entries_ = transaction->CreateTree();
    transaction->Commit();
    const TimePoint start_time = GetTime();
    const std::string value = std::string(sizeof(int64_t), '\0') + std::string(65, 'h');
    for (uint64_t begin = 0; begin < options_.account_count; begin += 500'000) {
      transaction->Begin();
      for (uint64_t account = begin; account < std::min(begin + 500'000, options_.account_count); ++account) {
        std::string key;
        AppendInteger(key, account);
        transaction->Insert(accounts_, key, value);
      }
      transaction->Commit();
    }
    fmt::print("load_ms={} ", (GetTime() - start_time) / 1ms);
  }

  uint64_t DrawAccount(simulation::Random& random, size_t leg) const {
    const size_t band = leg % kBandCount;
    const size_t band_size = options_.account_count / kBandCount;
    if (options_.distribution == "single" && leg == 0) return 0;
    if (options_.distribution != "zipf") return band * band_size + random.DrawIndex(band_size);
    // The probability of a rank is about proportional to its inverse. The multiplier scatters the ranks.
    const double fraction = static_cast<double>(random.DrawBits() >> 11) * 0x1p-53;
    const auto rank =
        static_cast<uint64_t>(std::lround(0.5 * std::pow(2.0 * static_cast<double>(band_size), fraction)));
    return band * band_size + rank * 7919 % band_size;
  }

  void BeginStatement(Session& session, TreeId tree) const {
    if (options_.statement_nanoseconds > 0) {
      for (const TimePoint end = GetTime() + Duration(options_.statement_nanoseconds); GetTime() < end;) {
      }
    }
    session.transaction->BeginStatement(Isolation::kReadCommitted, kNoDeadline, {});
    session.transaction->GetCatalogVersion();
    session.transaction->LockTree(tree, TreeLockMode::kShared);
  }

  static void EncodeKey(Session& session, const Statement& statement) {
    session.key.clear();
    AppendInteger(session.key, statement.account);
    if (statement.is_update) return;
    AppendInteger(session.key, session.transfer_id);
    AppendInteger(session.key, statement.leg);
  }

  void AnnounceKeys(Session& session) const {
    for (const Statement& statement : session.statements) {
      EncodeKey(session, statement);
      session.transaction->PrefetchForUpdate(statement.is_update ? accounts_ : entries_, session.key);
    }
  }

  void RunStatement(Session& session, const Statement& statement) const {
    EncodeKey(session, statement);
    BeginStatement(session, statement.is_update ? accounts_ : entries_);
    if (statement.is_update) {
      HEXAD_CHECK(session.transaction->LockAndGetIfPresent(accounts_, session.key, session.value));
      const int64_t balance = GetBalance(session.value) + statement.amount;
      std::memcpy(session.value.data(), &balance, sizeof(balance));
      session.transaction->Put(accounts_, session.key, session.value);
      return;
    }
    session.value.clear();
    AppendInteger(session.value, statement.amount);
    AppendInteger(session.value, session.random.DrawBits() >> 2);
    AppendInteger(session.value, session.random.DrawBits() >> 2);
    session.value += static_cast<char>(kMemo.size());
    session.value += kMemo;
    for (size_t index = 1; options_.has_random_memos && index <= kMemo.size(); ++index) {
      session.value[session.value.size() - index] = static_cast<char>('a' + session.random.DrawIndex(26));
    }
    HEXAD_CHECK(session.transaction->Insert(entries_, session.key, session.value));
  }

  // Returns false if the statements have been undone.
  bool TryRunDeferredStatements(Session& session) const {
    try {
      for (const Statement& statement : session.statements) {
        HEXAD_CHECK(session.transaction->TryDeferStatement());
        RunStatement(session, statement);
      }
      session.transaction->AcquireDeferredLocks(
          [&](size_t index) { RunStatement(session, session.statements[index]); });
      return true;
    } catch (const Error&) {
      session.transaction->UndoDeferredStatements();
      return false;
    }
  }

  void RunStatements(Session& session) const {
    size_t statement_count = 0;
    for (const Statement& statement : session.statements) {
      RunStatement(session, statement);
      session.transaction->CheckForInterrupt();
      if (++statement_count % 128 == 0) Yield();
    }
  }

  void RunSession(size_t index) {
    Session session{engine_->CreateTransaction(index + 1), simulation::Random(index * 1'000'003), results_[index],
                    index};
    const bool is_batch = index == options_.session_count;
    const int64_t min_row_count = options_.distribution == "single" ? kMinTransferRowChanges : 1;
    while (!is_stopping_) {
      const TimePoint start_time = GetTime();
      const size_t row_count =
          is_batch ? options_.batch_row_count : session.random.DrawInteger(min_row_count, kMaxRowChanges);
      const size_t update_count = row_count >= kMinTransferRowChanges && !is_batch ? row_count / 2 : 0;
      session.transfer_id += 65536;
      session.statements.clear();
      for (uint32_t leg = 0; leg < row_count - update_count; ++leg) {
        const uint64_t account =
            is_batch ? session.random.DrawIndex(options_.account_count) : DrawAccount(session.random, leg);
        const auto amount = static_cast<int32_t>(session.random.DrawInteger(1, 100'000));
        if (leg < update_count) {
          session.statements.push_back({account, leg, amount, /*is_update=*/true});
          session.result.credit_sum += amount;
        }
        session.statements.push_back({account, leg, amount, /*is_update=*/false});
        ++session.result.entry_count;
      }
      if (options_.gives_prefetch_hints && !is_batch) AnnounceKeys(session);
      session.transaction->Begin();
      if (is_batch || !options_.defers_locks || !TryRunDeferredStatements(session)) RunStatements(session);
      session.transaction->Commit();
      if (is_measuring_ && !is_stopping_) {
        session.result.row_count += row_count;
        if (!is_batch) session.result.latencies.push_back(GetTime() - start_time);
      }
      engine_->WaitForBarrier(session.transaction->TakeOutputBarrier(), kNoDeadline);
    }
  }

  void VerifyLedger() {
    const auto transaction = engine_->CreateTransaction(0);
    transaction->Begin();
    int64_t balance_difference = 0;
    uint64_t entry_difference = 0;
    for (const SessionResult& result : results_) {
      balance_difference += result.credit_sum;
      entry_difference += result.entry_count;
    }
    std::string_view key;
    std::string_view value;
    for (const auto cursor = transaction->Scan(accounts_, {}, false); cursor->ReadNext(key, value);) {
      balance_difference -= GetBalance(value);
    }
    for (const auto cursor = transaction->Scan(entries_, {}, false); cursor->ReadNext(key, value);) --entry_difference;
    HEXAD_CHECK(balance_difference == 0 && entry_difference == 0, "the stored rows differ from the committed ones");
    const absl::StatusOr<std::string> summary = engine_->CheckContents();
    HEXAD_CHECK(summary.ok(), "{}", GetMessage(summary.status()));
    fmt::print("verified {}\n", *summary);
  }

  Environment& environment_;
  const BenchmarkOptions options_;
  DiscardingVolume volume_;
  std::unique_ptr<Engine> engine_;
  TreeId accounts_ = 0;
  TreeId entries_ = 0;
  std::vector<SessionResult> results_;
  std::atomic<bool> is_measuring_ = false;
  std::atomic<bool> is_stopping_ = false;
  Semaphore finished_sessions_{0};
};

}  // namespace
}  // namespace hexad::engine

int main(int argument_count, char** arguments) {
  hexad::engine::BenchmarkOptions options;
  CLI::App application("Ledger transactions on the engine alone");
  application.option_defaults()->always_capture_default();
  application.add_option("--threads", options.thread_count)->check(CLI::Range(1, 128));
  application.add_option("--sessions", options.session_count)->check(CLI::Range(1, 65535));
  application.add_option("--accounts", options.account_count)->check(CLI::Range(10, 1'000'000'000));
  application.add_option("--distribution", options.distribution, "single: every transaction updates account 0")
      ->check(CLI::IsMember({"zipf", "uniform", "single"}));
  application.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 60.0));
  application.add_option("--statement-ns", options.statement_nanoseconds, "busy time added to each statement");
  application.add_option("--batch-rows", options.batch_row_count,
                         "adds a session of transactions with this many inserts");
  application.add_flag("--random-memos", options.has_random_memos);
  application.add_flag("--prefetch", options.gives_prefetch_hints, "announces a transaction's keys before it starts");
  application.add_flag("--defer", options.defers_locks, "takes a transaction's row locks after its statements");
  application.add_option("--cache-mib", options.cache_mebibytes, "must hold the whole database");
  CLI11_PARSE(application, argument_count, arguments);

  hexad::SystemEnvironment& environment = *hexad::CreateSystemEnvironment({}).value();
  hexad::engine::LedgerBenchmark benchmark(environment, options);
  environment.RunFiber([&] { benchmark.Run(); });
  hexad::EndProcess(0);
}
