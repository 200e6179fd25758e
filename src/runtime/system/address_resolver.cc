#include "runtime/system/address_resolver.h"

#include <netdb.h>

#include <array>
#include <charconv>
#include <cstring>
#include <utility>

#include "runtime/check.h"
#include "runtime/fiber_context.h"
#include "runtime/system/system_clock.h"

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
  if (address.storage.ss_family == AF_UNIX) return "[local]";
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address.GetPointer(), address.size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return address.storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                               : fmt::format("{}:{}", host.data(), port.data());
}

AddressResolver::Result AddressResolver::LookUpName(const std::string& host, const std::string& port) {
  return LookUpHost({host, port}, 0);
}

AddressResolver::Result AddressResolver::ResolveAddress(const std::string& address, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const HostAndPort parts, SplitAddress(address));
  if (auto addresses = LookUpHost(parts, AI_NUMERICHOST); addresses.ok()) {
    return addresses;
  }
  if (!Fiber::IsRunning()) {
    return look_up_name_(parts.host, parts.port);
  }

  std::unique_lock lock(mutex_);
  Entry& entry = entries_[address];
  const bool has_answer = entry.result.ok();
  if ((!has_answer || SystemClock().GetTime() >= entry.refresh_time) && !std::exchange(entry.is_lookup_running, true)) {
    BlockingPool& pool = has_answer ? refresh_pool_ : first_lookup_pool_;
    pool.SubmitTask([this, parts, &entry] { RunLookup(parts.host, parts.port, entry); });
  }
  if (!has_answer && !entry.lookup_finished.Wait(lock, deadline)) {
    return MakeError(absl::StatusCode::kDeadlineExceeded, "cannot resolve {}: timed out", parts.host);
  }
  return entry.result;
}

void AddressResolver::RunLookup(const std::string& host, const std::string& port, Entry& entry) {
  Result result = look_up_name_(host, port);
  const std::scoped_lock lock(mutex_);
  if (result.ok() || !entry.result.ok()) {
    entry.result = std::move(result);
  }
  entry.refresh_time = SystemClock().GetTime() + kRefreshPeriod;
  entry.is_lookup_running = false;
  entry.lookup_finished.NotifyAll();
}

}  // namespace hexad
