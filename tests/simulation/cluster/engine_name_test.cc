// A volume belongs to one engine.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "simulation/cluster/page_engine.h"

namespace hexad::simulation {
namespace {

using testing::HasSubstr;

constexpr std::string_view kSqlMarker = "hexad btree format 1";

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

  PageEngine& StartEngine(std::string_view name) {
    PageEngine& engine = engines_.emplace_back(cluster_, fmt::format("engine-{}", engines_.size()), "a");
    engine.GetOptions().engine_name = name;
    return engine;
  }

  // Commits nothing if `contents` is empty.
  void ExpectCommit(PageEngine& engine, PageId page = {0, 1}, std::string_view contents = "contents") {
    ASSERT_TRUE(WaitUntil([&] { return engine.IsPromoted(); }, 20s)) << engine.GetMachine().GetExitReason();
    EXPECT_EQ(cluster_.ReadVolume().volume->engine_name(), engine.GetOptions().engine_name);
    if (contents.empty()) return;
    RedoTransaction transaction;
    PageEngine::AddPage(page, contents, transaction);
    EXPECT_EQ(engine.Commit(transaction, 10s), absl::OkStatus());
  }

  void ExpectRefusal(PageEngine& engine, std::string_view owner) {
    const std::string volume = cluster_.ReadVolume().volume->SerializeAsString();
    EXPECT_TRUE(WaitUntil([&] { return !engine.GetMachine().IsRunning(); }, 20s));
    EXPECT_THAT(engine.GetMachine().GetExitReason(), HasSubstr(owner));
    EXPECT_FALSE(engine.IsAttached() || engine.IsPromoted());
    EXPECT_EQ(cluster_.ReadVolume().volume->SerializeAsString(), volume);
  }

  // Leaves a volume with one written page, or none, and no engine name.
  void CreateVersionOneVolume(PageId page, std::string_view contents) {
    PageEngine& engine = StartEngine("first");
    ExpectCommit(engine, page, contents);
    engine.GetMachine().Kill();
    const metadata::VolumeView view = cluster_.ReadVolume();
    pb::VolumeRecord volume = *view.volume;
    volume.clear_engine_name();
    ASSERT_TRUE(cluster_.GetStore().UpdateVolume(volume, {}, view.volume_revision, std::nullopt, kNoDeadline).ok());
  }

  SimulatedCluster cluster_{1, CreateConfiguration()};
  std::deque<PageEngine> engines_;
};

TEST_F(EngineNameTest, OtherEnginesNeitherAttachNorClaim) {
  RunTest([&] {
    PageEngine& owner = StartEngine(volume::kSqlEngineName);
    ExpectCommit(owner);
    ExpectRefusal(StartEngine("page_store"), "hexad-sql");
    owner.GetMachine().Kill();
    Sleep(5s);
    ExpectRefusal(StartEngine(volume::kDefaultEngineName), "hexad-sql");
    ExpectCommit(StartEngine(volume::kSqlEngineName));
  });
}

TEST_F(EngineNameTest, OneOfTwoEnginesGetsANewVolume) {
  RunTest([&] {
    PageEngine& first = StartEngine(volume::kSqlEngineName);
    PageEngine& second = StartEngine(volume::kDefaultEngineName);
    ASSERT_TRUE(WaitUntil([&] { return first.IsPromoted() || second.IsPromoted(); }, 20s));
    ExpectRefusal(first.IsPromoted() ? second : first, (first.IsPromoted() ? first : second).GetOptions().engine_name);
  });
}

TEST_F(EngineNameTest, VersionOneSqlVolumeAdmitsOnlyTheSqlEngine) {
  RunTest([&] {
    CreateVersionOneVolume({0, 2}, kSqlMarker);
    ExpectRefusal(StartEngine(volume::kDefaultEngineName), "hexad-sql");
    PageEngine& recognizing_engine = StartEngine("page_store");
    recognizing_engine.GetOptions().recognize_unnamed_volume = [](std::span<const Page>) { return true; };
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
    PageEngine& engine = StartEngine("page_store");
    engine.GetOptions().recognize_unnamed_volume = [](std::span<const Page> pages) {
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
