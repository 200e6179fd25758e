#include "backup/store/s3_signature.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <cctype>

#include "absl/strings/escaping.h"
#include "runtime/check.h"

namespace hexad::backup {
namespace {

const unsigned char* GetBytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

std::string ComputeSha256Hex(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(GetBytes(data), data.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return absl::BytesToHexString(digest);
}

std::string ComputeHmac(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HEXAD_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), GetBytes(data), data.size(),
                   reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

}  // namespace

std::string EncodeUri(std::string_view text, std::string_view kept_characters) {
  std::string encoded;
  for (const unsigned char character : text) {
    const bool is_kept = std::isalnum(character) != 0 || std::ranges::count(std::string_view("-._~"), character) > 0 ||
                         std::ranges::count(kept_characters, character) > 0;
    encoded += is_kept ? std::string(1, static_cast<char>(character)) : fmt::format("%{:02X}", character);
  }
  return encoded;
}

std::vector<std::string> SignRequest(UnsignedRequest request, const S3Credentials& credentials,
                                     const std::string& region, absl::Time time) {
  const std::string timestamp = absl::FormatTime("%Y%m%dT%H%M%SZ", time, absl::UTCTimeZone());
  const std::string body_hash = ComputeSha256Hex(request.body);
  request.headers["host"] = request.host;
  request.headers["x-amz-content-sha256"] = body_hash;
  request.headers["x-amz-date"] = timestamp;
  if (!credentials.session_token.empty()) request.headers["x-amz-security-token"] = credentials.session_token;
  std::vector<std::string> lines;
  std::vector<std::string> names;
  std::string canonical_headers;
  for (const auto& [name, value] : request.headers) {
    lines.push_back(fmt::format("{}: {}", name, value));
    names.push_back(name);
    canonical_headers += fmt::format("{}:{}\n", name, value);
  }
  const std::string canonical_request = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, request.path,
                                                    request.query, canonical_headers, fmt::join(names, ";"), body_hash);
  const std::vector<std::string> scope{timestamp.substr(0, timestamp.find('T')), region, "s3", "aws4_request"};
  std::string key = "AWS4" + credentials.secret_access_key;
  for (const std::string& component : scope) key = ComputeHmac(key, component);
  const std::string signature =
      ComputeHmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, fmt::join(scope, "/"),
                                   ComputeSha256Hex(canonical_request)));
  lines.push_back(fmt::format("authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                              credentials.access_key_id, fmt::join(scope, "/"), fmt::join(names, ";"),
                              absl::BytesToHexString(signature)));
  return lines;
}

}  // namespace hexad::backup
