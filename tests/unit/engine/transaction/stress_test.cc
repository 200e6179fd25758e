// Transfers, scans, merges, schema changes and replication on real threads, with a cache smaller than the data.
// Meant to be run under ThreadSanitizer too.
#include <atomic>
#include <cstdlib>

#include "engine/error.h"
#include "runtime/probe.h"
#include "runtime/system_environment.h"
#include "unit/engine/test_database.h"

namespace hexad::engine {
namespace {

constexpr size_t kLoopCount = 6;
constexpr size_t kTransferSessionCount = 18;
constexpr size_t kSmallCacheBytes = size_t{1} << 20;
constexpr uint64_t kAccountCount = 4000;
#ifdef __SANITIZE_THREAD__
constexpr size_t kDefaultTransferCount = 130;
#else
constexpr size_t kDefaultTransferCount = 1000;
#endif

// Its size varies with the balance, so updates split and shrink leaves.
std::string EncodeAccount(int64_t balance) { return fmt::format("{:<{}}", balance, 20 + std::abs(balance) % 400); }

class StressRun {
 public:
  StressRun(Environment& environment, size_t cache_bytes)
      : environment_(environment), database_(environment, {.cache_bytes = cache_bytes, .deadlock_timeout = 1ms}) {}

  void Run(size_t transfer_count) {
    writer_ = &database_.StartServer();
    accounts_ = writer_->CreateTree();
    queue_ = writer_->CreateTree();
    for (uint64_t begin = 0; begin < kAccountCount; begin += 200) {
      writer_->Run(
          [&](Transaction& transaction) { PutRange(transaction, accounts_, begin, begin + 200, EncodeAccount(0)); });
    }
    TestServer& replica = database_.StartServer();
    database_.GetStorage().SetDurabilityPaused(true);
    while (loops_.size() < kLoopCount) loops_.push_back(&environment_.CreateEventLoop("stress"));

    for (size_t session = 0; session < kTransferSessionCount; ++session) {
      StartSession(*writer_, [=, this](Transaction& transaction, simulation::Random& random) {
        for (size_t number = 0; number < transfer_count; ++number) RunTransfer(transaction, random, session, number);
        if (++finished_transfer_session_count_ == kTransferSessionCount) is_stopping_ = true;
      });
    }
    for (TestServer* const server : {writer_, writer_, &replica, &replica}) {
      StartSession(*server, [this](Transaction& transaction, simulation::Random& random) {
        while (!is_stopping_) CheckInvariants(transaction, random.DrawBoolean());
      });
    }
    StartSession(*writer_, [this](Transaction& transaction, simulation::Random&) {
      for (TreeId copy = 0; !is_stopping_; Sleep(10ms)) copy = ReplaceCopy(transaction, copy);
    });
    for (size_t round = 1; !finished_sessions_.TryAcquire(session_count_); ++round, Sleep(200us)) {
      database_.GetStorage().MakeDurable();
      if (round % 32 == 0) database_.GetStorage().CollectVersions();
      if (round % 500 == 0) replica.volume.SkipRedo();
    }

    database_.GetStorage().SetDurabilityPaused(false);
    CheckInvariants(*writer_->engine->CreateTransaction(0), false);
    EXPECT_NE(writer_->VerifyContents(), "");
    // The stored pages equal the cached ones.
    const Entries expected = ReadRemainingEntries(*writer_->Begin()->Scan(accounts_, {}, false));
    writer_ = &database_.RestartWriter();
    EXPECT_TRUE(ReadRemainingEntries(*writer_->Begin()->Scan(accounts_, {}, false)) == expected);
    EXPECT_EQ(CountEntries(*writer_->Begin(), queue_), kTransferSessionCount * (transfer_count % kQueueLength));
    database_.GetStorage().CrashWriter();
  }

 private:
  static constexpr size_t kQueueLength = 64;

  void StartSession(TestServer& server, std::function<void(Transaction&, simulation::Random&)> body) {
    const size_t session = ++session_count_;
    Spawn(*loops_[session % kLoopCount], [this, &server, session, body = std::move(body)] {
      simulation::Random random(session);
      EXPECT_EQ(GetSqlState([&] { body(*server.engine->CreateTransaction(session), random); }), "00000");
      finished_sessions_.Release();
    });
  }

