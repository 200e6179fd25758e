#include "simulation/simulator.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/check.h"

namespace hexad::simulation {
namespace {

void RunEchoServer(Environment& environment) {
  const auto listener = environment.GetNetwork().Listen("server:1", Security::kMutualTls).value();
  while (true) {
    Spawn([stream = listener->Accept().value()] {
      std::string buffer(100, 0);
      for (absl::StatusOr<size_t> size; (size = stream->Read(buffer, kNoDeadline)).ok();) {
        stream->Write(buffer.substr(0, *size), kNoDeadline).IgnoreError();
      }
    });
  }
}

absl::StatusCode EchoByte(Stream& stream, Duration timeout) {
  char byte = 0;
  const absl::Status status = stream.Write("x", GetTime() + timeout);
  return status.ok() ? stream.Read({&byte, 1}, GetTime() + timeout).status().code() : status.code();
}

class NetworkTest : public testing::Test {
 protected:
  void RunClient(const std::function<void(Stream&)>& body) {
    server.Start(RunEchoServer);
    simulator.RunFiber([&](Environment& environment) {
      const auto stream = environment.GetNetwork().Connect("server:1", GetTime() + 1s).value();
      ASSERT_EQ(EchoByte(*stream, 1s), absl::StatusCode::kOk);
      body(*stream);
    });
  }

  absl::StatusCode Connect() {
    return simulator.GetTestMachine().GetEnvironment().GetNetwork().Connect("server:1", GetTime() + 1s).status().code();
  }

