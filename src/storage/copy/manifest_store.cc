#include "storage/copy/manifest_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <set>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/copy/divergence.h"
#include "storage/copy/manifest.h"
#include "storage/deltas/delta_file.h"

namespace hexad::storage {
namespace {

// At a start. The indexes of a copy are all in memory until it is installed: about 30 MB for a full segment.
constexpr size_t kConcurrentCopyLoadCount = 4;
// For each of those copies.
constexpr size_t kConcurrentIndexReadCount = 8;
// A repeated transfer is expected to start within this many gossip periods. PageTransfer waits fewer for cleaning.
constexpr int kRepeatedTransferPeriodCount = 5;

bool ShouldTrimForSpace(const SegmentCopy& copy, const DiskSpaceMonitor& space, const StorageOptions& options) {
  // A learner's transfer stops before its node is low.
  if (copy.state.IsFilling()) return space.IsShortOfSpace();
  // A repeated transfer is the last one only if the chunks that arrive during it are kept.
  const bool is_repeating_transfer =
      copy.transfer_completion_time &&
      (copy.transfer ||
       GetTime() < *copy.transfer_completion_time + kRepeatedTransferPeriodCount * options.gossip_period);
  // Once attached, they would hold the WAL files of all redo fetched after them, so no step could free any of that.
  const bool has_small_backlog = copy.GetBacklogBytes() <= space.GetReclaimingWalBytes();
  return is_repeating_transfer && has_small_backlog ? space.GetLevel() == pb::SPACE_EXHAUSTED
                                                    : space.GetLevel() != pb::SPACE_SUFFICIENT;
}

}  // namespace

ManifestStore::ManifestStore(pb::Manifest manifest, CopySet& copies, Wal& wal, FileRemover& file_remover,
                             EpochState& epochs, RecordIndexer& indexer, ChunkLog& chunk_log)
    : environment_(copies.GetEnvironment()),
      copies_(copies),
      wal_(wal),
      file_remover_(file_remover),
      epochs_(epochs),
      indexer_(indexer),
      chunk_log_(chunk_log),
      manifest_(std::move(manifest)),
      saved_contents_(manifest_.SerializeAsString()) {
  if (manifest_.unneeded_wal_run_id() != manifest_.run_id()) InvalidateUnneededWal();
  MergeStoredMetadata(pb::StoredMetadata(manifest_.stored_metadata()));
}

void ManifestStore::LoadCopies(std::span<EventLoop* const> loops) {
  RunConcurrently(manifest_.copies_size(), std::max(kConcurrentCopyLoadCount, 2 * loops.size()), [&](size_t index) {
    LoadCopy(manifest_.copies(static_cast<int>(index)),
             loops.empty() ? *EventLoop::GetCurrent() : *loops[index % loops.size()]);
  });
  RunConcurrently(manifest_.pinned_pages_size(), kConcurrentCopyLoadCount * kConcurrentIndexReadCount,
                  [&](size_t index) { LoadPinnedPages(manifest_.pinned_pages(static_cast<int>(index))); });
  for (const pb::CopyRecord& record : manifest_.removed_copies()) {
    copies_.AddRemovedCopy(record, manifest_.first_wal_file());
  }
  for (const auto& [segment, copy] : copies_.GetCopies()) CheckStoredPages(copies_, epochs_.GetVolumeEpoch(), *copy);
}

bool ManifestStore::AdvanceMetadataPosition(const pb::MetadataPosition& position) {
  if (position.revision() <= manifest_.metadata_position().revision()) return false;
  *manifest_.mutable_metadata_position() = position;
  return true;
}

void ManifestStore::MergeStoredMetadata(const pb::StoredMetadata& changes) {
  if (changes.has_volume()) *manifest_.mutable_stored_metadata()->mutable_volume() = changes.volume();
  if (changes.lost_segment_count() > manifest_.stored_metadata().lost_segment_count()) {
    manifest_.mutable_stored_metadata()->set_lost_segment_count(changes.lost_segment_count());
  }
  for (const pb::StoredMembership& stored : changes.memberships()) {
    stored_memberships_[stored.membership().segment()] = stored;
  }
}

const pb::StoredMembership* ManifestStore::FindStoredMembership(SegmentId segment) const {
  const auto entry = stored_memberships_.find(segment);
  return entry == stored_memberships_.end() ? nullptr : &entry->second;
}

pb::StoredMetadata ManifestStore::DescribeStoredMetadata() const {
  pb::StoredMetadata metadata;
  *metadata.mutable_volume() = manifest_.stored_metadata().volume();
  metadata.set_lost_segment_count(manifest_.stored_metadata().lost_segment_count());
  for (const auto& [segment, stored] : stored_memberships_) {
    if (copies_.GetCopies().contains(segment)) *metadata.add_memberships() = stored;
  }
  return metadata;
}

absl::Status ManifestStore::RemoveUnusedPageFiles() {
  std::set<std::string> used_names;
  for (const auto* copies : {&manifest_.copies(), &manifest_.removed_copies()}) {
    for (const pb::CopyRecord& copy : *copies) {
      for (const auto& file : copy.page_files()) used_names.insert(GetPageFileName(copy.copy_id(), file.number()));
      for (const auto& file : copy.delta_files()) used_names.insert(GetDeltaFileName(copy.copy_id(), file.number()));
    }
  }
  for (const auto& [segment, copy] : copies_.GetCopies()) {
    for (const auto& [snapshot, pinned] : copy->pinned_pages) {
      for (const auto& file : pinned->pages.ListFiles()) used_names.insert(GetPageFileName(pinned->id, file.number()));
    }
  }
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, environment_.GetDisk().ListFiles());
  for (const std::string& name : names) {
    if (!IsCopyFileName(name) || used_names.contains(name)) continue;
    RecordProbe("storage.unused_page_file");
    HEXAD_RETURN_IF_ERROR(RetryWhileDiskIsFull([&] { return environment_.GetDisk().RemoveFile(name); }));
  }
  return absl::OkStatus();
}

