#include "volume/copy_verifier.h"

#include <algorithm>
#include <bit>

#include "protocol/storage.pb.h"
#include "runtime/fiber.h"

namespace hexad::volume {
namespace {

constexpr size_t kConcurrentSegmentCount = 8;
// For one request, including the wait for a copy that is catching up.
constexpr Duration kCopyTimeout = 30s;
constexpr Duration kRetryDelay = 100ms;

// Page indexes with their digests, ascending.
using Digests = std::vector<std::pair<PageIndex, uint32_t>>;

absl::StatusOr<Digests> ReadDigests(const Node& node, const pb::SegmentVersion& version) {
  pb::DigestPagesRequest request;
  *request.mutable_version() = version;
  Digests digests;
  for (TimePoint deadline = GetTime() + kCopyTimeout;;) {
    const auto reply = node.GetClient()->Call<pb::DigestPagesReply>(request, deadline);
    if (!reply.ok()) {
      if (absl::IsOutOfRange(reply.status()) || GetTime() + kRetryDelay >= deadline) {
        return MakeError(reply.status().code(), "cannot read segment {} on {}: {}", version.segment(), node.name,
                         GetMessage(reply.status()));
      }
      Sleep(kRetryDelay);
      continue;
    }
    const int page_count = std::min(reply->page_indexes_size(), reply->digests_size());
    if (page_count == 0) return digests;
    for (int index = 0; index < page_count; ++index)
      digests.emplace_back(reply->page_indexes(index), reply->digests(index));
    request.set_first_page_index(digests.back().first + 1);
    deadline = GetTime() + kCopyTimeout;
  }
}

absl::Status CompareSegment(const Route& route, Lsn snapshot, Lsn required_scl, pb::VerifyReply& reply) {
  std::vector<size_t> members;
  for (MemberSet rest = route.rule.GetVoters() & route.rule.GetFullCopies(); rest != 0; rest &= rest - 1) {
    members.push_back(static_cast<size_t>(std::countr_zero(rest)));
  }
  std::vector<absl::StatusOr<Digests>> copies(members.size());
  RunConcurrently(members.size(), members.size(), [&](size_t index) {
    pb::SegmentVersion version;
    version.set_segment(route.segment);
    version.set_copy_id(route.rule.GetMembers()[members[index]].id());
    version.set_snapshot_lsn(snapshot.GetValue());
    version.set_required_scl(required_scl.GetValue());
    copies[index] = ReadDigests(*route.nodes[members[index]], version);
  });
  for (size_t index = 0; index < copies.size(); ++index) {
    HEXAD_RETURN_IF_ERROR(copies[index].status());
    const auto [first, other] = std::ranges::mismatch(*copies[0], *copies[index]);
    if (first == copies[0]->end() && other == copies[index]->end()) continue;
    const PageIndex page_index = std::min(first == copies[0]->end() ? UINT32_MAX : first->first,
                                          other == copies[index]->end() ? UINT32_MAX : other->first);
    return MakeError(absl::StatusCode::kDataLoss, "page {} of segment {} differs between {} and {} at LSN {}",
                     page_index, route.segment, route.nodes[members[0]]->name, route.nodes[members[index]]->name,
                     snapshot);
  }
  reply.set_copy_count(reply.copy_count() + static_cast<uint32_t>(copies.size()));
  reply.set_page_count(reply.page_count() + copies[0]->size());
  return absl::OkStatus();
}

}  // namespace

absl::Status CompareCopies(VolumeState& state, Lsn snapshot, pb::VerifyReply& reply) {
  std::vector<Lsn> required_scls = state.segment_positions.ListPositions();
  required_scls.resize(state.topology.ListRoutes().size());
  reply.set_snapshot_lsn(snapshot.GetValue());
  reply.set_segment_count(static_cast<uint32_t>(required_scls.size()));
  absl::Status status;
  RunConcurrently(required_scls.size(), kConcurrentSegmentCount, [&](size_t segment) {
    if (!status.ok()) return;
    const RoutePointer route = state.topology.FindRoute(static_cast<SegmentId>(segment));
    status.Update(CompareSegment(*route, snapshot, required_scls[segment], reply));
  });
  return status;
}

}  // namespace hexad::volume
