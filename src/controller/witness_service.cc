#include "controller/witness_service.h"

#include <spdlog/spdlog.h>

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

}  // namespace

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
  if (request.has_record() && !IsOutdated(request.record(), *record_)) {
    HEXAD_RETURN_IF_ERROR(metadata::WriteStateFile(disk, kFileName, request.record()));
    record_ = request.record();
  }
  return *record_;
}

}  // namespace hexad::controller
