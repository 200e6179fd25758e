#include "runtime/certificates.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "runtime/check.h"
#include "runtime/system/file_descriptor.h"
#include "runtime/system/openssl_support.h"

namespace hexad {
namespace {

// Validity starts in the past, so that a machine whose clock is behind accepts a new certificate.
constexpr std::chrono::seconds kClockSkewAllowance = std::chrono::hours(24);
constexpr int kSerialNumberBits = 127;

struct Extension {
  int identifier;
  std::string value;
};

absl::Status CheckCall(bool succeeded, std::string_view operation) {
  return succeeded ? absl::OkStatus()
                   : MakeError(absl::StatusCode::kInvalidArgument, "cannot {}: {}", operation, TakeOpenSslError());
}

template <typename Writer>
std::string EncodePem(const Writer& write) {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  HEXAD_CHECK(write(output.get()) == 1, "{}", TakeOpenSslError());
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

// A null `issuer` and `issuer_key` make the certificate self-signed.
absl::StatusOr<Credentials> CreateCredentials(const std::string& common_name, std::string_view unit,
                                              const std::vector<Extension>& extensions, std::chrono::seconds validity,
                                              X509* issuer, EVP_PKEY* issuer_key) {
  const OpenSslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"));
  const OpenSslPointer<X509> owned_certificate(X509_new());
  const OpenSslPointer<BIGNUM> serial_number(BN_new());
  X509* certificate = owned_certificate.get();
  HEXAD_RETURN_IF_ERROR(CheckCall(key != nullptr && certificate != nullptr, "generate a key"));
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }

  const auto* name_bytes = reinterpret_cast<const unsigned char*>(common_name.c_str());
  HEXAD_RETURN_IF_ERROR(CheckCall(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                                             MBSTRING_UTF8, name_bytes, -1, -1, 0) == 1,
                                  fmt::format("use \"{}\" as a certificate's common name", common_name)));
  HEXAD_RETURN_IF_ERROR(CheckCall(
      unit.empty() ||
          X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_organizationalUnitName, MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(unit.data()), std::ssize(unit), -1, 0) == 1,
      "set a certificate's kind"));
  HEXAD_RETURN_IF_ERROR(
      CheckCall(X509_set_version(certificate, X509_VERSION_3) == 1 &&
                    BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
                    BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
                    X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkewAllowance.count()) != nullptr &&
                    X509_gmtime_adj(X509_getm_notAfter(certificate), validity.count()) != nullptr &&
                    X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
                    X509_set_pubkey(certificate, key.get()) == 1,
                "set a certificate's fields"));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    HEXAD_RETURN_IF_ERROR(CheckCall(extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1,
                                    fmt::format("add the certificate extension \"{}\"", value)));
  }
  HEXAD_RETURN_IF_ERROR(CheckCall(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "sign a certificate"));

  return Credentials{
      .certificate_pem = EncodePem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }),
      .key_pem = EncodePem([&](BIO* output) {
        return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      }),
  };
}

absl::StatusOr<std::string> FormatAlternativeName(const std::string& host) {
  if (in6_addr address{};
      inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "IP:" + host;
  }
  // OpenSSL parses the value as a list, so a comma in `host` would add a name.
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("-._*").find(character) != std::string_view::npos;
  };
  if (host.empty() || !std::ranges::all_of(host, is_name_character)) {
    return MakeError(absl::StatusCode::kInvalidArgument, "host \"{}\" is neither a DNS name nor an IP address", host);
  }
  return "DNS:" + host;
}

// Empty if the subject has no such entry.
std::string ReadSubjectEntry(const X509& certificate, int identifier) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, identifier, -1);
  if (index < 0) {
    return "";
  }
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)), static_cast<size_t>(ASN1_STRING_length(value))};
}

}  // namespace

