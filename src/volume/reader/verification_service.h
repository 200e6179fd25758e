#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>

#include "protocol/server.pb.h"
#include "volume/volume.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// Serves pb::VerifyRequest on the writer: compares the copies, and then has the engine check its structures. Its
// methods are thread-safe, and its state belongs to `loop`. See journal/decisions/verification_under_load.md.
class VerificationService {
 public:
  VerificationService(VolumeState& state, VolumeListener& listener, EventLoop& loop)
      : state_(state), listener_(listener), loop_(loop) {}

  // A run without an id ends once `is_disconnected` is set. Suspends.
  absl::Status HandleRequest(const pb::VerifyRequest& request, pb::VerifyReply& reply,
                             const std::atomic<bool>& is_disconnected);
  // Of the running comparisons, or Lsn::GetMax().
  [[nodiscard]] Lsn GetOldestSnapshot() const { return oldest_snapshot_; }

 private:
  class Run;

  absl::Status PollRun(const pb::VerifyRequest& request, pb::VerifyReply& reply);
  absl::Status ExecuteRun(Run& run);
  absl::Status CompareRemainingCopies(Run& run);

  VolumeState& state_;
  VolumeListener& listener_;
  EventLoop& loop_;
  // By id, until a request has received the result.
  std::map<uint64_t, std::shared_ptr<Run>> runs_;
  std::multiset<Lsn> held_snapshots_;
  std::atomic<Lsn> oldest_snapshot_ = Lsn::GetMax();
};

}  // namespace hexad::volume
