#include "scan_measurement.h"

#include <fmt/ranges.h>

#include <thread>

#include "runtime/check.h"
#include "runtime/system/system_clock.h"
#include "tools/bench/parallel_tasks.h"

namespace hexad::bench {
namespace {

// A leaf has at least this many rows.
constexpr uint64_t kRowsPerChangedRow = 50;
constexpr uint64_t kRowsPerUpdate = 200;
constexpr size_t kUpdateConnectionCount = 16;
constexpr Duration kReplicaTimeout = 60s;

absl::StatusOr<std::string> ReadFirstRow(PGconn& connection, const std::string& query) {
  HEXAD_ASSIGN_OR_RETURN(const PostgresResult result, ExecuteQuery(connection, query));
  std::string row;
  for (int column = 0; PQntuples(result.get()) > 0 && column < PQnfields(result.get()); ++column) {
    row += fmt::format("{}{}", column == 0 ? "" : " ", PQgetvalue(result.get(), 0, column));
  }
  return row;
}

absl::Status SetRevisions(const DataSource& source, uint64_t row_count, int64_t revision) {
  constexpr uint64_t kIdsPerUpdate = kRowsPerChangedRow * kRowsPerUpdate;
  return RunOnThreads(kUpdateConnectionCount, [&](size_t thread_index, const std::atomic<bool>& has_failed) {
    HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, source.OpenConnection());
    for (uint64_t begin = thread_index * kIdsPerUpdate; begin < row_count && !has_failed;
         begin += kUpdateConnectionCount * kIdsPerUpdate) {
      std::vector<uint64_t> ids;
      for (uint64_t id = begin; id < std::min(row_count, begin + kIdsPerUpdate); id += kRowsPerChangedRow) {
        ids.push_back(id);
      }
      const std::string query =
          fmt::format("UPDATE bench_readings SET revision = {} WHERE id IN ({})", revision, fmt::join(ids, ","));
      HEXAD_RETURN_IF_ERROR(ExecuteQuery(*connection, query).status());
    }
    return absl::OkStatus();
  });
}

// Returns once `read_source` has every commit that `source` had acknowledged.
absl::Status WaitForReplica(const DataSource& source, const DataSource& read_source, int64_t marker) {
  HEXAD_ASSIGN_OR_RETURN(const PostgresConnection writer, source.OpenConnection());
  HEXAD_ASSIGN_OR_RETURN(const PostgresConnection reader, read_source.OpenConnection());
  const std::string query = fmt::format(
      "INSERT INTO bench_progress VALUES ('scan', '{0}') ON CONFLICT (workload) DO UPDATE SET numbers = '{0}'", marker);
  HEXAD_RETURN_IF_ERROR(ExecuteQuery(*writer, query).status());
  const SystemClock clock;
  for (const TimePoint deadline = clock.GetTime() + kReplicaTimeout; clock.GetTime() < deadline;) {
    HEXAD_ASSIGN_OR_RETURN(const std::string row,
                           ReadFirstRow(*reader, "SELECT numbers FROM bench_progress WHERE workload = 'scan'"));
    if (row == std::to_string(marker)) return absl::OkStatus();
    std::this_thread::sleep_for(10ms);
  }
  return absl::DeadlineExceededError("the server of --read-dsn did not receive a commit within 60 s");
}

}  // namespace

absl::StatusOr<nlohmann::ordered_json> MeasureScan(const DataSource& source, const DataSource& read_source,
                                                   uint64_t row_count, bool is_snapshot_old) {
  const SystemClock clock;
  // Above every revision so far.
  const int64_t revision = clock.GetWallTime().time_since_epoch() / 1us;
  HEXAD_RETURN_IF_ERROR(WaitForReplica(source, read_source, revision));
  HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, read_source.OpenConnection());
  HEXAD_RETURN_IF_ERROR(
      ExecuteQuery(*connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM bench_readings WHERE id = 0")
          .status());
  if (is_snapshot_old) {
    HEXAD_RETURN_IF_ERROR(SetRevisions(source, row_count, revision));
    HEXAD_RETURN_IF_ERROR(WaitForReplica(source, read_source, revision + 1));
  }

  fmt::print(stderr, "scan started\n");
  const TimePoint start_time = clock.GetTime();
  const std::string query =
      fmt::format("SELECT count(*), sum(id) FROM bench_readings WHERE id < {} AND revision < {}", row_count, revision);
  HEXAD_ASSIGN_OR_RETURN(const std::string row, ReadFirstRow(*connection, query));
  const double seconds = (clock.GetTime() - start_time) / 1.0s;
  fmt::print(stderr, "scan finished\n");
  if (const std::string expected = fmt::format("{} {}", row_count, row_count * (row_count - 1) / 2); row != expected) {
    return MakeError(absl::StatusCode::kDataLoss, R"("{}" returned {}, expected {})", query, row, expected);
  }
  return nlohmann::ordered_json{{"rows_per_s", static_cast<double>(row_count) / seconds}, {"duration_s", seconds}};
}

}  // namespace hexad::bench
