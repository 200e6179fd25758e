#include "config/cluster_directory.h"

#include <boost/algorithm/string/replace.hpp>

#include "config/certificate_history.h"
#include "unit/config/test_support.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

class ClusterDirectoryTest : public TemporaryDirectoryTest {
 protected:
  ClusterDirectory InitializeCluster(const std::string& text = CreateMinimalClusterText()) {
    ClusterDirectory cluster = ClusterDirectory::Save(directory / kClusterFileName, text);
    cluster.Initialize();
    return cluster;
  }
};

TEST_F(ClusterDirectoryTest, OnlyOwnerCanReadSecrets) {
  InitializeCluster();
  for (const char* file :
       {"admin/ca.key", "admin/password", "admin/status_password", "admin/credentials.pem",
        "storage-a1/credentials.pem", "controller-a1/initial_verifier", "controller-a1/status_password"}) {
    EXPECT_EQ(fs::status(directory / file).permissions(), fs::perms::owner_read | fs::perms::owner_write) << file;
  }
}

TEST_F(ClusterDirectoryTest, ProcessFileHasSameSettingsAsClusterFile) {
  InitializeCluster("[defaults.storage]\nredo_memory = '64MiB'\n" + CreateMinimalClusterText() + "port = 9000\n");
  const Path file = directory / "storage-c2/process.toml";
  const ClusterConfig config = ParseClusterConfig(ParseToml(ReadFile(file), file), kTestMachine);
  const ProcessConfig& node = config.GetProcess(ProcessKind::kStorage, config.own_name);
  EXPECT_EQ(node.storage.address, "192.0.2.9:9000");
  EXPECT_EQ(node.storage.redo_memory_bytes, 64 * kMebibyte);
  EXPECT_EQ(config.ListProcesses(ProcessKind::kStorage).size(), 1);
  EXPECT_EQ(config.ListProcesses(ProcessKind::kEtcd).size(), 1);
}

TEST_F(ClusterDirectoryTest, RepeatedInitializationKeepsSecretsAndNeverPermitsSecondBootstrap) {
  const std::string dsn = InitializeCluster().FormatDsn();
  const std::string unmoved_credentials = ReadFile(directory / "storage-c1/credentials.pem");
  const std::string moved_credentials = ReadFile(directory / "storage-c2/credentials.pem");
  ASSERT_TRUE(fs::remove(directory / "etcd-a1/bootstrap"));

  EXPECT_EQ(InitializeCluster(boost::replace_last_copy(CreateMinimalClusterText(), "2.9", "2.99")).FormatDsn(), dsn);
  EXPECT_EQ(ReadFile(directory / "storage-c1/credentials.pem"), unmoved_credentials);
  EXPECT_NE(ReadFile(directory / "storage-c2/credentials.pem"), moved_credentials);
  EXPECT_FALSE(fs::exists(directory / "etcd-a1/bootstrap"));
}

TEST_F(ClusterDirectoryTest, CredentialsListSupersededCertificates) {
  const Path file = directory / "storage-c2/credentials.pem";
  const auto move_node = [&](const std::string& host) {
    InitializeCluster(boost::replace_last_copy(CreateMinimalClusterText(), "192.0.2.9", host));
    return ReadCertificateHistory(file).value_or(CertificateHistory());
  };
  InitializeCluster().RenewCertificates(kDefaultCertificateValidity);
  for (const char* host : {"192.0.2.9", "fd00:0::01", "node.test"}) EXPECT_FALSE(move_node(host).HasRevertedMove());
  WriteFile(file, "Supersedes: \xff 1\nSupersedes: a\nSupersedes: a b\n" + ReadFile(file));
  const CertificateHistory history = move_node("192.0.2.9");
  EXPECT_TRUE(history.HasRevertedMove());
  EXPECT_EQ(history.superseded.size(), 4);
  const auto has_host = [](const char* host) { return testing::Property(&pb::HostRecord::Deployment::host, host); };
  EXPECT_THAT(history.ListFormerDeployments(), testing::ElementsAre(has_host("fd00::1"), has_host("node.test")));

  const ClusterDirectory cluster = InitializeCluster();
  for (size_t index = 0; index < kMaxSupersededCertificateCount; ++index) {
    cluster.IssueCredentials(cluster.GetConfig().FindProcess("storage-c2"));
  }
  EXPECT_EQ(move_node("192.0.2.9").superseded.size(), kMaxSupersededCertificateCount);
}

