// The first messages of a connection, which the server and the session proxy both recognize.
#pragma once

#include <cstddef>
#include <cstdint>

namespace hexad::server {

// The first field of the payload is a protocol version or one of these.
inline constexpr uint32_t kCancelRequestCode = 1234 << 16 | 5678;
inline constexpr uint32_t kSslRequestCode = 1234 << 16 | 5679;
inline constexpr uint32_t kGssEncryptionRequestCode = 1234 << 16 | 5680;

// Bounds every message from a client that has not authenticated.
inline constexpr size_t kMaxHandshakeMessageBytes = 10'000;

}  // namespace hexad::server
