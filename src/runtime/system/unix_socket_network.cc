#include "runtime/system/unix_socket_network.h"

#include <fcntl.h>
#include <sys/un.h>

#include <cstring>

#include "runtime/check.h"
#include "runtime/system/socket.h"

namespace hexad {
namespace {

class UnixStream final : public Stream {
 public:
  UnixStream(FileDescriptor descriptor, std::string path) : socket_(std::move(descriptor), std::move(path)) {}

  Socket& GetSocket() { return socket_; }

  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint deadline) override {
    return socket_.Receive(buffer, deadline);
  }
  absl::Status Write(std::string_view data, TimePoint deadline) override { return socket_.SendAll(data, deadline); }
  void Close() override { socket_.FailConnection("closed by this process").IgnoreError(); }
  absl::StatusOr<std::string> AcceptTls(TimePoint /*deadline*/) override {
    return absl::FailedPreconditionError("only an accepted stream can accept TLS");
  }
  [[nodiscard]] bool IsClosedByPeer() const override { return socket_.IsClosedByPeer(); }
  [[nodiscard]] std::string GetPeerAddress() const override { return socket_.GetPeerAddress(); }

 private:
  Socket socket_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Listener>> UnixSocketNetwork::Listen(const std::string& address, Security /*security*/) {
  return MakeError(absl::StatusCode::kFailedPrecondition, "cannot listen on {} through a Unix socket", address);
}

std::shared_ptr<const FileDescriptor> UnixSocketNetwork::OpenSocketFile() {
  const std::scoped_lock lock(mutex_);
  if (FileDescriptor file(open(socket_file_.c_str(), O_PATH | O_CLOEXEC)); file.IsOpen()) {
    last_file_ = std::make_shared<const FileDescriptor>(std::move(file));
  }
  return last_file_;
}

absl::StatusOr<std::unique_ptr<Stream>> UnixSocketNetwork::Connect(const std::string& /*address*/, TimePoint deadline) {
  const std::shared_ptr<const FileDescriptor> file = OpenSocketFile();
  FileDescriptor descriptor(file != nullptr ? socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0) : -1);
  if (!descriptor.IsOpen()) {
    return MakeError(absl::StatusCode::kUnavailable, "cannot connect to {}: {}", socket_file_.string(),
                     std::strerror(errno));
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}", file->GetNumber());
  auto stream = std::make_unique<UnixStream>(std::move(descriptor), socket_file_.string());
  HEXAD_RETURN_IF_ERROR(stream->GetSocket().Connect(reinterpret_cast<sockaddr*>(&address), sizeof(address), deadline));
  return stream;
}

}  // namespace hexad
