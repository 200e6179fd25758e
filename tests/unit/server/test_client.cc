#include "unit/server/test_client.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <vector>

#include "absl/strings/escaping.h"
#include "absl/strings/str_split.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::server {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

std::string EncodeInteger16(uint16_t value) { return EncodeInteger32(value).substr(2); }
std::string EncodeString(std::string_view text) { return std::string(text) + '\0'; }

Digest ComputeHmac(const Digest& key, std::string_view data) {
  Digest digest;
  HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const unsigned char*>(data.data()), data.size(),
       digest.data(), nullptr);
  return digest;
}

std::string ComputeFinalMessage(std::string_view password, std::string_view client_first,
                                const std::string& server_first) {
  const std::vector<std::string> attributes = absl::StrSplit(server_first, ',');
  std::string salt;
  HEXAD_CHECK(absl::Base64Unescape(attributes.at(1).substr(2), &salt));
  Digest salted_password;
  PKCS5_PBKDF2_HMAC(password.data(), password.size(), reinterpret_cast<const unsigned char*>(salt.data()), salt.size(),
                    std::stoi(attributes.at(2).substr(2)), EVP_sha256(), salted_password.size(),
                    salted_password.data());
  const Digest client_key = ComputeHmac(salted_password, "Client Key");
  Digest stored_key;
  SHA256(client_key.data(), client_key.size(), stored_key.data());
  const std::string message = "c=biws," + attributes[0];
  const Digest signature = ComputeHmac(stored_key, fmt::format("{},{},{}", client_first, server_first, message));
  std::string proof(signature.size(), '\0');
  std::ranges::transform(client_key, signature, proof.begin(), std::bit_xor<char>());
  return message + ",p=" + absl::Base64Escape(proof);
}

std::string RenderDiagnostic(char type, FieldReader& fields) {
  std::string rendered(1, type);
  for (std::string_view field = fields.ReadString(); !field.empty(); field = fields.ReadString()) {
    if (field == "SFATAL") rendered = "FATAL";
    if (field.front() == 'C') rendered.append(":").append(field.substr(1));
  }
  return rendered;
}

}  // namespace

std::string EncodeInteger32(uint32_t value) {
  std::string bytes;
  sql::AppendBigEndian(value, bytes);
  return bytes;
}

std::string EncodeMessage(char type, std::string_view payload) {
  return type + EncodeInteger32(payload.size() + 4).append(payload);
}

std::string EncodeStartupPacket(uint32_t code, std::string_view payload) {
  return EncodeMessage(0, EncodeInteger32(code).append(payload)).substr(1);
}

std::string EncodeQuery(std::string_view text) { return EncodeMessage('Q', EncodeString(text)); }

std::string EncodeParse(std::string_view name, std::string_view text, std::initializer_list<uint32_t> oids) {
  std::string payload = EncodeString(name) + EncodeString(text) + EncodeInteger16(oids.size());
  for (const uint32_t oid : oids) payload += EncodeInteger32(oid);
  return EncodeMessage('P', payload);
}

std::string EncodeBind(std::string_view portal, std::string_view statement,
                       std::initializer_list<std::string_view> parameters) {
  std::string payload =
      EncodeString(portal) + EncodeString(statement) + EncodeInteger16(0) + EncodeInteger16(parameters.size());
  for (const std::string_view parameter : parameters) payload += EncodeInteger32(parameter.size()).append(parameter);
  return EncodeMessage('B', payload + EncodeInteger16(0));
}

std::string EncodeExecute(std::string_view portal, uint32_t row_limit) {
  return EncodeMessage('E', EncodeString(portal) + EncodeInteger32(row_limit));
}

std::string EncodeTargetMessage(char type, char kind, std::string_view name) {
  return EncodeMessage(type, kind + EncodeString(name));
}

std::string EncodeStatement(std::string_view text) {
  return EncodeParse("", text) + EncodeBind("", "") + EncodeExecute();
}

TestClient::TestClient(Environment& environment) : TestClient(environment, kTestAddress) { login_timeout_ = 10s; }

TestClient::TestClient(Environment& environment, const std::string& address)
    : TestClient(environment.GetNetwork().Connect(address, kNoDeadline).value()) {}

