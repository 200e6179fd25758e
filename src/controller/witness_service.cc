#include "controller/witness_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "metadata/state_file.h"
#include "protocol/cuts.h"

namespace hexad::controller {
namespace {

constexpr std::string_view kFileName = "witness";

// A record of another history replaces the stored one, as after a restore of the whole cluster to an earlier epoch.
bool IsOutdated(const pb::WitnessRecord& record, const pb::WitnessRecord& stored) {
  return record.volume_id() == stored.volume_id() && record.commit_lsn() <= stored.commit_lsn() &&
         HasLastCutOf(stored.volume_epoch(), record.volume_epoch());
}

// The highest LSN of `record` that `volume_epoch`, which is of the same volume, has voided without consent, or 0.
uint64_t FindLostLsn(const pb::WitnessRecord& record, const pb::VolumeEpoch& volume_epoch) {
  const bool is_lost = HasLastCutOf(volume_epoch, record.volume_epoch()) &&
                       IsVoidWithoutConsent(volume_epoch, Lsn::FromValue(record.commit_lsn()));
  return std::max(record.lost_lsn(), is_lost ? record.commit_lsn() : 0);
}

// The record that replaces `stored`.
pb::WitnessRecord MergeRecords(const pb::WitnessRecord& stored, const pb::WitnessRecord& record) {
  pb::WitnessRecord merged = IsOutdated(record, stored) ? stored : record;
  const uint64_t stored_lost_lsn =
      stored.volume_id() == record.volume_id() ? FindLostLsn(stored, merged.volume_epoch()) : 0;
  merged.set_lost_lsn(std::max(stored_lost_lsn, FindLostLsn(record, merged.volume_epoch())));
  return merged;
}

}  // namespace

std::string WitnessService::ReportLostCommits(const pb::VolumeRecord& volume) {
  if (!record_ || record_->volume_id() != volume.volume_id()) return "";
  const Lsn lost_lsn = Lsn::FromValue(FindLostLsn(*record_, volume.volume_epoch()));
  if (lost_lsn == Lsn()) return "";
  const std::string report = fmt::format(
      "acknowledged commits have been lost: {} knows of commits up to LSN {}, but the volume was opened at LSN {}, as "
      "after a restore of disks. To end this report, stop that controller and delete its file data/{}",
      name_, lost_lsn, ClampToCuts(volume.volume_epoch(), lost_lsn), kFileName);
  if (!std::exchange(has_logged_loss_, true)) spdlog::error("{}", report);
  return report;
}

void WitnessService::AddHandlers(RpcServer& server) {
  server.HandleCalls<pb::WitnessRequest, pb::WitnessRecord>(
      [this](const pb::WitnessRequest& request, pb::WitnessRecord& reply) {
        HEXAD_ASSIGN_OR_RETURN(reply, HandleRequest(request));
        return absl::OkStatus();
      });
  server.HandleCalls<pb::DiskReportRequest, pb::DiskReport>(
      [this](const pb::DiskReportRequest&, pb::DiskReport& report) {
        HEXAD_ASSIGN_OR_RETURN(const pb::WitnessRecord record, HandleRequest({}));
        report.set_node(name_);
        report.set_volume_id(record.volume_id());
        *report.mutable_volume_epoch() = record.volume_epoch();
        return absl::OkStatus();
      });
}

absl::StatusOr<pb::WitnessRecord> WitnessService::HandleRequest(const pb::WitnessRequest& request) {
  const std::scoped_lock lock(mutex_);
  Disk& disk = environment_.GetDisk();
  if (!record_) {
    // The previous process may have died between renaming the file and syncing the directory.
    HEXAD_RETURN_IF_ERROR(disk.SyncDirectory());
    pb::WitnessRecord stored;
    const absl::Status status = metadata::ReadStateFile(disk, kFileName, stored);
    if (absl::IsDataLoss(status)) {
      spdlog::error("ignoring the file {}: {}", kFileName, GetMessage(status));
    } else if (!absl::IsNotFound(status)) {
      HEXAD_RETURN_IF_ERROR(status);
    }
    record_ = status.ok() ? stored : pb::WitnessRecord();
  }
  if (!request.has_record()) return *record_;
  pb::WitnessRecord merged = MergeRecords(*record_, request.record());
  if (merged.SerializeAsString() != record_->SerializeAsString()) {
    HEXAD_RETURN_IF_ERROR(metadata::WriteStateFile(disk, kFileName, merged));
    record_ = std::move(merged);
  }
  return *record_;
}

}  // namespace hexad::controller
