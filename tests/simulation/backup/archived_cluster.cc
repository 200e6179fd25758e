#include "simulation/backup/archived_cluster.h"

#include <cstring>

#include "backup/node_service.h"
#include "backup/restore/segment_replay.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::simulation {
namespace {

std::string GetBytes(const Page& page) { return {reinterpret_cast<const char*>(&page), sizeof page}; }

absl::Status ReplaySegment(const backup::Archive& archive, SegmentId segment, Lsn lsn, PageContents& pages) {
  HEXAD_ASSIGN_OR_RETURN(const pb::SegmentPlan plan, backup::PlanSegment(archive.GetCatalog(), segment, lsn));
  backup::SegmentReplay replay(archive.GetStore(), plan);
  while (true) {
    HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> images, replay.FetchImages());
    if (images.empty()) return replay.GetFirstRecordError();
    for (const std::string& image : images) {
      Page page{};
      HEXAD_CHECK(storage::IsValidPageImage(segment, image) && storage::DecodePageImage(image, page));
      const PageId id{segment, storage::GetPageImageHeader(image).page_index};
      HEXAD_CHECK(id == kReservedPage || pages.emplace(id, GetBytes(page)).second);
    }
  }
}

}  // namespace

backup::BackupKey GetTestKey() { return backup::BackupKey::Parse(std::string(64, '7')).value(); }

backup::ArchiverOptions CreateSmallArchiverOptions() {
  return {.write_period = 200ms,
          .takeover_timeout = 500ms,
          .request_timeout = 300ms,
          .merge_fan_in = 3,
          .min_snapshot_log_bytes = 256 << 10,
          .max_collection_period = 2s};
}

ArchivedCluster::ArchivedCluster(uint64_t seed, ClusterConfiguration configuration, backup::ArchiverOptions options,
                                 SimulatedObjectStore& store)
    : options_(std::move(options)), store_(store) {
  configuration.has_shadow_log = true;
  configuration.extend_node = [&store](Environment& environment, storage::StorageNode& node) {
    auto* service = new backup::NodeService(environment, backup::StoreAccess{&store, GetTestKey()}, std::nullopt);
    node.SetExtension(std::bind_front(&backup::NodeService::AddHandlers, service));
  };
  configuration.extend_controller = std::bind_front(&ArchivedCluster::StartArchiver, this);
  cluster_ = std::make_unique<SimulatedCluster>(seed, configuration);
  operator_ = std::make_unique<ClusterOperator>(*cluster_);
}

void ArchivedCluster::StartArchiver(Environment& environment, metadata::ClusterStore& cluster_store,
                                    const controller::ControllerOptions& controller) {
  archivers_.erase(controller.name);
  if (!are_archivers_enabled_) return;
  backup::ArchiverOptions options = options_;
  options.name = controller.name;
  options.site = controller.site;
  options.rank = controller.site[0] - 'a';
  for (const controller::ServerEndpoint& server : controller.servers)
    options.servers.push_back({server.site, server.address});
  auto* archiver = new backup::Archiver(environment, cluster_store, store_, GetTestKey(), std::move(options));
  archiver->Start();
  archivers_[controller.name] = archiver;
}

backup::ArchiverStatus ArchivedCluster::GetStatus(const Machine& controller) const {
  const auto archiver = archivers_.find(controller.name);
  return controller.IsRunning() && archiver != archivers_.end() ? archiver->second->GetStatus()
                                                                : backup::ArchiverStatus();
}

Machine* ArchivedCluster::FindActiveArchiver() {
  for (Machine* controller : cluster_->GetControllers()) {
    if (!controller->IsPaused() && GetStatus(*controller).is_active) return controller;
  }
  return nullptr;
}

int64_t ArchivedCluster::GetWallTimeUs() {
  return EventLoop::GetCurrent()->GetClock().GetWallTime().time_since_epoch().count();
}

void ArchivedCluster::Run(const std::function<void()>& script) {
  cluster_->GetSimulator().RunFiber([&](Environment&) {
    Spawn([this] {
      for (;; Sleep(20ms)) {
        const Machine* writer = cluster_->FindWriter();
        if (writer == nullptr) continue;
        const absl::StatusOr<pb::ServerStatus> status = operator_->FetchServerStatus(*writer);
        // The start of an epoch has no commit, and no time of its own.
        if (status.ok() && Lsn::FromValue(status->durable_lsn()).GetCounter() != 0) {
          durable_lsns_[GetWallTimeUs()] = Lsn::FromValue(status->durable_lsn());
        }
      }
    });
    script();
  });
  HEXAD_CHECK(GetProbeCount("backup.malformed_redo") == 0);
}

void ArchivedCluster::RunLoad(Duration duration) {
  for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; Sleep(100ms)) {
    cluster_->GetWorkload().StartBurst(5ms);
  }
}

void ArchivedCluster::RequireCurrentBackup() {
  const int64_t time_us = GetWallTimeUs();
  operator_->RequireCondition([&] {
    std::string problems;
    for (const Machine* controller : cluster_->GetControllers()) {
      const backup::ArchiverStatus status = GetStatus(*controller);
      if (status.latest_time_us >= time_us) return absl::OkStatus();
      problems += fmt::format("; {}: {}", controller->name, status.problem);
    }
    return absl::UnavailableError("the backup is behind" + problems);
  });
}

