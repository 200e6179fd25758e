#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "runtime/certificate_holder.h"
#include "runtime/clock.h"

namespace hexad {

class Authenticator;

// The padding of a message that tests whether a path drops large packets. More than a jumbo frame.
inline constexpr size_t kMtuProbeBytes = 10'000;

// An ordered byte stream. One fiber may read while another on the same loop writes. It may be handed to another loop
// while no call is pending. Every error is final, except DeadlineExceeded from Read. Destroying the stream closes it.
class Stream {
 public:
  virtual ~Stream() = default;

  // Suspends until at least one byte is available. End of stream is Unavailable.
  virtual absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint deadline) = 0;
  // Suspends until all of `data` is in the kernel's buffer.
  virtual absl::Status Write(std::string_view data, TimePoint deadline) = 0;
  // Fails every pending and later Read and Write. Only from the stream's loop.
  virtual void Close() = 0;

  // Runs the server side of a TLS handshake on a stream accepted with Security::kNone. Suspends. Returns the
  // tls-server-end-point channel binding data of RFC 5929.
  virtual absl::StatusOr<std::string> AcceptTls(TimePoint deadline) = 0;

  // True if the connection has failed or the peer has ended its output, even with bytes unread. A system call.
  [[nodiscard]] virtual bool IsClosedByPeer() const = 0;
  // The same without a system call, so it may miss what has happened since the loop last polled.
  [[nodiscard]] virtual bool IsKnownClosedByPeer() const { return IsClosedByPeer(); }
  // True if the peer's host has long acknowledged neither data nor probes. A peer that merely does not read is
  // reachable. Only a stream accepted with Security::kNone needs this, as the others fail by themselves. A system call.
  [[nodiscard]] virtual bool IsPeerUnreachable() const { return false; }
  // The time since the last acknowledgement from the peer's host, if retransmissions or probes are unanswered, and
  // otherwise zero. A host acknowledges even while the peer's thread is busy. A system call.
  [[nodiscard]] virtual Duration GetUnacknowledgedDuration() const { return Duration::zero(); }
  // A lower bound on the bytes that have arrived and have not been read. A system call.
  [[nodiscard]] virtual size_t CountUnreadBytes() const { return 0; }
  [[nodiscard]] virtual std::string GetPeerAddress() const = 0;
  // Absent unless a mutual TLS handshake has completed.
  [[nodiscard]] virtual std::optional<CertificateHolder> GetPeerHolder() const { return std::nullopt; }
  // From now on, a Read or Write fails the stream once the peer's certificate is revoked. Network::Connect calls it. An
  // accepted stream starts without it, so that a refusal can name its cause.
  virtual void EnforceRevocations() {}
};

class Listener {
 public:
  virtual ~Listener() = default;
  // Suspends. The stream is not yet bound to a loop. A mutual TLS handshake runs within its first Read or Write,
  // which fails for an unauthenticated peer.
  virtual absl::StatusOr<std::unique_ptr<Stream>> Accept() = 0;
};

enum class Security {
  kMutualTls,  // Both sides present a certificate signed by the cluster's certificate authority.
  kNone,
};

// Thread-safe. An address is "host:port".
class Network {
 public:
  virtual ~Network() = default;
  virtual absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address, Security security) = 0;
  // Connects with mutual TLS. Suspends. A refused or reset connection is Unavailable; silence is DeadlineExceeded.
  virtual absl::StatusOr<std::unique_ptr<Stream>> Connect(const std::string& address, TimePoint deadline) = 0;
  // Null if the network has no certificates.
  virtual Authenticator* GetAuthenticator() { return nullptr; }
};

}  // namespace hexad
