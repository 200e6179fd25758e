#include "server/query_processor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/sql_state.h"
#include "runtime/fiber.h"
#include "server/parameters.h"
#include "sql/parser/query_shape.h"

namespace hexad::server {
namespace {

// A session whose client never pauses yields to its loop's other sessions after this many messages. Inside a
// transaction it runs for longer, so that it rarely yields while holding row locks.
constexpr size_t kMessagesPerYield = 256;
constexpr size_t kMessagesPerYieldInTransaction = 2048;

constexpr char kStatementTarget = 'S';
constexpr char kPortalTarget = 'P';

// The subject of a Describe or Close message.
struct Target {
  bool is_statement;
  std::string_view name;
};

Target ReadTarget(FieldReader& fields) {
  const auto kind = fields.ReadInteger<char>();
  const std::string_view name = fields.ReadString();
  fields.ExpectEnd();
  if (kind != kStatementTarget && kind != kPortalTarget) {
    throw engine::Error(sql_state::kProtocolViolation, "invalid message subtype {:#04x}: expected 'S' or 'P'",
                        static_cast<uint8_t>(kind));
  }
  return {kind == kStatementTarget, name};
}

// True for the messages that are answered with ReadyForQuery.
bool EndsQueryCycle(FrontendMessage type) {
  return type == FrontendMessage::kSync || type == FrontendMessage::kQuery || type == FrontendMessage::kFunctionCall;
}

// True for the messages after which a client may stay silent: it awaits a reply, or has ended a COPY that had failed.
bool MayEndRequest(FrontendMessage type) {
  return EndsQueryCycle(type) || type == FrontendMessage::kFlush || type == FrontendMessage::kCopyData ||
         type == FrontendMessage::kCopyDone || type == FrontendMessage::kCopyFail;
}

bool IsForUnnamedPortal(std::string_view bind_payload) { return bind_payload.starts_with('\0'); }

// True for the errors after which applications or drivers send the same request again.
bool InvitesRetry(const engine::Error& error) {
  const std::string_view code = error.sql_state;
  return code.starts_with("40") || (error.IsIndependentOfData() && code != sql_state::kQueryCanceled) ||
         code == sql_state::kLockNotAvailable || code == sql_state::kSnapshotTooOld ||
         code == sql_state::kInvalidSqlStatementName || !error.routine_name.empty();
}

// A client may see only this error of its query string or pipeline, and a retry would repeat the commit.
engine::Error DescribeErrorAfterCommit(engine::Error error) {
  if (InvitesRetry(error)) {
    error = engine::Error(sql_state::kInvalidTransactionState, "{} (SQLSTATE {}), after a commit", error.what(),
                          error.sql_state);
  }
  error.AppendDetail("An earlier transaction of this query string or pipeline has committed. Do not send it again.");
  return error;
}

}  // namespace

void QueryProcessor::ProcessMessages(absl::FunctionRef<bool()> should_pause) {
  bool is_between_transactions = false;
  while (!channel_.IsClosed()) {
    FrontendMessage type = FrontendMessage::kTerminate;
    try {
      if (is_between_transactions) {
        prefetcher_.ReceiveInputIfDue();
        channel_.WaitForInput();
        if (should_pause()) return;
      }
      if ((bind_checkpoint_ || has_deferred_statements_) && !IsNextMessageRewindable()) {
        if (has_deferred_statements_ && session_.TryKeepLocksDeferred()) has_deferred_statements_ = false;
        FinishDeferredStatements();
      }
      const Message message = channel_.ReceiveMessage();
      type = message.type;
      if (type == FrontendMessage::kSync) is_skipping_to_sync_ = false;
      if (is_skipping_to_sync_ && type != FrontendMessage::kTerminate) {
        type = FrontendMessage::kFlush;
      } else {
        DispatchMessage(message);
      }
    } catch (const engine::Error& error) {
      if (!UndoDeferredStatements() || error.IsIndependentOfData()) ReportError(error, type);
    } catch (const std::exception& exception) {
      // The session's state is unknown after an exception that no layer throws on purpose.
      UndoDeferredStatements();
      spdlog::error("session {} failed: {}", session_.GetId(), exception.what());
      channel_.Close(engine::Error(sql_state::kInternalError, "internal error: {}", exception.what()));
    }
    if (MayEndRequest(type)) channel_.MarkEndOfRequest();
    if (EndsQueryCycle(type) && !channel_.IsClosed()) FinishQueryCycle();
    is_between_transactions = IsBetweenTransactions(type);
    YieldIfDue(type);
  }
}

void QueryProcessor::DispatchMessage(const Message& message) {
  if (message.discarded_bytes > 0) [[unlikely]] {
    // The message may have been meant to replace it.
    unnamed_statement_.reset();
    throw engine::Error(sql_state::kProgramLimitExceeded,
                        "query in a message of {} bytes exceeds the limit of {} bytes", message.discarded_bytes,
                        sql::kMaxQueryBytes);
  }
  FieldReader fields(message.payload);
  switch (message.type) {
    case FrontendMessage::kBind:
      if (IsForUnnamedPortal(message.payload)) bind_checkpoint_ = channel_.GetCheckpoint(message.payload);
      return HandleBind(fields);
    case FrontendMessage::kDescribe:
      return HandleDescribe(fields);
    case FrontendMessage::kExecute:
      return HandleExecute(fields);
    case FrontendMessage::kSync:
      return HandleSync(fields);
    case FrontendMessage::kParse:
      return HandleParse(fields);
    case FrontendMessage::kQuery:
      return HandleQuery(fields);
    case FrontendMessage::kClose:
      return HandleClose(fields);
    case FrontendMessage::kFlush:
      return channel_.Flush();
    case FrontendMessage::kTerminate:
      return channel_.Close(std::nullopt);
    case FrontendMessage::kFunctionCall:
      throw engine::Error(sql_state::kFeatureNotSupported, "the fast-path function call protocol is not supported");
    case FrontendMessage::kCopyData:
    case FrontendMessage::kCopyDone:
    case FrontendMessage::kCopyFail:
      // The rest of a COPY that has failed.
      return;
    default:
      channel_.Close(engine::Error(sql_state::kProtocolViolation, "invalid frontend message type {:#04x}",
                                   static_cast<uint8_t>(message.type)));
  }
}

void QueryProcessor::ReportError(const engine::Error& error, FrontendMessage type) {
  channel_.CloseIfTerminated();
  if (channel_.IsClosed()) return;
  session_.AbortStatement();
  channel_.AppendError(session_.GetLastCommitLsn() == previous_commit_lsn_ ? error : DescribeErrorAfterCommit(error));
  is_skipping_to_sync_ = !EndsQueryCycle(type);
  prefetcher_.Reset();
  bind_checkpoint_.reset();
  if (is_skipping_to_sync_) channel_.Flush();
}

void QueryProcessor::FinishQueryCycle() {
  previous_commit_lsn_ = session_.GetLastCommitLsn();
  if (session_.GetTransactionStatus() == sql::TransactionStatus::kIdle) {
    named_portals_.clear();
    unnamed_portal_.statement.reset();
  }
  channel_.SendReadyForQuery();
}

bool QueryProcessor::IsBetweenTransactions(FrontendMessage last_type) const {
  return EndsQueryCycle(last_type) && session_.GetTransactionStatus() == sql::TransactionStatus::kIdle;
}

void QueryProcessor::YieldIfDue(FrontendMessage type) {
  if (++messages_since_yield_ < kMessagesPerYield) return;
  if (messages_since_yield_ >= kMessagesPerYieldInTransaction || IsBetweenTransactions(type)) {
    messages_since_yield_ = 0;
    Yield();
  }
}

void QueryProcessor::HandleQuery(FieldReader& fields) {
  const std::string_view text = fields.ReadString();
  fields.ExpectEnd();
  sql::ValidateText(text);
  unnamed_statement_.reset();
  unnamed_portal_.statement.reset();
  prefetcher_.Reset();

  auto parsed_statements = session_.Parse(text);
  if (parsed_statements.empty()) parsed_statements.push_back(nullptr);
  for (auto& parsed_statement : parsed_statements) {
    const StatementPointer statement = session_.Prepare("", std::move(parsed_statement), {});
    if (!statement->GetParameterTypes().empty()) {
      throw engine::Error(sql_state::kUndefinedParameter, "there is no parameter $1");
    }
    sql::Portal& portal = *BindPortal("", statement).portal;
    if (statement->ReturnsRows()) DescribeResult(*statement, {});
    channel_.SetRowLayout(*statement, {});
    sql::ExecutionResult result = session_.Execute(portal, 0);

    // The last tag follows the commit, so that a client never sees both the tag and the commit's error.
    const std::string command_tag(result.command_tag);
    result.command_tag = command_tag;
    if (&parsed_statement == &parsed_statements.back()) session_.CommitImplicitTransaction();
    channel_.AppendCommandComplete(*statement, result);
    channel_.ApplyBackpressure();
    YieldIfDue(FrontendMessage::kExecute);
  }
}

void QueryProcessor::HandleParse(FieldReader& fields) {
  const std::string_view name = fields.ReadString();
  const std::string_view text = fields.ReadString();
  std::vector<uint32_t> oids(fields.ReadInteger<uint16_t>());
  for (uint32_t& oid : oids) oid = fields.ReadInteger<uint32_t>();
  fields.ExpectEnd();
  if (name.empty()) unnamed_statement_.reset();
  sql::ValidateText(name);
  sql::ValidateText(text);
  std::vector<sql::TypeId> types(oids.size());
  std::ranges::transform(oids, types.begin(), ResolveParameterType);

  const auto parsed_statements = session_.Parse(text);
  if (parsed_statements.size() > 1) {
    throw engine::Error(sql_state::kSyntaxError, "cannot insert multiple commands into a prepared statement");
  }
  const StatementPointer statement =
      session_.Prepare(name, parsed_statements.empty() ? nullptr : parsed_statements.front(), types);
  if (name.empty()) unnamed_statement_ = statement;
  AppendMessage(BackendMessage::kParseComplete, channel_.GetStatementOutput(*statement));
}

void QueryProcessor::HandleBind(FieldReader& fields) {
  const std::string_view portal_name = fields.ReadString();
  const std::string_view statement_name = fields.ReadString();
  const StatementPointer statement = FindStatement(statement_name);
  BoundPortal& bound = BindPortal(portal_name, statement);
  const std::span<sql::Value> parameters = bound.portal->GetParameters();
  ReadParameters(fields, statement_name, statement->GetParameterTypes(),
                 session_.GetValueContext(/*is_speculative=*/false), parameters);
  const FormatList result_formats(fields);
  fields.ExpectEnd();
  bound.result_formats.clear();
  if (statement->ReturnsRows()) {
    result_formats.CheckCount(statement->GetResultColumns().size(), "result columns");
    for (size_t index = 0; index < result_formats.GetCount(); ++index) {
      bound.result_formats.push_back(result_formats.GetFormat(index));
    }
  }
  if (!IsExecuteNext(portal_name)) [[unlikely]] {
    FinishDeferredStatements();
    session_.OpenPortal(*bound.portal);
  }
  bound.statement = statement;
  AppendMessage(BackendMessage::kBindComplete, channel_.GetStatementOutput(*statement));
  prefetcher_.HandleBind(*statement, parameters);
}

bool QueryProcessor::IsExecuteNext(std::string_view portal_name) const {
  std::string_view input = channel_.GetBufferedInput();
  std::string_view message = PeekWholeMessage(input, options_.max_message_bytes);
  if (HasType(message, FrontendMessage::kDescribe)) {
    input.remove_prefix(message.size());
    message = PeekWholeMessage(input, options_.max_message_bytes);
  }
  if (!HasType(message, FrontendMessage::kExecute)) return false;
  const std::string_view payload = GetPayload(message);
  return payload.size() > portal_name.size() && payload[portal_name.size()] == '\0' && payload.starts_with(portal_name);
}

void QueryProcessor::HandleDescribe(FieldReader& fields) {
  const Target target = ReadTarget(fields);
  if (!target.is_statement) {
    if (const auto* cursor = target.name.empty() ? nullptr : session_.FindCursorStatement(target.name)) {
      session_.CheckDescribable(*cursor);
      return DescribeResult(*cursor, {});
    }
    const BoundPortal& bound = FindPortal(target.name);
    session_.CheckDescribable(*bound.statement);
    DescribeResult(*bound.statement, bound.result_formats);
    return;
  }
  const StatementPointer found_statement = FindStatement(target.name);
  const sql::PreparedStatement& statement = *found_statement;
  session_.CheckDescribable(statement);
  {
    const std::span<const sql::TypeId> types = statement.GetParameterTypes();
    MessageWriter writer(BackendMessage::kParameterDescription, channel_.GetStatementOutput(statement));
    writer.AddInteger<uint16_t>(types.size());
    for (const sql::TypeId type : types) writer.AddInteger(static_cast<uint32_t>(type));
  }
  DescribeResult(statement, {});
}

void QueryProcessor::DescribeResult(const sql::PreparedStatement& statement, std::span<const sql::Format> formats) {
  if (statement.ReturnsRows()) {
    AppendRowDescription(statement.GetResultColumns(), formats, channel_.GetRowDescriptionOutput(statement));
  } else {
    AppendMessage(BackendMessage::kNoData, channel_.GetStatementOutput(statement));
  }
}

void QueryProcessor::HandleExecute(FieldReader& fields) {
  const std::string_view name = fields.ReadString();
  const auto row_limit = fields.ReadInteger<int32_t>();
  fields.ExpectEnd();
  const BoundPortal& bound = FindPortal(name);
  const std::optional<ClientChannel::Checkpoint> checkpoint = std::exchange(bind_checkpoint_, std::nullopt);
  // A statement that is alone gains nothing.
  const bool is_in_pipeline = prefetcher_.HasAnnouncedBinds() || has_deferred_statements_;
  if (checkpoint && is_in_pipeline && name.empty() && session_.TryDefer(*bound.portal)) {
    if (!std::exchange(has_deferred_statements_, true)) deferral_checkpoint_ = *checkpoint;
    channel_.AppendCommandComplete(*bound.statement, session_.ExecuteDeferred(*bound.portal));
    return;
  }
  FinishDeferredStatements();
  channel_.SetRowLayout(*bound.statement, bound.result_formats);
  try {
    channel_.AppendCommandComplete(*bound.statement, session_.Execute(*bound.portal, std::max(row_limit, 0)));
  } catch (const engine::Error& error) {
    // Only an outdated result type has a routine name. PostgreSQL reports it at Bind, and postgres.js prepares a
    // statement again only if it was not bound.
    if (checkpoint && name.empty() && !error.routine_name.empty()) channel_.DiscardOutputSince(*checkpoint);
    throw;
  }
}

void QueryProcessor::HandleSync(FieldReader& fields) {
  fields.ExpectEnd();
  try {
    session_.CommitImplicitTransaction();
  } catch (const engine::Error&) {
    // As in a simple query, the error replaces the last tag. psycopg 3 cannot leave pipeline mode after an error that
    // answers Sync itself.
    channel_.DiscardTrailingCompletion();
    throw;
  }
}

bool QueryProcessor::IsNextMessageRewindable() const {
  const std::string_view message = channel_.PeekMessage();
  if (HasType(message, FrontendMessage::kBind)) return IsForUnnamedPortal(GetPayload(message));
  return HasType(message, FrontendMessage::kDescribe) || HasType(message, FrontendMessage::kExecute);
}

void QueryProcessor::FinishDeferredStatements() {
  bind_checkpoint_.reset();
  if (!has_deferred_statements_) return;
  session_.AcquireDeferredLocks();
  has_deferred_statements_ = false;
  // Outside a block, the statements' tags also wait for what has been observed just now.
  if (session_.GetTransactionStatus() == sql::TransactionStatus::kIdle) channel_.HoldForObservations();
}

bool QueryProcessor::UndoDeferredStatements() {
  if (!has_deferred_statements_) return false;
  session_.UndoDeferredStatements();
  channel_.Rewind(deferral_checkpoint_);
  has_deferred_statements_ = false;
  bind_checkpoint_.reset();
  prefetcher_.Reset();
  return true;
}

void QueryProcessor::HandleClose(FieldReader& fields) {
  const auto [is_statement, name] = ReadTarget(fields);
  if (is_statement && name.empty()) {
    unnamed_statement_.reset();
  } else if (is_statement) {
    session_.CloseStatement(name);
  } else if (name.empty()) {
    unnamed_portal_ = {};
  } else {
    named_portals_.erase(std::string(name));
  }
  channel_.AppendCloseComplete();
}

QueryProcessor::StatementPointer QueryProcessor::FindStatement(std::string_view name) {
  if (!name.empty()) return session_.FindStatement(name);
  if (unnamed_statement_ == nullptr) {
    throw engine::Error(sql_state::kInvalidSqlStatementName, "unnamed prepared statement does not exist");
  }
  return unnamed_statement_;
}

QueryProcessor::BoundPortal& QueryProcessor::FindPortal(std::string_view name) {
  BoundPortal* bound = &unnamed_portal_;
  if (!name.empty()) {
    const auto found = named_portals_.find(name);
    bound = found == named_portals_.end() ? nullptr : &found->second;
  }
  if (bound == nullptr || !bound->IsOpen()) {
    throw engine::Error(sql_state::kInvalidCursorName, "portal \"{}\" does not exist", name);
  }
  return *bound;
}

QueryProcessor::BoundPortal& QueryProcessor::BindPortal(std::string_view name, const StatementPointer& statement) {
  BoundPortal* bound = &unnamed_portal_;
  if (!name.empty()) {
    if (named_portals_.size() >= options_.max_portal_count) {
      std::erase_if(named_portals_, [](const auto& entry) { return !entry.second.IsOpen(); });
    }
    if (named_portals_.size() >= options_.max_portal_count) {
      throw engine::Error(sql_state::kProgramLimitExceeded, "a session may have at most {} open portals",
                          options_.max_portal_count);
    }
    auto entry = named_portals_.find(name);
    if (entry == named_portals_.end()) {
      entry = named_portals_.emplace(name, BoundPortal{.portal = session_.CreatePortal(name)}).first;
    }
    bound = &entry->second;
    if (bound->IsOpen()) throw engine::Error(sql_state::kDuplicateCursor, "cursor \"{}\" already exists", name);
  }
  bound->statement.reset();
  if (bound->portal == nullptr) bound->portal = session_.CreatePortal();
  session_.Bind(*bound->portal, statement);
  return *bound;
}

}  // namespace hexad::server
