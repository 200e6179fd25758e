#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "server/frontend_options.h"
#include "server/message_reader.h"
#include "server/message_writer.h"
#include "server/output_queue.h"
#include "sql/session.h"

namespace hexad::server {

// A session's input and output: what the SQL layer sees as its client, and the decision which output is held (I11).
//
// Output is held for the session's barrier by default. The exceptions are narrow: see AppendCommandComplete.
// Once the output queue is closed, every method that may suspend throws 08006, to unwind the session.
class ClientChannel final : public sql::Client {
 public:
  ClientChannel(MessageReader& reader, OutputQueue& output, const FrontendOptions& options)
      : reader_(reader), output_(output), options_(options) {}

  // Precedes all other calls.
  void SetSession(sql::Session& session) { session_ = &session; }

  // Suspends until a whole message has arrived. A framing error or the idle-in-transaction timeout closes the channel.
  Message ReceiveMessage();
  // What has arrived after that message.
  [[nodiscard]] std::string_view GetBufferedInput() const { return reader_.GetBufferedBytes(); }
  // True while ReceiveMessage waits for the client between statements.
  [[nodiscard]] bool IsIdle() const { return is_idle_; }
  [[nodiscard]] uint64_t GetReceivedMessageCount() const { return received_message_count_; }

  // Returns the buffer for messages that must wait for the barrier.
  std::string& GetHeldOutput() {
    needs_barrier_ = true;
    return output_.GetBuffer();
  }
  // Returns the buffer for messages that reveal only that `statement` is valid, and its parameter types. They are
  // held too, unless the next completion is that of a bare write by `statement`, which reveals no less.
  std::string& GetStatementOutput(const sql::PreparedStatement& statement) {
    if (pending_statement_ != nullptr && pending_statement_ != &statement) needs_barrier_ = true;
    pending_statement_ = &statement;
    return output_.GetBuffer();
  }
  // A bare write's tag needs no barrier: its transaction's commit follows whatever it observed in the log.
  void AppendCommandComplete(const sql::PreparedStatement& statement, const sql::ExecutionResult& result);
  // Flushes. Between transactions, it also waits for the client to read, because no lock is held then.
  void SendReadyForQuery();

  // Queues all output so far for sending.
  void Flush();
  // Flushes, then sends `error` as FATAL, or nothing, and closes the connection.
  void Close(std::optional<engine::Error> error);
  [[nodiscard]] bool IsClosed() const { return output_.IsClosed(); }

  // Flushes and waits, as needed to bound the output of a long statement or pipeline.
  void ApplyBackpressure();

  // Applies to later calls of SendRow. Both must stay valid until then.
  void SetRowLayout(const sql::PreparedStatement& statement, std::span<const sql::Format> formats) {
    row_statement_ = &statement;
    row_formats_ = formats;
  }

  void SendRow(std::span<const sql::Value> row) override;
  void SendNotice(std::string_view severity, const char* sql_state, std::string_view message) override;
  void SendParameterStatus(std::string_view name, std::string_view value) override;
  void BeginCopyIn(size_t column_count) override;
  std::optional<std::string_view> ReceiveCopyData() override;
  void BeginCopyOut(size_t column_count) override;
  void SendCopyData(std::string_view row) override;
  void EndCopyOut() override;

 private:
  Message ReadMessage(bool is_between_statements);
  void FillInput();
  void AppendCopyResponse(BackendMessage type, size_t column_count);
  void ThrowIfClosed() const;

  MessageReader& reader_;
  OutputQueue& output_;
  const FrontendOptions& options_;
  sql::Session* session_ = nullptr;
  bool is_idle_ = false;
  uint64_t received_message_count_ = 0;

  // These two describe the output since the last Flush. `pending_statement_` is only compared, never dereferenced.
  bool needs_barrier_ = false;
  const sql::PreparedStatement* pending_statement_ = nullptr;

  const sql::PreparedStatement* row_statement_ = nullptr;
  std::span<const sql::Format> row_formats_;
};

}  // namespace hexad::server
