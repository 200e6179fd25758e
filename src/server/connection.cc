#include "server/connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/sql_state.h"
#include "runtime/fiber.h"
#include "runtime/heap_arena.h"
#include "runtime/working_set.h"

namespace hexad::server {
namespace {

// In disconnection checks. Each costs a system call for every idle session.
constexpr uint64_t kReachabilityCheckInterval = 4;
// Far below any receive window. With this much input unread, the end of the stream may be unable to arrive.
constexpr size_t kMinBlockingInputBytes = size_t{4} << 10;
// A client is probed once this many consecutive checks have found such input.
constexpr uint64_t kBlockedChecksBeforeProbe = 3;
// A COPY that reads this much between two checks soon reaches the end of the stream, and is spared the probe's notice.
constexpr size_t kMinUnblockedCopyBytes = size_t{1} << 20;
// If a loop has been idle more recently than this, its unfinished commits are considered to be waiting.
constexpr Duration kMinComputingBusyPeriod = 10ms;
// The disconnection checks for which a commit on a continuously busy loop defers a cancellation.
constexpr size_t kMaxDeferringCheckCount = 10;

}  // namespace

void ConnectionRegistry::Add(CancelKey key, const Login& login, const std::shared_ptr<Connection>& connection) {
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= limits_.session_count) {
    throw engine::Error(sql_state::kTooManyConnections, "too many clients already: {}", limits_.cause);
  }
  entries_.emplace(key.session_id, Entry{key.secret, login.user, login.user_id, connection});
  AdaptHeapToConnectionCount(entries_.size());
}

void ConnectionRegistry::Remove(engine::SessionId session_id) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(session_id);
}

bool ConnectionRegistry::CancelStatement(CancelKey key, uint64_t input_offset) {
  // A session is removed before it is destroyed, so the lock keeps it alive.
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key.session_id);
  if (found == entries_.end() || found->second.secret != key.secret) return false;
  found->second.connection->channel_.CancelRequests(input_offset);
  return true;
}

void ConnectionRegistry::CancelSession(engine::SessionId session_id) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(session_id);
  if (found != entries_.end()) found->second.connection->channel_.CancelArrivedRequests();
}

void ConnectionRegistry::TerminateSessionsOfRemovedUsers(UserCache& users) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [session_id, entry] : entries_) {
    if (users.HasUser(entry.user, entry.user_id)) continue;
    entry.connection->RequestTermination();
    entry.connection->session_->Cancel();
  }
}

