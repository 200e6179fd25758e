#pragma once

#include <string_view>

#include "storage/copy/copy_store.h"
#include "storage/copy/membership_follower.h"
#include "storage/pages/materializer.h"
#include "storage/repair/gossip.h"

namespace hexad::storage {

// Logs the chunks that arrive on one stream, from the writer or from a log node. It belongs to the main loop.
class ChunkIngester {
 public:
  ChunkIngester(CopyStore& store, const Materializer& materializer, Gossip& gossip, MembershipFollower& memberships)
      : store_(store), materializer_(materializer), gossip_(gossip), memberships_(memberships) {}

  // Call before each frame. Suspends for a limited time while the node is overloaded.
  void WaitForOverloadToEnd();
  // Discards the chunks if the node is overloaded or has no disk space. The caller has checked the epoch (I8). Does
  // not suspend.
  absl::Status IngestChunks(std::string_view chunks);

 private:
  absl::Status RequestChunksFromPeers(std::string_view chunks);

  CopyStore& store_;
  const Materializer& materializer_;
  Gossip& gossip_;
  MembershipFollower& memberships_;
  // Until when frames wait for the current overload to end, instead of being discarded.
  TimePoint overload_deadline_ = kNoDeadline;
};

}  // namespace hexad::storage
