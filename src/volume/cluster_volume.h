#pragma once

#include <functional>
#include <memory>
#include <string>

#include "metadata/cluster_store.h"
#include "protocol/server.pb.h"
#include "rpc/rpc_server.h"
#include "runtime/environment.h"
#include "volume/volume.h"
#include "volume/volume_options.h"

namespace hexad::volume {

// What a server knows of its own position in the cluster.
struct ServerView {
  std::string name;
  std::string site;
  // That of the durable LSN.
  Epoch epoch = 0;
  // A replica that is receiving a writer's redo.
  bool is_attached = false;
  // As etcd last showed it, or empty.
  std::string writer_address;
};
using ServerViewSource = std::function<ServerView()>;

// Serves further requests on the volume's peer address. It is called on the loop that serves peers.
class PeerService {
 public:
  virtual ~PeerService() = default;
  // Called once.
  virtual void AddHandlers(RpcServer& server, ServerViewSource get_view) = 0;
  virtual void FillStatus(pb::ServerStatus& status) const = 0;
  // Called on another loop, before this writer refuses writes for a switchover. Its deposition follows. Must not
  // suspend.
  virtual void HandleSwitchover() {}
};

// Returns the volume of the cluster that `store` describes. It must live until the process ends. Once started, it
// listens on `options.peer_address` (protocol/server.proto), and runs elections, recovery and failover by itself.
// It ends the process if the volume belongs to another engine than `options.engine_name`, or if it cannot listen.
// If `options` are invalid, Start only logs the cause, and the other calls return it as InvalidArgument.
std::unique_ptr<Volume> CreateClusterVolume(Environment& environment, metadata::ClusterStore& store,
                                            const VolumeOptions& options, PeerService* peer_service = nullptr);

}  // namespace hexad::volume
