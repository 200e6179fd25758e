// Pipelined writes run before they have their locks. No client may be able to tell, unless it sets hexad.defer_locks.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/fiber.h"
#include "simulation/random.h"
#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

using testing::EndsWith;

constexpr const char* kSchema =
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), note text);"
    "CREATE INDEX ON accounts (balance);"
    "CREATE TABLE entries (id int PRIMARY KEY, reference int UNIQUE);"
    "INSERT INTO accounts VALUES (1, 10), (2, 10), (3, 10)";
constexpr const char* kCreateCards = "CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts)";

std::string EncodeCall(std::string_view statement, std::initializer_list<std::string_view> parameters = {}) {
  return EncodeBind("", statement, parameters) + EncodeExecute();
}

std::string EncodeTransaction(const std::string& calls) {
  return EncodeCall("begin") + calls + EncodeCall("commit") + EncodeSync();
}

void PrepareStatements(TestClient& client) {
  ASSERT_EQ(client.LogIn(), "K Z:I");
  ASSERT_EQ(client.Exchange(EncodeParse("begin", "BEGIN") + EncodeParse("commit", "COMMIT") +
                            EncodeParse("add", "UPDATE accounts SET balance = balance + $2 WHERE id = $1") +
                            EncodeParse("open", "INSERT INTO accounts VALUES ($1, $2)") +
                            EncodeParse("close", "DELETE FROM accounts WHERE id = $1") +
                            EncodeParse("read", "SELECT balance FROM accounts WHERE id = $1") +
                            EncodeParse("enter", "INSERT INTO entries VALUES ($1, $2)") + EncodeSync()),
            "1 1 1 1 1 1 1 Z:I");
}

struct Scenario {
  Environment& environment;
  volume::MemoryStorage& storage;
  TestClient& client;
  TestClient& holder;
};

void RunScenario(const std::function<void(Scenario&)>& body) {
  simulation::RunSimulated([&](Environment& environment) {
    volume::MemoryStorage& storage = StartTestDatabase(environment).GetStorage();
    TestClient holder(environment);
    holder.LogIn();
    ASSERT_THAT(holder.RunQuery(kSchema), EndsWith("C:INSERT 0 3 Z:I"));
    TestClient client(environment);
    PrepareStatements(client);
    Scenario scenario{environment, storage, client, holder};
    body(scenario);
  });
}

// The pipeline updates accounts 1 and 2, and inserts entry 7 in between. It waits for `holder`, which has locked
// account 1 and then runs `holder_query`. Returns the pipeline's reply.
std::string RunBehindHolder(Scenario& scenario, const std::string& holder_query, Duration hold_duration) {
  scenario.holder.RunQuery("BEGIN; SELECT id FROM accounts WHERE id = 1 FOR UPDATE");
  scenario.client.Send(EncodeTransaction(EncodeCall("add", {"1", "-5"}) + EncodeCall("enter", {"7", "7"}) +
                                         EncodeCall("add", {"2", "5"})));
  EXPECT_EQ(scenario.client.ReadReply(hold_duration), "");
  EXPECT_THAT(scenario.holder.RunQuery(holder_query + "; COMMIT"), EndsWith("C:COMMIT Z:I"));
  return scenario.client.ReadReply();
}

TEST(DeferredStatements, ResultsFollowWhatTheLocksHolderDid) {
  struct Case {
    const char* holder_query;
    const char* expected_reply;
    const char* expected_balances;
  };
  const char* const success = "2 C:BEGIN 2 C:UPDATE 1 2 C:INSERT 0 1 2 C:UPDATE 1 2 C:COMMIT Z:I";
  const Case cases[] = {
      {"SELECT 1", success, "D:5 D:15"},
      {"UPDATE accounts SET balance = balance + id * 100", success, "D:105 D:215"},
      {"UPDATE accounts SET balance = 4 WHERE id = 1", "2 C:BEGIN 2 E:23514 Z:E", "D:4 D:10"},
      {"DELETE FROM accounts WHERE id = 1", "2 C:BEGIN 2 C:UPDATE 0 2 C:INSERT 0 1 2 C:UPDATE 1 2 C:COMMIT Z:I",
       "D:15"},
      {"INSERT INTO entries VALUES (7, 8)", "2 C:BEGIN 2 C:UPDATE 1 2 E:23505 Z:E", "D:10 D:10"},
      {"INSERT INTO entries VALUES (8, 7)", "2 C:BEGIN 2 C:UPDATE 1 2 E:23505 Z:E", "D:10 D:10"},
      // In statement order, the pipeline has not locked this table yet, so there is no deadlock.
      {"CREATE INDEX ON entries (reference, id)", success, "D:5 D:15"},
  };
  for (const Duration hold_duration : {20ms, 2000ms}) {
    for (const Case& test_case : cases) {
      SCOPED_TRACE(fmt::format("{} after {} ms", test_case.holder_query, hold_duration / 1ms));
      RunScenario([&](Scenario& scenario) {
        EXPECT_EQ(RunBehindHolder(scenario, test_case.holder_query, hold_duration), test_case.expected_reply);
        for (const char* query : {"SELECT balance FROM accounts WHERE id < 3 ORDER BY id",
                                  "SELECT balance FROM accounts WHERE balance >= 0 AND id + 0 < 3 ORDER BY balance"}) {
          EXPECT_THAT(scenario.holder.RunQuery(query),
                      testing::StartsWith(fmt::format("T {} C:", test_case.expected_balances)));
        }
      });
    }
  }
}

