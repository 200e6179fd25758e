#pragma once

#include <optional>
#include <string>

#include "metadata/rebuild.pb.h"
#include "rpc/rpc_server.h"
#include "runtime/synchronization.h"

namespace hexad::controller {

// Keeps, on the controller's disk, the cuts and the commit LSN that a writer could not store elsewhere
// (docs/protocol.md#witnesses). It needs no etcd. Used on the controller's loop only.
class WitnessService {
 public:
  WitnessService(Environment& environment, std::string name) : environment_(environment), name_(std::move(name)) {}

  void AddHandlers(RpcServer& server);
  // Reads the file. Suspends.
  void LoadRecord() { HandleRequest({}).IgnoreError(); }
  // Returns ClusterStatus.lost_commits, and logs it once. Never suspends.
  std::string ReportLostCommits(const pb::VolumeRecord& volume);

 private:
  // Returns the stored record, after saving that of `request`.
  absl::StatusOr<pb::WitnessRecord> HandleRequest(const pb::WitnessRequest& request);

  Environment& environment_;
  const std::string name_;
  FiberMutex mutex_;
  // Empty until the file has been read.
  std::optional<pb::WitnessRecord> record_;
  bool has_logged_loss_ = false;
};

}  // namespace hexad::controller
