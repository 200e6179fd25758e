#include <gtest/gtest.h>

#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

using simulation::RunSimulated;
using namespace std::string_view_literals;

constexpr const char* kLoggedIn = "K Z:I";

TEST(Login, ChecksUserAndPassword) {
  RunSimulated([](Environment& environment) {
    StartTestDatabase(environment);
    EXPECT_EQ(TestClient(environment).LogIn(), kLoggedIn);
    EXPECT_EQ(TestClient(environment).LogIn("wrong"), "FATAL:28P01");
    EXPECT_EQ(TestClient(environment).LogIn(kTestPassword, "nobody"), "FATAL:28P01");
  });
}

TEST(Login, RequiresTlsByDefault) {
  RunSimulated([](Environment& environment) {
    auto& database = *new MemoryDatabase(environment, {.client_address = kTestAddress});
    database.StartVolume();
    database.StartFrontend();
    EXPECT_EQ(TestClient(environment).LogIn(), "FATAL:28000");
  });
}

TEST(Login, IsRefusedUntilTheEngineHasStarted) {
  RunSimulated([](Environment& environment) {
    auto& database = *new MemoryDatabase(environment, {.client_address = kTestAddress, .require_tls = false});
    database.StartFrontend();
    EXPECT_EQ(TestClient(environment).LogIn(), "FATAL:57P03");
    database.StartVolume();
    EXPECT_EQ(TestClient(environment).LogIn(), kLoggedIn);
  });
}

TEST(Login, WaitsForTheFirstUser) {
  RunSimulated([](Environment& environment) {
    const FrontendOptions options{.client_address = kTestAddress, .require_tls = false};
    auto& database = *new MemoryDatabase(environment, options);
    database.SetUsersAvailable(false);
    database.StartVolume();
    database.StartFrontend();
    EXPECT_EQ(TestClient(environment).LogIn(), "FATAL:57P03");
    Spawn([&database] {
      Sleep(500ms);
      database.SetUsersAvailable(true);
    });
    EXPECT_EQ(TestClient(environment).LogIn(), kLoggedIn);
  });
}

TEST(Login, SeesANewPasswordPromptlyAndSurvivesAnOutageOfTheUsers) {
  RunSimulated([](Environment& environment) {
    const FrontendOptions options;
    MemoryDatabase& database = StartTestDatabase(environment);
    EXPECT_EQ(TestClient(environment).LogIn(), kLoggedIn);
    database.SetPassword("new");
    Sleep(options.max_user_cache_age);
    EXPECT_EQ(TestClient(environment).LogIn("new"), kLoggedIn);
    EXPECT_EQ(TestClient(environment).LogIn(), "FATAL:28P01");

    database.SetUsersAvailable(false);
    Sleep(1min);
    const TimePoint start_time = GetTime();
    EXPECT_EQ(TestClient(environment).LogIn("new"), kLoggedIn);
    EXPECT_LT(GetTime() - start_time, options.user_refresh_timeout);
  });
}

TEST(Login, RefusesAnUnknownDatabaseAfterAuthentication) {
  RunSimulated([](Environment& environment) {
    StartTestDatabase(environment);
    EXPECT_EQ(TestClient(environment).LogIn(kTestPassword, kTestUser, "staging"), "FATAL:3D000 EOF");
    EXPECT_EQ(TestClient(environment).LogIn("wrong", kTestUser, "staging"), "FATAL:28P01");
    EXPECT_EQ(TestClient(environment).LogIn(kTestPassword, kTestUser, ""), kLoggedIn);
  });
}

TEST(Login, EnforcesMaxConnections) {
  RunSimulated([](Environment& environment) {
    StartTestDatabase(environment, {.max_connections = 1});
    {
      TestClient first(environment);
      EXPECT_EQ(first.LogIn(), kLoggedIn);
      EXPECT_EQ(TestClient(environment).LogIn(), "FATAL:53300 EOF");
    }
    Sleep(10ms);
    EXPECT_EQ(TestClient(environment).LogIn(), kLoggedIn);
  });
}

TEST(Login, NegotiatesTheProtocolVersion) {
  RunSimulated([](Environment& environment) {
    StartTestDatabase(environment);
    EXPECT_EQ(TestClient(environment).Exchange(EncodeStartupPacket(3 << 16 | 2, "user\0a\0\0"sv)), "v R");
    EXPECT_EQ(TestClient(environment).Exchange(EncodeStartupPacket(3 << 16, "user\0a\0_pq_.x\0y\0\0"sv)), "v R");
    EXPECT_EQ(TestClient(environment).Exchange(EncodeStartupPacket(2 << 16)), "FATAL:0A000 EOF");
  });
}

TEST(Login, RefusesMalformedAndUnauthenticatedInput) {
  RunSimulated([](Environment& environment) {
    StartTestDatabase(environment);
    const std::string startup = EncodeStartupPacket(3 << 16, "user\0a\0\0"sv);
    EXPECT_EQ(TestClient(environment).Exchange("GET / HTTP/1.1\r\n\r\n"), "FATAL:08P01 EOF");
    EXPECT_EQ(TestClient(environment).Exchange(EncodeStartupPacket(3 << 16, "user")), "FATAL:08P01 EOF");
    EXPECT_EQ(TestClient(environment).Exchange(startup + EncodeQuery("SELECT 1")), "R FATAL:08P01 EOF");
    EXPECT_EQ(TestClient(environment).Exchange(startup + 'p' + EncodeInteger32(10'001)), "R FATAL:08P01 EOF");
    EXPECT_EQ(TestClient(environment).ReadReply(1min), "FATAL:57014 EOF");
  });
}

}  // namespace
}  // namespace hexad::server
