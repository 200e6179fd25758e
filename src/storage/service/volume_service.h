#pragma once

#include <deque>

#include "rpc/rpc_server.h"
#include "storage/copy/copy_store.h"
#include "storage/copy/membership_follower.h"
#include "storage/pages/materializer.h"
#include "storage/repair/gossip.h"
#include "storage/repair/log_read_throttle.h"
#include "storage/service/batch_read.h"

namespace hexad::storage {

// Above the index of every page that has an image or a record.
PageIndex GetWrittenPageLimit(const SegmentCopy& copy);

// Serves the calls of protocol/storage.proto. It belongs to the main loop.
class VolumeService {
 public:
  VolumeService(Environment& environment, CopyStore& store, PageCache& cache, const StorageOptions& options,
                const Materializer& materializer, Gossip& gossip, MembershipFollower& memberships,
                const RetiredFileCollector& retired_files);

  void AddHandlers(RpcServer& server);

  [[nodiscard]] uint64_t GetPageReadCount() const { return page_read_count_; }
  [[nodiscard]] uint64_t GetReadBatchCount() const { return read_batch_count_; }
  [[nodiscard]] Duration GetReadBatchDuration() const { return read_batch_duration_; }
  // The copy, if it can serve exactly this version (I7).
  absl::StatusOr<CopyPointer> FindVersion(const pb::SegmentVersion& version);

 private:
  struct DamageReport {
    uint64_t run_id = 0;
    std::string description;
  };

  absl::Status HandleFence(const pb::FenceRequest& request, pb::FenceReply& reply);
  absl::Status HandleReadTail(const pb::ReadTailRequest& request, pb::ReadTailReply& reply);
  absl::Status HandleReadChainPoints(const pb::ReadChainPointsRequest& request, pb::ReadChainPointsReply& reply);
  absl::Status HandleEnterEpoch(const pb::EnterEpochRequest& request, pb::EnterEpochReply& reply);
  absl::Status HandleReadPage(const pb::ReadPageRequest& request, pb::ReadPageReply& reply);
  absl::Status HandleReadBatch(const pb::ReadBatchRequest& request, pb::ReadBatchReply& reply);
  absl::Status HandleDigestPages(const pb::DigestPagesRequest& request, pb::DigestPagesReply& reply);
  absl::Status HandleNodeStatus(const pb::NodeStatusRequest& request, pb::NodeStatus& reply);

  absl::Status ExecuteDigestRequest(const pb::DigestPagesRequest& request, pb::DigestPagesReply& reply);
  // Runs `work` after the verification's earlier requests, and a pause. Suspends.
  absl::Status RunVerificationStep(absl::FunctionRef<absl::Status()> work);
  absl::Status CheckFiles(pb::FileCheckPosition position, pb::DigestPagesReply& reply);
  absl::Status DigestPages(const pb::DigestPagesRequest& request, PageIndex page_limit, pb::DigestPagesReply& reply);
  absl::Status OutlinePages(const pb::DigestPagesRequest& request, pb::DigestPagesReply& reply);
  // From the disk. The pages have yet to pass CheckPage. Suspends.
  absl::StatusOr<std::vector<Page>> ReadVersion(const pb::SegmentVersion& version, std::span<const PageIndex> indexes);
  // Sets the digest of each written page from `first_index` on. Suspends.
  absl::Status DigestBatch(const pb::SegmentVersion& version, PageIndex first_index,
                           std::span<std::optional<uint32_t>> digests);

  // What the node frees once it is short of space: dead images, spare WAL files, and the files of failed and retired
  // copies.
  [[nodiscard]] uint64_t ComputeReclaimableBytes() const;
  [[nodiscard]] absl::Status CheckEpoch(Epoch epoch) const;
  absl::StatusOr<CopyPointer> FindUsableCopy(SegmentId segment, uint64_t copy_id);
  // Fails unless a server may receive `page`.
  [[nodiscard]] absl::Status CheckPage(const pb::SegmentVersion& version, PageIndex index, const Page& page) const;

  Environment& environment_;
  CopyStore& store_;
  PageCache& cache_;
  const StorageOptions& options_;
  const Materializer& materializer_;
  Gossip& gossip_;
  MembershipFollower& memberships_;
  const RetiredFileCollector& retired_files_;
  LogReadThrottle log_read_throttle_;
  BatchReadExecutor batch_executor_;
  uint64_t page_read_count_ = 0;
  uint64_t read_batch_count_ = 0;
  Duration read_batch_duration_{};
  FiberMutex digest_mutex_;
  TimePoint next_digest_time_;
  // The first report to each of the last verifications that found damage, oldest first.
  std::deque<DamageReport> damage_reports_;
};

}  // namespace hexad::storage
