#include "runtime/authenticator.h"

#include <algorithm>
#include <array>

#include "runtime/check.h"

namespace hexad {
namespace {

constexpr std::array<std::string_view, 7> kKindNames = {"etcd",     "storage", "controller", "server",
                                                        "operator", "proxy",   "archiver"};

}  // namespace

std::string_view FormatHolderKind(HolderKind kind) { return kKindNames[static_cast<size_t>(kind)]; }

std::optional<HolderKind> ParseHolderKind(std::string_view text) {
  const auto* name = std::ranges::find(kKindNames, text);
  return name == kKindNames.end() ? std::nullopt : std::optional(static_cast<HolderKind>(name - kKindNames.begin()));
}

void Authenticator::SetKindsByName(std::map<std::string, HolderKind> kinds) {
  const std::scoped_lock lock(mutex_);
  kinds_by_name_ = std::move(kinds);
}

void Authenticator::SetRevocations(Revocations revocations) {
  const std::scoped_lock lock(mutex_);
  if (revocation_version_ > 0 && revocations == revocations_) return;
  revocations_ = std::move(revocations);
  ++revocation_version_;
}

Revocations Authenticator::GetRevocations() const {
  const std::scoped_lock lock(mutex_);
  return revocations_;
}

absl::Status Authenticator::CheckNotRevoked(const CertificateHolder& holder) const {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = revocations_.find(holder.name);
      entry != revocations_.end() && holder.issue_unix_seconds <= entry->second) {
    return MakeError(absl::StatusCode::kPermissionDenied,
                     "the certificate of {} has been revoked: the process has been removed, or `hexad certificates "
                     "revoke` was run. `hexad node add` and `hexad certificates renew` issue a new one",
                     holder.name);
  }
  return absl::OkStatus();
}

absl::StatusOr<HolderKind> Authenticator::IdentifyKind(const CertificateHolder& holder) const {
  HEXAD_RETURN_IF_ERROR(CheckNotRevoked(holder));
  if (holder.kind) return *holder.kind;
  const std::scoped_lock lock(mutex_);
  if (kinds_by_name_.empty()) return HolderKind::kServer;
  const auto entry = kinds_by_name_.find(holder.name);
  return entry == kinds_by_name_.end() ? HolderKind::kStorage : entry->second;
}

bool Authenticator::HasKind(const CertificateHolder& holder, HolderKind kind) const {
  if (const std::scoped_lock lock(mutex_); !holder.kind && kinds_by_name_.empty()) return true;
  const absl::StatusOr<HolderKind> actual_kind = IdentifyKind(holder);
  return actual_kind.ok() && *actual_kind == kind;
}

}  // namespace hexad
