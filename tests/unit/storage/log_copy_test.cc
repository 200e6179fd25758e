// Copies of the log segment, and the request for the data copies' chain points.
#include <gmock/gmock.h>

#include "protocol/log_batch.h"
#include "unit/storage/test_cluster.h"

namespace hexad::storage {
namespace {

using simulation::WaitUntil;

// The voters of the data segment also hold the log's copies.
class LogCopyTest : public testing::Test, protected TestCluster {
 protected:
  void RunLogTest(const std::function<void()>& body) {
    GetOptions().is_log_node = true;
    RunTest([&] {
      CreateLogSegment();
      log_end_ = Lsn(GetVolumeEpoch().epoch(), 0);
      SendDurableLsn(kVoters, log_end_);
      for (const size_t node : kVoters) ASSERT_TRUE(WaitForScl(node, log_end_));
      body();
    });
  }

  std::string SealBatch(size_t operation_bytes = 100) {
    const Lsn first = std::max(log_end_, Lsn(GetVolumeEpoch().epoch(), 0)) + 1;
    LogBatchBuilder builder;
    builder.AddRecord({first, {0, 1}, 0, true, std::string(operation_bytes, 'x')}, Lsn());
    std::string batch;
    builder.FinishBatch(std::exchange(log_end_, first), /*is_marked=*/true, /*should_compress=*/false, batch);
    return batch;
  }

  void SendDurableLsn(const NodeList& nodes, Lsn durable_lsn) {
    SetDurableLsn(durable_lsn);
    SendChunks(nodes, "");
  }

  pb::CopyStatus GetLogStatus(size_t node) {
    const pb::NodeStatus status = GetNodeStatus(node);
    const auto copy = std::ranges::find(status.copies(), kLogSegment, &pb::CopyStatus::segment);
    return copy == status.copies().end() ? pb::CopyStatus() : *copy;
  }

  bool WaitForScl(size_t node, Lsn lsn, Duration timeout = 5s) {
    return WaitUntil([&] { return GetLogStatus(node).scl() == lsn.GetValue(); }, timeout, 10us);
  }

  absl::StatusOr<std::string> ReadLog(size_t node, Lsn after) {
    pb::ReadTailRequest request;
    request.set_epoch(GetVolumeEpoch().epoch());
    pb::ReadTailRequest::Range& range = *request.add_ranges();
    range.set_segment(kLogSegment);
    range.set_copy_id(GetLogStatus(node).copy_id());
    range.set_after_lsn(after.GetValue());
    range.set_last_lsn(log_end_.GetValue());
    HEXAD_ASSIGN_OR_RETURN(const pb::ReadTailReply reply, Call<pb::ReadTailReply>(node, request));
    return reply.chunks();
  }

  void StopPeers() {
    for (size_t node = 1; node <= kSpareNode; ++node) GetMachine(node).CutPower();
  }

