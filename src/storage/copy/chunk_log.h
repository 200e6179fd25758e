#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/synchronization.h"
#include "storage/copy/record_indexer.h"

namespace hexad::storage {

struct CopyChunks {
  CopyPointer copy;
  std::vector<ChunkLocation> chunks;
};

// Ingestion: appends chunks to the WAL and to their copies' chains, and reads them back. It belongs to the main loop.
class ChunkLog {
 public:
  using ChunkContents = absl::StatusOr<std::vector<std::string>>;

  struct AppendResult {
    bool has_unknown_segment = false;
    bool has_hole = false;
  };

  ChunkLog(CopySet& copies, Wal& wal, EpochState& epochs, RecordIndexer& indexer)
      : copies_(copies), wal_(wal), epochs_(epochs), indexer_(indexer) {}

  // Logs the chunks that are new and not void. Stops with InvalidArgument at one that is malformed or from a later
  // epoch. Does not suspend.
  absl::StatusOr<AppendResult> AppendChunks(std::string_view chunks);
  // Links the chunk of a kChunk entry during recovery. Returns InvalidArgument if it is malformed.
  absl::Status ReplayChunk(const WalEntry& entry);
  // Reads and verifies chunks. After DataLoss, the copy no longer lists the damaged chunk. Suspends if it must.
  ChunkContents ReadChunks(SegmentCopy& copy, std::span<const ChunkLocation> chunks);
  // The same for several copies, in one pass over the WAL.
  std::vector<ChunkContents> ReadChunks(std::span<const CopyChunks> requests);

  // Notified when a copy gains a chunk, or its chain may have.
  [[nodiscard]] Event& GetNewChunkEvent() { return new_chunk_event_; }
  // Held during a pass over a copy's unindexed chunks, which bounds the memory of all such passes.
  [[nodiscard]] Semaphore& GetScanSemaphore() { return scan_semaphore_; }
  [[nodiscard]] uint64_t GetRecordCount() const { return record_count_; }
  // Counted like ChunkLocation::redo_bytes, for full copies.
  [[nodiscard]] uint64_t GetReceivedRedoBytes() const { return received_redo_bytes_; }

  // The smoothed time from a chunk's arrival until the node knows that VDL has passed it.
  [[nodiscard]] Duration GetCommitLatency() const { return commit_latency_; }

 private:
  static constexpr size_t kMaxScanCount = 2;

  void SampleCommitLatency(Lsn chunk_end);
  [[nodiscard]] bool HasIndexMemory() const;
  // The usable copy that lacks the chunk, or null. Fails a copy that the chunk shows to have diverged.
  [[nodiscard]] SegmentCopy* FindRecipient(const Chunk& chunk) const;
  // Takes the chunk that the indexer decoded last.
  void LinkChunk(SegmentCopy& copy, Lsn previous, const ChunkLocation& location, bool has_memory);
  ChunkContents VerifyChunks(SegmentCopy& copy, std::span<const ChunkLocation> chunks,
                             std::vector<std::string> contents);

  CopySet& copies_;
  Wal& wal_;
  EpochState& epochs_;
  RecordIndexer& indexer_;
  Event new_chunk_event_;
  Semaphore scan_semaphore_{kMaxScanCount};
  uint64_t record_count_ = 0;
  uint64_t received_redo_bytes_ = 0;
  Duration commit_latency_{};
  // The chunk that is being timed, or Lsn(), and its arrival.
  Lsn timed_lsn_;
  TimePoint timed_arrival_time_;
};

}  // namespace hexad::storage
