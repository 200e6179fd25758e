// The contract of volume/volume.h for another engine: invalid calls, durability reports, and freeing pages.
#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <limits>
#include <map>

#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/page_engine.h"

namespace hexad::simulation {
namespace {

using absl::StatusCode;
using testing::HasSubstr;
using volume::Volume;

constexpr PageId kPage{0, 1};

void ExpectError(const absl::Status& status, StatusCode code, const std::string& text) {
  EXPECT_EQ(status.code(), code) << status;
  EXPECT_THAT(std::string(GetMessage(status)), HasSubstr(text));
}

RedoTransaction CreateTransaction(PageId page, std::string_view contents = "contents") {
  RedoTransaction transaction;
  PageEngine::AddPage(page, contents, transaction);
  return transaction;
}

// Returns the argument of the callback, or nothing if it has not run after 5 s.
std::optional<bool> RunBatchedRead(Volume& volume, PageId page_id, const std::optional<CellQuery>& query, Page& page) {
  const auto result = std::make_shared<std::optional<bool>>();
  volume.StartRead(page_id, query, volume.GetDurableLsn(), page, [result](bool is_valid) { *result = is_valid; });
  EXPECT_FALSE(result->has_value());
  WaitUntil([&] { return result->has_value(); }, 5s);
  return *result;
}

void ExpectWriterCallsToFail(Volume& volume, StatusCode code, const std::string& text) {
  const TimePoint deadline = GetTime() + 5s;
  EXPECT_EQ(volume.GetSegmentCount(), 0);
  volume.RequestSegments(100);
  ExpectError(volume.WaitUntilDurable(volume.Append(CreateTransaction(kPage)), deadline), code, text);
  ExpectError(volume.TryAppend(CreateTransaction(kPage)).status(), code, text);
  ExpectError(volume.CheckWriteAvailability(), code, text);
  ExpectError(volume.CheckSpace(), code, text);
  ExpectError(volume.AdmitWrite(deadline), code, text);
  ExpectError(volume.ConfirmLeadership(deadline), code, text);
}

class LibraryMisuseTest : public testing::Test {
 protected:
  LibraryMisuseTest() {
    configuration_.server_count = 0;
    configuration_.controller.initial_segment_count = 2;
  }

  void RunTest(const std::function<void()>& body) {
    cluster_.emplace(1, configuration_);
    operator_.emplace(*cluster_);
    cluster_->GetSimulator().RunFiber([&](Environment&) {
      writer_ = &engines_.emplace_back(*cluster_, "engine-a", "a");
      writer_->ForbidRestart();
      ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 20s));
      operator_->RequireRedundancy();
      body();
    });
  }

  PageEngine& StartReplica() {
    PageEngine& replica = engines_.emplace_back(*cluster_, "engine-b", "b");
    replica.GetOptions().is_preferred_writer = false;
    EXPECT_TRUE(WaitUntil([&] { return replica.IsAttached(); }, 20s));
    return replica;
  }

  // Runs `body` on a volume that has not been started.
  void UseNewVolume(const volume::VolumeOptions& options, const std::function<void(Volume&)>& body) {
    Simulator& simulator = cluster_->GetSimulator();
    Machine& machine = simulator.AddMachine(fmt::format("host-{}", host_count_++), "b");
    Environment& environment = machine.Start();
    RunOnLoop(machine.GetMainLoop(), [&] {
      metadata::ClusterStore store(simulator.GetKeyValueStore().GetClient(machine));
      body(*volume::CreateClusterVolume(environment, store, options));
    });
  }

  [[nodiscard]] PageIndex GetPagesPerSegment() const { return configuration_.controller.pages_per_segment; }
  uint64_t GetLastLsn() { return operator_->FetchServerStatus(writer_->GetMachine()).value().last_lsn(); }

  // The page's first bytes, or the error.
  static std::string ReadContents(PageEngine& engine, PageId page_id) {
    Page page;
    absl::Status status;
    engine.UseVolume(
        [&](Volume& volume) { status = volume.ReadPage(page_id, volume.GetDurableLsn(), page, GetTime() + 5s); });
    return status.ok() ? std::string(page.payload.data() + kSlotArrayOffset) : status.ToString();
  }

