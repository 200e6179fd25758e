#include "volume/failover/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "metadata/history.h"
#include "protocol/cuts.h"
#include "protocol/log_segment.h"
#include "runtime/backoff.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "volume/failover/claim_throttle.h"
#include "volume/failover/node_survey.h"
#include "volume/failover/site_silence.h"
#include "volume/writer/availability.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

// How many lease waits the preferred server has to become the first writer of a new volume.
constexpr int kFirstWriterWaitCount = 10;
// More than a jumbo frame.
constexpr size_t kLargeMessageBytes = 10'000;
// A successor reads this many missed records in tens of milliseconds.
constexpr uint64_t kMaxSuccessorLagRecordCount = uint64_t{1} << 17;
// Each rank waits this many polls of etcd, since the servers see the lease lapse up to two polls apart.
constexpr int kPollsPerRank = 3;
// Bounds the outage after a claimant has really failed.
constexpr uint32_t kMaxTimeoutDoublingCount = 4;

// How many epochs were used up, before the current claim, by successors that neither committed nor distributed the
// log that they inherited. It is 0 once the writer has committed, or has lasted long.
uint32_t CountFailedEpochs(const ObservedView& view) {
  const pb::VolumeEpoch& volume_epoch = view.volume->volume_epoch();
  const Lsn opened_lsn = GetOpenedLsn(volume_epoch);
  Epoch productive_epoch = opened_lsn.GetEpoch();
  if (UsesLogSegment(volume_epoch) &&
      std::max(view.lease.commit_lsn(), view.volume->commit_lsn()) <= opened_lsn.GetValue()) {
    for (const pb::Cut& cut : volume_epoch.cuts() | std::views::reverse) {
      const Lsn last_lsn = Lsn::FromValue(cut.last_lsn());
      if (last_lsn.GetCounter() == 0) continue;
      if (last_lsn > GetLogStartLsn(volume_epoch)) productive_epoch = last_lsn.GetEpoch();
      break;
    }
  }
  // The current writer has used one epoch to claim the volume, and another if it has opened it.
  const Epoch last_expected_epoch = productive_epoch + (opened_lsn.GetEpoch() == volume_epoch.epoch() ? 2 : 1);
  if (volume_epoch.epoch() <= last_expected_epoch) return 0;
  return std::min<uint32_t>(volume_epoch.epoch() - last_expected_epoch, view.lease.short_term_count());
}

bool MayClaimVolume(const VolumeOptions& options, const ObservedView& view, const RedoFollower& follower) {
  if (!view.old_etcd_reporters.empty()) return false;
  const Duration lease_age = view.read_time - view.lease_seen_time;
  if (view.volume->volume_epoch().epoch() == 0) {
    return options.is_preferred_writer || lease_age >= kFirstWriterWaitCount * options.lease_wait;
  }
  if (view.lease.is_released()) {
    const bool is_successor = view.lease.successor() == options.name ||
                              (view.lease.successor().empty() && view.volume->writer() != options.name);
    return is_successor || lease_age >= options.lease_wait / 2;
  }
  // Safety needs only the lease's age, and only after a writer of an older release that read by its lease. The rest
  // avoids replacing a writer that has lost only etcd, and gives the preferred server priority after a cold start.
  const bool has_lease_reads = !view.volume->writer_confirms_reads();
  if (!has_lease_reads && follower.GetExitedWriterEpoch() == view.volume->volume_epoch().epoch()) return true;
  const TimePoint last_commit_time = follower.GetLastCommitTime();
  const bool has_priority = options.is_preferred_writer || last_commit_time != TimePoint();
  // A large inherited log can delay every successor's renewals for longer than `writer_timeout`. See
  // journal/bugs/large_log_tail_deposes_successors.md.
  const uint32_t doubling_count = std::min(CountFailedEpochs(view), kMaxTimeoutDoublingCount);
  if (doubling_count > 0 && lease_age < options.writer_timeout * (1 << doubling_count)) return false;
  // A renewal that was first seen when etcd returned may be as old as etcd's outage, as when its leader has failed with
  // the writer's site. The writer's own silence then takes the place of the lease's age.
  if (!has_lease_reads && view.lease_seen_time == view.connected_time &&
      lease_age >= 2 * options.lease_renewal_period && follower.GetDetachedDuration() &&
      last_commit_time != TimePoint() && view.read_time - last_commit_time >= options.writer_timeout) {
    return true;
  }
  return lease_age >= (has_lease_reads ? options.lease_wait : options.writer_timeout) +
                          (has_priority ? Duration::zero() : options.lease_wait / 2) &&
         view.read_time - last_commit_time >= options.lease_wait / 2 &&
         (view.read_time - view.connected_time >= 2 * options.lease_renewal_period ||
          lease_age >= 5 * options.lease_wait);
}

