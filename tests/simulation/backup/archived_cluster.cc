#include "simulation/backup/archived_cluster.h"

#include <cstring>

#include "backup/node_service.h"
#include "backup/restore/segment_replay.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::simulation {
namespace {

std::string GetBytes(const Page& page) { return {reinterpret_cast<const char*>(&page), sizeof page}; }

absl::Status ReplaySegment(const backup::Archive& archive, const pb::RestoreSpec& spec, SegmentId segment,
                           PageContents& pages) {
  const pb::Catalog& history = backup::FindHistory(archive.GetCatalog(), spec.history_id());
  HEXAD_ASSIGN_OR_RETURN(const pb::SegmentPlan plan,
                         backup::PlanSegment(history, segment, Lsn::FromValue(spec.target().lsn())));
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

absl::StatusOr<PageContents> ReplayPages(const backup::Archive& archive, const pb::RestoreSpec& spec) {
  PageContents pages;
  absl::Status status;
  RunConcurrently(spec.segment_count(), spec.segment_count(),
                  [&](size_t segment) { status.Update(ReplaySegment(archive, spec, segment, pages)); });
  HEXAD_RETURN_IF_ERROR(status);
  return pages;
}

backup::BackupKey GetTestKey() { return backup::BackupKey::Parse(std::string(64, '7')).value(); }

backup::ArchiverOptions CreateSmallArchiverOptions() {
  return {.write_period = 200ms,
          .takeover_timeout = 500ms,
          .request_timeout = 300ms,
          .merge_fan_in = 3,
          .min_snapshot_log_bytes = 256 << 10,
          .max_collection_period = 2s,
          .reserve_bytes = 32 << 10};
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
        Machine* writer = cluster_->FindWriter();
        if (writer == nullptr) continue;
        const Clock& clock = writer->GetEnvironment().GetClock();
        const absl::StatusOr<pb::ServerStatus> status = operator_->FetchServerStatus(*writer);
        // The start of an epoch has no commit, and no time of its own.
        if (status.ok() && Lsn::FromValue(status->durable_lsn()).GetCounter() != 0 &&
            &clock == &writer->GetEnvironment().GetClock()) {
          samples_.push_back({Lsn::FromValue(status->durable_lsn()), GetWallTimeUs(),
                              clock.GetWallTime().time_since_epoch().count(), UpdateMaxServerTime()});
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

int64_t ArchivedCluster::UpdateMaxServerTime() {
  for (Machine* server : cluster_->GetServers()) {
    max_server_time_us_ = std::max(max_server_time_us_, GetWallTimeUs() + server->GetOptions().wall_clock_offset / 1us);
  }
  return max_server_time_us_;
}

void ArchivedCluster::SetClockOffset(Machine& machine, Duration offset) {
  has_clock_skew_ |= offset != 0s;
  UpdateMaxServerTime();
  if (std::exchange(machine.GetOptions().wall_clock_offset, offset) != offset) machine.Restart();
}

void ArchivedCluster::FailOverToLaggingReplica() {
  Machine* writer = cluster_->FindWriter();
  if (writer == nullptr) return;
  Machines followers = cluster_->GetControllers();
  followers.insert(followers.end(), cluster_->GetServers().begin(), cluster_->GetServers().end());
  cluster_->SetLinksBlocked({writer}, followers, true);
  RunLoad(200ms);
  writer->CutPower();
  cluster_->SetLinksBlocked({writer}, followers, false);
  if (cluster_->GetServers().size() > 1) operator_->RequireCommit();
  writer->Restart();
}

void ArchivedCluster::RequireCurrentBackup() {
  const int64_t time_us = GetWallTimeUs();
  operator_->RequireCondition([&] {
    std::string problems;
    for (const Machine* controller : cluster_->GetControllers()) {
      const backup::ArchiverStatus status = GetStatus(*controller);
      if (status.latest_time_us >= time_us && status.latest_time_us <= GetWallTimeUs() && !status.is_store_damaged) {
        return absl::OkStatus();
      }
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

void ArchivedCluster::CheckTime(const pb::Catalog& catalog, int64_t time_us, Lsn lsn) {
  const std::vector<backup::RestorableRange> ranges = backup::ListRestorableRanges(catalog);
  // A later writer whose clock is behind gives earlier times to later commits. Those have no range, or one that ends
  // before `time_us`, and another server's clock had passed `time_us` before them.
  const auto is_exempt = [&](const Sample& sample) {
    if (sample.max_server_time_us < time_us || sample.max_server_time_us == sample.writer_time_us) return false;
    const uint64_t sample_lsn = sample.durable_lsn.GetValue();
    const auto range = std::ranges::find_if(
        ranges, [&](const auto& each) { return each.first.lsn() <= sample_lsn && sample_lsn <= each.last.lsn(); });
    return range == ranges.end() || (range->first.lsn() > lsn.GetValue() && range->last.time_us() < time_us);
  };
  for (const Sample& sample : samples_) {
    HEXAD_CHECK(sample.writer_time_us > time_us || sample.durable_lsn <= lsn || is_exempt(sample),
                "the restore to {} ends at LSN {}, but {} was durable", backup::FormatTime(time_us), lsn,
                sample.durable_lsn);
  }
  const std::map<Lsn, WallTime>& append_times = cluster_->GetShadowLog().GetAppendTimes();
  const auto transaction = append_times.find(lsn);
  HEXAD_CHECK(transaction == append_times.end() || transaction->second.time_since_epoch().count() <= time_us,
              "the restore to {} has the later commit at LSN {}", backup::FormatTime(time_us), lsn);
}

void ArchivedCluster::CheckHorizon(const pb::Catalog& catalog) {
  const Lsn horizon = Lsn::FromValue(backup::FindHorizon(catalog).lsn());
  // A jump of a clock may use the time that the collector has not counted, and the monotonic clocks drift.
  const Duration tolerance =
      has_clock_skew_ ? std::min(options_.retention / 8, options_.max_collection_period) + 100ms : Duration();
  const Duration min_age = options_.retention - tolerance;
  for (const Sample& sample : samples_) {
    HEXAD_CHECK(sample.durable_lsn >= horizon || (GetWallTimeUs() - sample.true_time_us) * 1us >= min_age,
                "LSN {} has expired, and was the durable one at {}", sample.durable_lsn,
                backup::FormatTime(sample.true_time_us));
  }
}

absl::StatusOr<ExpectedRestore> ArchivedCluster::CheckRestore(const backup::RestoreTarget& target) {
  backup::Archive archive = OpenArchive();
  ExpectedRestore restore;
  HEXAD_ASSIGN_OR_RETURN(restore.spec, backup::ResolveRestore(archive, target));
  const Lsn lsn = Lsn::FromValue(restore.spec.target().lsn());
  HEXAD_CHECK(lsn <= target.lsn.value_or(lsn));
  if (target.time_us) CheckTime(archive.GetCatalog(), *target.time_us, lsn);
  HEXAD_ASSIGN_OR_RETURN(restore.pages, ReplayPages(archive, restore.spec));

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
  const pb::Catalog catalog = OpenArchive().GetCatalog();
  CheckHorizon(catalog);
  std::vector<backup::RestorableRange> ranges = backup::ListRestorableRanges(catalog);
  HEXAD_CHECK(!ranges.empty(), "the backup has no restorable point");
  HEXAD_CHECK(has_clock_skew_ || backup::ListTimeOverlaps(ranges).empty(), "ranges overlap in time without clock skew");
  const auto check_target = [&](const backup::RestorableRange& range, const backup::RestoreTarget& target) {
    absl::StatusOr<ExpectedRestore> restore = CheckRestore(target);
    if (restore.ok()) return restore;
    // Retention and the writer continue during the checks.
    const pb::Catalog current_catalog = OpenArchive().GetCatalog();
    const pb::LogPoint horizon = backup::FindHorizon(current_catalog);
    const bool is_expired = horizon.lsn() >= range.last.lsn() ||
                            (horizon.lsn() > range.first.lsn() && (target.lsn ? target.lsn->GetValue() < horizon.lsn()
                                                                              : *target.time_us < horizon.time_us()));
    const auto has_target = [&](const auto& overlap) {
      return target.time_us && overlap.first <= *target.time_us && *target.time_us <= overlap.second;
    };
    const bool is_ambiguous =
        has_clock_skew_ && absl::IsOutOfRange(restore.status()) &&
        (std::ranges::any_of(backup::ListTimeOverlaps(ranges), has_target) ||
         std::ranges::any_of(backup::ListTimeOverlaps(backup::ListRestorableRanges(current_catalog)), has_target));
    HEXAD_CHECK(is_expired || is_ambiguous, "cannot restore to {} or LSN {}: {}",
                backup::FormatTime(target.time_us.value_or(0)), target.lsn.value_or(Lsn()),
                GetMessage(restore.status()));
    return restore;
  };
  const auto check_lsn = [&](const backup::RestorableRange& range, uint64_t lsn) {
    const absl::StatusOr<ExpectedRestore> restore = check_target(range, {.lsn = Lsn::FromValue(lsn)});
    HEXAD_CHECK(!restore.ok() || restore->spec.target().lsn() == lsn);
  };
  const auto check_time = [&](const backup::RestorableRange& range, int64_t time_us) {
    const absl::StatusOr<ExpectedRestore> restore = check_target(range, {.time_us = time_us});
    if (restore.ok() && random.DrawBoolean(0.2)) check_lsn(range, restore->spec.target().lsn());
  };
  for (const backup::RestorableRange& range : ranges) {
    check_lsn(range, range.first.lsn());
    check_time(range, range.first.time_us());
    check_time(range, range.last.time_us());
  }
  while (count-- > 0) {
    const backup::RestorableRange& range = random.DrawElement(ranges);
    check_time(range, random.DrawInteger(range.first.time_us(), range.last.time_us()));
  }
}

}  // namespace hexad::simulation