TEST_F(ClusterDirectoryTest, DoesNotReplaceLostAuthority) {
  InitializeCluster();
  fs::remove_all(directory / "admin");
  EXPECT_THAT([&] { InitializeCluster(); }, ThrowsCommandError("restore the admin directory"));
}

TEST_F(ClusterDirectoryTest, ReplacesSecretsOnlyAfterInterruptedFirstRun) {
  const ClusterDirectory cluster = InitializeCluster();
  for (const ProcessConfig& process : cluster.GetConfig().processes) fs::remove_all(directory / process.name);
  fs::remove(directory / "admin/credentials.pem");
  fs::remove(directory / "admin/ca.crt");
  const std::string key = ReadFile(directory / "admin/ca.key");
  EXPECT_THAT([&] { InitializeCluster(); }, ThrowsCommandError("copy ca.crt from a backup"));
  EXPECT_EQ(ReadFile(directory / "admin/ca.key"), key);

  // A regular file at a member's path fails the first run after it has written the secrets.
  fs::remove_all(directory / "admin");
  WriteFile(directory / "etcd-a1", "");
  EXPECT_ANY_THROW(InitializeCluster());
  ASSERT_TRUE(fs::exists(directory / "admin/ca.key"));
  ASSERT_FALSE(fs::exists(directory / "admin/ca.crt"));
  fs::remove(directory / "etcd-a1");
  EXPECT_TRUE(InitializeCluster().HasAdminCredentials());
}

TEST_F(ClusterDirectoryTest, DoesNotCopyDamagedSecrets) {
  InitializeCluster();
  const std::string certificate = ReadFile(directory / "admin/ca.crt");
  const std::vector<std::pair<std::string, std::string>> damaged_files = {
      {"admin/password", "\n"},
      {"admin/status_password", ""},
      {"admin/ca.crt", certificate.substr(0, certificate.size() / 2)},
      {"admin/ca.crt", certificate.substr(0, certificate.size() - 1)},
      {"admin/ca.crt", GenerateCertificateAuthority("Other CA")->certificate_pem}};
  for (const auto& [name, contents] : damaged_files) {
    const std::string original = ReadFile(directory / name);
    WriteFile(directory / name, contents);
    EXPECT_THAT([&] { InitializeCluster(); }, ThrowsCommandError(name));
    EXPECT_EQ(ReadFile(directory / "storage-a1/ca.crt"), certificate);
    EXPECT_NE(ReadFile(directory / "controller-a1/status_password"), "");
    WriteFile(directory / name, original);
  }
  WriteFile(directory / "etcd-a1/ca.crt", certificate + "\n");
  InitializeCluster();
  EXPECT_EQ(ReadFile(directory / "etcd-a1/ca.crt"), certificate);
}

TEST_F(ClusterDirectoryTest, RefusesShortPasswordUnlessAnEarlierReleaseSetIt) {
  InitializeCluster();
  for (const char* name : {"admin/password", "admin/status_password"}) {
    WriteFile(directory / name, "short\n");
    EXPECT_THAT([&] { InitializeCluster(); }, ThrowsCommandError("at least 12 characters"));
    fs::remove(directory / "admin/passwords_checked");
    EXPECT_NO_THROW(InitializeCluster());
    EXPECT_NO_THROW(InitializeCluster());
    WriteFile(directory / name, "twelve chars\n");
    InitializeCluster();
  }
}