// Logs each delay once, and `logged_revision` is the lease of the last.
bool IsClaimDelayed(const VolumeState& state, const ObservedView& view, metadata::Revision& logged_revision) {
  const Duration delay = GetRemainingClaimDelay(state, view);
  if (delay == Duration::zero()) return false;
  if (std::exchange(logged_revision, view.lease_revision) != view.lease_revision) {
    spdlog::error("{} consecutive writers each lasted less than {} s: waiting {} s before claiming the volume",
                  view.lease.short_term_count(), GetMinLongTermDuration(state.options) / 1s, delay / 1s);
  }
  return true;
}

// A writer of an old etcd would fence the nodes with epochs that the current etcd lacks. The nodes report such an etcd
// themselves, but a running one only at its next periodic check.
absl::Status CheckEtcdIsCurrent(VolumeState& state, std::span<const pb::MetadataPosition> positions, Epoch node_epoch) {
  const TimePoint deadline = GetTime() + state.options.silence_timeout;
  for (const pb::MetadataPosition& position : positions) {
    if (!metadata::ContainsPosition(state.metadata.WaitForRevision(position.revision(), deadline)->history, position)) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "etcd lacks the membership change of revision {}, which a node has seen", position.revision());
    }
  }
  // If this server's view is merely outdated, its claim would fail anyway.
  if (node_epoch > state.metadata.GetView()->volume->volume_epoch().epoch()) {
    return MakeError(absl::StatusCode::kUnavailable, "a node is in epoch {}, which etcd has not shown", node_epoch);
  }
  return absl::OkStatus();
}

// Collects read quorums of `routes` from `survey`. A controller may have ended between creating a segment and
// announcing it. So after a failure, each node that replied without its copy of such a segment is told to read etcd.
absl::Status CollectNodeStatuses(VolumeState& state, std::span<const RoutePointer> routes,
                                 NodeSurvey<pb::NodeStatus>& survey,
                                 const std::function<void(const pb::NodeStatus&)>& handle_status) {
  std::set<std::string> replied_nodes;
  absl::Status result = survey.CollectReadQuorums(routes, [&](const pb::NodeStatus& status) {
    replied_nodes.insert(status.node_name());
    handle_status(status);
    return true;
  });
  if (result.ok()) return result;
  pb::NodeStatusRequest request;
  request.set_min_revision(state.metadata.GetView()->revision);
  for (const RoutePointer& route : routes) {
    if (route->membership_epoch > 1) continue;
    for (size_t index = 0; index < route->nodes.size(); ++index) {
      const Node& node = *route->nodes[index];
      const pb::Copy& member = route->rule.GetMembers()[index];
      if (survey.FindStatus(member) != nullptr || node.IsCopyLost(member) || replied_nodes.erase(node.name) == 0)
        continue;
      RecordProbe("election.unannounced_segment");
      node.GetClient()->StartCall(request, GetTime() + state.options.silence_timeout,
                                  [](const absl::StatusOr<std::string_view>&) {});
    }
  }
  return result;
}