  static void ExpectCommit(PageEngine& engine) {
    EXPECT_EQ(engine.Commit(CreateTransaction(kPage, "valid"), 5s), absl::OkStatus());
    EXPECT_EQ(ReadContents(engine, kPage), "valid");
  }

  void ExpectRefusal(const RedoTransaction& transaction, const std::string& text) {
    const uint64_t last_lsn = GetLastLsn();
    ExpectError(writer_->Commit(transaction, 5s), StatusCode::kInvalidArgument, text);
    writer_->UseVolume([&](Volume& volume) {
      ExpectError(volume.TryAppend(transaction).status(), StatusCode::kInvalidArgument, text);
    });
    EXPECT_EQ(GetLastLsn(), last_lsn);
    ExpectCommit(*writer_);
  }

  // The invalid record follows a valid one, which must not be appended either.
  void ExpectRecordRefusal(PageId page, std::string_view operations, const std::string& text) {
    RedoTransaction transaction = CreateTransaction({0, 2});
    transaction.AddRecord(page, 0, operations);
    ExpectRefusal(transaction, text);
    EXPECT_EQ(ReadContents(*writer_, {0, 2}), "");
  }

  uint64_t SumPageFileBytes() {
    uint64_t total_bytes = 0;
    for (Machine* node : cluster_->GetNodes()) {
      for (const auto& [name, size] : node->GetDisk().GetFileSizes()) total_bytes += name.starts_with("pages") * size;
    }
    return total_bytes;
  }

  const std::string initialization_{static_cast<char>(RedoOperationCode::kInitialize)};
  ClusterConfiguration configuration_ = CreateSmallConfiguration();
  std::deque<PageEngine> engines_;
  std::optional<SimulatedCluster> cluster_;
  std::optional<ClusterOperator> operator_;
  PageEngine* writer_ = nullptr;
  size_t host_count_ = 0;
};

TEST_F(LibraryMisuseTest, PageBeyondItsSegmentIsRefused) {
  RunTest([&] {
    for (const PageIndex index : {GetPagesPerSegment(), PageIndex{1} << 24, std::numeric_limits<PageIndex>::max()}) {
      ExpectRecordRefusal({1, index}, initialization_, fmt::format("record 1: page index {} is not below", index));
    }
    EXPECT_EQ(writer_->Commit(CreateTransaction({1, GetPagesPerSegment() - 1}), 5s), absl::OkStatus());
  });
}

TEST_F(LibraryMisuseTest, MissingSegmentIsRefused) {
  RunTest([&] {
    for (const SegmentId segment : {SegmentId{2}, std::numeric_limits<SegmentId>::max()}) {
      ExpectRecordRefusal({segment, 1}, initialization_, fmt::format("segment {} does not exist", segment));
    }
    writer_->UseVolume([&](Volume& volume) {
      volume.RequestSegments(3);
      EXPECT_TRUE(WaitUntil([&] { return volume.GetSegmentCount() == 3 && volume.CheckWriteAvailability().ok(); }, 9s));
    });
    EXPECT_EQ(writer_->Commit(CreateTransaction({2, 1}), 5s), absl::OkStatus());
  });
}

TEST_F(LibraryMisuseTest, ReservedPageIsRefused) {
  RunTest([&] { ExpectRecordRefusal(kReservedPage, initialization_, "kReservedPage"); });
}

TEST_F(LibraryMisuseTest, EmptyTransactionIsRefused) {
  RunTest([&] { ExpectRefusal({}, "no records"); });
}

TEST_F(LibraryMisuseTest, OversizedRecordIsRefused) {
  RunTest([&] {
    std::string operations = initialization_;
    while (operations.size() <= kMaxRedoOperationBytes) AppendWriteBytes(operations, 0, std::string(8000, 'x'));
    ExpectRecordRefusal(kPage, operations, "kMaxRedoOperationBytes");
  });
}

TEST_F(LibraryMisuseTest, MalformedOperationsAreRefused) {
  RunTest([&] {
    std::vector<std::string> cases(4, initialization_);
    AppendWriteBytes(cases[0], kPagePayloadBytes, "x");
    AppendInitialize(cases[1]);
    cases[2] += "c";
    AppendInsertCell(cases[3], 0, "cell");
    cases[3].pop_back();
    for (const std::string& operations : cases) ExpectRecordRefusal(kPage, operations, "malformed");
  });
}

