// Loads and verifies a TableWorkload's tables, and keeps its Progress in the table bench_progress. Everything blocks.
#pragma once

#include "group_schedule.h"
#include "tools/bench/postgres_connection.h"
#include "tools/bench/violation_log.h"

namespace hexad::bench {

class WorkloadTables {
 public:
  WorkloadTables(const DataSource& source, std::string name, const TableWorkload& workload)
      : source_(source), name_(std::move(name)), workload_(workload) {}

  // Replaces the tables. The rows arrive in the order of their groups, with all indexes in place.
  absl::Status LoadTables(uint64_t min_group_count, size_t connection_count);

  // FailedPrecondition if the tables have not been loaded, or a run has not saved its progress.
  absl::StatusOr<Progress> ReadProgress();
  // Precedes a run that writes.
  absl::Status EraseProgress();
  absl::Status SaveProgress(const Progress& progress);

  // Runs transaction `number` alone.
  absl::Status RunTransaction(const Progress& progress, uint64_t number, ViolationLog& violations);
  // For a sample of the groups that have changed since `initial`, compares every row, and requires the previous
  // generation's other rows to be gone. Returns the number of rows compared.
  absl::StatusOr<uint64_t> VerifyGroups(const Progress& initial, const Progress& current, ViolationLog& violations);

 private:
  absl::Status RunQuery(const std::string& query);
  absl::Status CopyGroups(PGconn& connection, size_t table_index, uint64_t begin, uint64_t end);
  absl::StatusOr<uint64_t> VerifyGroup(PGconn& connection, const Group& group, ViolationLog& violations);

  const DataSource& source_;
  const std::string name_;
  const TableWorkload& workload_;
};

}  // namespace hexad::bench
