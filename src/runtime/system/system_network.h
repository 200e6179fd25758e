#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/system/address_resolver.h"
#include "runtime/system/client_session_set.h"
#include "runtime/system/tls_authenticator.h"
#include "runtime/system/tls_context.h"
#include "runtime/system_environment.h"

namespace hexad {

// Thread-safe. A stream or listener belongs to the loop that last used it.
class SystemNetwork final : public Network {
 public:
  SystemNetwork(const SystemOptions& options, TlsContext& tls_context) : options_(options), tls_context_(tls_context) {}

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address, Security security) override;
  absl::StatusOr<std::unique_ptr<Stream>> Connect(const std::string& address, TimePoint deadline) override;
  Authenticator* GetAuthenticator() override { return &authenticator_; }
  ClientSessionSet& GetClientSessions() { return client_sessions_; }

 private:
  const SystemOptions& options_;
  TlsContext& tls_context_;
  TlsAuthenticator authenticator_{tls_context_};
  AddressResolver resolver_;
  ClientSessionSet client_sessions_;
};

}  // namespace hexad
