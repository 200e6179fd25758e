#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/chunk.h"
#include "storage/copy/segment_copy.h"
#include "storage/wal/wal.h"

namespace hexad::storage {

struct CopyChunks {
  CopyPointer copy;
  std::vector<ChunkLocation> chunks;
};

// The node's durable state: its volume epoch and its copies, over the WAL and the manifest. Use it on the main loop.
//
// A change takes effect in memory and joins the WAL in one step that does not suspend, so replay repeats the same
// sequence. In particular, a chunk is either before an epoch entry, and covered by that fence, or after it (I8).
class CopyStore {
 public:
  using ChunkContents = absl::StatusOr<std::vector<std::string>>;

  struct AppendResult {
    bool has_unknown_segment = false;
    bool has_hole = false;
  };

  CopyStore(Environment& environment, const StorageOptions& options, pb::Manifest manifest);

  // Loads the manifest's copies and replays the WAL. Returns DataLoss if the WAL is damaged. Suspends.
  absl::Status Recover();
  // Starts the WAL. Until then, only const methods may be called.
  void Start();

  [[nodiscard]] const StorageOptions& GetOptions() const { return options_; }
  [[nodiscard]] Wal& GetWal() { return wal_; }
  [[nodiscard]] const Wal& GetWal() const { return wal_; }
  [[nodiscard]] uint64_t GetIncarnation() const { return manifest_.incarnation(); }
  // Returns false if the disk belongs to another volume. The first call suspends.
  [[nodiscard]] bool BindToVolume(uint64_t volume_id);

  [[nodiscard]] Epoch GetEpoch() const { return volume_epoch_.epoch(); }
  [[nodiscard]] const pb::VolumeEpoch& GetVolumeEpoch() const { return volume_epoch_; }
  [[nodiscard]] Lsn GetDurableLsn() const { return durable_lsn_; }
  // True if VDL has advanced within the last maintenance period.
  [[nodiscard]] bool IsVolumeCommitting() const;
  [[nodiscard]] pb::VolumeProgress GetProgress() const;
  // Applies the cuts of a newer epoch, and ignores an older one. Call WaitUntilEpochIsDurable before reporting.
  void EnterEpoch(const pb::VolumeEpoch& volume_epoch);
  // Suspends if it must. On return the current epoch is durable, and so is every chunk logged before it.
  void WaitUntilEpochIsDurable();
  // Ignores lower points, and points in an epoch whose cuts the node has not applied.
  void AdvanceReadPoints(Lsn durable_lsn, Lsn min_read_point);
  void AdoptProgress(const pb::VolumeProgress& progress);

  // By segment. Do not iterate over it while suspending; ListCopies is for that.
  [[nodiscard]] const std::map<SegmentId, CopyPointer>& GetCopies() const { return copies_; }
  [[nodiscard]] std::vector<CopyPointer> ListCopies() const;
  // Null unless the node has this copy.
  [[nodiscard]] CopyPointer FindCopy(SegmentId segment, uint64_t copy_id) const;
  // Replaces any other copy of the segment.
  CopyPointer CreateCopy(SegmentId segment, uint64_t copy_id, bool is_log_only);
  void RemoveCopy(SegmentId segment);
  void FailCopy(SegmentCopy& copy, std::string_view reason);
  void ReportDamagedPages(SegmentCopy& copy, std::span<const PageIndex> pages);

  // Suspends until the WAL's durable position or a copy's status may have changed.
  void WaitForChange() { change_condition_.Wait(); }
  void NotifyChange() { change_condition_.NotifyAll(); }

