#include "tools/bench/table_ownership.h"

#include "runtime/check.h"

namespace hexad::bench {
namespace {

constexpr int kSampleRowCount = 1000;
constexpr std::string_view kUndefinedTableState = "42P01";
// Each column's name and type OID: 20 is bigint, 23 is int and 25 is text.
constexpr std::string_view kAccountColumns = "id:20 balance:20 holder:25 ";
constexpr std::string_view kEntryColumns =
    "account_id:20 transfer_id:20 leg:23 amount:20 reference_high:20 reference_low:20 memo:25 ";
constexpr int kHolderColumn = 2;
constexpr size_t kHolderBytes = 64;

// Null if there is no such table. Unlike a catalog query, this resolves the name as DROP TABLE does.
absl::StatusOr<PostgresResult> SampleTable(PGconn& connection, std::string_view table) {
  const std::string query = fmt::format("SELECT * FROM {} LIMIT {}", table, kSampleRowCount);
  PostgresResult result(PQexec(&connection, query.c_str()));
  if (PQresultStatus(result.get()) == PGRES_TUPLES_OK) return result;
  if (result != nullptr && GetSqlState(*result) == kUndefinedTableState) return nullptr;
  return MakeQueryError(connection, result.get(), query);
}

std::string DescribeColumns(const PGresult& sample) {
  std::string columns;
  for (int index = 0; index < PQnfields(&sample); ++index) {
    columns += fmt::format("{}:{} ", PQfname(&sample, index), PQftype(&sample, index));
  }
  return columns;
}

bool HasGeneratedHolders(const PGresult& sample) {
  for (int row = 0; row < PQntuples(&sample); ++row) {
    const std::string_view holder = PQgetvalue(&sample, row, kHolderColumn);
    if (holder.size() != kHolderBytes || holder.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
      return false;
    }
  }
  return true;
}

absl::Status MakeOwnershipError(std::string_view table) {
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "the table {} was not created by this benchmark, so nothing was changed; use another database",
                   table);
}

}  // namespace

absl::Status CheckTableOwnership(PGconn& connection) {
  HEXAD_ASSIGN_OR_RETURN(const PostgresResult entries, SampleTable(connection, "entries"));
  HEXAD_ASSIGN_OR_RETURN(const PostgresResult accounts, SampleTable(connection, "accounts"));
  if (entries != nullptr && DescribeColumns(*entries) != kEntryColumns) return MakeOwnershipError("entries");
  if (accounts != nullptr &&
      (entries == nullptr || DescribeColumns(*accounts) != kAccountColumns || !HasGeneratedHolders(*accounts))) {
    return MakeOwnershipError("accounts");
  }
  return absl::OkStatus();
}

}  // namespace hexad::bench
