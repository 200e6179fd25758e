#pragma once

#include "runtime/latency_histogram.h"
#include "storage/copy/manifest_store.h"
#include "storage/copy/run_marker.h"

namespace hexad::storage {

// The node's durable state: its copies, with the WAL and the parts that change them. It belongs to the main loop.
//
// A change takes effect in memory and joins the WAL in one step that does not suspend, so replay repeats the same
// sequence. In particular, a chunk is either before an epoch entry, and covered by that fence, or after it (I8).
class CopyStore : public CopySet {
 public:
  CopyStore(Environment& environment, const StorageOptions& options, pb::Manifest manifest);

  // Loads the manifest's copies and replays the WAL. Returns DataLoss if the WAL is damaged or ends below
  // `known_position`, and FailedPrecondition if it has an unknown format. Changes no file. Suspends.
  // `load_loops` is for ManifestStore::LoadCopies.
  absl::Status Replay(WalPosition known_position, std::span<EventLoop* const> load_loops = {});
  // Calls Replay and, if that succeeds, prepares the files for Start. Suspends.
  absl::Status Recover(WalPosition known_position, std::span<EventLoop* const> load_loops = {});
  // Starts the WAL. Until then, only const methods may be called. Suspends.
  void Start();
  // Suspends until `run_id` is durable in the WAL.
  void SaveRunId(uint64_t run_id);
  // Replaces any other copy of the segment.
  CopyPointer CreateCopy(SegmentId segment, uint64_t copy_id, bool is_log_only);

  // Ignores an older position. Call it before acting on the change, so that the disk never has the effect without it.
  void AdvanceMetadataPosition(const pb::MetadataPosition& position);

  // These log what a rebuild of etcd needs, unless it is stored already. Call the second before CreateCopy, so that no
  // copy is durable without a membership that names it. `revision` is one at which etcd had `membership`.
  void StoreVolumeRecord(const pb::VolumeRecord& volume);
  void StoreMembership(const pb::Membership& membership, int64_t revision);
  // `segment` has a copy on another disk of this node.
  void StoreLostSegment(SegmentId segment);

  [[nodiscard]] const pb::MetadataPosition& GetMetadataPosition() const {
    return manifests_.GetManifest().metadata_position();
  }
  // See CopyStatus.has_damaged_tail.
  [[nodiscard]] bool HasDamagedTail(const SegmentCopy& copy) const {
    return manifests_.GetManifest().has_damaged_tail() && copy.state.GetReportedState() == pb::COPY_UNVERIFIED;
  }
  [[nodiscard]] uint64_t GetIncarnation() const { return manifests_.GetManifest().incarnation(); }
  [[nodiscard]] Wal& GetWal() { return wal_; }
  [[nodiscard]] const Wal& GetWal() const { return wal_; }
  [[nodiscard]] EpochState& GetEpochs() { return epochs_; }
  [[nodiscard]] const EpochState& GetEpochs() const { return epochs_; }
  [[nodiscard]] RecordIndexer& GetIndexer() { return indexer_; }
  [[nodiscard]] ChunkLog& GetChunkLog() { return chunk_log_; }
  [[nodiscard]] ManifestStore& GetManifests() { return manifests_; }
  [[nodiscard]] RunMarker& GetRunMarker() { return run_marker_; }
  // From the receipt of a writer's frame until the WAL is durable up to it.
  [[nodiscard]] LatencyHistogram& GetAppendLatencies() { return append_latencies_; }

 private:
  absl::Status ReplayEntry(const WalEntry& entry);
  void LogStoredMetadata(const pb::StoredMetadata& changes);

  FileRemover file_remover_;
  Wal wal_;
  EpochState epochs_;
  RecordIndexer indexer_;
  ChunkLog chunk_log_;
  ManifestStore manifests_;
  RunMarker run_marker_{GetEnvironment().GetBootMemory()};
  LatencyHistogram append_latencies_;
};

}  // namespace hexad::storage
