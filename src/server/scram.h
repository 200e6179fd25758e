// SCRAM-SHA-256 (RFC 5802, RFC 7677), as PostgreSQL uses it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"

namespace hexad::server {

// Returns "SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY" with a random salt: the format of pg_authid.
// Like libpq, it applies SASLprep, and uses the bytes unchanged if they are not UTF-8 or SASLprep prohibits them.
std::string CreateScramVerifier(std::string_view password);

// Returns a verifier that accepts `password` besides those of `verifier`: "$STORED_KEY:SERVER_KEY" is appended, for the
// same salt. An invalid `verifier` is replaced.
std::string AddPassword(std::string_view verifier, std::string_view password);

// Returns InvalidArgument unless `password` has at least 12 characters, before and after SASLprep, and no zero byte.
absl::Status CheckNewPassword(std::string_view password);

// Returns bytes from a cryptographic generator.
std::string GenerateSecret(size_t size);

struct ScramVerifier {
  static ScramVerifier Derive(std::string_view password, std::string salt, int iteration_count);
  static std::optional<ScramVerifier> Parse(std::string_view text);
  // Matches no password, and has a salt that is stable for `user`, so that a login does not reveal who exists.
  static ScramVerifier CreateMock(std::string_view secret, std::string_view user);

  int iteration_count = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
  // The stored key and server key of each further password. See AddPassword.
  std::vector<std::pair<std::string, std::string>> further_keys{};
};

// The server's side of one exchange. Malformed messages throw engine::Error.
// It belongs to the fiber that runs the login.
class ScramExchange {
 public:
  // `channel_binding` is the tls-server-end-point data, or empty without TLS. `nonce` is printable, without commas.
  ScramExchange(ScramVerifier verifier, std::string channel_binding, std::string nonce);

  static std::string GenerateNonce();

  // In order of preference.
  [[nodiscard]] std::vector<std::string_view> GetMechanisms() const;
  // Returns the server-first-message.
  std::string HandleFirstMessage(std::string_view mechanism, std::string_view message);
  // Returns the server-final-message, or std::nullopt if the password is wrong.
  std::optional<std::string> HandleFinalMessage(std::string_view message);

 private:
  const ScramVerifier verifier_;
  const std::string channel_binding_;
  std::string nonce_;
  std::string expected_binding_;
  // The AuthMessage of the RFC, so far.
  std::string transcript_;
};

}  // namespace hexad::server
