#include "runtime/system/address_resolver.h"

#include <atomic>
#include <thread>

#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

// Stands for a name server. Never destroyed, as a lookup may outlive its test.
struct NameServer {
  AddressResolver::Result LookUpName(const std::string& port) {
    ++lookup_count;
    while (is_stalled) std::this_thread::sleep_for(1ms);
    if (last_octet == 0) return absl::UnavailableError("no such name");
    return AddressResolver::LookUpName(fmt::format("127.0.0.{}", last_octet.load()), port);
  }

  std::atomic<bool> is_stalled = false;
  // 0 makes lookups fail.
  std::atomic<int> last_octet = 1;
  std::atomic<int> lookup_count = 0;
  AddressResolver resolver{[this](const std::string&, const std::string& port) { return LookUpName(port); }};
};

class AddressResolverTest : public RuntimeTest {
 protected:
  // Returns the first address, or the error's code.
  std::string Resolve(Duration timeout) {
    const AddressResolver::Result result = server_.resolver.ResolveAddress("node.test:7", GetTime() + timeout);
    return result.ok() ? FormatAddress(result->front()) : absl::StatusCodeToString(result.status().code());
  }

  void ResolveUntil(const std::function<bool(const std::string&)>& condition) {
    for (const TimePoint deadline = GetTestDeadline(); !condition(Resolve(0s)); Sleep(5ms)) {
      ASSERT_LT(GetTime(), deadline);
    }
  }

  NameServer& server_ = *new NameServer();
};

TEST_F(AddressResolverTest, RetriesShareOneLookupAndUseItsLateAnswer) {
  CreateEnvironment().RunFiber([this] {
    server_.is_stalled = true;
    for (int attempt = 0; attempt < 20; ++attempt) EXPECT_EQ(Resolve(1ms), "DEADLINE_EXCEEDED");
    ResolveUntil([this](const std::string&) { return server_.lookup_count > 0; });
    EXPECT_EQ(server_.lookup_count, 1);
    server_.is_stalled = false;
    ResolveUntil([](const std::string& address) { return address == "127.0.0.1:7"; });
  });
}

TEST_F(AddressResolverTest, KeepsAnswerWhileNameServerStallsOrFails) {
  CreateEnvironment().RunFiber([this] {
    EXPECT_EQ(Resolve(60s), "127.0.0.1:7");
    const auto expect_answer_until_lookup = [this](int lookup_count) {
      ResolveUntil([&](const std::string& address) {
        EXPECT_EQ(address, "127.0.0.1:7");
        return server_.lookup_count >= lookup_count;
      });
    };
    server_.is_stalled = true;
    expect_answer_until_lookup(2);
    server_.last_octet = 0;
    server_.is_stalled = false;
    expect_answer_until_lookup(3);
  });
}

TEST_F(AddressResolverTest, FollowsNameThatAppearsAndMoves) {
  CreateEnvironment().RunFiber([this] {
    server_.last_octet = 0;
    EXPECT_EQ(Resolve(60s), "UNAVAILABLE");
    server_.last_octet = 1;
    EXPECT_EQ(Resolve(60s), "127.0.0.1:7");
    server_.last_octet = 2;
    ResolveUntil([](const std::string& address) { return address == "127.0.0.2:7"; });
  });
}

}  // namespace
}  // namespace hexad