void ManifestStore::LoadCopy(const pb::CopyRecord& record, EventLoop& loop) {
  SegmentCopy& copy = *copies_.InsertCopy(record);
  absl::Status status;
  std::vector<ObsoleteFile> obsolete_files;
  // Until LoadCopies returns, the main loop does not use the copy.
  const auto load_files = [&] {
    // Nothing is installed before every index has been read, as installing makes older files obsolete.
    std::vector<PageFile> files(record.page_files_size());
    RunConcurrently(files.size(), kConcurrentIndexReadCount, [&](size_t index) {
      if (!status.ok()) return;
      auto file = LoadPageFile(copies_.GetOpenFiles(), copy.id, record.page_files(static_cast<int>(index)));
      status.Update(file.status());
      if (file.ok()) files[index] = *std::move(file);
    });
    if (!status.ok()) return;
    for (const PageFile& file : files) copy.pages.InstallFile(file, obsolete_files);
  };
  if (copy.IsUsable() && !record.page_files().empty()) RunOnLoop(loop, load_files);
  if (!status.ok()) copies_.FailUnreadableCopy(copy, GetMessage(status));
  if (!copy.IsUsable()) copies_.RetainFiles(record, manifest_.first_wal_file());
  std::ranges::move(obsolete_files, std::back_inserter(copies_.GetObsoleteFiles()));
}

