#include "volume/reader/copy_verifier.h"

#include <algorithm>
#include <bit>
#include <map>

#include "absl/cleanup/cleanup.h"
#include "absl/functional/function_ref.h"
#include "protocol/storage.pb.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/synchronization.h"

namespace hexad::volume {
namespace {

// One segment for each node is compared at a time, which averages six requests for each node.
constexpr size_t kMinConcurrentSegmentCount = 8;
// A node serves them in turn, so more would only wait there, and time out on a slow disk.
constexpr size_t kMaxRequestsPerNode = 4;
// For one request, including the wait for a copy that is catching up.
constexpr Duration kCopyTimeout = 30s;
// The wait for a reply before the connection is probed, and the timeout of that probe. Much less would replace the
// connection to a briefly paused node, which then executes each request twice.
constexpr Duration kProbeDelay = 10s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kDistributionPollPeriod = 10ms;
// For one range of pages.
constexpr size_t kMaxExpiredSnapshotCount = 8;

// Page indexes with their digests, ascending.
using Digests = std::vector<std::pair<PageIndex, uint32_t>>;

MemberSet GetFullVoters(const Route& route) { return route.rule.GetVoters() & route.rule.GetFullCopies(); }

// RpcClient replaces a silent connection only when a call expires. A cheap call with a short timeout does that, and
// unlike a repetition of `request`, it adds no work for a slow node.
absl::StatusOr<pb::DigestPagesReply> CallWithProbe(const std::shared_ptr<RpcClient>& client,
                                                   const pb::DigestPagesRequest& request, TimePoint deadline) {
  EventLoop& loop = *EventLoop::GetCurrent();
  const EventLoop::TimerId timer = loop.StartTimer(GetTime() + kProbeDelay, [client] {
    client->StartCall(pb::NodeStatusRequest(), GetTime() + kProbeDelay, [](const absl::StatusOr<std::string_view>&) {});
  });
  const absl::Cleanup cancel_timer = [&] { loop.CancelTimer(timer); };
  return client->Call<pb::DigestPagesReply>(request, deadline);
}

// Its fibers share one event loop.
class CopyVerifier {
 public:
  CopyVerifier(VolumeState& state, uint64_t run_id, const std::function<Lsn()>& acquire_snapshot,
               const std::function<bool()>& is_interrupted, pb::VerifyReply& reply, DamageReports& damage_reports)
      : state_(state),
        run_id_(run_id),
        acquire_snapshot_(acquire_snapshot),
        is_interrupted_(is_interrupted),
        reply_(reply),
        damage_reports_(damage_reports) {}

  absl::Status CompareAllSegments() {
    RenewSnapshot();
    const int segment_count = static_cast<int>(required_scls_.size());
    if (reply_.next_page_indexes().empty()) {
      reply_.set_snapshot_lsn(snapshot_.GetValue());
      reply_.set_segment_count(segment_count);
      reply_.mutable_next_page_indexes()->Resize(segment_count, 0);
    } else if (reply_.next_page_indexes_size() > segment_count) {
      return MakeError(absl::StatusCode::kInvalidArgument, "the checkpoint has {} segments, but the volume has {}",
                       reply_.next_page_indexes_size(), segment_count);
    }
    const size_t concurrency = std::max(kMinConcurrentSegmentCount, state_.topology.GetNodeCount());
    RunConcurrently(reply_.next_page_indexes_size(), concurrency, [&](size_t segment) {
      if (status_.ok()) status_.Update(CompareSegment(static_cast<SegmentId>(segment)));
    });
    const std::vector<Node*> nodes = state_.topology.ListNodes();
    RunConcurrently(nodes.size(), concurrency, [&](size_t index) {
      if (status_.ok()) status_.Update(CheckFiles(*nodes[index]));
    });
    return status_;
  }

 private:
  void RenewSnapshot() {
    snapshot_ = acquire_snapshot_();
    required_scls_ = state_.segment_positions.ListPositions();
    required_scls_.resize(state_.topology.ListRoutes().size());
  }

  [[nodiscard]] bool IsFullVoter(SegmentId segment, uint64_t copy_id) const {
    const RoutePointer route = state_.topology.FindRoute(segment);
    const std::optional<size_t> index = route->rule.FindMember(copy_id);
    return index && (GetFullVoters(*route) & GetMemberBit(*index)) != 0;
  }

