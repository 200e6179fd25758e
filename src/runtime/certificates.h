// Issues the cluster's certificates. All keys are EC P-256.
#pragma once

#include <openssl/types.h>

#include <chrono>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/certificate_holder.h"

namespace hexad {

struct Credentials {
  std::string certificate_pem;
  std::string key_pem;
};

inline constexpr std::chrono::days kDefaultAuthorityValidity{7300};
inline constexpr std::chrono::days kDefaultCertificateValidity{825};

// A further host name in the certificates of etcd members, and in no others. etcd requires it of its peers.
inline constexpr std::string_view kEtcdMemberHostName = "etcd-member.hexad.invalid";

// Returns a new self-signed certificate authority.
absl::StatusOr<Credentials> GenerateCertificateAuthority(const std::string& common_name,
                                                         std::chrono::seconds validity = kDefaultAuthorityValidity);

// Returns a certificate for both server and client authentication. Each of `hosts` is a DNS name or an IP address.
absl::StatusOr<Credentials> IssueCertificate(const Credentials& authority, const std::string& common_name,
                                             const std::vector<std::string>& hosts,
                                             std::chrono::seconds validity = kDefaultCertificateValidity,
                                             HolderKind kind = HolderKind::kServer);

// Does not verify the certificate.
CertificateHolder ReadCertificateHolder(const X509& certificate);

// True if `certificate` names `host`, a DNS name or an IP address.
bool MatchesHost(X509& certificate, const std::string& host);

// Returns the first DNS name or IP address that `certificate` names, or an empty string.
std::string ReadCertificateHost(const X509& certificate);

// True if one certificate matches both hosts: they differ at most in case, or in the notation of an IPv6 address.
bool IsSameHost(const std::string& left, const std::string& right);

// Replaces each file atomically and durably. `key_file` gets mode 0600.
absl::Status WriteCredentials(const Credentials& credentials, const std::string& certificate_file,
                              const std::string& key_file);

}  // namespace hexad
