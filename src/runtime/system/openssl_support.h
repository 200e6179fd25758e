#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace hexad {

struct OpenSslDeleter {
  void operator()(BIGNUM* object) const { BN_free(object); }
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
};

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter>;

// Describes the calling thread's earliest OpenSSL error, and clears its error queue.
std::string TakeOpenSslError();

// Returns the certificates that precede the first malformed one.
std::vector<OpenSslPointer<X509>> ParseCertificates(std::string_view pem);
// Returns null for a malformed or encrypted key.
OpenSslPointer<EVP_PKEY> ParsePrivateKey(std::string_view pem);

}  // namespace hexad
