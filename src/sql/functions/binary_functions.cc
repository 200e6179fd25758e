// Hashes, encodings of bytes, and random UUIDs.
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <array>
#include <bit>

#include "absl/strings/escaping.h"
#include "runtime/check.h"
#include "sql/functions/registry.h"
#include "sql/parser/syntax.h"
#include "sql/types/conversion.h"
#include "sql/types/text.h"

namespace hexad::sql {
namespace {

using enum TypeId;

template <const EVP_MD* (*GetAlgorithm)()>
Value ComputeDigest(const Arguments& arguments) {
  const std::string& input = arguments.GetText(0);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int size = 0;
  if (EVP_Digest(input.data(), input.size(), digest.data(), &size, GetAlgorithm(), nullptr) != 1) {
    throw Error(sql_state::kInternalError, "OpenSSL cannot compute the digest {}", EVP_MD_get0_name(GetAlgorithm()));
  }
  const std::string bytes(digest.begin(), digest.begin() + size);
  return arguments.GetResultType() == kText ? absl::BytesToHexString(bytes) : bytes;
}

// Bob Jenkins's lookup3, with the initial state and the last block of PostgreSQL's variant. Applications derive the
// keys of advisory locks from it, so the values must be the same.
Value HashText(const Arguments& arguments) {
  constexpr size_t kBlockBytes = 12;
  std::string_view text = arguments.GetText(0);
  std::array<uint32_t, 3> state{};
  state.fill(0x9e3779b9 + static_cast<uint32_t>(text.size()) + 3923095);
  const auto add_bytes = [&](std::string_view block) {
    for (size_t index = 0; index < block.size(); ++index) {
      const size_t position = index >= 8 && block.size() < kBlockBytes ? index + 1 : index;
      state[position / 4] += uint32_t{static_cast<uint8_t>(block[index])} << (8 * (position % 4));
    }
  };
  for (; text.size() >= kBlockBytes; text.remove_prefix(kBlockBytes)) {
    add_bytes(text.substr(0, kBlockBytes));
    for (size_t step = 0; const int rotation : {4, 6, 8, 16, 19, 4}) {
      uint32_t& source = state[(step + 2) % 3];
      state[step % 3] = (state[step % 3] - source) ^ std::rotl(source, rotation);
      source += state[++step % 3];
    }
  }
  add_bytes(text);
  for (size_t step = 2; const int rotation : {14, 11, 25, 16, 4, 14, 24}) {
    const uint32_t source = state[(step + 2) % 3];
    state[step % 3] = (state[step % 3] ^ source) - std::rotl(source, rotation);
    ++step;
  }
  return int64_t{static_cast<int32_t>(state[2])};
}

enum class Encoding { kHex, kBase64, kEscape };

Encoding GetEncoding(const Arguments& arguments) {
  const std::string& name = arguments.GetText(1);
  if (EqualsIgnoringCase(name, "hex")) return Encoding::kHex;
  if (EqualsIgnoringCase(name, "base64")) return Encoding::kBase64;
  if (EqualsIgnoringCase(name, "escape")) return Encoding::kEscape;
  throw Error(sql_state::kInvalidParameterValue, "unrecognized encoding: {}", QuoteInput(name));
}

Value EncodeBytes(const Arguments& arguments) {
  constexpr size_t kBase64LineBytes = 57;
  const std::string& bytes = arguments.GetText(0);
  std::string text;
  switch (GetEncoding(arguments)) {
    case Encoding::kHex:
      text = absl::BytesToHexString(bytes);
      break;
    case Encoding::kBase64:
      for (size_t offset = 0; offset < bytes.size(); offset += kBase64LineBytes) {
        text += absl::Base64Escape(bytes.substr(offset, kBase64LineBytes));
        if (offset + kBase64LineBytes <= bytes.size()) text += '\n';
      }
      break;
    case Encoding::kEscape:
      for (const char byte : bytes) {
        const auto code = static_cast<uint8_t>(byte);
        text += code == 0 || code >= 0x80 ? fmt::format("\\{:03o}", code) : std::string(byte == '\\' ? 2 : 1, byte);
      }
  }
  CheckValueSize(text.size());
  return text;
}

Value DecodeBytes(const Arguments& arguments) {
  std::string text = arguments.GetText(0);
  std::string bytes;
  switch (GetEncoding(arguments)) {
    case Encoding::kHex:
      ParseBytea("\\x" + text, bytes);
      break;
    case Encoding::kBase64:
      std::erase_if(text, IsSpace);
      if (text.size() % 4 != 0 || text.find('.') != std::string::npos || !absl::Base64Unescape(text, &bytes)) {
        throw Error(sql_state::kInvalidParameterValue, "invalid base64 sequence");
      }
      break;
    case Encoding::kEscape:
      if (text.starts_with("\\x")) ThrowInvalidSyntax(kBytea, text);
      ParseBytea(text, bytes);
  }
  return bytes;
}

void CheckCharacterSet(std::string_view name) {
  RejectFeatureIf(!EqualsIgnoringCase(name, "UTF8") && !EqualsIgnoringCase(name, "UTF-8"),
                  "an encoding other than UTF8");
}

void CheckConstantCharacterSet(const Expression& call) {
  if (const std::string* name = FindConstantText(call, 1)) CheckCharacterSet(*name);
}

Value ConvertCharacterSet(const Arguments& arguments) {
  CheckCharacterSet(arguments.GetText(1));
  ValidateText(arguments.GetText(0));
  return arguments[0];
}

// Version 4. Applications use these as tokens, so they come from the cryptographic generator.
Value GenerateUuid(const Arguments&) {
  std::array<unsigned char, kUuidBytes> bytes{};
  HEXAD_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  bytes[6] = (bytes[6] & 0x0f) | 0x40;
  bytes[8] = (bytes[8] & 0x3f) | 0x80;
  return std::string(bytes.begin(), bytes.end());
}

}  // namespace

void AddBinaryFunctions(FunctionList& list) {
  for (const TypeId type : {kText, kBytea}) {
    list.push_back({"md5", {type}, kText, ComputeDigest<EVP_md5>});
    list.push_back({.name = type == kText ? "convert_to" : "convert_from",
                    .argument_types = {type, kName},
                    .result_type = type == kText ? kBytea : kText,
                    .call = ConvertCharacterSet,
                    .volatility = Volatility::kStable,
                    .check_constants = CheckConstantCharacterSet});
  }
  list.push_back({"sha224", {kBytea}, kBytea, ComputeDigest<EVP_sha224>});
  list.push_back({"sha256", {kBytea}, kBytea, ComputeDigest<EVP_sha256>});
  list.push_back({"sha384", {kBytea}, kBytea, ComputeDigest<EVP_sha384>});
  list.push_back({"sha512", {kBytea}, kBytea, ComputeDigest<EVP_sha512>});
  list.push_back({"hashtext", {kText}, kInt4, HashText});
  list.push_back({"encode", {kBytea, kText}, kText, EncodeBytes});
  list.push_back({"decode", {kText, kText}, kBytea, DecodeBytes});
  list.push_back({"gen_random_uuid", {}, kUuid, GenerateUuid, Volatility::kVolatile});
}

}  // namespace hexad::sql
