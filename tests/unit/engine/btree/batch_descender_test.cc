#include "engine/btree/batch_descender.h"

#include <set>

#include "engine/transaction/components.h"
#include "runtime/system_environment.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

struct KeyShape {
  friend void PrintTo(const KeyShape& shape, std::ostream* stream) { *stream << shape.name; }

  const char* name;
  std::string (*draw_key)(simulation::Random& random);
};

std::string EncodeBigEndian(uint64_t number, size_t size) {
  std::string bytes;
  while (size-- > 0) bytes += static_cast<char>(number >> 8 * size);
  return bytes;
}

// Many of these differ only in their trailing zeros, and one is empty.
std::string DrawShortKey(simulation::Random& random) {
  std::string key(random.DrawIndex(20), '\0');
  for (char& byte : key) byte = random.DrawChoice({'\0', '\0', '\0', 'a', '\xff'});
  return key;
}

constexpr std::array<KeyShape, 6> kKeyShapes = {{
    {"Dense", [](simulation::Random& random) { return EncodeBigEndian(random.DrawIndex(9000), 4); }},
    {"Skewed",
     [](simulation::Random& random) { return EncodeBigEndian(random.DrawIndex(1 << random.DrawIndex(24)), 3); }},
    {"Random", [](simulation::Random& random) { return EncodeBigEndian(random.DrawBits(), 8) + "12345678"; }},
    {"TrailingZeros", DrawShortKey},
    {"CommonPrefix", [](simulation::Random& random) { return std::string(14, 'p') + DrawShortKey(random); }},
    {"Long", [](simulation::Random& random) { return std::string(random.DrawIndex(130), 'p') + DrawShortKey(random); }},
}};

class BatchDescenderTest : public SimulatedEngineTest, public testing::WithParamInterface<KeyShape> {};

TEST_P(BatchDescenderTest, FindsThePositionsOfALatchedSearch) {
  options.cache_bytes = size_t{64} << 20;
  RunTest([&] {
    simulation::Random random(1);
    // Another cache of the same volume, which starts empty.
    Components reader_engine(database->GetEnvironment(), writer->volume, options, [] {});
    reader_engine.snapshots.BecomeWriter();
    const CallContext context{.loop = reader_engine.loops.GetCurrentIndex()};
    std::set<std::string> stored_keys;
    for (size_t commit_index = 0; commit_index < 60; ++commit_index) {
      writer->Run([&](Transaction& transaction) {
        for (size_t count = 0; count < 100; ++count) {
          const std::string& key = *stored_keys.insert(GetParam().draw_key(random)).first;
          transaction.Put(tree, key, std::string(random.DrawChoice({0, 10, 10, 2000}), 'v'));
        }
      });
    }
    // That cache gets no redo, so the merges of sparse leaves have to end first.
    Sleep(60s);
    SnapshotReader reader(reader_engine.pool, context);
    const PageId root = *reader_engine.directory.FindRoot(reader, tree, writer->volume.GetDurableLsn());

    BatchDescender descender;
    for (size_t batch_index = 0; batch_index < 200; ++batch_index) {
      std::vector<std::string> keys(1 + random.DrawIndex(30));
      std::vector<Descent> descents;
      for (std::string& key : keys) {
        key = GetParam().draw_key(random);
        const auto next_key = stored_keys.lower_bound(key);
        if (next_key != stored_keys.end() && random.DrawBoolean()) key = *next_key;
        descents.emplace_back(key, root);
      }
      for (bool has_loaded = true; std::exchange(has_loaded, false);) {
        for (Descent& descent : descents) {
          if (descent.state == Descent::State::kRunning) descender.AddDescent(descent);
        }
        descender.RunDescents(reader_engine.pool, context.loop);
        for (Descent& descent : descents) {
          if (descent.state != Descent::State::kMissing) continue;
          reader_engine.pool.LoadPage(descent.page_id, context);
          descent.state = Descent::State::kRunning;
          has_loaded = true;
        }
      }
      for (const Descent& descent : descents) {
        const SharedLatch leaf = LatchNodeShared(reader_engine.pool, context, root, descent.key);
        ASSERT_TRUE(descent.hint.IsValid());
        ASSERT_EQ(descent.hint.frame, &leaf.GetFrame());
        ASSERT_EQ(descent.hint.page_lsn, leaf.GetPage().lsn);
        ASSERT_EQ(descent.hint.position, SearchCells(leaf.GetPage(), descent.key));
        ASSERT_EQ(descent.hint.position.is_match, stored_keys.contains(std::string(descent.key)));
      }
    }
  });
}

