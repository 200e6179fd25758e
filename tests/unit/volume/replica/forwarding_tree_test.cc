#include "volume/replica/forwarding_tree.h"

#include <gtest/gtest.h>

#include <map>

namespace hexad::volume {
namespace {

// The writer is in site a, and makes one LSN durable in each millisecond. A replica's site is its name's first letter.
class ForwardingTreeTest : public testing::Test {
 protected:
  ForwardingTreeTest() {
    for (const char* name : {"a1", "b1", "b2", "c1", "c2"}) AddReplica(name);
    RunFor(100ms);
  }

  [[nodiscard]] TimePoint GetNow() const { return TimePoint(1h) + durable_value_ * 1ms; }

  void AddReplica(const std::string& name) {
    pb::OpenRedoStream request;
    request.set_replica(name);
    request.set_site(name.substr(0, 1));
    request.set_forwarder_address(name);
    request.set_accepts_source(true);
    members_[name] = &tree_.AddMember(request, Lsn::FromValue(durable_value_), [this] { ++change_count_; }, GetNow());
  }

  // Each replica reports every 10 ms. It is current, unless `edit_report` changes that.
  void RunFor(Duration duration,
              const std::function<void(const ForwardingTree::Member&, pb::ReplicaReport&)>& edit_report = nullptr) {
    for (const TimePoint deadline = GetNow() + duration; GetNow() < deadline;) {
      durable_value_ += 10;
      for (const auto& [name, member] : members_) {
        pb::ReplicaReport report;
        report.set_position(durable_value_);
        if (edit_report) edit_report(*member, report);
        tree_.HandleReport(*member, report, GetNow());
      }
    }
  }

  // Each replica, followed by its forwarder.
  [[nodiscard]] std::string DescribeTree() const {
    std::string description;
    for (const auto& [name, member] : members_) {
      description += name + "<" + (member->source == nullptr ? "" : member->source->request.replica()) + " ";
    }
    return description;
  }

  const VolumeOptions options_{.site = "a"};
  int64_t durable_value_ = 0;
  size_t change_count_ = 0;
  ForwardingTree tree_{options_, [this](Lsn position) -> Duration {
                         return (durable_value_ - static_cast<int64_t>(position.GetValue())) * 1ms;
                       }};
  std::map<std::string, ForwardingTree::Member*> members_;
};

constexpr std::string_view kInitialTree = "a1< b1<a1 b2<b1 c1<a1 c2<c1 ";

TEST_F(ForwardingTreeTest, RestartedRootIsALeafUntilItHasBeenWithoutFault) {
  EXPECT_EQ(DescribeTree(), kInitialTree);
  // The writer has not yet noticed the end of the old stream.
  AddReplica("a1");
  RunFor(1s);
  EXPECT_EQ(DescribeTree(), "a1<b1 b1< b2<b1 c1<b1 c2<c1 ");
  RunFor(6s);
  EXPECT_EQ(DescribeTree(), kInitialTree);
}

TEST_F(ForwardingTreeTest, BusyLeafChangesNothing) {
  change_count_ = 0;
  RunFor(5s, [](const ForwardingTree::Member& member, pb::ReplicaReport& report) {
    if (member.request.replica() != "b2") return;
    report.set_position(member.position.GetValue() + 1);
    report.set_is_busy(true);
  });
  EXPECT_EQ(change_count_, 0);
}

TEST_F(ForwardingTreeTest, SlowSourceIsLeftOnlyAtThreeTimesTheLag) {
  const auto run_with_lag = [&](int64_t lag_ms) {
    RunFor(1s, [&](const ForwardingTree::Member& member, pb::ReplicaReport& report) {
      if (member.request.replica() != "b2") return;
      report.set_position(std::max<int64_t>(member.position.GetValue() + 1, durable_value_ - lag_ms));
    });
  };
  run_with_lag(200);
  EXPECT_EQ(DescribeTree(), kInitialTree);
  run_with_lag(300);
  EXPECT_EQ(members_["b2"]->source, nullptr);
}

TEST_F(ForwardingTreeTest, ReplicaThatIsCatchingUpKeepsItsForwarder) {
  RunFor(30s);
  change_count_ = 0;
  int64_t lag_ms = 20'000;
  RunFor(10s, [&](const ForwardingTree::Member& member, pb::ReplicaReport& report) {
    if (member.request.replica() == "b2") report.set_position(durable_value_ - (lag_ms -= 10));
  });
  EXPECT_EQ(change_count_, 0);
}

TEST_F(ForwardingTreeTest, LargeTransactionChangesNothingWhileTheRootReceivesIt) {
  change_count_ = 0;
  RunFor(5s, [](const ForwardingTree::Member& member, pb::ReplicaReport& report) {
    report.set_position(member.position.GetValue());
    report.set_is_receiving_transaction(member.source == nullptr);
  });
  EXPECT_EQ(change_count_, 0);
}

TEST_F(ForwardingTreeTest, LaterLargeTransactionsOfTheSourceDoNotHideAFailedLink) {
  RunFor(300ms, [](const ForwardingTree::Member& member, pb::ReplicaReport& report) {
    const bool is_starved = member.request.replica() == "b2" && member.source != nullptr;
    if (is_starved) report.set_position(member.position.GetValue());
    report.set_is_receiving_transaction(!is_starved);
  });
  EXPECT_EQ(members_["b2"]->source, nullptr);
}

TEST_F(ForwardingTreeTest, SlowLinkOfTheWriterKeepsOneStreamAndChangesTheTreeWithBackoff) {
  change_count_ = 0;
  RunFor(60s, [&](const ForwardingTree::Member& member, pb::ReplicaReport& report) {
    report.set_position(member.position.GetValue() + 5);
    EXPECT_EQ(std::ranges::count(members_, nullptr, [](const auto& entry) { return entry.second->source; }), 1);
  });
  // Without backoff, there would be one every 50 ms.
  EXPECT_LT(change_count_, 100);
}

// As when both are behind the root's backlog. The leaf's starvation is always noticed first.
TEST_F(ForwardingTreeTest, StarvedForwarderAndLeafDoNotOnlyExchangeRoles) {
  bool has_direct_stream = false;
  RunFor(5s, [&](const ForwardingTree::Member& member, pb::ReplicaReport& report) {
    if (member.request.site() != "b") return;
    has_direct_stream |= member.source == nullptr;
    if (has_direct_stream) return;
    report.set_position(member.position.GetValue());
    const bool is_forwarder = member.source->request.site() != "b";
    const bool is_first_lag =
        durable_value_ - static_cast<int64_t>(member.position.GetValue()) <= options_.max_forwarding_lag / 1ms + 20;
    report.set_is_busy(is_forwarder && (is_first_lag || GetNow() - member.source_change_time <= 20ms));
  });
  EXPECT_TRUE(has_direct_stream);
}

TEST_F(ForwardingTreeTest, ForwardedStreamThatHasLastedResetsTheRetryDelay) {
  const auto stall_link = [](const ForwardingTree::Member& member, pb::ReplicaReport& report) {
    if (member.request.replica() == "b2" && member.source != nullptr) report.set_position(member.position.GetValue());
  };
  RunFor(20s, stall_link);
  EXPECT_EQ(members_["b2"]->source, nullptr);
  RunFor(120s);
  EXPECT_EQ(DescribeTree(), kInitialTree);
  RunFor(200ms, stall_link);
  EXPECT_EQ(members_["b2"]->source, nullptr);
  RunFor(options_.silence_timeout);
  EXPECT_EQ(DescribeTree(), kInitialTree);
}

}  // namespace
}  // namespace hexad::volume
