#include "storage/registration_monitor.h"

#include <spdlog/spdlog.h>

#include "metadata/history.h"
#include "metadata/lost_copies.h"
#include "runtime/backoff.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/etcd_check.h"

namespace hexad::storage {

void RegistrationMonitor::Start() {
  Spawn([this] {
    // The jitter keeps nodes that started together from reading etcd together.
    Backoff period(environment_, {options_.registration_check_period, options_.registration_check_period});
    while (true) {
      period.SleepBeforeRetry();
      // An etcd that is unavailable is no evidence of anything.
      CheckRegistration().IgnoreError();
    }
  });
}

absl::Status RegistrationMonitor::CheckRegistration() {
  // Taken before the read, so a current etcd has them.
  const pb::MetadataPosition position = store_.GetMetadataPosition();
  const pb::VolumeEpoch volume_epoch = store_.GetEpochs().GetVolumeEpoch();
  HEXAD_ASSIGN_OR_RETURN(const metadata::NodeRegistration registration,
                         cluster_store_.ReadNodeRegistration(options_.name, GetTime() + options_.metadata_timeout));
  const metadata::NodeView view{.volume = registration.volume, .history = registration.history};
  if (absl::Status status = CheckEtcdIsCurrent(position, volume_epoch, view); !status.ok()) {
    spdlog::error("ignoring etcd, because {}", GetMessage(status));
    if (!registration.volume && !registration.node) {
      // A process cannot write to an etcd of an earlier generation than its own.
      if (metadata::GetGeneration(position.revision()) > 0) return status;
      return ReportLostVolume(cluster_store_, options_, store_.GetIncarnation(), registration);
    }
    return cluster_store_.SaveRefusal(options_.name, GetMessage(status), /*is_etcd_behind=*/true,
                                      GetTime() + options_.metadata_timeout);
  }
  if (registration.volume) store_.StoreVolumeRecord(*registration.volume);
  // Every node then refuses a backup that lacks a change, and not only those whose memberships it concerned.
  if (metadata::ContainsPosition(registration.history, store_.GetMetadataPosition())) {
    store_.AdvanceMetadataPosition(metadata::GetNewestPosition(registration.history));
  }
  if (registration.node && registration.node->is_removed() && !registration.node->is_readmitted()) {
    environment_.StopProcess(fmt::format("node {} has been removed from the cluster", options_.name));
  }
  if (registration.node && metadata::IsDiskLost(store_.GetIncarnation(), *registration.node)) {
    RecordProbe("storage.registration_lost");
    environment_.RestartProcess(fmt::format("etcd counts the disk of node {} as lost", options_.name));
  }
  if (registration.node && registration.node->is_wal_damage_accepted()) store_.GetManifests().ClearDamagedTail();
  if (!registration.node || registration.node->refusal().empty()) return absl::OkStatus();
  // A second process with this name was refused while this one was silent.
  return cluster_store_.SaveRefusal(options_.name, "", /*is_etcd_behind=*/false, GetTime() + options_.metadata_timeout);
}

}  // namespace hexad::storage