void ManifestStore::LoadPinnedPages(const pb::PinnedPagesRecord& record) {
  const CopyPointer copy = copies_.FindCopy(record.segment(), record.copy_id());
  if (copy == nullptr || !copy->HasPages()) return;
  auto pinned = std::make_shared<PinnedPages>(environment_, copies_.GetOptions(), copy->segment, record.file_set_id());
  for (const pb::PageFileRecord& file_record : record.page_files()) {
    if (const absl::StatusOr<PageFile> file = LoadPageFile(copies_.GetOpenFiles(), pinned->id, file_record);
        file.ok()) {
      RecordProbe("storage.pinned_pages_loaded");
      pinned->pages.InstallFile(*file, copies_.GetObsoleteFiles());
    } else {
      spdlog::warn("other copies must serve some pages of a pinned snapshot: {}", GetMessage(file.status()));
    }
  }
  copy->pinned_pages.emplace(Lsn::FromValue(record.snapshot_lsn()), std::move(pinned));
}

void ManifestStore::DescribePinnedPages() {
  manifest_.clear_pinned_pages();
  for (const auto& [segment, copy] : copies_.GetCopies()) {
    for (const auto& [snapshot, pinned] : copy->pinned_pages) {
      pb::PinnedPagesRecord& record = *manifest_.add_pinned_pages();
      record.set_segment(segment);
      record.set_copy_id(copy->id);
      record.set_snapshot_lsn(snapshot.GetValue());
      record.set_file_set_id(pinned->id);
      for (pb::PageFileRecord& file : pinned->pages.ListFiles()) *record.add_page_files() = std::move(file);
    }
  }
}

void ManifestStore::CommitPinnedPages(const SegmentCopy& copy, PinnedPages& pinned, std::span<const PageFile> files) {
  for (const PageFile& file : files) {
    if (std::ranges::any_of(copy.pinned_pages, [&](const auto& entry) { return entry.second.get() == &pinned; })) {
      pinned.pages.InstallFile(file, copies_.GetObsoleteFiles());
    } else {
      copies_.GetObsoleteFiles().push_back({GetPageFileName(pinned.id, file.record.number()), file.file});
    }
    page_write_count_ += file.entries.size();
    Yield();
  }
  if (!files.empty()) SaveManifest();
}

bool ManifestStore::BindToVolume(uint64_t volume_id) {
  if (manifest_.volume_id() == 0 && volume_id != 0) {
    manifest_.set_volume_id(volume_id);
    SaveManifest();
  }
  return manifest_.volume_id() == volume_id;
}

void ManifestStore::InstallPageFile(SegmentCopy& copy, const PageFile& file) {
  CheckPageFile(copies_, epochs_.GetVolumeEpoch(), copy, file);
  if (copy.IsUsable()) {
    copy.pages.InstallFile(file, copies_.GetObsoleteFiles());
  } else {
    DiscardPageFile(copy, file);
  }
  page_write_count_ += file.entries.size();
  Yield();
}

void ManifestStore::DiscardPageFile(const SegmentCopy& copy, const PageFile& file) {
  copies_.GetObsoleteFiles().push_back({GetPageFileName(copy.id, file.record.number()), file.file});
}

bool ManifestStore::CommitFetchedPages(SegmentCopy& copy, std::span<const PageFile> files, ChainPoint base) {
  const auto can_store_page = [this](const PageFileEntry& entry) { return epochs_.CanStore(entry.lsn); };
  bool can_store = true;
  for (const PageFile& file : files) {
    can_store = can_store && std::ranges::all_of(file.entries, can_store_page);
    can_store ? InstallPageFile(copy, file) : DiscardPageFile(copy, file);
  }
  can_store = can_store && epochs_.CanStore(base.lsn);
  if (!can_store) RecordProbe("storage.fetched_pages_discarded");
  CommitPages(copy, {}, can_store ? base : ChainPoint());
  return can_store;
}

void ManifestStore::CommitPages(SegmentCopy& copy, std::span<const PageFile> files, ChainPoint base) {
  for (const PageFile& file : files) InstallPageFile(copy, file);
  copy.manifest_page_base = std::max(copy.manifest_page_base, base);
  copy.manifest_base = std::max(copy.manifest_base, base);
  // The record of a copy that has failed or been removed keeps the files that it had then.
  if (copy.IsUsable()) copy.deltas.RemoveFilesUpTo(base.lsn, copies_.GetObsoleteFiles());
  SaveBases(std::array{&copy});
}

