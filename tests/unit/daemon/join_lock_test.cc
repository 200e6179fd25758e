#include "daemon/etcd/join_lock.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace hexad {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRestartDelay = 2s;
constexpr size_t kFailingMemberCount = 3;

// Returns how long a rebooted member waits for the lock, if it starts `start_delay` after the failing members.
Duration MeasureLockWait(uint64_t seed, Duration start_delay) {
  // The last is the rebooted member.
  std::vector<metadata::EtcdMember> members;
  for (size_t index = 0; index <= kFailingMemberCount; ++index) {
    members.push_back({.id = index + 1,
                       .name = index < kFailingMemberCount ? "" : fmt::format("etcd-{}", index),
                       .peer_urls = {fmt::format("https://host-{}", index)}});
  }
  simulation::Simulator simulator(seed);
  const auto acquire_lock = [&](size_t index) {
    metadata::KeyValueStore& store = simulator.GetKeyValueStore().GetClient(simulator.GetTestMachine());
    const absl::Status status = AcquireJoinLock(
        store, [&members](TimePoint) { return members; }, fmt::format("etcd-{}", index),
        members[index].peer_urls.front(), kRequestTimeout);
    EXPECT_TRUE(status.ok()) << status;
  };
  Duration wait_duration{};
  simulator.RunFiber([&](Environment&) {
    for (size_t index = 0; index < kFailingMemberCount; ++index) {
      Spawn([&acquire_lock, index] {
        for (;; Sleep(kRestartDelay)) acquire_lock(index);
      });
    }
    Sleep(start_delay);
    const TimePoint start_time = GetTime();
    acquire_lock(kFailingMemberCount);
    wait_duration = GetTime() - start_time;
  });
  return wait_duration;
}

TEST(JoinLock, FirstRejoinPrecedesRepeatedOnes) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const Duration wait_duration = MeasureLockWait(seed, std::chrono::seconds(seed));
    EXPECT_GE(wait_duration, 30s) << "seed " << seed;
    EXPECT_LE(wait_duration, 51s) << "seed " << seed;
  }
}

}  // namespace
}  // namespace hexad
