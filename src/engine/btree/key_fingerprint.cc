#include "engine/btree/key_fingerprint.h"

#include <openssl/evp.h>

#include <algorithm>

#include "runtime/check.h"

namespace hexad::engine {

// The last byte is the size of a short key, or the size of the fingerprint for a digest.
KeyFingerprint ComputeKeyFingerprint(std::string_view key) {
  KeyFingerprint fingerprint{};
  if (key.size() < fingerprint.size()) {
    std::ranges::copy(key, fingerprint.begin());
  } else {
    static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
    std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
    HEXAD_CHECK(EVP_Digest(key.data(), key.size(), digest.data(), nullptr, kAlgorithm, nullptr) == 1);
    std::copy_n(digest.begin(), fingerprint.size(), fingerprint.begin());
  }
  fingerprint.back() = std::min(key.size(), fingerprint.size());
  return fingerprint;
}

}  // namespace hexad::engine