TEST_F(ClusterDirectoryTest, DamagedAuthorityKeyReplacesNoCredentials) {
  const ClusterDirectory cluster = InitializeCluster();
  const std::string credentials = ReadFile(directory / "admin/credentials.pem");
  std::string key = ReadFile(directory / "admin/ca.key");
  char& scalar_digit = key[key.find('\n') + 60];
  scalar_digit = scalar_digit == 'A' ? 'B' : 'A';
  WriteFile(directory / "admin/ca.key", key);
  EXPECT_THAT([&] { cluster.RenewCertificates(kDefaultCertificateValidity); }, ThrowsCommandError("ca.key is damaged"));
  EXPECT_EQ(ReadFile(directory / "admin/credentials.pem"), credentials);

  EXPECT_THAT([&] { cluster.CheckAuthorityKey(); }, ThrowsCommandError("ca.key is damaged"));
  EXPECT_NO_THROW(cluster.CheckRequiredSecrets());
  fs::remove_all(directory / "storage-a1");
  EXPECT_THAT([&] { cluster.CheckRequiredSecrets(); }, ThrowsCommandError("ca.key is damaged"));
}

TEST_F(ClusterDirectoryTest, ReplacesExpiredCredentials) {
  const ClusterDirectory cluster = InitializeCluster();
  cluster.RenewCertificates(-std::chrono::hours(1));
  const std::string expired_credentials = ReadFile(directory / "storage-a1/credentials.pem");
  EXPECT_FALSE(cluster.HasAdminCredentials());
  EXPECT_TRUE(InitializeCluster().HasAdminCredentials());
  EXPECT_NE(ReadFile(directory / "storage-a1/credentials.pem"), expired_credentials);
}

TEST_F(ClusterDirectoryTest, SaveKeepsSymbolicLinkAndMode) {
  WriteFile(directory / "versioned.toml", CreateMinimalClusterText(), kSecretFileMode);
  fs::create_symlink("versioned.toml", directory / kClusterFileName);
  InitializeCluster("# Rack 7\n" + CreateMinimalClusterText());
  EXPECT_THAT(ReadFile(directory / "versioned.toml"), testing::StartsWith("# Rack 7\n"));
  EXPECT_EQ(fs::status(directory / kClusterFileName).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(ClusterDirectoryTest, AdditionToInlineArrayNamesRemedy) {
  const ClusterDirectory cluster =
      InitializeCluster("proxy = [{name = 'proxy-a', site = 'a', host = '192.0.2.20'}]\n" + CreateMinimalClusterText());
  const toml::table table{{"name", "proxy-b"}, {"site", "b"}, {"host", "192.0.2.21"}};
  EXPECT_THAT([&] { return cluster.AddProcess(ProcessKind::kProxy, table); }, ThrowsCommandError("add it by hand"));
}

TEST_F(ClusterDirectoryTest, AddingAndRemovingNodeKeepsComments) {
  const std::string text = "# Rack 7\n" + CreateMinimalClusterText();
  const ClusterDirectory extended = InitializeCluster(text).AddProcess(
      ProcessKind::kStorage, toml::table{{"name", "storage-a3"}, {"site", "a"}, {"host", "192.0.2.20"}});
  const ClusterDirectory reduced = extended.RemoveProcess(*extended.GetConfig().FindProcess("storage-a1"));
  EXPECT_EQ(reduced.GetConfig().FindProcess("storage-a1"), nullptr);
  EXPECT_EQ(reduced.GetConfig().FindProcess("storage-a3")->host, "192.0.2.20");
  EXPECT_THAT(ReadFile(reduced.GetFile()), testing::StartsWith("# Rack 7\n"));
}

TEST_F(ClusterDirectoryTest, InvalidEditLeavesFileUnchanged) {
  const ClusterDirectory cluster = InitializeCluster();
  EXPECT_THAT([&] { return cluster.RemoveProcess(*cluster.GetConfig().FindProcess("storage-a1")); },
              ThrowsCommandError("at least 2 storage nodes"));
  EXPECT_EQ(ReadFile(cluster.GetFile()), CreateMinimalClusterText());
}

TEST_F(ClusterDirectoryTest, QuotesPasswordInDsn) {
  const ClusterDirectory cluster = InitializeCluster();
  WriteFile(cluster.GetPasswordFile(), "it's a\\b\n");
  EXPECT_THAT(cluster.FormatDsn(), testing::HasSubstr(R"(password='it\'s a\\b' )"));
}

}  // namespace
}  // namespace hexad
