#include "server/connection_limits.h"

#include <gtest/gtest.h>

#include <deque>

#include "runtime/fiber_stack.h"
#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

TEST(ConnectionLimits, DefaultsFitTheKernelsDefaultMappingLimit) {
  const ConnectionLimits limits = ComputeConnectionLimits({.max_stack_count = ComputeStackCapacity(65530)});
  EXPECT_EQ(limits.session_count, FrontendOptions().max_connections);
  EXPECT_GT(limits.connection_count, limits.session_count);
}

TEST(ConnectionLimits, LeaveMappingsForTheRestOfTheProcess) {
  for (const size_t max_map_count : {4000, 65530, 262144}) {
    const ConnectionLimits limits =
        ComputeConnectionLimits({.max_connections = 100'000, .max_stack_count = ComputeStackCapacity(max_map_count)});
    // Two stacks, each with a guard.
    EXPECT_LT(4 * limits.connection_count, max_map_count * 3 / 4);
    EXPECT_EQ(limits.cause, fmt::format("vm.max_map_count allows only {}", limits.session_count));
  }
}

TEST(ConnectionLimits, ExcessClientsAreRefusedUntilASessionEnds) {
  for (const FrontendOptions& options :
       {FrontendOptions{.client_descriptor_count = 32}, FrontendOptions{.max_stack_count = 100}}) {
    simulation::RunSimulated([&](Environment& environment) {
      StartTestDatabase(environment, options);
      std::deque<TestClient> clients;
      while (clients.size() < ComputeConnectionLimits(options).session_count) {
        ASSERT_EQ(clients.emplace_back(environment).LogIn(), "K Z:I");
      }
      RunConcurrently(200, 200, [&](size_t) { EXPECT_EQ(TestClient(environment).LogIn(), "FATAL:53300 EOF"); });
      clients.pop_back();
      Sleep(10ms);
      EXPECT_EQ(TestClient(environment).LogIn(), "K Z:I");
    });
  }
}

}  // namespace
}  // namespace hexad::server
