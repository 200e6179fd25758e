// A volume belongs to one engine. Machines run a minimal engine beside a cluster that has no servers of its own.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "protocol/redo_operations.h"
#include "protocol/slotted_page.h"
#include "simulation/cluster/simulated_cluster.h"
#include "volume/cluster_volume.h"

namespace hexad::simulation {
namespace {

using testing::HasSubstr;

constexpr std::string_view kSqlMarker = "hexad btree format 1";

// Writes `contents` to `page` once it is promoted, unless that is empty.
struct TestEngine : volume::VolumeListener {
  void HandleAttachment(Lsn /*position*/, bool /*is_contiguous*/) override { is_attached = true; }
  void HandleRedo(std::span<const RedoRecord> /*records*/, Lsn /*position*/) override {}
  void HandlePromotion(Lsn /*position*/, bool /*is_contiguous*/) override { is_promoted = true; }
  void HandleDeposition() override {}
  Lsn GetOldestSnapshot() override { return {}; }
  absl::StatusOr<std::string> CheckContents() override { return ""; }

  void WritePage(volume::Volume& volume) {
    std::string operations;
    AppendInitialize(operations);
    AppendWriteBytes(operations, kSlotArrayOffset, contents);
    RedoTransaction transaction;
    transaction.AddRecord(page, 0, operations);
    ASSERT_EQ(volume.AdmitWrite(kNoDeadline), absl::OkStatus());
    ASSERT_EQ(volume.WaitUntilDurable(volume.Append(transaction), kNoDeadline), absl::OkStatus());
  }

  std::string name;
  PageId page;
  std::string contents;
  std::function<bool(std::span<const Page>)> recognize_unnamed_volume;
  Machine* machine = nullptr;
  bool is_attached = false;
  bool is_promoted = false;
  bool has_committed = false;
};

class EngineNameTest : public testing::Test {
 protected:
  static ClusterConfiguration CreateConfiguration() {
    ClusterConfiguration configuration = CreateSmallConfiguration();
    configuration.server_count = 0;
    return configuration;
  }

  void RunTest(const std::function<void()>& body) {
    cluster_.GetSimulator().RunFiber([&](Environment&) { body(); });
  }

  TestEngine& StartEngine(std::string_view name, PageId page = {0, 1}, std::string_view contents = "contents") {
    TestEngine& engine = engines_.emplace_back();
    engine.name = name;
    engine.page = page;
    engine.contents = contents;
    engine.machine = &cluster_.GetSimulator().AddMachine(fmt::format("engine-{}", engines_.size()), "a");
    engine.machine->Start([this, &engine](Environment& environment) {
      volume::VolumeOptions options = cluster_.GetConfiguration().volume;
      options.name = engine.machine->name;
      options.site = engine.machine->site;
      options.peer_address = SimulatedCluster::GetAddress(*engine.machine);
      options.is_preferred_writer = true;
      options.engine_name = engine.name;
      options.recognize_unnamed_volume = engine.recognize_unnamed_volume;
      metadata::ClusterStore store(cluster_.GetSimulator().GetKeyValueStore().GetClient(*engine.machine));
      const auto volume = volume::CreateClusterVolume(environment, store, options);
      volume->Start(engine);
      while (!engine.is_promoted) Sleep(10ms);
      if (!engine.contents.empty()) engine.WritePage(*volume);
      engine.has_committed = true;
      SleepForever();
    });
    return engine;
  }

  void ExpectCommit(TestEngine& engine) {
    EXPECT_TRUE(WaitUntil([&] { return engine.has_committed; }, 20s)) << engine.machine->GetExitReason();
    EXPECT_EQ(cluster_.ReadVolume().volume->engine_name(), engine.name);
  }

