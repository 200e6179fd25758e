#include "storage/service/rebuild_service.h"

#include <spdlog/spdlog.h>

#include "metadata/state_file.h"
#include "protocol/chunk.h"
#include "protocol/log_segment.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/copy/manifest.h"
#include "storage/disk_io.h"
#include "storage/etcd_check.h"

namespace hexad::storage {
namespace {

constexpr std::string_view kRecordsFileName = "mirrored_records";
// In a `registration_check_period`.
constexpr int kRebuildPollsPerPeriod = 10;

// Other nodes have the same records, so a file that cannot be read counts as absent.
pb::MirroredRecords ReadMirroredRecords(Disk& disk) {
  pb::MirroredRecords records;
  uint32_t format_version = 0;
  const absl::StatusOr<std::string> contents = metadata::ReadWholeFile(disk, kRecordsFileName, ReadWithRetries);
  const bool is_valid =
      contents.ok() && metadata::ParseStateFile(kRecordsFileName, *contents, records, format_version).ok();
  return is_valid ? records : pb::MirroredRecords();
}

pb::DiskReport DescribeDisk(CopyStore& store) {
  pb::DiskReport report;
  *report.mutable_records() = ReadMirroredRecords(store.GetEnvironment().GetDisk());
  report.set_node(store.GetOptions().name);
  report.set_incarnation(store.GetIncarnation());
  report.set_volume_id(store.GetManifests().GetManifest().volume_id());
  report.set_generation(metadata::GetGeneration(store.GetMetadataPosition().revision()));
  *report.mutable_volume_epoch() = store.GetEpochs().GetVolumeEpoch();
  report.set_durable_lsn(store.GetEpochs().GetDurableLsn().GetValue());
  *report.mutable_metadata() = store.GetManifests().DescribeStoredMetadata();
  for (const auto& [segment, copy] : store.GetCopies()) {
    pb::DiskReport::Copy& description = *report.add_copies();
    description.set_segment(segment);
    description.set_copy_id(copy->id);
    description.set_is_failed(!copy->IsUsable());
    description.set_has_records(copy->chain.GetTail() != Lsn());
  }
  return report;
}

// A commit through the log segment may change a new data segment before any node of that segment has heard of it.
absl::StatusOr<uint32_t> CountLoggedSegments(CopyStore& store) {
  const auto entry = store.GetCopies().find(kLogSegment);
  if (entry == store.GetCopies().end()) return 0;
  SegmentCopy& copy = *entry->second;
  // As LogTrimmer does at a start. The chunks after VDL may be detached until then.
  const Lsn durable_lsn = store.GetEpochs().GetDurableLsn();
  if (copy.IsUsable() && copy.chain.GetBase() < durable_lsn)
    copy.chain.AdvanceBase(ChainPoint::FromUncountedLsn(durable_lsn));
  uint32_t segment_count = 0;
  std::string buffer;
  std::vector<RedoRecord> records;
  for (Lsn position = copy.chain.GetBase(); position < copy.chain.GetTail();) {
    const std::vector<ChunkLocation> chunks = copy.chain.ListChunks(
        position, copy.chain.GetTail(), store.GetOptions().max_fetch_bytes, store.GetOptions().max_fetch_chunk_count);
    HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> contents, store.GetChunkLog().ReadChunks(copy, chunks));
    for (std::string_view bytes : contents) {
      HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(bytes));
      records.clear();
      HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, buffer, records));
      for (const RedoRecord& record : records) segment_count = std::max(segment_count, record.page.segment + 1);
    }
    position = chunks.back().end;
  }
  return segment_count;
}

// Changes no file.
absl::StatusOr<pb::DiskReport> ReplayAndDescribeDisk(Environment& environment, const StorageOptions& options,
                                                     const pb::Manifest& manifest) {
  CopyStore store(environment, options, manifest);
  absl::Status status = store.Replay(store.GetRunMarker().GetMinWalPosition(manifest.incarnation()));
  const absl::StatusOr<uint32_t> logged_segment_count = status.ok() ? CountLoggedSegments(store) : 0;
  status.Update(logged_segment_count.status());
  if (!absl::IsDataLoss(status)) HEXAD_RETURN_IF_ERROR(status);
  pb::DiskReport report = DescribeDisk(store);
  report.set_damage(std::string(GetMessage(status)));
  report.set_logged_segment_count(logged_segment_count.value_or(0));
  return report;
}

}  // namespace

