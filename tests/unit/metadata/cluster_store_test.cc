#include "metadata/cluster_store.h"

#include <functional>

#include "metadata/history.h"
#include "metadata/keys.h"
#include "metadata/lost_copies.h"
#include "metadata/volume_reader.h"
#include "runtime/fiber.h"
#include "simulation/simulator.h"
#include "unit/runtime/test_support.h"

namespace hexad::metadata {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::IsEmpty;

// Counts the keys that etcd would load, which it does before it filters by revision.
class ObservedStore : public KeyValueStore {
 public:
  explicit ObservedStore(KeyValueStore& store) : store_(store) {}

  absl::StatusOr<KeyValueResult> Execute(const KeyValueTransaction& transaction, TimePoint deadline) override {
    if (before_transaction) {
      before_transaction();
    }
    ++transaction_count;
    for (const KeyValueTransaction::Read& read : transaction.reads) {
      loaded_key_count += GetValue(store_.Execute({.reads = {{read.key, read.is_prefix}}}, deadline)).reads[0].size();
    }
    if (!transaction.writes.empty() && is_ambiguous_write_applied) {
      if (*std::exchange(is_ambiguous_write_applied, std::nullopt)) GetValue(store_.Execute(transaction, deadline));
      return absl::UnknownError("a comparison failed, possibly because of a duplicate");
    }
    return store_.Execute(transaction, deadline);
  }

  // If set, the next write ends with an unknown outcome.
  std::optional<bool> is_ambiguous_write_applied;
  std::function<void()> before_transaction;
  size_t transaction_count = 0;
  size_t loaded_key_count = 0;

 private:
  KeyValueStore& store_;
};

std::vector<SegmentId> ListSegments(const std::vector<pb::Membership>& memberships) {
  std::vector<SegmentId> segments;
  std::ranges::transform(memberships, std::back_inserter(segments), &pb::Membership::segment);
  return segments;
}

class ClusterStoreTest : public testing::Test {
 protected:
  static pb::NodeRecord MakeNode(const std::string& name, uint64_t incarnation = 1) {
    pb::NodeRecord node;
    node.set_name(name);
    node.set_site("a");
    node.set_incarnation(incarnation);
    return node;
  }

  static pb::WalPosition MakePosition(uint64_t incarnation, uint64_t position, uint64_t run_id = 0) {
    pb::WalPosition result;
    result.set_run_id(run_id);
    result.set_incarnation(incarnation);
    result.set_position(position);
    return result;
  }

  void Register(const pb::NodeRecord& node) { GetValue(writer_.RegisterNode(node, kNoDeadline)); }

  Revision Commit(ControllerUpdate update) {
    update.controller_revision = controller_revision_;
    return controller_revision_ = GetValue(writer_.ApplyControllerUpdate(update, kNoDeadline));
  }

  Revision SetVoters(SegmentId segment, const std::vector<std::string>& nodes) {
    pb::Membership& membership = memberships_[segment];
    const pb::Membership previous = membership;
    membership.set_segment(segment);
    membership.set_epoch(previous.epoch() + 1);
    membership.clear_voters();
    for (const std::string& node : nodes) {
      membership.add_voters()->set_node(node);
    }
    return Commit({.memberships = {{previous, membership}}});
  }

  // Segment i is on nodes i % 100 and (i + 1) % 100.
  void CreateLargeVolume() {
    for (int index = 0; index < 100; ++index) {
      Register(MakeNode(fmt::format("n{}", index)));
    }
    for (SegmentId segment = 0; segment < 4000; ++segment) {
      SetVoters(segment, {fmt::format("n{}", segment % 100), fmt::format("n{}", (segment + 1) % 100)});
    }
  }

  pb::WalPosition ReadPosition(const std::string& node) {
    return GetValue(reader_.ReadNodeRegistration(node, kNoDeadline)).wal_position;
  }

  simulation::Simulator simulator_;
  KeyValueStore& store_ = simulator_.GetKeyValueStore().GetDirectClient();
  ObservedStore observed_{store_};
  ClusterStore reader_{observed_};
  ClusterStore writer_{store_};
  Revision controller_revision_ = 0;
  std::map<SegmentId, pb::Membership> memberships_;
};

// The reader knows segment 0 and five later revisions, of which a backup has none.
class VolumeReaderTest : public ClusterStoreTest {
 protected:
  void SetUp() override {
    AddSegment(0, /*term_id=*/1);
    backup_ = simulator_.GetKeyValueStore().TakeSnapshot();
    backup_controller_revision_ = controller_revision_;
    AdvanceRevision();
  }