size_t ConnectionRegistry::GetCount() {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

Connection::Connection(ConnectionContext& context, std::unique_ptr<Stream> stream)
    : context_(context),
      stream_(std::move(stream)),
      reader_(*stream_, context.input_quota),
      output_(*stream_, context.engine, context.options.commit_timeout, [this] { AbandonSession(); }),
      channel_(*stream_, reader_, output_, context.options) {}

bool Connection::Authenticate(const std::optional<ProxiedOrigin>& origin) {
  try {
    auto result = Handshake(*stream_, reader_, context_.engine, context_.users, context_.login_throttle,
                            context_.options, context_.is_switching_over)
                      .Run(origin);
    if (auto* login = std::get_if<Login>(&result)) {
      login_ = std::move(*login);
      return true;
    }
    // A client takes the end of this connection to mean that the request was delivered.
    context_.registry.CancelStatement(std::get<CancelKey>(result), /*input_offset=*/0);
  } catch (const engine::Error& error) {
    const std::string_view code = error.sql_state;
    if (code == sql_state::kConnectionFailure) return false;
    ++context_.refused_login_count;
    spdlog::log(code == sql_state::kCannotConnectNow ? spdlog::level::debug : spdlog::level::info,
                "refused client {}: {:?}", stream_->GetPeerAddress(), std::string_view(error.what()));
    std::string message;
    AppendDiagnostic(BackendMessage::kErrorResponse, "FATAL", error, message);
    stream_->Write(message, GetTime() + context_.options.close_timeout).IgnoreError();
  }
  return false;
}

bool Connection::ServeSession(absl::FunctionRef<bool()> should_move) {
  StartSender();
  try {
    if (login_) OpenSession();
    const auto [session_bytes, transaction_bytes] = session_->GetWorkingSet();
    SetWorkingSet({GetObjectBytes(*this), session_bytes, transaction_bytes});
    processor_->ProcessMessages(should_move);
    if (!output_.IsClosed() && PauseSender()) return true;
  } catch (const engine::Error& error) {
    output_.Close(error);
  }
  CloseSession();
  CloseStreamAfterSending();
  return false;
}

void Connection::StopDeferringCancellationIfWaiting(bool has_progressed) {
  same_message_check_count_ = has_progressed ? 0 : same_message_check_count_ + 1;
  if (has_progressed || channel_.IsIdle()) return;
  // A commit that only yields keeps its loop busy. So may other sessions, while the commit waits.
  if (EventLoop::GetCurrent()->GetLoad(GetTime()).busy_period < kMinComputingBusyPeriod ||
      same_message_check_count_ >= kMaxDeferringCheckCount) {
    channel_.StopDeferringCancellation();
  }
}

void Connection::CloseIfDisconnected() {
  const uint64_t message_count = channel_.GetReceivedMessageCount();
  const bool has_progressed = std::exchange(checked_message_count_, message_count) != message_count;
  StopDeferringCancellationIfWaiting(has_progressed);
  // A busy session's progress proves nothing: its messages may have arrived long ago.
  if (has_progressed && channel_.IsIdle()) {
    unchanged_check_count_ = 0;
  } else if (++unchanged_check_count_ % kReachabilityCheckInterval == 0 && stream_->IsPeerUnreachable()) {
    spdlog::info("closing the connection of client {}: its host does not answer", stream_->GetPeerAddress());
    stream_->Close();
    output_.Close(std::nullopt);
  } else if (!channel_.IsIdle()) {
    channel_.CloseIfDisconnected();
  }
  const std::optional<size_t> copy_bytes = channel_.TakeCopyProgress();
  const bool is_input_blocked = !channel_.IsIdle() && copy_bytes.value_or(0) < kMinUnblockedCopyBytes &&
                                stream_->CountUnreadBytes() >= kMinBlockingInputBytes;
  blocked_check_count_ = is_input_blocked ? blocked_check_count_ + 1 : 0;
  if (blocked_check_count_ >= kBlockedChecksBeforeProbe && !output_.IsClosed())
    output_.RequestProbe(/*is_copying=*/copy_bytes.has_value());
}

void Connection::OpenSession() {
  Login login = *std::exchange(login_, std::nullopt);
  const auto terminate = [this] { RequestTermination(); };
  const auto cancel_session = [this](engine::SessionId session_id) { context_.registry.CancelSession(session_id); };
  const auto find_user = [&users = context_.users](const std::string& name) -> std::optional<sql::UserIdentity> {
    const UserCredentials credentials = users.FindUser(name);
    if (!users.HasUser(name, credentials.id)) return std::nullopt;
    return sql::UserIdentity{credentials.principal_id, credentials.is_restricted};
  };
  session_ = context_.database.CreateSession(
      {login.user, login.database, stream_->GetPeerAddress(), login.is_read_only, terminate, login.stays_read_only,
       cancel_session, login.is_restricted, login.principal_id, find_user},
      channel_);
  channel_.SetSession(*session_);
  processor_.emplace(*session_, channel_, context_.options);

  const CancelKey key = {session_->GetId(), sql::LoadBigEndian<uint32_t>(GenerateSecret(sizeof(uint32_t)))};
  context_.registry.Add(key, login, shared_from_this());
  // A removal during the login did not find this session in the registry.
  if (!context_.users.HasUser(login.user, login.user_id)) {
    throw engine::Error(sql_state::kInvalidAuthorizationSpecification, R"(role "{}" does not exist)", login.user);
  }
  // As in PostgreSQL, a setting's own parameter overrides "options", whatever their order.
  std::ranges::stable_partition(login.parameters, [](const auto& parameter) { return parameter.first == "options"; });
  for (const auto& [name, value] : login.parameters) {
    session_->SetStartupParameter(name, value);
    // Go's lib/pq always sends this pair, in this spelling. After a FATAL error it tells database/sql that the
    // statement was never sent, which then sends it again.
    if (name == "datestyle" && value == "ISO, MDY") output_.ReportUnknownOutcomeAsError();
  }
  MessageWriter(BackendMessage::kBackendKeyData, channel_.GetHeldOutput())
      .AddInteger(key.session_id)
      .AddInteger(key.secret);
  channel_.SendReadyForQuery();
}

void Connection::CloseSession() {
  processor_.reset();
  if (session_ != nullptr) context_.registry.Remove(session_->GetId());
  // Rolls back. The pointer is null before the destructor can suspend.
  session_.reset();
}

void Connection::StartSender() {
  if (sender_result_ != SenderResult::kPaused) return;
  sender_result_.reset();
  Spawn([this, self = shared_from_this()] {
    sender_result_ = output_.RunSender();
    if (sender_result_ == SenderResult::kOutcomeUnknown) ++context_.unknown_outcome_count;
    // Wakes the session's fiber if it is reading.
    if (sender_result_ != SenderResult::kPaused) stream_->Close();
    sender_finished_.NotifyAll();
  });
}

bool Connection::PauseSender() {
  output_.PauseSender();
  while (!sender_result_) sender_finished_.Wait();
  return !output_.IsClosed();
}

void Connection::RunOnOwningLoop(void (Connection::*action)()) {
  // The connection may move while the request is on its way.
  for (bool has_run = false; !has_run;) {
    RunOnLoop(*loop_, [&] {
      has_run = loop_ == EventLoop::GetCurrent();
      if (has_run) (this->*action)();
    });
  }
}

void Connection::AbandonSession() {
  if (session_ == nullptr) return;
  session_->Cancel();
  context_.engine.MarkOutcomeUnknown(session_->GetLastCommitLsn());
}

void Connection::RequestTermination() {
  channel_.RequestTermination();
  // For a session that waits for its client.
  Spawn(*loop_, [self = shared_from_this()] { self->RunOnOwningLoop(&Connection::Terminate); });
}

void Connection::Terminate() {
  channel_.CloseIfTerminated();
  CloseStreamAfterSending();
}

// The sender closes the stream itself, unless it is blocked by a barrier or by a client that does not read.
void Connection::CloseStreamAfterSending() {
  StartSender();
  if (!sender_result_ && !sender_finished_.Wait(GetTime() + context_.options.close_timeout)) stream_->Close();
}

}  // namespace hexad::server
