// The credentials.pem of a server, controller or storage node lists the certificates that it supersedes, so that the
// process can identify its former hosts without comparing issue times (daemon/host_monitor.h). Each entry is a line
// "Supersedes: HOST ISSUE_UNIX_SECONDS" before the first PEM block, where PEM parsers ignore it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "metadata/records.pb.h"
#include "runtime/host/files.h"

namespace hexad {

struct CertificateHistory {
  // The entries of `superseded` whose host is not that of `current`.
  [[nodiscard]] std::vector<pb::HostRecord::Deployment> ListFormerDeployments() const;
  // True if the process was assigned to another host, and then to the host of `current` again.
  [[nodiscard]] bool HasRevertedMove() const;

  pb::HostRecord::Deployment current;
  // In the order of issue.
  std::vector<pb::HostRecord::Deployment> superseded;
};

inline constexpr size_t kMaxSupersededCertificateCount = 100;

bool HasHostRecord(ProcessKind kind);

// Absent unless `credentials_file` has a certificate that names a host. Ignores malformed entries.
std::optional<CertificateHistory> ReadCertificateHistory(const Path& credentials_file);

// Returns the lines with which the replacement of `credentials_file` begins.
std::string FormatSupersededCertificates(const Path& credentials_file);

}  // namespace hexad
