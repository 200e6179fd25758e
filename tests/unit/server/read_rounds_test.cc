// How many rounds of reads each shape of statement takes when no leaf is cached. Every read takes kReadDuration of
// simulated time, so a reply's delay counts them.

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "absl/debugging/leak_check.h"
#include "absl/strings/str_split.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"
#include "simulation/known_issue.h"
#include "simulation/simulator.h"
#include "unit/server/test_client.h"
#include "unit/sql/sql_fixture.h"

namespace hexad::server {
namespace {

using engine::Role;
using testing::EndsWith;
using testing::HasSubstr;

constexpr Duration kReadDuration = 100ms;
constexpr Duration kReplyTimeout = 1000s;
// About 1,900 frames. Each tree of `accounts` is a root and about a hundred leaves or more.
constexpr size_t kCacheBytes = size_t{16} << 20;
constexpr int kRowCount = 40'000;
// More than a leaf of any tree has.
constexpr int kLeafRowCount = 1000;
// `filler` has two rows in a leaf.
constexpr int kFillerRowCount = 8000;
constexpr int kFillerLeafCount = kFillerRowCount / 2;

// Row `number` has id, code and card of 10 times that. The eight rows of an owner are in different leaves.
constexpr int kOwnerCount = kRowCount / 8;
constexpr const char* kSchema =
    "CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, card int UNIQUE, owner int, balance int,"
    "                       opened timestamptz DEFAULT now());"
    "CREATE INDEX ON accounts (owner, opened);"
    "CREATE TABLE filler (id int PRIMARY KEY, padding text)";

// Hands out rows whose leaves no earlier one shares, in the table and the unique indexes.
class KeySource {
 public:
  int TakeId() { return 10 * (kLeafRowCount * ++count_ + 1); }
  std::string TakeIds(int count) {
    std::vector<int> ids(count);
    std::ranges::generate(ids, [this] { return TakeId(); });
    return fmt::to_string(fmt::join(ids, ", "));
  }

 private:
  int count_ = 0;
};

FrontendOptions MakeFrontendOptions() {
  FrontendOptions options;
  options.client_address = kTestAddress;
  options.require_tls = false;
  // Each loop looks up a tree's root once, which can take a read.
  options.session_thread_count = 1;
  return options;
}

class Database {
 public:
  Database(Environment& environment, Role role)
      : environment_(environment),
        database_(
            *absl::IgnoreLeak(new MemoryDatabase(environment, MakeFrontendOptions(), {.cache_bytes = kCacheBytes}))) {
    loader_.emplace(*absl::IgnoreLeak(new sql::TestServer(environment, database_.GetStorage())));
    LoadTables();
    if (role == Role::kWriter) database_.GetStorage().CrashWriter();
    database_.StartVolume(role);
    database_.StartFrontend();
    role_ = role;
  }

  std::unique_ptr<TestClient> Connect() {
    auto client = std::make_unique<TestClient>(environment_);
    EXPECT_EQ(client->LogIn(), "K Z:I");
    return client;
  }

  // Commits `query` on the writer, and waits until a replica has it.
  void Write(const std::string& query) {
    if (role_ == Role::kWriter) {
      EXPECT_THAT(Connect()->RunQuery(query), testing::Not(HasSubstr("E:")));
    } else {
      EXPECT_THAT(loader_->Query(query), testing::StartsWith("UPDATE"));
      Sleep(1s);
    }
  }

  // Leaves a full cache that has the inner nodes, and of `accounts` only the first leaf of each tree.
  void EvictLeaves() {
    const std::unique_ptr<TestClient> client = Connect();
    client->Exchange(EncodeParse("read", "SELECT id FROM filler WHERE id = $1") + EncodeSync());
    // One row of each leaf replaces the partial frames, and both rows the whole pages.
    for (const int id_step : {2, 2, 1}) {
      for (int id = 0; id < kFillerRowCount; id += id_step) {
        ASSERT_THAT(client->Exchange(EncodeBind("", "read", {std::to_string(id)}) + EncodeExecute() + EncodeSync()),
                    HasSubstr("SELECT 1"));
      }
    }
    for (const char* column : {"id", "code", "card", "owner"}) {
      client->RunQuery(fmt::format("SELECT {0} FROM accounts WHERE {0} = -1", column));
    }
  }

