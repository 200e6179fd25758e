#include "controller/leadership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "metadata/history.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::controller {
namespace {

// A standby preempts the active controller after reaching more for this many node timeouts. Controllers notice the
// same failure or return of a node up to two timeouts apart.
constexpr int kPreemptionTimeoutCount = 5;

pb::ControllerRecord::Reachability ComputeReachability(const ClusterState& state) {
  pb::ControllerRecord::Reachability reachability;
  const auto is_unreachable = [](const auto& entry) {
    return !entry.second.IsUp() && !entry.second.record.is_removed();
  };
  if (std::ranges::none_of(state.GetNodes(), is_unreachable)) return reachability;
  reachability.set_unreachable_segment_count(state.CountSegmentsWithoutQuorum([&](const Segment& segment) {
    return segment.rule.IsReadQuorum(segment.rule.SelectMembers(
        [&](size_t index) { return state.GetNodes().at(segment.rule.GetMembers()[index].node()).IsUp(); }));
  }));
  return reachability;
}

}  // namespace

absl::Status Leadership::ReadState() {
  // A controller that stops updating lets another one, which may see more, take over.
  is_active_ = is_active_ && MayUpdate();
  const TimePoint start_time = GetTime();
  const absl::Status status = ReadRecords();
  read_start_time_ = start_time;
  if (!status.ok() && status.code() != read_status_.code()) {
    spdlog::warn("cannot read etcd: {}", GetMessage(status));
  }
  if (!status.ok()) {
    is_active_ = may_update_ = false;
    better_reachability_since_ = kNoDeadline;
  }
  read_status_ = status;
  return status;
}

absl::Status Leadership::ReadRecords() {
  const TimePoint deadline = GetTime() + options_.etcd_timeout;
  RefreshReachability();
  if (!is_active_) {
    HEXAD_ASSIGN_OR_RETURN(metadata::ControllerView view, store_.ReadController(deadline));
    if (view.controller_revision != view_.controller_revision) {
      view_unchanged_since_ = GetTime();
    }
    view_ = std::move(view);
    may_update_ = view_.controller_revision == 0 || GetActiveName() == options_.name ||
                  GetTime() - view_unchanged_since_ >= options_.takeover_timeout;
    // Only a controller that may take over does this, so a stray new process cannot stop a running older release.
    if (may_update_ && view_.older_format_revision != 0) {
      HEXAD_RETURN_IF_ERROR(store_.RaiseFormatVersion(view_, deadline));
      spdlog::info("raised the format version in etcd");
    }
    if (CheckPreemption()) may_update_ = true;
  }
  HEXAD_ASSIGN_OR_RETURN(const metadata::VolumeView volume,
                         reader_.ReadChanges(state_.GetRevision(), state_.GetHistory(), deadline));
  if (volume.revision < view_.controller_revision) {
    return MakeError(absl::StatusCode::kUnavailable, "etcd returned revision {} after revision {}", volume.revision,
                     view_.controller_revision);
  }
  return state_.ApplyView(volume, GetTime());
}

bool Leadership::SeesMajorityOfSites() const {
  const auto& sites = state_.GetSites();
  return std::ranges::count_if(sites, [](const auto& site) { return site.second.is_up; }) > int{kSiteCount / 2};
}

void Leadership::RefreshReachability() {
  if (GetTime() < next_reachability_time_) return;
  next_reachability_time_ = GetTime() + options_.node_poll_period;
  reachability_ = ComputeReachability(state_);
}

bool Leadership::CheckPreemption() {
  if (reachability_.unreachable_segment_count() >= view_.controller.reachability().unreachable_segment_count()) {
    better_reachability_since_ = kNoDeadline;
    return false;
  }
  better_reachability_since_ = std::min(better_reachability_since_, GetTime());
  if (GetTime() - better_reachability_since_ < kPreemptionTimeoutCount * options_.node_timeout) return false;
  RecordProbe("controller.preemption");
  return true;
}

bool Leadership::MayUpdate() const {
  return may_update_ && SeesMajorityOfSites() && state_.FindOldEtcdReporter() == nullptr;
}

absl::Status Leadership::CommitUpdate(metadata::ControllerUpdate update) {
  HEXAD_CHECK(may_update_, "CommitUpdate needs a successful ReadState");
  update.controller.set_name(options_.name);
  *update.controller.mutable_reachability() = reachability_;
  update.controller_revision = view_.controller_revision;
  // During a pause, etcd may have been restored from a backup that has this controller's last update.
  const TimePoint previous_start_time = std::exchange(update_start_time_, GetTime());
  if (!is_active_ || update_start_time_ - previous_start_time >= options_.takeover_timeout) {
    term_id_ = environment_.DrawRandom();
  }
  // A volume of format version 1 has no history yet.
  if (!update.memberships.empty() || state_.GetHistory().term_ends().empty()) {
    metadata::EnterTerm(term_id_, update.history.emplace(state_.GetHistory()));
  }
  has_unreported_takeover_ |= GetActiveName() != options_.name;
  const absl::StatusOr<metadata::Revision> revision =
      store_.ApplyControllerUpdate(update, GetTime() + options_.etcd_timeout);
  if (!revision.ok()) {
    RecordProbe(absl::IsAborted(revision.status()) ? "controller.update_conflict" : "controller.update_unknown");
    spdlog::info("controller update failed: {}", GetMessage(revision.status()));
    is_active_ = may_update_ = false;
    return revision.status();
  }
  if (std::exchange(has_unreported_takeover_, false)) {
    RecordProbe("controller.takeover");
    spdlog::info("{} is now the active controller", options_.name);
    if (better_reachability_since_ != kNoDeadline) {
      spdlog::info("{} segments had no read quorum from {}, and {} have none from this controller",
                   view_.controller.reachability().unreachable_segment_count(), GetActiveName(),
                   reachability_.unreachable_segment_count());
    }
  }
  better_reachability_since_ = kNoDeadline;
  is_active_ = true;
  view_ = {update.controller, *revision};
  last_commit_time_ = GetTime();
  state_.ApplyUpdate(update, *revision, last_commit_time_);
  return absl::OkStatus();
}

}  // namespace hexad::controller
