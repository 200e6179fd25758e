// What a client may conclude about a commit from an error, a read, a cancel request or its own disconnection.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kSelectPayments = "SELECT id FROM payments";
constexpr const char* kNoPayment = "T C:SELECT 0 Z:I";
constexpr const char* kOnePayment = "T D:1 C:SELECT 1 Z:I";
constexpr const char* kInsertPayment = "INSERT INTO payments VALUES (1)";

struct Scenario {
  [[nodiscard]] std::unique_ptr<TestClient> OpenSession() const {
    auto session = std::make_unique<TestClient>(environment);
    session->LogIn();
    return session;
  }

  Environment& environment;
  volume::MemoryStorage& storage;
  std::unique_ptr<TestClient> client = OpenSession();
  std::unique_ptr<TestClient> observer = OpenSession();
};

void RunScenario(const std::function<void(Scenario&)>& body) {
  simulation::RunSimulated([&](Environment& environment) {
    Scenario scenario{environment, StartTestDatabase(environment).GetStorage()};
    ASSERT_THAT(
        scenario.client->RunQuery("CREATE TABLE payments (id int PRIMARY KEY);"
                                  "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (7)"),
        EndsWith("C:INSERT 0 1 Z:I"));
    body(scenario);
  });
}

std::string RepeatText(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(DeposedWriter, CompletesAResetQueryUnderRepeatableReadButNoRead) {
  RunScenario([](Scenario& scenario) {
    scenario.client->RunQuery("SET default_transaction_isolation = 'repeatable read'");
    EXPECT_EQ(scenario.client->RunQuery(kInsertPayment), "C:INSERT 0 1 Z:I");
    scenario.storage.CrashWriter();
    EXPECT_THAT(scenario.client->RunQuery("SELECT pg_advisory_unlock_all()"), EndsWith("C:SELECT 1 Z:I"));
    EXPECT_EQ(scenario.client->RunQuery("SELECT id FROM payments FOR UPDATE").find("D:"), std::string::npos);
    EXPECT_EQ(scenario.client->RunQuery(kSelectPayments).find("D:"), std::string::npos);
  });
}

TEST(DeposedWriter, CompletesThePoolsResetQueries) {
  RunScenario([](Scenario& scenario) {
    EXPECT_EQ(scenario.client->RunQuery(kInsertPayment), "C:INSERT 0 1 Z:I");
    scenario.storage.CrashWriter();
    for (const char* query : {"SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL", "DISCARD ALL",
                              "DEALLOCATE ALL", "ROLLBACK; SELECT pg_advisory_unlock_all()",
                              "RESET ALL; SET SESSION AUTHORIZATION DEFAULT", "SELECT 1", ""}) {
      EXPECT_THAT(scenario.client->RunQuery(query), testing::AllOf(Not(HasSubstr("E:")), EndsWith("Z:I"))) << query;
    }
    EXPECT_EQ(scenario.client->RunQuery("SELECT pg_is_in_recovery(); SHOW transaction_read_only"),
              "T D:t C:SELECT 1 T D:on C:SHOW Z:I");
  });
}

TEST(DeposedWriter, RefusesWritesAndEndsTheConnectionOfARead) {
  for (const char* query :
       {kSelectPayments, "SELECT id FROM accounts WHERE id = 7", "SELECT id FROM absent", "COPY accounts TO STDOUT",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM accounts", "SELECT hexad_last_commit_lsn()"}) {
    SCOPED_TRACE(query);
    RunScenario([&](Scenario& scenario) {
      scenario.storage.CrashWriter();
      EXPECT_EQ(scenario.client->RunQuery(kInsertPayment), "E:57P03 Z:I");
      EXPECT_EQ(scenario.client->RunQuery("CREATE TABLE t (k int)"), "E:57P03 Z:I");
      EXPECT_EQ(scenario.client->RunQuery("SELECT id FROM accounts FOR UPDATE"), "E:57P03 Z:I");
      EXPECT_EQ(scenario.client->Exchange(EncodeParse("s", kInsertPayment) + EncodeSync()), "E:57P03 Z:I");
      EXPECT_EQ(scenario.client->RunQuery(query), "FATAL:08007 EOF");
    });
  }
}

TEST(DeposedWriter, ServesOtherSessionsDuringAWaitForAnLsn) {
  RunScenario([](Scenario& scenario) {
    EXPECT_EQ(scenario.client->RunQuery(fmt::format("SELECT hexad_wait_for_lsn({})", INT64_MAX)), "");
    scenario.storage.CrashWriter();
    Sleep(1s);
    EXPECT_EQ(scenario.observer->RunQuery(kInsertPayment), "E:57P03 Z:I");
  });
}

// Each ends the connection of `scenario.client`, whose commit is not durable.
const std::function<void(Scenario&)> kConnectionEndings[] = {
    [](Scenario& scenario) { EXPECT_EQ(scenario.client->ReadReply(1min), "FATAL:08007 EOF"); },
    [](Scenario& scenario) {
      scenario.client.reset();
      Sleep(100ms);
    },
    [](Scenario& scenario) {
      scenario.observer->RunQuery(
          fmt::format("SELECT pg_terminate_backend({})", scenario.client->GetCancelKey().session_id));
      EXPECT_EQ(scenario.client->ReadReply(1min), "EOF");
    },
};

void RunWithUnknownOutcome(const std::function<void(Scenario&)>& body) {
  for (const auto& end_connection : kConnectionEndings) {
    SCOPED_TRACE(&end_connection - kConnectionEndings);
    RunScenario([&](Scenario& scenario) {
      scenario.storage.SetDurabilityPaused(true);
      ASSERT_EQ(scenario.client->RunQuery("INSERT INTO payments VALUES (1)"), "");
      end_connection(scenario);
      body(scenario);
    });
  }
}

TEST(UnknownOutcome, AReadOfItsRowsWaitsForTheCommit) {
  for (const char* query :
       {kSelectPayments, "SELECT id FROM payments WHERE id = 1", "SELECT count(*) FROM payments",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM accounts; SELECT id FROM payments; COMMIT"}) {
    SCOPED_TRACE(query);
    RunWithUnknownOutcome([&](Scenario& scenario) {
      EXPECT_EQ(scenario.observer->RunQuery(query), "");
      scenario.storage.MakeDurable();
      EXPECT_THAT(scenario.observer->ReadReply(), HasSubstr("T D:1 C:SELECT 1"));
    });
  }
}

TEST(UnknownOutcome, AReadOfItsRowsFailsIfTheCommitIsLost) {
  RunWithUnknownOutcome([](Scenario& scenario) {
    EXPECT_EQ(scenario.observer->RunQuery(kSelectPayments), "");
    scenario.storage.CrashWriter();
    EXPECT_EQ(scenario.observer->ReadReply(), "FATAL:08007 EOF");
  });
}

TEST(UnknownOutcome, TheLastCommitLsnCoversIt) {
  RunWithUnknownOutcome([](Scenario& scenario) {
    EXPECT_EQ(scenario.observer->RunQuery("SELECT hexad_last_commit_lsn()"), "");
    scenario.storage.MakeDurable();
    EXPECT_THAT(scenario.observer->ReadReply(), EndsWith("C:SELECT 1 Z:I"));
  });
}

TEST(UnknownOutcome, DelaysNoOtherReadAndNoRefusal) {
  RunWithUnknownOutcome([](Scenario& scenario) {
    scenario.storage.SetWritesRefused(true);
    EXPECT_EQ(scenario.observer->RunQuery("SELECT id FROM accounts"), "T D:7 C:SELECT 1 Z:I");
    EXPECT_EQ(scenario.observer->RunQuery(kInsertPayment), "E:57P03 Z:I");
    EXPECT_EQ(scenario.observer->RunQuery("SELECT id FROM accounts WHERE id = 7"), "T D:7 C:SELECT 1 Z:I");
  });
}

TEST(Disconnection, RollsBackABatchOfShortStatements) {
  const std::string sleep = "SELECT pg_sleep(0.005)";
  const std::string batches[] = {
      EncodeStatement(kInsertPayment) + RepeatText(EncodeStatement(sleep), 1000) + EncodeSync(),
      EncodeQuery("BEGIN") + EncodeQuery(kInsertPayment) + RepeatText(EncodeQuery(sleep), 1000) + EncodeQuery("COMMIT"),
      EncodeQuery(kInsertPayment + RepeatText(";" + sleep, 1000)),
  };
  for (const std::string& batch : batches) {
    RunScenario([&](Scenario& scenario) {
      const uint32_t session_id = scenario.client->GetCancelKey().session_id;
      scenario.client->Send(batch);
      Sleep(200ms);
      scenario.client.reset();
      Sleep(1s);
      EXPECT_EQ(scenario.observer->RunQuery(fmt::format("SELECT pid FROM pg_stat_activity WHERE pid = {}", session_id)),
                "T C:SELECT 0 Z:I");
      Sleep(10s);
      EXPECT_EQ(scenario.observer->RunQuery(kSelectPayments), kNoPayment);
    });
  }
}

TEST(Disconnection, PreventsACommitThatFollowsItClosely) {
  const std::string requests[] = {
      EncodeQuery(kInsertPayment),
      EncodeStatement(kInsertPayment) + EncodeSync(),
      EncodeStatement("BEGIN") + EncodeStatement(kInsertPayment) + EncodeStatement("COMMIT") + EncodeSync(),
  };
  for (const std::string& request : requests) {
    RunScenario([&](Scenario& scenario) {
      scenario.observer->RunQuery(fmt::format("BEGIN; {}", kInsertPayment));
      scenario.client->Send(request);
      Sleep(50ms);
      scenario.client.reset();
      Sleep(20ms);
      scenario.observer->RunQuery("ROLLBACK");
      Sleep(5s);
      EXPECT_EQ(scenario.observer->RunQuery(kSelectPayments), kNoPayment);
    });
  }
}

TEST(Disconnection, PreventsACommitThatIsStillUnread) {
  RunScenario([](Scenario& scenario) {
    scenario.observer->RunQuery(fmt::format("BEGIN; {}", kInsertPayment));
    scenario.client->Send(EncodeQuery(fmt::format("BEGIN; {}", kInsertPayment)));
    Sleep(50ms);
    scenario.client->Send(EncodeQuery("COMMIT"));
    scenario.client.reset();
    Sleep(20ms);
    scenario.observer->RunQuery("ROLLBACK");
    Sleep(5s);
    EXPECT_EQ(scenario.observer->RunQuery(kSelectPayments), kNoPayment);
  });
}

// Each would commit payment 1 after `first_statement`, even if that fails.
std::vector<std::string> ListQueuedCommits(const std::string& first_statement) {
  return {
      EncodeQuery(first_statement) + EncodeQuery(kInsertPayment),
      EncodeStatement(first_statement) + EncodeSync() + EncodeStatement(kInsertPayment) + EncodeSync(),
      EncodeQuery(fmt::format("BEGIN; {}; SAVEPOINT s; {}", kInsertPayment, first_statement)) +
          EncodeQuery("ROLLBACK TO s; COMMIT"),
      EncodeQuery(fmt::format("{}; COMMIT; {}", first_statement, kInsertPayment)),
  };
}

TEST(Termination, PreventsTheCommitsThatAreQueuedBehindAWait) {
  for (const char* waiting_statement : {"DELETE FROM accounts WHERE id = 7", "SELECT pg_sleep(10)"}) {
    for (const std::string& request : ListQueuedCommits(waiting_statement)) {
      RunScenario([&](Scenario& scenario) {
        scenario.observer->RunQuery("BEGIN; DELETE FROM accounts");
        scenario.client->Send(request);
        Sleep(50ms);
        scenario.observer->RunQuery(
            fmt::format("SELECT pg_terminate_backend({}); ROLLBACK", scenario.client->GetCancelKey().session_id));
        EXPECT_EQ(scenario.client->ReadReply(), "FATAL:57P01 EOF");
        Sleep(20s);
        EXPECT_EQ(scenario.observer->RunQuery(kSelectPayments), kNoPayment);
      });
    }
  }
}

// The session does not suspend between the signal and its next request.
TEST(Termination, PreventsTheQueuedCommitsOfARunningSession) {
  for (const std::string& request : ListQueuedCommits("SELECT pg_terminate_backend(pg_backend_pid())")) {
    RunScenario([&](Scenario& scenario) {
      EXPECT_EQ(scenario.client->Exchange(request), "FATAL:57P01 EOF");
      Sleep(5s);
      EXPECT_EQ(scenario.observer->RunQuery(kSelectPayments), kNoPayment);
    });
  }
}

// Each returns once the statement of `scenario.client` has been told to end.
const std::function<void(Scenario&)> kCancelMethods[] = {
    [](Scenario& scenario) { SendCancelRequest(scenario.environment, scenario.client->GetCancelKey()); },
    [](Scenario& scenario) {
      scenario.observer->RunQuery(
          fmt::format("SELECT pg_cancel_backend({})", scenario.client->GetCancelKey().session_id));
    },
};

TEST(Cancel, EndsABatchBetweenTwoStatements) {
  // The replies exceed all buffers, so the session waits between two statements until the client reads.
  const std::string select = fmt::format("SELECT '{}'", std::string(1000, 'x'));
  const std::string batches[] = {
      EncodeQuery(kInsertPayment + RepeatText(";" + select, 10'000)),
      EncodeStatement(kInsertPayment) + EncodeParse("s", select) +
          RepeatText(EncodeBind("", "s") + EncodeExecute(), 10'000) + EncodeSync(),
  };
  for (const std::string& batch : batches) {
    for (const auto& cancel_statement : kCancelMethods) {
      RunScenario([&](Scenario& scenario) {
        scenario.client->Send(batch);
        Sleep(1s);
        cancel_statement(scenario);
        EXPECT_TRUE(scenario.client->ReadReply().ends_with("E:57014 Z:I"));
        EXPECT_EQ(scenario.client->RunQuery(kSelectPayments), kNoPayment);
      });
    }
  }
}

TEST(Cancel, EndsAPipelineThatWaitsForItsNextMessage) {
  for (const auto& cancel_statement : kCancelMethods) {
    RunScenario([&](Scenario& scenario) {
      EXPECT_EQ(scenario.client->Exchange(EncodeStatement(kInsertPayment)), "");
      cancel_statement(scenario);
      EXPECT_EQ(scenario.client->Exchange(EncodeSync()), "1 2 E:57014 Z:I");
      EXPECT_EQ(scenario.client->RunQuery(kSelectPayments), kNoPayment);
    });
  }
}

TEST(Cancel, OfACommitAtSyncReplacesOnlyTheLastCompletion) {
  const std::pair<std::string, std::string> cases[] = {
      {EncodeStatement("SELECT 7"), "1 2 D:7 E:57014 Z:I"},
      {EncodeMessage('C', std::string("Ss\0", 3)), "E:57014 Z:I"},
  };
  for (const auto& test_case : cases) {
    RunScenario([&](Scenario& scenario) {
      const auto& [last_message, expected_reply] = test_case;
      EXPECT_EQ(scenario.client->Exchange(EncodeStatement(kInsertPayment) + last_message), "");
      kCancelMethods[0](scenario);
      EXPECT_EQ(scenario.client->Exchange(EncodeSync()), "1 2 C:INSERT 0 1 " + expected_reply);
      EXPECT_EQ(scenario.client->RunQuery(kSelectPayments), kNoPayment);
    });
  }
}

TEST(Cancel, EndsAWaitingCommitAfterFlushedResults) {
  for (const auto& cancel_statement : kCancelMethods) {
    RunScenario([&](Scenario& scenario) {
      EXPECT_EQ(scenario.client->Exchange(EncodeStatement(kInsertPayment) + EncodeMessage('H')), "1 2 C:INSERT 0 1");
      scenario.storage.SetAdmissionPaused(true);
      scenario.client->Send(EncodeSync());
      Sleep(10ms);
      cancel_statement(scenario);
      EXPECT_EQ(scenario.client->ReadReply(2s), "E:57014 Z:I");
      scenario.storage.SetAdmissionPaused(false);
      EXPECT_EQ(scenario.client->RunQuery(kSelectPayments), kNoPayment);
    });
  }
}

TEST(Cancel, DoesNotAffectTheRequestAfterAReply) {
  const std::string requests[] = {
      EncodeQuery("BEGIN"),
      EncodeParse("s", kSelectPayments) + EncodeMessage('H'),
      EncodeQuery("COPY accounts FROM STDIN") + EncodeMessage('d', "x\n") + EncodeMessage('d', "8\n") +
          EncodeMessage('c'),
  };
  for (const std::string& request : requests) {
    for (const auto& cancel_statement : kCancelMethods) {
      RunScenario([&](Scenario& scenario) {
        EXPECT_NE(scenario.client->Exchange(request), "");
        cancel_statement(scenario);
        EXPECT_THAT(scenario.client->RunQuery(fmt::format("{}; COMMIT", kInsertPayment)), EndsWith("C:COMMIT Z:I"));
      });
    }
  }
}

TEST(Cancel, DuringAHeldCommitAffectsNeitherItNorTheNextRequest) {
  for (const auto& cancel_statement : kCancelMethods) {
    RunScenario([&](Scenario& scenario) {
      scenario.storage.SetDurabilityPaused(true);
      EXPECT_EQ(scenario.client->RunQuery(kInsertPayment), "");
      cancel_statement(scenario);
      scenario.storage.MakeDurable();
      EXPECT_EQ(scenario.client->ReadReply(), "C:INSERT 0 1 Z:I");
      EXPECT_EQ(scenario.client->RunQuery(kSelectPayments), kOnePayment);
    });
  }
}

TEST(Cancel, EndsASlowCopyAtItsNextMessage) {
  for (const auto& cancel_statement : kCancelMethods) {
    RunScenario([&](Scenario& scenario) {
      EXPECT_EQ(scenario.client->RunQuery("BEGIN; COPY payments FROM STDIN"), "C:BEGIN G");
      cancel_statement(scenario);
      EXPECT_EQ(scenario.client->Exchange(EncodeMessage('d', "1\n")), "E:57014 Z:E");
      EXPECT_EQ(scenario.client->Exchange(EncodeMessage('c') + EncodeQuery("ROLLBACK")), "C:ROLLBACK Z:I");
    });
  }
}

TEST(StatementTimeout, EndsAStatementAfterFewWaits) {
  RunScenario([](Scenario& scenario) {
    TestClient& client = *scenario.client;
    client.RunQuery("SET statement_timeout = 5");
    EXPECT_THAT(client.RunQuery(fmt::format("{} RETURNING pg_sleep(0.02)", kInsertPayment)), EndsWith("E:57014 Z:I"));
    EXPECT_THAT(client.RunQuery("SELECT pg_sleep(0.02)"), EndsWith("E:57014 Z:I"));
    EXPECT_EQ(client.Exchange(EncodeQuery("COPY payments FROM STDIN") + EncodeMessage('d', "1\n")), "G");
    EXPECT_EQ(client.Exchange(EncodeMessage('c')), "E:57014 Z:I");
    EXPECT_EQ(client.RunQuery(kSelectPayments), kNoPayment);
  });
}

TEST(Notices, WaitForTheClientToRead) {
  RunScenario([](Scenario& scenario) {
    std::string rows;
    for (int id = 1000; id < 101'000; ++id) rows += fmt::format("{}\n", id);
    scenario.client->Send(EncodeQuery("COPY payments FROM STDIN") + EncodeMessage('d', rows) + EncodeMessage('c'));
    ASSERT_EQ(scenario.client->ReadReply(1min), "G C:COPY 100000 Z:I");
    // The last row makes the statement end the observer's session.
    scenario.client->Send(
        EncodeQuery(fmt::format("SELECT count(*) FROM payments WHERE pg_cancel_backend(id) OR pg_cancel_backend(id) OR"
                                " id = 100999 AND pg_terminate_backend({})",
                                scenario.observer->GetCancelKey().session_id)));
    EXPECT_EQ(scenario.observer->ReadReply(10s), "");
    EXPECT_TRUE(scenario.client->ReadReply().ends_with("D:1 C:SELECT 1 Z:I"));
    EXPECT_EQ(scenario.observer->ReadReply(), "FATAL:57P01 EOF");
  });
}

}  // namespace
}  // namespace hexad::server
