#include "backup/node_service.h"

#include <spdlog/spdlog.h>

#include "backup/format/sorted_run.h"
#include "backup/node_job.h"
#include "backup/restore/segment_replay.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::backup {
namespace {

constexpr size_t kWorkerLoopCount = 2;
constexpr RunFormat kSnapshotFormat{
    .block_bytes = size_t{256} << 10, .part_bytes = size_t{16} << 20, .should_compress = false};

absl::Status MakeAbandonedError() { return absl::CancelledError("the job has been abandoned"); }

absl::StatusOr<ArchiveStore> OpenArchive(const std::optional<StoreAccess>& access, const std::string& directory) {
  if (access && IsArchiveOfKey(directory, access->key)) return ArchiveStore(*access->store, access->key, directory);
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "the node has no key for the backup {:?}. Copy its directory from `hexad init`, and restart it",
                   directory);
}

// Supplies the pages of a replay, and stops an import between two batches.
class AbandonableSource final : public storage::CopySource {
 public:
  AbandonableSource(SegmentReplay& source, const std::atomic<bool>& is_abandoned)
      : source_(source), is_abandoned_(is_abandoned) {}

  absl::StatusOr<storage::ImageBatch> FetchImages() override {
    if (is_abandoned_) return MakeAbandonedError();
    HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> images, source_.FetchImages());
    storage::ImageBatch batch;
    for (const std::string& image : images) {
      batch.contents += image;
      batch.sizes.push_back(image.size());
    }
    return batch;
  }

 private:
  SegmentReplay& source_;
  const std::atomic<bool>& is_abandoned_;
};

}  // namespace

void NodeService::AddHandlers(RpcServer& server, storage::CopyExchange& copies) {
  copies_ = &copies;
  // Now, since the process may later be at its limit on threads.
  for (size_t index = 0; index < kWorkerLoopCount && (destination_ || source_); ++index) {
    worker_loops_.push_back(&environment_.CreateEventLoop(fmt::format("backup-{}", index)));
    environment_.PreferThroughput(*worker_loops_.back());
  }
  server.HandleStreams<pb::OpenSnapshotJob>([this](const pb::OpenSnapshotJob& job, Channel& channel) {
    return ServeNodeJob(channel, [&](const std::atomic<bool>& is_abandoned, pb::JobReport& report) {
      return RunOnWorkerLoop([&] { return UploadSnapshot(job, is_abandoned, report); });
    });
  });
  server.HandleStreams<pb::OpenRestoreJob>([this](const pb::OpenRestoreJob& job, Channel& channel) {
    return ServeNodeJob(channel, [&](const std::atomic<bool>& is_abandoned, pb::JobReport&) {
      return RunOnWorkerLoop([&] { return RestoreCopy(job, is_abandoned); });
    });
  });
}

absl::Status NodeService::RunOnWorkerLoop(absl::FunctionRef<absl::Status()> work) {
  if (worker_loops_.empty()) return work();
  job_slots_.Acquire();
  absl::Status status;
  RunOnLoop(*worker_loops_[job_count_++ % worker_loops_.size()], [&] { status = work(); });
  job_slots_.Release();
  return status;
}

absl::Status NodeService::UploadSnapshot(const pb::OpenSnapshotJob& job, const std::atomic<bool>& is_abandoned,
                                         pb::JobReport& report) {
  HEXAD_ASSIGN_OR_RETURN(const ArchiveStore store, OpenArchive(destination_, job.archive_directory()));
  pb::SegmentVersion version;
  version.set_segment(job.segment());
  version.set_copy_id(job.copy_id());
  version.set_snapshot_lsn(job.complete_lsn());
  version.set_required_scl(job.required_scl());
  RunWriter writer(store, job.run(), kSnapshotFormat);
  Lsn newest_lsn;
  std::string image;
  const Lsn changed_after = Lsn::FromValue(job.changed_after());
  for (std::optional<PageIndex> next_page = 0; next_page;) {
    if (is_abandoned) return MakeAbandonedError();
    HEXAD_ASSIGN_OR_RETURN(const storage::ExportedPages batch,
                           copies_->ExportPages(version, changed_after, *next_page));
    next_page = batch.next_page;
    for (size_t index = 0; index < batch.pages.size(); ++index) {
      const Page& page = batch.pages[index];
      if (page.lsn <= changed_after) {
        RecordProbe("backup.unchanged_page_read");
        continue;
      }
      const PageId id{job.segment(), batch.indexes[index]};
      storage::EncodePageImage(id, page, image);
      HEXAD_RETURN_IF_ERROR(writer.AddEntry({id, page.lsn, image}));
      newest_lsn = std::max(newest_lsn, page.lsn);
    }
  }
  if (newest_lsn == Lsn()) return absl::OkStatus();
  HEXAD_ASSIGN_OR_RETURN(*report.mutable_run(), writer.Finish());
  report.mutable_run()->clear_part_first_segments();
  report.set_newest_lsn(newest_lsn.GetValue());
  return absl::OkStatus();
}

absl::Status NodeService::RestoreCopy(const pb::OpenRestoreJob& job, const std::atomic<bool>& is_abandoned) {
  HEXAD_ASSIGN_OR_RETURN(const ArchiveStore store, OpenArchive(source_, job.archive_directory()));
  const SegmentId segment = job.plan().snapshot().segment();
  SegmentReplay replay(store, job.plan());
  AbandonableSource source(replay, is_abandoned);
  // The restored volume's first cut counts every segment like this (CreateRestoredVolume).
  const ChainPoint base = ChainPoint::FromUncountedLsn(Lsn::FromValue(job.plan().target_lsn()));
  HEXAD_RETURN_IF_ERROR(copies_->ImportPages(segment, job.copy_id(), base, source));
  if (!replay.GetFirstRecordError().ok()) {
    spdlog::warn("segment {} has an invalid page: {}", segment, GetMessage(replay.GetFirstRecordError()));
  }
  return absl::OkStatus();
}

}  // namespace hexad::backup