void ManifestStore::CommitDeltas(std::span<const CopyDeltas> deltas) {
  if (std::ranges::all_of(deltas, [](const CopyDeltas& entry) { return entry.files.empty(); })) return;
  ExitOnDiskError(environment_, environment_.GetDisk().SyncDirectory(), "the data directory");
  std::vector<SegmentCopy*> changed_copies;
  for (const auto& [copy, files] : deltas) {
    for (const pb::DeltaFileRecord& file : files) {
      const ChainPoint end = DeltaList::Entry{file}.GetEnd();
      if (!copy->IsUsable() || end.lsn <= copy->manifest_page_base.lsn || !epochs_.CanStore(end.lsn)) {
        copies_.GetObsoleteFiles().push_back({GetDeltaFileName(copy->id, file.number())});
        continue;
      }
      HEXAD_CHECK(file.begin_lsn() <= copy->manifest_base.lsn.GetValue(), "a delta file would leave a gap");
      copy->deltas.InstallFile(file, copies_.GetObsoleteFiles());
      copy->manifest_base = std::max(copy->manifest_base, end);
    }
    if (!files.empty()) changed_copies.push_back(copy.get());
  }
  SaveBases(changed_copies);
}

void ManifestStore::SaveBases(std::span<SegmentCopy* const> copies) {
  // Another commit may raise these further while this one is suspended.
  std::vector<std::pair<ChainPoint, ChainPoint>> saved_bases;
  for (SegmentCopy* copy : copies) {
    // A cut may have arrived while the files were written.
    CheckStoredPages(copies_, epochs_.GetVolumeEpoch(), *copy);
    saved_bases.emplace_back(copy->manifest_page_base, copy->manifest_base);
  }
  SaveManifest();
  if (std::ranges::any_of(copies, [](SegmentCopy* copy) { return copy->manifest_base.lsn > copy->chain.GetScl(); })) {
    // The WAL position must advance with every SCL, or a rollback to the previous manifest would pass unnoticed (I6).
    epochs_.LogReadPoints();
    wal_.WaitUntilDurable(wal_.GetAppendPosition());
  }
  for (size_t index = 0; index < copies.size(); ++index) {
    SegmentCopy& copy = *copies[index];
    if (!copy.IsUsable()) continue;
    const auto [page_base, base] = saved_bases[index];
    if (base.lsn > copy.chain.GetBase()) copy.wal_release_time = GetTime();
    copy.chain.AdvanceBase(base);
    copy.page_base = std::max(copy.page_base, page_base);
    copy.initialized_lsn = std::max(copy.initialized_lsn, page_base.lsn);
    AlignRedoWithChain(copy);
    CheckChain(copies_, copy);
  }
  copies_.AdvanceScls(wal_.GetDurablePosition());
  chunk_log_.GetNewChunkEvent().Notify();
  indexer_.GetUnindexedChunkEvent().Notify();
}

void ManifestStore::DiscardChunks(SegmentCopy& copy, ChainPoint base) {
  // A base above the SCL would raise it, over chunks that are not durable.
  copy.manifest_base = std::max(copy.manifest_base, std::min(base, copy.chain.FindPoint(copy.chain.GetScl())));
  copy.chain.AdvanceBase(copy.manifest_base);
  CheckChain(copies_, copy);
}

WalFileNumber ManifestStore::GetFirstNeededFile() const {
  WalFileNumber first_file = GetWalFile(wal_.GetDurablePosition());
  for (const auto& [segment, copy] : copies_.GetCopies()) {
    first_file = std::min(first_file, copies_.GetFirstNeededFile(*copy));
  }
  for (const CopySet::RemovedCopy& copy : copies_.GetRemovedCopies()) {
    first_file = std::min(first_file, copy.first_wal_file);
  }
  return first_file;
}

