#include "storage/node_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/backoff.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "storage/etcd_check.h"

namespace hexad::storage {

NodeRun::NodeRun(metadata::ClusterStore& cluster_store, CopyStore& store)
    : cluster_store_(cluster_store),
      store_(store),
      marker_(store.GetRunMarker()),
      run_id_(store.GetEnvironment().DrawRandom() | 1) {
  for (const pb::CopyRecord& record : store.GetManifests().GetManifest().copies()) {
    if (record.is_failed()) failed_copy_ids_.insert(record.copy_id());
  }
}

bool NodeRun::RegisterRun() {
  const bool is_verified =
      ReplaceRunInEtcd() || (IsBugInjected("count_empty_disk") && store_.GetManifests().GetManifest().run_id() == 0);
  for (const auto& [segment, copy] : store_.GetCopies()) {
    if (is_verified && !failed_copy_ids_.contains(copy->id)) copy->state.MarkVerified();
  }
  if (!MayKeepMarker()) marker_.Clear();
  store_.SaveRunId(run_id_);
  store_.GetManifests().ClearSalvageRequest();
  RecordProbe(is_verified ? "storage.start_verified" : "storage.start_unverified");
  if (!is_verified && !store_.GetCopies().empty()) {
    spdlog::info(
        "no marker of this boot covers the data directory, so its copies are unverified until the writer "
        "has confirmed that they are current");
  }
  return is_verified;
}

bool NodeRun::ReplaceRunInEtcd() {
  const StorageOptions& options = store_.GetOptions();
  const uint64_t incarnation = store_.GetIncarnation();
  // A WAL that ends below the marker's position has failed to recover.
  bool is_verified = marker_.NamesRun(incarnation, store_.GetManifests().GetManifest().run_id());
  pb::WalPosition start_position;
  start_position.set_incarnation(incarnation);
  start_position.set_position(store_.GetWal().GetDurablePosition());
  start_position.set_run_id(run_id_);
  Backoff backoff(store_.GetEnvironment(), {options.metadata_retry_delay, options.metadata_timeout});
  for (bool is_first = true;; is_first = false) {
    const TimePoint deadline = GetTime() + options.metadata_timeout;
    const absl::StatusOr<metadata::RegisteredRun> previous = cluster_store_.ReadRun(options.name, deadline);
    absl::Status status = previous.status();
    if (status.ok()) {
      // After a lost reply `previous` is this run, which the marker then names.
      is_verified = is_verified && marker_.NamesRun(incarnation, previous->run_id);
      is_verified ? marker_.AddStartingRun(run_id_) : marker_.Clear();
      if (previous->run_id == run_id_) return is_verified;
      status = cluster_store_.ReplaceRun(options.name, *previous, start_position, deadline);
    }
    if (status.ok()) return is_verified;
    ExitIfStartIsDenied(store_.GetEnvironment(), status);
    if (is_first) spdlog::warn("waiting for etcd to register the run: {}", GetMessage(status));
    backoff.SleepBeforeRetry();
  }
}

bool NodeRun::MayKeepMarker() const {
  return std::ranges::all_of(store_.GetCopies(), [this](const auto& entry) {
    const SegmentCopy& copy = *entry.second;
    return copy.state.IsVerified() || (copy.state.IsFailed() && failed_copy_ids_.contains(copy.id));
  });
}

void NodeRun::KeepMarker() { marker_.Keep(store_.GetIncarnation(), run_id_, store_.GetWal().GetDurablePosition()); }

// No copy becomes unverified within a run, so the marker stays.
void NodeRun::StartMarker() {
  if (store_.GetManifests().GetManifest().has_damaged_tail()) {
    Spawn([this] {
      while (!MayKeepMarker()) store_.WaitForChange();
      store_.GetManifests().ClearDamagedTail();
    });
  }
  if (MayKeepMarker() || (IsBugInjected("verify_on_restart") && run_id_ != 0)) return KeepMarker();
  marker_.Clear();
  Spawn([this] {
    while (!MayKeepMarker()) store_.WaitForChange();
    KeepMarker();
    spdlog::info("every copy is verified");
  });
}

}  // namespace hexad::storage
