#include "storage/wal/wal.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

constexpr size_t kMaxBufferedGroups = 4;
// A new file is this fraction of the WAL, so a small WAL stays small and a growing one rolls rarely.
constexpr uint64_t kFileSizeDivisor = 4;
// Zero-filling of the next file ends when this fraction of the current one is left, so that it is ready in time.
constexpr uint64_t kFileReserveDivisor = 8;
// A write to a block that was never written also writes the extent map, which is a third of a small group's latency.
// So groups up to this size pay for filling a multiple of their size, which keeps ahead of files that grow.
constexpr uint64_t kMaxSmallGroupBytes = uint64_t{16} << 10;
constexpr uint64_t kFillCreditFactor = 2;
constexpr uint64_t kGroupBytesPerCredit = uint64_t{128} << 10;
// A file that found no space is created again after this many maintenance periods.
constexpr int kFileRetryPeriodCount = 10;
// While the next file cannot be created, the current one takes chunks up to this many times `max_wal_file_bytes`.
constexpr uint64_t kMaxGrowthFactor = 2;
// The same while its creation is only slow.
constexpr uint64_t kMaxChunkOffset = uint64_t{1} << 30;
// Leaves room in a WalPosition for any group. Release 0.2.0 wrote files of just over 2 GiB, to which a start appends.
constexpr uint64_t kMaxGroupOffset = uint64_t{3} << 30;
constexpr int kLatencySampleCount = 8;
// A longer write, such as one during which the process was paused, says nothing about the next.
constexpr Duration kMaxLatencySample = 10ms;

}  // namespace

Wal::Wal(Environment& environment, const StorageOptions& options, uint64_t incarnation, FileRemover& file_remover)
    : environment_(environment), options_(options), incarnation_(incarnation), file_remover_(file_remover) {}

void Wal::Create(Environment& environment, const StorageOptions& options) {
  const absl::Status status = RetryWhileDiskIsFull([&] {
    return CreateFile(environment, options, kFirstWalFile, options.min_wal_file_bytes, [](uint64_t) { return true; })
        .status();
  });
  ExitOnDiskError(environment, status, GetWalFileName(kFirstWalFile));
  ExitOnDiskError(environment, environment.GetDisk().SyncDirectory(), "the data directory");
}

// Blocks that are only allocated also read as zeros, but the commit that first writes one must update the extent map.
absl::StatusOr<Wal::WalFile> Wal::CreateFile(Environment& environment, const StorageOptions& options,
                                             WalFileNumber number, uint64_t size,
                                             absl::FunctionRef<bool(uint64_t)> wait_for_fill_budget) {
  const std::string name = GetWalFileName(number);
  WalFile file{number, nullptr, RoundUpToBlock(size)};
  const auto create_and_fill = [&]() -> absl::Status {
    HEXAD_ASSIGN_OR_RETURN(file.file, environment.GetDisk().OpenFile(name, FileMode::kDirect));
    HEXAD_RETURN_IF_ERROR(file.file->Allocate(file.size));
    const AlignedBuffer zeros(RoundDownToBlock(options.background_write_bytes), '\0');
    for (uint64_t offset = 0; offset < file.size; offset += zeros.size()) {
      const WriteRequest request{offset, std::span(zeros).first(std::min<uint64_t>(zeros.size(), file.size - offset))};
      if (!wait_for_fill_budget(request.data.size())) {
        RecordProbe("storage.wal_fill_abandoned");
        break;
      }
      HEXAD_RETURN_IF_ERROR(file.file->Write({&request, 1}));
    }
    return file.file->Sync();
  };
  absl::Status status = create_and_fill();
  if (IsResourceShortage(status)) {
    RecordProbe("storage.wal_file_refused");
    environment.GetDisk().RemoveFile(name).IgnoreError();
    return status;
  }
  ExitOnDiskError(environment, status, name);
  file.block_checksums.RecordZeroedFile(file.size);
  return file;
}

void Wal::Start(std::function<void()> on_durable) {
  on_durable_ = std::move(on_durable);
  Spawn([this] { WriteGroups(); });
  Spawn([this] { PrepareFiles(); });
}