// A claim ends all verification, so without these quorums it could block a volume that the old writer would unblock.
// Returns the highest SCL that they report.
absl::StatusOr<Lsn> CheckReadQuorums(VolumeState& state) {
  NodeSurvey<pb::NodeStatus> survey(GetTime() + state.options.silence_timeout);
  for (const Node* node : state.topology.ListNodes()) survey.StartCall(*node, pb::NodeStatusRequest());
  std::vector<pb::MetadataPosition> positions;
  Epoch node_epoch = 0;
  uint64_t highest_scl = 0;
  HEXAD_ASSIGN_OR_RETURN(const std::vector<RoutePointer> routes,
                         ListRecoveryRoutes(state.topology.ListRoutes(), state.topology.GetLogRoute(),
                                            state.metadata.GetView()->volume->volume_epoch()));
  HEXAD_RETURN_IF_ERROR(CollectNodeStatuses(state, routes, survey, [&](const pb::NodeStatus& status) {
    positions.push_back(status.metadata_position());
    node_epoch = std::max(node_epoch, status.epoch());
    for (const pb::CopyStatus& copy : status.copies()) highest_scl = std::max(highest_scl, copy.scl());
  }));
  HEXAD_RETURN_IF_ERROR(CheckEtcdIsCurrent(state, positions, node_epoch));
  return Lsn::FromValue(highest_scl);
}

// The likely successor has rank 0. The last choice would start with a cold cache, or delay the recovery and perhaps
// cost every replica its cache.
int ComputeRank(const VolumeState& state, const ObservedView& view, const RedoFollower& follower, Lsn highest_scl) {
  const std::string& name = state.options.name;
  const Lsn position = state.commit_lsn.GetLsn();
  if (view.lease.successor() == name) return 0;
  if (follower.HasColdCache() || (position != Lsn() && position + kMaxSuccessorLagRecordCount < highest_scl)) {
    RecordProbe("election.last_choice");
    return 2;
  }
  return view.lease.likely_successor().empty() || view.lease.likely_successor() == name ? 0 : 1;
}

// Returns, for each of `routes`, the end of the last chunk that a trusted read quorum shows to be at or below VDL.
absl::StatusOr<std::vector<Lsn>> FetchDurableScls(VolumeState& state, std::span<const RoutePointer> routes,
                                                  size_t padding_bytes) {
  NodeSurvey<pb::NodeStatus> survey(GetTime() + state.options.silence_timeout / 2);
  pb::NodeStatusRequest request;
  request.mutable_padding()->resize(padding_bytes);
  for (const Node* node : state.topology.ListNodes()) survey.StartCall(*node, request);
  HEXAD_RETURN_IF_ERROR(CollectNodeStatuses(state, routes, survey, [](const pb::NodeStatus&) {}));
  std::vector<Lsn> durable_scls;
  for (const RoutePointer& route : routes) {
    Lsn& durable_scl = durable_scls.emplace_back();
    for (const pb::Copy& member : route->rule.GetMembers()) {
      const pb::CopyStatus* status = survey.FindStatus(member);
      if (status == nullptr || !HasKnownScl(status->state())) continue;
      durable_scl = std::max(durable_scl, Lsn::FromValue(status->durable_scl()));
    }
  }
  return durable_scls;
}

