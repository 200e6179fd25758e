#include "workload_tables.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>
#include <numeric>
#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "runtime/check.h"
#include "runtime/system/system_clock.h"
#include "tools/bench/parallel_tasks.h"

namespace hexad::bench {
namespace {

// A commit's leaves must fit in the cache, and with random keys each row has several.
constexpr uint64_t kGroupsPerCopy = 100;
constexpr uint64_t kGroupsPerSequentialCopy = 20'000;
constexpr std::string_view kProgramLimitSuffix = "(54000)";
constexpr uint64_t kVerifiedGroupsPerLane = 16;
constexpr size_t kVerificationConnectionCount = 32;
constexpr int kBinaryFormat = 1;

// The text of a field, as COPY takes it.
std::string FormatField(const Field& field) {
  std::string text;
  AppendCopyLine({field}, text);
  text.pop_back();
  return text;
}

}  // namespace

absl::Status WorkloadTables::RunQuery(const std::string& query) {
  HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, source_.OpenConnection());
  return ExecuteQuery(*connection, query).status();
}

absl::Status WorkloadTables::LoadTables(uint64_t min_group_count, size_t connection_count) {
  Progress progress{.group_count = (min_group_count + kLaneCount - 1) / kLaneCount * kLaneCount};
  std::iota(progress.next_numbers.begin(), progress.next_numbers.end(), 0);
  HEXAD_RETURN_IF_ERROR(
      RunQuery("CREATE TABLE IF NOT EXISTS bench_progress (workload text PRIMARY KEY, numbers text)"));
  HEXAD_RETURN_IF_ERROR(EraseProgress());
  const uint64_t groups_per_copy = workload_.GetRowChangeCount() == 0 ? kGroupsPerSequentialCopy : kGroupsPerCopy;
  const SystemClock clock;
  for (size_t table_index = 0; table_index < workload_.GetTables().size(); ++table_index) {
    const TableDefinition& table = workload_.GetTables()[table_index];
    const TimePoint start_time = clock.GetTime();
    HEXAD_RETURN_IF_ERROR(RunQuery(fmt::format("DROP TABLE IF EXISTS {}; {}", table.name, table.creation_query)));
    const auto copy_range = [&](size_t thread_index, const std::atomic<bool>& has_failed) {
      HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, source_.OpenConnection());
      const uint64_t end = progress.group_count * (thread_index + 1) / connection_count;
      for (uint64_t begin = progress.group_count * thread_index / connection_count; begin < end && !has_failed;
           begin += groups_per_copy) {
        HEXAD_RETURN_IF_ERROR(CopyGroups(*connection, table_index, begin, std::min(end, begin + groups_per_copy)));
      }
      return absl::OkStatus();
    };
    HEXAD_RETURN_IF_ERROR(RunOnThreads(connection_count, copy_range));
    HEXAD_RETURN_IF_ERROR(RunQuery(fmt::format("VACUUM ANALYZE {}", table.name)));
    fmt::print(stderr, "{}: loaded {} rows in {:.0f} s\n", table.name,
               progress.group_count * workload_.ListRows(table_index, {}).size(),
               (clock.GetTime() - start_time) / 1.0s);
  }
  return SaveProgress(progress);
}

absl::Status WorkloadTables::CopyGroups(PGconn& connection, size_t table_index, uint64_t begin, uint64_t end) {
  std::string lines;
  for (uint64_t index = begin; index < end; ++index) {
    for (const Fields& row : workload_.ListRows(table_index, {index})) AppendCopyLine(row, lines);
  }
  absl::Status status = CopyRowsIn(connection, workload_.GetTables()[table_index].name, lines);
  if (end - begin == 1 || !GetMessage(status).ends_with(kProgramLimitSuffix)) return status;
  const uint64_t middle = std::midpoint(begin, end);
  HEXAD_RETURN_IF_ERROR(CopyGroups(connection, table_index, begin, middle));
  return CopyGroups(connection, table_index, middle, end);
}

absl::StatusOr<Progress> WorkloadTables::ReadProgress() {
  HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, source_.OpenConnection());
  HEXAD_ASSIGN_OR_RETURN(
      const PostgresResult result,
      ExecuteQuery(*connection, fmt::format("SELECT numbers FROM bench_progress WHERE workload = '{}'", name_)));
  const std::vector<std::string> numbers =
      absl::StrSplit(PQntuples(result.get()) == 1 ? PQgetvalue(result.get(), 0, 0) : "", ' ');
  Progress progress;
  bool is_valid = numbers.size() == kLaneCount + 1 && absl::SimpleAtoi(numbers.back(), &progress.group_count);
  for (uint64_t lane = 0; is_valid && lane < kLaneCount; ++lane) {
    is_valid = absl::SimpleAtoi(numbers[lane], &progress.next_numbers[lane]);
  }
  if (is_valid) return progress;
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "the tables of workload {} have not been loaded, or their last run failed; use `load`", name_);
}

