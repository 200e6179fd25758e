#include "runtime/host/sockets.h"

#include <netdb.h>
#include <sys/socket.h>

#include <array>
#include <memory>

#include "runtime/host/command_error.h"
#include "runtime/host/files.h"

namespace hexad {
namespace {

using AddressList = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

AddressList ResolveAddress(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &addresses)) {
    throw CommandError("cannot resolve the host {}: {}", host, gai_strerror(error));
  }
  return {addresses, freeaddrinfo};
}

FileDescriptor CreateSocket(const addrinfo& address) {
  return AdoptDescriptor(socket(address.ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "create a socket");
}

std::optional<FileDescriptor> TryConnect(const std::string& host, uint16_t port) {
  const AddressList address = ResolveAddress(host, port);
  FileDescriptor socket = CreateSocket(*address);
  const timeval timeout{.tv_sec = 1};
  setsockopt(socket.GetNumber(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  setsockopt(socket.GetNumber(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  if (connect(socket.GetNumber(), address->ai_addr, address->ai_addrlen) != 0) return std::nullopt;
  return socket;
}

}  // namespace

std::string ResolveHost(const std::string& host) {
  const AddressList address = ResolveAddress(host, 0);
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(address->ai_addr, address->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

std::optional<std::string> TryResolveHost(const std::string& host) {
  try {
    return ResolveHost(host);
  } catch (const CommandError&) {
    return std::nullopt;
  }
}

bool IsPortFree(const std::string& host, uint16_t port) {
  const AddressList address = ResolveAddress(host, port);
  const FileDescriptor socket = CreateSocket(*address);
  const int enabled = 1;
  setsockopt(socket.GetNumber(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  return bind(socket.GetNumber(), address->ai_addr, address->ai_addrlen) == 0;
}

bool IsPortListening(const std::string& host, uint16_t port) { return TryConnect(host, port).has_value(); }

bool ProbeHttpTarget(const std::string& host, uint16_t port, const std::string& target) {
  constexpr std::string_view kExpectedPrefix = "HTTP/1.1 200";
  const std::optional<FileDescriptor> socket = TryConnect(host, port);
  if (!socket) return false;
  const std::string request = fmt::format("GET {} HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\r\n", target, host);
  if (send(socket->GetNumber(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request)) return false;
  std::string prefix(kExpectedPrefix.size(), '\0');
  return recv(socket->GetNumber(), prefix.data(), prefix.size(), MSG_WAITALL) > 0 && prefix == kExpectedPrefix;
}

}  // namespace hexad