TEST(DeferredStatements, AWaitCanBeCancelled) {
  RunScenario([](Scenario& scenario) {
    scenario.holder.RunQuery("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2");
    scenario.client.Send(EncodeTransaction(EncodeCall("add", {"2", "1"}) + EncodeCall("add", {"3", "1"})));
    Sleep(20ms);
    SendCancelRequest(scenario.environment, scenario.client.GetCancelKey());
    EXPECT_EQ(scenario.client.ReadReply(), "2 C:BEGIN E:57014 Z:E");
  });
}

TEST(DeferredStatements, LocksAreHeldOnceATagIsSent) {
  RunScenario([](Scenario& scenario) {
    scenario.client.Send(EncodeCall("begin") + EncodeCall("add", {"1", "1"}) + EncodeCall("add", {"2", "1"}) +
                         EncodeMessage('H'));
    EXPECT_EQ(scenario.client.ReadReply(), "2 C:BEGIN 2 C:UPDATE 1 2 C:UPDATE 1");
    for (const int id : {1, 2}) {
      EXPECT_THAT(scenario.holder.RunQuery(fmt::format("SELECT id FROM accounts WHERE id = {} FOR UPDATE NOWAIT", id)),
                  EndsWith("E:55P03 Z:I"));
    }
  });
}

// I11. The holder locks the row and does not change it, so only the lock leads to its commit.
TEST(DeferredStatements, TagsOutsideABlockWaitForTheLocksLastHolder) {
  RunScenario([](Scenario& scenario) {
    scenario.holder.RunQuery("BEGIN; SELECT id FROM accounts WHERE id = 1 FOR UPDATE; INSERT INTO entries VALUES (1)");
    scenario.client.Send(EncodeCall("add", {"1", "1"}) + EncodeCall("add", {"2", "1"}) + EncodeMessage('H'));
    Sleep(20ms);
    scenario.storage.SetDurabilityPaused(true);
    scenario.holder.Send(EncodeQuery("COMMIT"));
    EXPECT_EQ(scenario.client.ReadReply(), "");
    scenario.storage.MakeDurable();
    EXPECT_EQ(scenario.client.ReadReply(), "2 C:UPDATE 1 2 C:UPDATE 1");
  });
}

// The statements of RunBehindHolder, with a round trip for each. The holder's transaction never waits for them.
void RunBeforeHolder(Scenario& scenario, const std::string& holder_query) {
  ASSERT_EQ(scenario.client.RunQuery("SET hexad.defer_locks = on; BEGIN"), "C:SET C:BEGIN Z:T");
  EXPECT_EQ(scenario.client.Exchange(EncodeCall("add", {"1", "-5"}) + EncodeSync()), "2 C:UPDATE 1 Z:T");
  EXPECT_EQ(scenario.client.Exchange(EncodeCall("enter", {"7", "7"}) + EncodeSync()), "2 C:INSERT 0 1 Z:T");
  EXPECT_EQ(scenario.client.RunQuery("UPDATE accounts SET balance = balance + 5 WHERE id = 2"), "C:UPDATE 1 Z:T");
  EXPECT_THAT(scenario.holder.RunQuery("BEGIN; " + holder_query + "; COMMIT"), EndsWith("C:COMMIT Z:I"));
}

