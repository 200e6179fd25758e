#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "tools/bench/postgres_connection.h"
#include "tools/bench/workloads.h"

namespace hexad::bench {

// How an error affects the transaction that received it. `sql_state` is empty for a lost connection.
Outcome ClassifyFailure(std::string_view sql_state, bool is_fatal, bool is_commit_sent, bool is_commit_error);

// Runs operations on one non-blocking connection in libpq's pipeline mode, and decides the outcome of each.
class Pipeline {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // `sql_state` is the operation's first error, or empty.
    virtual void HandleOutcome(const Operation& operation, Outcome outcome, std::string_view sql_state) = 0;
    // For ERROR 57P03, after which the connection is still usable. Returns whether to try another server anyway.
    virtual bool HandleRefusedWrite() = 0;
    virtual void HandleWrongAnswer(std::string_view description) = 0;
    virtual void HandlePermanentError(const absl::Status& error) = 0;
  };

  // Sends a Sync after every `statements_per_sync` statements of an operation, and awaits it before sending more.
  Pipeline(PostgresConnection connection, Workload& workload, Observer& observer, uint32_t statements_per_sync);
  // Reports the outcome of each unfinished operation.
  ~Pipeline();

  // Negative once libpq has closed the socket.
  [[nodiscard]] int GetSocket() const { return PQsocket(connection_.get()); }
  [[nodiscard]] size_t GetOperationCount() const { return operations_.size(); }
  [[nodiscard]] bool IsAwaitingResults() const { return is_awaiting_control_ || !operations_.empty(); }
  [[nodiscard]] bool HasUnsentBytes() const { return has_unsent_bytes_; }
  // The connection is lost, or its server no longer serves this workload.
  [[nodiscard]] bool IsUnusable() const { return is_broken_ || (must_reconnect_ && operations_.empty()); }
  [[nodiscard]] bool CanAcceptOperation() const;

  void StartOperation(Operation operation);
  // Call when the socket is readable, or writable while HasUnsentBytes.
  void HandleSocketEvent();

 private:
  struct RunningOperation {
    Operation operation;
    uint32_t sent_count = 0;
    uint32_t received_count = 0;
    std::optional<Outcome> failure;
    std::string sql_state;
  };

  void SendStatements(RunningOperation& running);
  void SendSync();
  void FlushOutput();
  // Returns false if the connection has failed.
  bool ReceiveInput();
  void HandleResult(PGresult& result);
  void HandleStatementResult(RunningOperation& running, PGresult& result);
  void HandleSync();
  void ReportOutcome(const RunningOperation& running, Outcome outcome);

  const PostgresConnection connection_;
  Workload& workload_;
  Observer& observer_;
  const uint32_t statements_per_sync_;

  std::deque<RunningOperation> operations_;
  // The statement preparations or a ROLLBACK are in flight, and no operation is.
  bool is_awaiting_control_ = true;
  bool must_roll_back_ = false;
  bool must_reconnect_ = false;
  bool is_broken_ = false;
  bool has_unsent_bytes_ = false;
};

}  // namespace hexad::bench