WalPosition ManifestStore::GetFirstNeededPosition() const {
  WalPosition position = wal_.GetDurablePosition();
  // A copy without a chain needs nothing that the previous manifest did not.
  const auto retain_file = [&](WalFileNumber file) {
    position = std::min(position, std::max(MakeWalPosition(file, 0), manifest_.first_needed_wal_position()));
  };
  for (const auto& [segment, copy] : copies_.GetCopies()) {
    if (!copy->IsUsable()) retain_file(copies_.GetFirstNeededFile(*copy));
    position = std::min(
        {position, copy->chain.GetOldestPosition(copy->manifest_base.lsn), copy->chain.GetOldestDetachedPosition()});
  }
  for (const CopySet::RemovedCopy& copy : copies_.GetRemovedCopies()) retain_file(copy.first_wal_file);
  return RoundDownToBlock(position);
}

void ManifestStore::ProtectReplayedChunks() {
  const UnneededWal unneeded = GetUnneededWal();
  if (was_unneeded_wal_invalid_ || GetFirstNeededPosition() < unneeded.first_needed_position ||
      wal_.GetSkippedGaps() != unneeded.gaps) {
    SaveManifest();
  }
}

void ManifestStore::InvalidateUnneededWal() {
  was_unneeded_wal_invalid_ |= manifest_.first_needed_wal_position() != 0;
  manifest_.clear_first_needed_wal_position();
  manifest_.clear_skipped_wal_gaps();
}

UnneededWal ManifestStore::GetUnneededWal() const {
  UnneededWal unneeded{.first_needed_position = manifest_.first_needed_wal_position()};
  for (const pb::Manifest::WalGap& gap : manifest_.skipped_wal_gaps())
    unneeded.gaps.push_back({gap.begin(), gap.end()});
  return unneeded;
}

absl::Status ManifestStore::SaveDamagedTail() {
  RecordProbe("storage.damaged_tail");
  if (manifest_.has_damaged_tail()) return absl::OkStatus();
  manifest_.set_has_damaged_tail(true);
  // The replay has changed `manifest_`, which is consistent again only at the next SaveManifest.
  HEXAD_ASSIGN_OR_RETURN(pb::Manifest stored, ReadManifest(environment_.GetDisk()));
  stored.set_has_damaged_tail(true);
  saved_contents_ = stored.SerializeAsString();
  return RetryWhileDiskIsFull([&] { return WriteManifest(environment_.GetDisk(), stored); });
}

void ManifestStore::ClearDamagedTail() {
  if (!manifest_.has_damaged_tail()) return;
  manifest_.clear_has_damaged_tail();
  SaveManifest();
}

void ManifestStore::ClearSalvageRequest() {
  if (!manifest_.is_salvage_requested()) return;
  manifest_.clear_is_salvage_requested();
  SaveManifest();
}

absl::Status ManifestStore::CheckSavedManifest() {
  const std::scoped_lock lock(manifest_mutex_);
  return CheckManifest(environment_.GetDisk(), saved_contents_);
}

void ManifestStore::ReleaseFiles() {
  // The rebuild that a removed copy waits for would never finish. The controller has seen that the other copies hold
  // every commit.
  if (copies_.GetDiskSpace().IsShortOfSpace()) copies_.DeleteRemovedCopies({});
  // Detached chunks were never acknowledged, so a hole that stays open need not hold the WAL.
  // On a nearly full disk, the transfer that closes the hole needs their space. Trimming sooner would repeat transfers.
  const DiskSpaceMonitor& space = copies_.GetDiskSpace();
  const WalFileNumber first_file =
      std::max(wal_.GetFirstIntactFile(), wal_.FindFileWithin(2 * copies_.GetOptions().max_replay_bytes));
  const WalFileNumber first_low_space_file = std::max(first_file, wal_.FindFileWithin(space.GetReclaimingWalBytes()));
  for (const auto& [segment, copy] : copies_.GetCopies()) {
    if (!copy->chain.GetHoleEnd() && !copy->transfer) copy->transfer_completion_time.reset();
    const bool needs_space = ShouldTrimForSpace(*copy, space, copies_.GetOptions());
    copy->chain.TrimDetached(needs_space ? first_low_space_file : first_file);
  }
  // The chunk that revealed a divergence may never arrive again.
  const bool has_unsaved_divergence = std::ranges::count_if(copies_.GetCopies(), [](const auto& entry) {
                                        return entry.second->is_diverged;
                                      }) != std::ranges::count_if(manifest_.copies(), &pb::CopyRecord::is_diverged);
  if (has_unsaved_divergence || !copies_.GetObsoleteFiles().empty() ||
      GetFirstNeededFile() > manifest_.first_wal_file()) {
    SaveManifest();
  }
}

