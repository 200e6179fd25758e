// The requirement that a server reads only the pages that a query needs. See journal/bugs/manual_contradictions.md.
#include "runtime/fiber.h"
#include "simulation/known_issue.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

using simulation::ExpectRequirement;

constexpr uint64_t kRowCount = 400;
// Two rows fill a leaf.
constexpr size_t kValueBytes = 3000;

// Returns the result of `check_requirement`, which gets a writer with an empty cache, and a tree of kRowCount rows.
bool RunWithEmptyCache(uint64_t seed,
                       const std::function<bool(TestDatabase&, TestServer&, TreeId)>& check_requirement) {
  // Declared first, so that it outlives the simulator's fibers.
  std::unique_ptr<TestDatabase> database;
  simulation::Simulator simulator(seed);
  bool is_satisfied = false;
  simulator.RunFiber([&](Environment& environment) {
    database = std::make_unique<TestDatabase>(environment, EngineOptions{.cache_bytes = size_t{32} << 20});
    TestServer& first_writer = database->StartServer();
    const TreeId tree = first_writer.CreateTree();
    first_writer.Run(
        [&](Transaction& transaction) { PutRange(transaction, tree, 0, kRowCount, std::string(kValueBytes, 'r')); });
    TestServer& writer = database->RestartWriter();
    Sleep(1s);
    is_satisfied = check_requirement(*database, writer, tree);
  });
  return is_satisfied;
}

// Includes the reads that `action` leaves running.
uint64_t CountPageReads(TestDatabase& database, const std::function<void()>& action) {
  const uint64_t initial_count = database.GetStorage().GetStatistics().page_read_count;
  action();
  Sleep(2s);
  return database.GetStorage().GetStatistics().page_read_count - initial_count;
}

TEST(KnownIssueTest, DISABLED_ReadAheadTransfersUnusedPages) {
  static constexpr uint64_t kScannedRowCount = 100;
  // The leaves, the one after them, the root and the directory.
  static constexpr uint64_t kMaxNeededPageCount = kScannedRowCount / 2 + 3;
  ExpectRequirement([](uint64_t seed, bool stops_before_range_end) {
    return RunWithEmptyCache(seed, [&](TestDatabase& database, TestServer& writer, TreeId tree) {
      const uint64_t read_count = CountPageReads(database, [&] {
        const auto reader = writer.Begin();
        const KeyRange range{MakeKey(0), MakeKey(stops_before_range_end ? kRowCount : kScannedRowCount)};
        const auto cursor = reader->Scan(tree, range, /*is_reverse=*/false);
        std::string_view key;
        std::string_view value;
        for (uint64_t index = 0; index < kScannedRowCount; ++index) ASSERT_TRUE(cursor->ReadNext(key, value));
      });
      return read_count <= kMaxNeededPageCount;
    });
  });
}

TEST(KnownIssueTest, DISABLED_IdleSuccessorTransfersPages) {
  ExpectRequirement([](uint64_t seed, bool is_likely_successor) {
    return RunWithEmptyCache(seed, [&](TestDatabase& database, TestServer& /*writer*/, TreeId /*tree*/) {
      const TestServer& replica = database.StartServer();
      return CountPageReads(database, [&] { replica.engine->HandleSuccessorChange(is_likely_successor); }) == 0;
    });
  });
}

TEST(KnownIssueTest, DISABLED_VerificationTransfersPages) {
  ExpectRequirement([](uint64_t seed, bool runs_verification) {
    return RunWithEmptyCache(seed, [&](TestDatabase& database, TestServer& writer, TreeId /*tree*/) {
      const uint64_t read_count = CountPageReads(database, [&] {
        if (!runs_verification) return;
        EXPECT_NE(writer.VerifyContents(), "");
      });
      return read_count == 0;
    });
  });
}

}  // namespace
}  // namespace hexad::engine
