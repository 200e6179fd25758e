// The first line of `hexad status`, from the states of nodes and segments that a controller would have.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "controller/cluster_status.h"
#include "daemon/admin/status_report.h"

namespace hexad {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// One segment on a1, a2, b1, b2, c1 and c2. `states` has a letter for each: verified, unverified, diverged (x), down,
// on an empty disk, refusing its disk, or reporting an old etcd.
StatusReport CreateReport(std::string_view states, pb::ServerStatus::Role role = pb::ServerStatus::STARTING) {
  metadata::VolumeView view{.revision = 1, .volume = pb::VolumeRecord(), .volume_revision = 1};
  pb::Membership& membership = view.memberships.emplace_back();
  for (size_t index = 0; index < states.size(); ++index) {
    pb::NodeRecord& record = view.nodes.emplace_back();
    record.set_site(std::string(1, static_cast<char>('a' + index / 2)));
    record.set_name(fmt::format("{}{}", record.site(), index % 2 + 1));
    record.set_incarnation(states[index] == 'e' ? 2 : 1);
    record.set_refusal(states[index] == 'r' || states[index] == 'o' ? "of a wrong directory" : "");
    record.set_is_etcd_behind(states[index] == 'o');
    pb::Copy& copy = *membership.add_voters();
    copy.set_id(index);
    copy.set_node(record.name());
    copy.set_site(record.site());
    copy.set_incarnation(1);
  }
  controller::ClusterState state;
  EXPECT_EQ(state.ApplyView(view, TimePoint()), absl::OkStatus());
  for (size_t index = 0; index < states.size(); ++index) {
    const char letter = states[index];
    if (letter == 'd' || letter == 'r' || letter == 'o') {
      state.RecordFailure(view.nodes[index].name(), controller::Liveness::kRefusing, TimePoint());
      continue;
    }
    pb::NodeStatus status;
    status.set_incarnation(view.nodes[index].incarnation());
    pb::CopyStatus& copy = *status.add_copies();
    copy.set_copy_id(index);
    copy.set_state(letter == 'v' ? pb::COPY_READY : letter == 'u' ? pb::COPY_UNVERIFIED : pb::COPY_FAILED);
    copy.set_is_diverged(letter == 'x');
    state.RecordReply(view.nodes[index].name(), status, TimePoint(), TimePoint());
  }
  StatusReport report{
      .cluster = controller::BuildStorageStatus(state, {}, TimePoint()), .etcd_member_count = 3, .is_local = true};
  report.servers.emplace_back().set_role(role);
  return report;
}

std::string GetFirstLine(const StatusReport& report) {
  const std::string text = FormatStatusText(report, /*list_all_nodes=*/false);
  EXPECT_NE(report.DescribeHealthProblem(1h), "");
  return text.substr(0, text.find('\n'));
}

TEST(StatusWaitTest, UnverifiedCopiesWaitForASiteOrItsDeclaration) {
  EXPECT_THAT(GetFirstLine(CreateReport("uuuudd")),
              AllOf(HasSubstr("REFUSED: waiting for a read quorum"), HasSubstr("0 verified, 4 unverified and 0 lost"),
                    HasSubstr("`hexad local start site-c` (no risk)"), HasSubstr("`hexad node declare-lost site-c`"),
                    HasSubstr("acknowledged commits are lost")));
  EXPECT_THAT(GetFirstLine(CreateReport("uuudde")), HasSubstr("`hexad node declare-lost b2 c1`"));
}

TEST(StatusWaitTest, DeclarationIsNotOfferedIfItWouldNotHelp) {
  EXPECT_THAT(GetFirstLine(CreateReport("uudddd")),
              AllOf(HasSubstr("`hexad local start site-b site-c`"), Not(HasSubstr("declare-lost"))));
  EXPECT_THAT(GetFirstLine(CreateReport("uueeee")),
              AllOf(HasSubstr("Only the earlier disks of b1, b2, c1, c2"), Not(HasSubstr("declare-lost"))));
}

TEST(StatusWaitTest, ThreeVerifiedCopiesWaitOnlyForAWriteQuorum) {
  StatusReport report = CreateReport("vvvddd", pb::ServerStatus::WRITER);
  report.servers[0].set_write_refusal("too few copies");
  EXPECT_THAT(GetFirstLine(report), AllOf(HasSubstr("write quorum"), HasSubstr("`hexad local start b2 site-c`")));
  report.is_local = false;
  EXPECT_THAT(GetFirstLine(report), HasSubstr("`systemctl start hexad-storage@NAME` for b2 site-c"));
}

TEST(StatusWaitTest, RebuildingWaitsForAController) {
  StatusReport report = CreateReport("vvveee");
  report.surveyed_storage = std::exchange(report.cluster, std::nullopt);
  EXPECT_THAT(GetFirstLine(report), HasSubstr("`hexad local start controller`"));
  report.is_local = false;
  EXPECT_THAT(GetFirstLine(report), HasSubstr("`systemctl start hexad-controller@NAME` for each [[controller]] table"));
}

TEST(StatusWaitTest, GrowthWaitsForAController) {
  StatusReport report = CreateReport("vvvvvv", pb::ServerStatus::WRITER);
  report.surveyed_storage = std::exchange(report.cluster, std::nullopt);
  EXPECT_EQ(DescribeWait(report), "");
  report.is_growth_requested = true;
  EXPECT_THAT(GetFirstLine(report), AllOf(HasSubstr("accepted, but the volume's growth waits for a controller"),
                                          HasSubstr("`hexad local start controller`")));
}

TEST(StatusWaitTest, NamesARefusedDiskEvenWhileWritesAreAccepted) {
  EXPECT_THAT(GetFirstLine(CreateReport("vvvvvr", pb::ServerStatus::WRITER)),
              AllOf(HasSubstr("accepted, but c2 refuses to start, because of a wrong directory"),
                    HasSubstr("`hexad local start c2`")));
}

TEST(StatusWaitTest, OldEtcdComesBeforeItsConsequences) {
  EXPECT_THAT(GetFirstLine(CreateReport("uuoooo")),
              AllOf(HasSubstr("waiting for the current etcd"), Not(HasSubstr("declare-lost"))));
}

TEST(StatusWaitTest, EtcdWithoutALeaderIsNamedWithOrWithoutAWriter) {
  for (const auto role : {pb::ServerStatus::WRITER, pb::ServerStatus::STARTING}) {
    StatusReport report = CreateReport(role == pb::ServerStatus::WRITER ? "vvvvvv" : "dddddd", role);
    report.unhealthy_etcd_members = {"e1", "e2"};
    EXPECT_THAT(GetFirstLine(report), AllOf(HasSubstr("etcd has no majority"), HasSubstr("`hexad local start e1 e2`")));
  }
}

TEST(StatusWaitTest, EtcdMembersThatRunAreNotToBeStarted) {
  StatusReport report = CreateReport("vvvvvv", pb::ServerStatus::WRITER);
  report.unhealthy_etcd_members = {"e1", "e2", "e3"};
  report.running_etcd_members = {"e1"};
  EXPECT_THAT(GetFirstLine(report), HasSubstr("`hexad local start e2 e3`"));
  report.running_etcd_members = {"e1", "e2", "e3"};
  EXPECT_THAT(GetFirstLine(report), AllOf(HasSubstr("check the network"), Not(HasSubstr("hexad local start"))));
}

TEST(StatusWaitTest, ShortestClaimDelayOfRunningServersIsNamed) {
  StatusReport report = CreateReport("vvvvvv", pb::ServerStatus::REPLICA);
  report.servers[0].set_claim_delay_s(35);
  report.servers.push_back(report.servers[0]);
  report.servers[1].set_claim_delay_s(34);
  report.servers.emplace_back().set_role(pb::ServerStatus::DOWN);
  EXPECT_THAT(GetFirstLine(report), HasSubstr("for another 34 s"));
}

TEST(StatusWaitTest, IncompleteLogAndMissingServersAreNamed) {
  StatusReport report = CreateReport("uuuuud", pb::ServerStatus::DOWN);
  EXPECT_THAT(GetFirstLine(report), HasSubstr("`hexad local start server`"));
  report.servers[0].set_role(pb::ServerStatus::RECOVERING);
  report.servers[0].set_recovery_wait_reason("3 records are missing");
  report.servers[0].set_is_log_incomplete(true);
  EXPECT_THAT(GetFirstLine(report), AllOf(HasSubstr("3 records are missing"), HasSubstr("`hexad local start c2`")));
  pb::DataLoss& loss = *report.servers[0].mutable_data_loss();
  loss.set_known_lsn(Lsn(4, 30).GetValue());
  EXPECT_THAT(GetFirstLine(report), AllOf(HasSubstr("Nothing else opens"), Not(HasSubstr("--accept-data-loss"))));
  loss.set_intact_lsn(Lsn(4, 10).GetValue());
  EXPECT_THAT(GetFirstLine(report), AllOf(HasSubstr("`hexad recover --accept-data-loss`"),
                                          HasSubstr("after LSN 4/10: at least 20 redo records")));
}

TEST(StatusWaitTest, UnreadableCopiesNeedARepairAndARestart) {
  EXPECT_THAT(GetFirstLine(CreateReport("ffffvv", pb::ServerStatus::RECOVERING)),
              AllOf(HasSubstr("repair their disks"), HasSubstr("`hexad local start site-a site-b`")));
}

TEST(StatusWaitTest, UnverifiedAndDivergedCopiesAreShownAndUnhealthy) {
  const StatusReport report = CreateReport("vvvuux", pb::ServerStatus::WRITER);
  EXPECT_THAT(FormatStatusText(report, false), HasSubstr("2 unverified, 1 diverged"));
  EXPECT_EQ(ConvertStatusToJson(report)["segments"][0]["copies"][5]["state"], "diverged");
  EXPECT_EQ(CreateReport("vvvvvu", pb::ServerStatus::WRITER).DescribeHealthProblem(1h), "1 copies are unverified");
  EXPECT_EQ(CreateReport("vvvvvv", pb::ServerStatus::WRITER).DescribeHealthProblem(1h), "");
}

TEST(StatusWaitTest, RebuildThatWaitsForDiskSpaceIsNamed) {
  for (const std::string_view states : {"vvvvve", "vvvdde", "vvveee"}) {
    SCOPED_TRACE(states);
    StatusReport report = CreateReport(states, pb::ServerStatus::WRITER);
    if (states != "vvvvve") report.servers[0].set_write_refusal("a segment has three copies");
    report.cluster->add_repairs()->set_node("c2");
    EXPECT_THAT(DescribeWait(report), Not(HasSubstr("disk space")));
    report.cluster->mutable_nodes(5)->set_is_low_on_space(true);
    EXPECT_THAT(GetFirstLine(report),
                AllOf(HasSubstr("the rebuild of 1 copy waits for disk space on c2"), HasSubstr("`hexad node add`"),
                      Not(HasSubstr("no command is needed")), Not(HasSubstr("wait for the repair"))));
  }
}

TEST(StatusWaitTest, CopyThatNoNodeHasSpaceForIsNamed) {
  StatusReport report = CreateReport("vvvvvd", pb::ServerStatus::WRITER);
  report.cluster->mutable_nodes(5)->set_unplaced_copy_count(1);
  EXPECT_THAT(GetFirstLine(report), AllOf(HasSubstr("the rebuild of 1 copy of c2 waits for disk space in site c"),
                                          HasSubstr("`hexad node add`"), HasSubstr("also ends the wait")));
  report.cluster->mutable_nodes(5)->set_is_draining(true);
  EXPECT_THAT(GetFirstLine(report), HasSubstr("`hexad node drain c2 --cancel`"));
}

TEST(StatusWaitTest, StaleControllerSaysUnknown) {
  StatusReport report = CreateReport("vvvvvv", pb::ServerStatus::WRITER);
  report.cluster->set_unknown_reason("it cannot read etcd");
  EXPECT_THAT(FormatStatusText(report, false),
              AllOf(HasSubstr("Unknown: it cannot read etcd"), Not(HasSubstr("6 live copies"))));
  EXPECT_EQ(report.DescribeHealthProblem(1h), "it cannot read etcd");
}

}  // namespace
}  // namespace hexad