TEST_F(LibraryMisuseTest, OperationArgumentBeyondThePageIsRefused) {
  RunTest([&] {
    std::vector<std::string> cases(3, initialization_);
    // In 15 bits, this offset would be 100.
    AppendWriteBytes(cases[0], 32768 + 100, "x");
    AppendInsertCell(cases[1], 0, std::string(kPageBytes, 'x'));
    AppendRemoveCells(cases[2], 0, SIZE_MAX);
    for (const std::string& operations : cases) ExpectRecordRefusal(kPage, operations, "malformed");
  });
}

TEST_F(LibraryMisuseTest, RecordWithoutOperationsKeepsThePayload) {
  RunTest([&] {
    ExpectCommit(*writer_);
    RedoTransaction transaction;
    transaction.AddRecord(kPage, 1, "");
    EXPECT_EQ(writer_->Commit(transaction, 5s), absl::OkStatus());
    EXPECT_EQ(ReadContents(*writer_, kPage), "valid");
  });
}

TEST_F(LibraryMisuseTest, WriterCallsFailOnAReplica) {
  RunTest([&] {
    StartReplica().UseVolume(
        [](Volume& volume) { ExpectWriterCallsToFail(volume, StatusCode::kUnavailable, "not the writer"); });
    Sleep(3s);
    EXPECT_EQ(cluster_->ReadVolume().memberships.size(), 2);
    ExpectCommit(*writer_);
  });
}

TEST_F(LibraryMisuseTest, CallsFailBeforeStart) {
  RunTest([&] {
    UseNewVolume(writer_->GetOptions(), [](Volume& volume) {
      Page page;
      EXPECT_EQ(volume.GetGeometry().pages_per_segment, 0);
      ExpectError(volume.ReadPage(kPage, Lsn(), page, GetTime() + 5s), StatusCode::kFailedPrecondition, "Start");
      ExpectError(volume.WaitUntilDurable(Lsn(2, 1), GetTime() + 5s), StatusCode::kFailedPrecondition, "Start");
      EXPECT_EQ(RunBatchedRead(volume, kPage, std::nullopt, page), false);
      ExpectWriterCallsToFail(volume, StatusCode::kFailedPrecondition, "Start");
    });
  });
}

TEST_F(LibraryMisuseTest, InvalidOptionsFailEveryCall) {
  RunTest([&] {
    std::map<std::string, volume::VolumeOptions> cases;
    const auto add_case = [&](const std::string& field) -> volume::VolumeOptions& {
      return cases[field] = writer_->GetOptions();
    };
    add_case("engine_name").engine_name = "";
    add_case("peer_address").peer_address = "";
    add_case("read_thread_count").read_thread_count = 0;
    add_case("relay_groups_per_site").relay_groups_per_site = 0;
    add_case("lease_duration").lease_duration = 1h;
    add_case("max_batch_bytes").max_batch_bytes = size_t{1} << 30;
    add_case("heartbeat_period").heartbeat_period = 0s;
    for (const auto& entry : cases) {
      UseNewVolume(entry.second, [&](Volume& volume) {
        volume.Start(*writer_);
        ExpectWriterCallsToFail(volume, StatusCode::kInvalidArgument, entry.first);
      });
    }
    ExpectCommit(*writer_);
  });
}

TEST_F(LibraryMisuseTest, SecondStartIsIgnored) {
  RunTest([&] {
    writer_->UseVolume([&](Volume& volume) { volume.Start(*writer_); });
    Sleep(5s);
    ASSERT_TRUE(writer_->IsPromoted());
    ExpectCommit(*writer_);
  });
}

TEST_F(LibraryMisuseTest, ReadOutsideTheVolumeIsRefused) {
  RunTest([&] {
    for (PageEngine* engine : {writer_, &StartReplica()}) {
      EXPECT_THAT(ReadContents(*engine, {0, GetPagesPerSegment()}), HasSubstr("INVALID_ARGUMENT: page index"));
      EXPECT_THAT(ReadContents(*engine, {500, 1}), HasSubstr("INVALID_ARGUMENT: segment 500 does not exist"));
      engine->UseVolume([&](Volume& volume) {
        Page page;
        EXPECT_EQ(RunBatchedRead(volume, {0, GetPagesPerSegment()}, std::nullopt, page), false);
        EXPECT_EQ(RunBatchedRead(volume, {500, 1}, std::nullopt, page), false);
      });
    }
  });
}

