#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "storage/copy/copy_store.h"
#include "storage/copy/log_trimmer.h"
#include "storage/pages/materializer.h"
#include "storage/repair/catch_up_throttle.h"
#include "storage/repair/connection_pacer.h"
#include "storage/repair/delta_transfer.h"
#include "storage/repair/page_transfer.h"
#include "storage/repair/peer_directory.h"

namespace hexad::storage {

// Synchronizes copies with their peers: fills holes and missing tails, completes learners, brings unverified copies
// to their targets (I6), and advances the base of log-only copies. It belongs to the main loop.
//
// A copy that needs any of this runs rounds in a fiber of its own. A round compares it with its peers until it has
// found a source, and pulls what it lacks. Nothing is ever pushed. Otherwise, the node makes at most one request in
// each gossip period, and in few of them while a controller tells it which copies lag.
//
// Log-only copies ask their peers only if no controller supplies their bases. In a site outage each node gets dozens at
// once, and the handshakes with all their peers would stop commits. See journal/decisions/storms.md.
class Gossip {
 public:
  Gossip(CopyStore& store, const StorageOptions& options, PeerDirectory& peers, PageTransfer& transfer,
         DeltaWriter& delta_writer, const Materializer& materializer, EventLoop& background_loop);

  void Start();
  // Starts a round now, or after the one that is running. Does not suspend.
  void RequestRound(const CopyPointer& copy) { StartRounds(copy, Lsn::GetMax()); }
  // The same, if the copy's chain ends below `required_lsn`. That round may need only one peer.
  void RequestRecords(const CopyPointer& copy, Lsn required_lsn);
  // Starts rounds for the copies that have a hole, are filling or are below their target. Does not suspend.
  void RepairIncompleteCopies();
  // Starts the rounds that `request` asks for, and adopts its bases. Does not suspend.
  void HandleStatusRequest(const pb::NodeStatusRequest& request);
  // Returns to one comparison in each period. Call when the node may have missed chunks.
  void ResetIdleTime() { idle_period_count_ = 0; }

  [[nodiscard]] uint64_t GetFetchedBytes() const { return fetched_bytes_ + delta_transfer_.GetFetchedBytes(); }

 private:
  void CompareWithNextPeer();
  void TrimLogOnlyCopies();
  // True if the copy leaves it to the controller's bases to bring it forward.
  [[nodiscard]] bool AwaitsController(const SegmentCopy& copy) const;
  void StartRounds(const CopyPointer& copy, Lsn required_lsn);
  void RunRounds(SegmentCopy& copy);
  // Returns true if the copy has reached every peer that answered.
  bool RunRound(SegmentCopy& copy);
  // The usable copies of those `members` that answer, fastest first.
  std::vector<PeerCopy> CompareWithPeers(const SegmentCopy& copy, const QuorumRule& rule, MemberSet members);
  // May first wait for other connection attempts to `site`, and returns Cancelled if `is_needed` is false by then.
  absl::StatusOr<pb::CompareCopiesReply> CompareWithPeer(Peer& peer, const std::string& site,
                                                         const pb::CompareCopiesRequest& request,
                                                         const bool& is_needed);
  // `rule` is that of `membership_epoch`.
  void AdvanceLogOnlyBase(SegmentCopy& copy, const QuorumRule& rule, uint32_t membership_epoch,
                          std::span<const PeerCopy> peers);
  void AdoptLogOnlyBase(const CopyPointer& copy, ChainPoint base);
  // Suspends if `base` is beyond the chain. Does nothing while another call is suspended.
  void RaiseLogOnlyBase(SegmentCopy& copy, ChainPoint base);
  // Extends the chain from the peers' logs and, where those start too late or the copy is new, from their deltas or
  // pages. Returns `peers`, without those from which a fetch has timed out.
  std::vector<PeerCopy> CatchUp(SegmentCopy& copy, const QuorumRule& rule, std::span<const PeerCopy> peers);
  // Fails if a request to `source` does.
  absl::Status FetchChunks(SegmentCopy& copy, const PeerCopy& source);

  CopyStore& store_;
  const StorageOptions& options_;
  PeerDirectory& peers_;
  PageTransfer& transfer_;
  const Materializer& materializer_;
  // Separate from that of pages, so that a short hole does not wait behind a transfer.
  CatchUpThrottle throttle_;
  DeltaTransfer delta_transfer_;
  LogTrimmer log_trimmer_{store_};
  std::map<std::string, Semaphore> connection_attempts_by_site_;
  ConnectionPacer connection_pacer_{store_.GetEnvironment()};
  size_t idle_period_count_ = 0;
  // Of the last request with NodeStatusRequest.has_all_catch_up_targets.
  TimePoint target_list_time_ = TimePoint::min();
  uint64_t fetched_bytes_ = 0;
};

}  // namespace hexad::storage
