#include "runtime/system/tls_context.h"

#include <spdlog/spdlog.h>

#include <ctime>

#include "runtime/check.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {
namespace {

// One recv fetches up to four full records. SQL clients, which are numerous, keep the default of one.
constexpr size_t kPeerReadBufferBytes = size_t{68} << 10;

absl::Status MakeCredentialError(const std::string& path, std::string_view cause) {
  return MakeError(absl::StatusCode::kInvalidArgument, "cannot use {}: {}", path, cause);
}

absl::StatusOr<OpenSslPointer<SSL_CTX>> BuildContext(const SystemOptions& options, const std::string& ca_pem,
                                                     const std::string& certificate_pem, const std::string& key_pem) {
  const auto authorities = ParseCertificates(ca_pem);
  const auto chain = ParseCertificates(certificate_pem);
  const auto key = ParsePrivateKey(key_pem);
  if (authorities.empty() || chain.empty()) {
    return MakeCredentialError(authorities.empty() ? options.ca_file : options.certificate_file,
                               "it contains no PEM certificate");
  }
  if (key == nullptr) {
    return MakeCredentialError(options.key_file, "it contains no unencrypted PEM private key");
  }

  OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  HEXAD_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) == 1 &&
                  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256") == 1,
              "{}", TakeOpenSslError());
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);

  // The store starts empty, so the system's public authorities are not trusted.
  X509_STORE* store = SSL_CTX_get_cert_store(context.get());
  for (const auto& authority : authorities) {
    X509_STORE_add_cert(store, authority.get());
  }
  if (SSL_CTX_use_cert_and_key(context.get(), chain.front().get(), key.get(), nullptr, 1) != 1) {
    return MakeCredentialError(options.certificate_file + " with " + options.key_file, TakeOpenSslError());
  }
  for (size_t index = 1; index < chain.size(); ++index) {
    SSL_CTX_add1_chain_cert(context.get(), chain[index].get());
  }

  // Every peer would reject a certificate that fails this check, with a less useful message.
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), static_cast<void*>(&intermediates));
  const OpenSslPointer<X509_STORE_CTX> verification(X509_STORE_CTX_new());
  X509_STORE_CTX_init(verification.get(), store, chain.front().get(), intermediates);
  if (X509_verify_cert(verification.get()) != 1) {
    return MakeCredentialError(options.certificate_file + " with " + options.ca_file,
                               X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get())));
  }
  return context;
}

int64_t GetExpiryUnixSeconds(const X509* certificate) {
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry);
  return timegm(&expiry);
}

}  // namespace

absl::Status TlsContext::LoadFiles() {
  std::array<std::string, 3> contents;
  HEXAD_ASSIGN_OR_RETURN(contents[0], ReadWholeFile(options_.ca_file));
  HEXAD_ASSIGN_OR_RETURN(contents[1], ReadWholeFile(options_.certificate_file));
  HEXAD_ASSIGN_OR_RETURN(contents[2], ReadWholeFile(options_.key_file));
  if (const std::scoped_lock lock(mutex_); context_ != nullptr && contents == loaded_contents_) {
    return absl::OkStatus();
  }
  HEXAD_ASSIGN_OR_RETURN(auto context, BuildContext(options_, contents[0], contents[1], contents[2]));

  const std::scoped_lock lock(mutex_);
  if (context_ != nullptr) {
    spdlog::info("reloaded the TLS certificate {}", options_.certificate_file);
  }
  expiry_unix_seconds_ = GetExpiryUnixSeconds(SSL_CTX_get0_certificate(context.get()));
  loaded_contents_ = std::move(contents);
  context_ = std::move(context);
  return absl::OkStatus();
}

absl::StatusOr<OpenSslPointer<SSL>> TlsContext::CreateSession(TlsRole role) {
  std::unique_lock lock(mutex_);
  if (context_ == nullptr) {
    return absl::FailedPreconditionError("TLS requires ca_file, certificate_file and key_file");
  }
  OpenSslPointer<SSL> session(SSL_new(context_.get()));
  lock.unlock();
  HEXAD_CHECK(session != nullptr, "{}", TakeOpenSslError());
  if (role == TlsRole::kPublicServer) {
    SSL_set_max_send_fragment(session.get(), kMaxPublicRecordBytes);
  } else {
    SSL_set_verify(session.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_set_default_read_buffer_len(session.get(), kPeerReadBufferBytes);
  }
  // Most connections are idle, and a buffer that another has just freed is still in the processor's cache.
  SSL_set_mode(session.get(), SSL_MODE_RELEASE_BUFFERS);
  if (role == TlsRole::kMutualClient) {
    SSL_set_connect_state(session.get());
  } else {
    SSL_set_accept_state(session.get());
  }
  return session;
}

OpenSslPointer<SSL_CTX> TlsContext::ShareContext() {
  const std::scoped_lock lock(mutex_);
  HEXAD_CHECK(context_ != nullptr && SSL_CTX_up_ref(context_.get()) == 1, "the process has no certificate");
  return OpenSslPointer<SSL_CTX>(context_.get());
}

void TlsContext::CollectMetrics(MetricSink& sink) {
  const std::scoped_lock lock(mutex_);
  sink.AddGauge("hexad_certificate_expiry_timestamp_seconds", "Unix time at which the TLS certificate in use expires.",
                expiry_unix_seconds_);
}

std::string ComputeChannelBinding(const SSL& session) {
  X509* certificate = SSL_get_certificate(&session);
  int algorithm = NID_undef;
  X509_get_signature_info(certificate, &algorithm, nullptr, nullptr, nullptr);
  if (algorithm == NID_md5 || algorithm == NID_sha1 || algorithm == NID_undef) {
    algorithm = NID_sha256;
  }
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  X509_digest(certificate, EVP_get_digestbynid(algorithm), digest.data(), &size);
  return {digest.begin(), digest.begin() + size};
}

}  // namespace hexad
