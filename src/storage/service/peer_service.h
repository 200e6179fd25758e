#pragma once

#include "rpc/rpc_server.h"
#include "storage/copy/copy_store.h"
#include "storage/copy/membership_follower.h"
#include "storage/deltas/delta_writer.h"
#include "storage/peer.pb.h"
#include "storage/repair/catch_up_throttle.h"

namespace hexad::storage {

// Serves the calls of storage/peer.proto. It belongs to the main loop.
class PeerService {
 public:
  PeerService(CopyStore& store, MembershipFollower& memberships, CatchUpThrottle& throttle,
              const DeltaWriter& delta_writer);

  void AddHandlers(RpcServer& server);

 private:
  absl::Status HandleCompareCopies(const pb::CompareCopiesRequest& request, pb::CompareCopiesReply& reply);
  absl::Status HandleFetchPages(const pb::FetchPagesRequest& request, pb::FetchPagesReply& reply);
  absl::Status HandleFetchDelta(const pb::FetchDeltaRequest& request, pb::FetchDeltaReply& reply);
  absl::Status HandleFetchPageVersion(const pb::FetchPageVersionRequest& request, pb::FetchPagesReply& reply);

  CopyStore& store_;
  MembershipFollower& memberships_;
  CatchUpThrottle& throttle_;
  const DeltaWriter& delta_writer_;
};

}  // namespace hexad::storage
