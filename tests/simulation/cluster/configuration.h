#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>

#include "controller/controller_options.h"
#include "engine/engine.h"
#include "metadata/cluster_store.h"
#include "simulation/simulator.h"
#include "storage/storage_node.h"
#include "volume/volume_options.h"

namespace hexad::simulation {

inline constexpr size_t kSiteCount = 3;

struct WorkloadOptions {
  size_t group_count = 6;
  size_t rows_per_group = 16;
  // Long keys make deep trees from few rows.
  size_t key_padding_bytes = 100;
  size_t max_value_bytes = 400;
  // Of one value in 16.
  size_t max_large_value_bytes = 10'000;
  // Of a row that is present. Erasures make nodes merge.
  double erase_probability = 0.2;
  // That a transaction also replaces the scratch tree.
  double scratch_tree_probability = 0.02;
  // Whether a transaction that replaces the scratch tree may need more pages than the cache permits (54000).
  bool may_scratch_tree_exceed_page_limit = false;
  // Makes cell reads common. A group starts with all its rows, and most transactions access single keys.
  bool uses_point_access = false;
  size_t clients_per_server = 4;
  size_t loops_per_server = 2;
  // The pause between a client's transactions is up to this, except during a burst.
  Duration max_think_time = 100ms;
  Duration statement_timeout = 1s;
  Duration commit_timeout = 10s;
};

// Names, sites and addresses in the options are filled in by SimulatedCluster.
struct ClusterConfiguration {
  std::array<size_t, kSiteCount> node_counts{2, 2, 2};
  // Besides those.
  size_t log_nodes_per_site = 0;
  size_t server_count = 2;
  SimulatorOptions simulator;
  storage::StorageOptions storage;
  controller::ControllerOptions controller;
  volume::VolumeOptions volume;
  engine::EngineOptions engine;
  WorkloadOptions workload;
  // If set, each server process runs this in place of an engine with the workload.
  std::function<engine::Engine&(Environment&, metadata::ClusterStore&, const volume::VolumeOptions&)> start_server;
  // If set, each process of that kind calls these once: a node before its start, and a controller after it.
  std::function<void(Environment&, storage::StorageNode&)> extend_node;
  std::function<void(Environment&, metadata::ClusterStore&, const controller::ControllerOptions&)> extend_controller;
  // Compares frames and batched reads with a copy of the whole log, whose memory grows with every commit.
  bool has_shadow_log = false;
  // That an engine's read is delayed, and again that its reply is. Needs `has_shadow_log`.
  double read_delay_probability = 0;
};

// Small sizes, and timeouts of about a quarter of the defaults, so that a few virtual seconds cover many failovers
// and repairs.
ClusterConfiguration CreateSmallConfiguration();

// A random variation of the small configuration.
ClusterConfiguration DrawConfiguration(Random& random);

}  // namespace hexad::simulation