  void AddSegment(SegmentId segment, uint64_t term_id) {
    pb::MetadataHistory history = GetValue(writer_.ReadVolume(0, kNoDeadline)).history;
    EnterTerm(term_id, history);
    pb::Membership membership;
    membership.set_segment(segment);
    Commit({.memberships = {{{}, membership}}, .history = history});
  }

  void AdvanceRevision() {
    for (int count = 0; count < 5; ++count) Commit({});
  }

  void RestoreBackup() {
    simulator_.GetKeyValueStore().RestoreSnapshot(*backup_);
    controller_revision_ = backup_controller_revision_;
  }

  absl::Status ReadChanges() {
    HEXAD_ASSIGN_OR_RETURN(view_, volume_reader_.ReadChanges(view_.revision, view_.history, kNoDeadline));
    return absl::OkStatus();
  }

  VolumeReader volume_reader_{reader_};
  VolumeView view_;
  std::optional<simulation::SimulatedKeyValueStore::Snapshot> backup_;
  Revision backup_controller_revision_ = 0;
};

TEST_F(VolumeReaderTest, ReturnsRecordsAtReusedRevisionsAfterSeeingEtcdBehind) {
  simulator_.RunFiber([&](Environment&) {
    ASSERT_EQ(ReadChanges(), absl::OkStatus());
    RestoreBackup();
    EXPECT_EQ(ReadChanges().code(), StatusCode::kOutOfRange);
    Register(MakeNode("n0"));
    AdvanceRevision();
    ASSERT_EQ(ReadChanges(), absl::OkStatus());
    EXPECT_EQ(view_.nodes.size(), 1);
    ASSERT_EQ(ReadChanges(), absl::OkStatus());
    EXPECT_THAT(view_.nodes, IsEmpty());
  });
}

TEST_F(VolumeReaderTest, ReturnsMembershipsAtReusedRevisionsAfterAPause) {
  simulator_.RunFiber([&](Environment&) {
    ASSERT_EQ(ReadChanges(), absl::OkStatus());
    Sleep(2s);
    RestoreBackup();
    AddSegment(1, /*term_id=*/2);
    AdvanceRevision();
    ASSERT_EQ(ReadChanges(), absl::OkStatus());
    EXPECT_THAT(ListSegments(view_.memberships), ElementsAre(0, 1));
  });
}

TEST_F(VolumeReaderTest, ReturnsOnlyChangesAfterANewTermOrAPauseAlone) {
  simulator_.RunFiber([&](Environment&) {
    ASSERT_EQ(ReadChanges(), absl::OkStatus());
    AddSegment(1, /*term_id=*/2);
    ASSERT_EQ(ReadChanges(), absl::OkStatus());
    EXPECT_THAT(ListSegments(view_.memberships), ElementsAre(1));
    Sleep(2s);
    AddSegment(2, /*term_id=*/2);
    ASSERT_EQ(ReadChanges(), absl::OkStatus());
    EXPECT_THAT(ListSegments(view_.memberships), ElementsAre(2));
  });
}

TEST_F(ClusterStoreTest, ReadsOnlyWhatChangedSinceKnownRevision) {
  CreateLargeVolume();
  VolumeView view = GetValue(reader_.ReadVolume(0, kNoDeadline));
  EXPECT_EQ(view.memberships.size(), 4000);
  EXPECT_EQ(view.nodes.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(ListSegments(view.memberships)));

  observed_.transaction_count = observed_.loaded_key_count = 0;
  view = GetValue(reader_.ReadVolume(view.revision, kNoDeadline));
  EXPECT_THAT(view.memberships, IsEmpty());
  EXPECT_EQ(observed_.transaction_count, 1);
  EXPECT_LT(observed_.loaded_key_count, 150);

  SetVoters(3999, {"n1"});
  SetVoters(7, {"n1"});
  Register(MakeNode("n5", 2));
  observed_.loaded_key_count = 0;
  view = GetValue(reader_.ReadVolume(view.revision, kNoDeadline));
  EXPECT_THAT(ListSegments(view.memberships), ElementsAre(7, 3999));
  ASSERT_EQ(view.nodes.size(), 1);
  EXPECT_EQ(view.nodes[0].incarnation(), 2);
  EXPECT_LT(observed_.loaded_key_count, 500);
}

TEST_F(ClusterStoreTest, VolumeViewIsAtomicWhileSegmentsKeepChanging) {
  CreateLargeVolume();
  const Revision known_revision = controller_revision_;
  std::vector<SegmentId> changed;
  observed_.before_transaction = [&] { SetVoters(changed.emplace_back(changed.size() * kSegmentsPerGroup), {"n1"}); };
  const VolumeView view = GetValue(reader_.ReadVolume(known_revision, kNoDeadline));
  EXPECT_EQ(view.revision, controller_revision_);
  EXPECT_EQ(ListSegments(view.memberships), changed);
}

TEST_F(ClusterStoreTest, NodeViewCostDependsOnlyOnItsCopies) {
  CreateLargeVolume();
  NodeView view = GetValue(reader_.ReadNodeView("n1", kNoDeadline));
  EXPECT_EQ(view.memberships.size(), 80);
  ASSERT_EQ(view.peers.size(), 2);
  EXPECT_EQ(view.peers[0].name(), "n0");
  EXPECT_LT(observed_.loaded_key_count, 300);

  observed_.transaction_count = 0;
  EXPECT_EQ(GetValue(reader_.ReadNodeView("n1", kNoDeadline)).peers.size(), 2);
  EXPECT_EQ(observed_.transaction_count, 1);

  Register(MakeNode("n0", 9));
  EXPECT_EQ(GetValue(reader_.ReadNodeView("n1", kNoDeadline)).peers[0].incarnation(), 9);
}

TEST_F(ClusterStoreTest, NodeViewIsAtomicWhileItsSegmentsChange) {
  SetVoters(0, {"x"});
  int step = 0;
  observed_.before_transaction = [&] {
    if (++step == 2) {
      SetVoters(0, {"y"});
      SetVoters(1, {"x"});
    }
  };
  EXPECT_THAT(ListSegments(GetValue(reader_.ReadNodeView("x", kNoDeadline)).memberships), ElementsAre(1));
}

TEST_F(ClusterStoreTest, NodeWithThousandsOfSegmentsSeesOnlyItsOwn) {
  for (SegmentId segment = 0; segment < 9000; ++segment) {
    SetVoters(segment, {segment == 5 ? "y" : "x"});
  }
  EXPECT_EQ(GetValue(reader_.ReadNodeView("x", kNoDeadline)).memberships.size(), 8999);
}

TEST_F(ClusterStoreTest, ControllerUpdateNeedsLatestControllerAndVolumeRevisions) {
  const Revision stale_revision = Commit({});
  const Revision volume_revision = Commit({.volume_revision = 0, .new_volume = pb::VolumeRecord()});
  EXPECT_TRUE(
      absl::IsAborted(writer_.ApplyControllerUpdate({.controller_revision = stale_revision}, kNoDeadline).status()));

  const Revision raised_revision = GetValue(reader_.UpdateVolume({}, {}, volume_revision, 0, kNoDeadline));
  const ControllerUpdate update{.controller_revision = controller_revision_, .volume_revision = volume_revision};
  EXPECT_TRUE(absl::IsAborted(writer_.ApplyControllerUpdate(update, kNoDeadline).status()));
  EXPECT_TRUE(absl::IsAborted(writer_.UpdateLease({}, volume_revision, kNoDeadline)));
  EXPECT_THAT(writer_.UpdateLease({}, raised_revision, kNoDeadline), IsOk());
  EXPECT_TRUE(absl::IsAborted(writer_.UpdateVolume({}, {}, raised_revision, raised_revision, kNoDeadline).status()));
}

TEST_F(ClusterStoreTest, RefusesOlderFormatUntilItIsRaised) {
  const Revision revision = GetValue(store_.Execute({.writes = {{kFormatKey, "1"}}}, kNoDeadline)).revision;
  EXPECT_THAT(writer_.ReadVolume(0, kNoDeadline).status(), HasError(StatusCode::kFailedPrecondition, "version 1"));
  EXPECT_THAT(writer_.RequestSwitchover({}, kNoDeadline), HasError(StatusCode::kFailedPrecondition, "version 1"));
  EXPECT_THAT(writer_.RequestSwitchover({}, kNoDeadline), HasError(StatusCode::kFailedPrecondition, "version 1"));
  EXPECT_EQ(GetValue(store_.Execute({}, kNoDeadline)).revision, revision);

  const ControllerView stale_view = GetValue(writer_.ReadController(kNoDeadline));
  GetValue(store_.Execute({.writes = {{kControllerKey, ""}}}, kNoDeadline));
  EXPECT_THAT(writer_.RaiseFormatVersion(stale_view, kNoDeadline), HasError(StatusCode::kAborted, "controller"));
  EXPECT_THAT(writer_.RaiseFormatVersion(GetValue(writer_.ReadController(kNoDeadline)), kNoDeadline), IsOk());
  EXPECT_EQ(GetValue(writer_.ReadController(kNoDeadline)).older_format_revision, 0);
  EXPECT_THAT(writer_.RequestSwitchover({}, kNoDeadline), IsOk());
}

TEST_F(ClusterStoreTest, RefusesNewerFormatAndWritesNothing) {
  Register(MakeNode("x"));
  const Revision revision = GetValue(store_.Execute({.writes = {{kFormatKey, "99"}}}, kNoDeadline)).revision;
  EXPECT_THAT(writer_.ReadVolume(0, kNoDeadline).status(), HasError(StatusCode::kFailedPrecondition, "version 99"));
  EXPECT_THAT(writer_.RequestSwitchover({}, kNoDeadline), HasError(StatusCode::kFailedPrecondition, "version 99"));
  EXPECT_THAT(writer_.RequestSwitchover({}, kNoDeadline), HasError(StatusCode::kFailedPrecondition, "version 99"));
  EXPECT_EQ(GetValue(store_.Execute({}, kNoDeadline)).revision, revision);
}

TEST_F(ClusterStoreTest, WalPositionBelongsToOneIncarnation) {
  Register(MakeNode("x"));
  Commit({.wal_positions = {{"x", MakePosition(1, 60)}}});
  EXPECT_EQ(ReadPosition("x").position(), 60);
  Register(MakeNode("x", 2));
  EXPECT_EQ(ReadPosition("x").incarnation(), 2);
  EXPECT_EQ(ReadPosition("x").position(), 0);
}

class LateWalPositionTest : public ClusterStoreTest {
 protected:
  void StartRun(uint64_t incarnation, uint64_t position, uint64_t run_id) {
    Register(MakeNode("x", incarnation));
    const RegisteredRun previous = GetValue(reader_.ReadRun("x", kNoDeadline));
    ASSERT_THAT(writer_.ReplaceRun("x", previous, MakePosition(incarnation, position, run_id), kNoDeadline), IsOk());
  }
  // These two are for incarnation 1.
  void SavePosition(uint64_t position, uint64_t run_id) {
    Commit({.wal_positions = {{"x", MakePosition(1, position, run_id)}}});
  }
  uint64_t ReadKnownPosition() { return GetValue(reader_.ReadKnownWalPosition("x", 1, kNoDeadline)); }
};

TEST_F(LateWalPositionTest, PositionOfIntactDiskIsRequiredInFull) {
  StartRun(1, 10, /*run_id=*/7);
  SavePosition(60, /*run_id=*/7);
  EXPECT_EQ(ReadKnownPosition(), 60);
  StartRun(1, 80, /*run_id=*/8);
  EXPECT_EQ(ReadPosition("x").position(), 60);
  SavePosition(70, /*run_id=*/7);
  EXPECT_EQ(ReadKnownPosition(), 70);
  EXPECT_EQ(ReadPosition("x").position(), 70);
}

TEST_F(LateWalPositionTest, PositionOfEarlierRunIsLimitedToStartPosition) {
  StartRun(1, 10, /*run_id=*/7);
  StartRun(1, 62, /*run_id=*/8);
  SavePosition(70, /*run_id=*/7);
  EXPECT_EQ(ReadKnownPosition(), 62);
  EXPECT_EQ(ReadPosition("x").position(), 62);
  StartRun(1, 64, /*run_id=*/9);
  EXPECT_EQ(ReadKnownPosition(), 64);
  SavePosition(65, /*run_id=*/9);
  EXPECT_EQ(ReadKnownPosition(), 65);
  EXPECT_EQ(ReadPosition("x").position(), 65);
}

TEST_F(LateWalPositionTest, RunOnAnotherDiskLimitsNoPosition) {
  StartRun(1, 10, /*run_id=*/7);
  StartRun(2, 5, /*run_id=*/8);
  SavePosition(70, /*run_id=*/7);
  EXPECT_EQ(ReadKnownPosition(), 70);
  for (uint64_t incarnation = 3; incarnation < 20; ++incarnation) StartRun(incarnation, 5, 100 + incarnation);
  EXPECT_EQ(GetValue(reader_.ReadRun("x", kNoDeadline)).start_positions.size(), 8);
  EXPECT_EQ(ReadKnownPosition(), 70);
}

TEST_F(ClusterStoreTest, RunIsReplacedOnlyByItsDirectSuccessor) {
  const RegisteredRun no_run = GetValue(reader_.ReadRun("x", kNoDeadline));
  EXPECT_EQ(no_run.run_id, 0);
  ASSERT_THAT(writer_.ReplaceRun("x", no_run, MakePosition(1, 0, 7), kNoDeadline), IsOk());
  EXPECT_TRUE(absl::IsAborted(writer_.ReplaceRun("x", no_run, MakePosition(1, 0, 8), kNoDeadline)));
  EXPECT_EQ(GetValue(reader_.ReadRun("x", kNoDeadline)).run_id, 7);
}

TEST_F(ClusterStoreTest, RefusesRemovalOfNodeThatGetsCopyConcurrently) {
  Register(MakeNode("x"));
  observed_.before_transaction = [&] {
    // The first two transactions read the node's record and its index.
    if (observed_.transaction_count != 2) return;
    pb::Membership membership;
    membership.set_epoch(1);
    membership.add_voters()->set_node("x");
    Commit({.memberships = {{pb::Membership(), membership}}, .history = pb::MetadataHistory()});
  };
  EXPECT_THAT(reader_.RemoveNode("x", kNoDeadline), HasError(StatusCode::kFailedPrecondition, "drain it first"));
}

TEST_F(ClusterStoreTest, RemovesOnlyNodeWithoutCopies) {
  const auto read_node = [&] { return *GetValue(reader_.ReadNodeRegistration("x", kNoDeadline)).node; };
  Register(MakeNode("x"));
  SetVoters(0, {"x"});
  ASSERT_THAT(writer_.SetNodeDraining("x", true, kNoDeadline), IsOk());
  Register(MakeNode("x"));
  EXPECT_TRUE(read_node().is_draining());
  EXPECT_THAT(writer_.RemoveNode("x", kNoDeadline), HasError(StatusCode::kFailedPrecondition, "drain it first"));

  SetVoters(0, {"y"});
  ASSERT_THAT(writer_.RemoveNode("x", kNoDeadline), IsOk());
  EXPECT_TRUE(read_node().is_removed());
  for (const uint64_t incarnation : {1, 2}) {
    EXPECT_THAT(writer_.RegisterNode(MakeNode("x", incarnation), kNoDeadline).status(),
                HasError(StatusCode::kFailedPrecondition, "has been removed"));
  }
  ASSERT_THAT(writer_.ReadmitNode("x", kNoDeadline), IsOk());
  EXPECT_TRUE(read_node().is_removed());
  Register(MakeNode("x"));
  EXPECT_FALSE(read_node().is_removed() || read_node().is_draining());
}

TEST_F(ClusterStoreTest, DeclaredNodeLosesItsCopiesUntilItRegistersAgain) {
  pb::Copy copy;
  copy.set_incarnation(1);
  const auto is_lost = [&] { return IsCopyLost(copy, *GetValue(reader_.ReadNodeRegistration("x", kNoDeadline)).node); };
  EXPECT_THAT(writer_.DeclareNodeLost("x", kNoDeadline), HasError(StatusCode::kNotFound, "node x"));
  Register(MakeNode("x", 1));
  EXPECT_FALSE(is_lost());
  ASSERT_THAT(writer_.DeclareNodeLost("x", kNoDeadline), IsOk());
  EXPECT_TRUE(is_lost());
  Register(MakeNode("x", 2));
  EXPECT_TRUE(is_lost());
  Register(MakeNode("x", 1));
  EXPECT_FALSE(is_lost());
}

TEST_F(ClusterStoreTest, StoredUserWhoseNameIsNotUtf8HidesNoOther) {
  Commit({.volume_revision = 0, .new_volume = pb::VolumeRecord()});
  pb::User user;
  for (const char* name : {"jos\xe9", "jos\xc3\xa9"}) {
    user.set_name(name);
    GetValue(store_.Execute({.writes = {{kUserPrefix + user.name(), user.SerializeAsString()}}}, kNoDeadline));
  }
  EXPECT_THAT(GetValue(reader_.ListUsers(kNoDeadline)), ElementsAre(testing::Property(&pb::User::name, user.name())));
}

TEST_F(ClusterStoreTest, UsersAreUnavailableWithoutVolume) {
  Commit({});
  EXPECT_THAT(reader_.ListUsers(kNoDeadline).status(), HasError(StatusCode::kUnavailable, "no volume"));
  ASSERT_THAT(writer_.CreateInitialUser("verifier", kNoDeadline), IsOk());
  EXPECT_THAT(reader_.ListUsers(kNoDeadline).status(), HasError(StatusCode::kUnavailable, "no volume"));
  EXPECT_EQ(GetValue(reader_.ListEditableUsers(kNoDeadline)).size(), 1);
  for (const char* key : {kRebuildKey, kRestoreKey}) {
    GetValue(store_.Execute({.writes = {{key}}}, kNoDeadline));
    EXPECT_THAT(reader_.ListEditableUsers(kNoDeadline).status(), HasError(StatusCode::kUnavailable, "no volume"));
    EXPECT_THAT(writer_.RemoveUser("hexad", kNoDeadline), HasError(StatusCode::kUnavailable, "no volume"));
    GetValue(store_.Execute({.writes = {{.key = key, .is_deletion = true}}}, kNoDeadline));
  }
  Commit({.volume_revision = 0, .new_volume = pb::VolumeRecord()});
  EXPECT_EQ(GetValue(reader_.ListUsers(kNoDeadline)).size(), 1);
}

TEST_F(ClusterStoreTest, CreatesUserOnlyOnce) {
  simulator_.RunFiber([&](Environment&) {
    Commit({.volume_revision = 0, .new_volume = pb::VolumeRecord()});
    pb::User user;
    user.set_name("ada");
    ASSERT_THAT(reader_.CreateUser(user, kNoDeadline), IsOk());
    user.set_is_read_only(true);
    EXPECT_THAT(writer_.CreateUser(user, kNoDeadline), HasError(StatusCode::kAlreadyExists, "ada"));
    EXPECT_FALSE(GetValue(reader_.ListUsers(kNoDeadline)).at(0).is_read_only());
    ASSERT_THAT(writer_.SaveUser(user, kNoDeadline), IsOk());
    EXPECT_TRUE(GetValue(reader_.ListUsers(kNoDeadline)).at(0).is_read_only());
  });
}

TEST_F(ClusterStoreTest, StaleSaveDoesNotRestoreRemovedUser) {
  simulator_.RunFiber([&](Environment&) {
    Commit({.volume_revision = 0, .new_volume = pb::VolumeRecord()});
    pb::User user;
    user.set_name("ada");
    ASSERT_THAT(writer_.CreateUser(user, kNoDeadline), IsOk());
    ASSERT_THAT(writer_.RemoveUser("ada", kNoDeadline), IsOk());
    EXPECT_THAT(writer_.RemoveUser("ada", kNoDeadline), HasError(StatusCode::kNotFound, "ada"));
    EXPECT_THAT(writer_.SaveUser(user, kNoDeadline), HasError(StatusCode::kNotFound, "ada"));
    EXPECT_TRUE(GetValue(reader_.ListUsers(kNoDeadline)).empty());
    pb::User successor = user;
    successor.set_id(1);
    ASSERT_THAT(writer_.CreateUser(successor, kNoDeadline), IsOk());
    EXPECT_THAT(writer_.SaveUser(user, kNoDeadline), HasError(StatusCode::kNotFound, "ada"));
  });
}

TEST_F(ClusterStoreTest, ControllerDoesNotRestoreRemovedInitialUser) {
  simulator_.RunFiber([&](Environment&) {
    Commit({.volume_revision = 0, .new_volume = pb::VolumeRecord()});
    ASSERT_THAT(writer_.CreateInitialUser("verifier", kNoDeadline), IsOk());
    const pb::User user = GetValue(reader_.ListUsers(kNoDeadline)).at(0);
    ASSERT_THAT(writer_.RemoveUser(user.name(), kNoDeadline), IsOk());
    ASSERT_THAT(writer_.CreateInitialUser("verifier", kNoDeadline), IsOk());
    EXPECT_THAT(writer_.SaveUser(user, kNoDeadline), HasError(StatusCode::kNotFound, "hexad"));
    const pb::User tombstone = GetValue(reader_.ListUsers(kNoDeadline)).at(0);
    EXPECT_TRUE(tombstone.is_removed());
    EXPECT_EQ(tombstone.scram_verifier(), "");
    ASSERT_THAT(writer_.CreateUser(user, kNoDeadline), IsOk());
    EXPECT_FALSE(GetValue(reader_.ListUsers(kNoDeadline)).at(0).is_removed());
  });
}

TEST_F(ClusterStoreTest, RejectsInvalidRegistration) {
  EXPECT_THAT(writer_.RegisterNode(MakeNode("a/b"), kNoDeadline).status(),
              HasError(StatusCode::kInvalidArgument, "a/b"));
  pb::NodeRecord node = MakeNode("x");
  Register(node);
  node.set_site("b");
  EXPECT_THAT(writer_.RegisterNode(node, kNoDeadline).status(), HasError(StatusCode::kFailedPrecondition, "site b"));
}

TEST_F(ClusterStoreTest, NodeUpdateResolvesAnUnknownOutcome) {
  simulator_.RunFiber([&](Environment&) {
    for (const bool is_applied : {false, true}) {
      const std::string name = fmt::format("n{}", is_applied);
      Register(MakeNode(name));
      const auto read_record = [&] { return *GetValue(reader_.ReadNodeRegistration(name, kNoDeadline)).node; };
      EXPECT_FALSE(read_record().is_declared_lost());
      observed_.is_ambiguous_write_applied = is_applied;
      EXPECT_THAT(reader_.DeclareNodeLost(name, kNoDeadline), IsOk());
      EXPECT_TRUE(read_record().is_declared_lost());
      // A repetition of this one would be NotFound.
      observed_.is_ambiguous_write_applied = is_applied;
      EXPECT_THAT(reader_.RemoveNode(name, kNoDeadline), IsOk());
      EXPECT_TRUE(read_record().is_removed());
    }
  });
}

class HostRecordTest : public ClusterStoreTest {
 protected:
  using Certificates = std::vector<std::pair<std::string, int64_t>>;

