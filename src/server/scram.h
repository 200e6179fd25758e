// SCRAM-SHA-256 (RFC 5802, RFC 7677), as PostgreSQL uses it.
#pragma once

#include <string>
#include <string_view>

namespace hexad::server {

// Returns "SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY" with a random salt: the format of pg_authid.
// Like libpq, it applies SASLprep, and uses the bytes unchanged if they are not UTF-8 or SASLprep prohibits them.
std::string CreateScramVerifier(std::string_view password);

}  // namespace hexad::server
