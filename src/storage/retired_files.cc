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

// The part of a page file's name that identifies its copy.
std::string GetCopyPrefix(std::string_view page_file_name) {
  return std::string(page_file_name.substr(0, page_file_name.rfind('-')));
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
  select_names([](const std::string& name) { return name.starts_with(kPageFilePrefix); });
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

absl::Status RetiredFileCollector::ListFiles() {
  HEXAD_ASSIGN_OR_RETURN(kept_names_, environment_.GetDisk().ListFiles());
  std::erase_if(kept_names_, [](const std::string& name) { return !name.starts_with(kRetiredFilePrefix); });
  return absl::OkStatus();
}

void RetiredFileCollector::DeleteUnneededFiles(std::span<const pb::Membership> memberships) {
  if (kept_names_.empty()) return;
  std::set<std::string> needed_copy_prefixes;
  for (const pb::Membership& membership : memberships) {
    const QuorumRule rule(membership);
    for (const pb::Copy& copy : rule.GetMembers()) {
      if (copy.node() == options_.name && copy.incarnation() != incarnation_) {
        needed_copy_prefixes.insert(GetCopyPrefix(GetPageFileName(copy.id(), 0)));
      }
    }
  }
  const auto unneeded = std::ranges::partition(kept_names_, [&](std::string_view name) {
    name.remove_prefix(name.find('.') + 1);
    return name.starts_with(kPageFilePrefix) ? needed_copy_prefixes.contains(GetCopyPrefix(name))
                                             : !needed_copy_prefixes.empty();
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
    if (const absl::Status status = environment_.GetDisk().RemoveFile(name); !status.ok()) {
      spdlog::warn("cannot delete {}, whose copies have been replaced: {}", name, GetMessage(status));
    }
    unneeded_names_.erase(unneeded_names_.begin());
  }
}

}  // namespace hexad::storage
