#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "protocol/cluster.pb.h"
#include "rpc/rpc_server.h"
#include "volume/replica/redo_backlog.h"

namespace hexad::volume {

// What the requests of log_service.proto use of a server. Each is called on the loop that serves peers.
struct LogServiceHost {
  std::function<bool()> is_attached_replica;
  std::function<bool()> is_writer;
  // Called only on the writer.
  std::function<void()> append_empty_commit;
  std::function<Lsn()> get_durable_lsn;
  // A durable LSN, and for each segment an SCL with which a copy has every record up to it.
  std::function<std::pair<Lsn, std::vector<Lsn>>()> get_segment_lsns;
  // As this server last read it from etcd.
  std::function<pb::VolumeEpoch()> get_volume_epoch;
};

// Serves log_service.proto. `backlog` lives as long as `server`.
void AddLogServiceHandlers(RpcServer& server, RedoBacklog& backlog, const LogServiceHost& host);

}  // namespace hexad::volume