INSTANTIATE_TEST_SUITE_P(KeyShapes, BatchDescenderTest, testing::ValuesIn(kKeyShapes),
                         testing::PrintToStringParamName());

// The simulator's tasks are atomic, so only real threads change a node while it is being searched. Each session
// inserts keys among those of the others, and erases its older ones, so the few leaves keep splitting and merging.
TEST(BatchDescenderStressTest, FindsKeysInNodesThatOtherThreadsChange) {
  static constexpr size_t kSessionCount = 4;
  static constexpr size_t kKeysPerCommit = 4;
  static constexpr size_t kLiveKeyCount = 64;
#ifdef __SANITIZE_THREAD__
  static constexpr size_t kKeyCount = 4'000;
#else
  static constexpr size_t kKeyCount = 40'000;
#endif
  SystemEnvironment& environment = *CreateSystemEnvironment({}).value();
  // Never destroyed, like its loops, which may still be running its background work.
  static auto& databases = *new std::deque<TestDatabase>;
  TestDatabase& database = databases.emplace_back(environment, EngineOptions{.cache_bytes = size_t{16} << 20});
  environment.RunFiber([&] {
    TestServer& writer = database.StartServer();
    const TreeId tree = writer.CreateTree();
    const auto run_session = [&](size_t session) {
      const auto get_key = [&](size_t index) { return EncodeBigEndian(index * kSessionCount + session, 4); };
      const auto get_value = [](size_t index) { return std::string(index * 37 % 400, 'v'); };
      const std::unique_ptr<Transaction> transaction = writer.engine->CreateTransaction(session + 100);
      for (size_t begin = 0; begin < kKeyCount; begin += kKeysPerCommit) {
        transaction->Begin();
        for (size_t index = begin; index < begin + kKeysPerCommit; ++index) {
          transaction->PrefetchForUpdate(tree, get_key(index));
          if (index >= kLiveKeyCount) transaction->PrefetchForUpdate(tree, get_key(index - kLiveKeyCount));
        }
        for (size_t index = begin; index < begin + kKeysPerCommit; ++index) {
          ASSERT_TRUE(transaction->Insert(tree, get_key(index), get_value(index)));
          if (index < kLiveKeyCount) continue;
          ASSERT_EQ(LockValue(*transaction, tree, get_key(index - kLiveKeyCount)), get_value(index - kLiveKeyCount));
          transaction->Erase(tree, get_key(index - kLiveKeyCount));
        }
        transaction->Commit();
      }
    };
    const auto finished_sessions = std::make_shared<Semaphore>(0);
    for (size_t session = 0; session < kSessionCount; ++session) {
      Spawn(environment.CreateEventLoop("stress"), [&, session, finished_sessions] {
        EXPECT_EQ(GetSqlState([&] { run_session(session); }), "00000");
        finished_sessions->Release();
      });
    }
    finished_sessions->Acquire(kSessionCount);
    EXPECT_NE(writer.VerifyContents(), "");
    EXPECT_EQ(CountEntries(*writer.Begin(), tree), kSessionCount * kLiveKeyCount);
    database.GetStorage().CrashWriter();
  });
}

}  // namespace
}  // namespace hexad::engine
