#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/page.h"
#include "rpc/relay_format.h"
#include "runtime/clock.h"

namespace hexad::volume {

// The engine of `hexad server`, and that of any program which gives no name.
inline constexpr std::string_view kSqlEngineName = "hexad-sql";
inline constexpr std::string_view kDefaultEngineName = "unnamed";

struct VolumeOptions {
  // This server's name and site, and the address on which it serves replicas and status requests.
  std::string name;
  std::string site;
  std::string peer_address;
  // Where to bind, if not `peer_address`.
  std::string listen_address;
  // Exactly one server has this set: it becomes the first writer of a new volume, and goes first after a cold start.
  bool is_preferred_writer = false;
  // The cluster's controllers, and the `peer_address` of its servers, which are witnesses (docs/protocol.md#witnesses).
  struct Controller {
    std::string site;
    std::string address;
  };
  std::vector<Controller> controllers;
  std::vector<std::string> server_addresses;

  // The first writer records this in the volume, permanently. A server with another name exits before it claims the
  // volume or follows its writer.
  std::string engine_name{kDefaultEngineName};
  // Format version 1 recorded no name. Such a volume, unless it is empty or the SQL engine's, is open only to
  // kDefaultEngineName, and to an engine for which this returns true. It gets the first eight pages of segment 0.
  std::function<bool(std::span<const Page>)> recognize_unnamed_volume;

  // Threads that send redo, and threads that read pages. Storage nodes are divided among those of each kind.
  size_t network_thread_count = 2;
  size_t read_thread_count = 2;

  // The lease is a heartbeat, on which no read or commit relies. It is valid for `lease_duration` from the start of a
  // renewal. `lease_wait` is longer, and is the unit of the election's timeouts.
  Duration lease_renewal_period = 200ms;
  Duration lease_duration = 1500ms;
  Duration lease_wait = 2s;
  // A writer is replaced after this long without a heartbeat, or at once if its process has ended.
  Duration writer_timeout = 1500ms;
  // How often etcd is read for memberships, the lease and switchover requests.
  Duration metadata_poll_period = 100ms;

  // A recovery that finds more cuts in etcd keeps the newest half of this many, provided that every copy answers.
  size_t max_cut_count = 1024;

  // An idle stream carries a frame this often.
  Duration heartbeat_period = 200ms;
  // A node that leaves a frame unanswered for this long is unreachable (I12). The extended timeout applies to full
  // copies in a site where log-only copies can complete the quorum.
  Duration silence_timeout = 1500ms;
  Duration extended_silence_timeout = 30s;

  // With this many storage nodes or more, append streams go through one relay for each group of nodes. That adds a hop
  // within the site, and bounds the writer's message rate. See journal/decisions/append_relays.md.
  size_t min_relayed_node_count = 100;
  // The controller keeps a segment's copies in different groups only for the default.
  size_t relay_groups_per_site = kRelayGroupsPerSite;
  // With fewer read requests in flight, packets are no limit: a batch of reads leaves at once, and takes no relay.
  size_t min_paced_request_count = 8;

  // Hundreds of concurrent TLS handshakes would all exceed `silence_timeout`, and be repeated indefinitely.
  size_t max_connection_attempts_per_site = 32;
  // Every server keeps a connection to every node, so that recovery and page reads wait for no TLS handshake. It
  // refreshes them this often, which must be within RpcClient's idle timeout, one node in each interval.
  Duration connection_refresh_period = 60s;
  Duration connection_refresh_interval = 10ms;

  // Older snapshots no longer hold back collection, and fail if they need a collected page version.
  Duration max_snapshot_age = 1h;
  // A replica that is detached, or that followed the previous writer, holds back collection for this long.
  Duration replica_grace_period = 3s;
  // A silent replica's last report holds it back for this long, while every node has room for long snapshots.
  Duration silent_replica_timeout = 15s;

  // Writes wait while this much redo lacks a quorum.
  size_t max_undurable_bytes = size_t{64} << 20;
  // A node whose queue is longer skips the durable chunks, and fetches them from its peers.
  size_t max_queue_bytes = size_t{16} << 20;
  // Durable redo kept for replicas. One that falls further behind reattaches with an empty cache.
  size_t replica_backlog_bytes = size_t{64} << 20;
  // Replicas pass the redo on to each other, so the writer sends it to only one.
  bool forwards_redo = true;
  // A replica that keeps waiting for redo which has been durable for this long gets another source. That takes two to
  // five times as long, which `replica_backlog_bytes` must cover.
  Duration max_forwarding_lag = 80ms;
  // A batch is sealed at this size. At most half of kMaxChunkRecordBytes.
  size_t max_batch_bytes = size_t{512} << 10;
  // While batches are in flight, the next one waits for this fraction of the commit latency, up to a limit. With
  // three in flight, the limit is at least a third of a lasting latency.
  int batches_per_round_trip = 2;
  Duration max_batch_interval = 2ms;
  // A batch that took N messages also delays the next by N times this, which caps the message rate of a large cluster.
  Duration message_interval = 8us;
  // After a batch of this many messages or more, the next instead waits for half the commit latency, up to N times
  // `max_message_interval`. A network that cannot carry the message rate then gets larger messages, and no queue.
  size_t min_wide_message_count = 24;
  Duration max_message_interval = 200us;

  // The options below apply only with the log segment. The data segments get its records this often.
  Duration mark_interval = 50ms;
  // A data node gets one frame in this times the number of nodes, and at least one in `heartbeat_period`.
  Duration data_frame_spacing = 300us;
  // `max_undurable_bytes` then counts the redo that is not on two copies. Writes also wait while this much redo lacks a
  // quorum of its data segment, or any has lacked one for this long.
  size_t max_undistributed_bytes = size_t{1} << 30;
  Duration max_undistributed_age = 30s;
  // A site's third voter gets the log once no pending batch has completed for `spare_delay` while one of the other two
  // lags by as much, and until `spare_duration` after that one has caught up.
  Duration spare_delay = 20ms;
  Duration spare_duration = 1s;
  // Log nodes send the data nodes their chunks, which halves what the writer sends. It takes over for a node that lacks
  // them for `max_distribution_lag`. See journal/decisions/log_distribution.md.
  bool uses_distributors = true;
  Duration max_distribution_lag = 200ms;
  // With distributors and from this many bytes of log a second, the writer sends the log to one log node in each site,
  // which forwards it. That halves the bytes again, and adds a hop. See journal/decisions/log_forwarding.md.
  size_t min_forwarded_log_rate = size_t{8} << 20;
};

}  // namespace hexad::volume