  struct Result {
    std::string reply;
    int64_t round_count = 0;
    size_t read_count = 0;
    // The round and the page of each, for a failure's message.
    std::string reads;
  };

  // `request` has `sync_count` replies.
  Result MeasureRequest(TestClient& client, const std::string& request, size_t sync_count = 1) {
    volume::MemoryStorage& storage = database_.GetStorage();
    Result result;
    storage.SetReadHook([&result, start_time = GetTime()](PageId page_id) {
      result.reads +=
          fmt::format(" {}:{}/{}", (GetTime() - start_time) / kReadDuration, page_id.segment, page_id.index);
      Sleep(kReadDuration);
      return absl::OkStatus();
    });
    const size_t initial_read_count = storage.GetStatistics().page_read_count;
    const TimePoint start_time = GetTime();
    client.Send(request);
    for (size_t index = 0; index < sync_count; ++index) result.reply += client.ReadReply(kReplyTimeout) + ' ';
    result.round_count = (GetTime() - start_time) / kReadDuration;
    result.read_count = storage.GetStatistics().page_read_count - initial_read_count;
    storage.SetReadHook(nullptr);
    Sleep(2 * kReadDuration);
    return result;
  }

 private:
  void LoadTables() {
    ASSERT_EQ(loader_->Query(kSchema), "CREATE TABLE");
    // The fill of an index's leaves depends on its keys, so `opened` must not depend on the simulated time.
    for (int number = 0; number < kRowCount; ++number) {
      loader_->copy_input +=
          fmt::format("{0}\t{0}\t{0}\t{1}\t{2}\t1970-01-01\n", 10 * number, number % kOwnerCount, number);
    }
    ASSERT_EQ(loader_->Query("COPY accounts (id, code, card, owner, balance, opened) FROM STDIN"),
              fmt::format("COPY {}", kRowCount));
    for (int id = 0; id < kFillerRowCount; ++id) {
      loader_->copy_input += fmt::format("{}\t{}\n", id, std::string(3000, 'x'));
      if (id % 1000 != 999) continue;
      ASSERT_EQ(loader_->Query("COPY filler FROM STDIN"), "COPY 1000");
    }
  }

