#include "server/connection.h"

#include <spdlog/spdlog.h>

#include "absl/cleanup/cleanup.h"
#include "engine/sql_state.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "server/query_processor.h"

namespace hexad::server {

void ConnectionRegistry::Add(CancelKey key, const std::shared_ptr<Connection>& connection) {
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= max_connections_) {
    throw engine::Error(sql_state::kTooManyConnections, "too many clients already: max_connections is {}",
                        max_connections_);
  }
  entries_.emplace(key.session_id, Entry{key.secret, connection});
}

void ConnectionRegistry::Remove(engine::SessionId session_id) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(session_id);
}

std::shared_ptr<Connection> ConnectionRegistry::Find(CancelKey key) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key.session_id);
  return found != entries_.end() && found->second.secret == key.secret ? found->second.connection : nullptr;
}

size_t ConnectionRegistry::GetCount() {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

Connection::Connection(ConnectionContext& context, std::unique_ptr<Stream> stream)
    : context_(context),
      stream_(std::move(stream)),
      reader_(*stream_, context.input_quota),
      output_(*stream_, context.engine, context.options.commit_timeout),
      channel_(reader_, output_, context.options) {}

std::optional<Login> Connection::Authenticate() {
  try {
    auto result = Handshake(*stream_, reader_, context_.engine, context_.users, context_.options).Run();
    if (auto* login = std::get_if<Login>(&result)) return std::move(*login);
    // A client takes the end of this connection to mean that the request was delivered, so wait for that.
    if (std::shared_ptr<Connection> target = context_.registry.Find(std::get<CancelKey>(result))) {
      EventLoop& target_loop = target->loop_;
      RunOnLoop(target_loop, [&target] { std::exchange(target, nullptr)->CancelStatement(); });
    }
  } catch (const engine::Error& error) {
    const std::string_view code = error.sql_state;
    if (code == sql_state::kConnectionFailure) return std::nullopt;
    ++context_.refused_login_count;
    spdlog::log(code == sql_state::kCannotConnectNow ? spdlog::level::debug : spdlog::level::info,
                "refused client {}: {:?}", stream_->GetPeerAddress(), std::string_view(error.what()));
    std::string message;
    AppendDiagnostic(BackendMessage::kErrorResponse, "FATAL", error, message);
    stream_->Write(message, GetTime() + context_.options.close_timeout).IgnoreError();
  }
  return std::nullopt;
}

void Connection::ServeSession(const Login& login) {
  Spawn([self = shared_from_this()] { self->SendOutput(); });
  try {
    RunSession(login);
  } catch (const engine::Error& error) {
    output_.Close(error);
  }
  // Rolls back. The pointer is null before the destructor can suspend.
  session_.reset();
  CloseStreamAfterSending();
}

void Connection::CloseIfDisconnected() {
  const uint64_t message_count = channel_.GetReceivedMessageCount();
  const bool has_progressed = std::exchange(checked_message_count_, message_count) != message_count;
  if (has_progressed || channel_.IsIdle() || !stream_->IsClosedByPeer()) return;
  RecordProbe("server.disconnected_during_statement");
  output_.Close(std::nullopt);
  CancelStatement();
}

void Connection::RunSession(const Login& login) {
  const auto terminate = [this] { Spawn(loop_, [self = shared_from_this()] { self->Terminate(); }); };
  session_ = context_.database.CreateSession(
      {login.user, login.database, stream_->GetPeerAddress(), login.is_read_only, terminate}, channel_);
  channel_.SetSession(*session_);

  const CancelKey key = {session_->GetId(), sql::LoadBigEndian<uint32_t>(GenerateSecret(sizeof(uint32_t)))};
  context_.registry.Add(key, shared_from_this());
  const absl::Cleanup unregister = [&] { context_.registry.Remove(key.session_id); };

  for (const auto& [name, value] : login.parameters) session_->SetStartupParameter(name, value);
  MessageWriter(BackendMessage::kBackendKeyData, channel_.GetHeldOutput())
      .AddInteger(key.session_id)
      .AddInteger(key.secret);
  channel_.SendReadyForQuery();
  QueryProcessor(*session_, channel_, context_.options).ProcessMessages();
}

void Connection::SendOutput() {
  if (!output_.SendUntilClosed()) ++context_.unknown_outcome_count;
  // Wakes the session's fiber, whether it is reading or executing.
  stream_->Close();
  CancelStatement();
  is_sender_finished_ = true;
  sender_finished_.NotifyAll();
}

void Connection::CancelStatement() {
  if (session_ != nullptr && !channel_.IsIdle()) session_->Cancel();
}

void Connection::Terminate() {
  output_.Close(engine::Error(sql_state::kAdminShutdown, "terminating connection due to administrator command"));
  CancelStatement();
  CloseStreamAfterSending();
}

// The sender closes the stream itself, unless it is blocked by a barrier or by a client that does not read.
void Connection::CloseStreamAfterSending() {
  if (!is_sender_finished_ && !sender_finished_.Wait(GetTime() + context_.options.close_timeout)) stream_->Close();
}

}  // namespace hexad::server