  static std::vector<pb::HostRecord::Deployment> CreateDeployments(const Certificates& certificates) {
    std::vector<pb::HostRecord::Deployment> deployments;
    for (const auto& [host, issue_unix_seconds] : certificates) {
      deployments.emplace_back().set_host(host);
      deployments.back().set_issue_unix_seconds(issue_unix_seconds);
    }
    return deployments;
  }

  void SetUnlisted(const Certificates& certificates,
                   const std::optional<pb::HostRecord::Deployment>& running_deployment = std::nullopt) {
    EXPECT_TRUE(
        reader_.SetUnlistedDeployments("s1", CreateDeployments(certificates), running_deployment, kNoDeadline).ok());
  }

  // Returns the successor's host, an empty string, or the error.
  std::string RegisterHost(const std::string& host, int64_t issue_unix_seconds, const Certificates& superseded = {}) {
    const auto successor_host = reader_.RegisterHost("s1", CreateDeployments({{host, issue_unix_seconds}}).front(),
                                                     CreateDeployments(superseded), kNoDeadline);
    return successor_host.ok() ? successor_host->value_or("") : successor_host.status().ToString();
  }
};

TEST_F(HostRecordTest, EveryFormerHostIsReplacedUntilItHasANewCertificate) {
  EXPECT_EQ(RegisterHost("a", 10), "");
  EXPECT_EQ(RegisterHost("b", 20), "");
  EXPECT_EQ(RegisterHost("c", 20), "");
  EXPECT_EQ(RegisterHost("a", 10), "c");
  EXPECT_EQ(RegisterHost("b", 20), "c");
  EXPECT_EQ(RegisterHost("a", 30), "");
  EXPECT_EQ(RegisterHost("c", 20), "a");
  EXPECT_EQ(RegisterHost("b", 40), "");
  EXPECT_EQ(RegisterHost("a", 30), "b");
}

TEST_F(HostRecordTest, CurrentHostMayUseAnyCertificate) {
  for (const int64_t issue_unix_seconds : {10, 20, 10, 30}) EXPECT_EQ(RegisterHost("a", issue_unix_seconds), "");
  EXPECT_EQ(RegisterHost("b", 40), "");
  EXPECT_EQ(RegisterHost("a", 30), "b");
}

TEST_F(HostRecordTest, UnknownOlderCertificateStopsNeitherProcess) {
  EXPECT_EQ(RegisterHost("a", 10), "");
  EXPECT_EQ(RegisterHost("b", 20), "");
  EXPECT_EQ(RegisterHost("c", 5), "");
  EXPECT_EQ(RegisterHost("a", 5), "");
  EXPECT_EQ(RegisterHost("b", 20), "");
}

TEST_F(HostRecordTest, SupersededCertificatesAreReplacedWhateverTheirIssueTimes) {
  EXPECT_EQ(RegisterHost("a", 10), "");
  EXPECT_EQ(RegisterHost("c", 5, {{"a", 10}, {"a", 15}, {"b", 20}}), "");
  EXPECT_EQ(RegisterHost("a", 10), "c");
  EXPECT_EQ(RegisterHost("a", 15), "c");
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}, {"a", 15}}), "c");
  EXPECT_EQ(RegisterHost("b", 1, {{"a", 10}, {"a", 15}, {"c", 5}}), "");
  EXPECT_EQ(RegisterHost("c", 5, {{"a", 10}, {"a", 15}, {"b", 20}}), "b");
}

