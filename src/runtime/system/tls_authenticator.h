#pragma once

#include "runtime/authenticator.h"
#include "runtime/system/tls_context.h"

namespace hexad {

// Signs and verifies with the context's current files, which it must have.
class TlsAuthenticator final : public Authenticator {
 public:
  explicit TlsAuthenticator(TlsContext& tls_context) : tls_context_(tls_context) {}

  [[nodiscard]] CertificateHolder GetOwnHolder() override;
  std::string SignStatement(std::string_view statement) override;
  absl::StatusOr<CertificateHolder> VerifyStatement(std::string_view statement, std::string_view signature) override;

 private:
  TlsContext& tls_context_;
};

}  // namespace hexad
