#include "runtime/system/openssl_support.h"
#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

using CertificatesTest = RuntimeTest;
using enum absl::StatusCode;

TEST_F(CertificatesTest, CertificateNamesItsHostsAndBothPurposes) {
  const Credentials credentials = GetValue(IssueCertificate(authority_, "node", {"db.example", "10.1.2.3", "::1"}));
  const auto chain = ParseCertificates(credentials.certificate_pem);
  X509* certificate = chain.at(0).get();
  EXPECT_EQ(X509_check_host(certificate, "db.example", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_host(certificate, "other.example", 0, 0, nullptr), 0);
  EXPECT_EQ(X509_check_ip_asc(certificate, "10.1.2.3", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate, "::1", 0), 1);
  EXPECT_EQ(X509_get_extended_key_usage(certificate), XKU_SSL_SERVER | XKU_SSL_CLIENT);
  EXPECT_EQ(X509_check_ca(certificate), 0);
}

TEST_F(CertificatesTest, RejectsInvalidInput) {
  EXPECT_THAT(IssueCertificate(authority_, "node", {"a,DNS:b"}).status(), HasError(kInvalidArgument, "a,DNS:b"));
  EXPECT_THAT(IssueCertificate(authority_, std::string(65, 'n'), {}).status(), HasError(kInvalidArgument, "name"));
  EXPECT_THAT(IssueCertificate({}, "node", {}).status(), HasError(kInvalidArgument, "PEM"));
  const Credentials mismatched{authority_.certificate_pem, GetValue(GenerateCertificateAuthority("other")).key_pem};
  EXPECT_THAT(IssueCertificate(mismatched, "node", {}).status(), HasError(kInvalidArgument, "key"));
}

TEST_F(CertificatesTest, KeyFileIsPrivateAndReadsBack) {
  using std::filesystem::perms;
  ASSERT_THAT(WriteCredentials(authority_, directory_ / "ca.pem", directory_ / "ca.key"), IsOk());
  EXPECT_EQ(std::filesystem::status(directory_ / "ca.key").permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(GetValue(ReadWholeFile(directory_ / "ca.key")), authority_.key_pem);
}

TEST_F(CertificatesTest, CertificateAndKeyMayShareAFile) {
  SystemOptions options = WriteTlsFiles("node", authority_);
  const std::string pem = GetValue(ReadWholeFile(options.certificate_file)) + GetValue(ReadWholeFile(options.key_file));
  ASSERT_THAT(ReplaceFileDurably(options.key_file, pem, 0600), IsOk());
  options.certificate_file = options.key_file;
  EXPECT_THAT(CreateSystemEnvironment(options).status(), IsOk());
}

TEST_F(CertificatesTest, EnvironmentRefusesUnusableFiles) {
  EXPECT_THAT(CreateSystemEnvironment(WriteTlsFiles("expired", authority_, -1h)).status(),
              HasError(kInvalidArgument, "expired"));
  SystemOptions options = WriteTlsFiles("node", authority_);
  options.key_file = WriteTlsFiles("other", authority_).key_file;
  EXPECT_THAT(CreateSystemEnvironment(options).status(), HasError(kInvalidArgument, "other.key"));
  options.key_file = directory_ / "missing.key";
  EXPECT_THAT(CreateSystemEnvironment(options).status(), HasError(kNotFound, "missing.key"));
}

}  // namespace
}  // namespace hexad