std::string TestClient::LogIn(std::string_view password, std::string_view user, std::string_view database) {
  constexpr std::string_view kClientFirst = "n=,r=nonce";
  Send(EncodeStartupPacket(
      3 << 16, EncodeString("user") + EncodeString(user) + EncodeString("database") + EncodeString(database) + '\0'));
  while (true) {
    const absl::StatusOr<Message> received = ReadMessage(login_timeout_);
    if (!received.ok()) return absl::IsDeadlineExceeded(received.status()) ? "TIMEOUT" : "EOF";
    const Message& message = *received;
    if (static_cast<char>(message.type) != 'R') return RenderMessage(message);
    const auto code = FieldReader(message.payload).ReadInteger<uint32_t>();
    if (code == 0) return ReadReply();
    if (code == 10) {
      const std::string first_message = fmt::format("n,,{}", kClientFirst);
      Send(EncodeMessage('p', EncodeString("SCRAM-SHA-256") + EncodeInteger32(first_message.size()) + first_message));
    } else if (code == 11) {
      Send(EncodeMessage('p', ComputeFinalMessage(password, kClientFirst, std::string(message.payload.substr(4)))));
    }
  }
}

void TestClient::Send(std::string_view bytes) { stream_->Write(bytes, kNoDeadline).IgnoreError(); }

absl::StatusOr<Message> TestClient::ReadMessage(Duration timeout) {
  while (true) {
    if (const std::optional<Message> message = reader_.TakeMessage(Framing::kTyped, INT32_MAX)) return *message;
    HEXAD_RETURN_IF_ERROR(reader_.Fill(GetTime() + timeout));
  }
}

std::string TestClient::RenderMessage(const Message& message) {
  const auto type = static_cast<char>(message.type);
  FieldReader fields(message.payload);
  if (type == 'E' || type == 'N') return RenderDiagnostic(type, fields);
  if (type == 'C') return fmt::format("C:{}", fields.ReadString());
  if (type == 'Z' || type == 'd') return fmt::format("{}:{}", type, message.payload);
  if (type == 'K') cancel_key_ = {fields.ReadInteger<uint32_t>(), fields.ReadInteger<uint32_t>()};
  std::string rendered(1, type);
  if (type == 'D' || type == 't') {
    for (auto count = fields.ReadInteger<uint16_t>(); count > 0; --count) {
      const auto number = fields.ReadInteger<int32_t>();
      rendered += ':';
      rendered += type == 't' ? std::to_string(number) : number < 0 ? "NULL" : std::string(fields.ReadBytes(number));
    }
    fields.ExpectEnd();
  }
  return rendered;
}

std::string TestClient::ReadReply(Duration timeout) {
  std::vector<std::string> transcript;
  while (transcript.empty() || !transcript.back().starts_with("Z:")) {
    const absl::StatusOr<Message> message = ReadMessage(timeout);
    if (!message.ok()) {
      if (!absl::IsDeadlineExceeded(message.status())) transcript.emplace_back("EOF");
      break;
    }
    if (static_cast<char>(message->type) != 'S') transcript.push_back(RenderMessage(*message));
  }
  return fmt::to_string(fmt::join(transcript, " "));
}

std::string TestClient::Exchange(std::string_view bytes) {
  Send(bytes);
  return ReadReply();
}

MemoryDatabase& StartTestDatabase(Environment& environment, FrontendOptions options,
                                  const engine::EngineOptions& engine_options) {
  options.client_address = kTestAddress;
  options.require_tls = false;
  auto& database = *new MemoryDatabase(environment, options, engine_options);
  database.StartVolume();
  database.StartFrontend();
  return database;
}

void SendCancelRequest(Environment& environment, CancelKey key, const std::string& address) {
  const std::string reply = TestClient(environment, address)
                                .Exchange(EncodeStartupPacket(
                                    1234 << 16 | 5678, EncodeInteger32(key.session_id) + EncodeInteger32(key.secret)));
  HEXAD_CHECK(reply == "EOF", "a cancel request was answered with {}", reply);
}

}  // namespace hexad::server