void Wal::Stop() {
  is_stopped_ = true;
  while (!groups_.empty() && groups_.front().IsSealed() && !is_write_abandoned_) durable_condition_.Wait();
}

WalPosition Wal::Append(WalEntryType type, std::string_view payload) {
  if (groups_.empty() || groups_.back().IsSealed() ||
      groups_.back().GetBytes().size() >= options_.max_wal_group_bytes) {
    OpenGroup();
  }
  return groups_.back().AddEntry(type, payload);
}

// If the next file is not ready, the current one grows: that makes commits slower, but does not stall them.
void Wal::OpenGroup() {
  const WalPosition previous_end = groups_.empty() ? durable_position_ : groups_.back().GetPaddedEnd();
  WalPosition position = previous_end;
  const uint64_t offset = GetWalOffset(position);
  const uint64_t file_size = files_.rbegin()->second.size;
  if (next_file_ && offset > 0 && (offset + 2 * last_group_bytes_ >= file_size || CanLeaveDamagedFile())) {
    position = MakeWalPosition(next_file_->number, 0);
    files_.emplace(next_file_->number, *std::exchange(next_file_, std::nullopt));
    is_file_nearly_full_ = false;
    file_work_event_.Notify();
  } else if (offset > kMaxGroupOffset) {
    environment_.ExitProcess("storage node stops: the disk did not complete the creation of the next WAL file");
  } else if (offset > file_size - file_size / kFileReserveDivisor && !std::exchange(is_file_nearly_full_, true)) {
    file_work_event_.Notify();
  }
  groups_.emplace_back(position, previous_end, std::move(spare_buffer_));
  group_event_.Notify();
}

WalPosition Wal::GetAppendPosition() const {
  return groups_.empty() ? durable_position_ : groups_.back().GetPosition() + groups_.back().GetBytes().size();
}

bool Wal::IsFull() const {
  return !next_file_ && GetWalOffset(GetAppendPosition()) >
                            (was_next_file_refused_ ? kMaxGrowthFactor * options_.max_wal_file_bytes : kMaxChunkOffset);
}

absl::Status Wal::CheckProgress() const {
  const Duration duration = request_start_times_.empty() ? 0ns : GetTime() - request_start_times_.front();
  if (duration <= options_.disk_stall_timeout) return absl::OkStatus();
  RecordProbe("storage.disk_stalled");
  return MakeError(absl::StatusCode::kDeadlineExceeded, "a WAL read or write on node {} has been in flight for {} ms",
                   options_.name, duration / 1ms);
}

bool Wal::WaitUntilDurable(WalPosition position, TimePoint deadline) {
  while (durable_position_ < position) {
    if (!durable_condition_.Wait(deadline)) return false;
  }
  return true;
}

void Wal::WaitForBufferSpace() {
  while (groups_.size() > kMaxBufferedGroups) durable_condition_.Wait();
}

void Wal::WriteGroups() {
  while (!is_stopped_) {
    if (groups_.empty()) {
      group_event_.Wait();
      continue;
    }
    WalGroupBuilder& group = groups_.front();
    WalFile& file = files_.at(GetWalFile(group.GetPosition()));
    group.Seal(incarnation_, file.block_checksums.GetChecksum(GetWalOffset(group.GetPaddedEnd())));
    file.block_checksums.RecordBlocks(GetWalOffset(group.GetPosition()), group.GetBytes());
    const auto start_time = request_start_times_.insert(request_start_times_.end(), GetTime());
    const absl::Status status = WriteGroup(*file.file, group);
    write_latency_ += (std::min(GetTime() - *start_time, kMaxLatencySample) - write_latency_) / kLatencySampleCount;
    request_start_times_.erase(start_time);
    if (absl::IsResourceExhausted(status)) {
      // The node is stopping, and has acknowledged nothing in this group.
      is_write_abandoned_ = true;
      return durable_condition_.NotifyAll();
    }
    if (!status.ok()) ExitOnDiskError(environment_, status, GetWalFileName(file.number));

    ++sync_count_;
    durable_position_ = group.GetPaddedEnd();
    file.end_offset = GetWalOffset(durable_position_);
    file.size = std::max(file.size, file.end_offset);
    last_group_bytes_ = group.GetBytes().size();
    AddFillCredit(RoundUpToBlock(last_group_bytes_));
    spare_buffer_ = group.ReleaseBuffer();
    groups_.pop_front();
    on_durable_();
    durable_condition_.NotifyAll();
  }
}

