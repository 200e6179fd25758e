#pragma once

#include <functional>
#include <string>

#include "protocol/redo_operations.h"
#include "protocol/slotted_page.h"
#include "simulation/cluster/simulated_cluster.h"
#include "volume/cluster_volume.h"

namespace hexad::simulation {

// The environment of a program that embeds the library, and has not called EnableAutomaticRestart.
class HostEnvironment final : public Environment {
 public:
  explicit HostEnvironment(Environment& target) : target_(target) {}

  [[nodiscard]] bool IsAutomaticRestartEnabled() const override { return false; }

  const Clock& GetClock() override { return target_.GetClock(); }
  Network& GetNetwork() override { return target_.GetNetwork(); }
  Disk& GetDisk() override { return target_.GetDisk(); }
  BootMemory& GetBootMemory() override { return target_.GetBootMemory(); }
  MetricRegistry& GetMetrics() override { return target_.GetMetrics(); }
  EventLoop& CreateEventLoop(std::string_view name) override { return target_.CreateEventLoop(name); }
  uint64_t DrawRandom() override { return target_.DrawRandom(); }
  [[nodiscard]] bool CanSpin() const override { return target_.CanSpin(); }
  void ExitProcess(std::string_view reason) override { target_.ExitProcess(reason); }
  void StopProcess(std::string_view reason) override { target_.StopProcess(reason); }
  void RestartProcess(std::string_view reason) override { target_.RestartProcess(reason); }

 private:
  Environment& target_;
};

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
      HostEnvironment host_environment(environment);
      const auto volume = volume::CreateClusterVolume(may_restart_ ? environment : host_environment, store, options_);
      volume_ = volume.get();
      volume->Start(*this);
      SleepForever();
    });
  }

  Machine& GetMachine() { return machine_; }
  volume::VolumeOptions& GetOptions() { return options_; }
  // Call before the calling fiber suspends.
  void ForbidRestart() { may_restart_ = false; }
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
  bool may_restart_ = true;
  bool is_attached_ = false;
  bool is_promoted_ = false;
  size_t gap_count_ = 0;
  size_t record_count_ = 0;
  std::function<void()> promotion_hook_;
};

}  // namespace hexad::simulation
