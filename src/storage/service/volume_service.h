#pragma once

#include <array>

#include "rpc/rpc_server.h"
#include "storage/copy/copy_store.h"
#include "storage/copy/membership_follower.h"
#include "storage/pages/materializer.h"
#include "storage/repair/gossip.h"

namespace hexad::storage {

// Serves the calls of protocol/storage.proto. It belongs to the main loop.
class VolumeService {
 public:
  VolumeService(Environment& environment, CopyStore& store, const StorageOptions& options,
                const Materializer& materializer, Gossip& gossip, MembershipFollower& memberships);

  void AddHandlers(RpcServer& server);

  [[nodiscard]] uint64_t GetPageReadCount() const { return page_read_count_; }

 private:
  absl::Status HandleFence(const pb::FenceRequest& request, pb::FenceReply& reply);
  absl::Status HandleReadTail(const pb::ReadTailRequest& request, pb::ReadTailReply& reply);
  absl::Status HandleEnterEpoch(const pb::EnterEpochRequest& request, pb::EnterEpochReply& reply);
  absl::Status HandleReadPage(const pb::ReadPageRequest& request, pb::ReadPageReply& reply);
  absl::Status HandleReadBatch(const pb::ReadBatchRequest& request, pb::ReadBatchReply& reply);
  absl::Status HandleDigestPages(const pb::DigestPagesRequest& request, pb::DigestPagesReply& reply);
  absl::Status HandleNodeStatus(const pb::NodeStatusRequest& request, pb::NodeStatus& reply);

  [[nodiscard]] absl::Status CheckEpoch(Epoch epoch) const;
  absl::StatusOr<CopyPointer> FindUsableCopy(SegmentId segment, uint64_t copy_id);
  // The copy, if it can serve exactly this version (I7).
  absl::StatusOr<CopyPointer> FindVersion(const pb::SegmentVersion& version);
  absl::StatusOr<std::vector<Page>> ReadVersion(const pb::SegmentVersion& version, std::span<const PageIndex> pages,
                                                ReadMode mode);

  Environment& environment_;
  CopyStore& store_;
  const StorageOptions& options_;
  const Materializer& materializer_;
  Gossip& gossip_;
  MembershipFollower& memberships_;
  // Build the pages of large batches, which would otherwise delay each other and the acknowledgements of commits.
  const std::array<EventLoop*, 2> reader_loops_;
  size_t next_reader_index_ = 0;
  uint64_t page_read_count_ = 0;
};

}  // namespace hexad::storage