  Environment& environment_;
  MemoryDatabase& database_;
  std::optional<sql::TestClient> loader_;
  Role role_ = Role::kWriter;
};

void RunWithDatabase(Role role, const std::function<void(Database&)>& body) {
  simulation::RunSimulated([&](Environment& environment) {
    Event finished;
    const auto run_body = [&] {
      body(*absl::IgnoreLeak(new Database(environment, role)));
      finished.Notify();
    };
    Spawn(*EventLoop::GetCurrent(), run_body, sql::kSessionStackBytes);
    finished.Wait();
  });
}

struct Shape {
  // One statement, or several that are sent as one pipeline.
  std::vector<std::string> statements;
  std::string expected_reply;
  // With the commit.
  int expected_round_count = 0;
};

// In a new session, so that it is that session's first transaction.
void CheckShape(Database& database, const Shape& shape, std::string_view isolation) {
  SCOPED_TRACE(fmt::format("{}: {}", isolation, fmt::join(shape.statements, "; ")));
  database.EvictLeaves();
  const std::unique_ptr<TestClient> client = database.Connect();
  std::string preparation = EncodeStatement(fmt::format("SET default_transaction_isolation = '{}'", isolation));
  std::string request;
  for (size_t index = 0; index < shape.statements.size(); ++index) {
    preparation += EncodeParse(std::to_string(index), shape.statements[index]);
    request += EncodeBind("", std::to_string(index)) + EncodeExecute();
  }
  ASSERT_THAT(client->Exchange(preparation + EncodeSync()), EndsWith("1 Z:I"));
  const Database::Result result = database.MeasureRequest(*client, request + EncodeSync());
  EXPECT_THAT(result.reply, HasSubstr(shape.expected_reply));
  EXPECT_THAT(result.reply, testing::Not(HasSubstr(" E:")));
  EXPECT_EQ(result.round_count, shape.expected_round_count) << result.reads;
}

std::vector<Shape> ListReadShapes() {
  return {
      {{"SELECT balance FROM accounts WHERE id = 50010"}, "D:5001 ", 1},
      {{"SELECT balance FROM accounts WHERE code = 50010"}, "D:5001 ", 2},
      {{fmt::format("SELECT sum(balance) FROM accounts WHERE id IN ({})", KeySource().TakeIds(30))}, "D:465030 ", 1},
      {{fmt::format("SELECT sum(balance) FROM accounts WHERE code IN ({})", KeySource().TakeIds(30))}, "D:465030 ", 2},
      {{fmt::format("SELECT count(id) FROM accounts WHERE card IN ({})", KeySource().TakeIds(30))}, "D:30 ", 1},
      {{"SELECT sum(balance) FROM accounts WHERE owner = 2000"}, "D:156000 ", 2},
      {{"SELECT sum(balance) FROM accounts WHERE owner IN (1000, 2000, 3000, 4000)"}, "D:640000 ", 2},
      {{"SELECT balance FROM accounts WHERE owner = 2000 ORDER BY opened DESC LIMIT 6"}, "D:12000 C:SELECT 6", 2},
      {{"SELECT count(balance) FROM accounts WHERE owner BETWEEN 3000 AND 3011"}, "D:96 ", 2},
      {{"SELECT count(balance) FROM accounts WHERE id BETWEEN 100000 AND 129999"}, "D:3000 ", 1},
      {{"SELECT min(code), max(code) FROM accounts WHERE code BETWEEN 100005 AND 300005"}, "D:100010:300000 ", 1},
      {{"SELECT balance FROM accounts WHERE id = 50010", "SELECT balance FROM accounts WHERE id = 150010"},
       "D:5001 C:SELECT 1 2 D:15001 ",
       1},
      {{"SELECT balance FROM accounts WHERE code = 60010", "SELECT balance FROM accounts WHERE card = 160010",
        "SELECT sum(balance) FROM accounts WHERE owner = 3000",
        "SELECT balance FROM accounts WHERE owner = 2000 ORDER BY opened DESC LIMIT 1"},
       "D:6001 C:SELECT 1 2 D:16001 C:SELECT 1 2 D:164000 C:SELECT 1 2 D:37000 ",
       2},
  };
}

// Keys that end in 0 exist. No shape touches a row that an earlier one has changed.
std::vector<Shape> ListWriteShapes() {
  return {
      {{"UPDATE accounts SET balance = 0 WHERE id = 50010"}, "UPDATE 1", 1},
      {{"SELECT balance FROM accounts WHERE id IN (50020, 150020, 250020) FOR UPDATE"}, "SELECT 3", 1},
      {{"INSERT INTO accounts VALUES (50001, 60001, 70001, 2000)"}, "INSERT 0 1", 1},
      {{"INSERT INTO accounts VALUES (80001, 80001, 80001, 1000), (90001, 90001, 90001, 3000),"
        " (100001, 100001, NULL, 4000)"},
       "INSERT 0 3",
       1},
      {{"INSERT INTO accounts VALUES (110001, 110001, 110001, 1500) ON CONFLICT DO NOTHING"}, "INSERT 0 1", 1},
      {{"INSERT INTO accounts (id, code) VALUES (120001, 130010), (140001, 160010)"
        " ON CONFLICT (code) DO UPDATE SET card = accounts.card + 40001"},
       "INSERT 0 2",
       3},
      {{"DELETE FROM accounts WHERE id = 72000"}, "DELETE 1", 2},
      {{"DELETE FROM accounts WHERE code = 172000"}, "DELETE 1", 3},
      {{"DELETE FROM accounts WHERE id IN (23000, 123000, 223000, 323000)"}, "DELETE 4", 2},
      {{"DELETE FROM accounts WHERE owner = 3500"}, "DELETE 8", 3},
      {{"DELETE FROM accounts WHERE id BETWEEN 340000 AND 340190"}, "DELETE 20", 2},
      {{"UPDATE accounts SET code = 270001, card = 280001, owner = 4500 WHERE id = 62000"}, "UPDATE 1", 2},
      {{"UPDATE accounts SET opened = now(), code = 290001 WHERE card = 63000"}, "UPDATE 1", 3},
      {{"UPDATE accounts SET id = 300001 WHERE id = 64000"}, "UPDATE 1", 2},
      {{"UPDATE accounts SET card = card + 20003 WHERE owner = 2500"}, "UPDATE 8", 3},
      {{"UPDATE accounts SET balance = 0 WHERE code IN (31000, 131000, 231000)"}, "UPDATE 3", 2},
      {{"UPDATE accounts SET balance = 1 WHERE id = 32000", "INSERT INTO accounts VALUES (190001, 190001, 190001, 700)",
        "UPDATE accounts SET balance = 1 WHERE id = 232000"},
       "UPDATE 1 2 C:INSERT 0 1 2 C:UPDATE 1",
       1},
      {{"BEGIN", "DELETE FROM accounts WHERE id = 33000", "UPDATE accounts SET code = 210001 WHERE id = 133000",
        "SELECT balance FROM accounts WHERE card = 233000", "DELETE FROM accounts WHERE id = 333000", "COMMIT"},
       "DELETE 1 2 C:UPDATE 1 2 D:23300 C:SELECT 1 2 C:DELETE 1 2 C:COMMIT",
       2},
  };
}

class IsolationTest : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(ReadRounds, IsolationTest, testing::Values("read committed", "repeatable read"));

TEST_P(IsolationTest, WritesTakeOneRoundForEachDependency) {
  RunWithDatabase(Role::kWriter, [](Database& database) {
    for (const Shape& shape : ListWriteShapes()) CheckShape(database, shape, GetParam());
  });
}

TEST_P(IsolationTest, ReadsTakeOneRoundForEachDependency) {
  for (const Role role : {Role::kWriter, Role::kReplica}) {
    RunWithDatabase(role, [](Database& database) {
      for (const Shape& shape : ListReadShapes()) CheckShape(database, shape, GetParam());
    });
  }
}

TEST(ReadRoundsTest, InteractiveUpdateLeavesNonUniqueEntriesToItsCommit) {
  RunWithDatabase(Role::kWriter, [](Database& database) {
    database.EvictLeaves();
    const std::unique_ptr<TestClient> client = database.Connect();
    const auto update = EncodeQuery("BEGIN; UPDATE accounts SET owner = 4000 WHERE id = 72000");
    EXPECT_EQ(database.MeasureRequest(*client, update).round_count, 1);
    const Database::Result commit = database.MeasureRequest(*client, EncodeQuery("COMMIT"));
    EXPECT_EQ(commit.reply, "C:COMMIT Z:I ");
    EXPECT_EQ(commit.read_count, 0);
  });
}

// Prepares `statement`, and runs it `count` times, each in its own transaction, with first_key + key_step * index.
Database::Result MeasurePipeline(Database& database, const std::string& statement, int count, int first_key,
                                 int key_step) {
  database.EvictLeaves();
  const std::unique_ptr<TestClient> client = database.Connect();
  client->Exchange(EncodeParse("statement", statement) + EncodeSync());
  std::string request;
  for (int index = 0; index < count; ++index) {
    request +=
        EncodeBind("", "statement", {std::to_string(first_key + key_step * index)}) + EncodeExecute() + EncodeSync();
  }
  return database.MeasureRequest(*client, request, count);
}

size_t CountOccurrences(const std::string& text, const std::string& part) {
  return std::vector<std::string>(absl::StrSplit(text, part)).size() - 1;
}

TEST(ReadRoundsTest, PipelinedTransactionsShareTheirRounds) {
  RunWithDatabase(Role::kWriter, [](Database& database) {
    Database::Result result =
        MeasurePipeline(database, "UPDATE accounts SET balance = 0 WHERE id = $1", 30, 10010, 10000);
    EXPECT_EQ(CountOccurrences(result.reply, "UPDATE 1"), 30);
    EXPECT_EQ(result.round_count, 1);
    EXPECT_EQ(result.read_count, 30);

    result = MeasurePipeline(database, "DELETE FROM accounts WHERE code = $1", 4, 20000, 110000);
    EXPECT_EQ(CountOccurrences(result.reply, "DELETE 1"), 4);
    // Each takes three alone. A later one's read that ends after the first one's is followed up a round later.
    EXPECT_LE(result.round_count, 5) << result.reads;

    // A key of now() is not known before its transaction begins, but its leaf is.
    result = MeasurePipeline(database, "INSERT INTO accounts VALUES (80 * $1 + 1, 80 * $1 + 1, 80 * $1 + 1, $1)", 4,
                             1000, 1000);
    EXPECT_EQ(CountOccurrences(result.reply, "INSERT 0 1"), 4);
    EXPECT_EQ(result.round_count, 1) << result.reads;
  });
}

TEST(ReadRoundsTest, PipelinedReadsOnReplicaShareOneRound) {
  RunWithDatabase(Role::kReplica, [](Database& database) {
    const Database::Result result =
        MeasurePipeline(database, "SELECT balance FROM accounts WHERE id = $1", 30, 10010, 10000);
    EXPECT_THAT(result.reply, EndsWith("D:29001 C:SELECT 1 Z:I 2 D:30001 C:SELECT 1 Z:I "));
    EXPECT_EQ(result.round_count, 1);
    EXPECT_EQ(result.read_count, 30);
  });
}

// The pipeline has twice as many leaves as the cache has frames.
TEST(ReadRoundsTest, LongPipelineReadsEachLeafOnce) {
  for (const Role role : {Role::kWriter, Role::kReplica}) {
    RunWithDatabase(role, [role](Database& database) {
      const Database::Result result =
          MeasurePipeline(database, "SELECT id FROM filler WHERE id = $1", kFillerLeafCount, 0, 2);
      EXPECT_EQ(CountOccurrences(result.reply, "SELECT 1"), kFillerLeafCount);
      EXPECT_LE(result.read_count, kFillerLeafCount + 20);
      EXPECT_GE(result.read_count, kFillerLeafCount / 2);
      // A round is for a quarter of the cache at most, and the leaves' parents take rounds too.
      EXPECT_LE(result.round_count, role == Role::kWriter ? 28 : 25);
    });
  }
}

TEST(ReadRoundsTest, LookaheadSkipsInvalidMessagesAndReportsThemInOrder) {
  RunWithDatabase(Role::kWriter, [](Database& database) {
    database.EvictLeaves();
    const std::unique_ptr<TestClient> client = database.Connect();
    client->Exchange(EncodeParse("move", "UPDATE accounts SET code = 1000001 / $2 WHERE id = $1") + EncodeSync());
    const auto encode_call = [](std::string_view name, std::string_view id, std::string_view divisor) {
      return EncodeBind("", name, {id, divisor}) + EncodeExecute() + EncodeSync();
    };
    const std::string request = encode_call("move", "50010", "3") + encode_call("move", "60010", "7") +
                                encode_call("move", "70010", "0") + encode_call("move", "text", "1") +
                                encode_call("missing", "1", "1") + encode_call("move", "80010", "9");
    EXPECT_EQ(database.MeasureRequest(*client, request, 6).reply,
              "2 C:UPDATE 1 Z:I 2 C:UPDATE 1 Z:I 2 E:22012 Z:I E:22P02 Z:I E:26000 Z:I 2 C:UPDATE 1 Z:I ");
  });
}

TEST(ReadRoundsTest, StalledPipelinesDoNotStopTheLookaheadOfOthers) {
  RunWithDatabase(Role::kWriter, [](Database& database) {
    database.EvictLeaves();
    const std::unique_ptr<TestClient> holder = database.Connect();
    holder->RunQuery("BEGIN; SELECT id FROM accounts WHERE id = 0 FOR UPDATE");
    // Each waits for that lock, after it has started the loads of its later transactions.
    std::vector<std::unique_ptr<TestClient>> clients;
    for (int first_id = 0; first_id < kFillerRowCount; first_id += 200) {
      TestClient& client = *clients.emplace_back(database.Connect());
      client.Exchange(EncodeParse("lock", "SELECT id FROM accounts WHERE id IN (0, $1) FOR UPDATE") +
                      EncodeParse("read", "SELECT id FROM filler WHERE id = $1") + EncodeSync());
      std::string request = EncodeBind("", "lock", {std::to_string(50 * first_id)}) + EncodeExecute() + EncodeSync();
      for (int id = first_id; id < first_id + 200; id += 2) {
        request += EncodeBind("", "read", {std::to_string(id)}) + EncodeExecute() + EncodeSync();
      }
      client.Send(request);
      Sleep(1ms);
    }
    Sleep(2s);
    const Database::Result result =
        MeasurePipeline(database, "UPDATE accounts SET balance = 0 WHERE id = $1", 30, 10010, 10000);
    EXPECT_EQ(CountOccurrences(result.reply, "UPDATE 1"), 30);
    EXPECT_EQ(result.round_count, 1);
  });
}

// Returns a pipeline that updates accounts 0, 100010 and 200010, and then runs `insertion`.
std::string PrepareTransfer(TestClient& client, const std::string& insertion) {
  client.Exchange(EncodeParse("add", "UPDATE accounts SET balance = balance + 1 WHERE id = $1") +
                  EncodeParse("insert", insertion) + EncodeSync());
  std::string request;
  for (const char* id : {"0", "100010", "200010"}) request += EncodeBind("", "add", {id}) + EncodeExecute();
  return request + EncodeBind("", "insert") + EncodeExecute() + EncodeSync();
}

// Commits the transaction of `holder`, which has set account 0 to 100. Returns true if that account is not locked
// during the reads of the transfer that `client` has sent.
bool CheckTransferReadsWithoutLocks(Database& database, TestClient& holder, TestClient& client) {
  Event finished;
  bool is_unlocked = false;
  Spawn([&] {
    EXPECT_EQ(holder.RunQuery("COMMIT"), "C:COMMIT Z:I");
    Sleep(kReadDuration / 2);
    is_unlocked = holder.RunQuery("SELECT id FROM accounts WHERE id = 0 FOR UPDATE NOWAIT").ends_with("SELECT 1 Z:I");
    EXPECT_EQ(holder.RunQuery("UPDATE accounts SET balance = 2 * balance WHERE id = 0"), "C:UPDATE 1 Z:I");
    finished.Notify();
  });
  const Database::Result result = database.MeasureRequest(client, "");
  finished.Wait();
  EXPECT_EQ(result.reply, "2 C:UPDATE 1 2 C:UPDATE 1 2 C:UPDATE 1 2 C:INSERT 0 1 Z:I ");
  EXPECT_TRUE(result.round_count == 1 || !is_unlocked) << result.reads;
  EXPECT_THAT(client.RunQuery("SELECT balance FROM accounts WHERE id = 0"),
              HasSubstr(is_unlocked ? "D:201 " : "D:202 "));
  return is_unlocked;
}

// Two leaves of a transfer are evicted after it has waited `wait_duration` for a row lock.
bool CheckEvictedLeavesAreReadWithoutLocks(Duration wait_duration) {
  bool is_unlocked = false;
  RunWithDatabase(Role::kWriter, [&](Database& database) {
    database.EvictLeaves();
    const std::unique_ptr<TestClient> holder = database.Connect();
    const std::unique_ptr<TestClient> client = database.Connect();
    holder->RunQuery("BEGIN; UPDATE accounts SET balance = 100 WHERE id = 0");
    client->Send(PrepareTransfer(*client, "INSERT INTO accounts VALUES (300011, 300011, 300011, 2500)"));
    ASSERT_EQ(client->ReadReply(wait_duration), "");
    // The partial frame of a committed row is evicted when the next one is allocated.
    ASSERT_EQ(database.Connect()->RunQuery("UPDATE accounts SET balance = id / 5 WHERE id IN (100010, 200010)"),
              "C:UPDATE 2 Z:I");
    ASSERT_THAT(holder->RunQuery("SELECT id FROM accounts WHERE id = 350010"), HasSubstr("SELECT 1"));
    is_unlocked = CheckTransferReadsWithoutLocks(database, *holder, *client);
    EXPECT_THAT(client->RunQuery("SELECT balance FROM accounts WHERE id IN (100010, 200010) ORDER BY id"),
                HasSubstr("D:20003 D:40003 "));
  });
  return is_unlocked;
}

TEST(ReadRoundsTest, LeavesEvictedDuringLockWaitAreReadWithoutRowLocks) {
  EXPECT_TRUE(CheckEvictedLeavesAreReadWithoutLocks(10ms));
}

// After the deadlock timeout, the deferred statements are undone and run with ordinary locking.
TEST(KnownIssueTest, DISABLED_LongLockWaitReadsLeavesUnderRowLocks) {
  simulation::ExpectNoViolations([](uint64_t seed_count, bool is_long_wait) {
    return CheckEvictedLeavesAreReadWithoutLocks(is_long_wait ? 2000ms : 10ms) ? 0 : seed_count;
  });
}

TEST(ReadRoundsTest, PartialLeafThatSplitsIsReadWithoutRowLocks) {
  RunWithDatabase(Role::kWriter, [](Database& database) {
    database.EvictLeaves();
    const std::unique_ptr<TestClient> holder = database.Connect();
    const std::unique_ptr<TestClient> client = database.Connect();
    const auto format_insertion = [](int id) {
      return fmt::format("INSERT INTO filler VALUES ({}, '{}')", id, std::string(3000, 'x'));
    };
    // This split caches the allocation bitmap.
    database.Write(format_insertion(kFillerRowCount));
    // Unlike an insertion, this reads only the key's position, although the leaf is full.
    ASSERT_THAT(client->RunQuery("SELECT id FROM filler WHERE id = -1"), HasSubstr("SELECT 0"));
    holder->RunQuery("BEGIN; UPDATE accounts SET balance = 100 WHERE id = 0");
    client->Send(PrepareTransfer(*client, format_insertion(-1)));
    ASSERT_EQ(client->ReadReply(10ms), "");
    EXPECT_TRUE(CheckTransferReadsWithoutLocks(database, *holder, *client));
  });
}

class RoleTest : public testing::TestWithParam<Role> {};
INSTANTIATE_TEST_SUITE_P(ReadRounds, RoleTest, testing::Values(Role::kWriter, Role::kReplica));

// This cache allows a window of 60 leaves. At an old snapshot, no cached leaf can serve the scan.
constexpr int kMaxScanRoundCount = 80;

TEST_P(RoleTest, ScanReadsAheadAsFarAsTheCacheAllows) {
  RunWithDatabase(GetParam(), [](Database& database) {
    for (const char* query : {"SELECT count(*) FROM filler", "SELECT id FROM filler ORDER BY id DESC OFFSET 7999"}) {
      database.EvictLeaves();
      const Database::Result result = database.MeasureRequest(*database.Connect(), EncodeQuery(query));
      EXPECT_THAT(result.reply, testing::AnyOf(HasSubstr("D:8000 "), HasSubstr("D:0 ")));
      EXPECT_LE(result.round_count, kMaxScanRoundCount);
      EXPECT_LE(result.read_count, kFillerLeafCount + 20);
    }
  });
}

TEST_P(RoleTest, OldSnapshotTakesOneMoreRoundOnce) {
  RunWithDatabase(GetParam(), [](Database& database) {
    const std::unique_ptr<TestClient> client = database.Connect();
    client->RunQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM filler WHERE id = 0");
    database.Write("UPDATE accounts SET balance = -1");
    for (int id = 0; id < kFillerRowCount; id += 1000) {
      database.Write(
          fmt::format("UPDATE filler SET padding = 'y' || padding WHERE id >= {} AND id < {}", id, id + 1000));
    }
    database.EvictLeaves();
    const auto expect_rounds = [&](const std::string& query, const std::string& expected_reply, int round_count) {
      const Database::Result result = database.MeasureRequest(*client, EncodeQuery(query));
      EXPECT_THAT(result.reply, HasSubstr(expected_reply)) << query;
      EXPECT_EQ(result.round_count, round_count) << query;
    };
    KeySource keys;
    expect_rounds(fmt::format("SELECT sum(balance) FROM accounts WHERE id IN ({})", keys.TakeIds(10)), "D:55010 ", 2);
    expect_rounds(fmt::format("SELECT sum(balance) FROM accounts WHERE id IN ({})", keys.TakeIds(10)), "D:155010 ", 1);
    expect_rounds(fmt::format("SELECT sum(balance) FROM accounts WHERE code IN ({})", keys.TakeIds(10)), "D:255010 ",
                  2);
    expect_rounds("SELECT balance FROM accounts WHERE id = 350010", "D:35001 ", 1);
    expect_rounds("SELECT sum(balance) FROM accounts WHERE owner = 2500", "D:160000 ", 2);

    const Database::Result scan =
        database.MeasureRequest(*client, EncodeQuery("SELECT count(*) FROM filler WHERE padding < 'y'"));
    EXPECT_THAT(scan.reply, HasSubstr("D:8000 "));
    EXPECT_LE(scan.round_count, kMaxScanRoundCount);
    EXPECT_LE(scan.read_count, kFillerLeafCount + 20);
  });
}

TEST_P(RoleTest, RepeatedScanAtOldSnapshotReadsNothing) {
  RunWithDatabase(GetParam(), [](Database& database) {
    const std::unique_ptr<TestClient> client = database.Connect();
    client->RunQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM filler WHERE id = 0");
    // Each of these has more before-images than the cache keeps.
    for (int count = 0; count < 3; ++count) database.Write("UPDATE accounts SET balance = balance + 1");
    // Only a snapshot of over a second has its versions cached.
    Sleep(2s);
    const std::string scan = EncodeQuery("SELECT min(balance), sum(balance) FROM accounts");
    const Database::Result first_result = database.MeasureRequest(*client, scan);
    EXPECT_THAT(first_result.reply, HasSubstr("D:0:799980000 "));
    EXPECT_GT(first_result.read_count, 0);
    const Database::Result second_result = database.MeasureRequest(*client, scan);
    EXPECT_EQ(second_result.reply, first_result.reply);
    EXPECT_EQ(second_result.read_count, 0);
  });
}

TEST_P(RoleTest, CachedTableStaysCachedForEachLongSnapshot) {
  RunWithDatabase(GetParam(), [](Database& database) {
    const std::string scan = EncodeQuery("SELECT sum(balance) FROM accounts");
    const auto begin_report = [&] {
      std::unique_ptr<TestClient> client = database.Connect();
      client->RunQuery("BEGIN ISOLATION LEVEL REPEATABLE READ");
      std::string reply = database.MeasureRequest(*client, scan).reply;
      return std::pair(std::move(client), std::move(reply));
    };
    // Together these have more before-images than the cache keeps.
    const auto update_all_rows = [&] {
      for (int id = 0; id < 10 * kRowCount; id += kRowCount) {
        database.Write(
            fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id >= {} AND id < {}", id, id + kRowCount));
        Sleep(2s);
      }
    };
    auto older_report = begin_report();
    update_all_rows();
    // A later report takes over the slot of one that has ended.
    for (int count = 0; count < 3; ++count) {
      auto newer_report = begin_report();
      EXPECT_NE(newer_report.second, older_report.second);
      update_all_rows();
      for (const auto* report : {&older_report, &newer_report}) {
        const Database::Result result = database.MeasureRequest(*report->first, scan);
        EXPECT_EQ(result.reply, report->second);
        EXPECT_EQ(result.read_count, 0);
      }
      older_report.first->RunQuery("COMMIT");
      older_report = std::move(newer_report);
    }
  });
}

}  // namespace
}  // namespace hexad::server