void RebuildService::AddHandlers(RpcServer& server) {
  server.HandleCalls<pb::MirroredRecords, pb::MirroredRecordsReply>(
      [this](const pb::MirroredRecords& records, pb::MirroredRecordsReply&) { return SaveRecords(records); });
  server.HandleCalls<pb::DiskReportRequest, pb::DiskReport>(
      [this](const pb::DiskReportRequest& request, pb::DiskReport& report) {
        // A disk without a volume holds nothing to fence.
        if (request.fence_generation() != 0 && store_.GetManifests().GetManifest().volume_id() != 0) {
          store_.GetEnvironment().RestartProcess("`hexad metadata rebuild` is fencing the node");
        }
        report = DescribeDisk(store_);
        return absl::OkStatus();
      });
}

absl::Status RebuildService::SaveRecords(pb::MirroredRecords records) {
  if (records.volume_id() != store_.GetManifests().GetManifest().volume_id()) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "the node has no disk of volume {:016x}",
                     records.volume_id());
  }
  Disk& disk = store_.GetEnvironment().GetDisk();
  const std::scoped_lock lock(records_mutex_);
  if (!records_revision_) {
    // The previous process may have died between renaming the file and syncing the directory.
    HEXAD_RETURN_IF_ERROR(disk.SyncDirectory());
    const pb::MirroredRecords stored = ReadMirroredRecords(disk);
    const bool is_same_volume = stored.volume_id() == records.volume_id();
    records_revision_ = is_same_volume ? stored.revision() : 0;
    segment_count_ = is_same_volume ? stored.segment_count() : 0;
  }
  if (records.revision() <= *records_revision_) return absl::OkStatus();
  // A sender reads the segments before the revision, so a later revision may come with a lower count.
  if (metadata::GetGeneration(records.revision()) == metadata::GetGeneration(*records_revision_)) {
    records.set_segment_count(std::max(records.segment_count(), segment_count_));
  }
  HEXAD_RETURN_IF_ERROR(metadata::WriteStateFile(disk, kRecordsFileName, records));
  records_revision_ = records.revision();
  segment_count_ = records.segment_count();
  return absl::OkStatus();
}

absl::Status WaitForRebuild(Environment& environment, metadata::ClusterStore& cluster_store,
                            const StorageOptions& options, pb::Manifest manifest) {
  RecordProbe("storage.awaiting_rebuild");
  HEXAD_ASSIGN_OR_RETURN(const pb::DiskReport report, ReplayAndDescribeDisk(environment, options, manifest));
  FiberMutex manifest_mutex;
  const auto save_fence = [&](metadata::Generation generation) {
    const std::scoped_lock lock(manifest_mutex);
    if (metadata::GetBaseRevision(generation) <= manifest.metadata_position().revision()) return absl::OkStatus();
    // Only the history of that generation, or of a later one, contains this position.
    pb::Manifest fenced = manifest;
    fenced.clear_metadata_position();
    fenced.mutable_metadata_position()->set_revision(metadata::GetBaseRevision(generation));
    HEXAD_RETURN_IF_ERROR(WriteManifest(environment.GetDisk(), fenced));
    manifest = std::move(fenced);
    return absl::OkStatus();
  };
  RpcServer server;
  server.HandleCalls<pb::DiskReportRequest, pb::DiskReport>(
      [&](const pb::DiskReportRequest& request, pb::DiskReport& reply) {
        reply = report;
        return save_fence(request.fence_generation());
      });
  HEXAD_RETURN_IF_ERROR(server.Listen(environment.GetNetwork(),
                                      options.listen_address.empty() ? options.address : options.listen_address));
  spdlog::error(
      "the data directory is in use, but etcd has no volume. Start etcd's members on their own "
      "directories or, if those are lost, run `hexad metadata rebuild`");
  for (;; Sleep(options.registration_check_period / kRebuildPollsPerPeriod)) {
    const auto registration = cluster_store.ReadNodeRegistration(options.name, GetTime() + options.metadata_timeout);
    if (!registration.ok()) continue;
    if (registration->volume) environment.RestartProcess("etcd has a volume again");
    // The next iteration retries.
    ReportLostVolume(cluster_store, options, report.incarnation(), *registration).IgnoreError();
  }
}

}  // namespace hexad::storage
