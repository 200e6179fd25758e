#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "protocol/distribution_batch.h"
#include "volume/writer/data_replicator.h"
#include "volume/writer/write_admission.h"

namespace hexad::volume {

// Merges the log batches that have their quorum into distribution batches, on a loop of its own, so that no commit
// waits for that. It raises the readable LSN and VDL. Thread-safe.
class Distributor {
 public:
  // `context.volume_epoch` uses the log segment.
  Distributor(const ChunkReplicator::Context& context, WriteAdmission& admission);

  // Those of the replicator that Start gets.
  ChunkReplicator::Callbacks GetReplicatorCallbacks();
  // `replicator` has adopted every segment. `handle_dispatch` gets the end of each batch that it has been given.
  void Start(DataReplicator& replicator, std::function<void(Lsn)> handle_dispatch);
  // In order. The batch has a write quorum of the log segment, or a published cut keeps it.
  void AddLogBatch(const BatchPointer& batch);

  // VDL: the end of a distribution batch, or where the log's recovery started.
  [[nodiscard]] Lsn GetDurableLsn() const { return durable_lsn_; }

 private:
  [[noreturn]] void Run(DataReplicator& replicator, const std::function<void(Lsn)>& handle_dispatch);
  void HandleReadableBatch(const Batch& batch);
  void HandleCompleteBatch(const Batch& batch);

  VolumeState& state_;
  const pb::VolumeEpoch& volume_epoch_;
  WriteAdmission& admission_;
  std::atomic<Lsn> durable_lsn_;

  std::mutex mutex_;
  std::deque<BatchPointer> queue_;
  Event batch_queued_;

  // The chunk ends of a transaction whose end is not yet readable, and which a cut may still void. The replicator's
  // lock guards them.
  std::vector<SegmentLsn> unfinished_positions_;
};

}  // namespace hexad::volume
