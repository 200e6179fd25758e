#include "runtime/system/address_resolver.h"

#include <netdb.h>

#include <array>
#include <charconv>
#include <cstring>
#include <memory>

#include "runtime/check.h"
#include "runtime/fiber_context.h"

namespace hexad {
namespace {

struct HostAndPort {
  std::string host;
  std::string port;
};

absl::StatusOr<HostAndPort> SplitAddress(const std::string& address) {
  const size_t separator = address.rfind(':');
  if (separator != std::string::npos && separator > 0) {
    HostAndPort parts{address.substr(0, separator), address.substr(separator + 1)};
    if (parts.host.starts_with('[') && parts.host.ends_with(']')) {
      parts.host = parts.host.substr(1, parts.host.size() - 2);
    }
    uint16_t port = 0;
    const char* end = parts.port.data() + parts.port.size();
    if (const auto result = std::from_chars(parts.port.data(), end, port);
        result.ec == std::errc() && result.ptr == end) {
      return parts;
    }
  }
  return MakeError(absl::StatusCode::kInvalidArgument, "address \"{}\" is not host:port with a port up to 65535",
                   address);
}

absl::StatusOr<std::vector<SocketAddress>> LookUpHost(const HostAndPort& parts, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(parts.host.c_str(), parts.port.c_str(), &hints, &entries); error != 0) {
    return MakeError(absl::StatusCode::kUnavailable, "cannot resolve {}: {}", parts.host, gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  size_t ipv4_count = 0;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address =
        *addresses.emplace(entry->ai_family == AF_INET ? addresses.begin() + ipv4_count++ : addresses.end());
    std::memcpy(&address.storage, entry->ai_addr, entry->ai_addrlen);
    address.size = entry->ai_addrlen;
  }
  freeaddrinfo(entries);
  return addresses;
}

}  // namespace

std::string FormatAddress(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address.GetPointer(), address.size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return address.storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                               : fmt::format("{}:{}", host.data(), port.data());
}

absl::StatusOr<std::vector<SocketAddress>> AddressResolver::ResolveAddress(const std::string& address,
                                                                           TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const HostAndPort parts, SplitAddress(address));
  if (auto addresses = LookUpHost(parts, AI_NUMERICHOST); addresses.ok()) {
    return addresses;
  }
  if (!Fiber::IsRunning()) {
    return LookUpHost(parts, 0);
  }

  // getaddrinfo cannot be cancelled, so the lookup may outlive this call. One that has not started is skipped.
  struct Lookup {
    absl::StatusOr<std::vector<SocketAddress>> result;
    Event finished;
  };
  const auto lookup = std::make_shared<Lookup>();
  pool_.SubmitTask([parts, weak_lookup = std::weak_ptr(lookup)] {
    if (const auto pending_lookup = weak_lookup.lock()) {
      pending_lookup->result = LookUpHost(parts, 0);
      pending_lookup->finished.Notify();
    }
  });
  if (!lookup->finished.Wait(deadline)) {
    return MakeError(absl::StatusCode::kDeadlineExceeded, "cannot resolve {}: timed out", parts.host);
  }
  return std::move(lookup->result);
}

}  // namespace hexad