// Repeating the whole write is safe, unlike repeating only a sync: it relies on nothing that the kernel has kept.
absl::Status Wal::WriteGroup(File& file, const WalGroupBuilder& group) {
  for (bool is_first = true;; is_first = false) {
    absl::Status status = file.WriteDurably({GetWalOffset(group.GetPosition()), group.GetBytes()});
    if (!absl::IsResourceExhausted(status) || is_stopped_) return status;
    RecordProbe("storage.wal_write_refused");
    if (is_first) spdlog::error("the disk is full, and the WAL waits for space: {}", GetMessage(status));
    Sleep(options_.maintenance_period);
  }
}

bool Wal::IsRecyclable(const WalFile& file) const {
  return file.number >= first_intact_file_ && file.size <= kMaxGrowthFactor * options_.max_wal_file_bytes;
}

void Wal::PrepareFiles() {
  while (true) {
    if (!next_file_) {
      next_file_ = PrepareNextFile();
      fill_credit_bytes_ = 0;
      was_next_file_refused_ = !next_file_;
    }
    if (!RemoveUnusedFile()) {
      file_work_event_.Wait(next_file_ ? kNoDeadline : GetTime() + kFileRetryPeriodCount * options_.maintenance_period);
    }
  }
}

bool Wal::RemoveUnusedFile() {
  const auto unused = released_files_.size() > (spare_space_limit_ ? 0 : options_.max_recycled_wal_files)
                          ? released_files_.begin()
                          : std::ranges::find_if_not(released_files_, std::bind_front(&Wal::IsRecyclable, this));
  if (unused == released_files_.end()) return false;
  WalFile file = std::move(*unused);
  released_files_.erase(unused);
  file_remover_.RemoveFile({GetWalFileName(file.number), std::move(file.file)});
  return true;
}

std::optional<Wal::WalFile> Wal::PrepareNextFile() {
  const WalFileNumber number = files_.rbegin()->first + 1;
  const uint64_t max_size = std::max<uint64_t>(options_.min_wal_file_bytes, spare_space_limit_.value_or(UINT64_MAX));
  const uint64_t size = std::clamp<uint64_t>(std::min({GetFileBytes() / kFileSizeDivisor, max_size, file_size_limit_}),
                                             options_.min_wal_file_bytes, options_.max_wal_file_bytes);
  WalFile file;
  const auto recyclable = std::ranges::find_if(released_files_, [&](const WalFile& released) {
    return IsRecyclable(released) && 2 * released.size >= size && released.size <= max_size &&
           released.size / kMaxGrowthFactor <= file_size_limit_;
  });
  if (recyclable == released_files_.end()) {
    absl::StatusOr<WalFile> new_file =
        CreateFile(environment_, options_, number, size, [this](uint64_t bytes) { return WaitForFillBudget(bytes); });
    if (!new_file.ok()) return std::nullopt;
    file = *std::move(new_file);
  } else {
    RecordProbe("storage.wal_file_recycled");
    file = std::move(*recyclable);
    released_files_.erase(recyclable);
    file.end_offset = 0;
    const std::string old_name = GetWalFileName(std::exchange(file.number, number));
    const auto rename_file = [&] { return environment_.GetDisk().RenameFile(old_name, GetWalFileName(number)); };
    const absl::Status status = RetryWhileDiskIsFull(rename_file);
    if (absl::IsNotFound(status)) {
      spdlog::warn("{}, which no copy needed, has been removed", old_name);
      return PrepareNextFile();
    }
    ExitOnDiskError(environment_, status, old_name);
    InitializeRecycledFile(file);
  }
  ExitOnDiskError(environment_, environment_.GetDisk().SyncDirectory(), "the data directory");
  return file;
}

