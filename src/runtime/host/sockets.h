// Blocking socket operations for commands. All of them throw CommandError if `host` does not resolve.
#pragma once

#include <cstdint>
#include <string>

namespace hexad {

// Returns the first IP address of `host`.
std::string ResolveHost(const std::string& host);

// True if a server could listen there now.
bool IsPortFree(const std::string& host, uint16_t port);
bool IsPortListening(const std::string& host, uint16_t port);

}  // namespace hexad
