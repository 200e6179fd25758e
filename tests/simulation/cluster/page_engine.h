#pragma once

#include <functional>
#include <string>

#include "protocol/redo_operations.h"
#include "protocol/slotted_page.h"
#include "simulation/cluster/simulated_cluster.h"
#include "volume/cluster_volume.h"

namespace hexad::simulation {

// A server with no engine but the test, for a cluster whose `server_count` is 0. It must outlive the simulation.
class PageEngine : public volume::VolumeListener {
 public:
  // The process reads GetOptions once the calling fiber suspends.
  PageEngine(SimulatedCluster& cluster, const std::string& name, const std::string& site)
      : machine_(cluster.GetSimulator().AddMachine(name, site)), options_(cluster.GetConfiguration().volume) {
    options_.name = name;
    options_.site = site;
    options_.peer_address = SimulatedCluster::GetAddress(machine_);
    options_.is_preferred_writer = true;
    machine_.Start([this, &cluster](Environment& environment) {
      is_attached_ = is_promoted_ = false;
      metadata::ClusterStore store(cluster.GetSimulator().GetKeyValueStore().GetClient(machine_));
      const auto volume = volume::CreateClusterVolume(environment, store, options_);
      volume_ = volume.get();
      volume->Start(*this);
      SleepForever();
    });
  }

  Machine& GetMachine() { return machine_; }
  volume::VolumeOptions& GetOptions() { return options_; }
  [[nodiscard]] bool IsAttached() const { return is_attached_; }
  // How often it was told to drop its cache at an attachment.
  [[nodiscard]] size_t GetGapCount() const { return gap_count_; }
  // Those that it has received as a replica or a successor.
  [[nodiscard]] size_t GetRecordCount() const { return record_count_; }
  // `hook` runs at the start of HandlePromotion.
  void SetPromotionHook(std::function<void()> hook) { promotion_hook_ = std::move(hook); }
  [[nodiscard]] bool IsPromoted() const { return is_promoted_ && machine_.IsRunning(); }

  // Adds a record that replaces the page.
  static void AddPage(PageId page, std::string_view contents, RedoTransaction& transaction) {
    std::string operations;
    AppendInitialize(operations);
    AppendWriteBytes(operations, kSlotArrayOffset, contents);
    transaction.AddRecord(page, 0, operations);
  }

  // Requires IsPromoted, and a process that runs until the call returns. Suspends.
  absl::Status Commit(const RedoTransaction& transaction, Duration timeout) {
    absl::Status status;
    RunOnLoop(machine_.GetMainLoop(), [&] {
      const TimePoint deadline = GetTime() + timeout;
      status = volume_->AdmitWrite(deadline);
      if (!status.ok()) return;
      status =
          volume_->WaitUntilDurable(volume_->Append(transaction) + (transaction.GetEntries().size() - 1), deadline);
    });
    return status;
  }

  // Runs `body` in the server's process, under the conditions of Commit.
  void UseVolume(const std::function<void(volume::Volume&)>& body) {
    RunOnLoop(machine_.GetMainLoop(), [&] { body(*volume_); });
  }

  void HandleAttachment(Lsn /*position*/, bool is_contiguous) override {
    is_attached_ = true;
    gap_count_ += !is_contiguous;
  }
  void HandleRedo(std::span<const RedoRecord> records, Lsn /*position*/) override { record_count_ += records.size(); }
  void HandlePromotion(Lsn /*position*/, bool /*is_contiguous*/) override {
    if (promotion_hook_) promotion_hook_();
    is_promoted_ = true;
  }
  void HandleDeposition() override { is_promoted_ = false; }
  Lsn GetOldestSnapshot() override { return volume_->GetDurableLsn(); }
  absl::StatusOr<std::string> CheckContents() override { return ""; }

 private:
  Machine& machine_;
  volume::VolumeOptions options_;
  volume::Volume* volume_ = nullptr;
  bool is_attached_ = false;
  bool is_promoted_ = false;
  size_t gap_count_ = 0;
  size_t record_count_ = 0;
  std::function<void()> promotion_hook_;
};

}  // namespace hexad::simulation
