#include "volume/failover/fenced_copies.h"

#include <algorithm>
#include <map>

#include "protocol/log_segment.h"
#include "runtime/injected_bug.h"
#include "volume/failover/missed_redo.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

constexpr Duration kMaxTailReadTimeout = 10s;
constexpr size_t kConcurrentReadCount = 64;
constexpr Duration kLateFenceTimeout = 200ms;

}  // namespace

FencedCopies::FencedCopies(VolumeState& state, const pb::VolumeEpoch& volume_epoch, RecoveryMonitor& monitor,
                           TailReadPolicy& read_policy, ReplyObserver observe_reply)
    : state_(state),
      volume_epoch_(volume_epoch),
      monitor_(monitor),
      read_policy_(read_policy),
      observe_reply_(std::move(observe_reply)),
      routes_(state.topology.ListRoutes()),
      log_route_(state.topology.GetLogRoute()),
      fences_(GetTime() + state.options.silence_timeout) {}

absl::Status FencedCopies::FenceReadQuorums(uint64_t fence_number, std::optional<Lsn> storage_limit) {
  HEXAD_ASSIGN_OR_RETURN(recovery_routes_, ListRecoveryRoutes(routes_, log_route_, volume_epoch_));
  pb::FenceRequest request;
  *request.mutable_volume_epoch() = volume_epoch_;
  request.set_fence_number(fence_number);
  if (storage_limit) request.set_storage_limit_lsn(storage_limit->GetValue());
  const std::optional<std::string> skipped_site = std::exchange(read_policy_.stalled_site, std::nullopt);
  for (const Node* node : state_.topology.ListNodes()) {
    if (node->site != skipped_site) fences_.StartCall(*node, request);
  }
  return fences_.CollectReadQuorums(IsBugInjected("log_without_read_quorum") ? routes_ : recovery_routes_,
                                    [this](const pb::FenceReply& reply) {
                                      observe_reply_(reply);
                                      return true;
                                    });
}

bool FencedCopies::CollectFences(TimePoint deadline) {
  const auto accept_reply = [this](const pb::FenceReply& reply) {
    observe_reply_(reply);
    return true;
  };
  return fences_.CollectReplies(accept_reply, deadline);
}

bool FencedCopies::HasVerifiedReadQuorums() const {
  return std::ranges::all_of(recovery_routes_, [this](const RoutePointer& route) {
    return route->rule.IsReadQuorum(fences_.GetReadReplies(*route).verified);
  });
}

bool FencedCopies::HasReplyOfEveryVoter() const {
  return std::ranges::all_of(recovery_routes_, [this](const RoutePointer& route) {
    const ReadReplies replies = fences_.GetReadReplies(*route);
    return (route->rule.GetVoters() & ~(replies.verified | replies.unverified)) == 0;
  });
}

bool FencedCopies::HasFencedEveryCopy() {
  const TimePoint deadline = GetTime() + kLateFenceTimeout;
  while (fences_.CollectReplies([](const pb::FenceReply&) { return true; }, deadline)) {
  }
  const auto is_fenced = [this](const RoutePointer& route) {
    return std::ranges::all_of(route->rule.GetMembers(),
                               [this](const pb::Copy& copy) { return fences_.FindStatus(copy) != nullptr; });
  };
  return std::ranges::all_of(routes_, is_fenced) && (log_route_ == nullptr || is_fenced(log_route_));
}

std::set<const Node*> FencedCopies::ListFencedNodes() {
  fences_.CollectReplies([](const pb::FenceReply&) { return true; }, GetTime());
  std::map<const Node*, bool> is_fenced_by_node;
  const auto add_route = [&](const RoutePointer& route) {
    for (size_t index = 0; index < route->nodes.size(); ++index) {
      const pb::CopyStatus* status = fences_.FindStatus(route->rule.GetMembers()[index]);
      is_fenced_by_node.try_emplace(route->nodes[index], true).first->second &=
          status != nullptr && HasKnownScl(status->state());
    }
  };
  std::ranges::for_each(routes_, add_route);
  if (log_route_ != nullptr) add_route(log_route_);
  std::set<const Node*> nodes;
  for (const auto& [node, is_fenced] : is_fenced_by_node) {
    if (is_fenced) nodes.insert(node);
  }
  return nodes;
}

bool FencedCopies::ReachesLogQuorums() const {
  if (log_route_ == nullptr) return false;
  const Route& route = *log_route_;
  NodeSurvey<pb::NodeStatus> survey(GetTime() + state_.options.silence_timeout);
  for (const Node* node : route.nodes) survey.StartCall(*node, pb::NodeStatusRequest());
  MemberSet answering = 0;
  const auto add_node = [&](const pb::NodeStatus& status) {
    answering |= route.rule.SelectMembers([&](size_t index) { return route.nodes[index]->name == status.node_name(); });
    return true;
  };
  while (survey.CollectReplies(add_node)) {
    const MemberSet usable = answering & ~survey.GetReadReplies(route).lost;
    if (route.rule.IsWriteQuorum(usable) && route.rule.IsReadQuorum(usable)) return true;
  }
  return false;
}

