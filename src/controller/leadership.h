#pragma once

#include <string>

#include "controller/cluster_state.h"
#include "controller/controller_options.h"
#include "metadata/cluster_store.h"
#include "metadata/volume_reader.h"
#include "runtime/environment.h"

namespace hexad::controller {

// Keeps ClusterState in step with etcd, and decides whether this controller is the one that updates it. Timing only
// avoids contention; safety comes from the comparison in every ControllerUpdate. It belongs to the
// controller's loop, and is for one fiber at a time.
class Leadership {
 public:
  Leadership(Environment& environment, metadata::ClusterStore& store, ClusterState& state,
             const ControllerOptions& options)
      : environment_(environment), store_(store), reader_(store), state_(state), options_(options) {}

  // Reads etcd into the state. Suspends.
  absl::Status ReadState();
  // True if this controller is active or may try to take over, and sees enough sites to be of use.
  [[nodiscard]] bool MayUpdate() const;
  // Fills in the controller's fields of `update`, and applies it to etcd and to the state. Suspends. Success makes
  // this controller active. After a failure it is not, and ReadState must succeed before the next update.
  absl::Status CommitUpdate(metadata::ControllerUpdate update);

  [[nodiscard]] bool IsActive() const { return is_active_; }
  [[nodiscard]] TimePoint GetLastCommitTime() const { return last_commit_time_; }
  [[nodiscard]] const std::string& GetActiveName() const { return view_.controller.name(); }
  // The result of the last ReadState that has returned, and when that one began.
  [[nodiscard]] const absl::Status& GetReadStatus() const { return read_status_; }
  [[nodiscard]] TimePoint GetReadStartTime() const { return read_start_time_; }

 private:
  absl::Status ReadRecords();
  [[nodiscard]] bool SeesMajorityOfSites() const;
  // Recomputes `reachability_`, at most once in `node_poll_period`.
  void RefreshReachability();
  // Compares `reachability_` with that in `view_`. True once it has been better for long enough to take over.
  bool CheckPreemption();

  Environment& environment_;
  metadata::ClusterStore& store_;
  metadata::VolumeReader reader_;
  ClusterState& state_;
  const ControllerOptions& options_;

  metadata::ControllerView view_;
  TimePoint view_unchanged_since_;
  pb::ControllerRecord::Reachability reachability_;
  TimePoint next_reachability_time_ = TimePoint::min();
  // Since when every read has shown an active controller that reaches less than this one.
  TimePoint better_reachability_since_ = kNoDeadline;
  // The state includes every update up to the one in `view_`, whose author is this controller, has stopped renewing or
  // reaches less.
  bool may_update_ = false;
  bool is_active_ = false;
  // An update whose reply was lost may have made this the active controller.
  bool has_unreported_takeover_ = false;
  // Names the current run of consecutive updates (metadata/history.h).
  uint64_t term_id_ = 0;
  // When the last update began. A pause may have delayed its reply.
  TimePoint update_start_time_;
  TimePoint last_commit_time_;
  TimePoint read_start_time_ = TimePoint::min();
  absl::Status read_status_ = absl::UnavailableError("etcd has not been read yet");
};

}  // namespace hexad::controller
