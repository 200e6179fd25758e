#include "tools/bench/pipeline.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

#include "runtime/check.h"

namespace hexad::bench {
namespace {

constexpr int kBinaryFormat = 1;
constexpr std::array<int, BoundStatement::kMaxParameterCount> kParameterFormats = {1, 1, 1, 1, 1, 1, 1};

// A read-only server, a server that is stopping, or a failed connection.
bool RequiresAnotherServer(std::string_view sql_state) {
  return sql_state == "25006" || sql_state.starts_with("57P") || sql_state.starts_with("08");
}

bool IsFatal(const PGresult& result) {
  const char* severity = PQresultErrorField(&result, PG_DIAG_SEVERITY_NONLOCALIZED);
  return severity != nullptr && std::string_view(severity) != "ERROR";
}

// Returns null without TLS, and after libpq has closed the socket.
SSL* FindTlsSession(PGconn& connection) { return static_cast<SSL*>(PQsslStruct(&connection, "OpenSSL")); }

}  // namespace

Outcome ClassifyFailure(std::string_view sql_state, bool is_fatal, bool is_commit_sent, bool is_commit_error) {
  if (!is_commit_sent) {
    return Outcome::kRefused;
  }
  // A dying server may drop results, so its last error does not say how far the transaction got.
  if (sql_state.empty() || is_fatal) {
    return Outcome::kUnknown;
  }
  // Connection exceptions, statement_completion_unknown, system errors and internal errors.
  const bool is_indefinite =
      sql_state.starts_with("08") || sql_state == "40003" || sql_state.starts_with("58") || sql_state.starts_with("XX");
  return is_commit_error && is_indefinite ? Outcome::kUnknown : Outcome::kRefused;
}

Pipeline::Pipeline(PostgresConnection connection, Workload& workload, Observer& observer, uint32_t statements_per_sync)
    : connection_(std::move(connection)),
      workload_(workload),
      observer_(observer),
      statements_per_sync_(statements_per_sync) {
  if (SSL* const session = FindTlsSession(*connection_)) {
    // One recv takes a record's header and body, into a buffer that the previous connection has left in the cache.
    SSL_set_read_ahead(session, 1);
    SSL_set_mode(session, SSL_MODE_RELEASE_BUFFERS);
  }
  is_broken_ = PQsetnonblocking(connection_.get(), 1) != 0 || PQenterPipelineMode(connection_.get()) != 1;
  for (const StatementDefinition& definition : workload.GetDefinitions()) {
    is_broken_ |= PQsendPrepare(connection_.get(), definition.name, definition.query, definition.parameter_types.size(),
                                definition.parameter_types.data()) != 1;
  }
  SendSync();
}

Pipeline::~Pipeline() {
  for (const RunningOperation& running : operations_) {
    const uint32_t statement_count = running.operation.statement_count;
    const Outcome outcome = running.received_count == statement_count
                                ? Outcome::kAcknowledged
                                : ClassifyFailure("", true, running.sent_count == statement_count, false);
    ReportOutcome(running, running.failure.value_or(outcome));
  }
}

bool Pipeline::CanAcceptOperation() const {
  return !is_awaiting_control_ && !must_roll_back_ && !is_broken_ &&
         (operations_.empty() || operations_.back().sent_count == operations_.back().operation.statement_count);
}

void Pipeline::StartOperation(Operation operation) {
  operations_.push_back({.operation = std::move(operation)});
  SendStatements(operations_.back());
}

void Pipeline::SendStatements(RunningOperation& running) {
  const uint32_t end = std::min(running.sent_count + statements_per_sync_, running.operation.statement_count);
  for (; running.sent_count < end; ++running.sent_count) {
    BoundStatement statement;
    workload_.BindParameters(running.operation, running.sent_count, statement);
    const char* name = workload_.GetDefinition(running.operation, running.sent_count).name;
    if (PQsendQueryPrepared(connection_.get(), name, statement.parameter_count, statement.values.data(),
                            statement.sizes.data(), kParameterFormats.data(), kBinaryFormat) != 1) {
      // The statement may be partly buffered, so it counts as sent. No later one, such as COMMIT, may follow it.
      ++running.sent_count;
      is_broken_ = true;
      return;
    }
  }
  SendSync();
}

void Pipeline::SendSync() {
  is_broken_ |= PQpipelineSync(connection_.get()) != 1;
  FlushOutput();
}

void Pipeline::FlushOutput() {
  const int result = PQflush(connection_.get());
  has_unsent_bytes_ = result == 1;
  is_broken_ |= result < 0;
}

bool Pipeline::ReceiveInput() {
  while (PQconsumeInput(connection_.get()) == 1) {
    // Epoll does not report the records that OpenSSL has read ahead. It does report the rest of an incomplete one.
    const SSL* const session = FindTlsSession(*connection_);
    if (session == nullptr || SSL_has_pending(session) == 0 || SSL_want_read(session)) return true;
  }
  return false;
}

void Pipeline::HandleSocketEvent() {
  if (has_unsent_bytes_) {
    FlushOutput();
  }
  const bool is_connected = ReceiveInput();
  // A null result separates statements. Two in a row mean that libpq expects nothing more.
  for (int null_count = 0; null_count < 2 && !is_broken_ && IsAwaitingResults() && PQisBusy(connection_.get()) == 0;) {
    const PostgresResult result(PQgetResult(connection_.get()));
    null_count = result == nullptr ? null_count + 1 : 0;
    if (result != nullptr) {
      HandleResult(*result);
    }
  }
  is_broken_ |= !is_connected;
}

void Pipeline::HandleResult(PGresult& result) {
  const ExecStatusType status = PQresultStatus(&result);
  if (status == PGRES_PIPELINE_SYNC) {
    HandleSync();
    return;
  }
  if (status == PGRES_FATAL_ERROR) {
    const std::string_view sql_state = GetSqlState(result);
    if (IsPermanentError(sql_state)) {
      observer_.HandlePermanentError(MakeQueryError(*connection_, &result, "a statement"));
    }
    must_roll_back_ = true;
    must_reconnect_ |= sql_state == "57P03" ? observer_.HandleRefusedWrite() : RequiresAnotherServer(sql_state);
    must_reconnect_ |= is_awaiting_control_;
    is_broken_ |= sql_state.empty() || IsFatal(result);
  }
  if (!is_awaiting_control_) {
    HandleStatementResult(operations_.front(), result);
  }
}

void Pipeline::HandleStatementResult(RunningOperation& running, PGresult& result) {
  const uint32_t statement_count = running.operation.statement_count;
  // A result beyond the last statement is an error at Sync, which cannot undo an acknowledged COMMIT.
  if (running.failure.has_value() || running.received_count == statement_count) {
    return;
  }
  const uint32_t index = running.received_count++;
  const bool is_commit_sent = running.sent_count == statement_count;
  const bool is_last = index + 1 == statement_count;
  if (const ExecStatusType status = PQresultStatus(&result); status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) {
    running.sql_state = GetSqlState(result);
    running.failure = ClassifyFailure(running.sql_state, IsFatal(result), is_commit_sent, is_last);
    must_roll_back_ = true;
    return;
  }
  const StatementDefinition& definition = workload_.GetDefinition(running.operation, index);
  const std::string_view tag = PQcmdStatus(&result);
  if (is_last && tag == "ROLLBACK") {
    running.failure = Outcome::kRefused;
  } else if (tag != definition.expected_tag) {
    observer_.HandleWrongAnswer(
        fmt::format(R"("{}" returned "{}", expected "{}")", definition.query, tag, definition.expected_tag));
  } else if (!workload_.IsResultExpected(running.operation, index, result)) {
    observer_.HandleWrongAnswer(fmt::format(R"("{}" returned wrong rows)", definition.query));
  }
}

void Pipeline::HandleSync() {
  if (std::exchange(is_awaiting_control_, false)) {
    return;
  }
  RunningOperation& running = operations_.front();
  if (!running.failure.has_value() && running.sent_count < running.operation.statement_count) {
    SendStatements(running);
    return;
  }
  const bool is_complete = running.received_count == running.operation.statement_count;
  ReportOutcome(running, running.failure.value_or(is_complete ? Outcome::kAcknowledged : Outcome::kUnknown));
  operations_.pop_front();

  // Until the ROLLBACK, the server refuses the operations that were queued behind the failed one.
  if (must_roll_back_ && !must_reconnect_ && operations_.empty()) {
    must_roll_back_ = false;
    is_awaiting_control_ = true;
    is_broken_ |= PQsendQueryParams(connection_.get(), "ROLLBACK", 0, nullptr, nullptr, nullptr, nullptr, 0) != 1;
    SendSync();
  }
}

void Pipeline::ReportOutcome(const RunningOperation& running, Outcome outcome) {
  workload_.RecordOutcome(running.operation, outcome);
  observer_.HandleOutcome(running.operation, outcome, running.sql_state);
}

}  // namespace hexad::bench
