#include "backup/format/backup_key.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <span>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "runtime/check.h"

namespace hexad::backup {

std::string GenerateRandomBytes(size_t size) {
  std::string bytes(size, '\0');
  HEXAD_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(size)) == 1);
  return bytes;
}

std::string BackupKey::GenerateText() { return absl::BytesToHexString(GenerateRandomBytes(sizeof(Bytes))) + '\n'; }

absl::StatusOr<BackupKey> BackupKey::Parse(std::string_view text) {
  const absl::string_view digits = absl::StripAsciiWhitespace({text.data(), text.size()});
  if (digits.size() != 2 * sizeof(Bytes) || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return MakeError(absl::StatusCode::kInvalidArgument, "a backup key has {} hexadecimal digits", 2 * sizeof(Bytes));
  }
  BackupKey key;
  std::ranges::copy(absl::HexStringToBytes(digits), key.secret_.begin());
  return key;
}

std::string BackupKey::GetId() const {
  const Bytes digest = DeriveKey("key id");
  return fmt::format("{:02x}", fmt::join(std::span(digest).first<8>(), ""));
}

BackupKey::Bytes BackupKey::DeriveKey(std::string_view context) const {
  Bytes key{};
  HEXAD_CHECK(HMAC(EVP_sha256(), secret_.data(), secret_.size(), reinterpret_cast<const unsigned char*>(context.data()),
                   context.size(), key.data(), nullptr) != nullptr);
  return key;
}

}  // namespace hexad::backup
