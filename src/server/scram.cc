#include "server/scram.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <unicode/unistr.h>
#include <unicode/usprep.h>

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "engine/error.h"
#include "engine/sql_state.h"
#include "runtime/check.h"

namespace hexad::server {
namespace {

constexpr std::string_view kMechanism = "SCRAM-SHA-256";
constexpr std::string_view kMechanismWithBinding = "SCRAM-SHA-256-PLUS";
constexpr int kIterationCount = 4096;
constexpr int32_t kMinPasswordLength = 12;
constexpr size_t kSaltBytes = 16;
constexpr size_t kNonceBytes = 18;
constexpr size_t kKeyBytes = SHA256_DIGEST_LENGTH;

const unsigned char* GetBytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }
unsigned char* GetMutableBytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string EncodeBase64(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

std::string ComputeHash(std::string_view data) {
  std::string digest(kKeyBytes, '\0');
  HEXAD_CHECK(SHA256(GetBytes(data), data.size(), GetMutableBytes(digest)) != nullptr);
  return digest;
}

std::string ComputeHmac(std::string_view key, std::string_view data) {
  std::string digest(kKeyBytes, '\0');
  HEXAD_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), GetBytes(data), data.size(), GetMutableBytes(digest),
                   nullptr) != nullptr);
  return digest;
}

std::string NormalizePassword(std::string_view password) {
  // NFKC expands one code unit to at most 18.
  constexpr int32_t kMaxExpansion = 18;
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUStringPrepProfilePointer profile(usprep_openByType(USPREP_RFC4013_SASLPREP, &status));
  HEXAD_CHECK(U_SUCCESS(status), "ICU has no SASLprep profile: {}", u_errorName(status));
  // Invalid UTF-8 becomes U+FFFD, which SASLprep prohibits.
  const auto input = icu::UnicodeString::fromUTF8({password.data(), static_cast<int32_t>(password.size())});
  std::u16string output(input.length() * kMaxExpansion + 1, u'\0');
  const int32_t length = usprep_prepare(profile.getAlias(), input.getBuffer(), input.length(), output.data(),
                                        output.size(), USPREP_DEFAULT, nullptr, &status);
  if (U_FAILURE(status) || length == 0) return std::string(password);
  std::string normalized;
  return icu::UnicodeString(output.data(), length).toUTF8String(normalized);
}

[[noreturn]] void ThrowMalformed(std::string_view cause) {
  throw engine::Error(sql_state::kProtocolViolation, "malformed SCRAM message: {}", cause);
}

// Consumes the text up to a comma or the end, and the comma.
std::string_view ConsumeField(std::string_view& message) {
  const std::string_view field = message.substr(0, message.find(','));
  message.remove_prefix(std::min(field.size() + 1, message.size()));
  return field;
}

std::string_view ConsumeAttribute(std::string_view& message, char name) {
  const std::string_view field = ConsumeField(message);
  if (field.size() < 2 || field[0] != name || field[1] != '=') {
    ThrowMalformed(fmt::format("expected attribute \"{}\"", name));
  }
  return field.substr(2);
}

}  // namespace

std::string GenerateSecret(size_t size) {
  std::string secret(size, '\0');
  HEXAD_CHECK(RAND_bytes(GetMutableBytes(secret), size) == 1);
  return secret;
}

absl::Status CheckNewPassword(std::string_view password) {
  // No client can send one, and HMAC ignores those at the end of its key.
  if (password.find('\0') != std::string_view::npos) return absl::InvalidArgumentError("the password has a zero byte");
  const auto count_characters = [](const std::string& text) {
    return icu::UnicodeString::fromUTF8(text).countChar32();
  };
  const int32_t length =
      std::min(count_characters(std::string(password)), count_characters(NormalizePassword(password)));
  if (length >= kMinPasswordLength) return absl::OkStatus();
  return MakeError(absl::StatusCode::kInvalidArgument,
                   "a new password needs at least {} characters, and this one has {}", kMinPasswordLength, length);
}

std::string CreateScramVerifier(std::string_view password) {
  const ScramVerifier verifier = ScramVerifier::Derive(password, GenerateSecret(kSaltBytes), kIterationCount);
  return fmt::format("{}${}:{}${}:{}", kMechanism, verifier.iteration_count, EncodeBase64(verifier.salt),
                     EncodeBase64(verifier.stored_key), EncodeBase64(verifier.server_key));
}

std::string AddPassword(std::string_view verifier, std::string_view password) {
  const std::optional<ScramVerifier> parsed = ScramVerifier::Parse(verifier);
  if (!parsed) return CreateScramVerifier(password);
  const ScramVerifier added = ScramVerifier::Derive(password, parsed->salt, parsed->iteration_count);
  return fmt::format("{}${}:{}", verifier, EncodeBase64(added.stored_key), EncodeBase64(added.server_key));
}

ScramVerifier ScramVerifier::Derive(std::string_view password, std::string salt, int iteration_count) {
  const std::string normalized = NormalizePassword(password);
  std::string salted_password(kKeyBytes, '\0');
  HEXAD_CHECK(PKCS5_PBKDF2_HMAC(normalized.data(), normalized.size(), GetBytes(salt), salt.size(), iteration_count,
                                EVP_sha256(), kKeyBytes, GetMutableBytes(salted_password)) == 1);
  return {iteration_count, std::move(salt), ComputeHash(ComputeHmac(salted_password, "Client Key")),
          ComputeHmac(salted_password, "Server Key")};
}

