#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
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
// By default a message is held for all that the session had observed when it was produced. The exceptions are narrow:
// see AppendCommandComplete, AppendError and sql::Session::FindBareRowLsn.
// Once the output queue is closed, every method that may suspend throws 08006, to unwind the session.
// It belongs to its connection's current loop.
class ClientChannel final : public sql::Client {
 public:
  // The state before a message was handled.
  struct Checkpoint {
    std::string_view payload;
    size_t unsealed_bytes = 0;
    engine::OutputBarrier barrier;
    const sql::PreparedStatement* pending_statement = nullptr;
    Lsn pending_catalog_lsn;
    uint64_t flush_count = 0;
  };

  ClientChannel(const Stream& stream, MessageReader& reader, OutputQueue& output, const FrontendOptions& options)
      : stream_(stream), reader_(reader), output_(output), options_(options) {}

  // Precedes all other calls.
  void SetSession(sql::Session& session) { session_ = &session; }

  // Suspends until a whole message has arrived. A framing error or the idle-in-transaction timeout closes the channel.
  Message ReceiveMessage() {
    const std::string_view message = PeekMessage();
    if (is_between_requests_ || !IsInsideRequest(message) || is_termination_requested_) return ReceiveAnyMessage();
    reader_.DiscardBytes(message.size());
    ++received_message_count_;
    return {FrontendMessage{message.front()}, GetPayload(message)};
  }
  // The same, but returns once any input is buffered, and consumes none.
  void WaitForInput();
  // Buffers more input if that needs no wait. Earlier messages' payloads become invalid. Never throws.
  void ReceiveAvailableInput() { reader_.FillWithoutWaiting(); }
  // What has arrived after that message.
  [[nodiscard]] std::string_view GetBufferedInput() const { return reader_.GetBufferedBytes(); }
  // Call after a message at which the client may stop and wait, and before its reply is sent. Unless more input has
  // already arrived, the next message begins a new request. See CancelRequests.
  void MarkEndOfRequest();
  // Cancels the requests that start before `input_offset` (see InputOffsets), read or not, until one of them fails.
  // Zero stands for the input that has arrived. Thread-safe, while the session exists.
  void CancelRequests(uint64_t input_offset);
  // As CancelRequests(0), but also covers the requests in frames that a proxy's link has yet to read.
  void CancelArrivedRequests();
  // A Sync that begins a request follows completions that were all sent, so no error can replace one. A cancellation is
  // then deferred until the end of the request, or until this call, which lets it end a commit that waits.
  void StopDeferringCancellation();
  // True while ReceiveMessage waits for the client between statements.
  [[nodiscard]] bool IsIdle() const { return is_idle_; }
  [[nodiscard]] uint64_t GetReceivedMessageCount() const { return received_message_count_; }
  // During COPY FROM, the bytes of its data that were received since the last call. Otherwise std::nullopt.
  std::optional<size_t> TakeCopyProgress() { return copy_bytes_ ? std::exchange(copy_bytes_, 0) : std::nullopt; }

  // The next message as PeekWholeMessage gives it, if ReceiveMessage would return it without flushing, suspending or
  // throwing.
  [[nodiscard]] std::string_view PeekMessage() const {
    return IsFlushDue() || IsClosed() ? std::string_view()
                                      : PeekWholeMessage(GetBufferedInput(), options_.max_message_bytes);
  }
  // `payload` is that of the message that was received last.
  [[nodiscard]] Checkpoint GetCheckpoint(std::string_view payload) const {
    return {payload, output_.GetUnsealedBytes(), barrier_, pending_statement_, pending_catalog_lsn_, flush_count_};
  }
  // Discards the output since `checkpoint`, and receives its message again. There has been no flush or read since.
  void Rewind(const Checkpoint& checkpoint);
  // Does nothing if there has been a flush since `checkpoint`.
  void DiscardOutputSince(const Checkpoint& checkpoint);

  // Makes the unflushed output wait for all that the session has observed.
  void HoldForObservations() { HoldFor(session_->GetObservations()); }
  // Returns the buffer for messages that must wait for the barrier.
  std::string& GetHeldOutput() {
    HoldForObservations();
    return output_.GetBuffer();
  }
  // Returns the buffer for messages that reveal only that `statement` is valid, and its parameter types. They are
  // held too, unless the next completion is that of a bare write by `statement`, which reveals no less.
  std::string& GetStatementOutput(const sql::PreparedStatement& statement) {
    if (pending_statement_ != nullptr && pending_statement_ != &statement) HoldForObservations();
    pending_statement_ = &statement;
    pending_catalog_lsn_ = std::max(pending_catalog_lsn_, statement.GetCatalogLsn());
    return output_.GetBuffer();
  }
  // Returns the buffer for the description of the result columns of `statement`, which always waits for its catalog.
  std::string& GetRowDescriptionOutput(const sql::PreparedStatement& statement) {
    HoldFor({.lsn = statement.GetCatalogLsn()});
    return GetStatementOutput(statement);
  }
  // A bare write's tag needs no barrier: its transaction's commit follows whatever it observed in the log.
  // Nor does a rollback's, after which the observations that no output carries are discarded.
  void AppendCommandComplete(const sql::PreparedStatement& statement, const sql::ExecutionResult& result);
  void AppendCloseComplete();
  // Discards the message of either of those two methods, if the unflushed output ends with it.
  void DiscardTrailingCompletion();
  // Follows Session::AbortStatement. A refusal (57P03, 53100) is treated like a rollback: it describes the volume, not
  // data.
  void AppendError(const engine::Error& error);
  // Flushes. Between transactions, it also waits for the client to read, because no lock is held then.
  void SendReadyForQuery();

