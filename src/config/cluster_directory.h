#pragma once

#include <toml++/toml.h>

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "config/cluster_config.h"
#include "config/process_directory.h"
#include "metadata/etcd_authorization.h"
#include "runtime/certificates.h"

namespace hexad {

inline constexpr std::string_view kClusterFileName = "cluster.toml";
// The name in the operator's certificate, and of its directory.
inline constexpr std::string_view kOperatorName = "admin";
using metadata::kInitialUserName;

// Returns 32 hexadecimal digits from a cryptographic generator.
std::string GeneratePassword();

// A cluster file and what `hexad init` generates beside it:
//
//   admin/   the certificate authority's key, the operator's certificate, and the passwords
//   NAME/    a ProcessDirectory for each process
//
// Every method throws CommandError.
class ClusterDirectory {
 public:
  // `location` is a cluster file, or a directory that holds cluster.toml.
  static ClusterDirectory Load(const Path& location);
  // Writes `text` to `file` only if it is a valid cluster file.
  static ClusterDirectory Save(const Path& file, std::string text);

  [[nodiscard]] const Path& GetFile() const { return file_; }
  [[nodiscard]] const ClusterConfig& GetConfig() const { return config_; }
  [[nodiscard]] const toml::table& GetDocument() const { return document_; }
  [[nodiscard]] ProcessDirectory GetProcessDirectory(const ProcessConfig& process) const;
  // Throws unless Initialize has run.
  [[nodiscard]] ProcessDirectory GetAdminDirectory() const;
  // False if Initialize would create or replace them.
  [[nodiscard]] bool HasAdminCredentials() const;
  // Replaces only those, if they are unusable and the cluster has a certificate authority.
  void RepairAdminCredentials() const;
  // Holds the password of the user kInitialUserName.
  [[nodiscard]] Path GetPasswordFile() const { return admin_.path / "password"; }

  // The cluster file as of the last Initialize, without its proxies. Nothing before the first, or if no
  // controller's process file is valid.
  [[nodiscard]] std::optional<ClusterConfig> LoadGeneratedConfig() const;

  // Throws unless admin/ca.key is the key of admin/ca.crt.
  void CheckAuthorityKey() const;
  // Throws if a certificate is not yet valid. Either this host's clock or the issuer's was wrong, and only the operator
  // knows which.
  void CheckClock() const;
  // Throws if Initialize would refuse a file. Commands call it before they change etcd or the cluster file.
  void CheckRequiredSecrets() const;

  // Creates what is missing and updates every process file. Keeps existing secrets, so it is safe to repeat.
  void Initialize() const;
  void InitializeProcess(const ProcessConfig& process) const;
  // Lets the etcd members found a new etcd cluster. Only for a cluster that has no data.
  void PermitEtcdBootstrap() const;
  // A null `process` stands for the operator.
  void IssueCredentials(const ProcessConfig* process,
                        std::chrono::seconds validity = kDefaultCertificateValidity) const;
  void RenewCertificates(std::chrono::seconds validity) const;

  // Applies `edit` to the file as it is now, initializes the result and returns it. Excludes other commands' edits.
  ClusterDirectory EditAndInitialize(
      const std::function<ClusterDirectory(const ClusterDirectory&)>& edit = nullptr) const;

  // For EditAndInitialize. Each returns the edited cluster, after saving its file. Comments and formatting are kept.
  [[nodiscard]] ClusterDirectory AddProcess(ProcessKind kind, const toml::table& table) const;
  [[nodiscard]] ClusterDirectory RemoveProcess(const ProcessConfig& process) const;

  // A libpq connection string for `server`, or else one that finds the writer among all servers.
  // With `uses_passfile` it names admin/pgpass, which this writes, instead of having the password.
  [[nodiscard]] std::string FormatDsn(const ProcessConfig* server = nullptr, bool uses_passfile = false) const;
  // One for the writer or, if `is_for_replicas`, for a replica, through `proxy`.
  [[nodiscard]] std::string FormatProxyDsn(const ProcessConfig& proxy, bool is_for_replicas, bool uses_socket,
                                           bool uses_passfile = false) const;

 private:
  ClusterDirectory(const Path& file, std::string text);

  [[nodiscard]] Path GetAuthorityFile() const { return admin_.path / "ca.key"; }
  void CreateSecrets() const;
  // Throws if admin/ca.crt is damaged, or is not the file that the process directories were generated with.
  void CheckAuthorityCertificate() const;
  // Also throws if a password is empty.
  void CheckSecrets() const;
  [[nodiscard]] std::string FormatLoginParameters(std::chrono::seconds connect_timeout, bool uses_passfile) const;
  [[nodiscard]] const toml::table& GetTable(const ProcessConfig& process) const;
  [[nodiscard]] std::string FormatProcessFile(const ProcessConfig& process) const;

  Path file_;
  std::string text_;
  toml::table document_;
  ClusterConfig config_;
  ProcessDirectory admin_;
};

}  // namespace hexad
