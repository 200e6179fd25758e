#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "metadata/records.pb.h"
#include "runtime/clock.h"

namespace hexad::controller {

struct ServerEndpoint {
  std::string name;
  std::string site;
  // The peer address, which serves ServerStatusRequest.
  std::string address;
};

// When copies are replaced, added and moved. See journal/decisions/membership_and_repair.md.
struct RepairOptions {
  // A segment with five live full copies waits this long for the sixth to return. One with fewer does not wait,
  // unless it has four and further nodes keep failing in the site of the other two.
  Duration replacement_delay = 10s;
  // Replaces `replacement_delay` for a silent node, which is usually stalled rather than dead. It also applies while
  // a site is down, if extra voters complete the write quorum.
  Duration stall_timeout = 30s;
  // With the log segment, replaces `stall_timeout` for a segment that has no copy to spare. Added to `node_timeout` and
  // `node_poll_period`, it must stay below the 30 s by which VDL may lag.
  Duration outage_stall_timeout = 12s;

  // Once a site has been down for `site_outage_delay`, each segment gets this many more voters in each other site, so
  // that one stalled node does not block every commit. 0 disables them. A volume with the log segment gets none that
  // are log-only.
  uint32_t extra_voters_per_site = 2;
  // False makes them full copies, which also survive further disk losses, but take minutes to hours to build and
  // double the space used in the surviving sites. Only for small volumes; see
  // journal/decisions/membership_and_repair.md.
  bool extra_voters_are_log_only = true;
  Duration site_outage_delay = 5s;
  // The extra voters stay until every site has been up for this long, and the segment's copies have caught up.
  Duration site_return_delay = 10s;
  // Extra voters join or leave in at most this many segments at a time. Repairs are not limited, and go first.
  size_t max_extra_voter_change_count = 1024;

  // A copy has caught up if it is at most this far behind. Must be well above `node_poll_period`.
  Duration max_catch_up_lag = 2s;
  // A joint membership that has not finished after this long is reverted, so that another change can be planned.
  Duration joint_timeout = 30s;

  // A node receives at most this many copies at once for drains and rebalancing. Repairs are not limited.
  uint32_t max_moves_per_node = 2;
  // Copies move while two nodes of a site differ by more than this share of the site's mean load.
  double rebalance_tolerance = 0.1;
  // A node takes part in rebalancing once it has been up for this long.
  Duration rebalance_delay = 10s;
  // A node with less than this share of its disk available receives a full copy only if no other node can.
  double min_available_share = 0.05;
};

// A volume that is restored from a backup. Others fill its copies (backup/restore/restore_coordinator.h).
struct RestoredVolume {
  // Without its id. Its only cut is the LSN that the copies must reach.
  pb::VolumeRecord record;
  std::vector<pb::User> users;
};

struct ControllerOptions {
  std::string name;
  std::string site;
  // Serves the requests of controller.proto, over mutual TLS.
  std::string address;

  // Serves the status page. Empty: no page.
  std::string http_address;
  // Unless `http_address` is a loopback address, the page uses HTTPS and requires this password, with any user name.
  std::string http_password;

  // The volume is created once all of these have registered or, after `creation_timeout`, two nodes in each of three
  // sites. Nodes that are not listed may register and are used like the others.
  std::vector<std::string> storage_nodes;
  std::vector<ServerEndpoint> servers;

  // These two apply only when the volume is created. The initial segment count is also the volume's stripe width.
  uint32_t pages_per_segment = 1'310'720;  // 10 GiB
  uint32_t initial_segment_count = 16;
  // If set, the volume is created only once the initial segments have been filled.
  std::optional<RestoredVolume> restored_volume;
  // Counted from the arrival of the latest node.
  Duration creation_timeout = 30s;
  // Lease.requested_segment_count is honoured up to this.
  uint32_t max_segment_count = 65'536;

  // The active controller rewrites its key, with the nodes' WAL positions, this often.
  Duration renewal_period = 500ms;
  // A standby takes over after it has seen that key unchanged for this long.
  Duration takeover_timeout = 2s;
  Duration etcd_poll_period = 100ms;
  Duration etcd_timeout = 3s;
  Duration wal_position_period = 1s;
  // Memberships per etcd transaction.
  size_t max_batch_size = 256;

  Duration node_poll_period = 500ms;
  // For a node that a membership change is waiting for. The period grows with the wait, up to `node_poll_period`.
  Duration fast_poll_period = 10ms;
  // A node that does not reply within this time is silent. One that refuses connections is down at once.
  Duration node_timeout = 2s;
  Duration server_poll_period = 1s;
  // How long nodes are left to a membership's previous epoch while the writer reads the new one.
  Duration writer_refresh_timeout = 1s;
  // Changes in progress advance on events. Everything else is planned this often.
  Duration planning_period = 250ms;
  // Samples of throughput and latency that the status page shows, one per `server_poll_period`.
  size_t history_length = 600;

  RepairOptions repair;
};

}  // namespace hexad::controller