  // Repeats the request until it succeeds, cannot succeed, or `is_needed` returns false. Returns the last error.
  absl::StatusOr<pb::DigestPagesReply> CallNode(const Node& node, const pb::DigestPagesRequest& request,
                                                absl::FunctionRef<bool()> is_needed) {
    Semaphore& permits = node_permits_.try_emplace(node.name, kMaxRequestsPerNode).first->second;
    permits.Acquire();
    const absl::Cleanup release_permit = [&] { permits.Release(); };
    for (const TimePoint deadline = GetTime() + kCopyTimeout;; Sleep(kRetryDelay)) {
      if (is_interrupted_()) status_.Update(absl::CancelledError("the verification was interrupted"));
      HEXAD_RETURN_IF_ERROR(status_);
      auto reply = CallWithProbe(node.GetClient(), request, deadline);
      if (reply.ok() && !reply->damage_report().empty()) {
        damage_reports_.try_emplace(node.name, reply->damage_report());
        // The pages can be compared once the node has repaired them.
        if (!request.has_file_check_position()) reply = absl::UnavailableError(reply->damage_report());
      }
      if (reply.ok() || absl::IsOutOfRange(reply.status()) || absl::IsDataLoss(reply.status()) ||
          GetTime() + kRetryDelay >= deadline || !is_needed()) {
        return reply;
      }
    }
  }

  // Returns the digests of the next pages, as many as the node chooses, and none after the last page.
  absl::StatusOr<Digests> ReadDigests(const Node& node, const pb::DigestPagesRequest& request) {
    const pb::SegmentVersion& version = request.version();
    const auto reply = CallNode(node, request, [&] { return IsFullVoter(version.segment(), version.copy_id()); });
    if (!reply.ok()) {
      return MakeError(reply.status().code(), "cannot read segment {} on {}: {}", version.segment(), node.name,
                       GetMessage(reply.status()));
    }
    Digests digests(std::min(reply->page_indexes_size(), reply->digests_size()));
    for (int index = 0; index < std::ssize(digests); ++index) {
      digests[index] = {reply->page_indexes(index), reply->digests(index)};
    }
    return digests;
  }

  absl::Status CheckFiles(const Node& node) {
    pb::DigestPagesRequest request;
    request.mutable_file_check_position();
    request.set_run_id(run_id_);
    const auto is_needed = [&] { return HasVoter(node); };
    while (is_needed()) {
      const auto reply = CallNode(node, request, is_needed);
      HEXAD_RETURN_IF_ERROR(status_);
      if (reply.ok()) {
        if (!reply->has_next_file_check_position()) break;
        *request.mutable_file_check_position() = reply->next_file_check_position();
      } else if (is_needed()) {
        return MakeError(reply.status().code(), "cannot check the files of {}: {}", node.name,
                         GetMessage(reply.status()));
      }
    }
    return absl::OkStatus();
  }

  // Of any kind: only the WALs of log nodes and log-only voters may hold the newest commits.
  [[nodiscard]] bool HasVoter(const Node& node) const {
    std::vector<RoutePointer> routes = state_.topology.ListRoutes();
    if (RoutePointer log_route = state_.topology.GetLogRoute()) routes.push_back(std::move(log_route));
    return std::ranges::any_of(routes, [&node](const RoutePointer& route) {
      return (route->rule.GetVoters() &
              route->rule.SelectMembers([&](size_t index) { return route->nodes[index] == &node; })) != 0;
    });
  }

  absl::Status CompareSegment(SegmentId segment) {
    size_t expired_snapshot_count = 0;
    for (PageIndex begin = reply_.next_page_indexes(static_cast<int>(segment)); begin != kEndOfSegment;) {
      // Copies may move while a segment is compared.
      const RoutePointer route = state_.topology.FindRoute(segment);
      const std::vector<size_t> members = ListFullVoters(*route);
      const Lsn snapshot = snapshot_;
      const absl::StatusOr<PageIndex> end = CompareRange(*route, members, begin);
      if (end.ok()) {
        begin = *end;
        expired_snapshot_count = 0;
        continue;
      }
      const auto has_left = [&](size_t member) { return !IsFullVoter(segment, route->rule.GetMembers()[member].id()); };
      if (status_.ok() && !absl::IsDataLoss(end.status()) && std::ranges::any_of(members, has_left)) {
        RecordProbe("volume.verify_route_changed");
        continue;
      }
      if (!absl::IsOutOfRange(end.status())) return end.status();
      if (++expired_snapshot_count == kMaxExpiredSnapshotCount) {
        return MakeError(absl::StatusCode::kOutOfRange,
                         "{} snapshots in a row expired during one range of pages. Reduce the write load, or raise "
                         "max_snapshot_age and redo_memory: {}",
                         expired_snapshot_count, GetMessage(end.status()));
      }
      RecordProbe("volume.verify_snapshot_renewed");
      if (snapshot == snapshot_) RenewSnapshot();
    }
    return absl::OkStatus();
  }