void ManifestStore::SaveManifest() {
  const uint64_t request_number = ++save_request_count_;
  const std::scoped_lock lock(manifest_mutex_);
  // One write serves all callers that were waiting when it began.
  if (request_number <= saved_request_count_) return;
  saved_request_count_ = save_request_count_;
  *manifest_.mutable_progress() = epochs_.GetProgress();
  manifest_.set_first_wal_file(GetFirstNeededFile());
  manifest_.set_first_needed_wal_position(GetFirstNeededPosition());
  manifest_.set_unneeded_wal_run_id(manifest_.run_id());
  manifest_.clear_skipped_wal_gaps();
  for (const WalGap& gap : wal_.GetSkippedGaps()) {
    pb::Manifest::WalGap& record = *manifest_.add_skipped_wal_gaps();
    record.set_begin(gap.begin);
    record.set_end(gap.end);
  }
  manifest_.set_wal_position(wal_.GetAppendPosition());
  manifest_.clear_copies();
  for (const auto& [segment, copy] : copies_.GetCopies()) *manifest_.add_copies() = copies_.DescribeCopy(*copy);
  std::erase_if(stored_memberships_, [this](const auto& entry) { return !copies_.GetCopies().contains(entry.first); });
  *manifest_.mutable_stored_metadata() = DescribeStoredMetadata();
  DescribePinnedPages();
  manifest_.clear_removed_copies();
  for (const CopySet::RemovedCopy& copy : copies_.GetRemovedCopies()) *manifest_.add_removed_copies() = copy.record;
  std::vector<ObsoleteFile> obsolete_files = std::exchange(copies_.GetObsoleteFiles(), {});

  wal_.WaitUntilDurable(manifest_.wal_position());
  const auto write_manifest = [this] {
    saved_contents_ = manifest_.SerializeAsString();
    return WriteManifest(environment_.GetDisk(), manifest_);
  };
  absl::Status status = write_manifest();
  if (IsResourceShortage(status)) spdlog::error("the manifest cannot be saved yet: {}", GetMessage(status));
  while (IsResourceShortage(status)) {
    RecordProbe("storage.manifest_write_refused");
    Sleep(copies_.GetOptions().maintenance_period);
    status = write_manifest();
  }
  ExitOnDiskError(environment_, status, kManifestFileName);

  durable_first_wal_file_ = manifest_.first_wal_file();
  ReleaseWalFiles();
  for (ObsoleteFile& file : obsolete_files) file_remover_.RemoveFile(std::move(file));
}

void ManifestStore::ReleaseWalFiles() {
  wal_.ReleaseFiles(durable_first_wal_file_);
  for (const auto& [segment, copy] : copies_.GetCopies()) copy->chain.TrimStart(wal_.GetFirstFile());
}

void ManifestStore::LimitSpareSpace(std::optional<uint64_t> max_wal_bytes) {
  file_remover_.SetIsUrgent(max_wal_bytes.has_value());
  wal_.SetSpareSpaceLimit(max_wal_bytes);
  if (max_wal_bytes) ReleaseWalFiles();
}

}  // namespace hexad::storage
