#include "server/handshake.h"

#include "engine/error.h"
#include "engine/sql_state.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "server/message_writer.h"
#include "server/startup_packet.h"
#include "sql/session.h"
#include "sql/types/integer.h"

namespace hexad::server {
namespace {

constexpr uint32_t kProtocolVersion = 3 << 16;

constexpr int32_t kAuthenticationOk = 0;
constexpr int32_t kAuthenticationSasl = 10;
constexpr int32_t kAuthenticationSaslContinue = 11;
constexpr int32_t kAuthenticationSaslFinal = 12;

void ThrowIfFailed(const absl::Status& status) {
  if (!status.ok()) throw engine::Error(sql_state::kConnectionFailure, "{}", GetMessage(status));
}

// Serving any name would let a client that means another database change this one.
void CheckDatabaseName(std::string_view name) {
  if (name == sql::kDatabaseName) return;
  engine::Error error(sql_state::kInvalidCatalogName, R"(database "{}" does not exist)", name);
  error.detail = fmt::format(R"(A cluster has one database, named "{}".)", sql::kDatabaseName);
  throw std::move(error);
}

}  // namespace

Handshake::Handshake(Stream& stream, MessageReader& reader, const engine::Engine& engine, UserCache& users,
                     LoginThrottle& throttle, const FrontendOptions& options,
                     const std::atomic<bool>& is_switching_over)
    : stream_(stream),
      reader_(reader),
      engine_(engine),
      users_(users),
      options_(options),
      is_switching_over_(is_switching_over),
      throttle_(throttle),
      deadline_(GetTime() + options.authentication_timeout) {}

std::variant<Login, CancelKey> Handshake::Run(const std::optional<ProxiedOrigin>& origin) {
  if (origin && origin->is_encrypted) {
    is_encrypted_ = true;
    channel_binding_ = origin->channel_binding;
    WaitForAdmission();
  }
  bool has_refused_gss = false;
  while (true) {
    FieldReader fields(ReadMessage(Framing::kStartup));
    const auto code = fields.ReadInteger<uint32_t>();
    if (code == kCancelRequestCode) {
      // libpq before version 17 sends this without TLS, so TLS is never required for it.
      return CancelKey{fields.ReadInteger<uint32_t>(), fields.ReadInteger<uint32_t>()};
    }
    if (code == kSslRequestCode && !is_encrypted_) {
      StartTls();
    } else if (code == kGssEncryptionRequestCode && !std::exchange(has_refused_gss, true)) {
      output_ = "N";
      SendOutput();
    } else {
      Login login = ParseStartupPacket(code, fields);
      Authenticate(login, origin.has_value());
      CheckDatabaseName(login.database);
      login.stays_read_only = origin && origin->stays_read_only;
      return login;
    }
  }
}

std::string_view Handshake::ReadMessage(Framing framing) {
  while (true) {
    if (const std::optional<Message> message = reader_.TakeMessage(framing, kMaxHandshakeMessageBytes)) {
      if (framing == Framing::kTyped && message->type != FrontendMessage::kSaslResponse) {
        throw engine::Error(sql_state::kProtocolViolation, "expected a SASL response, got message type {:#04x}",
                            static_cast<uint8_t>(message->type));
      }
      if (login_slot_) login_slot_->RecordProgress();
      return message->payload;
    }
    const absl::Status status = reader_.Fill(deadline_);
    if (absl::IsDeadlineExceeded(status)) {
      throw engine::Error(sql_state::kQueryCanceled, "authentication did not finish within {} ms",
                          options_.authentication_timeout / 1ms);
    }
    ThrowIfFailed(status);
  }
}

void Handshake::SendOutput() { ThrowIfFailed(stream_.Write(std::exchange(output_, {}), deadline_)); }

void Handshake::WaitForAdmission() { deadline_ += login_slot_.emplace(throttle_).GetWaitDuration(); }

void Handshake::StartTls() {
  // Bytes that arrived before the handshake would otherwise be read as if TLS had protected them.
  if (!reader_.GetBufferedBytes().empty()) {
    throw engine::Error(sql_state::kProtocolViolation, "received unencrypted data after the SSL request");
  }
  WaitForAdmission();
  output_ = "S";
  SendOutput();
  absl::StatusOr<std::string> channel_binding = stream_.AcceptTls(deadline_);
  ThrowIfFailed(channel_binding.status());
  channel_binding_ = *std::move(channel_binding);
  is_encrypted_ = true;
}

Login Handshake::ParseStartupPacket(uint32_t version, FieldReader& fields) {
  if (version >> 16 != kProtocolVersion >> 16) {
    throw engine::Error(sql_state::kFeatureNotSupported, "unsupported frontend protocol {}.{}: server supports 3.0",
                        version >> 16, version & 0xffff);
  }
  Login login;
  std::vector<std::string_view> unknown_extensions;
  for (std::string_view name = fields.ReadString(); !name.empty(); name = fields.ReadString()) {
    const std::string_view value = fields.ReadString();
    sql::ValidateText(name);
    sql::ValidateText(value);
    if (name == "user") {
      login.user = value;
    } else if (name == "database") {
      login.database = value;
    } else if (name == "replication") {
      if (sql::FindBooleanWord(value).value_or(true)) {
        throw engine::Error(sql_state::kFeatureNotSupported, "replication connections are not supported");
      }
    } else if (name.starts_with("_pq_.")) {
      unknown_extensions.push_back(name);
    } else {
      login.parameters.emplace_back(name, value);
    }
  }
  fields.ExpectEnd();
  if (login.user.empty()) {
    throw engine::Error(sql_state::kInvalidAuthorizationSpecification, "the startup packet has no user name");
  }
  if (login.database.empty()) login.database = sql::kDatabaseName;

  if (version != kProtocolVersion || !unknown_extensions.empty()) {
    MessageWriter writer(BackendMessage::kNegotiateProtocolVersion, output_);
    writer.AddInteger(kProtocolVersion).AddInteger<uint32_t>(unknown_extensions.size());
    for (const std::string_view name : unknown_extensions) writer.AddString(name);
  }
  return login;
}

void Handshake::Authenticate(Login& login, bool is_proxied) {
  if (options_.require_tls && !is_encrypted_) {
    throw engine::Error(sql_state::kInvalidAuthorizationSpecification,
                        "this server requires TLS; connect with sslmode=require or stricter");
  }
  // libpq tries the next host of a multi-host connection string only after this SQLSTATE.
  if (const engine::Role role = engine_.GetRole(); role == engine::Role::kStarting || role == engine::Role::kDeposed) {
    throw engine::Error(sql_state::kCannotConnectNow, "the database system is {}",
                        role == engine::Role::kStarting ? "starting up" : "restarting");
  }
  // A proxy's sessions are refused when they are opened, which it retries. It would pass this error on to its client.
  if (is_switching_over_ && !is_proxied) {
    throw engine::Error(sql_state::kCannotConnectNow, "the database system is handing over to another writer");
  }
  UserCredentials credentials = users_.FindUser(login.user);
  login.user_id = credentials.id;
  login.principal_id = credentials.principal_id;
  login.is_read_only = credentials.is_read_only;
  login.is_restricted = credentials.is_restricted;
  ScramExchange exchange(std::move(credentials.verifier), channel_binding_, ScramExchange::GenerateNonce());
  const auto append_request = [this](int32_t code, std::string_view data) {
    MessageWriter(BackendMessage::kAuthentication, output_).AddInteger(code).AddBytes(data);
  };

  std::string mechanisms;
  for (const std::string_view mechanism : exchange.GetMechanisms()) mechanisms.append(mechanism).push_back('\0');
  append_request(kAuthenticationSasl, mechanisms + '\0');
  SendOutput();

  FieldReader fields(ReadMessage(Framing::kTyped));
  const std::string_view mechanism = fields.ReadString();
  const std::string_view first_message = fields.ReadBytes(fields.ReadInteger<uint32_t>());
  fields.ExpectEnd();
  append_request(kAuthenticationSaslContinue, exchange.HandleFirstMessage(mechanism, first_message));
  SendOutput();

  const std::optional<std::string> final_message = exchange.HandleFinalMessage(ReadMessage(Framing::kTyped));
  if (!final_message) {
    throw engine::Error(sql_state::kInvalidPassword, "password authentication failed for user \"{}\"", login.user);
  }
  append_request(kAuthenticationSaslFinal, *final_message);
  append_request(kAuthenticationOk, "");
  SendOutput();
}

}  // namespace hexad::server