  // Queues all output so far for sending.
  void Flush();
  // Flushes, then sends `error` as FATAL, or nothing, and closes the connection.
  void Close(std::optional<engine::Error> error);
  [[nodiscard]] bool IsClosed() const { return output_.IsClosed(); }
  // Closes the output, without flushing, if the client has disconnected. A system call. Never suspends.
  void CloseIfDisconnected();
  // Thread-safe. Precedes the session's interruption, which alone would end only one statement. From then on, the
  // session handles no further message and begins no commit.
  void RequestTermination() { is_termination_requested_ = true; }
  // Closes the output with FATAL 57P01, without flushing, after RequestTermination. Never suspends.
  void CloseIfTerminated();

  // Flushes and waits, as needed to bound the output of a long statement or pipeline.
  void ApplyBackpressure();

  // Applies to later calls of SendRow. Both must stay valid until then.
  void SetRowLayout(const sql::PreparedStatement& statement, std::span<const sql::Format> formats) {
    row_statement_ = &statement;
    row_formats_ = formats;
    can_row_encoding_suspend_ = std::ranges::any_of(statement.GetResultColumns(), [](const sql::ResultColumn& column) {
      return sql::NeedsResolver(column.type.id);
    });
  }

  void SendRow(std::span<const sql::Value> row) override;
  void SendNotice(std::string_view severity, const char* sql_state, std::string_view message) override;
  void SendParameterStatus(std::string_view name, std::string_view value) override;
  void BeginCopyIn(size_t column_count) override;
  std::optional<std::string_view> ReceiveCopyData() override;
  void BeginCopyOut(size_t column_count) override;
  void SendCopyData(std::string_view row) override;
  void EndCopyOut() override;
  void PrepareToCommit() override;

 private:
  // The messages that a pipeline mostly consists of, for which ReceiveAnyMessage has no special rule.
  static bool IsInsideRequest(std::string_view message) {
    using enum FrontendMessage;
    return HasType(message, kBind) || HasType(message, kDescribe) || HasType(message, kExecute);
  }
  Message ReceiveAnyMessage();
  void BeginRequest(FrontendMessage first_type);
  // These two require `cancel_mutex_`.
  void CancelRequestsLocked(uint64_t input_offset);
  void DeliverCancellation();
  // The unflushed bytes that DiscardTrailingCompletion would leave.
  [[nodiscard]] size_t CountBytesBeforeTrailingCompletion() const {
    const size_t unsealed_bytes = output_.GetUnsealedBytes();
    return unsealed_bytes == completion_end_ ? completion_begin_ : unsealed_bytes;
  }
  void HoldFor(const engine::OutputBarrier& barrier);
  // Returns the buffer for a row of `row_statement_`.
  std::string& GetRowOutput();
  void AppendRow(std::span<const sql::Value> row, std::string& output);
  void ClearPendingStatement();
  [[nodiscard]] bool IsFlushDue() const {
    const size_t unsent_bytes = output_.GetUnsentBytes();
    const size_t max_bytes = options_.max_buffered_output_bytes;
    // A completion does not cause a flush by itself, so that a failed commit can still discard it.
    return unsent_bytes >= max_bytes / 16 &&
           (CountBytesBeforeTrailingCompletion() >= max_bytes / 16 || unsent_bytes > max_bytes);
  }
  Message ReadMessage(bool is_between_statements);
  std::optional<Message> TakeMessage(size_t max_bytes);
  // Consumes the next message, whose header is buffered, without buffering its payload.
  Message DiscardMessage(size_t length, bool is_between_statements);
  void FillInput(bool is_between_statements);
  void ReadFromStream();
  void AppendCopyResponse(BackendMessage type, size_t column_count);
  void ThrowIfClosed();

  const Stream& stream_;
  MessageReader& reader_;
  OutputQueue& output_;
  const FrontendOptions& options_;
  sql::Session* session_ = nullptr;
  std::atomic<bool> is_termination_requested_ = false;
  bool is_idle_ = false;
  bool is_between_requests_ = true;
  uint64_t received_message_count_ = 0;
  uint64_t flush_count_ = 0;
  std::optional<size_t> copy_bytes_;

  // Guards the two offsets and `marked_stream_`, and orders the changes that they cause to the session's interrupt
  // flag.
  std::mutex cancel_mutex_;
  // The start of the current or last request.
  uint64_t request_offset_ = 0;
  // Requests that start before it are cancelled.
  uint64_t cancel_offset_ = 0;
  // While it is set, its marked offset raises `cancel_offset_`.
  const SessionStream* marked_stream_ = nullptr;
  // The current request was cancelled before it was read, and input that followed the cancellation may be buffered.
  std::atomic<bool> has_input_after_cancellation_ = false;
  // See StopDeferringCancellation. Both are written under `cancel_mutex_`, the first only by the owning loop.
  bool defers_cancellation_ = false;
  bool has_deferred_cancellation_ = false;

  // The range of the last completion message in the unflushed output.
  size_t completion_begin_ = 0;
  size_t completion_end_ = 0;

  // The LSN covers all held output so far, and `needs_leadership` that since the last Flush.
  engine::OutputBarrier barrier_;
  // For statement output that is not yet held or exempt. `pending_statement_` is only compared, never dereferenced.
  const sql::PreparedStatement* pending_statement_ = nullptr;
  Lsn pending_catalog_lsn_;

  const sql::PreparedStatement* row_statement_ = nullptr;
  std::span<const sql::Format> row_formats_;
  // The text of an enum label or an object name comes from the catalog.
  bool can_row_encoding_suspend_ = false;
};

}  // namespace hexad::server
