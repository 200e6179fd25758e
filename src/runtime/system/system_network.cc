#include "runtime/system/system_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <optional>
#include <utility>

#include "runtime/check.h"
#include "runtime/connect_error.h"
#include "runtime/fiber.h"
#include "runtime/input_offsets.h"
#include "runtime/reader_spawner.h"
#include "runtime/system/socket.h"
#include "runtime/system/tls_session.h"
#include "runtime/tcp_options.h"

namespace hexad {
namespace {

constexpr Duration kAcceptRetryDelay = 50ms;
constexpr int kKeepaliveProbeCount = 3;
// TCP_RTO_MAX_MS of Linux 6.15, which Debian 12's headers lack.
constexpr int kMaxRetransmissionTimeoutOption = 44;
// The kernel lowers this to net.core.somaxconn.
constexpr int kListenBacklog = 65535;

void SetSocketOption(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.GetNumber(), level, name, &value, sizeof(value));
}

// Accepted sockets inherit these options from their listener.
FileDescriptor CreateSocket(const SocketAddress& address, Security security, Duration peer_timeout) {
  FileDescriptor descriptor(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsOpen()) {
    return descriptor;
  }
  const int probe_period_seconds = std::max<int>(1, peer_timeout / 1s / (kKeepaliveProbeCount + 1));
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  SetSocketOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, probe_period_seconds);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, probe_period_seconds);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  // This timeout also ends a connection whose live peer does not read, which an SQL client is entitled to do.
  if (security == Security::kMutualTls) {
    SetSocketOption(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, peer_timeout / 1ms);
  } else {
    // Otherwise the probes of a closed window, by which IsPeerUnreachable tells such a client from a vanished one,
    // back off to two minutes.
    SetSocketOption(descriptor, IPPROTO_TCP, kMaxRetransmissionTimeoutOption, probe_period_seconds * 1000);
  }
  return descriptor;
}