TEST(DeferLocksSetting, TheNextOtherStatementReportsWhatHasChanged) {
  struct Case {
    const char* holder_query;
    const char* next_query;
    const char* expected_reply;
    const char* expected_balances;
  };
  const char* const raise = "UPDATE accounts SET balance = balance + id * 100";
  const char* const drain = "UPDATE accounts SET balance = 4 WHERE id = 1";
  const Case cases[] = {
      {raise, "COMMIT", "C:COMMIT Z:I", "D:105 D:215"},
      {raise, "SELECT balance FROM accounts WHERE id = 1", "T D:105 C:SELECT 1 Z:T", "D:105 D:215"},
      {raise, "UPDATE accounts SET balance = balance * 2 WHERE id = 1", "C:UPDATE 1 Z:T", "D:210 D:215"},
      {raise, "UPDATE accounts SET balance = 0 WHERE id = 9", "C:UPDATE 0 Z:T", "D:105 D:215"},
      {raise, "SAVEPOINT s; DELETE FROM entries; ROLLBACK TO s", "C:SAVEPOINT C:DELETE 1 C:ROLLBACK Z:T",
       "D:105 D:215"},
      {drain, "COMMIT", "E:23514 Z:I", "D:4 D:10"},
      {drain, "COMMIT AND CHAIN", "E:23514 Z:I", "D:4 D:10"},
      {drain, "SAVEPOINT s", "E:23514 Z:E", "D:4 D:10"},
      {drain, "ROLLBACK", "C:ROLLBACK Z:I", "D:4 D:10"},
      {"UPDATE accounts SET balance = 2147483647 WHERE id = 2", "COMMIT", "E:22003 Z:I", "D:10 D:2147483647"},
      {"DELETE FROM accounts WHERE id = 1", "COMMIT", "E:40001 Z:I", "D:10"},
      {"INSERT INTO entries VALUES (7, 8)", "COMMIT", "E:23505 Z:I", "D:10 D:10"},
      {"INSERT INTO entries VALUES (8, 7)", "COMMIT", "E:23505 Z:I", "D:10 D:10"},
  };
  for (const Case& test_case : cases) {
    SCOPED_TRACE(fmt::format("{} after {}", test_case.next_query, test_case.holder_query));
    RunScenario([&](Scenario& scenario) {
      RunBeforeHolder(scenario, test_case.holder_query);
      EXPECT_EQ(scenario.client.RunQuery(test_case.next_query), test_case.expected_reply);
      scenario.client.RunQuery("COMMIT");
      EXPECT_THAT(scenario.holder.RunQuery("SELECT balance FROM accounts WHERE id < 3 ORDER BY id"),
                  testing::StartsWith(fmt::format("T {} C:", test_case.expected_balances)));
    });
  }
}

TEST(DeferLocksSetting, RollbackToASavepointDiscardsOnlyLaterStatements) {
  RunScenario([](Scenario& scenario) {
    scenario.client.RunQuery(
        "SET hexad.defer_locks = on; BEGIN; SAVEPOINT s; UPDATE accounts SET balance = 1 WHERE id = 1");
    scenario.holder.RunQuery("BEGIN; DELETE FROM accounts WHERE id = 1");
    EXPECT_EQ(scenario.client.RunQuery("ROLLBACK TO s; UPDATE accounts SET balance = 2 WHERE id = 2; COMMIT"),
              "C:ROLLBACK C:UPDATE 1 C:COMMIT Z:I");
    EXPECT_EQ(scenario.holder.RunQuery("ROLLBACK; SELECT balance FROM accounts ORDER BY id"),
              "C:ROLLBACK T D:10 D:2 D:10 C:SELECT 3 Z:I");
  });
}

TEST(DeferLocksSetting, ABatchKeepsItsLocksDeferredAndCommitWaitsForThem) {
  for (const bool is_cancelled : {false, true}) {
    RunScenario([&](Scenario& scenario) {
      scenario.holder.RunQuery("BEGIN; UPDATE accounts SET balance = 100 WHERE id = 2");
      scenario.client.RunQuery("SET hexad.defer_locks = on; BEGIN");
      EXPECT_EQ(scenario.client.Exchange(EncodeCall("add", {"1", "1"}) + EncodeCall("add", {"2", "1"}) + EncodeSync()),
                "2 C:UPDATE 1 2 C:UPDATE 1 Z:T");
      scenario.client.Send(EncodeQuery("COMMIT"));
      EXPECT_EQ(scenario.client.ReadReply(3s), "");
      if (is_cancelled) SendCancelRequest(scenario.environment, scenario.client.GetCancelKey());
      if (!is_cancelled) scenario.holder.RunQuery("COMMIT");
      EXPECT_EQ(scenario.client.ReadReply(), is_cancelled ? "E:57014 Z:I" : "C:COMMIT Z:I");
      EXPECT_THAT(scenario.client.RunQuery("SELECT balance FROM accounts WHERE id < 3 ORDER BY id"),
                  testing::StartsWith(is_cancelled ? "T D:10 D:10 " : "T D:11 D:101 "));
    });
  }
}