absl::Status WorkloadTables::EraseProgress() {
  return RunQuery(fmt::format("DELETE FROM bench_progress WHERE workload = '{}'", name_));
}

absl::Status WorkloadTables::SaveProgress(const Progress& progress) {
  return RunQuery(fmt::format("INSERT INTO bench_progress VALUES ('{}', '{} {}')", name_,
                              fmt::join(progress.next_numbers, " "), progress.group_count));
}

absl::Status WorkloadTables::RunTransaction(const Progress& progress, uint64_t number, ViolationLog& violations) {
  HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, source_.OpenConnection());
  const std::vector<int> formats(BoundStatement::kMaxParameterCount, kBinaryFormat);
  for (const Call& call : workload_.ListCalls(progress.GetGroup(number))) {
    const StatementDefinition& definition = workload_.GetDefinitions()[call.statement];
    BoundStatement statement;
    BindFields(call.parameters, statement);
    const PostgresResult result(PQexecParams(connection.get(), definition.query,
                                             static_cast<int>(statement.parameter_count),
                                             definition.parameter_types.data(), statement.values.data(),
                                             statement.sizes.data(), formats.data(), kBinaryFormat));
    if (PQresultStatus(result.get()) == PGRES_FATAL_ERROR) {
      return MakeQueryError(*connection, result.get(), definition.query);
    }
    if (PQcmdStatus(result.get()) != definition.expected_tag || !HasFields(*result, call.expected_fields)) {
      violations.AddViolation(R"("{}" returned a wrong result in transaction {})", definition.query, number);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> WorkloadTables::VerifyGroups(const Progress& initial, const Progress& current,
                                                      ViolationLog& violations) {
  std::vector<Group> groups;
  for (uint64_t lane = 0; lane < kLaneCount; ++lane) {
    // The lane's last transactions, of which no two have one group.
    const uint64_t end = current.next_numbers[lane];
    const uint64_t count = std::min(end - initial.next_numbers[lane], current.group_count) / kLaneCount;
    for (uint64_t age = 1; age <= count; age += count / kVerifiedGroupsPerLane + 1) {
      groups.push_back(current.GetGroup(end - age * kLaneCount + current.group_count));
    }
  }
  std::mutex mutex;
  uint64_t row_count = 0;
  const auto verify_share = [&](size_t thread_index, const std::atomic<bool>& has_failed) {
    HEXAD_ASSIGN_OR_RETURN(const PostgresConnection connection, source_.OpenConnection());
    for (size_t index = thread_index; index < groups.size() && !has_failed; index += kVerificationConnectionCount) {
      ViolationLog group_violations;
      HEXAD_ASSIGN_OR_RETURN(const uint64_t count, VerifyGroup(*connection, groups[index], group_violations));
      const std::scoped_lock lock(mutex);
      violations.MergeLog(group_violations);
      row_count += count;
    }
    return absl::OkStatus();
  };
  HEXAD_RETURN_IF_ERROR(RunOnThreads(kVerificationConnectionCount, verify_share));
  return row_count;
}

absl::StatusOr<uint64_t> WorkloadTables::VerifyGroup(PGconn& connection, const Group& group, ViolationLog& violations) {
  uint64_t row_count = 0;
  for (size_t table_index = 0; table_index < workload_.GetTables().size(); ++table_index) {
    const TableDefinition& table = workload_.GetTables()[table_index];
    std::set<std::string> keys;
    std::multiset<std::string> expected_lines;
    for (const Fields& row : workload_.ListRows(table_index, {group.index, group.generation - 1})) {
      keys.insert(FormatField(row.front()));
    }
    for (const Fields& row : workload_.ListRows(table_index, group)) {
      keys.insert(FormatField(row.front()));
      std::string line;
      AppendCopyLine(row, line);
      expected_lines.insert(line);
    }
    const std::string query =
        fmt::format("(SELECT * FROM {} WHERE {} IN ('{}'))", table.name, table.first_column, fmt::join(keys, "', '"));
    std::multiset<std::string> lines;
    // No value has a hyphen, but the output of a UUID.
    HEXAD_RETURN_IF_ERROR(CopyRowsOut(connection, query, [&lines](std::string_view line) {
      lines.insert(absl::StrReplaceAll(std::string(line), {{"-", ""}}) + '\n');
    }));
    if (lines != expected_lines) {
      violations.AddViolation("{} has wrong rows for group {} in generation {}", table.name, group.index,
                              group.generation);
    }
    row_count += lines.size();
  }
  return row_count;
}

}  // namespace hexad::bench