TEST_F(HostRecordTest, UnlistedDeploymentReplacesNothingUntilItIsListedAgain) {
  EXPECT_EQ(RegisterHost("a", 10), "");
  SetUnlisted({{"b", 20}});
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "a");
  EXPECT_EQ(RegisterHost("a", 10), "");
  SetUnlisted({{"a", 10}, {"a", 30}});
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  EXPECT_EQ(RegisterHost("a", 10), "b");
}

TEST_F(HostRecordTest, OutdatedClusterFileStopsNeitherCurrentHostNorNewCertificate) {
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  SetUnlisted({{"b", 20}, {"c", 15}});
  EXPECT_EQ(RegisterHost("a", 10), "b");
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  EXPECT_EQ(RegisterHost("c", 40), "");
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "c");
}

TEST_F(HostRecordTest, UnlistedDeploymentDoesNotReplaceHostThatRegistersLater) {
  SetUnlisted({{"b", 20}});
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  EXPECT_EQ(RegisterHost("a", 10), "");
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "a");
}

TEST_F(HostRecordTest, RunningHostThatNeverRegisteredStopsUnlistedDeployment) {
  SetUnlisted({{"b", 20}}, CreateDeployments({{"a", 30}}).front());
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "a");
  EXPECT_EQ(RegisterHost("a", 10), "");
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "a");
}

