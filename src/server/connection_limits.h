#pragma once

#include <cstddef>
#include <string>

#include "server/frontend_options.h"

namespace hexad::server {

// How many clients a server takes, so that they exhaust neither its descriptors nor its memory mappings.
struct ConnectionLimits {
  // Further logins get 53300.
  size_t session_count = 0;
  // With those that are logging in, being refused or cancelling. Further ones wait in the kernel's accept queue.
  size_t connection_count = 0;
  // Names the limit that determines `session_count`.
  std::string cause;
};

ConnectionLimits ComputeConnectionLimits(const FrontendOptions& options);

}  // namespace hexad::server
