#include "runtime/system/tls_authenticator.h"

#include "runtime/certificates.h"
#include "runtime/check.h"

namespace hexad {
namespace {

// A signature is the signer's certificate in DER, and then the signature of the statement with this prefix, which
// nothing that TLS signs has.
constexpr std::string_view kStatementPrefix = "hexad statement\n";

using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

const unsigned char* GetBytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

}  // namespace

CertificateHolder TlsAuthenticator::GetOwnHolder() {
  return ReadCertificateHolder(*SSL_CTX_get0_certificate(tls_context_.ShareContext().get()));
}

std::string TlsAuthenticator::SignStatement(std::string_view statement) {
  const OpenSslPointer<SSL_CTX> context = tls_context_.ShareContext();
  const X509* certificate = SSL_CTX_get0_certificate(context.get());
  EVP_PKEY* key = SSL_CTX_get0_privatekey(context.get());
  const std::string message = fmt::format("{}{}", kStatementPrefix, statement);

  const size_t certificate_bytes = i2d_X509(certificate, nullptr);
  size_t signature_bytes = EVP_PKEY_get_size(key);
  std::string signature(certificate_bytes + signature_bytes, '\0');
  auto* output = reinterpret_cast<unsigned char*>(signature.data());
  const DigestContext digest(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  HEXAD_CHECK(i2d_X509(certificate, &output) > 0 &&
                  EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key) == 1 &&
                  EVP_DigestSign(digest.get(), output, &signature_bytes, GetBytes(message), message.size()) == 1,
              "{}", TakeOpenSslError());
  signature.resize(certificate_bytes + signature_bytes);
  return signature;
}

absl::StatusOr<CertificateHolder> TlsAuthenticator::VerifyStatement(std::string_view statement,
                                                                    std::string_view signature) {
  const OpenSslPointer<SSL_CTX> context = tls_context_.ShareContext();
  const std::string message = fmt::format("{}{}", kStatementPrefix, statement);
  const unsigned char* input = GetBytes(signature);
  const unsigned char* input_end = input + signature.size();
  const OpenSslPointer<X509> certificate(d2i_X509(nullptr, &input, std::ssize(signature)));
  const OpenSslPointer<X509_STORE_CTX> verification(X509_STORE_CTX_new());
  const DigestContext digest(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (certificate == nullptr ||
      X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context.get()), certificate.get(), nullptr) != 1 ||
      X509_verify_cert(verification.get()) != 1 ||
      EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr, X509_get0_pubkey(certificate.get())) != 1 ||
      EVP_DigestVerify(digest.get(), input, input_end - input, GetBytes(message), message.size()) != 1) {
    TakeOpenSslError();
    return absl::PermissionDeniedError("the signature is missing or invalid");
  }
  return ReadCertificateHolder(*certificate);
}

}  // namespace hexad
