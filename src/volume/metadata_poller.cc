#include "volume/metadata_poller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/history.h"
#include "metadata/lost_copies.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::volume {
namespace {

// The timeout starts short, so that one lost request does not hide etcd's return for long. It doubles while reads
// exceed it, up to what is enough to read every membership of a large volume.
constexpr Duration kMinReadTimeout = 500ms;
constexpr Duration kMaxReadTimeout = 5s;
// An election loses the requests that are sent during it, so this many reads of changes keep the short timeout.
constexpr int kShortTimeoutCount = 3;
// Bounds the load on etcd when refreshes are requested continuously.
constexpr Duration kMinReadInterval = 2ms;

}  // namespace

void MetadataPoller::Run() {
  bool has_failed = false;
  bool is_behind = false;
  Duration timeout = kMinReadTimeout;
  int timeout_count = 0;
  while (true) {
    const TimePoint start_time = GetTime();
    const std::shared_ptr<const ObservedView> known_view = GetView();
    const metadata::Revision known_revision = known_view->revision;
    absl::StatusOr<metadata::VolumeView> view =
        reader_.ReadChanges(known_revision, known_view->history, start_time + timeout);
    if (!absl::IsDeadlineExceeded(view.status())) {
      timeout = kMinReadTimeout;
      timeout_count = 0;
    } else if (++timeout_count >= kShortTimeoutCount || known_revision == 0) {
      timeout = std::min(2 * timeout, kMaxReadTimeout);
    }
    if (view.ok() && !metadata::ContainsPosition(view->history, metadata::GetNewestPosition(GetView()->history))) {
      view = absl::DataLossError("it has lost a membership change that this server has seen");
    }
    if (!view.ok()) {
      const bool was_behind = std::exchange(is_behind, is_behind || absl::IsOutOfRange(view.status()));
      if (!std::exchange(has_failed, true) || is_behind != was_behind)
        spdlog::warn("cannot read etcd: {}", GetMessage(view.status()));
      SleepUntil(start_time + period_);
      continue;
    }
    is_behind = false;
    if (view->revision >= known_revision) {
      handle_view_(*view);
      PublishView(*std::move(view), std::exchange(has_failed, false));
    }
    Sleep(kMinReadInterval);
    refresh_requested_.Wait(GetTime() + period_);
  }
}

void MetadataPoller::PublishView(metadata::VolumeView view, bool follows_failure) {
  std::set<std::string> reporters = GetView()->old_etcd_reporters;
  for (const pb::NodeRecord& node : view.nodes) {
    reporters.erase(node.name());
    if (metadata::ReportsOldEtcd(node)) reporters.insert(node.name());
  }
  view.memberships = {};
  view.nodes = {};
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  const bool is_first = view_->revision == 0;
  // The preferred server's time to become the first writer starts with the volume's creation.
  const bool is_lease_new = !view_->volume.has_value() || view.lease_revision != view_->lease_revision;
  // A read that took many periods also means that etcd was unavailable, to the writer too.
  const bool was_disconnected = is_first || follows_failure || now - view_->read_time > 10 * period_;
  view_ = std::make_shared<ObservedView>(ObservedView{std::move(view), now, is_lease_new ? now : view_->lease_seen_time,
                                                      was_disconnected ? now : view_->connected_time,
                                                      std::move(reporters)});
  view_published_.NotifyAll();
}

std::shared_ptr<const ObservedView> MetadataPoller::GetView() const {
  const std::scoped_lock lock(mutex_);
  return view_;
}

std::shared_ptr<const ObservedView> MetadataPoller::WaitForView(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  view_published_.Wait(lock, deadline);
  return view_;
}

std::shared_ptr<const ObservedView> MetadataPoller::WaitForRevision(metadata::Revision min_revision,
                                                                    TimePoint deadline) {
  std::unique_lock lock(mutex_);
  while (view_->revision < min_revision) {
    RequestRefresh();
    if (!view_published_.Wait(lock, deadline)) break;
  }
  return view_;
}

}  // namespace hexad::volume
