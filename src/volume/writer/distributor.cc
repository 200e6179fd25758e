#include "volume/writer/distributor.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

// This process has encoded the batch, or its recovery has decoded it before.
void CheckDecoding(const absl::Status& status) { HEXAD_CHECK(status.ok(), "{}", GetMessage(status)); }

Chunk ConsumeValidChunk(std::string_view& input) {
  const absl::StatusOr<Chunk> chunk = ConsumeChunk(input);
  CheckDecoding(chunk.status());
  return *chunk;
}

}  // namespace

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
  batch_queued_.Notify();
}

void Distributor::Run(DataReplicator& replicator, const std::function<void(Lsn)>& handle_dispatch) {
  DistributionBatchBuilder builder;
  std::string buffer;
  LogBatch log_batch;
  TimePoint append_time;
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

    std::string_view input = source->encoded_chunks;
    CheckDecoding(DecodeLogBatch(ConsumeValidChunk(input), buffer, log_batch));
    if (builder.IsEmpty()) append_time = source->append_time;
    CheckDecoding(builder.AddLogBatch(log_batch));
    if (IsBugInjected("distributor_closes_unmarked_batch") && log_batch.end.GetCounter() % 16 == 0)
      log_batch.is_marked = true;
    if (IsBugInjected("distributor_ignores_cuts") && !log_batch.is_marked) continue;
    if (!EndsDistributionBatch(log_batch, volume_epoch_)) continue;
    if (!log_batch.is_marked) RecordProbe("volume.cut_closed_distribution_batch");
    auto batch = std::make_shared<Batch>(
        Batch{.end = log_batch.end, .ends_transaction = log_batch.EndsTransaction(), .append_time = append_time});
    builder.FinishBatch(batch->encoded_chunks, batch->chunks);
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

std::vector<BatchPointer> SplitLogBatches(std::string_view log_batches) {
  std::vector<BatchPointer> batches;
  while (!log_batches.empty()) {
    const Chunk chunk = ConsumeValidChunk(log_batches);
    batches.push_back(
        std::make_shared<Batch>(Batch{.end = chunk.end,
                                      .append_time = GetTime(),
                                      .record_bytes = std::max(chunk.body.size(), chunk.decompressed_bytes),
                                      .encoded_chunks = std::string(chunk.encoded),
                                      .chunks = {{kLogSegment, 0, static_cast<uint32_t>(chunk.encoded.size())}}}));
  }
  return batches;
}

}  // namespace hexad::volume