backup::Archive ArchivedCluster::OpenArchive() {
  const uint64_t volume_id = cluster_->ReadVolume().volume->volume_id();
  backup::Archive archive({store_, GetTestKey(), backup::FormatArchiveDirectory(volume_id, GetTestKey())});
  archive.Refresh().IgnoreError();
  return archive;
}

PageContents ArchivedCluster::ComputePages(Lsn lsn) {
  PageContents pages;
  for (const PageId id : cluster_->GetShadowLog().ListPages()) {
    const Page page = cluster_->GetShadowLog().ComputePage(id, lsn).page;
    if (page.lsn != Lsn()) pages.emplace(id, GetBytes(page));
  }
  return pages;
}

void ArchivedCluster::CheckTime(int64_t time_us, Lsn lsn) {
  if (const auto later = durable_lsns_.upper_bound(time_us); later != durable_lsns_.begin()) {
    HEXAD_CHECK(lsn >= std::prev(later)->second, "the restore to {} ends at LSN {}, but {} was durable",
                backup::FormatTime(time_us), lsn, std::prev(later)->second);
  }
  const std::map<Lsn, WallTime>& append_times = cluster_->GetShadowLog().GetAppendTimes();
  const auto transaction = append_times.find(lsn);
  if (transaction == append_times.end() || transaction->second.time_since_epoch().count() <= time_us) return;
  // Only a later writer supplies redo without a seal time.
  HEXAD_CHECK(lsn.GetEpoch() < cluster_->ReadVolume().volume->volume_epoch().epoch(),
              "the restore to {} has the later commit at LSN {}", backup::FormatTime(time_us), lsn);
  RecordProbe("backup.restored_later_commit");
}

absl::StatusOr<ExpectedRestore> ArchivedCluster::CheckRestore(const backup::RestoreTarget& target) {
  backup::Archive archive = OpenArchive();
  ExpectedRestore restore;
  HEXAD_ASSIGN_OR_RETURN(restore.spec, backup::ResolveRestore(archive, target));
  const Lsn lsn = Lsn::FromValue(restore.spec.target().lsn());
  HEXAD_CHECK(lsn <= target.lsn.value_or(lsn));
  if (target.time_us) CheckTime(*target.time_us, lsn);
  absl::Status status;
  RunConcurrently(restore.spec.segment_count(), restore.spec.segment_count(),
                  [&](size_t segment) { status.Update(ReplaySegment(archive, segment, lsn, restore.pages)); });
  HEXAD_RETURN_IF_ERROR(status);

  const PageContents expected_pages = ComputePages(lsn);
  for (const auto& [id, bytes] : expected_pages) {
    HEXAD_CHECK(restore.pages.contains(id) && restore.pages.at(id) == bytes,
                "page {} of segment {} is wrong in the restore to LSN {}", id.index, id.segment, lsn);
  }
  HEXAD_CHECK(restore.pages.size() == expected_pages.size(), "the restore to LSN {} has later pages", lsn);
  // Any other point is an empty commit or the start of an epoch.
  const std::map<Lsn, WallTime>& append_times = cluster_->GetShadowLog().GetAppendTimes();
  if (!append_times.contains(lsn)) {
    for (const auto& [id, bytes] : expected_pages) {
      Page page{};
      std::memcpy(&page, bytes.data(), sizeof page);
      HEXAD_CHECK(page.lsn != lsn, "the restore to LSN {} tears a transaction", lsn);
    }
  }
  return restore;
}

void ArchivedCluster::CheckRandomRestores(size_t count) {
  Random& random = cluster_->GetSimulator().GetRandom();
  std::vector<backup::RestorableRange> ranges = backup::ListRestorableRanges(OpenArchive().GetCatalog());
  HEXAD_CHECK(!ranges.empty(), "the backup has no restorable point");
  std::vector<backup::RestoreTarget> targets;
  for (const auto& [first, last] : ranges) {
    targets.push_back({.time_us = first.time_us()});
    targets.push_back({.time_us = last.time_us()});
  }
  while (count-- > 0) {
    const auto& [first, last] = random.DrawElement(ranges);
    targets.push_back({.time_us = random.DrawInteger(first.time_us(), last.time_us())});
  }
  for (const backup::RestoreTarget& target : targets) {
    absl::StatusOr<ExpectedRestore> restore = CheckRestore(target);
    int64_t time_us = *target.time_us;
    if (restore.ok() && random.DrawBoolean(0.2)) {
      const pb::LogPoint point = restore->spec.target();
      time_us = point.time_us();
      restore = CheckRestore({.lsn = Lsn::FromValue(point.lsn())});
      HEXAD_CHECK(!restore.ok() || restore->spec.target().lsn() == point.lsn());
    }
    // Retention continues during the checks.
    HEXAD_CHECK(restore.ok() || time_us < OpenArchive().GetCatalog().horizon_us(), "cannot restore to {}: {}",
                backup::FormatTime(time_us), GetMessage(restore.status()));
  }
}

}  // namespace hexad::simulation