TEST_F(LibraryMisuseTest, BatchedReadWithOversizedKeyReturnsTheWholePage) {
  RunTest([&] {
    ExpectCommit(*writer_);
    writer_->UseVolume([&](Volume& volume) {
      Page page;
      const std::string key(size_t{100} << 20, 'k');
      ASSERT_EQ(RunBatchedRead(volume, kPage, CellQuery{key}, page), true);
      EXPECT_STREQ(page.payload.data() + kSlotArrayOffset, "valid");
    });
  });
}

TEST_F(LibraryMisuseTest, BatchedReadWithoutCallbackIsIgnored) {
  RunTest([&] {
    writer_->UseVolume([&](Volume& volume) {
      Page page;
      volume.StartRead(kPage, std::nullopt, volume.GetDurableLsn(), page, nullptr);
      EXPECT_EQ(RunBatchedRead(volume, kPage, std::nullopt, page), true);
    });
  });
}

TEST_F(LibraryMisuseTest, ImpossibleSegmentRequestIsIgnored) {
  RunTest([&] {
    writer_->UseVolume([&](Volume& volume) {
      volume.RequestSegments(std::numeric_limits<uint32_t>::max());
      Sleep(1s);
      EXPECT_EQ(volume.GetSegmentCount(), 2);
    });
  });
}

TEST_F(LibraryMisuseTest, CallsThatSuspendFailOutsideAFiber) {
  configuration_.volume.max_undurable_bytes = 1;
  RunTest([&] {
    writer_->UseVolume([&](Volume& volume) {
      Event finished;
      EventLoop::GetCurrent()->Post([&] {
        Page page;
        const Lsn lsn = volume.Append(CreateTransaction(kPage));
        for (const absl::Status& status : {volume.WaitUntilDurable(lsn, kNoDeadline), volume.AdmitWrite(kNoDeadline),
                                           volume.ConfirmLeadership(kNoDeadline),
                                           volume.ReadPage(kPage, volume.GetDurableLsn(), page, kNoDeadline)}) {
          ExpectError(status, StatusCode::kFailedPrecondition, "fiber");
        }
        EXPECT_EQ(volume.WaitUntilDurable(volume.GetDurableLsn(), kNoDeadline), absl::OkStatus());
        finished.Notify();
      });
      finished.Wait();
    });
    ExpectCommit(*writer_);
  });
}

TEST_F(LibraryMisuseTest, FirstLsnIsDurableOnlyWithTheLastRecord) {
  configuration_.volume.max_batch_bytes = 512;
  RunTest([&] {
    RedoTransaction transaction;
    for (PageIndex index = 1; index <= 60; ++index)
      PageEngine::AddPage({0, index}, std::string(4000, 'x'), transaction);
    writer_->UseVolume([&](Volume& volume) {
      const Lsn first_lsn = volume.Append(transaction);
      ASSERT_EQ(volume.WaitUntilDurable(first_lsn, GetTime() + 5s), absl::OkStatus());
      EXPECT_EQ(volume.GetDurableLsn(), first_lsn + 59);
      const volume::LsnRange range = volume.TryAppend(transaction).value();
      EXPECT_EQ(std::pair(range.first, range.last), std::pair(first_lsn + 60, first_lsn + 119));
    });
  });
}

TEST_F(LibraryMisuseTest, CommitThatRecoveryDiscardedIsNotReportedDurable) {
  RunTest([&] {
    PageEngine& successor = StartReplica();
    ExpectCommit(*writer_);
    cluster_->GetSimulator().IsolateMachine(writer_->GetMachine());
    Lsn durable_lsn;
    Lsn discarded_lsn;
    writer_->UseVolume([&](Volume& volume) {
      durable_lsn = volume.GetDurableLsn();
      discarded_lsn = volume.Append(CreateTransaction(kPage, "discarded"));
    });
    ASSERT_TRUE(WaitUntil([&] { return successor.IsPromoted(); }, 20s));
    ASSERT_EQ(ReadContents(successor, kPage), "valid");
    successor.UseVolume([&](Volume& volume) {
      EXPECT_EQ(volume.WaitUntilDurable(durable_lsn, GetTime() + 5s), absl::OkStatus());
      ExpectError(volume.WaitUntilDurable(discarded_lsn, GetTime() + 5s), StatusCode::kNotFound, "discarded");
    });
  });
}

