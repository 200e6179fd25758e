#include "volume/reader/batch_reader.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <set>

#include "protocol/redo_operations.h"
#include "protocol/storage.pb.h"
#include "rpc/read_relay_server.h"
#include "rpc/rpc_server.h"
#include "simulation/simulator.h"

namespace hexad::volume {
namespace {

constexpr Lsn kSnapshot(2, 10);
constexpr std::string_view kKey = "key";

// One segment on six nodes that reply as the test says.
class BatchReaderTest : public testing::Test {
 protected:
  struct Read {
    Page page{};
    // One for each call of the callback.
    std::vector<bool> outcomes;
  };
  struct ReceivedRequest {
    std::string node;
    Lsn snapshot;
    std::vector<PageIndex> pages;
  };
  // Runs on the node, for each read of the `request_index`th request to any node. May suspend, and may change the page
  // to be returned. False refuses the read.
  using ReadHook = std::function<bool(size_t request_index, PageIndex page_index, Page& page)>;

  void RunTest(ReadHook hook, const std::function<void()>& body) {
    hook_ = std::move(hook);
    metadata::VolumeView view;
    pb::Membership& membership = view.memberships.emplace_back();
    for (size_t index = 0; index < 6; ++index) {
      pb::NodeRecord& node = view.nodes.emplace_back();
      node.set_name(fmt::format("node{}", index));
      node.set_site(fmt::format("site{}", index / 2));
      node.set_address(node.name() + ":1");
      pb::Copy& copy = *membership.add_voters();
      copy.set_id(index + 1);
      copy.set_node(node.name());
      copy.set_site(node.site());
      nodes.emplace_back(&simulator_.AddMachine(node.name(), "site0"))->Start([this, node](Environment& environment) {
        RpcServer server;
        server.HandleCalls<pb::ReadBatchRequest, pb::ReadBatchReply>(
            std::bind_front(&BatchReaderTest::HandleRequest, this, node.name()));
        server.HandleStreams<pb::OpenReadRelay>(std::bind_front(&ServeReadRelay, std::ref(environment.GetNetwork())));
        EXPECT_TRUE(server.Listen(environment.GetNetwork(), node.address()).ok());
        simulation::SleepForever();
      });
    }
    simulation::Machine& server = simulator_.AddMachine("server", "site0");
    server.Start([&](Environment& environment) {
      metadata::ClusterStore store(simulator_.GetKeyValueStore().GetDirectClient());
      EventLoop* const loop = &environment.CreateEventLoop("read");
      VolumeState state{environment, store, options, Topology(environment.GetNetwork(), {loop}, {loop}, 1),
                        MetadataPoller(store, 1s, nullptr)};
      state.topology.ApplyView(view);
      ReadCounters counters;
      BatchReader reader(state, counters, [](const Route&, Lsn) { return ~MemberSet{0}; });
      reader_ = &reader;
      reader.Run();
    });
    simulator_.RunFor(10ms);
    simulator_.RunFiber(server, [&](Environment&) { body(); });
  }

  Read& StartRead(PageId page_id, Lsn min_snapshot = kSnapshot) {
    Read& read = reads_.emplace_back();
    reader_->StartRead(page_id, CellQuery{kKey}, min_snapshot, read.page,
                       [&read](bool is_valid) { read.outcomes.push_back(is_valid); });
    return read;
  }

  // A page's version is its index.
  static void ExpectCell(const Read& read, PageIndex page_index) {
    ASSERT_EQ(read.outcomes, std::vector{true});
    ASSERT_TRUE(IsPartialPage(read.page));
    EXPECT_EQ(read.page.version, page_index);
    EXPECT_EQ(GetCell(read.page, ListPartialKeys(read.page).front().position.index), "\6key value");
  }

  [[nodiscard]] std::set<std::string> ListAskedNodes(PageIndex page_index) const {
    std::set<std::string> nodes;
    for (const ReceivedRequest& request : requests) {
      if (std::ranges::count(request.pages, page_index) == 0) continue;
      EXPECT_TRUE(nodes.insert(request.node).second) << request.node << " was asked twice";
    }
    return nodes;
  }

  // Starts 20 reads every 100 us, and expects each to have succeeded `completion_timeout` after the last.
  void RunLoad(Duration duration, Duration completion_timeout = 200ms) {
    std::vector<std::pair<const Read*, PageIndex>> reads;
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; Sleep(100us)) {
      for (int count = 0; count < 20; ++count) {
        const PageIndex index = reads.size();
        reads.emplace_back(&StartRead({0, index}), index);
      }
    }
    Sleep(completion_timeout);
    // A pending read still refers to its entry of `reads_`.
    ASSERT_TRUE(std::ranges::none_of(reads_, [](const Read& read) { return read.outcomes.empty(); }))
        << "a read is pending after " << completion_timeout / 1ms << " ms";
    for (const auto& [read, page_index] : reads) ExpectCell(*read, page_index);
    reads_.clear();
  }

