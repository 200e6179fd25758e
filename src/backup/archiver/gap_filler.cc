#include "backup/archiver/gap_filler.h"

#include <map>
#include <set>

#include "protocol/chunk.h"
#include "runtime/probe.h"
#include "storage/peer.pb.h"

namespace hexad::backup {
namespace {

constexpr size_t kMaxConcurrentSegmentCount = 32;
// The servers' readable LSN, and a copy's SCL, can be a little behind the redo that the archiver has.
constexpr int kAttemptCount = 3;

class GapFiller {
 public:
  GapFiller(const TermContext& context, Lsn begin, Lsn end)
      : context_(context), volume_epoch_(context.view.GetVolume()->volume_epoch()), begin_(begin), end_(end) {}

  absl::StatusOr<std::vector<LogPiecePointer>> Run() {
    HEXAD_RETURN_IF_ERROR(CreatePieces());
    if (missing_record_count_ > context_.options.max_filled_record_count) {
      return MakeError(absl::StatusCode::kResourceExhausted, "the gap has {} records", missing_record_count_);
    }
    if (missing_record_count_ > 0) HEXAD_RETURN_IF_ERROR(FetchSegments());
    if (missing_record_count_ != 0) return absl::DataLossError("the nodes' records are not those of the gap");
    return std::vector<LogPiecePointer>(pieces_.begin(), pieces_.end());
  }

 private:
  void AddPiece(Lsn begin, Lsn end) {
    if (begin == end) return;
    const bool has_records = begin.GetEpoch() == end.GetEpoch();
    pieces_.push_back(std::make_shared<LogPiece>(LogPiece{begin, end, ""}));
    if (!has_records) return;
    epoch_pieces_[begin.GetEpoch()] = pieces_.back().get();
    missing_record_count_ += end.GetValue() - begin.GetValue();
  }

  absl::Status CreatePieces() {
    if (begin_.GetEpoch() < std::max(volume_epoch_.pruned_epoch(), volume_epoch_.data_loss_epoch())) {
      return absl::FailedPreconditionError("the gap's cuts have been pruned, or have discarded commits");
    }
    Lsn position = begin_;
    for (const pb::Cut& cut : volume_epoch_.cuts()) {
      if (cut.opened_epoch() <= begin_.GetEpoch() || cut.opened_epoch() > end_.GetEpoch()) continue;
      const Lsn last_lsn = Lsn::FromValue(cut.last_lsn());
      if (last_lsn < position || last_lsn.GetEpoch() != position.GetEpoch()) break;
      AddPiece(position, last_lsn);
      position = Lsn(cut.opened_epoch(), 0);
      AddPiece(last_lsn, position);
    }
    if (position.GetEpoch() != end_.GetEpoch()) return absl::FailedPreconditionError("etcd lacks a cut of the gap");
    AddPiece(position, end_);
    return absl::OkStatus();
  }

  absl::Status FetchSegments() {
    std::optional<pb::LogPosition> position;
    for (int attempt_count = 0; !position || position->lsn() < end_.GetValue(); ++attempt_count) {
      if (attempt_count == kAttemptCount) return absl::UnavailableError("no server has reached the end of the gap");
      if (attempt_count > 0) Sleep(context_.options.write_period / 2);
      position = context_.follower.FetchPosition(/*needs_segment_lsns=*/true);
    }
    absl::Status status;
    RunConcurrently(position->segment_lsns_size(), kMaxConcurrentSegmentCount, [&](size_t segment) {
      if (status.ok())
        status.Update(FetchSegment(segment, Lsn::FromValue(position->segment_lsns(static_cast<int>(segment)))));
    });
    return status;
  }

  // The segment has no record above `chain_end` and in the gap.
  absl::Status FetchSegment(SegmentId segment, Lsn chain_end) {
    Lsn position = begin_;
    const auto is_complete = [&] { return position >= std::min(chain_end, end_); };
    absl::Status status = absl::UnavailableError("it has no full voter");
    for (int attempt_count = 0; attempt_count < kAttemptCount && !is_complete(); ++attempt_count) {
      if (attempt_count > 0) Sleep(context_.options.write_period / 4);
      for (const ClusterView::Voter& voter : context_.view.ListFullVoters(segment)) {
        if (silent_nodes_.contains(voter.node)) continue;
        while (!is_complete() && (status = FetchRecords(segment, voter, chain_end, position)).ok()) {
        }
      }
    }
    if (is_complete()) return absl::OkStatus();
    return MakeError(status.code(), "no copy of segment {} has the redo after LSN {}: {}", segment, position,
                     GetMessage(status));
  }

