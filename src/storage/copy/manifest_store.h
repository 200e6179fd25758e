#pragma once

#include <optional>
#include <span>

#include "storage/copy/chunk_log.h"

namespace hexad::storage {

struct CopyDeltas {
  CopyPointer copy;
  // Synced, and in LSN order.
  std::vector<pb::DeltaFileRecord> files;
};

// Loads and saves the manifest, through which files and bases take effect and the WAL is released. It belongs to
// the main loop.
class ManifestStore {
 public:
  ManifestStore(pb::Manifest manifest, CopySet& copies, Wal& wal, FileRemover& file_remover, EpochState& epochs,
                RecordIndexer& indexer, ChunkLog& chunk_log);

  // The last one saved, or being saved.
  [[nodiscard]] const pb::Manifest& GetManifest() const { return manifest_; }
  // Inserts the manifest's copies with their page files, whose indexes it reads on `loops`, if there are any. Suspends.
  void LoadCopies(std::span<EventLoop* const> loops);
  // Removes the page files and delta files that the manifest does not list. Suspends.
  absl::Status RemoveUnusedPageFiles();
  // For the next manifest. Returns false, and does nothing, unless `position` is newer.
  bool AdvanceMetadataPosition(const pb::MetadataPosition& position);
  // For the next manifest, which drops the memberships of the segments that have no copy.
  void MergeStoredMetadata(const pb::StoredMetadata& changes);
  // Null if there is none.
  [[nodiscard]] const pb::StoredMembership* FindStoredMembership(SegmentId segment) const;
  // With the memberships of the current copies.
  [[nodiscard]] pb::StoredMetadata DescribeStoredMetadata() const;
  // For the next manifest.
  void SetRunId(uint64_t run_id) { manifest_.set_run_id(run_id); }
  // For the next manifest.
  void SetScrubPosition(PageId page) {
    manifest_.set_scrub_segment(page.segment);
    manifest_.set_scrub_page_index(page.index);
  }
  // Adds `has_damaged_tail` to the stored manifest, before the WAL has started. Suspends, also while the disk is full.
  absl::Status SaveDamagedTail();
  // These save the manifest without that field, if it is set. They suspend.
  void ClearDamagedTail();
  void ClearSalvageRequest();
  // Suspends, also while the disk is full.
  void SaveManifest();
  // Fails if a start would not read the last manifest that was saved. Suspends.
  absl::Status CheckSavedManifest();
  // Saves the manifest if the replay has linked a chunk that it calls unneeded, such as one that was logged for an
  // earlier copy of the segment, or has skipped other gaps than it lists, or if its position was invalid. Call it
  // before any chunk is acknowledged. Suspends.
  void ProtectReplayedChunks();
  // Treats the whole WAL as needed until the next save, because release 0.2.0 may have acknowledged any chunk in it.
  void InvalidateUnneededWal();
  [[nodiscard]] UnneededWal GetUnneededWal() const;
  // Returns false if the disk belongs to another volume. The first call suspends.
  [[nodiscard]] bool BindToVolume(uint64_t volume_id);

  // Durably adds `files` to the copy, and raises its page base to `base`. The caller holds a PageWriteLock. Suspends.
  void CommitPages(SegmentCopy& copy, std::span<const PageFile> files, ChainPoint base = {});
  // The same for pages from a peer. If the node cannot store one of them or `base` (EpochState::CanStore), it discards
  // the files from there on, keeps its page base, and returns false.
  bool CommitFetchedPages(SegmentCopy& copy, std::span<const PageFile> files, ChainPoint base = {});
  // Durably adds `files` to `pinned`, or frees them if the copy has dropped that. Suspends.
  void CommitPinnedPages(const SegmentCopy& copy, PinnedPages& pinned, std::span<const PageFile> files);
  // Durably adds the files, each of which extends its copy's deltas or replaces one. Discards those that the node
  // cannot store. Suspends.
  void CommitDeltas(std::span<const CopyDeltas> deltas);
  // Raises a log-only copy's base within its chain. The next manifest frees the WAL.
  void DiscardChunks(SegmentCopy& copy, ChainPoint base);
  // Saves the manifest, if that frees any file. Suspends.
  void ReleaseFiles();
  // While `max_wal_bytes` is set, at most that much of the WAL is kept for peers, and unused files are freed at once.
  void LimitSpareSpace(std::optional<uint64_t> max_wal_bytes);
  // The WAL files that the node frees once it is reclaiming.
  [[nodiscard]] uint64_t ComputeReclaimableWalBytes() const {
    return wal_.ComputeReclaimableBytes(durable_first_wal_file_, copies_.GetDiskSpace().GetReclaimingWalBytes());
  }

  [[nodiscard]] uint64_t GetPageWriteCount() const { return page_write_count_; }

 private:
  // For the next manifest. Suspends.
  void InstallPageFile(SegmentCopy& copy, const PageFile& file);
  void DiscardPageFile(const SegmentCopy& copy, const PageFile& file);
  // Saves the manifest, and then raises the page bases and the chains' bases of `copies` to what it records.
  void SaveBases(std::span<SegmentCopy* const> copies);
  void LoadCopy(const pb::CopyRecord& record, EventLoop& loop);
  // Skips the files that cannot be read.
  void LoadPinnedPages(const pb::PinnedPagesRecord& record);
  void DescribePinnedPages();
  [[nodiscard]] WalFileNumber GetFirstNeededFile() const;
  [[nodiscard]] WalPosition GetFirstNeededPosition() const;
  void ReleaseWalFiles();

  Environment& environment_;
  CopySet& copies_;
  Wal& wal_;
  FileRemover& file_remover_;
  EpochState& epochs_;
  RecordIndexer& indexer_;
  ChunkLog& chunk_log_;
  pb::Manifest manifest_;
  std::map<SegmentId, pb::StoredMembership> stored_memberships_;
  // The serialized manifest that the disk should have while `manifest_mutex_` is free.
  std::string saved_contents_;
  // As in the last manifest that this process has made durable.
  WalFileNumber durable_first_wal_file_ = 0;
  bool was_unneeded_wal_invalid_ = false;
  FiberMutex manifest_mutex_;
  uint64_t save_request_count_ = 0;
  uint64_t saved_request_count_ = 0;
  uint64_t page_write_count_ = 0;
};

}  // namespace hexad::storage