  // Expects the reads during each stall to succeed within `completion_timeout`, and later reads to be relayed again.
  void StallEachNode(Duration completion_timeout) {
    for (simulation::Machine* const node : nodes) {
      RunLoad(20ms);
      node->Pause();
      RunLoad(20ms, completion_timeout);
      Sleep(2s);
      const uint64_t relayed_count = CountRelayedRequests();
      RunLoad(20ms);
      EXPECT_GT(CountRelayedRequests(), relayed_count);
      node->Resume();
      Sleep(10s);
    }
  }

  uint64_t CountRelayedRequests() { return simulator_.GetProbeCount("volume.relayed_read"); }

  VolumeOptions options{.site = "site0"};
  std::vector<simulation::Machine*> nodes;
  std::deque<ReceivedRequest> requests;

 private:
  absl::Status HandleRequest(const std::string& node, const pb::ReadBatchRequest& request, pb::ReadBatchReply& reply) {
    const size_t request_index = requests.size();
    ReceivedRequest& received = requests.emplace_back(node, Lsn::FromValue(request.snapshot_lsn()));
    std::string operations;
    AppendInsertCells(
        operations, 0,
        std::vector<std::string_view>{"\2g a hidden cell that is larger than a known key", "\6key value"});
    for (std::string_view input = request.reads(); !input.empty();) {
      const std::optional<BatchedRead> read = ConsumeRead(input);
      if (!read) return absl::InvalidArgumentError("a read is malformed");
      received.pages.push_back(read->page_index);
      Page page{.lsn = kSnapshot, .version = static_cast<uint16_t>(read->page_index)};
      EXPECT_TRUE(ApplyOperations(operations, page));
      if (!hook_(request_index, read->page_index, page)) continue;
      AppendReadResult(received.pages.size() - 1, page, read->query, *reply.mutable_results());
    }
    return absl::OkStatus();
  }

