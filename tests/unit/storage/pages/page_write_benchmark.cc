// Compares the disk traffic of two page stores, and what each does to WAL latency, for twelve nodes on one disk.
//
//   page_write_benchmark DIRECTORY none|in-place|log PAGES_PER_SECOND_PER_NODE SECONDS
#include <algorithm>
#include <random>

#include "absl/strings/numbers.h"
#include "protocol/page.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/system_environment.h"
#include "storage/disk_io.h"

namespace hexad::storage {
namespace {

constexpr size_t kNodeCount = 12;
constexpr uint64_t kWalFileBytes = 32 << 20;
constexpr size_t kCommitBytes = 24 << 10;
constexpr Duration kCommitPeriod = 1ms;
constexpr uint64_t kPageFileBytes = 256 << 20;
constexpr size_t kBatchPageCount = 32;
// The in-place store syncs its double-write buffer, and then its pages, once for this many batches.
constexpr size_t kBatchesPerSync = 8;

class Node {
 public:
  Node(Environment& environment, size_t index) : environment_(environment), index_(index), random_(index) {
    wal_ = CreateFile("wal", kWalFileBytes);
    double_write_buffer_ = CreateFile("double-write", kBatchesPerSync * batch_.size());
    pages_ = CreateFile("pages", kPageFileBytes);
  }

  void WriteCommits(TimePoint end_time) {
    for (uint64_t count = 0; GetTime() < end_time; ++count) {
      const TimePoint start_time = GetTime();
      const uint64_t offset = count % (kWalFileBytes / kCommitBytes) * kCommitBytes;
      CheckStatus(wal_->WriteDurably({offset, std::span(batch_).first(kCommitBytes)}));
      latencies_.push_back(GetTime() - start_time);
      SleepUntil(start_time + kCommitPeriod);
    }
  }

  void WritePages(bool is_in_place, size_t pages_per_second, TimePoint end_time) {
    const std::shared_ptr<File> log = CreateFile("log", 0);
    const Duration batch_period = Duration(1s) * kBatchPageCount / pages_per_second;
    // The nodes are out of phase, for batches and for syncs.
    TimePoint next_time = GetTime() + batch_period * kBatchesPerSync * index_ / kNodeCount;
    for (size_t count = 0; GetTime() < end_time; ++count, next_time += batch_period) {
      SleepUntil(next_time);
      is_in_place ? WriteInPlace(count) : WriteBatch(*log, count * batch_.size());
      page_count_ += kBatchPageCount;
    }
    CheckStatus(log->Sync());
  }

  [[nodiscard]] const std::vector<Duration>& GetLatencies() const { return latencies_; }
  [[nodiscard]] size_t GetPageCount() const { return page_count_; }

 private:
  void CheckStatus(const absl::Status& status) { ExitOnDiskError(environment_, status, "a benchmark file"); }

  std::shared_ptr<File> CreateFile(std::string_view kind, uint64_t size) {
    std::shared_ptr<File> file = OpenDirectFile(environment_, fmt::format("{}-{}", kind, index_));
    CheckStatus(file->Resize(0));
    for (uint64_t offset = 0; offset < size; offset += batch_.size()) WriteBatch(*file, offset);
    CheckStatus(file->Sync());
    return file;
  }

  void WriteBatch(File& file, uint64_t offset) { CheckStatus(file.Write({{WriteRequest{offset, batch_}}})); }

  // Writes one batch to the double-write buffer, and one that is already there to its offset in the page file.
  void WriteInPlace(size_t batch_index) {
    WriteBatch(*double_write_buffer_, batch_index % kBatchesPerSync * batch_.size());
    std::vector<WriteRequest> requests(kBatchPageCount);
    for (WriteRequest& request : requests) {
      request = {random_() % (kPageFileBytes / kPageBytes) * kPageBytes, std::span(batch_).first(kPageBytes)};
    }
    CheckStatus(pages_->Write(requests));
    if ((batch_index + 1) % kBatchesPerSync != 0) return;
    CheckStatus(double_write_buffer_->Sync());
    CheckStatus(pages_->Sync());
  }

  Environment& environment_;
  const size_t index_;
  std::mt19937_64 random_;
  const AlignedBuffer batch_ = AlignedBuffer(kBatchPageCount * kPageBytes, 'x');
  std::shared_ptr<File> wal_;
  std::shared_ptr<File> double_write_buffer_;
  std::shared_ptr<File> pages_;
  std::vector<Duration> latencies_;
  size_t page_count_ = 0;
};

void RunBenchmark(Environment& environment, std::string_view pattern, size_t pages_per_second, int seconds) {
  std::vector<Node> nodes;
  nodes.reserve(kNodeCount);
  for (size_t index = 0; index < kNodeCount; ++index) nodes.emplace_back(environment, index);
  const TimePoint end_time = GetTime() + std::chrono::seconds(seconds);
  RunConcurrently(2 * kNodeCount, 2 * kNodeCount, [&](size_t index) {
    RunOnLoop(environment.CreateEventLoop("node"), [&] {
      Node& node = nodes[index / 2];
      if (index % 2 == 0) node.WriteCommits(end_time);
      if (index % 2 == 1 && pattern != "none") node.WritePages(pattern == "in-place", pages_per_second, end_time);
    });
  });

  std::vector<Duration> latencies;
  size_t page_count = 0;
  for (const Node& node : nodes) {
    latencies.insert(latencies.end(), node.GetLatencies().begin(), node.GetLatencies().end());
    page_count += node.GetPageCount();
  }
  std::ranges::sort(latencies);
  const auto get_quantile_ms = [&](size_t permille) { return latencies[latencies.size() * permille / 1000] / 1.0ms; };
  fmt::print("{}: {} pages/s, {} WAL writes/s, WAL p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms\n", pattern,
             page_count / seconds, latencies.size() / seconds, get_quantile_ms(500), get_quantile_ms(990),
             get_quantile_ms(999));
}

}  // namespace
}  // namespace hexad::storage

int main(int argc, char** argv) {
  size_t pages_per_second = 0;
  int seconds = 0;
  const std::string_view pattern = argc == 5 ? argv[2] : "";
  if ((pattern != "none" && pattern != "in-place" && pattern != "log") ||
      !absl::SimpleAtoi(argv[3], &pages_per_second) || !absl::SimpleAtoi(argv[4], &seconds) || pages_per_second == 0 ||
      seconds <= 0) {
    fmt::print(stderr, "usage: {} DIRECTORY none|in-place|log PAGES_PER_SECOND_PER_NODE SECONDS\n", argv[0]);
    return 2;
  }
  hexad::SystemEnvironment& environment = *hexad::CreateSystemEnvironment({.data_directory = argv[1]}).value();
  environment.RunFiber([&] { hexad::storage::RunBenchmark(environment, pattern, pages_per_second, seconds); });
  hexad::EndProcess(0);
}
