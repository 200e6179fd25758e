#pragma once

#include <filesystem>

#include "runtime/network.h"

namespace hexad {

// Connects every address to one Unix domain socket, without TLS: the mode of its directory decides who may connect.
// The path may exceed the limit of a socket address. It cannot listen. Thread-safe.
class UnixSocketNetwork final : public Network {
 public:
  explicit UnixSocketNetwork(std::filesystem::path socket_file) : socket_file_(std::move(socket_file)) {}

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address, Security security) override;
  absl::StatusOr<std::unique_ptr<Stream>> Connect(const std::string& address, TimePoint deadline) override;

 private:
  const std::filesystem::path socket_file_;
};

}  // namespace hexad
