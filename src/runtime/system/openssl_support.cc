#include "runtime/system/openssl_support.h"

#include <openssl/err.h>
#include <openssl/pem.h>

namespace hexad {
namespace {

// OpenSSL's default callback prompts on the terminal.
int RefusePassphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) { return -1; }

}  // namespace

std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

std::vector<OpenSslPointer<X509>> ParseCertificates(std::string_view pem) {
  const OpenSslPointer<BIO> input(BIO_new_mem_buf(pem.data(), pem.size()));
  std::vector<OpenSslPointer<X509>> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, &RefusePassphrase, nullptr)) {
    certificates.emplace_back(certificate);
  }
  ERR_clear_error();
  return certificates;
}

OpenSslPointer<EVP_PKEY> ParsePrivateKey(std::string_view pem) {
  const OpenSslPointer<BIO> input(BIO_new_mem_buf(pem.data(), pem.size()));
  OpenSslPointer<EVP_PKEY> key(PEM_read_bio_PrivateKey(input.get(), nullptr, &RefusePassphrase, nullptr));
  ERR_clear_error();
  return key;
}

}  // namespace hexad