TEST_F(LibraryMisuseTest, ReplicaWithoutEtcdKnowsTheCutThatItsForwarderSent) {
  RunTest([&] {
    std::map<std::string, PageEngine*> replicas;
    for (const std::string name : {"engine-b1", "engine-b2", "engine-b3"}) {
      PageEngine& engine = engines_.emplace_back(*cluster_, name, "b");
      engine.GetOptions().is_preferred_writer = false;
      // The attachment to the isolated writer must outlast the failover.
      engine.GetOptions().silence_timeout = 30s;
      ASSERT_TRUE(WaitUntil([&] { return engine.IsAttached(); }, 20s));
      replicas[name] = &engine;
    }
    ExpectCommit(*writer_);
    Sleep(2s);
    const pb::ServerStatus status = operator_->FetchServerStatus(writer_->GetMachine()).value();
    const auto forwarded =
        std::ranges::find_if(status.replicas(), [](const auto& entry) { return !entry.forwarder().empty(); });
    ASSERT_NE(forwarded, status.replicas().end());
    PageEngine& replica = *replicas.extract(forwarded->name()).mapped();
    PageEngine& forwarder = *replicas.extract(forwarded->forwarder()).mapped();
    PageEngine& successor = *replicas.begin()->second;

    Simulator& simulator = cluster_->GetSimulator();
    simulator.GetKeyValueStore().BlockHost(replica.GetMachine());
    simulator.GetKeyValueStore().BlockHost(forwarder.GetMachine());
    simulator.IsolateMachine(writer_->GetMachine());
    Lsn durable_lsn;
    Lsn discarded_lsn;
    writer_->UseVolume([&](Volume& volume) {
      durable_lsn = volume.GetDurableLsn();
      discarded_lsn = volume.Append(CreateTransaction(kPage, "discarded"));
    });
    ASSERT_TRUE(WaitUntil([&] { return successor.IsPromoted(); }, 20s));
    simulator.GetKeyValueStore().UnblockHost(forwarder.GetMachine());
    for (PageEngine* engine : {&successor, &forwarder, &replica}) {
      engine->UseVolume([&](Volume& volume) {
        ExpectError(volume.WaitUntilDurable(discarded_lsn, GetTime() + 20s), StatusCode::kNotFound, "discarded");
        EXPECT_EQ(volume.WaitUntilDurable(durable_lsn, GetTime() + 5s), absl::OkStatus());
      });
    }
  });
}

TEST_F(LibraryMisuseTest, ReplicaWithoutEtcdDetachesFromADeposedHost) {
  RunTest([&] {
    PageEngine& replica = StartReplica();
    PageEngine& successor = engines_.emplace_back(*cluster_, "engine-c", "c");
    successor.GetOptions().is_preferred_writer = false;
    ASSERT_TRUE(WaitUntil([&] { return successor.IsAttached(); }, 20s));
    ExpectCommit(*writer_);
    const auto exports_lag = [&] {
      std::string metrics;
      replica.UseVolume([&](Volume&) { metrics = replica.GetMachine().GetEnvironment().GetMetrics().RenderMetrics(); });
      return metrics.find("hexad_replica_lag_seconds{") != std::string::npos;
    };
    ASSERT_FALSE(exports_lag());
    cluster_->GetSimulator().GetKeyValueStore().BlockHost(replica.GetMachine());
    operator_->RequestSwitchover(successor.GetMachine());
    ASSERT_TRUE(WaitUntil([&] { return successor.IsPromoted(); }, 20s));
    EXPECT_TRUE(WaitUntil(exports_lag, 10s));
  });
}