void Wal::InitializeRecycledFile(WalFile& file) {
  if (file.block_checksums.IsEmpty()) {
    const absl::StatusOr<AlignedBuffer> contents = ReadBlocks(*file.file, 0, file.size);
    if (contents.ok()) file.block_checksums.RecordBlocks(0, *contents);
  }
  // HasDamagedWalGroup knows a recycled file by an old header after the WAL's end. This provides one for every end. It
  // names a file that never exists, because after a power loss this one can get a lower number.
  const uint64_t marker_offset = (file.size - 1) / kDiskBlockBytes * kDiskBlockBytes;
  WalGroupBuilder marker(MakeWalPosition(kFirstWalFile - 1, marker_offset), /*previous_end=*/UINT64_MAX, {});
  marker.Seal(/*incarnation=*/0);
  const WriteRequest request{marker_offset, marker.GetBytes()};
  ExitOnDiskError(environment_, RetryWhileDiskIsFull([&] { return file.file->WriteDurably(request); }),
                  GetWalFileName(file.number));
  file.block_checksums.RecordBlocks(marker_offset, marker.GetBytes());
}

void Wal::AddFillCredit(uint64_t group_bytes) {
  if (next_file_ || was_next_file_refused_ || spare_space_limit_ || group_bytes > kMaxSmallGroupBytes) return;
  uncredited_group_bytes_ += group_bytes;
  if (uncredited_group_bytes_ < kGroupBytesPerCredit) return;
  fill_credit_bytes_ += kFillCreditFactor * std::exchange(uncredited_group_bytes_, 0);
  file_work_event_.Notify();
}

bool Wal::WaitForFillBudget(uint64_t bytes) {
  const TimePoint deadline = GetTime() + Duration(1s) * bytes / options_.wal_fill_bytes_per_second;
  while (!is_file_nearly_full_) {
    if (fill_credit_bytes_ >= bytes) {
      fill_credit_bytes_ -= bytes;
      return true;
    }
    // Filling a file can take half a minute, and a reclaiming node needs the space of its released files now.
    if (spare_space_limit_ && RemoveUnusedFile()) continue;
    if (!file_work_event_.Wait(deadline)) return true;
  }
  return false;
}

std::vector<std::string> Wal::Read(std::span<const WalExtent> extents) {
  std::vector<Extent> file_extents(extents.size());
  std::vector<std::pair<size_t, std::string>> buffered_payloads;
  for (size_t index = 0; index < extents.size(); ++index) {
    const auto [position, size] = extents[index];
    if (position >= durable_position_) {
      const WalGroupBuilder& group = *std::ranges::upper_bound(groups_, position, {}, &WalGroupBuilder::GetPaddedEnd);
      buffered_payloads.emplace_back(index, group.GetBytes().substr(position - group.GetPosition(), size));
    } else if (const auto file = files_.find(GetWalFile(position)); file != files_.end()) {
      file_extents[index] = {file->second.file, file->first, GetWalOffset(position), size};
    }
  }
  const auto start_time = request_start_times_.insert(request_start_times_.end(), GetTime());
  std::vector<std::string> payloads = ReadExtents(file_extents);
  request_start_times_.erase(start_time);
  for (auto& [index, payload] : buffered_payloads) payloads[index] = std::move(payload);
  return payloads;
}

absl::Status Wal::CheckReadable() {
  const std::shared_ptr<File> last_file = files_.at(GetWalFile(durable_position_)).file;
  const uint64_t last_offset = std::max(GetWalOffset(durable_position_), kDiskBlockBytes) - kDiskBlockBytes;
  if (ReadBlocks(*last_file, last_offset, kDiskBlockBytes).ok()) return absl::OkStatus();
  const std::shared_ptr<File> first_file = files_.begin()->second.file;
  return ReadBlocks(*first_file, 0, kDiskBlockBytes).status();
}

