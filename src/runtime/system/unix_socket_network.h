#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "runtime/network.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {

// Connects every address to one Unix domain socket, without TLS: the mode of its directory decides who may connect.
// The path may exceed the limit of a socket address. A socket whose file is removed after the first connection stays
// reachable. It cannot listen. Thread-safe.
class UnixSocketNetwork final : public Network {
 public:
  explicit UnixSocketNetwork(std::filesystem::path socket_file) : socket_file_(std::move(socket_file)) {}

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address, Security security) override;
  absl::StatusOr<std::unique_ptr<Stream>> Connect(const std::string& address, TimePoint deadline) override;

 private:
  // Null, with errno set, if the file has never existed.
  std::shared_ptr<const FileDescriptor> OpenSocketFile();

  const std::filesystem::path socket_file_;
  std::mutex mutex_;
  std::shared_ptr<const FileDescriptor> last_file_;
};

}  // namespace hexad
