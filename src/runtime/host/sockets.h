// Blocking socket operations for commands. All of them throw CommandError if `host` does not resolve.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace hexad {

// Returns the first IP address of `host`.
std::string ResolveHost(const std::string& host);
// The same, but returns std::nullopt instead of throwing.
std::optional<std::string> TryResolveHost(const std::string& host);
// For a result of those two.
inline bool IsLoopbackAddress(const std::string& ip_address) {
  return ip_address.starts_with("127.") || ip_address == "::1";
}

// True if a server could listen there now.
bool IsPortFree(const std::string& host, uint16_t port);
bool IsPortListening(const std::string& host, uint16_t port);
// True if a plain HTTP GET of `target` has the status code 200. Each step has a timeout of one second.
bool ProbeHttpTarget(const std::string& host, uint16_t port, const std::string& target);

}  // namespace hexad
