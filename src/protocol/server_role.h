#pragma once

#include <string>

#include "absl/strings/ascii.h"
#include "protocol/server.pb.h"

namespace hexad {

// The name of `role` in status output and messages, such as "writer".
inline std::string FormatRole(pb::ServerStatus::Role role) {
  return absl::AsciiStrToLower(pb::ServerStatus::Role_Name(role));
}

}  // namespace hexad