  Simulator simulator;
  Machine& server = simulator.AddMachine("server", "site-b");
};

TEST_F(NetworkTest, KillClosesAndRefusesConnections) {
  RunClient([&](Stream& stream) {
    server.Kill();
    EXPECT_EQ(EchoByte(stream, 1s), absl::StatusCode::kUnavailable);
    EXPECT_EQ(Connect(), absl::StatusCode::kUnavailable);
  });
}

TEST_F(NetworkTest, PowerLossIsSilentUntilReboot) {
  RunClient([&](Stream& stream) {
    server.CutPower();
    EXPECT_EQ(EchoByte(stream, 1s), absl::StatusCode::kDeadlineExceeded);
    EXPECT_EQ(Connect(), absl::StatusCode::kDeadlineExceeded);
    server.Restart();
    EXPECT_EQ(EchoByte(stream, 1s), absl::StatusCode::kUnavailable);
    EXPECT_EQ(Connect(), absl::StatusCode::kOk);
  });
}

TEST_F(NetworkTest, OneWayPartitionDelaysBytesUntilUserTimeout) {
  RunClient([&](Stream& stream) {
    simulator.GetNetwork().BlockLink(server, simulator.GetTestMachine());
    EXPECT_EQ(EchoByte(stream, 1s), absl::StatusCode::kDeadlineExceeded);
    simulator.GetNetwork().UnblockAllLinks();
    char byte = 0;
    EXPECT_TRUE(stream.Read({&byte, 1}, GetTime() + 1s).ok());
    simulator.IsolateMachine(server);
    EXPECT_EQ(EchoByte(stream, 40s), absl::StatusCode::kUnavailable);
  });
}

TEST_F(NetworkTest, PausedReaderBlocksWriter) {
  RunClient([&](Stream& stream) {
    server.Pause();
    EXPECT_EQ(Connect(), absl::StatusCode::kOk);
    EXPECT_EQ(stream.Write(std::string(1 << 20, 'x'), GetTime() + 1s).code(), absl::StatusCode::kDeadlineExceeded);
  });
}

std::string ReadFile(Disk& disk) {
  std::string data(kDiskBlockBytes, 0);
  const ReadRequest request{0, data};
  HEXAD_CHECK(disk.OpenFile("file", FileMode::kBuffered).value()->Read({&request, 1}).ok());
  return data;
}

// Leaves a block of 'a' durable, and a block of 'b' written over it.
std::unique_ptr<File> WriteUnsyncedBlock(Disk& disk) {
  auto file = disk.OpenFile("file", FileMode::kBuffered).value();
  const std::string old_data(kDiskBlockBytes, 'a');
  const std::string new_data(kDiskBlockBytes, 'b');
  const WriteRequest request{0, new_data};
  HEXAD_CHECK(file->WriteDurably({0, old_data}).ok() && disk.SyncDirectory().ok() && file->Write({&request, 1}).ok());
  return file;
}

TEST(DiskTest, PowerLossDropsKeepsOrTearsUnsyncedWrites) {
  std::set<int64_t> new_byte_counts;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Simulator simulator(seed);
    SimulatedDisk& disk = simulator.AddMachine("node").GetDisk();
    simulator.RunFiber([&](Environment&) {
      WriteUnsyncedBlock(disk);
      disk.LosePower();
      const std::string data = ReadFile(disk);
      EXPECT_EQ(data.find_first_not_of("ab"), std::string::npos);
      new_byte_counts.insert(std::ranges::count(data, 'b'));
    });
  }
  EXPECT_TRUE(new_byte_counts.contains(0));
  EXPECT_TRUE(new_byte_counts.contains(kDiskBlockBytes));
  EXPECT_GT(new_byte_counts.size(), 2);
}

TEST(DiskTest, FailedSyncLosesDataThatStaysCached) {
  Simulator simulator;
  SimulatedDisk& disk = simulator.AddMachine("node").GetDisk();
  simulator.RunFiber([&](Environment&) {
    const auto file = WriteUnsyncedBlock(disk);
    disk.SetNextSyncFails(true);
    EXPECT_FALSE(file->Sync().ok());
    EXPECT_TRUE(file->Sync().ok());
    EXPECT_EQ(ReadFile(disk)[0], 'b');
    disk.LosePower();
    EXPECT_EQ(ReadFile(disk)[0], 'a');
  });
}

TEST(DiskTest, FillsAndRollsBack) {
  Simulator simulator;
  SimulatedDisk& disk = simulator.AddMachine("node").GetDisk();
  simulator.RunFiber([&](Environment&) {
    const auto file = WriteUnsyncedBlock(disk);
    const SimulatedDisk::Snapshot snapshot = disk.TakeSnapshot();
    ASSERT_TRUE(file->Sync().ok());
    disk.GetOptions().capacity_bytes = disk.GetUsedBytes();
    EXPECT_TRUE(absl::IsResourceExhausted(file->WriteDurably({kDiskBlockBytes, "x"})));
    disk.RestoreSnapshot(snapshot);
    EXPECT_EQ(ReadFile(disk)[0], 'a');
  });
}

TEST(KeyValueStoreTest, AppliesLateRequestAfterError) {
  Simulator simulator(1, {.key_value_store = {.late_request_probability = 1}});
  SimulatedKeyValueStore& store = simulator.GetKeyValueStore();
  simulator.RunFiber([&](Environment&) {
    const metadata::KeyValueTransaction creation{.comparisons = {{"key", 0}}, .writes = {{"key", "value"}}};
    EXPECT_FALSE(store.GetClient(simulator.GetTestMachine()).Execute(creation, GetTime() + 1s).ok());
    Sleep(4s);
    EXPECT_FALSE(store.GetDirectClient().Execute(creation, kNoDeadline)->comparisons_held);
  });
}

TEST(MachineTest, RestartProcessRunsMainAgain) {
  Simulator simulator;
  int start_count = 0;
  Machine& machine = simulator.AddMachine("node");
  machine.Start([&](Environment& environment) {
    if (++start_count < 3) {
      environment.RestartProcess("again");
    }
    environment.ExitProcess("finished");
  });
  simulator.RunFor(1s);
  EXPECT_EQ(start_count, 3);
  EXPECT_FALSE(machine.IsRunning());
  EXPECT_EQ(machine.GetExitReason(), "finished");
}

}  // namespace
}  // namespace hexad::simulation
