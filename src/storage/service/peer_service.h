#pragma once

#include "rpc/rpc_server.h"
#include "storage/copy/copy_store.h"
#include "storage/copy/membership_follower.h"
#include "storage/deltas/delta_writer.h"
#include "storage/peer.pb.h"

namespace hexad::storage {

// Serves the calls of storage/peer.proto, except those of PageService. It belongs to the main loop.
class PeerService {
 public:
  PeerService(CopyStore& store, MembershipFollower& memberships, const DeltaWriter& delta_writer);

  void AddHandlers(RpcServer& server);

 private:
  absl::Status HandleCompareCopies(const pb::CompareCopiesRequest& request, pb::CompareCopiesReply& reply);
  absl::Status HandleFetchDelta(const pb::FetchDeltaRequest& request, pb::FetchDeltaReply& reply);
  absl::Status HandleFetchPageVersion(const pb::FetchPageVersionRequest& request, pb::FetchPagesReply& reply);

  CopyStore& store_;
  MembershipFollower& memberships_;
  const DeltaWriter& delta_writer_;
};

}  // namespace hexad::storage