CertificateHolder ReadCertificateHolder(const X509& certificate) {
  std::tm validity_start{};
  ASN1_TIME_to_tm(X509_get0_notBefore(&certificate), &validity_start);
  return {.name = ReadSubjectEntry(certificate, NID_commonName),
          .kind = ParseHolderKind(ReadSubjectEntry(certificate, NID_organizationalUnitName)),
          .issue_unix_seconds = timegm(&validity_start) + kClockSkewAllowance.count()};
}

bool MatchesHost(X509& certificate, const std::string& host) {
  return X509_check_ip_asc(&certificate, host.c_str(), 0) == 1 ||
         X509_check_host(&certificate, host.data(), host.size(), 0, nullptr) == 1;
}

std::string ReadCertificateHost(const X509& certificate) {
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)),
      &GENERAL_NAMES_free);
  if (names == nullptr || sk_GENERAL_NAME_num(names.get()) == 0) return "";
  int type = 0;
  const auto* value =
      static_cast<const ASN1_STRING*>(GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), 0), &type));
  if (type != GEN_DNS && type != GEN_IPADD) return "";
  const unsigned char* data = ASN1_STRING_get0_data(value);
  const auto size = static_cast<size_t>(ASN1_STRING_length(value));
  if (type == GEN_DNS) return {reinterpret_cast<const char*>(data), size};
  if (size != sizeof(in_addr) && size != sizeof(in6_addr)) return "";
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(size == sizeof(in_addr) ? AF_INET : AF_INET6, data, text.data(), text.size());
  return text.data();
}

bool IsSameHost(const std::string& left, const std::string& right) {
  std::array<unsigned char, sizeof(in6_addr)> left_address{};
  std::array<unsigned char, sizeof(in6_addr)> right_address{};
  return absl::EqualsIgnoreCase(left, right) ||
         (inet_pton(AF_INET6, left.c_str(), left_address.data()) == 1 &&
          inet_pton(AF_INET6, right.c_str(), right_address.data()) == 1 && left_address == right_address);
}

absl::StatusOr<Credentials> GenerateCertificateAuthority(const std::string& common_name,
                                                         std::chrono::seconds validity) {
  return CreateCredentials(common_name, "",
                           {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                            {NID_key_usage, "critical,keyCertSign,cRLSign"},
                            {NID_subject_key_identifier, "hash"}},
                           validity, nullptr, nullptr);
}

absl::StatusOr<Credentials> IssueCertificate(const Credentials& authority, const std::string& common_name,
                                             const std::vector<std::string>& hosts, std::chrono::seconds validity,
                                             HolderKind kind) {
  const auto issuers = ParseCertificates(authority.certificate_pem);
  const auto issuer_key = ParsePrivateKey(authority.key_pem);
  if (issuers.empty() || issuer_key == nullptr) {
    return absl::InvalidArgumentError("the certificate authority needs a PEM certificate and an unencrypted PEM key");
  }
  HEXAD_RETURN_IF_ERROR(CheckCall(X509_check_private_key(issuers.front().get(), issuer_key.get()) == 1,
                                  "use the certificate authority's key"));

  std::vector<Extension> extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                       {NID_key_usage, "critical,digitalSignature"},
                                       {NID_ext_key_usage, "serverAuth,clientAuth"},
                                       {NID_subject_key_identifier, "hash"},
                                       {NID_authority_key_identifier, "keyid"}};
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    HEXAD_ASSIGN_OR_RETURN(names.emplace_back(), FormatAlternativeName(host));
  }
  if (kind == HolderKind::kEtcd) {
    names.push_back(fmt::format("DNS:{}", kEtcdMemberHostName));
  }
  if (!names.empty()) {
    extensions.push_back({NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))});
  }
  return CreateCredentials(common_name, FormatHolderKind(kind), extensions, validity, issuers.front().get(),
                           issuer_key.get());
}

absl::Status WriteCredentials(const Credentials& credentials, const std::string& certificate_file,
                              const std::string& key_file) {
  HEXAD_RETURN_IF_ERROR(ReplaceFileDurably(key_file, credentials.key_pem, 0600));
  return ReplaceFileDurably(certificate_file, credentials.certificate_pem, 0644);
}

}  // namespace hexad