  // Locks accounts in any order, so it also deadlocks. Each session fills a range of the queue and then empties it.
  void RunTransfer(Transaction& transaction, simulation::Random& random, size_t session, size_t number) {
    const auto attempt = [&] {
      transaction.Begin();
      transaction.BeginStatement(random.DrawChoice({Isolation::kReadCommitted, Isolation::kRepeatableRead}),
                                 kNoDeadline, {});
      transaction.LockTree(accounts_, TreeLockMode::kShared);
      const int64_t amount = random.DrawInteger(1, 1000);
      std::vector<std::pair<std::string, int64_t>> legs;
      for (const int64_t change : {amount, amount, -2 * amount}) {
        legs.emplace_back(MakeKey(random.DrawIndex(random.DrawChoice<uint64_t>({20, kAccountCount, kAccountCount}))),
                          change);
        if (random.DrawBoolean()) transaction.PrefetchForUpdate(accounts_, legs.back().first);
      }
      for (const auto& [key, change] : legs) {
        transaction.Put(accounts_, key, EncodeAccount(std::stoll(*LockValue(transaction, accounts_, key)) + change));
      }
      const auto get_queue_key = [&](size_t index) { return std::string(500, 'q') + MakeKey(session << 24 | index); };
      EXPECT_TRUE(
          transaction.Insert(queue_, get_queue_key(number), std::string(random.DrawChoice({9, 300, 300, 9000}), 'v')));
      for (size_t count = 0; (number + 1) % kQueueLength == 0 && count < kQueueLength; ++count) {
        transaction.Erase(queue_, get_queue_key(number - count));
      }
      transaction.Commit();
    };
    for (std::string sql_state; (sql_state = GetSqlState(attempt)) != sql_state::kSuccessfulCompletion; Yield()) {
      ASSERT_TRUE(sql_state == sql_state::kSerializationFailure || sql_state == sql_state::kDeadlockDetected)
          << sql_state;
      transaction.Rollback();
    }
    Yield();
  }

  void CheckInvariants(Transaction& transaction, bool is_reverse) {
    transaction.Begin();
    int64_t balance_sum = 0;
    const Entries accounts = ReadRemainingEntries(*transaction.Scan(accounts_, {}, is_reverse));
    for (const auto& [key, value] : accounts) balance_sum += std::stoll(value);
    EXPECT_EQ(accounts.size(), kAccountCount);
    EXPECT_EQ(balance_sum, 0);
    for (const auto& [key, value] : ReadRemainingEntries(*transaction.Scan(queue_, {}, is_reverse))) {
      EXPECT_EQ(value, std::string(value.size(), 'v'));
    }
    transaction.Rollback();
    Yield();
  }

  // As an index build does. Under the exclusive lock the snapshot has the latest rows.
  TreeId ReplaceCopy(Transaction& transaction, TreeId old_copy) {
    transaction.Begin();
    transaction.LockTree(accounts_, TreeLockMode::kExclusive);
    if (old_copy != 0) transaction.DropTree(old_copy);
    const TreeId copy = transaction.CreateTree();
    for (const auto& [key, value] : ReadRemainingEntries(*transaction.Scan(accounts_, {"", MakeKey(200)}, false))) {
      EXPECT_EQ(LockValue(transaction, accounts_, key), value);
      transaction.Put(copy, key, value);
    }
    transaction.Commit();
    return copy;
  }

  Environment& environment_;
  TestDatabase database_;
  TestServer* writer_ = nullptr;
  TreeId accounts_ = 0;
  TreeId queue_ = 0;
  std::vector<EventLoop*> loops_;
  size_t session_count_ = 0;
  Semaphore finished_sessions_{0};
  std::atomic<size_t> finished_transfer_session_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
};

class StressTest : public testing::TestWithParam<size_t> {};

TEST_P(StressTest, KeepsTheLedgerBalanced) {
  const char* const transfer_count = std::getenv("HEXAD_ENGINE_TRANSFER_COUNT");
  SystemEnvironment& environment = *CreateSystemEnvironment({}).value();
  // Never destroyed, like its loops, which may still be running its background work.
  static auto& runs = *new std::vector<std::unique_ptr<StressRun>>;
  StressRun& run = *runs.emplace_back(std::make_unique<StressRun>(environment, GetParam()));
  // The simulator's tasks are atomic, so only this test runs the upgrades of partial frames concurrently with commits.
  static std::atomic<size_t> upgrade_count;
  upgrade_count = 0;
  probe_observer = [](const char* name) { upgrade_count += std::string_view(name) == "engine.frame_upgraded" ? 1 : 0; };
  environment.RunFiber(
      [&] { run.Run(transfer_count == nullptr ? kDefaultTransferCount : std::stoull(transfer_count)); });
  EXPECT_TRUE(GetParam() > kSmallCacheBytes || upgrade_count > 0);
}

INSTANTIATE_TEST_SUITE_P(CacheBytes, StressTest, testing::Values(kSmallCacheBytes, 64 << 20));

}  // namespace
}  // namespace hexad::engine