  // Logs the chunks that are new and not void. Stops with InvalidArgument at one that is malformed or from a later
  // epoch. Does not suspend.
  absl::StatusOr<AppendResult> AppendChunks(std::string_view chunks);
  // Reads and verifies chunks. After DataLoss, the copy no longer lists the damaged chunk. Suspends if it must.
  ChunkContents ReadChunks(SegmentCopy& copy, std::span<const ChunkLocation> chunks);
  // The same for several copies, in one pass over the WAL.
  std::vector<ChunkContents> ReadChunks(std::span<const CopyChunks> requests);
  // Indexes a chunk from ReadChunks, unless it no longer follows the copy's `indexed_lsn`.
  void IndexChunk(SegmentCopy& copy, std::string_view encoded_chunk);
  [[nodiscard]] uint64_t GetIndexedBytes() const;
  [[nodiscard]] RedoBlockPool& GetBlockPool() { return block_pool_; }
  // Notified when a copy gains a chunk, or its chain may have.
  [[nodiscard]] Event& GetNewChunkEvent() { return new_chunk_event_; }
  // Notified when a chain gains a chunk that is not indexed.
  [[nodiscard]] Event& GetUnindexedChunkEvent() { return unindexed_chunk_event_; }

  // The copy's stored pages may advance to this chunk end (I5).
  [[nodiscard]] Lsn GetMaterializableLsn(const SegmentCopy& copy) const;
  // Durably adds `files` to the copy, and raises its base to `base`. The caller holds a PageWriteLock. Suspends.
  void CommitPages(SegmentCopy& copy, std::span<const PageFile> files, Lsn base);
  // Raises a log-only copy's base within its chain. The next manifest frees the WAL.
  void DiscardChunks(SegmentCopy& copy, Lsn base);
  // Saves the manifest, if that frees any file. Suspends.
  void ReleaseFiles();

  [[nodiscard]] uint64_t GetPageFileBytes() const;
  [[nodiscard]] uint64_t GetRecordCount() const { return record_count_; }
  // Counted like ChunkLocation::redo_bytes, for full copies.
  [[nodiscard]] uint64_t GetReceivedRedoBytes() const { return received_redo_bytes_; }
  [[nodiscard]] uint64_t GetPageWriteCount() const { return page_write_count_; }

 private:
  void LoadCopy(const pb::CopyRecord& record);
  absl::Status RemoveUnusedPageFiles();
  absl::Status ReplayEntry(const WalEntry& entry);
  void ApplyEpoch(const pb::VolumeEpoch& volume_epoch);
  CopyPointer InsertCopy(const pb::CopyRecord& record);
  void DiscardContents(SegmentCopy& copy);
  // The usable copy that lacks the chunk, or null.
  [[nodiscard]] SegmentCopy* FindRecipient(const Chunk& chunk) const;
  // Decodes into `records_`. The result has no position yet.
  absl::StatusOr<ChunkLocation> DecodeChunk(const Chunk& chunk);
  // These take the chunk that DecodeChunk saw last.
  void LinkChunk(SegmentCopy& copy, Lsn previous, const ChunkLocation& location, bool has_memory);
  void IndexRecords(SegmentCopy& copy, const ChunkLocation& location);
  ChunkContents VerifyChunks(SegmentCopy& copy, std::span<const ChunkLocation> chunks,
                             std::vector<std::string> contents);
  void LogReadPoints();
  void AdvanceScls();
  [[nodiscard]] WalFileNumber GetFirstNeededFile() const;
  void SaveManifest();

  Environment& environment_;
  const StorageOptions& options_;
  // The last one saved, or being saved.
  pb::Manifest manifest_;
  FiberMutex manifest_mutex_;
  // To be removed after the next manifest is durable.
  std::vector<ObsoleteFile> obsolete_files_;
  FileRemover file_remover_;
  Wal wal_;

  pb::VolumeEpoch volume_epoch_;
  WalPosition epoch_position_ = 0;
  Lsn durable_lsn_;
  TimePoint durable_lsn_time_ = TimePoint::min();
  Lsn min_read_point_;
  Lsn logged_durable_lsn_;
  RedoBlockPool block_pool_;
  std::map<SegmentId, CopyPointer> copies_;
  ConditionVariable change_condition_;
  Event new_chunk_event_;
  Event unindexed_chunk_event_;

  std::string decompression_buffer_;
  std::vector<RedoRecord> records_;
  uint64_t record_count_ = 0;
  uint64_t received_redo_bytes_ = 0;
  uint64_t page_write_count_ = 0;
};

}  // namespace hexad::storage
