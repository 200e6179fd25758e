// Scenarios whose servers use the volume directly, and can hold a snapshot.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "simulation/cluster/page_engine.h"
#include "simulation/cluster/scripted_scenario.h"

namespace hexad::simulation::snapshot_engine {

inline constexpr uint64_t kMiB = 1 << 20;
inline constexpr size_t kContentBytes = 8000;
inline constexpr PageId kMarkerPage{0, 1};

class SnapshotEngine : public PageEngine {
 public:
  using PageEngine::PageEngine;

  void HoldSnapshot() { snapshot_ = PageEngine::GetOldestSnapshot(); }
  void ReleaseSnapshot() { snapshot_.reset(); }
  Lsn GetOldestSnapshot() override { return snapshot_.value_or(PageEngine::GetOldestSnapshot()); }

  // `hook` runs at the end of each HandleRedo.
  void SetRedoHook(std::function<void()> hook) { redo_hook_ = std::move(hook); }
  void HandleRedo(std::span<const RedoRecord> records, Lsn position) override {
    PageEngine::HandleRedo(records, position);
    if (redo_hook_) redo_hook_();
  }

  absl::Status CommitMarker(char marker, Duration timeout = 10s) {
    RedoTransaction transaction;
    AddPage(kMarkerPage, std::string(1, marker), transaction);
    return Commit(transaction, timeout);
  }

  // Reads at the held snapshot, or else at the durable LSN.
  absl::StatusOr<char> ReadMarker() {
    const auto page = std::make_unique<Page>();
    absl::Status status;
    UseVolume([&](volume::Volume& volume) {
      status = volume.ReadPage(kMarkerPage, GetOldestSnapshot(), *page, GetTime() + 10s);
    });
    if (!status.ok()) return status;
    return page->payload[kSlotArrayOffset];
  }

  // Only OutOfRange, the error for a collected version, returns false without failing the test.
  bool IsSnapshotReadable(char expected_marker) {
    const absl::StatusOr<char> marker = ReadMarker();
    if (absl::IsOutOfRange(marker.status())) return false;
    EXPECT_EQ(marker, absl::StatusOr<char>(expected_marker));
    return true;
  }

 private:
  std::optional<Lsn> snapshot_;
  std::function<void()> redo_hook_;
};

// The first one starts as the writer.
using Engines = std::deque<SnapshotEngine>;

// One segment, and the default options of storage nodes and servers.
inline ClusterConfiguration CreateConfiguration() {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.server_count = 0;
  configuration.controller.initial_segment_count = 1;
  configuration.controller.pages_per_segment = 32'768;
  configuration.volume = {};
  configuration.storage = {};
  return configuration;
}

// Starts a server in each of `sites`, and returns the result of `check_requirement`.
inline bool RunWithEngines(uint64_t seed, const ClusterConfiguration& configuration,
                           std::initializer_list<const char*> sites,
                           const std::function<bool(Scenario&, Engines&)>& check_requirement) {
  Engines engines;
  Scenario scenario(seed, configuration);
  bool is_satisfied = false;
  scenario.GetSimulator().RunFiber([&](Environment&) {
    for (const char* site : sites) {
      const PageEngine& engine = engines.emplace_back(scenario, fmt::format("engine-{}", site), site);
      ASSERT_TRUE(WaitUntil([&] { return engine.IsPromoted() || engine.IsAttached(); }, 20s));
    }
    scenario.GetOperator().RequireRedundancy();
    is_satisfied = check_requirement(scenario, engines);
  });
  return is_satisfied;
}

// Fills the `page_count` pages after kMarkerPage with incompressible bytes.
inline RedoTransaction CreateTransaction(Scenario& scenario, PageIndex page_count) {
  RedoTransaction transaction;
  std::string contents(kContentBytes, '\0');
  for (PageIndex index = 1; index <= page_count; ++index) {
    for (char& byte : contents) byte = static_cast<char>(scenario.GetSimulator().GetRandom().DrawIndex(256));
    PageEngine::AddPage({0, kMarkerPage.index + index}, contents, transaction);
  }
  return transaction;
}

}  // namespace hexad::simulation::snapshot_engine
