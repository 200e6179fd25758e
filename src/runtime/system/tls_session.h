#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "runtime/certificate_holder.h"
#include "runtime/synchronization.h"
#include "runtime/system/openssl_support.h"
#include "runtime/system/socket.h"

namespace hexad {

// TLS over a Socket, with the contracts of Stream. OpenSSL itself never suspends: its input comes from non-blocking
// receives and its output goes to a buffer, so one fiber may read while another writes.
//
// It belongs to the socket's loop, but the handshake's computations run on a few threads that the process shares, so a
// storm of connections delays no established one.
class TlsSession {
 public:
  TlsSession(Socket& socket, OpenSslPointer<SSL> session, uint64_t records_per_key);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession() { SendCloseNotify(); }

  // These suspend. Read and Write first complete the handshake.
  absl::Status CompleteHandshake(TimePoint deadline);
  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint deadline);
  absl::Status Write(std::string_view data, TimePoint deadline);

  // Call before the socket is failed or closed. Never suspends, so it sends nothing to a peer that has stopped reading.
  void SendCloseNotify();

  // Whether Read has input that the socket no longer reports.
  [[nodiscard]] bool HasBufferedInput() const;
  // See InputOffsets.
  [[nodiscard]] uint64_t GetLastReadOffset() const { return last_read_offset_; }
  [[nodiscard]] const SSL& GetSession() const { return *session_; }
  [[nodiscard]] std::optional<CertificateHolder> GetPeerHolder() const;

 private:
  static const BIO_METHOD* GetBioMethod();

  absl::Status RunHandshake(TimePoint deadline);
  absl::Status ReceiveHandshakeInput(TimePoint deadline);
  // Runs on a handshake thread, while the fiber that owns the handshake waits. Returns whether it is complete.
  absl::StatusOr<bool> RunHandshakeStep(TimePoint deadline);
  size_t TakeInput(std::span<char> buffer);
  // Call on the thread of the OpenSSL call that failed.
  [[nodiscard]] std::string DescribeFailure() const;
  absl::Status FlushOutput(TimePoint deadline);
  // Sends what the kernel takes of `output_` at once, unless that would interrupt a record.
  void SendLastOutput();
  // Handles an OpenSSL call that failed: fails the socket unless the call only needs more input.
  void CheckFailedCall();

  Socket& socket_;
  const OpenSslPointer<SSL> session_;
  const uint64_t records_per_key_;

  // Received during the handshake, and not yet read by OpenSSL.
  std::string handshake_input_;
  std::string output_;
  uint64_t record_count_with_key_ = 0;
  uint64_t last_read_offset_ = 0;
  bool needs_input_ = false;
  bool is_flushing_ = false;
  bool handshake_running_ = false;
  bool handshake_complete_ = false;
  ConditionVariable handshake_stopped_;
};

}  // namespace hexad
