#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "runtime/certificate_holder.h"

namespace hexad {

// By holder name: its certificates that were issued up to this Unix time are refused.
using Revocations = std::map<std::string, int64_t>;

// Decides who the holder of a verified certificate is, and signs with the process's own. Thread-safe.
class Authenticator {
 public:
  virtual ~Authenticator() = default;

  // Gives certificates without a kind that of their name, or kStorage for any other name. Until this is called, they
  // are trusted as in the release that issued them, since a program built on the library has no cluster file.
  void SetKindsByName(std::map<std::string, HolderKind> kinds);
  void SetRevocations(Revocations revocations);
  // 0 until the first SetRevocations, and higher after each change.
  [[nodiscard]] uint64_t GetRevocationVersion() const { return revocation_version_.load(); }

  [[nodiscard]] Revocations GetRevocations() const;

  // Both return PermissionDenied if the certificate is revoked.
  [[nodiscard]] absl::Status CheckNotRevoked(const CertificateHolder& holder) const;
  [[nodiscard]] absl::StatusOr<HolderKind> IdentifyKind(const CertificateHolder& holder) const;
  // For a peer that this process has connected to.
  [[nodiscard]] bool HasKind(const CertificateHolder& holder, HolderKind kind) const;

  [[nodiscard]] virtual CertificateHolder GetOwnHolder() = 0;
  // The result includes the certificate.
  virtual std::string SignStatement(std::string_view statement) = 0;
  // Returns the signer. PermissionDenied unless it has a certificate of the cluster, and signed this very statement.
  virtual absl::StatusOr<CertificateHolder> VerifyStatement(std::string_view statement, std::string_view signature) = 0;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, HolderKind> kinds_by_name_;
  Revocations revocations_;
  std::atomic<uint64_t> revocation_version_ = 0;
};

}  // namespace hexad