  // Compares the pages from `begin` on that one reply of every member covers. Returns the end of that range.
  absl::StatusOr<PageIndex> CompareRange(const Route& route, const std::vector<size_t>& members, PageIndex begin) {
    const Lsn snapshot = snapshot_;
    const Lsn required_scl = required_scls_[route.segment];
    std::vector<absl::StatusOr<Digests>> copies(members.size());
    RunConcurrently(members.size(), members.size(), [&](size_t index) {
      pb::DigestPagesRequest request;
      request.set_first_page_index(begin);
      request.set_accepts_damage_report(true);
      request.set_run_id(run_id_);
      pb::SegmentVersion& version = *request.mutable_version();
      version.set_segment(route.segment);
      version.set_copy_id(route.rule.GetMembers()[members[index]].id());
      version.set_snapshot_lsn(snapshot.GetValue());
      version.set_required_scl(required_scl.GetValue());
      copies[index] = ReadDigests(*route.nodes[members[index]], request);
    });

    PageIndex end = kEndOfSegment;
    for (const absl::StatusOr<Digests>& digests : copies) {
      HEXAD_RETURN_IF_ERROR(digests.status());
      if (!digests->empty()) end = std::min(end, digests->back().first + 1);
    }
    for (size_t index = 0; index < copies.size(); ++index) {
      std::erase_if(*copies[index], [end](const auto& digest) { return digest.first >= end; });
      const auto [first, other] = std::ranges::mismatch(*copies[0], *copies[index]);
      if (first == copies[0]->end() && other == copies[index]->end()) continue;
      const PageIndex page_index = std::min(first == copies[0]->end() ? kEndOfSegment : first->first,
                                            other == copies[index]->end() ? kEndOfSegment : other->first);
      return MakeError(absl::StatusCode::kDataLoss, "page {} of segment {} differs between {} and {} at LSN {}",
                       page_index, route.segment, route.nodes[members[0]]->name, route.nodes[members[index]]->name,
                       snapshot);
    }
    // The writer's empty commits create that page at any time, so it would make the count of an idle volume vary.
    const bool has_reserved_page =
        !copies[0]->empty() && PageId{route.segment, copies[0]->front().first} == kReservedPage;
    reply_.set_page_count(reply_.page_count() + copies[0]->size() - (has_reserved_page ? 1 : 0));
    reply_.set_next_page_indexes(static_cast<int>(route.segment), end);
    reply_.set_last_snapshot_lsn(std::max(reply_.last_snapshot_lsn(), snapshot.GetValue()));
    if (end == kEndOfSegment) reply_.set_copy_count(reply_.copy_count() + static_cast<uint32_t>(members.size()));
    return end;
  }

  VolumeState& state_;
  const uint64_t run_id_;
  const std::function<Lsn()>& acquire_snapshot_;
  const std::function<bool()>& is_interrupted_;
  pb::VerifyReply& reply_;
  DamageReports& damage_reports_;
  // The first error, which ends every fiber.
  absl::Status status_;
  std::map<std::string, Semaphore> node_permits_;
  Lsn snapshot_;
  // By segment, for `snapshot_`.
  std::vector<Lsn> required_scls_;
};

}  // namespace

std::vector<size_t> ListFullVoters(const Route& route) {
  std::vector<size_t> members;
  for (MemberSet rest = GetFullVoters(route); rest != 0; rest &= rest - 1) {
    members.push_back(static_cast<size_t>(std::countr_zero(rest)));
  }
  return members;
}

bool WaitUntilReadable(const VolumeState& state, Lsn lsn, TimePoint deadline) {
  while (state.tail_index.GetReadableLsn(lsn) < lsn) {
    if (GetTime() >= deadline) return false;
    Sleep(kDistributionPollPeriod);
  }
  return true;
}

absl::Status CompareCopies(VolumeState& state, uint64_t run_id, const std::function<Lsn()>& acquire_snapshot,
                           const std::function<bool()>& is_interrupted, pb::VerifyReply& progress,
                           DamageReports& damage_reports) {
  return CopyVerifier(state, run_id, acquire_snapshot, is_interrupted, progress, damage_reports).CompareAllSegments();
}

absl::Status SummarizeDamage(const DamageReports& damage_reports) {
  if (damage_reports.empty()) return absl::OkStatus();
  std::string details;
  for (const auto& [node, report] : damage_reports) details += fmt::format("\n  {}: {}", node, report);
  return MakeError(kDamagedFilesCode,
                   "the copies are identical, but these nodes had damaged files. They repair them by themselves. Check "
                   "their disks, and verify again{}",
                   details);
}

}  // namespace hexad::volume
