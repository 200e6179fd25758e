// Details of a failure of Network::Connect that its status code does not tell.
#pragma once

#include <string>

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

// For implementations of Network::Connect.
inline absl::Status MarkConnectError(absl::Status status, ConnectError error) {
  status.SetPayload(kConnectErrorPayload, absl::Cord(std::string{static_cast<char>(error)}));
  return status;
}

inline bool HasConnectError(const absl::Status& status, ConnectError error) {
  return status.GetPayload(kConnectErrorPayload) == absl::Cord(std::string{static_cast<char>(error)});
}

}  // namespace hexad
