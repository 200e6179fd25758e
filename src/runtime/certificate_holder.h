#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace hexad {

// What a certificate permits depends only on this, and for a storage node on its name. An archiver is the controller
// of a cluster that has a backup: it may also read the log and the users.
enum class HolderKind : uint8_t { kEtcd, kStorage, kController, kServer, kOperator, kProxy, kArchiver };

// As in the organizational unit of a certificate's subject, and in the cluster file.
std::string_view FormatHolderKind(HolderKind kind);
std::optional<HolderKind> ParseHolderKind(std::string_view text);

// What a verified certificate says.
struct CertificateHolder {
  std::string name;
  // Absent in the certificates of release 0.1.0.
  std::optional<HolderKind> kind;
  // On the clock of the machine that issued it.
  int64_t issue_unix_seconds = 0;
};

}  // namespace hexad