std::optional<ScramVerifier> ScramVerifier::Parse(std::string_view text) {
  const std::vector<std::string> fields =
      absl::StrSplit(absl::string_view(text.data(), text.size()), absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  const auto parse_key = [&fields](size_t index, std::string& key) {
    return index < fields.size() && absl::Base64Unescape(fields[index], &key) && key.size() == kKeyBytes;
  };
  bool is_valid = parse_key(3, verifier.stored_key) && parse_key(4, verifier.server_key) && fields[0] == kMechanism &&
                  absl::SimpleAtoi(fields[1], &verifier.iteration_count) && verifier.iteration_count > 0 &&
                  absl::Base64Unescape(fields[2], &verifier.salt);
  for (size_t index = 5; is_valid && index < fields.size(); index += 2) {
    auto& [stored_key, server_key] = verifier.further_keys.emplace_back();
    is_valid = parse_key(index, stored_key) && parse_key(index + 1, server_key);
  }
  return is_valid ? std::optional(verifier) : std::nullopt;
}

ScramVerifier ScramVerifier::CreateMock(std::string_view secret, std::string_view user) {
  return {kIterationCount, ComputeHmac(secret, user).substr(0, kSaltBytes), GenerateSecret(kKeyBytes),
          GenerateSecret(kKeyBytes)};
}

ScramExchange::ScramExchange(ScramVerifier verifier, std::string channel_binding, std::string nonce)
    : verifier_(std::move(verifier)), channel_binding_(std::move(channel_binding)), nonce_(std::move(nonce)) {}

std::string ScramExchange::GenerateNonce() { return EncodeBase64(GenerateSecret(kNonceBytes)); }

std::vector<std::string_view> ScramExchange::GetMechanisms() const {
  if (channel_binding_.empty()) return {kMechanism};
  return {kMechanismWithBinding, kMechanism};
}

std::string ScramExchange::HandleFirstMessage(std::string_view mechanism, std::string_view message) {
  if (std::ranges::count(GetMechanisms(), mechanism) == 0) ThrowMalformed("the mechanism was not offered");
  const bool uses_binding = mechanism == kMechanismWithBinding;
  const std::string_view binding_flag = ConsumeField(message);
  if (uses_binding ? binding_flag != "p=tls-server-end-point" : binding_flag != "n" && binding_flag != "y") {
    ThrowMalformed("the channel binding flag does not match the mechanism");
  }
  // "y" says that the client supports channel binding and saw no offer of it, so the offer was removed in transit.
  if (binding_flag == "y" && !channel_binding_.empty()) {
    throw engine::Error(sql_state::kInvalidAuthorizationSpecification, "SCRAM channel binding negotiation error");
  }
  if (!ConsumeField(message).empty()) ThrowMalformed("an authorization identity is not supported");
  expected_binding_ = EncodeBase64(fmt::format("{},,{}", binding_flag, uses_binding ? channel_binding_ : ""));

  transcript_ = message;
  // The user is the one in the startup packet.
  ConsumeAttribute(message, 'n');
  const std::string_view client_nonce = ConsumeAttribute(message, 'r');
  if (client_nonce.empty() || !std::ranges::all_of(client_nonce, absl::ascii_isgraph)) {
    ThrowMalformed("the nonce is empty or not printable");
  }
  nonce_.insert(0, client_nonce);
  std::string reply = fmt::format("r={},s={},i={}", nonce_, EncodeBase64(verifier_.salt), verifier_.iteration_count);
  transcript_ += "," + reply;
  return reply;
}

std::optional<std::string> ScramExchange::HandleFinalMessage(std::string_view message) {
  const size_t proof_offset = message.rfind(",p=");
  std::string proof;
  if (proof_offset == std::string_view::npos ||
      !absl::Base64Unescape(std::string(message.substr(proof_offset + 3)), &proof) || proof.size() != kKeyBytes) {
    ThrowMalformed("the proof is missing or invalid");
  }
  message = message.substr(0, proof_offset);
  transcript_.append(",").append(message);
  if (ConsumeAttribute(message, 'c') != expected_binding_) {
    throw engine::Error(sql_state::kInvalidAuthorizationSpecification, "SCRAM channel binding check failed");
  }
  if (ConsumeAttribute(message, 'r') != nonce_) ThrowMalformed("the nonce does not match");

  std::vector<std::pair<std::string, std::string>> keys = verifier_.further_keys;
  keys.emplace_back(verifier_.stored_key, verifier_.server_key);
  for (const auto& [stored_key, server_key] : keys) {
    std::string client_key = ComputeHmac(stored_key, transcript_);
    std::ranges::transform(proof, client_key, client_key.begin(), std::bit_xor<char>());
    if (CRYPTO_memcmp(ComputeHash(client_key).data(), stored_key.data(), kKeyBytes) == 0) {
      return "v=" + EncodeBase64(ComputeHmac(server_key, transcript_));
    }
  }
  return std::nullopt;
}

}  // namespace hexad::server
