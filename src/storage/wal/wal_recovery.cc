// The part of Wal that a start runs: the replay, and the distinction between a torn write and other damage.
#include <algorithm>

#include "runtime/check.h"
#include "runtime/probe.h"
#include "storage/wal/wal.h"

namespace hexad::storage {

WalPosition UnneededWal::FindEnd(WalPosition position) const {
  WalPosition end = std::max(position, first_needed_position);
  for (const WalGap& gap : gaps) {
    if (gap.begin <= end) end = std::max(end, gap.end);
  }
  return end;
}

absl::Status Wal::Replay(WalFileNumber first_file, WalPosition known_position,
                         absl::FunctionRef<absl::Status(const WalEntry&)> replay_entry, const UnneededWal& unneeded) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, environment_.GetDisk().ListFiles());
  for (const std::string& name : names) {
    const std::optional<WalFileNumber> number = ParseWalFileName(name);
    if (!number) continue;
    std::shared_ptr<File> file = OpenDirectFile(environment_, name);
    HEXAD_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
    WalFile wal_file{*number, std::move(file), RoundUpToBlock(size)};
    if (*number < first_file) {
      released_files_.push_back(std::move(wal_file));
    } else {
      files_.emplace(*number, std::move(wal_file));
    }
  }
  if (!files_.contains(first_file)) {
    return MakeError(absl::StatusCode::kDataLoss, "{} is missing", GetWalFileName(first_file));
  }

  durable_position_ = MakeWalPosition(first_file, 0);
  for (auto& [number, file] : files_) HEXAD_RETURN_IF_ERROR(ReplayFile(file, unneeded, replay_entry));
  const WalPosition unneeded_end = unneeded.FindEnd(durable_position_);
  if (const auto file = files_.find(GetWalFile(unneeded_end));
      file != files_.end() && durable_position_ < unneeded_end) {
    RecordProbe("storage.unneeded_wal_skipped");
    skipped_gaps_.push_back({durable_position_, unneeded_end});
    // The damage may extend beyond the unneeded part.
    if (HasDamagedTail()) last_damaged_position_ = unneeded_end;
    durable_position_ = unneeded_end;
    file->second.end_offset = GetWalOffset(durable_position_);
    last_replayed_group_.clear();
  }

  if (durable_position_ < known_position) {
    RecordProbe("storage.disk_rolled_back");
    return MakeError(absl::StatusCode::kDataLoss, "the WAL ends at position {:#x}, but had reached {:#x}",
                     durable_position_, known_position);
  }
  return absl::OkStatus();
}

void Wal::FinishRecovery() {
  const WalFileNumber last_file = GetWalFile(durable_position_);
  while (files_.rbegin()->first > last_file) {
    const std::string name = GetWalFileName(files_.extract(files_.rbegin()->first).key());
    ExitOnDiskError(environment_, RetryWhileDiskIsFull([&] { return environment_.GetDisk().RemoveFile(name); }), name);
  }
  ExitOnDiskError(environment_, environment_.GetDisk().SyncDirectory(), "the data directory");
  // The previous process may have died before the last group's sync, or after it failed. In the second case another
  // sync would prove nothing, so the group is written again.
  if (const AlignedBuffer last_group = std::exchange(last_replayed_group_, {}); !last_group.empty()) {
    const WriteRequest request{GetWalOffset(durable_position_) - last_group.size(), last_group};
    const absl::Status status = RetryWhileDiskIsFull([&] { return files_.at(last_file).file->WriteDurably(request); });
    ExitOnDiskError(environment_, status, GetWalFileName(last_file));
  }
}

// Examines every block, because an intact group after a damaged one proves that the damage is not a torn write.
absl::Status Wal::ReplayFile(WalFile& file, const UnneededWal& unneeded,
                             absl::FunctionRef<absl::Status(const WalEntry&)> replay_entry) {
  HEXAD_ASSIGN_OR_RETURN(const AlignedBuffer contents, ReadBlocks(*file.file, 0, file.size));
  file.block_checksums.RecordBlocks(0, contents);
  std::string_view last_group_bytes;
  uint32_t end_checksum = 0;
  for (size_t offset = 0; offset < contents.size();) {
    const std::string_view bytes(contents.data() + offset, contents.size() - offset);
    const WalPosition position = MakeWalPosition(file.number, offset);
    std::optional<WalGroup> group = ParseWalGroup(bytes, position, incarnation_);
    if (!group) {
      offset += kDiskBlockBytes;
      continue;
    }
    if (!group->has_known_version) {
      return MakeError(absl::StatusCode::kFailedPrecondition,
                       "the WAL group at position {:#x} has a format version that this program does not support",
                       position);
    }
    if (position != durable_position_ && group->previous_end != durable_position_) {
      if (group->previous_end < durable_position_ || group->previous_end > unneeded.FindEnd(durable_position_)) {
        RecordProbe("storage.wal_corrupt");
        return MakeError(absl::StatusCode::kDataLoss, "the WAL is damaged between positions {:#x} and {:#x}",
                         durable_position_, position);
      }
      RecordProbe("storage.unneeded_wal_skipped");
      skipped_gaps_.push_back({durable_position_, group->previous_end});
    }
    while (!group->entries.empty()) {
      HEXAD_ASSIGN_OR_RETURN(const WalEntry entry, ConsumeWalEntry(*group));
      HEXAD_RETURN_IF_ERROR(replay_entry(entry));
    }
    last_group_bytes = bytes.substr(0, group->padded_bytes);
    end_checksum = group->next_block_checksum;
    offset += group->padded_bytes;
    durable_position_ = position + group->padded_bytes;
    file.end_offset = offset;
  }
  if (!last_group_bytes.empty()) last_replayed_group_.assign(last_group_bytes.data(), last_group_bytes.size());
  const WalPosition end = MakeWalPosition(file.number, file.end_offset);
  if (HasDamagedWalGroup(std::string_view(contents).substr(file.end_offset), end, durable_position_, end_checksum)) {
    last_damaged_position_ = end;
  }
  return absl::OkStatus();
}

}  // namespace hexad::storage