TEST_F(HostRecordTest, RunningHostOfOutdatedClusterFileDoesNotReplaceCurrentHost) {
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  SetUnlisted({{"b", 20}}, CreateDeployments({{"a", 30}}).front());
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  EXPECT_EQ(RegisterHost("a", 10), "b");
}

TEST_F(HostRecordTest, AbandonedTargetIsUnlistedButNeitherCurrentNorReplaced) {
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  SetUnlisted({{"a", 10}, {"b", 20}, {"c", 30}});
  for (const auto& deployment : CreateDeployments({{"a", 10}, {"b", 20}, {"c", 30}, {"c", 40}})) {
    const auto is_abandoned = reader_.IsAbandonedTarget("s1", deployment, kNoDeadline);
    ASSERT_TRUE(is_abandoned.ok());
    EXPECT_EQ(*is_abandoned, deployment.issue_unix_seconds() == 30);
  }
}

TEST_F(HostRecordTest, NotationsOfIpv6AddressAreOneHost) {
  for (const char* host : {"fd00::1", "fd00:0::01", "fd00::1"}) EXPECT_EQ(RegisterHost(host, 10), "");
}

TEST_F(HostRecordTest, RepeatedRegistrationOnlyReads) {
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  const auto transaction_count = std::make_shared<int>(0);
  observed_.before_transaction = [transaction_count] { ++*transaction_count; };
  EXPECT_EQ(RegisterHost("b", 20, {{"a", 10}}), "");
  EXPECT_EQ(*transaction_count, 1);
}

TEST_F(HostRecordTest, DelayedWriteDoesNotReplaceTheSuccessor) {
  observed_.before_transaction = [this, call_count = 0]() mutable {
    if (++call_count != 2) return;
    EXPECT_EQ(RegisterHost("b", 20), "");
  };
  EXPECT_THAT(RegisterHost("a", 10), testing::StartsWith("ABORTED"));
  EXPECT_EQ(RegisterHost("b", 20), "");
}

}  // namespace
}  // namespace hexad::metadata