// A socket file stays when its process ends.
void RemoveStaleSocketFile(const sockaddr_un& address) {
  struct stat file{};
  const FileDescriptor probe(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (lstat(address.sun_path, &file) == 0 && S_ISSOCK(file.st_mode) &&
      connect(probe.GetNumber(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
      errno == ECONNREFUSED) {
    unlink(address.sun_path);
  }
}

// Any user who can reach its directory may connect.
absl::StatusOr<FileDescriptor> ListenOnSocketFile(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.copy(address.sun_path, sizeof(address.sun_path) - 1) < path.size()) {
    return MakeError(absl::StatusCode::kInvalidArgument, "cannot listen on {}: the path is longer than {} bytes", path,
                     sizeof(address.sun_path) - 1);
  }
  RemoveStaleSocketFile(address);
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsOpen() ||
      bind(descriptor.GetNumber(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      chmod(address.sun_path, DEFFILEMODE) != 0 || listen(descriptor.GetNumber(), kListenBacklog) != 0) {
    return MakeError(absl::StatusCode::kUnavailable, "cannot listen on {}: {}", path, std::strerror(errno));
  }
  return descriptor;
}

absl::StatusOr<FileDescriptor> ListenOnTcpPort(const std::string& address, Security security, Duration peer_timeout,
                                               AddressResolver& resolver) {
  HEXAD_ASSIGN_OR_RETURN(const auto candidates, resolver.ResolveAddress(address, kNoDeadline));
  const SocketAddress& local = candidates.front();
  FileDescriptor descriptor = CreateSocket(local, security, peer_timeout);
  if (!descriptor.IsOpen() || bind(descriptor.GetNumber(), local.GetPointer(), local.size) != 0 ||
      listen(descriptor.GetNumber(), kListenBacklog) != 0) {
    return MakeError(absl::StatusCode::kUnavailable, "cannot listen on {}: {}", address, std::strerror(errno));
  }
  return descriptor;
}

// Also serves an accepted Unix socket, on which the TCP options fail harmlessly.
class TcpStream final : public Stream,
                        public InputOffsets,
                        public ReadBoundaries,
                        public ReaderSpawner,
                        public TcpOptions {
 public:
  TcpStream(FileDescriptor descriptor, std::string peer_address, const SystemOptions& options, TlsContext& tls_context,
            const Authenticator& authenticator, ClientSessionSet& client_sessions)
      : socket_(std::move(descriptor), std::move(peer_address)),
        options_(options),
        tls_context_(tls_context),
        authenticator_(authenticator),
        client_sessions_(client_sessions) {}

  ~TcpStream() override {
    if (tls_.has_value()) client_sessions_.RemoveSession(*tls_);
  }

  absl::Status Connect(const SocketAddress& address, TimePoint deadline) {
    HEXAD_RETURN_IF_ERROR(EnableTls(TlsRole::kMutualClient));
    HEXAD_RETURN_IF_ERROR(socket_.Connect(address.GetPointer(), address.size, deadline));
    HEXAD_RETURN_IF_ERROR(CompleteHandshake(deadline));
    EnforceRevocations();
    return CheckRevocations();
  }

  absl::Status EnableTls(TlsRole role) {
    HEXAD_CHECK(!tls_.has_value());
    HEXAD_ASSIGN_OR_RETURN(auto session, tls_context_.CreateSession(role));
    tls_.emplace(socket_, std::move(session), options_.tls_records_per_key);
    return absl::OkStatus();
  }

  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint deadline) override {
    HEXAD_CHECK(!buffer.empty());
    socket_.YieldIfBusy();
    if (tls_.has_value()) {
      absl::StatusOr<size_t> size = tls_->Read(buffer, deadline);
      HEXAD_RETURN_IF_ERROR(CheckRevocations());
      return size;
    }
    last_read_offset_ = socket_.GetReceivedBytes();
    return socket_.Receive(buffer, deadline);
  }

  void SpawnReader(Task reader) override {
    if (tls_.has_value() && tls_->HasBufferedInput()) return Spawn(std::move(reader));
    socket_.SpawnReader(std::move(reader));
  }

  absl::Status Write(std::string_view data, TimePoint deadline) override {
    HEXAD_RETURN_IF_ERROR(CheckRevocations());
    return tls_.has_value() ? tls_->Write(data, deadline) : socket_.SendAll(data, deadline);
  }

  void Close() override { CloseConnection("closed by this process").IgnoreError(); }

  absl::StatusOr<std::string> AcceptTls(TimePoint deadline) override {
    HEXAD_RETURN_IF_ERROR(EnableTls(TlsRole::kPublicServer));
    HEXAD_RETURN_IF_ERROR(CompleteHandshake(deadline));
    client_sessions_.AddSession(*tls_);
    return ComputeChannelBinding(tls_->GetSession());
  }

  [[nodiscard]] bool IsClosedByPeer() const override { return socket_.IsClosedByPeer(); }
  [[nodiscard]] bool IsKnownClosedByPeer() const override { return socket_.IsKnownClosedByPeer(); }

  // The kernel sends no keepalive probe while data is unacknowledged, and retransmits it for 15 minutes.
  [[nodiscard]] bool IsPeerUnreachable() const override {
    // A sixth of the timeout is left for the caller's polling.
    return GetUnacknowledgedDuration() >= options_.tcp_user_timeout * 5 / 6;
  }

  [[nodiscard]] Duration GetUnacknowledgedDuration() const override {
    tcp_info info{};
    socklen_t size = sizeof(info);
    if (getsockopt(socket_.GetDescriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
      return Duration::zero();
    }
    return info.tcpi_retransmits >= 2 || info.tcpi_probes >= 2 ? info.tcpi_last_ack_recv * 1ms : 0ms;
  }

  void SetUserTimeout(Duration timeout) override {
    const auto timeout_ms = static_cast<int>(timeout / 1ms);
    setsockopt(socket_.GetDescriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
  }

  [[nodiscard]] size_t CountUnreadBytes() const override {
    int byte_count = 0;
    return ioctl(socket_.GetDescriptor(), FIONREAD, &byte_count) == 0 ? byte_count : 0;
  }

  [[nodiscard]] uint64_t GetArrivedOffset() const override { return socket_.CountArrivedBytes(); }
  [[nodiscard]] uint64_t GetLastReadOffset() const override {
    return tls_.has_value() ? tls_->GetLastReadOffset() : last_read_offset_;
  }

  uint64_t AddReadBoundary() override { return socket_.AddReadBoundary(); }
  [[nodiscard]] uint64_t GetReceivedOffset() const override { return socket_.GetReceivedBytes(); }

  [[nodiscard]] std::string GetPeerAddress() const override { return socket_.GetPeerAddress(); }

  [[nodiscard]] std::optional<CertificateHolder> GetPeerHolder() const override {
    return tls_.has_value() ? tls_->GetPeerHolder() : std::nullopt;
  }

  void EnforceRevocations() override { checked_revocation_version_ = 0; }

 private:
  absl::Status CloseConnection(std::string_view cause) {
    if (tls_.has_value()) tls_->SendCloseNotify();
    return socket_.FailConnection(cause);
  }

  absl::Status CheckRevocations() {
    if (!checked_revocation_version_) {
      return absl::OkStatus();
    }
    if (const uint64_t version = authenticator_.GetRevocationVersion(); version != *checked_revocation_version_) {
      const std::optional<CertificateHolder> holder = GetPeerHolder();
      if (const absl::Status status = holder ? authenticator_.CheckNotRevoked(*holder) : absl::OkStatus();
          !status.ok()) {
        return CloseConnection(GetMessage(status));
      }
      checked_revocation_version_ = version;
    }
    return absl::OkStatus();
  }

  absl::Status CompleteHandshake(TimePoint deadline) {
    absl::Status status = tls_->CompleteHandshake(deadline);
    if (!absl::IsDeadlineExceeded(status)) return status;
    // The handshake may have failed the socket itself, which then returns Unavailable, as for a reset.
    const absl::Status failure = socket_.FailConnection("TLS handshake timed out");
    return MarkConnectError(absl::DeadlineExceededError(failure.message()), ConnectError::kHandshakeTimeout);
  }

  Socket socket_;
  const SystemOptions& options_;
  TlsContext& tls_context_;
  const Authenticator& authenticator_;
  ClientSessionSet& client_sessions_;
  std::optional<TlsSession> tls_;
  // Unused with `tls_`.
  uint64_t last_read_offset_ = 0;
  // Absent until EnforceRevocations.
  std::optional<uint64_t> checked_revocation_version_;
};

class TcpListener final : public Listener {
 public:
  TcpListener(FileDescriptor descriptor, const std::string& address, Security security, const SystemOptions& options,
              TlsContext& tls_context, const Authenticator& authenticator, ClientSessionSet& client_sessions)
      : socket_(std::move(descriptor), address),
        security_(security),
        options_(options),
        tls_context_(tls_context),
        authenticator_(authenticator),
        client_sessions_(client_sessions) {}

  absl::StatusOr<std::unique_ptr<Stream>> Accept() override {
    bool is_first_failure = true;
    while (true) {
      SocketAddress peer;
      FileDescriptor descriptor(
          accept4(socket_.GetDescriptor(), peer.GetPointer(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (descriptor.IsOpen()) {
        auto stream = std::make_unique<TcpStream>(std::move(descriptor), FormatAddress(peer), options_, tls_context_,
                                                  authenticator_, client_sessions_);
        if (security_ == Security::kMutualTls) {
          HEXAD_RETURN_IF_ERROR(stream->EnableTls(TlsRole::kMutualServer));
        }
        return stream;
      }
      if (errno == EAGAIN) {
        HEXAD_RETURN_IF_ERROR(socket_.WaitForInput(kNoDeadline));
      } else if (errno != ECONNABORTED) {
        // Typically EMFILE. The connection stays in the backlog and produces no new edge, so this polls.
        if (std::exchange(is_first_failure, false)) {
          spdlog::warn("cannot accept on {}: {}; retrying", socket_.GetPeerAddress(), std::strerror(errno));
        }
        Sleep(kAcceptRetryDelay);
      }
    }
  }

 private:
  Socket socket_;
  const Security security_;
  const SystemOptions& options_;
  TlsContext& tls_context_;
  const Authenticator& authenticator_;
  ClientSessionSet& client_sessions_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Listener>> SystemNetwork::Listen(const std::string& address, Security security) {
  if (security == Security::kMutualTls) {
    HEXAD_RETURN_IF_ERROR(tls_context_.CreateSession(TlsRole::kMutualServer).status());
  }
  HEXAD_ASSIGN_OR_RETURN(FileDescriptor descriptor,
                         address.starts_with('/')
                             ? ListenOnSocketFile(address)
                             : ListenOnTcpPort(address, security, options_.tcp_user_timeout, resolver_));
  return std::make_unique<TcpListener>(std::move(descriptor), address, security, options_, tls_context_, authenticator_,
                                       client_sessions_);
}

absl::StatusOr<std::unique_ptr<Stream>> SystemNetwork::Connect(const std::string& address, TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const auto candidates, resolver_.ResolveAddress(address, deadline));
  absl::Status first_error;
  for (const SocketAddress& candidate : candidates) {
    FileDescriptor descriptor = CreateSocket(candidate, Security::kMutualTls, options_.tcp_user_timeout);
    if (!descriptor.IsOpen()) {
      first_error.Update(
          MakeError(absl::StatusCode::kUnavailable, "cannot connect to {}: {}", address, std::strerror(errno)));
      continue;
    }
    auto stream = std::make_unique<TcpStream>(std::move(descriptor), address, options_, tls_context_, authenticator_,
                                              client_sessions_);
    const absl::Status status = stream->Connect(candidate, deadline);
    if (status.ok()) {
      return stream;
    }
    first_error.Update(status);
  }
  return first_error;
}

}  // namespace hexad
