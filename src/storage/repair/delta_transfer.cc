#include "storage/repair/delta_transfer.h"

#include <spdlog/spdlog.h>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/copy/divergence.h"

namespace hexad::storage {
namespace {

constexpr size_t kMaxDeltasPerCommit = 8;
// One commit takes at most this fraction of the redo memory, or one delta.
constexpr size_t kMemoryDivisor = 16;

}  // namespace

DeltaTransfer::DeltaTransfer(CopyStore& store, DeltaWriter& writer, const Materializer& materializer,
                             EventLoop& background_loop, CatchUpThrottle& throttle)
    : store_(store),
      writer_(writer),
      materializer_(materializer),
      background_loop_(background_loop),
      throttle_(throttle),
      transfer_slots_(2 * store.GetOptions().max_transfer_count) {}

SpaceUse DeltaTransfer::GetSpaceUse(const SegmentCopy& copy) const {
  return store_.GetDiskSpace().GetCatchUpUse(copy.IsOptional() ? SpaceUse::kOptionalCopy : SpaceUse::kGossip);
}

bool DeltaTransfer::CanFetch(const SegmentCopy& copy) const {
  return copy.HasPages() && copy.HasLoadedDeltas() && !materializer_.IsOverloaded() &&
         !materializer_.IsBacklogAtDiskLimit() && store_.GetDiskSpace().HasSpace(GetSpaceUse(copy));
}

absl::Status DeltaTransfer::FetchDeltas(const CopyPointer& copy, const PeerCopy& source) {
  if (!CanFetch(*copy) || !transfer_slots_.Acquire(0, GetTime() + store_.GetOptions().gossip_period)) {
    return absl::OkStatus();
  }
  absl::Status status;
  if (!std::exchange(copy->is_writing_deltas, true)) {
    status = RunTransfer(copy, source);
    copy->is_writing_deltas = false;
  }
  transfer_slots_.Release();
  return status;
}

absl::Status DeltaTransfer::RunTransfer(const CopyPointer& copy, const PeerCopy& source) {
  const ChunkChain& chain = copy->chain;
  // The source's deltas must continue this copy's own.
  if (chain.GetBase() < source.GetBase()) {
    store_.GetWal().WaitUntilDurable(store_.GetWal().GetAppendPosition());
    writer_.FlushCopy(copy);
  }
  absl::Status status;
  while (status.ok() && CanFetch(*copy) && source.GetBase() <= chain.GetBase() &&
         chain.GetTail() < source.GetDeltaEnd()) {
    std::vector<Delta> deltas;
    uint64_t redo_bytes = 0;
    for (ChainPoint begin = chain.FindPoint(chain.GetBase());
         begin.lsn < source.GetDeltaEnd() && deltas.size() < kMaxDeltasPerCommit &&
         redo_bytes <= store_.GetOptions().redo_memory_bytes / kMemoryDivisor;) {
      absl::StatusOr<Delta> delta = FetchDelta(*copy, source, begin);
      status = delta.status();
      if (!status.ok()) break;
      begin = delta->end;
      redo_bytes += delta->redo_bytes;
      deltas.push_back(*std::move(delta));
    }
    if (!writer_.AppendDeltas(copy, deltas, GetSpaceUse(*copy))) break;
  }
  return status;
}

absl::StatusOr<Delta> DeltaTransfer::FetchDelta(SegmentCopy& copy, const PeerCopy& source, ChainPoint begin) {
  pb::FetchDeltaRequest request;
  *request.mutable_copy() = CreateCopyReference(copy.segment, source.description.status().copy_id());
  request.set_after_lsn(begin.lsn.GetValue());
  const Duration timeout = store_.GetOptions().fetch_timeout;
  HEXAD_ASSIGN_OR_RETURN(pb::FetchDeltaReply reply,
                         source.peer->gossip_client.CallWithProgressTimeout<pb::FetchDeltaReply>(
                             request, timeout, [&copy] { ++copy.fetch_progress_count; }));
  // The delta is at or below the source's VDL, and no cut that the source knows voids it.
  store_.GetEpochs().AdoptProgress(reply.progress());
  const ChainPoint end{Lsn::FromValue(reply.end_lsn()), reply.end_record_count()};
  absl::StatusOr<Delta> delta;
  RunOnLoop(background_loop_,
            [&] { delta = ParseDelta(copy.segment, begin.lsn, end, std::move(*reply.mutable_contents())); });
  if (!delta.ok()) {
    spdlog::warn("rejected a delta from {}: {}", source.peer->gossip_client.GetAddress(), GetMessage(delta.status()));
    return delta;
  }
  CheckDeltaRecordCount(store_, store_.GetEpochs().GetVolumeEpoch(), copy, begin, *delta);
  RecordProbe("storage.delta_fetched");
  ++copy.fetch_progress_count;
  fetched_bytes_ += delta->contents.size();
  throttle_.WaitForBudget(delta->contents.size());
  if (!copy.IsUsable()) return absl::AbortedError("the copy has failed or been removed");
  return delta;
}

}  // namespace hexad::storage