TEST_F(LibraryMisuseTest, DeposedHostKeepsRunningAndAnotherServerTakesOver) {
  RunTest([&] {
    PageEngine& successor = StartReplica();
    ExpectCommit(*writer_);
    // The successor reconnects last, so etcd still names the deposed server when that reconnects.
    cluster_->GetSimulator().IsolateMachine(successor.GetMachine());
    cluster_->GetSimulator().IsolateMachine(writer_->GetMachine());
    ASSERT_TRUE(WaitUntil([&] { return !writer_->IsPromoted(); }, 20s));
    cluster_->GetSimulator().ReconnectMachine(writer_->GetMachine());
    Sleep(10s);
    ASSERT_EQ(writer_->GetMachine().GetExitReason(), "");
    writer_->UseVolume(
        [](Volume& volume) { ExpectWriterCallsToFail(volume, StatusCode::kUnavailable, "not the writer"); });
    cluster_->GetSimulator().ReconnectMachine(successor.GetMachine());
    ASSERT_TRUE(WaitUntil([&] { return successor.IsPromoted(); }, 20s));
    EXPECT_EQ(ReadContents(successor, kPage), "valid");
    ExpectCommit(successor);
  });
}

TEST_F(LibraryMisuseTest, HostThatIsDeposedDuringRecoveryStopsRecovering) {
  RunTest([&] {
    ExpectCommit(*writer_);
    const uint64_t writer_token = cluster_->ReadVolume().volume->writer_token();
    PageEngine& successor = StartReplica();
    successor.GetMachine().Kill();
    writer_->GetMachine().Restart();
    ASSERT_TRUE(WaitUntil([&] { return cluster_->ReadVolume().volume->writer_token() != writer_token; }, 20s, 10us));
    cluster_->SetLinksBlocked({&writer_->GetMachine()}, cluster_->GetNodes(), true);
    successor.GetMachine().Restart();
    ASSERT_TRUE(WaitUntil([&] { return cluster_->ReadVolume().volume->writer() == "engine-b"; }, 60s));
    Sleep(10s);
    ASSERT_EQ(writer_->GetMachine().GetExitReason(), "");
    const uint64_t retry_count = cluster_->GetSimulator().GetProbeCount("recovery.retry");
    Sleep(10s);
    EXPECT_EQ(cluster_->GetSimulator().GetProbeCount("recovery.retry"), retry_count);
    EXPECT_EQ(operator_->FetchServerStatus(writer_->GetMachine()).value().role(), pb::ServerStatus::DEPOSED);
    ExpectCommit(successor);
  });
}

// A known issue: CTest runs this test by itself, and expects it to fail.
TEST_F(LibraryMisuseTest, DISABLED_ConsecutiveShortRunsAreNotDelayed) {
  RunTest([&] {
    uint32_t claim_delay_s = 0;
    for (int restart_count = 0; restart_count < 280; ++restart_count) {
      writer_->GetMachine().Restart();
      Sleep(200ms);
      claim_delay_s = operator_->FetchServerStatus(writer_->GetMachine()).value().claim_delay_s();
      ASSERT_TRUE(WaitUntil([&] { return writer_->IsPromoted(); }, 20s));
      ExpectCommit(*writer_);
    }
    EXPECT_EQ(claim_delay_s, 0) << "the last run was delayed";
  });
}

TEST_F(LibraryMisuseTest, RecordThatOnlyInitializesAPageFreesItsDiskSpace) {
  RunTest([&] {
    RedoTransaction fill_transaction;
    RedoTransaction free_transaction;
    std::string contents(8000, '\0');
    for (PageIndex index = 1; index < GetPagesPerSegment(); ++index) {
      for (char& byte : contents) byte = static_cast<char>(cluster_->GetSimulator().GetRandom().DrawIndex(256));
      PageEngine::AddPage({0, index}, contents, fill_transaction);
      free_transaction.AddRecord({0, index}, 0, initialization_);
    }
    const uint64_t stored_bytes = 6 * contents.size() * fill_transaction.GetEntries().size();
    ASSERT_EQ(writer_->Commit(fill_transaction, 5s), absl::OkStatus());
    ASSERT_TRUE(WaitUntil([&] { return SumPageFileBytes() >= stored_bytes; }, 60s));
    ASSERT_EQ(writer_->Commit(free_transaction, 5s), absl::OkStatus());
    EXPECT_TRUE(WaitUntil([&] { return SumPageFileBytes() < stored_bytes / 10; }, 60s)) << SumPageFileBytes();
    EXPECT_EQ(ReadContents(*writer_, kPage), "");
    ExpectCommit(*writer_);
  });
}

}  // namespace
}  // namespace hexad::simulation
