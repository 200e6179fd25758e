#include "volume/failover/missed_redo.h"

#include <algorithm>
#include <numeric>

#include "protocol/cuts.h"
#include "runtime/check.h"

namespace hexad::volume {
namespace {

constexpr size_t kConcurrentReadCount = 64;
// One reply gets this fraction of the timeout, so that a silent node leaves time for another.
constexpr int kCallTimeoutDivisor = 2;

// The indexes of the route's members, best first: a log-only copy discards durable chunks, and a copy that has not
// answered the fence may be silent.
std::vector<size_t> RankSources(const Route& route, const NodeSurvey<pb::FenceReply>& fences, Lsn last_lsn) {
  std::vector<size_t> indexes(route.nodes.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) {
    const pb::Copy& copy = route.rule.GetMembers()[index];
    const pb::CopyStatus* status = fences.FindStatus(copy);
    return std::tuple(status == nullptr, copy.log_only(), status == nullptr || status->scl() < last_lsn.GetValue());
  });
  return indexes;
}

}  // namespace

absl::Status ReadTailRanges(const Node& node, pb::ReadTailRequest request,
                            absl::FunctionRef<absl::StatusOr<pb::ReadTailReply>(const pb::ReadTailRequest&)> call,
                            absl::FunctionRef<absl::Status(const Chunk&)> add_chunk) {
  using Range = pb::ReadTailRequest::Range;
  auto& ranges = *request.mutable_ranges();
  while (true) {
    ranges.erase(std::remove_if(ranges.begin(), ranges.end(),
                                [](const Range& range) { return range.after_lsn() >= range.last_lsn(); }),
                 ranges.end());
    if (ranges.empty()) return absl::OkStatus();
    HEXAD_ASSIGN_OR_RETURN(const pb::ReadTailReply reply, call(request));
    if (reply.chunks().empty()) {
      return MakeError(absl::StatusCode::kUnavailable, "{} no longer has the tail that it reported", node.name);
    }
    auto range = ranges.begin();
    for (std::string_view input = reply.chunks(); !input.empty();) {
      HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(input));
      range = std::find_if(range, ranges.end(), [&](const Range& other) { return other.segment() == chunk.segment; });
      if (range == ranges.end() || chunk.end.GetValue() <= range->after_lsn()) {
        return MakeError(absl::StatusCode::kDataLoss, "{} sent segment {}'s chunk up to LSN {} out of order", node.name,
                         chunk.segment, chunk.end);
      }
      HEXAD_RETURN_IF_ERROR(add_chunk(chunk));
      range->set_after_lsn(chunk.end.GetValue());
    }
  }
}

void MissedRedo::AddChunk(const Chunk& chunk) {
  if (position_ == Lsn() || chunk.end <= position_ || chunk.segment == kLogSegment) return;
  chunks_.try_emplace({chunk.end, chunk.segment}, chunk.encoded);
}

void MissedRedo::AddLogBatches(std::span<const BatchPointer> batches) {
  for (const BatchPointer& batch : batches) {
    if (position_ != Lsn() && batch->end > position_)
      chunks_.try_emplace({batch->end, kLogSegment}, batch->encoded_chunks);
  }
}

absl::Status MissedRedo::FetchChunks(const pb::VolumeEpoch& volume_epoch, std::span<const RoutePointer> routes,
                                     const NodeSurvey<pb::FenceReply>& fences, std::span<const Lsn> segment_lsns,
                                     Duration timeout, RecoveryMonitor& monitor) {
  if (position_ == Lsn() || IsVoid(volume_epoch, position_)) return absl::OkStatus();
  const TimePoint deadline = GetTime() + timeout;
  std::vector<Lsn> read_lsns(routes.size(), position_);
  const auto add_chunk = [&](const Chunk& chunk) {
    AddChunk(chunk);
    read_lsns[chunk.segment] = chunk.end;
    return absl::OkStatus();
  };
  absl::Status last_failure;
  for (size_t rank = 0;; ++rank) {
    // By node index.
    std::map<size_t, std::pair<const Node*, pb::ReadTailRequest>> requests;
    for (const RoutePointer& route : routes) {
      const SegmentId segment = route->segment;
      if (read_lsns[segment] >= segment_lsns[segment]) continue;
      if (rank == route->nodes.size() || GetTime() >= deadline) {
        return MakeError(absl::StatusCode::kUnavailable, "no copy has supplied segment {}'s redo after LSN {}: {}",
                         segment, read_lsns[segment], GetMessage(last_failure));
      }
      const size_t index = RankSources(*route, fences, segment_lsns[segment])[rank];
      auto& [node, request] = requests[route->nodes[index]->index];
      node = route->nodes[index];
      request.set_epoch(volume_epoch.epoch());
      pb::ReadTailRequest::Range& range = *request.add_ranges();
      range.set_segment(segment);
      range.set_copy_id(route->rule.GetMembers()[index].id());
      range.set_after_lsn(read_lsns[segment].GetValue());
      range.set_last_lsn(segment_lsns[segment].GetValue());
    }
    if (requests.empty()) return absl::OkStatus();
    RunConcurrently(requests.size(), kConcurrentReadCount, [&](size_t) {
      const auto entry = requests.extract(requests.begin());
      const Node& node = *entry.mapped().first;
      const auto call = [&](const pb::ReadTailRequest& request) {
        absl::StatusOr<pb::ReadTailReply> reply = node.GetClient()->Call<pb::ReadTailReply>(
            request, std::min(deadline, GetTime() + timeout / kCallTimeoutDivisor));
        if (reply.ok()) monitor.RecordProgress();
        return reply;
      };
      if (absl::Status status = ReadTailRanges(node, entry.mapped().second, call, add_chunk); !status.ok()) {
        last_failure = std::move(status);
      }
    });
  }
}

std::string MissedRedo::TakeChunks(Lsn last_lsn) {
  std::string chunks;
  for (auto entry = chunks_.begin(); entry != chunks_.end() && entry->first.first <= last_lsn;) {
    chunks += entry->second;
    entry = chunks_.erase(entry);
  }
  return chunks;
}

}  // namespace hexad::volume
