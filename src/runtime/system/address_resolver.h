#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/clock.h"
#include "runtime/system/blocking_pool.h"

namespace hexad {

struct SocketAddress {
  [[nodiscard]] const sockaddr* GetPointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] sockaddr* GetPointer() { return reinterpret_cast<sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// Returns "host:port", or "[host]:port" for IPv6.
std::string FormatAddress(const SocketAddress& address);

// Thread-safe, and never destroyed.
class AddressResolver {
 public:
  // Returns at least one address, IPv4 first. For a host name, suspends the calling fiber, or blocks outside a fiber.
  absl::StatusOr<std::vector<SocketAddress>> ResolveAddress(const std::string& address, TimePoint deadline);

 private:
  BlockingPool pool_{"resolver", 16};
};

}  // namespace hexad
