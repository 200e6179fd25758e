// Keeps the cuts and the commit LSN known when etcd is down or lost (docs/protocol.md#witnesses).
#pragma once

#include <deque>

#include "metadata/rebuild.pb.h"
#include "rpc/rpc_client.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// What this server knows.
pb::WitnessRecord CreateWitnessRecord(const VolumeState& state);

// If `volume_epoch` has voided this server's commit LSN without consent, sends both to the controllers, which report
// the loss. It then suspends, for at most `silence_timeout`.
void SendLostCommitLsn(const VolumeState& state, const pb::VolumeEpoch& volume_epoch);

// A term's requests to the witnesses. It belongs to the control loop, and lives until the process ends.
class Witnesses {
 public:
  struct CommitReport {
    // The highest that a witness knows in the last opened epoch.
    Lsn commit_lsn;
    // A majority of the controllers have answered, or the options name none.
    bool has_controller_majority = false;
  };

  Witnesses(VolumeState& state, uint64_t volume_id);

  // Asks the controllers and the other servers. Suspends, at most until `deadline`.
  CommitReport FetchCommitLsn(const pb::VolumeEpoch& volume_epoch, TimePoint deadline);
  // After OK, a rebuild of etcd finds the last cut of `volume_epoch`, which must have been published. Suspends.
  absl::Status SaveCut(const pb::VolumeEpoch& volume_epoch);
  // Sends the commit LSN to each controller that lacks it and has no pending request. Only after SaveCut.
  void StartSavingCommitLsn();

 private:
  struct Controller {
    Controller(Network& network, const VolumeOptions::Controller& endpoint)
        : site(endpoint.site), client(network, *EventLoop::GetCurrent(), endpoint.address) {}

    const std::string site;
    RpcClient client;
    Lsn saved_lsn;
    bool is_saving = false;
  };

  VolumeState& state_;
  // Its record is the last that was sent.
  pb::WitnessRequest save_request_;
  std::deque<Controller> controllers_;
  std::deque<RpcClient> server_clients_;
};

}  // namespace hexad::volume
