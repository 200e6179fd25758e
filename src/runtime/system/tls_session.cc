#include "runtime/system/tls_session.h"

#include <openssl/err.h>

#include <algorithm>
#include <array>
#include <utility>

#include "runtime/certificates.h"
#include "runtime/check.h"
#include "runtime/host/machine.h"
#include "runtime/system/blocking_pool.h"
#include "runtime/system/system_clock.h"
#include "runtime/system/tls_context.h"

namespace hexad {
namespace {

// A Write up to this size is one send. A larger one would not fit a socket buffer anyway.
constexpr size_t kMaxBatchBytes = size_t{1} << 20;
// A smaller buffer is freed, so that the next connection's write finds it in the processor's cache.
constexpr size_t kMinRetainedOutputBytes = size_t{8} << 10;
constexpr size_t kMaxRetainedOutputBytes = size_t{256} << 10;
constexpr size_t kHandshakeReadBytes = 4096;
// Each pool may take this fraction of the cores.
constexpr size_t kCoresPerHandshakeThread = 4;

// Peers have their own, so that they do not wait behind thousands of logins.
BlockingPool& GetHandshakePool(const SSL& session) {
  static const size_t kThreadCount =
      std::max<size_t>(1, DetectMachineResources().core_count / kCoresPerHandshakeThread);
  static BlockingPool& peer_pool = *new BlockingPool("tls-peers", kThreadCount);
  static BlockingPool& client_pool = *new BlockingPool("tls-clients", kThreadCount);
  return (SSL_get_verify_mode(&session) & SSL_VERIFY_PEER) != 0 ? peer_pool : client_pool;
}

}  // namespace

TlsSession::TlsSession(Socket& socket, OpenSslPointer<SSL> session, uint64_t records_per_key)
    : socket_(socket), session_(std::move(session)), records_per_key_(records_per_key) {
  BIO* bio = BIO_new(GetBioMethod());
  HEXAD_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
}

const BIO_METHOD* TlsSession::GetBioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "hexad socket");
    BIO_meth_set_read(method, [](BIO* bio, char* buffer, int capacity) {
      TlsSession& self = *static_cast<TlsSession*>(BIO_get_data(bio));
      const size_t size = self.TakeInput({buffer, static_cast<size_t>(capacity)});
      BIO_clear_retry_flags(bio);
      if (size == 0) {
        // Also after a socket failure, which the caller then finds in the socket's status.
        self.needs_input_ = true;
        BIO_set_retry_read(bio);
        return -1;
      }
      return static_cast<int>(size);
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

std::optional<CertificateHolder> TlsSession::GetPeerHolder() const {
  const X509* certificate = handshake_complete_ ? SSL_get0_peer_certificate(session_.get()) : nullptr;
  return certificate == nullptr ? std::nullopt : std::optional(ReadCertificateHolder(*certificate));
}

void TlsSession::CheckFailedCall() {
  if (std::exchange(needs_input_, false)) return;
  const bool is_closed_by_peer = ERR_peek_error() == 0;
  const std::string cause = DescribeFailure();
  // After an error, `output_` has the fatal alert, and OpenSSL forbids SSL_shutdown.
  is_closed_by_peer ? SendCloseNotify() : SendLastOutput();
  socket_.FailConnection(cause).IgnoreError();
}

void TlsSession::SendCloseNotify() {
  if (!handshake_complete_ || !socket_.GetStatus().ok()) return;
  // With this flag set, SSL_shutdown does not read the peer's alert.
  SSL_set_shutdown(session_.get(), SSL_get_shutdown(session_.get()) | SSL_RECEIVED_SHUTDOWN);
  if (SSL_shutdown(session_.get()) < 0) ERR_clear_error();
  SendLastOutput();
}

void TlsSession::SendLastOutput() {
  if (!is_flushing_) send(socket_.GetDescriptor(), output_.data(), output_.size(), MSG_NOSIGNAL);
  output_.clear();
}

std::string TlsSession::DescribeFailure() const {
  std::string cause = (SSL_get_shutdown(session_.get()) & SSL_RECEIVED_SHUTDOWN) != 0 && ERR_peek_error() == 0
                          ? "closed by the peer"
                          : "TLS failed: " + TakeOpenSslError();
  if (const long result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
    cause += fmt::format(" ({})", X509_verify_cert_error_string(result));
  }
  return cause;
}

absl::Status TlsSession::CompleteHandshake(TimePoint deadline) {
  while (handshake_running_) {
    if (!handshake_stopped_.Wait(deadline)) {
      return absl::DeadlineExceededError("TLS handshake timed out");
    }
  }
  if (handshake_complete_) [[likely]] {
    return socket_.GetStatus();
  }
  handshake_running_ = true;
  absl::Status status = RunHandshake(deadline);
  handshake_running_ = false;
  handshake_stopped_.NotifyAll();
  return status;
}

absl::Status TlsSession::RunHandshake(TimePoint deadline) {
  while (!handshake_complete_) {
    // Only a client's first step needs no input.
    if (needs_input_ || SSL_is_server(session_.get()) == 1) {
      HEXAD_RETURN_IF_ERROR(ReceiveHandshakeInput(deadline));
    }
    const absl::StatusOr<bool> is_complete =
        GetHandshakePool(*session_).RunFunction([&] { return RunHandshakeStep(deadline); });
    if (!is_complete.ok()) {
      // The alert tells the peer why.
      SendLastOutput();
      return socket_.FailConnection(GetMessage(is_complete.status()), is_complete.status().code());
    }
    HEXAD_RETURN_IF_ERROR(FlushOutput(deadline));
    handshake_complete_ = *is_complete;
  }
  return socket_.GetStatus();
}

absl::Status TlsSession::ReceiveHandshakeInput(TimePoint deadline) {
  std::array<char, kHandshakeReadBytes> buffer;
  while (true) {
    if (const size_t size = socket_.TryReceive(buffer); size > 0) {
      handshake_input_.append(buffer.data(), size);
      return absl::OkStatus();
    }
    HEXAD_RETURN_IF_ERROR(socket_.WaitForInput(deadline));
  }
}

absl::StatusOr<bool> TlsSession::RunHandshakeStep(TimePoint deadline) {
  // In a storm the queue is long, and a signature for a peer that has given up meanwhile would only lengthen it. Later
  // steps do run, as the peer may have sent an alert or data before it closed.
  if (SSL_in_before(session_.get()) == 1) {
    if (socket_.IsClosedByPeer()) {
      return absl::UnavailableError("closed by the peer before its TLS handshake began");
    }
    if (SSL_is_server(session_.get()) == 0 && SystemClock().GetTime() >= deadline) {
      return absl::DeadlineExceededError("TLS handshake timed out");
    }
  }
  needs_input_ = false;
  const bool is_complete = SSL_do_handshake(session_.get()) == 1;
  if (!is_complete && !needs_input_) {
    return absl::UnavailableError(DescribeFailure());
  }
  return is_complete;
}

size_t TlsSession::TakeInput(std::span<char> buffer) {
  if (handshake_complete_ && handshake_input_.empty()) [[likely]] {
    return socket_.TryReceive(buffer);
  }
  const size_t size = handshake_input_.copy(buffer.data(), buffer.size());
  handshake_input_.erase(0, size).shrink_to_fit();
  return size;
}

bool TlsSession::HasBufferedInput() const { return SSL_has_pending(session_.get()) == 1 || !handshake_input_.empty(); }

absl::StatusOr<size_t> TlsSession::Read(std::span<char> buffer, TimePoint deadline) {
  HEXAD_RETURN_IF_ERROR(CompleteHandshake(deadline));
  while (true) {
    last_read_offset_ = socket_.GetReceivedBytes() - (HasBufferedInput() ? 1 : 0);
    size_t total_size = 0;
    // SSL_read returns one record at a time.
    while (total_size < buffer.size() && (HasBufferedInput() || (total_size == 0 && socket_.MayHaveInput()))) {
      size_t size = 0;
      needs_input_ = false;
      if (SSL_read_ex(session_.get(), buffer.data() + total_size, buffer.size() - total_size, &size) != 1) {
        CheckFailedCall();
        break;
      }
      total_size += size;
    }
    if (total_size > 0) {
      return total_size;
    }
    HEXAD_RETURN_IF_ERROR(socket_.WaitForInput(deadline));
  }
}

absl::Status TlsSession::Write(std::string_view data, TimePoint deadline) {
  if (const absl::Status status = CompleteHandshake(deadline); !status.ok()) {
    return socket_.FailConnection(GetMessage(status), status.code());
  }
  while (!data.empty()) {
    if (record_count_with_key_ >= records_per_key_) {
      record_count_with_key_ = 0;
      SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    const std::string_view batch = data.substr(0, kMaxBatchBytes);
    // An upper bound: the other roles send records of twice that size.
    const size_t record_count = batch.size() / kMaxPublicRecordBytes + 1;
    record_count_with_key_ += record_count;
    output_.reserve(output_.size() + batch.size() + record_count * SSL3_RT_MAX_ENCRYPTED_OVERHEAD);
    size_t size = 0;
    if (SSL_write_ex(session_.get(), batch.data(), batch.size(), &size) != 1) {
      return socket_.FailConnection("TLS failed: " + TakeOpenSslError());
    }
    data.remove_prefix(size);
    HEXAD_RETURN_IF_ERROR(FlushOutput(deadline));
  }
  return absl::OkStatus();
}

absl::Status TlsSession::FlushOutput(TimePoint deadline) {
  // The buffer is detached, because a concurrent Read may append an alert to `output_` while SendAll is suspended.
  std::string ciphertext = std::exchange(output_, {});
  is_flushing_ = true;
  absl::Status status = socket_.SendAll(ciphertext, deadline);
  is_flushing_ = false;
  if (output_.empty() && ciphertext.capacity() >= kMinRetainedOutputBytes &&
      ciphertext.capacity() <= kMaxRetainedOutputBytes) {
    ciphertext.clear();
    output_ = std::move(ciphertext);
  }
  return status;
}

}  // namespace hexad
