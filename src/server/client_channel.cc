#include "server/client_channel.h"

#include <algorithm>
#include <utility>

#include "engine/sql_state.h"
#include "rpc/session_stream.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "sql/parser/query_shape.h"

namespace hexad::server {
namespace {

// Leaves room for a Parse message's name and parameter types.
constexpr size_t kMaxQueryMessageBytes = sql::kMaxQueryBytes + (size_t{1} << 20);
// As in PostgreSQL, a greater length is a framing error.
constexpr size_t kMaxDiscardedMessageBytes = size_t{1} << 30;
// After a stall of the server, a timer can run before a proxy's link has delivered the input that arrived meanwhile.
// So the timeout is extended until one extension has passed without a stall.
constexpr Duration kIdleExtension = 20ms;
constexpr int kMaxIdleExtensionCount = 20;

// Zero unless `input` starts with the header of a message that has query text.
size_t PeekQueryMessageLength(std::string_view input) {
  if (input.size() < kTypedHeaderBytes) return 0;
  const FrontendMessage type{input.front()};
  const bool has_query = type == FrontendMessage::kQuery || type == FrontendMessage::kParse;
  return has_query ? sql::LoadBigEndian<uint32_t>(input.substr(1)) : 0;
}

bool IsCopyMessage(FrontendMessage type) {
  return type == FrontendMessage::kCopyData || type == FrontendMessage::kCopyDone || type == FrontendMessage::kCopyFail;
}

}  // namespace

Message ClientChannel::ReceiveAnyMessage() {
  ApplyBackpressure();
  const Message message = ReadMessage(/*is_between_statements=*/true);
  if (std::exchange(is_between_requests_, false) || IsCopyMessage(message.type)) BeginRequest(message.type);
  return message;
}

void ClientChannel::BeginRequest(FrontendMessage first_type) {
  const std::scoped_lock lock(cancel_mutex_);
  request_offset_ = reader_.GetStartOffset();
  if (marked_stream_ != nullptr) cancel_offset_ = std::max(cancel_offset_, marked_stream_->GetMarkedOffset());
  defers_cancellation_ = first_type == FrontendMessage::kSync;
  if (defers_cancellation_) session_->ClearCancellation();
  // The rest of a failed COPY gets no reply, so a request that followed the cancellation may be buffered behind it.
  if (request_offset_ >= cancel_offset_ || IsCopyMessage(first_type)) return session_->ClearCancellation();
  has_input_after_cancellation_ = FindInputOffsets(stream_)->GetArrivedOffset() > cancel_offset_;
  DeliverCancellation();
}

void ClientChannel::DeliverCancellation() {
  has_deferred_cancellation_ = defers_cancellation_;
  if (!defers_cancellation_) session_->Cancel();
}

void ClientChannel::StopDeferringCancellation() {
  if (!defers_cancellation_) return;
  const std::scoped_lock lock(cancel_mutex_);
  defers_cancellation_ = false;
  if (std::exchange(has_deferred_cancellation_, false)) session_->Cancel();
}

void ClientChannel::MarkEndOfRequest() {
  StopDeferringCancellation();
  is_between_requests_ = GetBufferedInput().empty();
  if (!has_input_after_cancellation_) return;
  const std::scoped_lock lock(cancel_mutex_);
  if (!has_input_after_cancellation_.exchange(false)) return;
  // Offsets within one read are unknown, so the next request may have followed the cancellation.
  cancel_offset_ = 0;
  marked_stream_ = nullptr;
  is_between_requests_ = true;
}

void ClientChannel::CancelRequests(uint64_t input_offset) {
  const std::scoped_lock lock(cancel_mutex_);
  CancelRequestsLocked(input_offset);
}

void ClientChannel::CancelArrivedRequests() {
  const std::scoped_lock lock(cancel_mutex_);
  marked_stream_ = dynamic_cast<const SessionStream*>(&stream_);
  if (marked_stream_ != nullptr) marked_stream_->MarkLinkInput();
  CancelRequestsLocked(/*input_offset=*/0);
}

void ClientChannel::CancelRequestsLocked(uint64_t input_offset) {
  const InputOffsets* const offsets = FindInputOffsets(stream_);
  if (offsets == nullptr) return DeliverCancellation();
  if (input_offset == 0) input_offset = offsets->GetArrivedOffset();
  cancel_offset_ = std::max(cancel_offset_, input_offset);
  has_input_after_cancellation_ = false;
  if (request_offset_ < input_offset) DeliverCancellation();
}

void ClientChannel::WaitForInput() {
  if (reader_.GetBufferedBytes().empty()) FillInput(/*is_between_statements=*/true);
}

void ClientChannel::DiscardOutputSince(const Checkpoint& checkpoint) {
  if (checkpoint.flush_count != flush_count_) return;
  output_.TruncateUnsealed(checkpoint.unsealed_bytes);
  completion_begin_ = completion_end_ = 0;
}

void ClientChannel::Rewind(const Checkpoint& checkpoint) {
  reader_.Rewind(checkpoint.payload);
  DiscardOutputSince(checkpoint);
  barrier_ = checkpoint.barrier;
  pending_statement_ = checkpoint.pending_statement;
  pending_catalog_lsn_ = checkpoint.pending_catalog_lsn;
}

Message ClientChannel::ReadMessage(bool is_between_statements) {
  while (true) {
    const size_t query_length = PeekQueryMessageLength(GetBufferedInput());
    if (query_length > kMaxQueryMessageBytes && query_length <= kMaxDiscardedMessageBytes) [[unlikely]] {
      ++received_message_count_;
      return DiscardMessage(query_length, is_between_statements);
    }
    const size_t max_bytes = query_length > 0 ? kMaxQueryMessageBytes : options_.max_message_bytes;
    if (const std::optional<Message> message = TakeMessage(max_bytes)) {
      ++received_message_count_;
      return *message;
    }
    FillInput(is_between_statements);
  }
}

Message ClientChannel::DiscardMessage(size_t length, bool is_between_statements) {
  const FrontendMessage type{GetBufferedInput().front()};
  for (size_t remaining_bytes = sizeof(type) + length;; FillInput(is_between_statements)) {
    remaining_bytes -= reader_.DiscardBytes(remaining_bytes);
    if (remaining_bytes == 0) return {.type = type, .discarded_bytes = length - sizeof(uint32_t)};
  }
}

std::optional<Message> ClientChannel::TakeMessage(size_t max_bytes) {
  try {
    return reader_.TakeMessage(Framing::kTyped, max_bytes);
  } catch (const engine::Error& error) {
    Close(error);
    throw;
  }
}

void ClientChannel::FillInput(bool is_between_statements) {
  is_idle_ = is_between_statements;
  try {
    ReadFromStream();
  } catch (const engine::Error& error) {
    Close(error);
    throw;
  }
  is_idle_ = false;
  output_.PrefetchBuffers();
  session_->PrefetchState();
  session_->HandleNewInput();
  ThrowIfClosed();
}

void ClientChannel::ReadFromStream() {
  const bool has_timeout = is_idle_ && session_->GetTransactionStatus() != sql::TransactionStatus::kIdle;
  const Duration timeout = has_timeout ? session_->GetIdleInTransactionTimeout() : Duration::zero();
  TimePoint deadline = timeout == Duration::zero() ? kNoDeadline : GetTime() + timeout;
  absl::Status status;
  int extension_count = 0;
  while (absl::IsDeadlineExceeded(status = reader_.Fill(deadline)) && deadline != kNoDeadline) {
    const bool is_timer_late = GetTime() - deadline > kIdleExtension;
    // A client that waits for held output is not idle.
    deadline = output_.GetLastReleaseTime().value_or(GetTime()) + timeout;
    if (deadline > GetTime()) continue;
    if ((extension_count > 0 && !is_timer_late) || extension_count == kMaxIdleExtensionCount) {
      throw engine::Error(sql_state::kIdleInTransactionSessionTimeout,
                          "terminating connection due to idle-in-transaction timeout");
    }
    ++extension_count;
    // The stall may also have delayed the last reply, which the client must have time to answer.
    deadline = GetTime() + (is_timer_late ? std::clamp<Duration>(timeout, kIdleExtension, 1s) : kIdleExtension);
  }
  if (!status.ok()) Close(std::nullopt);
}

void ClientChannel::AppendCommandComplete(const sql::PreparedStatement& statement, const sql::ExecutionResult& result) {
  std::string& output = result.is_bare_write || result.is_rollback ? GetStatementOutput(statement) : GetHeldOutput();
  ClearPendingStatement();
  if (result.is_rollback) session_->DiscardObservations(barrier_);
  completion_begin_ = output_.GetUnsealedBytes();
  if (result.is_suspended) {
    AppendMessage(BackendMessage::kPortalSuspended, output);
  } else if (result.command_tag.empty()) {
    AppendMessage(BackendMessage::kEmptyQueryResponse, output);
  } else {
    MessageWriter(BackendMessage::kCommandComplete, output).AddString(result.command_tag);
  }
  completion_end_ = output_.GetUnsealedBytes();
}

void ClientChannel::AppendCloseComplete() {
  completion_begin_ = output_.GetUnsealedBytes();
  AppendMessage(BackendMessage::kCloseComplete, GetHeldOutput());
  completion_end_ = output_.GetUnsealedBytes();
}

void ClientChannel::DiscardTrailingCompletion() { output_.TruncateUnsealed(CountBytesBeforeTrailingCompletion()); }

void ClientChannel::AppendError(const engine::Error& error) {
  copy_bytes_.reset();
  {
    const std::scoped_lock lock(cancel_mutex_);
    cancel_offset_ = 0;
    marked_stream_ = nullptr;
    has_deferred_cancellation_ = false;
  }
  if (const std::string_view code = error.sql_state;
      code == sql_state::kCannotConnectNow || code == sql_state::kDiskFull) {
    HoldFor({.lsn = pending_catalog_lsn_});
    session_->DiscardObservations(barrier_);
  } else {
    HoldForObservations();
  }
  ClearPendingStatement();
  AppendDiagnostic(BackendMessage::kErrorResponse, "ERROR", error, output_.GetBuffer());
}

void ClientChannel::HoldFor(const engine::OutputBarrier& barrier) {
  barrier_.lsn = std::max(barrier_.lsn, barrier.lsn);
  barrier_.needs_leadership |= barrier.needs_leadership;
}

void ClientChannel::ClearPendingStatement() {
  pending_statement_ = nullptr;
  pending_catalog_lsn_ = {};
}

void ClientChannel::SendReadyForQuery() {
  session_->ReportParameters();
  const sql::TransactionStatus status = session_->GetTransactionStatus();
  // Outside a block, this message acknowledges the commit of an implicit transaction.
  std::string& output = status == sql::TransactionStatus::kIdle ? GetHeldOutput() : output_.GetBuffer();
  MessageWriter(BackendMessage::kReadyForQuery, output).AddInteger(static_cast<char>(status));
  if (session_->IsBlockingOthers()) output_.MarkUrgent();
  Flush();
  if (status == sql::TransactionStatus::kIdle) output_.WaitForSpace(options_.max_buffered_output_bytes / 4);
}

void ClientChannel::Flush() {
  if (output_.GetUnsealedBytes() == 0) return;
  if (pending_statement_ != nullptr) HoldForObservations();
  ClearPendingStatement();
  // A commit since the reads proves leadership once it is durable, and saves a round.
  if (barrier_.needs_leadership) barrier_.needs_leadership = session_->TakeOutputBarrier().needs_leadership;
  output_.Seal(barrier_);
  ++flush_count_;
  completion_begin_ = completion_end_ = 0;
  barrier_.needs_leadership = false;
}

void ClientChannel::Close(std::optional<engine::Error> error) {
  Flush();
  output_.Close(std::move(error));
}

void ClientChannel::CloseIfDisconnected() {
  if (IsClosed() || !stream_.IsClosedByPeer()) return;
  RecordProbe("server.disconnected_during_statement");
  output_.Close(std::nullopt);
}

void ClientChannel::CloseIfTerminated() {
  if (is_termination_requested_) [[unlikely]] {
    output_.Close(engine::Error(sql_state::kAdminShutdown, "terminating connection due to administrator command"));
  }
}

// Closing interrupts the session, so its commit fails.
void ClientChannel::PrepareToCommit() {
  CloseIfTerminated();
  if (stream_.IsKnownClosedByPeer()) CloseIfDisconnected();
}

void ClientChannel::ApplyBackpressure() {
  if (IsFlushDue()) [[unlikely]] {
    Flush();
    if (output_.GetUnsentBytes() > options_.max_buffered_output_bytes) {
      output_.WaitForSpace(options_.max_buffered_output_bytes / 2);
    }
  }
  ThrowIfClosed();
}

void ClientChannel::ThrowIfClosed() {
  CloseIfTerminated();
  if (output_.IsClosed()) [[unlikely]] {
    throw engine::Error(sql_state::kConnectionFailure, "the connection is closed");
  }
}

std::string& ClientChannel::GetRowOutput() {
  const std::optional<Lsn> bare_row_lsn = session_->FindBareRowLsn(*row_statement_);
  if (!bare_row_lsn) return GetHeldOutput();
  HoldFor({.lsn = *bare_row_lsn});
  return GetStatementOutput(*row_statement_);
}

void ClientChannel::AppendRow(std::span<const sql::Value> row, std::string& output) {
  const std::span<const sql::ResultColumn> columns = row_statement_->GetResultColumns();
  HEXAD_CHECK(row.size() == columns.size(), "{} values for {} columns", row.size(), columns.size());
  const sql::ValueContext context = session_->GetValueContext(/*is_speculative=*/false);
  MessageWriter writer(BackendMessage::kDataRow, output);
  writer.AddInteger<uint16_t>(row.size());
  for (size_t i = 0; i < row.size(); ++i) {
    writer.AddValue(columns[i].type.id, SelectFormat(row_formats_, i), row[i], context);
  }
}

void ClientChannel::SendRow(std::span<const sql::Value> row) {
  if (can_row_encoding_suspend_) {
    // While this fiber is suspended, another one may send the output, so that must hold only whole messages.
    std::string message;
    AppendRow(row, message);
    GetRowOutput() += message;
  } else {
    AppendRow(row, GetRowOutput());
  }
  ApplyBackpressure();
}

void ClientChannel::SendNotice(std::string_view severity, const char* sql_state, std::string_view message) {
  AppendDiagnostic(BackendMessage::kNoticeResponse, severity, engine::Error(sql_state, "{}", message), GetHeldOutput());
  ApplyBackpressure();
}

void ClientChannel::SendParameterStatus(std::string_view name, std::string_view value) {
  MessageWriter(BackendMessage::kParameterStatus, GetHeldOutput()).AddString(name).AddString(value);
}

void ClientChannel::AppendCopyResponse(BackendMessage type, size_t column_count) {
  MessageWriter writer(type, GetHeldOutput());
  writer.AddInteger(static_cast<int8_t>(sql::Format::kText)).AddInteger<uint16_t>(column_count);
  for (size_t i = 0; i < column_count; ++i) writer.AddInteger(static_cast<int16_t>(sql::Format::kText));
}

void ClientChannel::BeginCopyIn(size_t column_count) {
  AppendCopyResponse(BackendMessage::kCopyInResponse, column_count);
  copy_bytes_ = 0;
  Flush();
}

std::optional<std::string_view> ClientChannel::ReceiveCopyData() {
  while (true) {
    ThrowIfClosed();
    const Message message = ReadMessage(/*is_between_statements=*/false);
    switch (message.type) {
      case FrontendMessage::kCopyData:
        copy_bytes_ = copy_bytes_.value_or(0) + message.payload.size();
        return message.payload;
      case FrontendMessage::kCopyDone:
        copy_bytes_.reset();
        return std::nullopt;
      case FrontendMessage::kCopyFail:
        throw engine::Error(sql_state::kQueryCanceled, "COPY from stdin failed: {}",
                            FieldReader(message.payload).ReadString());
      case FrontendMessage::kFlush:
      case FrontendMessage::kSync:
        // A client may send these before it knows that its statement is a COPY.
        break;
      default:
        Close(engine::Error(sql_state::kProtocolViolation, "unexpected message type {:#04x} during COPY from stdin",
                            static_cast<uint8_t>(message.type)));
    }
  }
}

void ClientChannel::BeginCopyOut(size_t column_count) {
  AppendCopyResponse(BackendMessage::kCopyOutResponse, column_count);
}

void ClientChannel::SendCopyData(std::string_view row) {
  MessageWriter(BackendMessage::kCopyData, GetHeldOutput()).AddBytes(row);
  ApplyBackpressure();
}

void ClientChannel::EndCopyOut() { AppendMessage(BackendMessage::kCopyDone, GetHeldOutput()); }

}  // namespace hexad::server