  Lsn log_end_;
};

TEST_F(LogCopyTest, KeepsBatchesAboveVdlAcrossAPowerLoss) {
  RunLogTest([&] {
    StopPeers();
    const Lsn start = log_end_;
    std::string batches = SealBatch();
    batches += SealBatch();
    SendChunks({0}, batches);
    ASSERT_TRUE(WaitForScl(0, log_end_));
    GetMachine(0).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_EQ(ReadLog(0, start), absl::StatusOr<std::string>(batches));
  });
}

// The power fails as soon as the SCL has been reported, and no peer can repeat VDL.
TEST_F(LogCopyTest, SclCrossesAHoleOnlyWithADurableVdl) {
  GetMachine(0).GetDisk().GetOptions().sync_latency = {20ms, 20ms};
  RunLogTest([&] {
    StopPeers();
    SealBatch();
    const Lsn lsn_in_hole = log_end_;
    SealBatch();
    const Lsn hole_end = log_end_;
    const std::string batch = SealBatch();
    SendChunks({0}, batch);
    SendDurableLsn({0}, lsn_in_hole);
    Sleep(1s);
    EXPECT_EQ(GetLogStatus(0).scl(), lsn_in_hole.GetValue());
    SendDurableLsn({0}, hole_end);
    ASSERT_TRUE(WaitForScl(0, log_end_));
    GetMachine(0).CutPower();
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    EXPECT_EQ(GetLogStatus(0).scl(), log_end_.GetValue());
    EXPECT_EQ(ReadLog(0, hole_end), absl::StatusOr<std::string>(batch));
  });
}

TEST_F(LogCopyTest, FetchesFromThePeersVdlOn) {
  RunLogTest([&] {
    GetMachine(0).Kill();
    SealBatch();
    const Lsn durable_lsn = log_end_;
    SetDurableLsn(durable_lsn);
    const std::string batch = SealBatch();
    SendChunks({1}, batch);
    ASSERT_TRUE(WaitForScl(1, log_end_));
    ASSERT_EQ(RestartNode(0), absl::OkStatus());
    pb::NodeStatusRequest request;
    request.add_catch_up_targets()->set_segment(kLogSegment);
    request.mutable_catch_up_targets(0)->set_lsn(log_end_.GetValue());
    ASSERT_TRUE(Call<pb::NodeStatus>(0, request).ok());
    ASSERT_TRUE(WaitForScl(0, log_end_, 200ms));
    EXPECT_EQ(ReadLog(0, durable_lsn), absl::StatusOr<std::string>(batch));
  });
}

TEST_F(LogCopyTest, ChainContinuesAtACut) {
  RunLogTest([&] {
    const Lsn start = log_end_;
    std::string batches = SealBatch();
    const Lsn cut = log_end_;
    SendChunks({0}, batches + SealBatch());
    ASSERT_TRUE(WaitForScl(0, log_end_));
    PublishCutAt(log_end_ = cut);
    const std::string next_batch = SealBatch();
    SendChunks({0}, next_batch);
    ASSERT_TRUE(WaitForScl(0, log_end_));
    EXPECT_EQ(ReadLog(0, start), absl::StatusOr<std::string>(batches + next_batch));
  });
}

TEST_F(LogCopyTest, ReleasesTheWalUpToVdl) {
  GetOptions().retained_wal_bytes = 0;
  RunLogTest([&] {
    const size_t batch_count = 20 * GetOptions().max_wal_file_bytes / 10'000;
    for (size_t count = 0; count < batch_count; ++count) {
      SendChunks({0}, SealBatch(10'000));
      ASSERT_TRUE(WaitForScl(0, log_end_));
    }
    Sleep(2s);
    const uint64_t untrimmed_bytes = GetNodeStatus(0).stored_bytes();
    EXPECT_GE(untrimmed_bytes, batch_count * 10'000);
    SendDurableLsn({0}, log_end_);
    Sleep(2s);
    EXPECT_LT(GetNodeStatus(0).stored_bytes(), untrimmed_bytes / 4);
  });
}

TEST_F(LogCopyTest, DataCopyReportsItsChainPointAtAnLsn) {
  RunTest([&] {
    PublishCountedCut();
    HoldReadPoint(true);
    CommitChunks(kVoters, 1, /*record_count=*/3);
    const Lsn first_end = GetModel().GetTail();
    CommitChunks(kVoters, 1, /*record_count=*/5);
    pb::ReadChainPointsRequest request;
    request.set_epoch(GetVolumeEpoch().epoch());
    request.add_copies()->set_copy_id(GetCopyStatus(0).copy_id());
    for (const auto& [lsn, expected_lsn, record_count] :
         {std::tuple{first_end + 4, first_end, 3}, {first_end + 99, first_end + 5, 8}}) {
      request.set_lsn(lsn.GetValue());
      const pb::ReadChainPointsReply reply = Call<pb::ReadChainPointsReply>(0, request).value();
      EXPECT_THAT(reply.lsns(), testing::ElementsAre(expected_lsn.GetValue()));
      EXPECT_THAT(reply.record_counts(), testing::ElementsAre(record_count));
    }
    request.set_epoch(1);
    EXPECT_EQ(Call<pb::ReadChainPointsReply>(0, request).status().code(), absl::StatusCode::kFailedPrecondition);
  });
}

}  // namespace
}  // namespace hexad::storage