TEST(DeferLocksSetting, TheStatementTimeoutIsThatOfTheStatementThatWaits) {
  RunScenario([](Scenario& scenario) {
    scenario.client.RunQuery("SET statement_timeout = '1s'");
    RunBeforeHolder(scenario, "SELECT 1");
    scenario.holder.RunQuery("BEGIN; UPDATE accounts SET balance = 100 WHERE id = 2");
    Sleep(2s);
    scenario.client.Send(EncodeQuery("SELECT 1"));
    EXPECT_EQ(scenario.client.ReadReply(900ms), "");
    EXPECT_THAT(scenario.client.ReadReply(200ms), EndsWith("E:57014 Z:E"));
  });
}

// The reference's key lock precedes the account's row lock. In statement order it would not, so there is no deadlock.
TEST(DeferLocksSetting, AForeignKeyCheckCausesNoDeadlock) {
  RunScenario([](Scenario& scenario) {
    scenario.holder.RunQuery(kCreateCards);
    scenario.client.RunQuery("SET hexad.defer_locks = on; BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1");
    EXPECT_EQ(scenario.client.RunQuery("INSERT INTO cards VALUES (1, 2)"), "C:INSERT 0 1 Z:T");
    EXPECT_EQ(scenario.holder.RunQuery("BEGIN; UPDATE accounts SET balance = 5 WHERE id = 1"),
              "C:BEGIN C:UPDATE 1 Z:T");
    scenario.holder.Send(EncodeQuery("DELETE FROM accounts WHERE id = 2; COMMIT"));
    Sleep(20ms);
    scenario.client.Send(EncodeQuery("COMMIT"));
    EXPECT_EQ(scenario.holder.ReadReply(5s), "C:DELETE 1 C:COMMIT Z:I");
    EXPECT_EQ(scenario.client.ReadReply(), "E:23503 Z:I");
  });
}

// The pipeline holds the lock of key 2 when it waits for another lock of the holder.
TEST(DeferredStatements, AWaitAfterAForeignKeyCheckCausesNoDeadlock) {
  for (const auto& [holder_query, later_statement] :
       {std::pair("DELETE FROM accounts WHERE id = 3", "INSERT INTO cards VALUES (2, 3)"),
        std::pair("LOCK TABLE entries", "INSERT INTO entries VALUES (1, 1)")}) {
    RunScenario([&](Scenario& scenario) {
      scenario.holder.RunQuery(kCreateCards);
      scenario.client.Exchange(EncodeParse("refer", "INSERT INTO cards VALUES (1, 2)") +
                               EncodeParse("later", later_statement) + EncodeSync());
      scenario.holder.RunQuery(fmt::format("BEGIN; UPDATE accounts SET balance = 5 WHERE id = 1; {}", holder_query));
      scenario.client.Send(
          EncodeTransaction(EncodeCall("add", {"1", "1"}) + EncodeCall("refer") + EncodeCall("later")));
      Sleep(20ms);
      scenario.holder.Send(EncodeQuery("DELETE FROM accounts WHERE id = 2; COMMIT"));
      EXPECT_EQ(scenario.holder.ReadReply(5s), "C:DELETE 1 C:COMMIT Z:I") << holder_query;
      EXPECT_EQ(scenario.client.ReadReply(), "2 C:BEGIN 2 C:UPDATE 1 2 E:23503 Z:E") << holder_query;
    });
  }
}

