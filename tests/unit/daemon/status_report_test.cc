#include "daemon/admin/status_report.h"

#include <nlohmann/json.hpp>

#include "unit/config/test_support.h"

namespace hexad {
namespace {

using testing::HasSubstr;

pb::ServerStatus CreateServer(const std::string& name, pb::ServerStatus::Role role, uint32_t epoch) {
  pb::ServerStatus status;
  status.set_name(name);
  status.set_role(role);
  status.set_epoch(epoch);
  status.set_redo_bytes_sent(uint64_t{epoch} << 40);
  return status;
}

TEST(StatusReportTest, IgnoresWriterOfOlderEpoch) {
  const StatusReport report{
      .servers = {CreateServer("old", pb::ServerStatus::WRITER, 2), CreateServer("new", pb::ServerStatus::WRITER, 4)}};
  const nlohmann::json json = ConvertStatusToJson(report);
  EXPECT_EQ(json["writer"], "new");
  EXPECT_EQ(json["servers"][0]["role"], "writer");
  EXPECT_EQ(json["redo_bytes_sent"], uint64_t{4} << 40);
  EXPECT_EQ(FindWriter({CreateServer("old", pb::ServerStatus::WRITER, 2),
                        CreateServer("new", pb::ServerStatus::RECOVERING, 3)}),
            nullptr);
}

TEST(StatusReportTest, ProxyOfADeposedWriterDoesNotFollowTheWriter) {
  StatusReport report{
      .servers = {CreateServer("old", pb::ServerStatus::WRITER, 2), CreateServer("new", pb::ServerStatus::WRITER, 4)}};
  ClusterConfig config;
  for (const std::string name : {"stale", "current", "down"}) {
    config.processes.push_back({.kind = ProcessKind::kProxy, .name = name});
  }
  for (const auto& [server_index, name] : {std::pair(0, "stale"), std::pair(0, "current"), std::pair(1, "current")}) {
    pb::ServerStatus::Proxy& proxy = *report.servers[server_index].add_proxies();
    proxy.set_name(name);
    proxy.set_session_count(5);
  }
  report.proxies = ListProxyStatuses(config, report.servers);
  EXPECT_THAT(FormatStatusText(report, false), HasSubstr("1/3 follow the writer, 15 sessions; not stale, down"));
  EXPECT_EQ(ConvertStatusToJson(report)["proxies"][1]["session_count"], 10);
}

TEST(StatusReportTest, ReportsWithoutControllerOrEtcd) {
  const StatusReport report{.servers = {CreateServer("server-a1", pb::ServerStatus::REPLICA, 2)},
                            .etcd_member_count = 3,
                            .unhealthy_etcd_members = {"e1", "e2"}};
  const nlohmann::json json = ConvertStatusToJson(report);
  EXPECT_TRUE(json["writer"].is_null());
  EXPECT_TRUE(json["min_live_copies"].is_null());
  EXPECT_THAT(FormatStatusText(report, false),
              testing::AllOf(HasSubstr("etcd has no majority"), HasSubstr("NONE REPLIES")));
}

// The controller still has the last reply of a writer that has stepped down.
TEST(StatusReportTest, IsNotWritableWithoutAWriterWhateverTheControllerSays) {
  StatusReport report{.servers = {CreateServer("server-a1", pb::ServerStatus::REPLICA, 2)}};
  report.cluster.emplace().add_blocked_segments(0);
  report.cluster->set_has_volume(true);
  EXPECT_EQ(report.GetWriteRefusal(), "no server is the writer");
}

TEST(StatusReportTest, NamesCauseOfRefusalAndRepairTime) {
  StatusReport report{.servers = {CreateServer("server-a1", pb::ServerStatus::WRITER, 2)},
                      .cluster = pb::ClusterStatus()};
  report.servers[0].set_write_refusal("too few copies");
  for (uint32_t segment = 0; segment < 100; ++segment) report.cluster->add_blocked_segments(segment);
  report.cluster->add_blocking_nodes("storage-b2");
  pb::ClusterStatus::Repair& repair = *report.cluster->add_repairs();
  repair.set_copied_bytes(kGibibyte);
  repair.set_total_bytes(10 * kGibibyte);
  repair.set_remaining_seconds(11.2);
  EXPECT_THAT(FormatStatusText(report, false),
              testing::AllOf(HasSubstr("REFUSED: too few copies"), HasSubstr("10, 11 and 88 more"),
                             HasSubstr("storage-b2"), HasSubstr("1 copy being built, 1GiB of 10GiB, about 12s left")));
}

TEST(StatusReportTest, IsHealthyOnlyOnceEveryProcessHasReportedRecently) {
  StatusReport report{.servers = {CreateServer("server-a1", pb::ServerStatus::WRITER, 2),
                                  CreateServer("server-b1", pb::ServerStatus::STARTING, 2)},
                      .cluster = pb::ClusterStatus(),
                      .etcd_member_count = 3,
                      .unhealthy_etcd_members = {"etcd-c1"}};
  pb::ClusterStatus& cluster = *report.cluster;
  cluster.set_controller("controller-a");
  cluster.set_min_live_copies(5);
  cluster.set_volume_epoch(2);
  cluster.set_node_report_age_seconds(0.4);
  pb::ClusterStatus::Node& node = *cluster.add_nodes();
  node.set_name("storage-a1");
  node.set_state("refusing");

  EXPECT_EQ(report.DescribeHealthProblem(1s), "etcd-c1 is not healthy");
  report.unhealthy_etcd_members.clear();
  EXPECT_EQ(report.DescribeHealthProblem(1s), "the role of server-b1 is starting");
  report.servers[1].set_role(pb::ServerStatus::REPLICA);
  EXPECT_EQ(report.DescribeHealthProblem(1s), "server-b1 is not attached to the writer");
  report.servers[0].add_replicas()->set_name("server-b1");
  EXPECT_EQ(report.DescribeHealthProblem(1s), "no active controller replies");
  cluster.set_active_controller("controller-a");
  EXPECT_EQ(report.DescribeHealthProblem(1s), "the state of storage-a1 is refusing");
  node.set_state("up");
  EXPECT_EQ(report.DescribeHealthProblem(1s), "a segment has 5 live copies");
  cluster.set_min_live_copies(6);
  EXPECT_EQ(report.DescribeHealthProblem(100ms), "the controller's view is not current");
  EXPECT_EQ(report.DescribeHealthProblem(1s), "");
  node.set_site("a");
  node.set_is_low_on_space(true);
  EXPECT_EQ(report.DescribeHealthProblem(1s), "storage-a1 is low on disk space; delete data, or add a node to site a");
  node.set_invalid_page_count(2);
  EXPECT_THAT(report.DescribeHealthProblem(1s), testing::HasSubstr("storage-a1 holds 2 pages to which"));
}

TEST(StatusReportTest, JsonNamesActiveControllerOnlyIfItReplies) {
  StatusReport report;
  pb::ClusterStatus& cluster = report.cluster.emplace();
  cluster.set_controller("controller-a");
  cluster.set_active_controller("controller-a");
  EXPECT_EQ(ConvertStatusToJson(report)["active_controller"], "controller-a");
  cluster.set_controller("controller-b");
  EXPECT_EQ(ConvertStatusToJson(report)["active_controller"], "");
}

}  // namespace
}  // namespace hexad
