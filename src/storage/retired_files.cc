#include "storage/retired_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "protocol/quorum.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/copy/manifest.h"
#include "storage/disk_io.h"
#include "storage/pages/page_file.h"
#include "storage/wal/wal_format.h"

namespace hexad::storage {
namespace {

// Spreads the freeing of blocks, which delays WAL writes on a file system that is mounted with `discard`.
constexpr Duration kDeletionInterval = 20ms;

std::string GetRetiredName(int number, std::string_view name) {
  return fmt::format("{}{}.{}", kRetiredFilePrefix, number, name);
}

// The part of a page file's or delta file's name that identifies its copy.
std::string GetCopyLabel(std::string_view file_name) {
  return std::string(file_name.substr(0, file_name.rfind('-')).substr(file_name.find('-') + 1));
}

}  // namespace

absl::Status RetireFiles(Disk& disk) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> all_names, disk.ListFiles());
  // The WAL goes first, from its start, so a crash in between leaves a directory that is again found damaged. The
  // manifest goes last, so the next start still checks the directory's owner.
  std::vector<std::string> names;
  const auto select_names = [&](const auto& predicate) {
    std::ranges::copy_if(all_names, std::back_inserter(names), predicate);
  };
  select_names([](const std::string& name) { return ParseWalFileName(name).has_value(); });
  select_names(IsCopyFileName);
  select_names([](const std::string& name) { return name == kManifestFileName; });

  // The lowest number that overwrites nothing, and whose files are not a complete directory already.
  int number = 1;
  const auto is_taken = [&](std::string_view name) {
    return std::ranges::binary_search(all_names, GetRetiredName(number, name));
  };
  while (is_taken(kManifestFileName) || std::ranges::any_of(names, is_taken)) ++number;
  for (const std::string& name : names) {
    if (name == kManifestFileName) HEXAD_RETURN_IF_ERROR(disk.SyncDirectory());
    HEXAD_RETURN_IF_ERROR(RetryWhileDiskIsFull([&] { return disk.RenameFile(name, GetRetiredName(number, name)); }));
  }
  return disk.SyncDirectory();
}

absl::Status RetiredFileCollector::Start() {
  HEXAD_ASSIGN_OR_RETURN(kept_names_, store_.GetEnvironment().GetDisk().ListFiles());
  std::erase_if(kept_names_, [](const std::string& name) { return !name.starts_with(kRetiredFilePrefix); });
  Spawn([this] {
    MeasureFiles();
    while (!kept_names_.empty()) {
      Sleep(store_.GetOptions().gossip_period);
      ReleaseCopiesForSpace();
    }
  });
  return absl::OkStatus();
}

void RetiredFileCollector::MeasureFiles() {
  // Copied, because a new view may arrive meanwhile.
  for (const std::string& name : std::vector(kept_names_)) {
    const auto file = store_.GetEnvironment().GetDisk().OpenFile(name, FileMode::kDirectExisting);
    const uint64_t size = file.ok() ? (*file)->GetSize().value_or(0) : 0;
    file_sizes_[name] = size;
  }
}

uint64_t RetiredFileCollector::GetFileBytes() const {
  uint64_t total_bytes = 0;
  for (const auto* names : {&kept_names_, &unneeded_names_}) {
    for (const std::string& name : *names) {
      if (const auto entry = file_sizes_.find(name); entry != file_sizes_.end()) total_bytes += entry->second;
    }
  }
  return total_bytes;
}

std::vector<uint64_t> RetiredFileCollector::ListNeededCopies(const QuorumRule& rule) const {
  std::vector<uint64_t> copy_ids;
  for (const pb::Copy& copy : rule.GetMembers()) {
    if (copy.node() == store_.GetOptions().name && copy.incarnation() != store_.GetIncarnation() &&
        !released_copy_ids_.contains(copy.id())) {
      copy_ids.push_back(copy.id());
    }
  }
  return copy_ids;
}

// A copy is a member until its successor is complete, for which its files may leave no space.
void RetiredFileCollector::ReleaseCopiesForSpace() {
  // Copied, because a new view may arrive during a request.
  for (const pb::Membership& membership : std::vector(memberships_)) {
    if (!store_.GetDiskSpace().IsShortOfSpace()) return;
    const QuorumRule rule(membership);
    const std::vector<uint64_t> copy_ids = ListNeededCopies(rule);
    if (copy_ids.empty()) continue;
    MemberSet verified = 0;
    for (const PeerCopy& peer : peers_.DescribeFullVoters(store_, membership.segment(), rule)) {
      const pb::CopyStatus& status = peer.description.status();
      if (status.state() == pb::COPY_READY && status.membership_epoch() <= membership.epoch()) {
        verified |= GetMemberBit(peer.member_index);
      }
    }
    // A read quorum has every commit (I6), but some perhaps only once. That must do if the segment waits for this node.
    const bool is_rebuilt_here = store_.GetCopies().contains(membership.segment());
    if (!rule.IsTrustedReadQuorum({.verified = verified}) || !(is_rebuilt_here || rule.IsWriteQuorum(verified)))
      continue;
    RecordProbe("storage.retired_copy_released");
    spdlog::warn(
        "disk space is low, so the retired files of segment {} are deleted: its other copies have every commit",
        membership.segment());
    released_copy_ids_.insert(copy_ids.begin(), copy_ids.end());
    SelectUnneededFiles();
  }
}

void RetiredFileCollector::DeleteUnneededFiles(std::span<const pb::Membership> memberships) {
  if (kept_names_.empty()) return;
  memberships_.assign(memberships.begin(), memberships.end());
  SelectUnneededFiles();
}

void RetiredFileCollector::SelectUnneededFiles() {
  std::set<std::string> needed_copy_labels;
  for (const pb::Membership& membership : memberships_) {
    for (const uint64_t copy_id : ListNeededCopies(QuorumRule(membership))) {
      needed_copy_labels.insert(GetCopyLabel(GetPageFileName(copy_id, 0)));
    }
  }
  const auto unneeded = std::ranges::partition(kept_names_, [&](std::string_view name) {
    name.remove_prefix(name.find('.') + 1);
    return IsCopyFileName(name) ? needed_copy_labels.contains(GetCopyLabel(name)) : !needed_copy_labels.empty();
  });
  if (unneeded.empty()) return;
  if (unneeded_names_.empty()) Spawn([this] { DeleteFiles(); });
  unneeded_names_.insert(unneeded_names_.end(), unneeded.begin(), unneeded.end());
  kept_names_.erase(unneeded.begin(), unneeded.end());
}

void RetiredFileCollector::DeleteFiles() {
  while (!unneeded_names_.empty()) {
    Sleep(kDeletionInterval);
    const std::string name = unneeded_names_.front();
    RecordProbe("storage.retired_file_deleted");
    if (const absl::Status status = store_.GetEnvironment().GetDisk().RemoveFile(name); !status.ok()) {
      spdlog::warn("cannot delete {}, whose copies are no longer needed: {}", name, GetMessage(status));
    }
    unneeded_names_.erase(unneeded_names_.begin());
  }
}

}  // namespace hexad::storage