// OK if this server, as the writer, would accept writes (I12) and could commit them without waiting for a catch-up.
absl::Status CheckWriteQuorums(VolumeState& state, const ObservedView& view, size_t padding_bytes = 0) {
  HEXAD_ASSIGN_OR_RETURN(
      const std::vector<RoutePointer> routes,
      ListRecoveryRoutes(state.topology.ListRoutes(), state.topology.GetLogRoute(), view.volume->volume_epoch()));
  // Without a read quorum this server could not recover either, and the two would hand over back and forth.
  HEXAD_ASSIGN_OR_RETURN(const std::vector<Lsn> durable_scls, FetchDurableScls(state, routes, padding_bytes));
  // Replies are not simultaneous, so a copy is compared with the earlier survey. One that the writer cannot reach has
  // no hole to notice, and starts to catch up only on request.
  NodeSurvey<pb::NodeStatus> survey(GetTime() + state.options.silence_timeout / 2);
  RequestGossip(state.topology, routes, durable_scls, survey, padding_bytes);
  const SiteSilence site_silence(view.lease, view.lease_seen_time);
  // Known once every call has ended.
  SiteSet down_sites;
  const auto check_route = [&](const Route& route, Lsn durable_scl) {
    const MemberSet answering =
        survey.SelectMembers(route, [](const pb::CopyStatus& status) { return HasKnownScl(status.state()); });
    const MemberSet stalled = route.rule.SelectMembers([&](size_t index) {
      const Node& node = *route.nodes[index];
      return survey.IsSilent(node) &&
             site_silence.GetSilenceStart(node.site) > GetTime() - state.options.extended_silence_timeout;
    });
    if (!CanAcceptWrites(route.rule, answering, stalled, down_sites)) {
      return MakeError(absl::StatusCode::kUnavailable, "segment {} has no write quorum", route.segment);
    }
    const MemberSet caught_up = survey.SelectMembers(
        route, [&](const pb::CopyStatus& status) { return status.scl() >= durable_scl.GetValue(); });
    if (IsCommitQuorum(route.rule, answering & caught_up) ||
        (!down_sites.empty() && HasTwoFullVoters(route.rule, answering & caught_up))) {
      return absl::OkStatus();
    }
    return MakeError(absl::StatusCode::kUnavailable, "segment {} has no write quorum of copies that have caught up",
                     route.segment);
  };
  for (size_t index = 0; index < routes.size(); ++index) {
    for (absl::Status status; !(status = check_route(*routes[index], durable_scls[index])).ok();) {
      if (survey.CollectReplies([](const pb::NodeStatus&) { return true; })) continue;
      if (!down_sites.empty()) return status;
      down_sites = FindDownSites(routes, [&](const Route& route, size_t member_index) {
        return survey.FindStatus(route.rule.GetMembers()[member_index]) != nullptr;
      });
      if (down_sites.empty()) return status;
    }
  }
  return absl::OkStatus();
}

// Asks only if the writer is still blocked a lease wait after this server first reached every quorum, so that a
// writer which is about to notice a finished repair is left alone.
void OfferToReplaceBlockedWriter(VolumeState& state, const ObservedView& view, TimePoint& reachable_since) {
  if (!view.lease.is_write_blocked() || !CheckWriteQuorums(state, view).ok()) {
    reachable_since = kNoDeadline;
    return;
  }
  reachable_since = std::min(reachable_since, GetTime());
  if (view.lease_seen_time - reachable_since < state.options.lease_wait) return;
  reachable_since = kNoDeadline;
  // This server may share the writer's fault, on a path that drops only large packets.
  if (!CheckWriteQuorums(state, view, kLargeMessageBytes).ok()) return;
  RecordProbe("election.blocked_writer");
  spdlog::warn("writer {} cannot reach a write quorum and this server can: requesting a switchover",
               view.volume->writer());
  pb::SwitchoverRequest request;
  request.set_epoch(view.volume->volume_epoch().epoch());
  request.set_successor(state.options.name);
  request.set_is_accepted(true);
  state.store.RequestSwitchover(request, GetTime() + state.options.lease_wait).IgnoreError();
}

// A writer that hands over cannot take its role back without a recovery, which may have to wait (I6). So the successor
// accepts only if it could open the volume, and commit if the writer can. It refuses after a lease wait of failures.
void AnswerSwitchoverRequest(VolumeState& state, const ObservedView& view, TimePoint& failing_since) {
  pb::SwitchoverRequest answer = view.switchover;
  if (answer.successor() != state.options.name || answer.epoch() != view.volume->volume_epoch().epoch() ||
      answer.is_accepted() || !answer.refusal().empty()) {
    failing_since = kNoDeadline;
    return;
  }
  const absl::Status status = view.lease.is_write_blocked() ? CheckReadQuorums(state).status()
                                                            : CheckWriteQuorums(state, view, kLargeMessageBytes);
  if (status.ok()) {
    answer.set_is_accepted(true);
  } else {
    failing_since = std::min(failing_since, GetTime());
    if (GetTime() - failing_since < state.options.lease_wait) return;
    RecordProbe("election.switchover_refused");
    spdlog::warn("refusing the switchover: {}", GetMessage(status));
    answer.set_refusal(std::string(GetMessage(status)));
  }
  state.store.AnswerSwitchover(answer, view.switchover_revision, GetTime() + state.options.lease_wait).IgnoreError();
}

}  // namespace

