#include "simulation/cluster/configuration.h"

#include "simulation/small_storage_options.h"

namespace hexad::simulation {
namespace {

constexpr size_t kKiB = 1024;

controller::ControllerOptions CreateSmallControllerOptions() {
  controller::ControllerOptions options;
  options.pages_per_segment = 256;
  options.initial_segment_count = 2;
  options.creation_timeout = 2s;
  options.renewal_period = 200ms;
  options.takeover_timeout = 600ms;
  options.etcd_timeout = 500ms;
  options.wal_position_period = 400ms;
  options.node_poll_period = 200ms;
  options.node_timeout = 500ms;
  options.writer_refresh_timeout = 50ms;
  options.planning_period = 100ms;
  options.repair.max_catch_up_lag = 700ms;
  options.repair.joint_timeout = 5s;
  options.repair.replacement_delay = 1s;
  options.repair.stall_timeout = 2s;
  options.repair.outage_stall_timeout = 1s;
  options.repair.site_outage_delay = 500ms;
  options.repair.site_return_delay = 500ms;
  options.repair.rebalance_delay = 1s;
  return options;
}

volume::VolumeOptions CreateSmallVolumeOptions() {
  volume::VolumeOptions options;
  options.lease_renewal_period = 100ms;
  options.lease_duration = 400ms;
  options.lease_wait = 500ms;
  options.writer_timeout = 400ms;
  options.silence_timeout = 500ms;
  options.extended_silence_timeout = 2s;
  options.max_snapshot_age = 2s;
  options.replica_grace_period = 500ms;
  options.silent_replica_timeout = 1s;
  options.max_undurable_bytes = 256 * kKiB;
  options.max_queue_bytes = 64 * kKiB;
  options.replica_backlog_bytes = 128 * kKiB;
  options.max_batch_bytes = 16 * kKiB;
  options.max_undistributed_bytes = 2048 * kKiB;
  options.max_undistributed_age = 1500ms;
  options.spare_duration = 1s;
  return options;
}

engine::EngineOptions CreateSmallEngineOptions() {
  engine::EngineOptions options;
  options.cache_bytes = 1024 * kKiB;
  options.page_read_timeout = 2s;
  options.commit_timeout = 2s;
  options.extent_page_count = 4;
  options.bulk_batch_bytes = 256;
  options.read_ahead_page_count = 4;
  return options;
}

void DrawSimulatorOptions(Random& random, SimulatorOptions& options) {
  const auto draw_spikes = [&](LatencyModel& model, double probability) {
    model.spike_probability = random.DrawChoice({0.0, probability / 10, probability});
    model.max_spike = random.DrawChoice<Duration>({2ms, 20ms, 100ms});
  };
  draw_spikes(options.machine.scheduling_delay, 0.002);
  draw_spikes(options.machine.disk.access_latency, 0.02);
  draw_spikes(options.machine.disk.sync_latency, 0.05);
  draw_spikes(options.network.intra_site_latency, 0.02);
  draw_spikes(options.network.inter_site_latency, 0.02);
  draw_spikes(options.key_value_store.latency, 0.02);
  options.machine.scheduling_delay.max = random.DrawChoice<Duration>({2us, 50us});
  options.machine.disk.sync_latency.max = random.DrawChoice<Duration>({200us, 1ms, 5ms});
  options.network.inter_site_latency.max = random.DrawChoice<Duration>({300us, 2ms});
  options.network.socket_buffer_bytes = random.DrawChoice({4 * kKiB, 32 * kKiB, 256 * kKiB});
  options.network.user_timeout = random.DrawChoice<Duration>({2s, 5s});
}

void DrawStorageOptions(Random& random, storage::StorageOptions& options) {
  options.redo_memory_bytes = random.DrawChoice({16 * kKiB, 64 * kKiB, 1024 * kKiB});
  options.max_redo_age = random.DrawChoice<Duration>({200ms, 2s, 60s});
  options.retained_wal_bytes = random.DrawChoice({0 * kKiB, 128 * kKiB, 4096 * kKiB});
  options.max_fetch_chunk_count = random.DrawChoice({2, 32});
  options.transfer_page_count = random.DrawChoice({2, 8});
  options.min_page_offer_bytes = random.DrawChoice({16 * kKiB, 256 * kKiB, 8192 * kKiB});
  options.comparison_timeout = 300ms;
  options.fetch_timeout = 1s;
  options.metadata_timeout = 500ms;
}

void DrawDeltaOptions(Random& random, storage::StorageOptions& options) {
  options.max_delta_file_count = random.DrawChoice({4, 64, 1024});
  options.max_delta_bytes = random.DrawChoice({2 * kKiB, 16 * kKiB});
  options.max_write_amplification = random.DrawChoice({0, 0, 16});
  options.min_deferred_page_count = 0;
  options.materializes_when_idle = random.DrawBoolean(0.3);
  options.delta_load_timeout = random.DrawChoice<Duration>({0ms, 1s});
  options.max_redo_age = std::min(options.max_redo_age, random.DrawChoice<Duration>({100ms, 500ms}));
  options.redo_memory_bytes *= random.DrawChoice({1, 16});
}

void DrawWorkloadOptions(Random& random, WorkloadOptions& options) {
  options.group_count = random.DrawInteger(2, 12);
  options.rows_per_group = random.DrawChoice({2, 8, 24});
  options.key_padding_bytes = random.DrawChoice({0, 100, 1000});
  options.max_value_bytes = random.DrawChoice({20, 400, 1500});
  options.max_large_value_bytes = random.DrawChoice({100, 3000, 20'000});
  options.erase_probability = random.DrawChoice({0.2, 0.7});
  options.clients_per_server = random.DrawInteger(2, 5);
  options.loops_per_server = random.DrawInteger(1, 3);
  // A few seeds are busy enough to keep materialization, cleaning and transfers running through the faults.
  options.max_think_time = random.DrawBoolean(0.08) ? 15ms : random.DrawChoice<Duration>({150ms, 300ms, 600ms});
  options.commit_timeout = random.DrawChoice<Duration>({300ms, 10s, 10s});
}

// Most accesses become cell reads, of several times the cache's size in data.
void EnableCellReads(ClusterConfiguration& configuration) {
  configuration.engine.cache_bytes = 400 * kKiB;
  configuration.storage.max_redo_age = 50ms;
  configuration.read_delay_probability = 0.05;
  WorkloadOptions& workload = configuration.workload;
  workload.uses_point_access = true;
  workload.group_count = 32;
  workload.rows_per_group = 48;
  workload.key_padding_bytes = std::min<size_t>(workload.key_padding_bytes, 100);
  workload.max_value_bytes = 600;
  workload.max_large_value_bytes = 4500;
  workload.may_scratch_tree_exceed_page_limit = false;
  workload.clients_per_server = 6;
  workload.max_think_time = 80ms;
}

}  // namespace

ClusterConfiguration CreateSmallConfiguration() {
  ClusterConfiguration configuration{.storage = storage::CreateSmallStorageOptions(),
                                     .controller = CreateSmallControllerOptions(),
                                     .volume = CreateSmallVolumeOptions(),
                                     .engine = CreateSmallEngineOptions()};
  configuration.simulator.network.max_retransmission_delay = 50ms;
  configuration.simulator.key_value_store.max_late_delay = 1s;
  return configuration;
}

ClusterConfiguration DrawConfiguration(Random& random) {
  ClusterConfiguration configuration = CreateSmallConfiguration();
  const int64_t max_node_count = random.DrawChoice({2, 3, 3, 4, 5});
  for (size_t& node_count : configuration.node_counts) {
    node_count = random.DrawInteger(std::max<int64_t>(2, max_node_count - 1), max_node_count);
  }
  configuration.server_count = random.DrawChoice({2, 2, 3, 4});
  DrawSimulatorOptions(random, configuration.simulator);
  DrawStorageOptions(random, configuration.storage);
  DrawWorkloadOptions(random, configuration.workload);

  controller::ControllerOptions& controller = configuration.controller;
  controller.pages_per_segment = random.DrawChoice({64, 256});
  controller.initial_segment_count = random.DrawInteger(1, 4);
  controller.max_batch_size = random.DrawChoice({1, 256});
  controller.repair.replacement_delay = random.DrawChoice<Duration>({100ms, 1s});
  controller.repair.extra_voters_per_site = random.DrawChoice({0, 1, 2, 2});
  controller.repair.extra_voters_are_log_only = random.DrawBoolean(0.8);

  volume::VolumeOptions& volume = configuration.volume;
  volume.network_thread_count = random.DrawInteger(1, 3);
  volume.max_snapshot_age = random.DrawChoice<Duration>({200ms, 2s});
  volume.max_undurable_bytes = random.DrawChoice({8 * kKiB, 256 * kKiB});
  volume.max_queue_bytes = random.DrawChoice({2 * kKiB, 64 * kKiB});
  volume.replica_backlog_bytes = random.DrawChoice({4 * kKiB, 128 * kKiB});
  volume.max_batch_bytes = random.DrawChoice({kKiB / 2, 16 * kKiB});

  configuration.engine.cache_bytes = random.DrawChoice({400 * kKiB, 1024 * kKiB, 4096 * kKiB});
  // This cache permits 34 pages, and the engine counts the unchanged parents of changed leaves too. A commit of 24 rows
  // with 1,000-byte keys and the transaction's other rows can exceed that.
  configuration.workload.may_scratch_tree_exceed_page_limit = configuration.engine.cache_bytes == 400 * kKiB &&
                                                              configuration.workload.rows_per_group == 24 &&
                                                              configuration.workload.key_padding_bytes == 1000;
  configuration.engine.extent_page_count = random.DrawChoice({1, 4});

  volume.min_relayed_node_count = random.DrawChoice({0, 100});
  volume.relay_groups_per_site = random.DrawInteger(1, 2);
  volume.max_cut_count = random.DrawChoice({2, 1024});
  configuration.has_shadow_log = true;
  if (random.DrawBoolean(0.2)) EnableCellReads(configuration);
  configuration.log_nodes_per_site = random.DrawChoice({0, 0, 0, 3, 3, 4});
  volume.mark_interval = random.DrawChoice<Duration>({2ms, 50ms, 50ms, 200ms});
  // Derived, so that each seed keeps its other draws.
  if (volume.relay_groups_per_site == 1) volume.data_frame_spacing = 15ms;
  if (volume.min_relayed_node_count == 0 && volume.max_cut_count == 2) volume.min_paced_request_count = 1;
  volume.max_undistributed_bytes = random.DrawChoice({32 * kKiB, 2048 * kKiB});
  if (random.DrawBoolean()) DrawDeltaOptions(random, configuration.storage);
  volume.uses_distributors = random.DrawBoolean(0.8);
  volume.max_distribution_lag = random.DrawChoice<Duration>({5ms, 200ms, 200ms});
  volume.min_forwarded_log_rate = random.DrawChoice({size_t{0}, size_t{0}, 16 * kKiB, volume.min_forwarded_log_rate});
  return configuration;
}

}  // namespace hexad::simulation
