#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>

#include "absl/status/statusor.h"
#include "runtime/metrics.h"
#include "runtime/system/openssl_support.h"
#include "runtime/system_environment.h"

namespace hexad {

enum class TlsRole {
  kMutualClient,
  kMutualServer,
  kPublicServer,  // Requests no certificate from its client.
};

// The largest record that a kPublicServer sends, as in PostgreSQL. libpq reads into as little as 8 KiB, and would leave
// the rest of a larger record inside OpenSSL, while an asynchronous client waits on the socket indefinitely.
inline constexpr size_t kMaxPublicRecordBytes = size_t{8} << 10;

// The process's current certificate, key and certificate authority. Thread-safe.
class TlsContext {
 public:
  explicit TlsContext(const SystemOptions& options) : options_(options) {}

  // Reads the files, blocking the thread, and uses them for new sessions if they changed and are consistent.
  // After an error the previous certificate stays in use.
  absl::Status LoadFiles();

  absl::StatusOr<OpenSslPointer<SSL>> CreateSession(TlsRole role);
  // Requires that LoadFiles has succeeded once.
  OpenSslPointer<SSL_CTX> ShareContext();

  void CollectMetrics(MetricSink& sink);

 private:
  const SystemOptions& options_;

  std::mutex mutex_;
  std::array<std::string, 3> loaded_contents_;
  OpenSslPointer<SSL_CTX> context_;
  int64_t expiry_unix_seconds_ = 0;
};

// The tls-server-end-point data of RFC 5929, section 4.1, for the session's own certificate.
std::string ComputeChannelBinding(const SSL& session);

}  // namespace hexad