  // Adds the next records after `position`, and advances it.
  absl::Status FetchRecords(SegmentId segment, const ClusterView::Voter& voter, Lsn chain_end, Lsn& position) {
    RpcClient& client =
        clients_.try_emplace(voter.address, context_.environment.GetNetwork(), *EventLoop::GetCurrent(), voter.address)
            .first->second;
    const Duration timeout = context_.options.request_timeout;
    // A node in this epoch has applied every cut, so it has no void chunk.
    pb::ReadTailRequest request;
    request.set_epoch(volume_epoch_.epoch());
    pb::ReadTailRequest::Range& range = *request.add_ranges();
    range.set_segment(segment);
    range.set_copy_id(voter.copy_id);
    range.set_after_lsn(position.GetValue());
    range.set_last_lsn(chain_end.GetValue());
    absl::StatusOr<pb::ReadTailReply> tail = client.CallWithProgressTimeout<pb::ReadTailReply>(request, timeout);
    if (tail.ok() && tail->chunks().empty()) {
      // A replica's `chain_end` can be inside the next chunk, and a node sends only those that end within the range.
      HEXAD_ASSIGN_OR_RETURN(const Lsn scl, FetchScl(client, range));
      range.set_last_lsn(scl.GetValue());
      tail = client.CallWithProgressTimeout<pb::ReadTailReply>(request, timeout);
    }
    if (tail.ok() && tail->chunks().empty()) position = chain_end;
    if (tail.ok()) return AddChunks(tail->chunks(), position);
    if (absl::IsDeadlineExceeded(tail.status())) silent_nodes_.insert(voter.node);
    if (!absl::IsOutOfRange(tail.status())) return tail.status();

    pb::FetchDeltaRequest delta_request;
    delta_request.mutable_copy()->set_segment(segment);
    delta_request.mutable_copy()->set_copy_id(voter.copy_id);
    delta_request.set_after_lsn(position.GetValue());
    HEXAD_ASSIGN_OR_RETURN(const auto delta,
                           client.CallWithProgressTimeout<pb::FetchDeltaReply>(delta_request, timeout));
    RecordProbe("backup.delta_fetched");
    HEXAD_RETURN_IF_ERROR(AddChunks(delta.contents(), position));
    position = std::max(position, Lsn::FromValue(delta.end_lsn()));
    return absl::OkStatus();
  }

  absl::StatusOr<Lsn> FetchScl(RpcClient& client, const pb::ReadTailRequest::Range& range) const {
    pb::ReadChainPointsRequest request;
    request.set_epoch(volume_epoch_.epoch());
    request.set_lsn(Lsn::GetMax().GetValue());
    pb::ReadChainPointsRequest::Copy& copy = *request.add_copies();
    copy.set_segment(range.segment());
    copy.set_copy_id(range.copy_id());
    HEXAD_ASSIGN_OR_RETURN(
        const auto reply, client.Call<pb::ReadChainPointsReply>(request, GetTime() + context_.options.request_timeout));
    if (reply.lsns().empty()) return absl::InternalError("the node's reply has no chain point");
    return Lsn::FromValue(reply.lsns(0));
  }

  absl::Status AddChunks(std::string_view chunks, Lsn& position) {
    std::string buffer;
    std::vector<RedoRecord> records;
    ChunkBuilder builder;
    for (; !chunks.empty(); Yield()) {
      HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(chunks));
      records.clear();
      HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, buffer, records));
      const Lsn previous = std::exchange(position, std::max(position, chunk.end));
      const auto entry = epoch_pieces_.find(chunk.end.GetEpoch());
      if (entry == epoch_pieces_.end()) continue;
      LogPiece& piece = *entry->second;
      Lsn last_lsn;
      for (RedoRecord record : records) {
        if (record.lsn <= previous || record.lsn > piece.end) continue;
        record.ends_transaction &= record.lsn == piece.end;
        builder.AddRecord(record);
        last_lsn = record.lsn;
        --missing_record_count_;
      }
      if (!builder.IsEmpty())
        builder.FinishChunk(chunk.segment, previous, last_lsn, /*should_compress=*/false, piece.chunks);
    }
    return absl::OkStatus();
  }

  const TermContext& context_;
  const pb::VolumeEpoch volume_epoch_;
  const Lsn begin_;
  const Lsn end_;
  std::vector<std::shared_ptr<LogPiece>> pieces_;
  // Those with records.
  std::map<Epoch, LogPiece*> epoch_pieces_;
  uint64_t missing_record_count_ = 0;
  // By address.
  std::map<std::string, RpcClient> clients_;
  std::set<std::string> silent_nodes_;
};

}  // namespace

absl::StatusOr<std::vector<LogPiecePointer>> FetchMissingLog(const TermContext& context, Lsn begin, Lsn end) {
  return GapFiller(context, begin, end).Run();
}

}  // namespace hexad::backup
