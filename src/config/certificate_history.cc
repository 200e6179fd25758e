#include "config/certificate_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "runtime/certificates.h"
#include "runtime/system/openssl_support.h"

namespace hexad {
namespace {

constexpr std::string_view kEntryLabel = "Supersedes:";

}  // namespace

std::vector<pb::HostRecord::Deployment> CertificateHistory::ListFormerDeployments() const {
  std::vector<pb::HostRecord::Deployment> deployments = superseded;
  std::erase_if(deployments, [this](const auto& entry) { return IsSameHost(entry.host(), current.host()); });
  return deployments;
}

bool CertificateHistory::HasRevertedMove() const {
  const auto has_current_host = [this](const auto& entry) { return IsSameHost(entry.host(), current.host()); };
  return !std::all_of(std::ranges::find_if(superseded, has_current_host), superseded.end(), has_current_host);
}

bool HasHostRecord(ProcessKind kind) {
  return kind == ProcessKind::kServer || kind == ProcessKind::kController || kind == ProcessKind::kStorage;
}

std::optional<CertificateHistory> ReadCertificateHistory(const Path& credentials_file) {
  const std::string pem = TryReadFile(credentials_file).value_or("");
  const auto chain = ParseCertificates(pem);
  if (chain.empty()) return std::nullopt;
  CertificateHistory history;
  history.current.set_host(ReadCertificateHost(*chain.front()));
  history.current.set_issue_unix_seconds(ReadCertificateHolder(*chain.front()).issue_unix_seconds);
  // A protobuf string must be valid UTF-8, also if the file is damaged.
  const auto is_valid_host = [](const std::string& host) {
    return !host.empty() && std::ranges::all_of(host, absl::ascii_isgraph);
  };
  if (!is_valid_host(history.current.host())) return std::nullopt;
  for (const auto line : absl::StrSplit(pem, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    int64_t issue_unix_seconds = 0;
    if (fields.size() != 3 || fields[0] != kEntryLabel || !is_valid_host(fields[1]) ||
        !absl::SimpleAtoi(fields[2], &issue_unix_seconds)) {
      continue;
    }
    pb::HostRecord::Deployment& entry = history.superseded.emplace_back();
    entry.set_host(fields[1]);
    entry.set_issue_unix_seconds(issue_unix_seconds);
  }
  return history;
}

std::string FormatSupersededCertificates(const Path& credentials_file) {
  std::optional<CertificateHistory> history = ReadCertificateHistory(credentials_file);
  if (!history) return "";
  std::vector<pb::HostRecord::Deployment>& entries = history->superseded;
  entries.push_back(history->current);
  std::string text;
  for (const auto& entry : std::span(entries).last(std::min(entries.size(), kMaxSupersededCertificateCount))) {
    text += fmt::format("{} {} {}\n", kEntryLabel, entry.host(), entry.issue_unix_seconds());
  }
  return text;
}

}  // namespace hexad
