#pragma once

#include <libpq-fe.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace hexad::bench {

struct PostgresDeleter {
  void operator()(PGconn* connection) const { PQfinish(connection); }
  void operator()(PGresult* result) const { PQclear(result); }
};
using PostgresConnection = std::unique_ptr<PGconn, PostgresDeleter>;
using PostgresResult = std::unique_ptr<PGresult, PostgresDeleter>;

// A libpq connection string, which may list several hosts.
class DataSource {
 public:
  static absl::StatusOr<DataSource> ParseDsn(const std::string& dsn);

  [[nodiscard]] size_t GetHostCount() const { return host_count_; }
  [[nodiscard]] size_t FindHostIndex(const PGconn& connection) const;

  // Tries the hosts in turn, starting at `first_host_index`. Blocks.
  [[nodiscard]] absl::StatusOr<PostgresConnection> OpenConnection(size_t first_host_index = 0) const;

 private:
  std::map<std::string, std::string> parameters_;
  // The parameters that have one value for each host.
  std::map<std::string, std::vector<std::string>> host_parameters_;
  size_t host_count_ = 1;
};

// Empty if the error came from libpq and not from the server.
std::string_view GetSqlState(const PGresult& result);
// Whether an error with `sql_state` means that the statement is wrong for this database, so that a retry is useless.
bool IsPermanentError(std::string_view sql_state);
// FailedPrecondition for a permanent error, and Unavailable for any other. `result` may be null.
absl::Status MakeQueryError(const PGconn& connection, const PGresult* result, std::string_view query);

// These block.
absl::StatusOr<PostgresResult> ExecuteQuery(PGconn& connection, const std::string& query);
absl::Status CopyRowsIn(PGconn& connection, const std::string& table, std::string_view rows);
// Passes each line, without its newline. A query needs parentheses.
absl::Status CopyRowsOut(PGconn& connection, const std::string& table_or_query,
                         const std::function<void(std::string_view)>& consume_row);

}  // namespace hexad::bench
