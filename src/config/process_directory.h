#pragma once

#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "runtime/host/files.h"

namespace hexad {

// The files that `hexad init` writes for one process. The directory is all that the process's machine needs.
struct ProcessDirectory {
  // The part of the cluster file that concerns the process.
  [[nodiscard]] Path GetConfigFile() const { return path / "process.toml"; }
  [[nodiscard]] Path GetCaFile() const { return path / "ca.crt"; }
  // The certificate and its key share a file, so that one rename renews both.
  [[nodiscard]] Path GetCredentialsFile() const { return path / "credentials.pem"; }
  // Controllers only: the SCRAM verifier of the first user, and the password of the status page.
  [[nodiscard]] Path GetInitialVerifierFile() const { return path / "initial_verifier"; }
  [[nodiscard]] Path GetStatusPasswordFile() const { return path / "status_password"; }
  // Controllers and storage nodes only, and the first two also in admin/. See config/backup_files.h.
  [[nodiscard]] Path GetBackupKeyFile() const { return path / "backup_key"; }
  [[nodiscard]] Path GetRestoreFile() const { return path / "restore"; }
  [[nodiscard]] Path GetStoreCredentialsFile() const { return path / "s3_credentials"; }
  // etcd members only: permits one start as a founding member of a new etcd cluster.
  [[nodiscard]] Path GetBootstrapFile() const { return path / "bootstrap"; }
  [[nodiscard]] Path GetDataDirectory(const ProcessConfig& process) const { return path / process.data_directory; }

  // Eight hexadecimal digits, derived from the certificate authority.
  [[nodiscard]] std::string ReadClusterId() const;

  // The process's directory for restart markers, which a reboot removes (runtime/system/boot_directory.h). Logs a
  // warning and returns nothing if the machine cannot keep one.
  [[nodiscard]] std::optional<Path> CreateBootDirectory() const;
  // The process must not be running.
  void RemoveBootDirectory() const;

  // Returns an environment that authenticates with this directory's certificate.
  [[nodiscard]] SystemEnvironment& CreateEnvironment(SystemOptions options = {}) const;

  Path path;
};

}  // namespace hexad
