// Tells a refused connection, which means that no process listens at the address, from other Unavailable errors.
#pragma once

#include "absl/status/status.h"
#include "absl/strings/cord.h"

namespace hexad {

inline constexpr char kConnectionRefusedPayload[] = "hexad/connection_refused";

// For implementations of Network::Connect.
inline absl::Status MarkConnectionRefused(absl::Status status) {
  status.SetPayload(kConnectionRefusedPayload, absl::Cord());
  return status;
}

inline bool IsConnectionRefused(const absl::Status& status) {
  return status.GetPayload(kConnectionRefusedPayload).has_value();
}

}  // namespace hexad
