// Details of a failure of Network::Connect that its status code does not tell.
#pragma once

#include "absl/status/status.h"
#include "absl/strings/cord.h"

namespace hexad {

enum class ConnectError : char {
  // Unavailable: no process listens at the address.
  kRefused,
  // DeadlineExceeded: the peer's host accepted the connection, so the process is slow or paused.
  kHandshakeTimeout,
};

inline constexpr const char* kConnectErrorPayload = "hexad/connect_error";

inline absl::Cord EncodeConnectError(ConnectError error) {
  // Clang 19 and GCC 12, which built the library, mangle the name of Cord's std::string constructor differently.
  const char code = static_cast<char>(error);
  return absl::Cord(absl::string_view(&code, 1));
}

// For implementations of Network::Connect.
inline absl::Status MarkConnectError(absl::Status status, ConnectError error) {
  status.SetPayload(kConnectErrorPayload, EncodeConnectError(error));
  return status;
}

inline bool HasConnectError(const absl::Status& status, ConnectError error) {
  return status.GetPayload(kConnectErrorPayload) == EncodeConnectError(error);
}

}  // namespace hexad