absl::Status Wal::CheckGroups(WalPosition& position, size_t max_bytes) {
  const auto file = std::ranges::find_if(files_, [&](const auto& entry) {
    return MakeWalPosition(entry.first, entry.second.end_offset) > position && entry.second.end_offset > 0;
  });
  if (file == files_.end()) {
    position = std::max(position, durable_position_);
    return absl::OkStatus();
  }
  const WalFileNumber number = file->first;
  position = std::max(position, MakeWalPosition(number, 0));
  const absl::StatusOr<uint64_t> intact_bytes = VerifyGroups(position, file->second.end_offset, max_bytes);
  position = intact_bytes.ok() ? position + *intact_bytes : MakeWalPosition(number + 1, 0);
  // A file that has been released meanwhile may have been renamed or truncated.
  if (intact_bytes.ok() || !files_.contains(number)) return absl::OkStatus();
  if (!IsResourceShortage(intact_bytes.status()) && number >= first_intact_file_) {
    RecordProbe("storage.wal_file_damaged");
    spdlog::warn("{} will be deleted once no copy needs its chunks: {}", GetWalFileName(number),
                 GetMessage(intact_bytes.status()));
    first_intact_file_ = number + 1;
    is_file_nearly_full_ |= number == files_.rbegin()->first;
    file_work_event_.Notify();
  }
  return intact_bytes.status();
}

absl::StatusOr<uint64_t> Wal::VerifyGroups(WalPosition position, uint64_t end_offset, size_t max_bytes) {
  // An open descriptor would outlive the file's removal or replacement.
  const std::string name = GetWalFileName(GetWalFile(position));
  HEXAD_ASSIGN_OR_RETURN(const auto file, environment_.GetDisk().OpenFile(name, FileMode::kDirectExisting));
  const uint64_t offset = GetWalOffset(position);
  HEXAD_ASSIGN_OR_RETURN(AlignedBuffer contents,
                         ReadBlocks(*file, offset, std::min(RoundUpToBlock(max_bytes), end_offset - offset)));
  const uint64_t first_group_bytes = PeekWalGroupBytes({contents.data(), contents.size()}, position);
  if (first_group_bytes > contents.size() && first_group_bytes <= end_offset - offset) {
    HEXAD_ASSIGN_OR_RETURN(contents, ReadBlocks(*file, offset, first_group_bytes));
  }
  // A later group that does not parse may only be incomplete in `contents`. The next call starts with it.
  uint64_t intact_bytes = 0;
  while (const std::optional<WalGroup> group = ParseWalGroup(
             {contents.data() + intact_bytes, contents.size() - intact_bytes}, position + intact_bytes, incarnation_)) {
    intact_bytes += group->padded_bytes;
  }
  if (intact_bytes > 0) return intact_bytes;
  return MakeError(absl::StatusCode::kDataLoss, "the group at offset {} of {} is damaged", offset, name);
}

void Wal::SetSpareSpaceLimit(std::optional<uint64_t> max_bytes) {
  if (max_bytes && !spare_space_limit_) file_work_event_.Notify();
  spare_space_limit_ = max_bytes;
}

void Wal::ReleaseFiles(WalFileNumber first_needed_file) {
  const uint64_t retained_bytes = std::min(options_.retained_wal_bytes, spare_space_limit_.value_or(UINT64_MAX));
  const WalFileNumber first_kept_file =
      std::min(first_needed_file, std::max(first_intact_file_, FindFileWithin(retained_bytes)));
  while (GetFirstFile() < first_kept_file) {
    released_files_.push_back(std::move(files_.extract(files_.begin()).mapped()));
    file_work_event_.Notify();
  }
}

WalFileNumber Wal::FindFileWithin(uint64_t bytes) const {
  WalFileNumber oldest_file = files_.rbegin()->first;
  uint64_t total_bytes = 0;
  for (auto file = files_.rbegin(); file != files_.rend(); ++file) {
    total_bytes += file->second.size;
    if (total_bytes > bytes) break;
    oldest_file = file->first;
  }
  return oldest_file;
}

uint64_t Wal::GetFileBytes(WalFileNumber first_file) const {
  uint64_t total_bytes = 0;
  for (auto file = files_.lower_bound(first_file); file != files_.end(); ++file) total_bytes += file->second.size;
  return total_bytes;
}

uint64_t Wal::ComputeReclaimableBytes(WalFileNumber first_needed_file, uint64_t max_spare_bytes) const {
  const WalFileNumber first_kept_file = std::min(first_needed_file, FindFileWithin(max_spare_bytes));
  uint64_t total_bytes = 0;
  for (const auto& [number, file] : files_) total_bytes += number < first_kept_file ? file.size : 0;
  for (const WalFile& file : released_files_) total_bytes += file.size;
  return total_bytes;
}

}  // namespace hexad::storage