TEST(DeferredStatements, AReferenceToAnUpdatedRowFailsIfThatRowIsDeletedFirst) {
  RunScenario([](Scenario& scenario) {
    scenario.holder.RunQuery(kCreateCards);
    scenario.client.Exchange(EncodeParse("refer", "INSERT INTO cards VALUES (1, 1)") + EncodeSync());
    scenario.holder.RunQuery("BEGIN; DELETE FROM accounts WHERE id = 1");
    scenario.client.Send(EncodeTransaction(EncodeCall("add", {"1", "1"}) + EncodeCall("refer")));
    Sleep(20ms);
    scenario.holder.RunQuery("COMMIT");
    EXPECT_EQ(scenario.client.ReadReply(), "2 C:BEGIN 2 C:UPDATE 0 2 E:23503 Z:E");
  });
}

TEST(DeferredStatements, ARemoverSeesAReferenceThatOnlyTheRowLockProtected) {
  RunScenario([](Scenario& scenario) {
    scenario.holder.RunQuery(kCreateCards);
    scenario.client.RunQuery("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1; INSERT INTO cards VALUES (1, 1)");
    scenario.holder.Send(EncodeQuery("DELETE FROM accounts WHERE id = 1"));
    Sleep(20ms);
    scenario.storage.SetDurabilityPaused(true);
    scenario.client.Send(EncodeQuery("COMMIT"));
    Sleep(20ms);
    scenario.storage.MakeDurable();
    EXPECT_EQ(scenario.holder.ReadReply(), "E:23503 Z:I");
    EXPECT_EQ(scenario.client.ReadReply(), "C:COMMIT Z:I");
  });
}

TEST(DeferredStatements, AReferenceToARowThatTheTransactionHasDeletedFails) {
  RunScenario([](Scenario& scenario) {
    scenario.holder.RunQuery(kCreateCards);
    EXPECT_THAT(scenario.client.RunQuery("BEGIN; DELETE FROM accounts WHERE id = 1; INSERT INTO cards VALUES (1, 1)"),
                EndsWith("E:23503 Z:E"));
  });
}

std::string DrawCall(simulation::Random& random) {
  const std::string id = std::to_string(random.DrawInteger(1, 6));
  const std::string number = std::to_string(random.DrawInteger(-8, 40));
  switch (random.DrawIndex(16)) {
    case 0:
      return EncodeCall("open", {id, number});
    case 1:
      return EncodeCall("close", {id});
    case 2:
      return EncodeCall("read", {id});
    case 3:
      return EncodeStatement(random.DrawIndex(2) == 0 ? "SAVEPOINT s" : "ROLLBACK TO s");
    case 4:
      return EncodeStatement(fmt::format("UPDATE accounts SET note = '{}' WHERE id = {}", std::string(5000, 'n'), id));
    case 5:
      return EncodeBind("", "add", {id, "not a number"});
    case 6:
    case 7:
    case 8:
    case 9:
      return EncodeCall("enter", {std::to_string(random.DrawIndex(500)), std::to_string(random.DrawIndex(500))});
    default:
      return EncodeCall("add", {id, number});
  }
}

std::vector<std::string> RunRandomPipelines(uint64_t seed, const char* setting) {
  std::vector<std::string> replies;
  RunScenario([&](Scenario& scenario) {
    simulation::Random random(seed);
    scenario.client.RunQuery(fmt::format("SET {}", setting));
    for (int round = 0; round < 200; ++round) {
      std::string calls;
      for (int64_t count = random.DrawInteger(1, 6); count > 0; --count) calls += DrawCall(random);
      const std::string bytes = random.DrawIndex(3) == 0 ? calls + EncodeSync() : EncodeTransaction(calls);
      // The input may end anywhere.
      const size_t split_offset = random.DrawIndex(2 * bytes.size());
      scenario.client.Send(bytes.substr(0, split_offset));
      Sleep(5ms);
      replies.push_back(scenario.client.Exchange(bytes.substr(std::min(split_offset, bytes.size()))));
      replies.push_back(scenario.client.RunQuery(
          "ROLLBACK; SELECT id, balance FROM accounts WHERE balance >= 0 ORDER BY 2, 1; SELECT count(*) FROM entries"));
    }
  });
  return replies;
}

TEST(DeferredStatements, RandomPipelinesGiveTheRepliesOfOrdinaryExecution) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    // A lock timeout turns deferral off.
    const std::vector<std::string> expected_replies = RunRandomPipelines(seed, "lock_timeout = '1h'");
    EXPECT_EQ(RunRandomPipelines(seed, "hexad.defer_locks = off"), expected_replies);
    EXPECT_EQ(RunRandomPipelines(seed, "hexad.defer_locks = on"), expected_replies);
  }
}

}  // namespace
}  // namespace hexad::server