  void ExpectRefusal(TestEngine& engine, std::string_view owner) {
    const std::string volume = cluster_.ReadVolume().volume->SerializeAsString();
    EXPECT_TRUE(WaitUntil([&] { return !engine.machine->IsRunning(); }, 20s));
    EXPECT_THAT(engine.machine->GetExitReason(), HasSubstr(owner));
    EXPECT_FALSE(engine.is_attached || engine.is_promoted);
    EXPECT_EQ(cluster_.ReadVolume().volume->SerializeAsString(), volume);
  }

  // Leaves a volume with one written page, or none, and no engine name.
  void CreateVersionOneVolume(PageId page, std::string_view contents) {
    TestEngine& engine = StartEngine("first", page, contents);
    ExpectCommit(engine);
    engine.machine->Kill();
    const metadata::VolumeView view = cluster_.ReadVolume();
    pb::VolumeRecord volume = *view.volume;
    volume.clear_engine_name();
    ASSERT_TRUE(cluster_.GetStore().UpdateVolume(volume, {}, view.volume_revision, std::nullopt, kNoDeadline).ok());
  }

  SimulatedCluster cluster_{1, CreateConfiguration()};
  std::deque<TestEngine> engines_;
};

TEST_F(EngineNameTest, OtherEnginesNeitherAttachNorClaim) {
  RunTest([&] {
    TestEngine& owner = StartEngine(volume::kSqlEngineName);
    ExpectCommit(owner);
    ExpectRefusal(StartEngine("page_store"), "hexad-sql");
    owner.machine->Kill();
    Sleep(5s);
    ExpectRefusal(StartEngine(volume::kDefaultEngineName), "hexad-sql");
    ExpectCommit(StartEngine(volume::kSqlEngineName));
  });
}

TEST_F(EngineNameTest, OneOfTwoEnginesGetsANewVolume) {
  RunTest([&] {
    TestEngine& first = StartEngine(volume::kSqlEngineName);
    TestEngine& second = StartEngine(volume::kDefaultEngineName);
    ASSERT_TRUE(WaitUntil([&] { return first.has_committed || second.has_committed; }, 20s));
    ExpectRefusal(first.has_committed ? second : first, (first.has_committed ? first : second).name);
  });
}

TEST_F(EngineNameTest, VersionOneSqlVolumeAdmitsOnlyTheSqlEngine) {
  RunTest([&] {
    CreateVersionOneVolume({0, 2}, kSqlMarker);
    ExpectRefusal(StartEngine(volume::kDefaultEngineName), "hexad-sql");
    TestEngine& recognizing_engine = StartEngine("page_store");
    recognizing_engine.recognize_unnamed_volume = [](std::span<const Page>) { return true; };
    ExpectRefusal(recognizing_engine, "hexad-sql");
    ExpectCommit(StartEngine(volume::kSqlEngineName));
  });
}

TEST_F(EngineNameTest, VersionOneVolumeOfAnotherEngineAdmitsAProgramWithNoName) {
  RunTest([&] {
    CreateVersionOneVolume({1, 7}, "other");
    ExpectRefusal(StartEngine(volume::kSqlEngineName), "recorded no name");
    ExpectRefusal(StartEngine("page_store"), "recorded no name");
    ExpectCommit(StartEngine(volume::kDefaultEngineName));
  });
}

TEST_F(EngineNameTest, VersionOneVolumeAdmitsTheEngineThatRecognizesIt) {
  RunTest([&] {
    CreateVersionOneVolume({0, 5}, "notes");
    ExpectRefusal(StartEngine(volume::kSqlEngineName), "recorded no name");
    TestEngine& engine = StartEngine("page_store");
    engine.recognize_unnamed_volume = [](std::span<const Page> pages) {
      return pages[5].payload[kSlotArrayOffset] == 'n';
    };
    ExpectCommit(engine);
  });
}

TEST_F(EngineNameTest, EmptyVersionOneVolumeAdmitsAnyEngine) {
  RunTest([&] {
    CreateVersionOneVolume({}, "");
    ExpectCommit(StartEngine("page_store"));
  });
}

}  // namespace
}  // namespace hexad::simulation