FencedCopies::Source FencedCopies::FindSource(const Route& route, bool uses_log_only_copies) const {
  Source source{.segment = route.segment};
  for (size_t index = 0; index < route.nodes.size(); ++index) {
    const pb::Copy& copy = route.rule.GetMembers()[index];
    const pb::CopyStatus* status = uses_log_only_copies || !copy.log_only() ? fences_.FindStatus(copy) : nullptr;
    if (status == nullptr || !HasKnownScl(status->state()) || status->scl() <= source.end.lsn.GetValue()) continue;
    source = {route.segment, route.nodes[index], copy.id(), {Lsn::FromValue(status->scl()), status->record_count()}};
  }
  return source;
}

absl::Status FencedCopies::ReadFromNodes(std::span<const Source> sources,
                                         absl::FunctionRef<absl::Status(const Node&, std::span<const Source>)> read) {
  // By Node::index.
  std::map<size_t, std::vector<Source>> node_sources;
  for (const Source& source : sources) node_sources[source.node->index].push_back(source);
  absl::Status status;
  RunConcurrently(node_sources.size(), kConcurrentReadCount, [&](size_t) {
    const auto entry = node_sources.extract(node_sources.begin());
    const Node& node = *entry.mapped().front().node;
    if (read_policy_.stalled_site == node.site) return status.Update(absl::UnavailableError("a site is stalled"));
    const absl::Status node_status = read(node, entry.mapped());
    if (absl::IsDeadlineExceeded(node_status)) read_policy_.stalled_site = node.site;
    status.Update(node_status);
  });
  if (read_policy_.stalled_site) read_policy_.timeout = std::min(2 * read_policy_.timeout, kMaxTailReadTimeout);
  // DataLoss is reserved for an incomplete log.
  return status.ok() ? status
                     : MakeError(absl::StatusCode::kUnavailable, "cannot read the tail: {}", GetMessage(status));
}

absl::Status FencedCopies::ReadChunks(std::span<const Source> sources, absl::FunctionRef<Lsn(SegmentId)> get_read_lsn,
                                      absl::FunctionRef<absl::Status(const Chunk&)> add_chunk) {
  const auto record_progress = [&monitor = monitor_, &loop = *EventLoop::GetCurrent()] {
    loop.Post([&monitor] { monitor.RecordProgress(); });
  };
  std::vector<Source> unread_sources;
  std::ranges::copy_if(sources, std::back_inserter(unread_sources),
                       [&](const Source& source) { return source.end.lsn > get_read_lsn(source.segment); });
  return ReadFromNodes(unread_sources, [&](const Node& node, std::span<const Source> node_sources) {
    pb::ReadTailRequest ranges;
    ranges.set_epoch(volume_epoch_.epoch());
    for (const Source& source : node_sources) {
      pb::ReadTailRequest::Range& range = *ranges.add_ranges();
      range.set_segment(source.segment);
      range.set_copy_id(source.copy_id);
      range.set_after_lsn(get_read_lsn(source.segment).GetValue());
      range.set_last_lsn(source.end.lsn.GetValue());
    }
    const auto call = [&](const pb::ReadTailRequest& request) {
      return node.GetClient()->CallWithProgressTimeout<pb::ReadTailReply>(request, read_policy_.timeout,
                                                                          record_progress);
    };
    return ReadTailRanges(node, std::move(ranges), call, [&](const Chunk& chunk) {
      HEXAD_RETURN_IF_ERROR(add_chunk(chunk));
      monitor_.RecordProgress();
      return absl::OkStatus();
    });
  });
}

absl::StatusOr<std::vector<ChainPoint>> FencedCopies::ReadChainPoints(Lsn lsn, bool uses_log_only_copies) {
  std::vector<ChainPoint> points;
  std::vector<Source> later_sources;
  for (const RoutePointer& route : routes_) {
    const Source source = FindSource(*route, uses_log_only_copies);
    points.push_back(source.end);
    if (source.end.lsn > lsn) later_sources.push_back(source);
  }
  HEXAD_RETURN_IF_ERROR(ReadFromNodes(later_sources, [&](const Node& node, std::span<const Source> sources) {
    pb::ReadChainPointsRequest request;
    request.set_epoch(volume_epoch_.epoch());
    request.set_lsn(lsn.GetValue());
    for (const Source& source : sources) {
      pb::ReadChainPointsRequest::Copy& copy = *request.add_copies();
      copy.set_segment(source.segment);
      copy.set_copy_id(source.copy_id);
    }
    HEXAD_ASSIGN_OR_RETURN(const pb::ReadChainPointsReply reply,
                           node.GetClient()->Call<pb::ReadChainPointsReply>(request, GetTime() + read_policy_.timeout));
    if (reply.lsns_size() != request.copies_size() || reply.record_counts_size() != request.copies_size()) {
      return MakeError(absl::StatusCode::kInternal, "{} omitted a chain point", node.name);
    }
    for (int index = 0; index < reply.lsns_size(); ++index) {
      points[sources[index].segment] = {Lsn::FromValue(reply.lsns(index)), reply.record_counts(index)};
    }
    return absl::OkStatus();
  }));
  return points;
}

}  // namespace hexad::volume
