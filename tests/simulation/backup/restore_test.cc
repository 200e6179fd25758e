#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/format/object_names.h"
#include "backup/restore/archive_verifier.h"
#include "simulation/backup/restored_cluster.h"

namespace hexad::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class RestoreTest : public testing::Test {
 protected:
  // Leaves a backup that no archiver changes, and runs `script` while the source's log is still known.
  void CreateBackup(const std::function<void(ArchivedCluster&)>& script = nullptr) {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.controller.pages_per_segment = 16;
    ArchivedCluster source(1, configuration, CreateSmallArchiverOptions(), store);
    source.Run([&] {
      pb::User user;
      user.set_name("ada");
      source.GetOperator().RequireCommit();
      ASSERT_TRUE(source.GetCluster().GetStore().CreateUser(user, kNoDeadline).ok());
      source.RunLoad(3s);
      source.RequireCurrentBackup();
      for (Machine* machine : source.GetCluster().GetMachines()) machine->Kill();
      expected = source.CheckRestore({}).value();
      if (script) script(source);
    });
  }

  std::vector<std::string> VerifyBackup() {
    backup::Archive archive({store, GetTestKey(), expected.spec.archive_directory()});
    return backup::VerifyArchive(archive, [](const std::string&) {}).value().problems;
  }

  SimulatedObjectStore store;
  ExpectedRestore expected;
};

TEST_F(RestoreTest, FillsAnotherNodeCountWithTheUsersAndLeavesTheStoreUnchanged) {
  CreateBackup();
  const auto objects = store.objects;
  const uint64_t written_bytes = store.written_bytes;
  ClusterConfiguration configuration = CreateSmallConfiguration();
  configuration.node_counts = {4, 5, 4};
  RestoredCluster restored(2, configuration, store, expected);
  restored.Run([&] {
    restored.RequirePages();
    EXPECT_EQ(restored.GetCluster().GetStore().ListUsers(kNoDeadline).value().at(0).name(), "ada");
    const uint64_t volume_id = restored.GetCluster().ReadVolume().volume->volume_id();
    EXPECT_NE(backup::FormatArchiveDirectory(volume_id, GetTestKey()), expected.spec.archive_directory());
  });
  EXPECT_TRUE(store.objects == objects);
  EXPECT_EQ(store.written_bytes, written_bytes);
}

TEST_F(RestoreTest, ResumesAfterAPowerLossEverywhereAndWithANodeDown) {
  CreateBackup();
  store.options.latency.max = 100ms;
  RestoredCluster restored(2, CreateSmallConfiguration(), store, expected);
  restored.Run([&] {
    SimulatedCluster& cluster = restored.GetCluster();
    // Its calls outlive this function.
    auto& cluster_operator = *new ClusterOperator(cluster);
    const auto has_filled_copy = [&] {
      return std::ranges::any_of(cluster_operator.FetchNodeStatuses(), [](const auto& node) {
        return std::ranges::any_of(node.second.copies(), [](const pb::CopyStatus& copy) { return copy.scl() != 0; });
      });
    };
    ASSERT_TRUE(WaitUntil(has_filled_copy, 30s));
    for (Machine* machine : cluster.GetMachines()) machine->CutPower();
    ASSERT_FALSE(cluster.ReadVolume().volume);
    Machine* late_node = cluster.GetNodes().front();
    for (Machine* machine : cluster.GetMachines()) {
      if (machine != late_node) machine->Restart();
    }
    ASSERT_TRUE(WaitUntil([&] { return cluster.ReadVolume().volume.has_value(); }, 30s));
    late_node->Restart();
    restored.RequirePages();
  });
}

TEST_F(RestoreTest, CreatesTheVolumeOfItsSpecAndRefusesTheEtcdOfAnotherRestore) {
  CreateBackup();
  expected.spec.set_volume_id(41);
  pb::RestoreSpec other_spec = expected.spec;
  other_spec.set_volume_id(43);
  store.options.is_available = false;
  RestoredCluster restored(2, CreateSmallConfiguration(), store, expected);
  restored.Run([&] {
    metadata::ClusterStore& etcd = restored.GetCluster().GetStore();
    const auto check_identities = [&] {
      EXPECT_TRUE(backup::CheckRestoreIdentity(etcd, expected.spec, /*should_claim=*/true).ok());
      EXPECT_TRUE(absl::IsFailedPrecondition(backup::CheckRestoreIdentity(etcd, other_spec, /*should_claim=*/true)));
    };
    Sleep(2s);
    ASSERT_FALSE(restored.GetCluster().ReadVolume().volume);
    check_identities();
    store.options = {};
    restored.RequirePages();
    EXPECT_EQ(restored.GetCluster().ReadVolume().volume->volume_id(), 41);
    check_identities();
  });
}

TEST_F(RestoreTest, CreatesNoVolumeUntilAMissingObjectIsBack) {
  std::string name;
  CreateBackup([&](ArchivedCluster& source) {
    const pb::SegmentPlan plan =
        backup::PlanSegment(source.OpenArchive().GetCatalog(), 0, Lsn::FromValue(expected.spec.target().lsn())).value();
    name = expected.spec.archive_directory() + backup::FormatObjectName(plan.snapshot().layers(0), 0);
  });
  auto missing_object = store.objects.extract(name);
  RestoredCluster restored(2, CreateSmallConfiguration(), store, expected);
  restored.Run([&] {
    const Machine& controller = *restored.GetCluster().GetControllers()[0];
    ASSERT_TRUE(WaitUntil([&] { return restored.GetStatus(controller).is_backup_unusable; }, 30s));
    EXPECT_THAT(restored.GetStatus(controller).problem, HasSubstr(name + " is missing"));
    EXPECT_FALSE(restored.GetCluster().ReadVolume().volume);
    store.objects.insert(std::move(missing_object));
    restored.RequirePages();
  });
}

