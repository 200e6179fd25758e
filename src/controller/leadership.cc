#include "controller/leadership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/history.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::controller {

absl::Status Leadership::ReadState() {
  // A controller that stops updating lets another one, which may see more, take over.
  is_active_ = is_active_ && MayUpdate();
  const absl::Status status = ReadRecords();
  if (!status.ok() && status.code() != read_status_.code()) {
    spdlog::warn("cannot read etcd: {}", GetMessage(status));
  }
  if (!status.ok()) {
    is_active_ = may_update_ = false;
  }
  read_status_ = status;
  return status;
}

absl::Status Leadership::ReadRecords() {
  const TimePoint deadline = GetTime() + options_.etcd_timeout;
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
  }
  HEXAD_ASSIGN_OR_RETURN(const metadata::VolumeView volume, store_.ReadVolume(state_.GetRevision(), deadline));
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

bool Leadership::MayUpdate() const {
  return may_update_ && SeesMajorityOfSites() && state_.FindOldEtcdReporter() == nullptr;
}

absl::Status Leadership::CommitUpdate(metadata::ControllerUpdate update) {
  HEXAD_CHECK(may_update_, "CommitUpdate needs a successful ReadState");
  update.controller.set_name(options_.name);
  update.controller_revision = view_.controller_revision;
  if (!is_active_) {
    term_id_ = environment_.DrawRandom();
  }
  // A volume of format version 1 has no history yet.
  if (!update.memberships.empty() || state_.GetHistory().term_ends().empty()) {
    metadata::EnterTerm(term_id_, update.history.emplace(state_.GetHistory()));
  }
  const absl::StatusOr<metadata::Revision> revision =
      store_.ApplyControllerUpdate(update, GetTime() + options_.etcd_timeout);
  if (!revision.ok()) {
    RecordProbe(absl::IsAborted(revision.status()) ? "controller.update_conflict" : "controller.update_unknown");
    spdlog::info("controller update failed: {}", GetMessage(revision.status()));
    is_active_ = may_update_ = false;
    return revision.status();
  }
  if (GetActiveName() != options_.name) {
    RecordProbe("controller.takeover");
    spdlog::info("{} is now the active controller", options_.name);
  }
  is_active_ = true;
  view_ = {update.controller, *revision};
  last_commit_time_ = GetTime();
  state_.ApplyUpdate(update, *revision, last_commit_time_);
  return absl::OkStatus();
}

}  // namespace hexad::controller
