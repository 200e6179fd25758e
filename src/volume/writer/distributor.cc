#include "volume/writer/distributor.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {

Distributor::Distributor(const ChunkReplicator::Context& context, WriteAdmission& admission)
    : state_(context.state),
      volume_epoch_(context.volume_epoch),
      admission_(admission),
      durable_lsn_(GetLogStartLsn(volume_epoch_)) {
  const Lsn cut = Lsn::FromValue(volume_epoch_.cuts().rbegin()->last_lsn());
  if (IsBugInjected("open_raises_vdl")) durable_lsn_ = std::max(GetDurableLsn(), cut);
}

ChunkReplicator::Callbacks Distributor::GetReplicatorCallbacks() {
  return {.handle_readable_batch = [this](const BatchPointer& batch) { HandleReadableBatch(*batch); },
          .handle_complete_batch = [this](const BatchPointer& batch) { HandleCompleteBatch(*batch); }};
}

void Distributor::Start(DataReplicator& replicator, std::function<void(Lsn)> handle_dispatch) {
  Spawn(state_.distribution_loop,
        [this, &replicator, handle_dispatch = std::move(handle_dispatch)] { Run(replicator, handle_dispatch); });
}

void Distributor::AddLogBatch(const BatchPointer& batch) {
  std::unique_lock lock = LockWithSpinning(mutex_);
  queue_.push_back(batch);
  lock.unlock();
  if (batch->outline.is_marked || batch->end.GetEpoch() < volume_epoch_.epoch()) batch_queued_.Notify();
}

void Distributor::Run(DataReplicator& replicator, const std::function<void(Lsn)>& handle_dispatch) {
  std::vector<BatchPointer> log_batches;
  std::vector<ChunkRange> chunks;
  while (true) {
    std::unique_lock lock = LockWithSpinning(mutex_);
    if (queue_.empty()) {
      lock.unlock();
      batch_queued_.Wait();
      continue;
    }
    const BatchPointer source = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();

    LogOutline outline = source->outline;
    log_batches.push_back(source);
    for (const SegmentId segment : outline.new_segments) {
      chunks.push_back({.segment = segment, .offset = static_cast<uint32_t>(chunks.size()), .size = 0});
    }
    outline.is_marked |= IsBugInjected("distributor_closes_unmarked_batch") && source->end.GetCounter() % 16 == 0;
    if (!outline.is_marked) {
      if (!IsCutAt(volume_epoch_, source->end) || IsBugInjected("distributor_ignores_cuts")) continue;
      RecordProbe("volume.cut_closed_distribution_batch");
    }
    const size_t chunk_count = chunks.size();
    const auto batch = std::make_shared<Batch>(
        Batch{.end = source->end,
              .ends_transaction = source->ends_transaction,
              .append_time = log_batches.front()->append_time,
              .chunks = std::exchange(chunks, {}),
              .deferred_chunks = std::make_unique<DeferredChunks>(std::exchange(log_batches, {}), chunk_count)});
    if (IsBugInjected("trim_at_mark_quorum") && batch->ends_transaction) durable_lsn_ = batch->end;
    replicator.SendBatch(batch);
    handle_dispatch(batch->end);
  }
}

void Distributor::HandleReadableBatch(const Batch& batch) {
  state_.commit_latencies.readable.RecordLatency(GetTime() - batch.append_time);
  for (const ChunkRange& chunk : batch.chunks) unfinished_positions_.push_back({chunk.segment, batch.end});
  if (batch.ends_transaction) {
    state_.segment_positions.RaisePositions(unfinished_positions_);
    unfinished_positions_.clear();
    state_.tail_index.RaiseReadableLsn(batch.end);
    if (IsBugInjected("trim_at_readable_lsn")) durable_lsn_ = batch.end;
  }
  admission_.CompleteBatches(WriteAdmission::kReadable, batch.end);
}

void Distributor::HandleCompleteBatch(const Batch& batch) {
  state_.commit_latencies.distributed.RecordLatency(GetTime() - batch.append_time);
  if (batch.ends_transaction) durable_lsn_ = std::max(GetDurableLsn(), batch.end);
  admission_.CompleteBatches(WriteAdmission::kDistributed, batch.end);
}

}  // namespace hexad::volume
