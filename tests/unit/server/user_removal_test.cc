#include <gtest/gtest.h>

#include <set>

#include "runtime/check.h"
#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

using simulation::RunSimulated;

constexpr const char* kLoggedIn = "K Z:I";
constexpr const char* kTerminated = "FATAL:57P01 EOF";

TEST(UserRemoval, EndsIdleWaitingAndTransactingSessions) {
  RunSimulated([](Environment& environment) {
    MemoryDatabase& database = StartTestDatabase(environment);
    TestClient idle(environment);
    TestClient holder(environment);
    TestClient waiter(environment);
    for (TestClient* client : {&idle, &holder, &waiter}) ASSERT_EQ(client->LogIn(), kLoggedIn);
    idle.RunQuery("CREATE TABLE t (id int PRIMARY KEY)");
    EXPECT_EQ(holder.RunQuery("BEGIN; INSERT INTO t VALUES (1)"), "C:BEGIN C:INSERT 0 1 Z:T");
    waiter.Send(EncodeQuery("INSERT INTO t VALUES (1)") + EncodeQuery("INSERT INTO t VALUES (2)"));
    Sleep(10ms);

    database.RemoveUser();
    for (TestClient* client : {&idle, &holder, &waiter}) EXPECT_EQ(client->ReadReply(2s), kTerminated);
    // The last user's removal does not make the server wait for a first user.
    EXPECT_EQ(TestClient(environment).LogIn(), "FATAL:28P01");

    database.RecreateUser();
    Sleep(1s);
    TestClient reader(environment);
    ASSERT_EQ(reader.LogIn(), kLoggedIn);
    EXPECT_EQ(reader.RunQuery("SELECT id FROM t"), "T C:SELECT 0 Z:I");
  });
}

TEST(UserRemoval, EndsSessionsIfTheNameIsReusedBetweenTwoReads) {
  RunSimulated([](Environment& environment) {
    MemoryDatabase& database = StartTestDatabase(environment);
    TestClient client(environment);
    ASSERT_EQ(client.LogIn(), kLoggedIn);
    database.RecreateUser();
    EXPECT_EQ(client.ReadReply(2s), kTerminated);
    EXPECT_EQ(TestClient(environment).LogIn(), kLoggedIn);
  });
}

TEST(UserRemoval, KeepsSessionsAfterPasswordChangeOutageOrEvictionOfAnotherUser) {
  RunSimulated([](Environment& environment) {
    MemoryDatabase& database = StartTestDatabase(environment);
    TestClient client(environment);
    ASSERT_EQ(client.LogIn(), kLoggedIn);
    database.SetPassword("new");
    Sleep(2s);
    database.SetUsersAvailable(false);
    database.EvictUser("another");
    Sleep(10s);
    EXPECT_EQ(client.RunQuery("SELECT 1"), "T D:1 C:SELECT 1 Z:I");
  });
}

TEST(UserRemoval, EvictionWorksWhileTheUsersAreUnavailable) {
  RunSimulated([](Environment& environment) {
    MemoryDatabase& database = StartTestDatabase(environment);
    TestClient client(environment);
    ASSERT_EQ(client.LogIn(), kLoggedIn);
    database.SetUsersAvailable(false);
    database.EvictUser(kTestUser);
    EXPECT_EQ(client.RunQuery("SELECT 1"), kTerminated);
    Sleep(10s);
    EXPECT_EQ(TestClient(environment).LogIn(), "FATAL:28P01");
  });
}

TEST(UserRemoval, NoSessionSurvivesAnEvictionAtAnyTimeOfItsLogin) {
  RunSimulated([](Environment& environment) {
    MemoryDatabase& database = StartTestDatabase(environment);
    const TimePoint start_time = GetTime();
    ASSERT_EQ(TestClient(environment).LogIn(), kLoggedIn);
    const Duration login_duration = GetTime() - start_time;
    std::set<std::string> replies;
    for (int step = 0; step < 40; ++step) {
      database.RecreateUser();
      Sleep(1s);
      TestClient client(environment);
      Spawn([&database, delay = login_duration * step / 20] {
        Sleep(delay);
        database.RemoveUser();
        database.EvictUser(kTestUser);
      });
      const std::string reply = client.LogIn();
      replies.insert(reply);
      if (reply == kLoggedIn) {
        EXPECT_EQ(client.ReadReply(), kTerminated);
      }
      Sleep(1s);
    }
    EXPECT_TRUE(replies.contains("FATAL:28000 EOF"));
  });
}

TEST(UserRemoval, ReadThatBeganBeforeAnEvictionDoesNotRestoreTheUser) {
  RunSimulated([](Environment&) {
    static const FrontendOptions kOptions;
    const auto read_users = [](TimePoint) {
      pb::User user;
      user.set_name(kTestUser);
      user.set_scram_verifier(CreateScramVerifier(kTestPassword));
      Sleep(100ms);
      return std::vector{user};
    };
    static std::optional<UserCache> cache;
    cache.emplace(read_users, kOptions, [] {});
    Spawn([] { cache->RefreshForever(); });
    Sleep(50ms);
    cache->EvictUser(kTestUser);
    Sleep(100ms);
    EXPECT_FALSE(cache->HasUser(kTestUser, 0));
    Sleep(1s);
    EXPECT_TRUE(cache->HasUser(kTestUser, 0));
  });
}

TEST(NewPassword, NeedsTwelveCharacters) {
  EXPECT_TRUE(CheckNewPassword("abcdefghijkl").ok());
  EXPECT_TRUE(CheckNewPassword("ääääääääääää").ok());
  EXPECT_TRUE(CheckNewPassword("latin1 \xe4\xe4\xe4\xe4\xe4").ok());
  EXPECT_EQ(GetMessage(CheckNewPassword("abcdefghijk")),
            "a new password needs at least 12 characters, and this one has 11");
  EXPECT_FALSE(CheckNewPassword("äääääääääää").ok());
  // SASLprep removes a soft hyphen, and expands U+FDFA to 18 characters.
  EXPECT_FALSE(CheckNewPassword("abcdefghijk\u00ad").ok());
  EXPECT_FALSE(CheckNewPassword("\ufdfa").ok());
  EXPECT_FALSE(CheckNewPassword("a" + std::string(11, '\0')).ok());
}

}  // namespace
}  // namespace hexad::server
