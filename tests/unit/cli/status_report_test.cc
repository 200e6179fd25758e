#include "cli/admin/status_report.h"

#include <nlohmann/json.hpp>

#include "unit/cli/test_support.h"

namespace hexad::cli {
namespace {

using testing::HasSubstr;

pb::ServerStatus CreateServer(const std::string& name, const std::string& role, uint32_t epoch) {
  pb::ServerStatus status;
  status.set_name(name);
  status.set_role(role);
  status.set_epoch(epoch);
  status.set_redo_bytes_sent(uint64_t{epoch} << 40);
  return status;
}

TEST(StatusReportTest, IgnoresWriterOfOlderEpoch) {
  const StatusReport report{.servers = {CreateServer("old", "writer", 2), CreateServer("new", "writer", 4)}};
  const nlohmann::json json = ConvertStatusToJson(report);
  EXPECT_EQ(json["writer"], "new");
  EXPECT_EQ(json["redo_bytes_sent"], uint64_t{4} << 40);
  EXPECT_EQ(FindWriter({CreateServer("old", "writer", 2), CreateServer("new", "recovering", 3)}), nullptr);
}

TEST(StatusReportTest, ReportsWithoutControllerOrEtcd) {
  const StatusReport report{.servers = {CreateServer("server-a1", "replica", 2)},
                            .etcd_member_count = 3,
                            .unhealthy_etcd_members = {"e1", "e2"}};
  const nlohmann::json json = ConvertStatusToJson(report);
  EXPECT_TRUE(json["writer"].is_null());
  EXPECT_TRUE(json["min_live_copies"].is_null());
  EXPECT_THAT(FormatStatusText(report, false),
              testing::AllOf(HasSubstr("etcd has no majority"), HasSubstr("NONE REPLIES")));
}

TEST(StatusReportTest, NamesCauseOfRefusalAndRepairTime) {
  StatusReport report{.servers = {CreateServer("server-a1", "writer", 2)}, .cluster = pb::ClusterStatus()};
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

}  // namespace
}  // namespace hexad::cli