pb::VolumeRecord WinElection(VolumeState& state, const RedoFollower& follower) {
  const VolumeOptions& options = state.options;
  // One token for all attempts, so that a claim whose reply was lost is still recognized.
  const uint64_t writer_token = state.environment.DrawRandom() | 1;
  TimePoint reachable_since = kNoDeadline;
  TimePoint switchover_failing_since = kNoDeadline;
  Backoff survey_backoff(state.environment, {options.metadata_poll_period, options.silence_timeout / 2});
  absl::Status last_failure;
  std::optional<metadata::Revision> deferred_lease_revision;
  metadata::Revision delayed_lease_revision = 0;
  while (true) {
    const std::shared_ptr<const ObservedView> view = state.metadata.WaitForView(kNoDeadline);
    if (!view->volume.has_value()) continue;
    if (view->volume->writer_token() == writer_token) return *view->volume;
    if (!MayClaimVolume(options, *view, follower)) {
      AnswerSwitchoverRequest(state, *view, switchover_failing_since);
      OfferToReplaceBlockedWriter(state, *view, reachable_since);
      continue;
    }
    if (IsClaimDelayed(state, *view, delayed_lease_revision)) continue;
    const absl::StatusOr<Lsn> highest_scl = CheckReadQuorums(state);
    if (const absl::Status& status = highest_scl.status(); !status.ok()) {
      RecordProbe("election.no_read_quorum");
      if (std::exchange(last_failure, status) != status) {
        spdlog::warn("not claiming the volume: {}", GetMessage(status));
      }
      survey_backoff.SleepBeforeRetry();
      continue;
    }
    survey_backoff.Reset();
    if (const int rank = ComputeRank(state, *view, follower, *highest_scl);
        rank > 0 && std::exchange(deferred_lease_revision, view->lease_revision) != view->lease_revision) {
      Sleep(rank * kPollsPerRank * options.metadata_poll_period);
      state.metadata.RequestRefresh();
      continue;
    }
    spdlog::info("claiming the volume, {} ms after reading etcd", (GetTime() - view->read_time) / 1ms);
    pb::VolumeRecord claim = *view->volume;
    const Epoch epoch = claim.volume_epoch().epoch() + 1;
    if (epoch >= Lsn::kMaxEpoch) state.environment.ExitProcess("the volume has used all of its epochs");
    claim.mutable_volume_epoch()->set_epoch(epoch);
    claim.set_engine_name(options.engine_name);
    claim.set_writer(options.name);
    claim.set_writer_address(options.peer_address);
    claim.set_writer_token(writer_token);
    claim.set_writer_confirms_reads(true);
    if (IsBugInjected("claim_forgets_commit_lsn")) claim.clear_commit_lsn();
    claim.set_commit_lsn(std::max(claim.commit_lsn(), view->lease.commit_lsn()));
    pb::Lease lease;
    lease.set_short_term_count(CountShortTerms(state, *view));
    SetLeaseWriteTime(state, lease);
    SiteSilence(view->lease, view->lease_seen_time).AddToLease(GetTime(), lease);
    const absl::StatusOr<metadata::Revision> revision = state.store.UpdateVolume(
        claim, lease, view->volume_revision, view->lease_revision, GetTime() + options.lease_wait);
    if (revision.ok() &&
        state.metadata.WaitForRevision(*revision, kNoDeadline)->volume->writer_token() == writer_token) {
      return claim;
    }
  }
}

}  // namespace hexad::volume
