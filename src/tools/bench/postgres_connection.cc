#include "tools/bench/postgres_connection.h"

#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "runtime/check.h"

namespace hexad::bench {
namespace {

std::string TrimMessage(const char* message) { return std::string(absl::StripAsciiWhitespace(message)); }

// Collects the result that follows the data of a COPY.
absl::Status FinishCopy(PGconn& connection, std::string_view query) {
  while (const PostgresResult result{PQgetResult(&connection)}) {
    if (PQresultStatus(result.get()) != PGRES_COMMAND_OK) {
      return MakeQueryError(connection, result.get(), query);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<DataSource> DataSource::ParseDsn(const std::string& dsn) {
  PQconninfoOption* options = PQconninfoParse(dsn.c_str(), nullptr);
  if (options == nullptr) {
    // libpq's message would quote the string, which may hold a password.
    return absl::InvalidArgumentError("a DSN must be libpq's keyword=value pairs or a postgresql:// URI");
  }
  DataSource source;
  source.parameters_ = {{"connect_timeout", "5"},
                        {"fallback_application_name", "hexad bench"},
                        {"keepalives_count", "3"},
                        {"keepalives_idle", "15"},
                        {"keepalives_interval", "5"}};
  for (const PQconninfoOption* option = options; option->keyword != nullptr; ++option) {
    if (option->val != nullptr) {
      source.parameters_[option->keyword] = option->val;
    }
  }
  PQconninfoFree(options);

  for (const char* keyword : {"host", "hostaddr", "port"}) {
    if (const auto entry = source.parameters_.find(keyword);
        entry != source.parameters_.end() && entry->second.find(',') != std::string::npos) {
      source.host_parameters_[keyword] = absl::StrSplit(entry->second, ',');
      source.host_count_ = source.host_parameters_[keyword].size();
    }
  }
  for (const auto& [keyword, values] : source.host_parameters_) {
    if (values.size() != source.host_count_) {
      return absl::InvalidArgumentError("the lists for host, hostaddr and port in a DSN must have equal lengths");
    }
  }
  return source;
}

size_t DataSource::FindHostIndex(const PGconn& connection) const {
  const std::map<std::string, const char*> actual_values = {
      {"host", PQhost(&connection)}, {"hostaddr", PQhostaddr(&connection)}, {"port", PQport(&connection)}};
  for (size_t index = 0; index < host_count_; ++index) {
    if (std::ranges::all_of(host_parameters_, [&](const auto& entry) {
          return entry.second[index].empty() || entry.second[index] == actual_values.at(entry.first);
        })) {
      return index;
    }
  }
  return 0;
}

absl::StatusOr<PostgresConnection> DataSource::OpenConnection(size_t first_host_index) const {
  std::map<std::string, std::string> parameters = parameters_;
  for (auto [keyword, values] : host_parameters_) {
    std::ranges::rotate(values, values.begin() + first_host_index);
    parameters[keyword] = absl::StrJoin(values, ",");
  }
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : parameters) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);

  PostgresConnection connection(PQconnectdbParams(keywords.data(), values.data(), 0));
  if (PQstatus(connection.get()) != CONNECTION_OK) {
    return absl::UnavailableError(TrimMessage(PQerrorMessage(connection.get())));
  }
  PQsetNoticeReceiver(connection.get(), [](void*, const PGresult*) {}, nullptr);
  return connection;
}

std::string_view GetSqlState(const PGresult& result) {
  const char* sql_state = PQresultErrorField(&result, PG_DIAG_SQLSTATE);
  return sql_state != nullptr ? sql_state : "";
}

bool IsPermanentError(std::string_view sql_state) {
  // Unsupported feature, data exception, constraint violation, unknown statement name, syntax or access rule, and
  // program limit.
  static constexpr std::array<std::string_view, 6> kClasses = {"0A", "22", "23", "26", "42", "54"};
  return std::ranges::find(kClasses, sql_state.substr(0, 2)) != kClasses.end();
}

absl::Status MakeQueryError(const PGconn& connection, const PGresult* result, std::string_view query) {
  const std::string_view sql_state = result != nullptr ? GetSqlState(*result) : "";
  return MakeError(IsPermanentError(sql_state) ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kUnavailable,
                   "{:.100} failed: {}", query,
                   sql_state.empty() ? TrimMessage(PQerrorMessage(&connection))
                                     : fmt::format("{} ({})", TrimMessage(PQresultErrorMessage(result)), sql_state));
}

absl::StatusOr<PostgresResult> ExecuteQuery(PGconn& connection, const std::string& query) {
  PostgresResult result(PQexec(&connection, query.c_str()));
  if (const ExecStatusType status = PQresultStatus(result.get());
      status == PGRES_FATAL_ERROR || status == PGRES_BAD_RESPONSE) {
    return MakeQueryError(connection, result.get(), query);
  }
  return result;
}

absl::Status CopyRowsIn(PGconn& connection, const std::string& table, std::string_view rows) {
  const std::string query = fmt::format("COPY {} FROM STDIN", table);
  HEXAD_RETURN_IF_ERROR(ExecuteQuery(connection, query).status());
  if (PQputCopyData(&connection, rows.data(), rows.size()) != 1 || PQputCopyEnd(&connection, nullptr) != 1) {
    return MakeQueryError(connection, nullptr, query);
  }
  return FinishCopy(connection, query);
}

absl::Status CopyRowsOut(PGconn& connection, const std::string& table_or_query,
                         const std::function<void(std::string_view)>& consume_row) {
  const std::string query = fmt::format("COPY {} TO STDOUT", table_or_query);
  HEXAD_RETURN_IF_ERROR(ExecuteQuery(connection, query).status());
  char* row = nullptr;
  int size = 0;
  while ((size = PQgetCopyData(&connection, &row, 0)) > 0) {
    consume_row({row, static_cast<size_t>(size - 1)});
    PQfreemem(row);
  }
  return size == -1 ? FinishCopy(connection, query) : MakeQueryError(connection, nullptr, query);
}

}  // namespace hexad::bench