// pgBackRest 842: a truncated log file unpacked without complaint.
TEST_F(RestoreTest, TruncatedLogObjectIsRefused) {
  CreateBackup([&](ArchivedCluster& source) {
    const std::string name =
        expected.spec.archive_directory() + backup::FormatLogName(source.OpenArchive().GetCatalog().log_number());
    const std::string original = store.objects.at(name);
    for (size_t size = 0; size < original.size(); size += 1 + original.size() / 16) {
      store.objects[name] = original.substr(0, size);
      EXPECT_THAT(GetMessage(source.CheckRestore({}).status()), HasSubstr(name)) << size;
    }
  });
}

// Litestream 582: a backup that looked healthy was corrupt. CheckRestore aborts on a wrong page.
TEST_F(RestoreTest, VerificationFindsEveryTruncatedAlteredOrSwappedObject) {
  CreateBackup([&](ArchivedCluster& source) {
    EXPECT_THAT(VerifyBackup(), IsEmpty());
    Random random(1);
    const auto originals = store.objects;
    const backup::RestoreTarget target{.lsn = Lsn::FromValue(expected.spec.target().lsn())};
    size_t failed_restore_count = 0;
    for (const auto& [name, original] : originals) {
      std::string altered = original;
      altered[random.DrawIndex(altered.size())] ^= 1;
      const auto other =
          std::next(originals.find(name)) == originals.end() ? originals.begin() : originals.upper_bound(name);
      for (const std::string& damaged :
           {altered, original.substr(0, original.size() - 1), original + '\0', other->second}) {
        store.objects[name] = damaged;
        EXPECT_THAT(VerifyBackup(), Contains(HasSubstr(name)));
        failed_restore_count += source.CheckRestore(target).ok() ? 0 : 1;
      }
      store.objects[name] = original;
    }
    EXPECT_GT(failed_restore_count, 0);
  });
}

TEST_F(RestoreTest, VerificationFindsEveryMissingObjectThatARestoreNeeds) {
  CreateBackup([&](ArchivedCluster& source) {
    const auto originals = store.objects;
    const std::string newest_name =
        expected.spec.archive_directory() + backup::FormatLogName(source.OpenArchive().GetCatalog().log_number());
    size_t needed_count = 0;
    for (const auto& [name, original] : originals) {
      store.objects.erase(name);
      const absl::Status status = source.CheckRestore({.lsn = Lsn::FromValue(expected.spec.target().lsn())}).status();
      // Nothing shows that the backup was longer, but the target is then out of its range.
      if (name == newest_name) {
        EXPECT_TRUE(absl::IsOutOfRange(status));
      } else if (!status.ok()) {
        ++needed_count;
        EXPECT_THAT(VerifyBackup(), Contains(HasSubstr(name + " is missing")));
      }
      store.objects[name] = original;
    }
    EXPECT_GT(needed_count, 0);
  });
}

// pgBackRest 1616: a stray timeline broke recovery. Here it even has the same key and volume.
TEST_F(RestoreTest, LogObjectOfAnotherHistoryIsRefused) {
  CreateBackup([&](ArchivedCluster& source) {
    const backup::Archive archive = source.OpenArchive();
    backup::ObjectContents stray;
    stray.header.mutable_log_entry()->set_previous_id(archive.GetCatalog().log_id() + 1);
    pb::LogRun& run = *stray.header.mutable_log_entry()->mutable_log_run();
    run.set_begin_lsn(expected.spec.target().lsn());
    run.mutable_last()->set_lsn(run.begin_lsn() + 1);
    ASSERT_TRUE(
        archive.GetStore().WriteObject(backup::FormatLogName(archive.GetCatalog().log_number() + 1), stray).ok());
    EXPECT_THAT(GetMessage(source.CheckRestore({}).status()), HasSubstr("another history"));
    EXPECT_THAT(VerifyBackup(), Contains(HasSubstr("another history")));
    EXPECT_TRUE(source.CheckRestore({.lsn = Lsn::FromValue(run.begin_lsn())}).ok());
  });
}

TEST_F(RestoreTest, WrongKeyAndTimesOutOfRangeAreNamed) {
  CreateBackup([&](ArchivedCluster& source) {
    const backup::BackupKey other_key = backup::BackupKey::Parse(std::string(64, '8')).value();
    EXPECT_THAT(GetMessage(backup::FindArchive(store, other_key).status()), HasSubstr("the backup key is wrong"));
    EXPECT_EQ(backup::FindArchive(store, GetTestKey()).value().GetDirectory(), expected.spec.archive_directory());
    const int64_t latest_us = expected.spec.target().time_us();
    for (const int64_t time_us : {latest_us + 1, latest_us - 3'600'000'000}) {
      EXPECT_THAT(GetMessage(source.CheckRestore({.time_us = time_us}).status()),
                  HasSubstr(" to " + backup::FormatTime(latest_us)));
    }
  });
}

}  // namespace
}  // namespace hexad::simulation