  ReadHook hook_;
  std::deque<Read> reads_;
  BatchReader* reader_ = nullptr;
  simulation::Simulator simulator_;
};

bool ServeRead(size_t /*request_index*/, PageIndex /*page_index*/, Page& /*page*/) { return true; }

TEST_F(BatchReaderTest, BatchSharesRequestsAndReadsAtItsNewestSnapshot) {
  RunTest(ServeRead, [&] {
    std::vector<Read*> reads(1000);
    for (PageIndex index = 0; index < 1000; ++index) reads[index] = &StartRead({0, index}, kSnapshot + index % 7);
    Sleep(10s);
    for (PageIndex index = 0; index < 1000; ++index) ExpectCell(*reads[index], index);
    EXPECT_LT(requests.size(), 30);
    for (const ReceivedRequest& request : requests) {
      EXPECT_EQ(request.snapshot, kSnapshot + 6);
      EXPECT_LE(request.pages.size(), kMaxBatchReadCount);
    }
  });
}

TEST_F(BatchReaderTest, OnlyRefusedReadGoesToAnotherCopy) {
  bool has_refused = false;
  const auto refuse_once = [&](size_t, PageIndex page_index, Page&) {
    return page_index != 3 || std::exchange(has_refused, true);
  };
  RunTest(refuse_once, [&] {
    std::vector<Read*> reads(20);
    for (PageIndex index = 0; index < 20; ++index) reads[index] = &StartRead({0, index});
    Sleep(10s);
    for (PageIndex index = 0; index < 20; ++index) {
      ExpectCell(*reads[index], index);
      EXPECT_EQ(ListAskedNodes(index).size(), index == 3 ? 2 : 1);
    }
  });
}

TEST_F(BatchReaderTest, ReadFailsOnceThreeCopiesHaveRefused) {
  RunTest([](size_t, PageIndex, Page&) { return false; },
          [&] {
            const Read& read = StartRead({0, 1});
            Sleep(100ms);
            EXPECT_EQ(read.outcomes, std::vector{false});
            EXPECT_EQ(ListAskedNodes(1).size(), 3);
          });
}

TEST_F(BatchReaderTest, ReadOfUnknownSegmentFails) {
  RunTest(ServeRead, [&] {
    const Read& read = StartRead({1, 1});
    EXPECT_TRUE(read.outcomes.empty());
    Sleep(1ms);
    EXPECT_EQ(read.outcomes, std::vector{false});
  });
}

TEST_F(BatchReaderTest, ResultAboveSnapshotIsNotUsed) {
  const auto return_newer_page_once = [](size_t request_index, PageIndex, Page& page) {
    if (request_index == 0) page.lsn = kSnapshot + 1;
    return true;
  };
  RunTest(return_newer_page_once, [&] {
    const Read& read = StartRead({0, 1});
    Sleep(10s);
    ExpectCell(read, 1);
    EXPECT_EQ(read.page.lsn, kSnapshot);
  });
}

TEST_F(BatchReaderTest, StalledNodeIsHedgedAndAvoidedAndItsLateReplyIsIgnored) {
  const auto stall_first_request = [](size_t request_index, PageIndex, Page&) {
    if (request_index == 0) Sleep(1s);
    return true;
  };
  RunTest(stall_first_request, [&] {
    Read& read = StartRead({0, 1});
    Sleep(100ms);
    ExpectCell(read, 1);
    // The caller reuses the memory.
    read.page = {};
    for (PageIndex index = 2; index < 50; ++index) StartRead({0, index});
    Sleep(10s);
    EXPECT_EQ(read.outcomes.size(), 1);
    EXPECT_EQ(read.page.lsn, Lsn());
    EXPECT_EQ(std::ranges::count(requests, requests.front().node, &ReceivedRequest::node), 1);
  });
}

TEST_F(BatchReaderTest, HedgeBudgetCountsEveryReadOfABatch) {
  constexpr size_t kBatchCount = 20;
  constexpr PageIndex kBatchReadCount = 100;
  std::set<size_t> delayed_requests;
  const auto delay_every_request = [&](size_t request_index, PageIndex, Page&) {
    if (delayed_requests.insert(request_index).second) Sleep(30ms);
    return true;
  };
  RunTest(delay_every_request, [&] {
    for (size_t batch_index = 0; batch_index < kBatchCount; ++batch_index) {
      for (PageIndex index = 0; index < kBatchReadCount; ++index) StartRead({0, index});
      Sleep(1s);
    }
    size_t sent_read_count = 0;
    for (const ReceivedRequest& request : requests) sent_read_count += request.pages.size();
    // The first batch exhausts the budget, so only its reads are hedged, at most twice each.
    EXPECT_GT(sent_read_count, kBatchCount * kBatchReadCount);
    EXPECT_LE(sent_read_count, (kBatchCount + 2) * kBatchReadCount);
  });
}

TEST_F(BatchReaderTest, LateFirstReplyCountsIfHedgesAreSlower) {
  const auto stall_hedges_longer = [](size_t request_index, PageIndex, Page& page) {
    Sleep(request_index == 0 ? 100ms : 500ms);
    if (request_index > 0) ++page.version;
    return true;
  };
  RunTest(stall_hedges_longer, [&] {
    const Read& read = StartRead({0, 1});
    Sleep(10s);
    ExpectCell(read, 1);
    EXPECT_EQ(ListAskedNodes(1).size(), 3);
  });
}

TEST_F(BatchReaderTest, RepliesAfterFailureAreIgnored) {
  const auto stall_every_request = [](size_t, PageIndex, Page&) {
    Sleep(3s);
    return true;
  };
  RunTest(stall_every_request, [&] {
    const Read& read = StartRead({0, 1});
    Sleep(2s);
    EXPECT_EQ(read.outcomes, std::vector{false});
    Sleep(10s);
    EXPECT_EQ(read.outcomes.size(), 1);
    EXPECT_EQ(read.page.lsn, Lsn());
  });
}

bool ServeReadSlowly(size_t /*request_index*/, PageIndex /*page_index*/, Page& /*page*/) {
  Sleep(100us);
  return true;
}

TEST_F(BatchReaderTest, OnlyLoadGoesThroughRelays) {
  options.min_relayed_node_count = 6;
  RunTest(ServeReadSlowly, [&] {
    const Read& read = StartRead({0, 1});
    Sleep(100ms);
    ExpectCell(read, 1);
    EXPECT_EQ(CountRelayedRequests(), 0);
    RunLoad(50ms);
    EXPECT_GT(CountRelayedRequests(), requests.size() / 2);
  });
}

TEST_F(BatchReaderTest, SmallClusterUsesNoRelays) {
  options.min_relayed_node_count = 7;
  RunTest(ServeReadSlowly, [&] {
    RunLoad(50ms);
    EXPECT_EQ(CountRelayedRequests(), 0);
  });
}

TEST_F(BatchReaderTest, StalledRelayDelaysNoRead) {
  options.min_relayed_node_count = 0;
  RunTest(ServeReadSlowly, [&] { StallEachNode(200ms); });
}

}  // namespace
}  // namespace hexad::volume
