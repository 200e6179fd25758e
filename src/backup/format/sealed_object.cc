#include "backup/format/sealed_object.h"

#include <openssl/evp.h>

#include <cstring>
#include <memory>

#include "protocol/encoding.h"
#include "protocol/format_version.h"
#include "runtime/check.h"

namespace hexad::backup {
namespace {

constexpr std::string_view kMagic = "HXBACKUP";
constexpr size_t kSaltBytes = 32;
constexpr size_t kPreambleBytes = kMagic.size() + 2 * sizeof(uint32_t) + kSaltBytes;
constexpr size_t kTagBytes = 16;
// One request returns most headers, and the whole of a small object.
constexpr size_t kFirstReadBytes = size_t{32} << 10;
constexpr size_t kMaxHeaderBytes = size_t{1} << 30;
constexpr size_t kIdDigitCount = 16;

using Cipher = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

// Encrypts or decrypts `input` into `output`, except for the tag.
Cipher RunCipher(const BackupKey::Bytes& key, uint64_t offset, bool is_encrypting, std::string_view input,
                 char* output) {
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &offset, sizeof offset);
  Cipher cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size = 0;
  HEXAD_CHECK(
      cipher != nullptr &&
      EVP_CipherInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, key.data(), nonce.data(), is_encrypting) == 1 &&
      EVP_CipherUpdate(cipher.get(), reinterpret_cast<unsigned char*>(output), &size,
                       reinterpret_cast<const unsigned char*>(input.data()), static_cast<int>(input.size())) == 1);
  return cipher;
}

bool FinishCipher(const Cipher& cipher) {
  unsigned char unused_output = 0;
  int size = 0;
  return EVP_CipherFinal_ex(cipher.get(), &unused_output, &size) == 1;
}

void AppendEncrypted(const BackupKey::Bytes& key, std::string_view plaintext, std::string& object) {
  const size_t offset = object.size();
  object.resize(offset + plaintext.size() + kTagBytes);
  const Cipher cipher = RunCipher(key, offset, /*is_encrypting=*/true, plaintext, &object[offset]);
  HEXAD_CHECK(FinishCipher(cipher) && EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes,
                                                          &object[offset + plaintext.size()]) == 1);
}

absl::Status MakeTruncationError(const std::string& path) {
  return MakeError(absl::StatusCode::kDataLoss, "the backup object {} is truncated", path);
}

// Removes `size` bytes and their tag from `input`, which begins at `offset` of the object.
absl::StatusOr<std::string> ConsumeEncrypted(const BackupKey::Bytes& key, const std::string& path, uint64_t offset,
                                             size_t size, std::string_view& input) {
  std::string_view ciphertext;
  std::array<char, kTagBytes> tag{};
  if (!ConsumeBytes(input, size, ciphertext) || !ConsumeFixed(input, tag)) return MakeTruncationError(path);
  std::string plaintext(size, '\0');
  const Cipher cipher = RunCipher(key, offset, /*is_encrypting=*/false, ciphertext, plaintext.data());
  if (EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) == 1 && FinishCipher(cipher)) {
    return plaintext;
  }
  return MakeError(absl::StatusCode::kDataLoss,
                   "the backup object {} is altered at offset {}, or was written under another name or key", path,
                   offset);
}

BackupKey::Bytes DeriveObjectKey(const BackupKey& key, std::string_view object, std::string_view path) {
  return key.DeriveKey(std::string(object.substr(0, kPreambleBytes)).append(path));
}

}  // namespace

absl::StatusOr<std::vector<std::string>> SealedObject::ReadBlocks(size_t first_index, size_t end_index) const {
  HEXAD_CHECK(first_index < end_index && end_index < offsets_.size());
  const uint64_t begin = offsets_[first_index];
  std::string bytes;
  if (offsets_[end_index] <= prefix_.size()) {
    bytes = prefix_.substr(begin);
  } else {
    HEXAD_ASSIGN_OR_RETURN(bytes, store_->ReadObject(path_, begin, offsets_[end_index] - begin));
  }
  std::string_view input = bytes;
  std::vector<std::string> blocks;
  for (size_t index = first_index; index < end_index; ++index) {
    HEXAD_ASSIGN_OR_RETURN(blocks.emplace_back(),
                           ConsumeEncrypted(key_, path_, offsets_[index], header_.block_sizes(index), input));
  }
  return blocks;
}

absl::Status SealedObject::CheckEnd() const {
  uint64_t size = prefix_.size();
  if (size >= kFirstReadBytes) {
    HEXAD_ASSIGN_OR_RETURN(const std::string excess, store_->ReadObject(path_, offsets_.back(), 1));
    size = offsets_.back() + excess.size();
  }
  if (size <= offsets_.back()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kDataLoss, "the backup object {} is longer than it was written", path_);
}

absl::Status ArchiveStore::WriteObject(const std::string& name, ObjectContents contents) const {
  contents.header.clear_block_sizes();
  size_t block_bytes = 0;
  for (const std::string& block : contents.blocks) {
    contents.header.add_block_sizes(block.size());
    block_bytes += block.size() + kTagBytes;
  }
  const std::string header = contents.header.SerializeAsString();
  std::string object(kMagic);
  object.reserve(kPreambleBytes + header.size() + kTagBytes + block_bytes);
  AppendFixed<uint32_t>(kFormatVersion, object);
  AppendFixed<uint32_t>(header.size(), object);
  object += GenerateRandomBytes(kSaltBytes);
  const std::string path = directory_ + name;
  const BackupKey::Bytes key = DeriveObjectKey(key_, object, path);
  AppendEncrypted(key, header, object);
  for (std::string& block : contents.blocks) AppendEncrypted(key, std::exchange(block, {}), object);
  return store_->CreateObject(path, object);
}

absl::StatusOr<SealedObject> ArchiveStore::OpenObject(const std::string& name) const {
  SealedObject object;
  object.store_ = store_;
  const std::string& path = object.path_ = directory_ + name;
  absl::StatusOr<std::string> prefix = store_->ReadObject(path, 0, kFirstReadBytes);
  if (absl::IsNotFound(prefix.status())) {
    return MakeError(absl::StatusCode::kNotFound, "the backup object {} is missing", path);
  }
  HEXAD_ASSIGN_OR_RETURN(object.prefix_, std::move(prefix));
  std::string_view input = object.prefix_;
  std::string_view magic;
  uint32_t version = 0;
  uint32_t header_bytes = 0;
  if (!ConsumeBytes(input, kMagic.size(), magic) || !ConsumeFixed(input, version) ||
      !ConsumeFixed(input, header_bytes) || input.size() < kSaltBytes) {
    return MakeTruncationError(path);
  }
  if (magic != kMagic || header_bytes > kMaxHeaderBytes) {
    return MakeError(absl::StatusCode::kDataLoss, "the object {} is altered, or is not part of a Hexad backup", path);
  }
  if (version > kFormatVersion) {
    return MakeError(absl::StatusCode::kDataLoss,
                     "the backup object {} is altered, or has format version {}, and this build reads at most {}", path,
                     version, kFormatVersion);
  }
  const uint64_t header_end = kPreambleBytes + header_bytes + kTagBytes;
  if (object.prefix_.size() == kFirstReadBytes && header_end > kFirstReadBytes) {
    HEXAD_ASSIGN_OR_RETURN(const std::string rest,
                           store_->ReadObject(path, kFirstReadBytes, header_end - kFirstReadBytes));
    object.prefix_ += rest;
  }
  object.key_ = DeriveObjectKey(key_, object.prefix_, path);
  input = std::string_view(object.prefix_).substr(kPreambleBytes);
  HEXAD_ASSIGN_OR_RETURN(const std::string header,
                         ConsumeEncrypted(object.key_, path, kPreambleBytes, header_bytes, input));
  if (!object.header_.ParseFromString(header) ||
      object.header_.block_sizes_size() != object.header_.block_first_segments_size()) {
    return MakeError(absl::StatusCode::kDataLoss, "the header of the backup object {} is malformed", path);
  }
  object.offsets_ = {header_end};
  for (const uint32_t size : object.header_.block_sizes()) {
    object.offsets_.push_back(object.offsets_.back() + size + kTagBytes);
  }
  return object;
}

std::string FormatArchiveDirectory(uint64_t volume_id, const BackupKey& key) {
  return fmt::format("{:016x}-{}/", volume_id, key.GetId());
}

bool IsArchiveDirectory(std::string_view name) {
  const auto is_id = [](std::string_view digits) {
    return digits.find_first_not_of("0123456789abcdef") == std::string_view::npos;
  };
  return name.size() == 2 * (kIdDigitCount + 1) && name[kIdDigitCount] == '-' && name.ends_with('/') &&
         is_id(name.substr(0, kIdDigitCount)) && is_id(name.substr(kIdDigitCount + 1, kIdDigitCount));
}

bool IsArchiveOfKey(std::string_view directory, const BackupKey& key) {
  return IsArchiveDirectory(directory) && directory.ends_with(key.GetId() + '/');
}

absl::StatusOr<std::vector<std::string>> ListArchiveDirectories(ObjectStore& store, const BackupKey& key) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries, store.ListObjects(""));
  std::vector<std::string> directories;
  size_t backup_count = 0;
  for (const ObjectInfo& entry : entries) {
    backup_count += IsArchiveDirectory(entry.name) ? 1 : 0;
    if (IsArchiveOfKey(entry.name, key)) directories.push_back(entry.name);
  }
  if (!directories.empty()) return directories;
  if (backup_count == 0) return absl::NotFoundError("the store holds no backup");
  return MakeError(absl::StatusCode::kNotFound, "the backup key is wrong: it opens none of the store's {} backups",
                   backup_count);
}

}  // namespace hexad::backup
