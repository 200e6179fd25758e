#include "storage/wal/wal.h"

#include <gmock/gmock.h>

#include "simulation/simulator.h"
#include "simulation/small_storage_options.h"

namespace hexad::storage {
namespace {

using Payloads = std::vector<std::string>;

class WalTest : public testing::Test {
 protected:
  static constexpr uint64_t kIncarnation = 7;

  WalTest() {
    machine_.Start();
    simulator_.RunFiber(machine_, [&](Environment& environment) { Wal::Create(environment, options_); });
  }

  // Recovers the WAL in a new process, which then runs `body`.
  absl::StatusOr<Payloads> RunProcess(const std::function<void(Wal&)>& body = [](Wal&) {}) {
    Payloads payloads;
    absl::Status status;
    machine_.Restart();
    simulator_.RunFiber(machine_, [&](Environment& environment) {
      Wal& wal =
          wals_.emplace_back(environment, options_, kIncarnation, file_removers_.emplace_back(environment, options_));
      status = wal.Replay(first_file_, /*known_position=*/0,
                          [&](const WalEntry& entry) {
                            payloads.emplace_back(entry.payload);
                            return absl::OkStatus();
                          },
                          {.first_needed_position = first_needed_position_});
      if (!status.ok()) return;
      has_damaged_tail_ = wal.HasDamagedTail();
      wal.FinishRecovery();
      wal.Start([] {});
      body(wal);
    });
    return status.ok() ? absl::StatusOr<Payloads>(payloads) : status;
  }

  WalPosition CommitEntry(Wal& wal, size_t size = 5000) {
    committed_.emplace_back(size, static_cast<char>('a' + committed_.size() % 26));
    const WalPosition position = wal.Append(WalEntryType::kChunk, committed_.back());
    wal.WaitUntilDurable(wal.GetAppendPosition());
    return position;
  }

  std::vector<WalPosition> CommitEntries(size_t count, size_t size = 5000) {
    std::vector<WalPosition> positions;
    const auto commit_entries = [&](Wal& wal) {
      while (positions.size() < count) positions.push_back(CommitEntry(wal, size));
    };
    EXPECT_TRUE(RunProcess(commit_entries).ok());
    machine_.CutPower();
    return positions;
  }

  void CorruptByte(WalPosition position) {
    machine_.GetDisk().CorruptByte(GetWalFileName(GetWalFile(position)), GetWalOffset(position));
  }

  StorageOptions options_ = CreateSmallStorageOptions();
  // These outlive the simulator, because a WAL's fibers never end.
  std::deque<FileRemover> file_removers_;
  std::deque<Wal> wals_;
  simulation::Simulator simulator_;
  simulation::Machine& machine_ = simulator_.AddMachine("node");
  WalFileNumber first_file_ = kFirstWalFile;
  WalPosition first_needed_position_ = 0;
  Payloads committed_;
  // As the last process found it.
  bool has_damaged_tail_ = false;
};

TEST_F(WalTest, ReplaysEveryCommittedEntryAcrossFiles) {
  EXPECT_GT(GetWalFile(CommitEntries(40).back()), kFirstWalFile + 1);
  EXPECT_EQ(RunProcess().value(), committed_);
}

TEST_F(WalTest, ZeroFillsTheNextFileWhileIdle) {
  ASSERT_TRUE(RunProcess([](Wal&) { Sleep(1s); }).ok());
  EXPECT_EQ(machine_.GetDisk().GetUsedBytes(), 2 * options_.min_wal_file_bytes);
}

TEST_F(WalTest, RollsToFilesThatAreNotZeroFilledWhenItOutgrowsTheFillRate) {
  options_.wal_fill_bytes_per_second = 1;
  constexpr size_t kGroupBytes = 5 * kDiskBlockBytes;
  EXPECT_GT(GetWalFile(CommitEntries(40, kGroupBytes - 100).back()), kFirstWalFile + 1);
  EXPECT_GT(simulator_.GetProbeCount("storage.wal_fill_abandoned"), 0);
  EXPECT_LE(machine_.GetDisk().GetUsedBytes(), 40 * kGroupBytes + options_.min_wal_file_bytes);
  EXPECT_EQ(RunProcess().value(), committed_);
}

TEST_F(WalTest, SmallGroupsZeroFillTheNextFileBeyondTheFillRate) {
  options_.wal_fill_bytes_per_second = 1;
  options_.min_wal_file_bytes = options_.max_wal_file_bytes = size_t{2} << 20;
  options_.background_write_bytes = StorageOptions().background_write_bytes;
  EXPECT_GT(GetWalFile(CommitEntries(2500, /*size=*/100).back()), kFirstWalFile + 3);
  // The first file has the fixture's size, and is full before any credit is due.
  EXPECT_EQ(simulator_.GetProbeCount("storage.wal_fill_abandoned"), 1);
  EXPECT_EQ(RunProcess().value(), committed_);
}

// A power loss can undo the removal of a released file, and keep part of its truncation.
TEST_F(WalTest, RecyclesAReleasedFileThatWasTruncated) {
  first_file_ = GetWalFile(CommitEntries(40).back());
  machine_.Restart();
  simulator_.RunFiber(machine_, [&](Environment& environment) {
    for (WalFileNumber number = kFirstWalFile; number < first_file_; ++number) {
      const uint64_t size = (number - kFirstWalFile) % 3 * options_.truncation_step_bytes;
      ASSERT_TRUE(OpenDirectFile(environment, GetWalFileName(number))->Resize(size).ok());
    }
  });
  committed_ = RunProcess().value();
  CommitEntries(40);
  EXPECT_GT(simulator_.GetProbeCount("storage.wal_file_recycled"), 0);
  EXPECT_EQ(RunProcess().value(), committed_);
}

TEST_F(WalTest, IsFullOnceItHasOutgrownAFileWhoseSuccessorWasRefused) {
  uint64_t& capacity_bytes = machine_.GetDisk().GetOptions().capacity_bytes;
  capacity_bytes = machine_.GetDisk().GetUsedBytes();
  const auto body = [&](Wal& wal) {
    // Between two attempts to create the next file.
    Sleep(100ms);
    capacity_bytes = simulation::DiskOptions().capacity_bytes;
    CommitEntry(wal, options_.max_wal_file_bytes);
    EXPECT_FALSE(wal.IsFull());
    CommitEntry(wal, options_.max_wal_file_bytes);
    EXPECT_TRUE(wal.IsFull());
    Sleep(2s);
    EXPECT_FALSE(wal.IsFull());
    EXPECT_EQ(GetWalFile(CommitEntry(wal)), kFirstWalFile + 1);
  };
  EXPECT_TRUE(RunProcess(body).ok());
  EXPECT_EQ(RunProcess().value(), committed_);
}

// Release 0.2.0 left such a file when it could create no other. The skipped groups stand in for its contents.
TEST_F(WalTest, AppendsToAFileOfOver2GibUntilTheNextIsReady) {
  first_needed_position_ = MakeWalPosition(kFirstWalFile, (uint64_t{1} << 31) + kDiskBlockBytes);
  const auto body = [&](Wal& wal) {
    EXPECT_EQ(GetWalFile(CommitEntry(wal)), kFirstWalFile);
    Sleep(1s);
    EXPECT_EQ(GetWalFile(CommitEntry(wal)), kFirstWalFile + 1);
  };
  EXPECT_TRUE(RunProcess(body).ok());
  EXPECT_EQ(committed_.size(), 2);
}

TEST_F(WalTest, CommitsConcurrentEntriesInOneWrite) {
  const auto body = [&](Wal& wal) {
    RunConcurrently(20, 20, [&](size_t) { CommitEntry(wal, 10); });
    EXPECT_LE(wal.GetSyncCount(), 2);
  };
  EXPECT_TRUE(RunProcess(body).ok());
}

TEST_F(WalTest, ReadsBufferedAndDurableEntries) {
  const auto body = [&](Wal& wal) {
    const WalExtent durable{CommitEntry(wal), committed_[0].size()};
    const WalExtent buffered{wal.Append(WalEntryType::kChunk, "buffered"), 8};
    EXPECT_THAT(wal.Read({{buffered, durable}}), testing::ElementsAre("buffered", committed_[0]));
  };
  EXPECT_TRUE(RunProcess(body).ok());
}

TEST_F(WalTest, DropsADamagedLastGroupAndContinuesThere) {
  CorruptByte(CommitEntries(10).back() + 4500);
  committed_.pop_back();
  const Payloads intact = committed_;
  EXPECT_EQ(RunProcess([&](Wal& wal) { CommitEntry(wal, 10); }).value(), intact);
  EXPECT_EQ(RunProcess().value(), committed_);
}

// Some of the last groups begin a file, which the start deletes.
TEST_F(WalTest, DetectsADamagedLastGroupEvenWithoutItsHeader) {
  for (int round = 0; round < 20; ++round) {
    const WalPosition position = RoundDownToBlock(CommitEntries(2).back());
    ASSERT_TRUE(RunProcess().ok());
    EXPECT_FALSE(has_damaged_tail_);
    for (size_t offset = 0; offset < kWalGroupHeaderBytes; ++offset) CorruptByte(position + offset);
    ASSERT_TRUE(RunProcess().ok());
    EXPECT_TRUE(has_damaged_tail_);
  }
}

TEST_F(WalTest, ReportsDamageToAnyOtherGroup) {
  std::vector<WalPosition> positions = CommitEntries(12);
  positions.pop_back();
  for (const WalPosition position : positions) {
    for (const WalPosition damaged_position : {RoundDownToBlock(position) + 8, position + 4500}) {
      CorruptByte(damaged_position);
      EXPECT_EQ(RunProcess().status().code(), absl::StatusCode::kDataLoss);
      CorruptByte(damaged_position);
    }
  }
  EXPECT_EQ(RunProcess().value(), committed_);
}

TEST_F(WalTest, ReportsAMissingFile) {
  CommitEntries(40);
  const auto snapshot = machine_.GetDisk().TakeSnapshot();
  for (const WalFileNumber file : {kFirstWalFile, kFirstWalFile + 1}) {
    auto incomplete = snapshot;
    incomplete.erase(GetWalFileName(file));
    machine_.CutPower();
    machine_.GetDisk().RestoreSnapshot(incomplete);
    EXPECT_EQ(RunProcess().status().code(), absl::StatusCode::kDataLoss);
  }
}

TEST_F(WalTest, EndInsideARecycledFilesLastOldGroupIsNoDamage) {
  options_.retained_wal_bytes = 0;
  // Each count ends the WAL at another offset of a recycled file, whose old groups had several blocks.
  for (size_t small_group_count = 1; small_group_count <= 24; ++small_group_count) {
    const auto body = [&](Wal& wal) {
      for (size_t count = 0; count < 24 + small_group_count; ++count) {
        first_file_ = GetWalFile(CommitEntry(wal, count < 24 ? 6 * kDiskBlockBytes : 100));
        wal.ReleaseFiles(first_file_);
      }
    };
    ASSERT_TRUE(RunProcess(body).ok());
    ASSERT_TRUE(RunProcess().ok());
    ASSERT_FALSE(has_damaged_tail_) << small_group_count;
  }
  EXPECT_GT(simulator_.GetProbeCount("storage.wal_file_recycled"), 0);
}

// The last group ends at each offset of recycled files, including those that an earlier process released.
TEST_F(WalTest, DetectsALastGroupWithoutItsHeaderInARecycledFile) {
  options_.retained_wal_bytes = 0;
  for (size_t round = 0; round < 60; ++round) {
    WalPosition position = 0;
    const auto body = [&](Wal& wal) {
      for (size_t count = 0; count < 2 + round % 2 * 24; ++count) {
        first_file_ = GetWalFile(wal.GetDurablePosition());
        wal.ReleaseFiles(first_file_);
        position = RoundDownToBlock(CommitEntry(wal, 100 + (round + count) % 5 * kDiskBlockBytes));
      }
    };
    ASSERT_TRUE(RunProcess(body).ok());
    ASSERT_TRUE(RunProcess().ok());
    ASSERT_FALSE(has_damaged_tail_) << round;
    for (size_t offset = 0; offset < kWalGroupHeaderBytes; ++offset) CorruptByte(position + offset);
    ASSERT_TRUE(RunProcess().ok());
    ASSERT_TRUE(has_damaged_tail_) << round;
  }
  EXPECT_GT(simulator_.GetProbeCount("storage.wal_file_recycled"), 0);
}

// One power loss undoes the rename of a recycled file, and keeps its marker. The next start recycles that file under a
// lower number, and a second power loss keeps only that rename.
TEST_F(WalTest, MarkerOfARecycledFileIsNoDamageUnderAnyNumber) {
  options_.retained_wal_bytes = 0;
  const auto body = [&](Wal& wal) {
    for (int count = 0; count < 60; ++count) wal.ReleaseFiles(first_file_ = GetWalFile(CommitEntry(wal)));
    Sleep(1s);
  };
  ASSERT_TRUE(RunProcess(body).ok());
  machine_.CutPower();
  const auto recycled_file = machine_.GetDisk().TakeSnapshot().at(GetWalFileName(first_file_ + 1));
  ASSERT_NE(recycled_file.blocks.rbegin()->second, nullptr);
  std::string contents(recycled_file.size, '\0');
  for (const auto& [index, block] : recycled_file.blocks) {
    if (block != nullptr) std::ranges::copy(*block, contents.data() + index * kDiskBlockBytes);
  }
  EXPECT_FALSE(HasDamagedWalGroup(contents, MakeWalPosition(first_file_, 0), MakeWalPosition(first_file_ - 1, 0), 0));
}

TEST_F(WalTest, NeverReplaysARecycledFilesOldContents) {
  options_.retained_wal_bytes = 0;
  WalPosition last_position = 0;
  const auto body = [&](Wal& wal) {
    for (int count = 0; count < 101; ++count) {
      last_position = CommitEntry(wal);
      const WalFileNumber file = GetWalFile(last_position);
      if (std::exchange(first_file_, file) != file) committed_.erase(committed_.begin(), committed_.end() - 1);
      wal.ReleaseFiles(file);
    }
  };
  ASSERT_TRUE(RunProcess(body).ok());
  EXPECT_GT(simulator_.GetProbeCount("storage.wal_file_recycled"), 0);
  EXPECT_EQ(RunProcess().value(), committed_);
  EXPECT_FALSE(has_damaged_tail_);
  // The group's own position.
  CorruptByte(RoundDownToBlock(last_position) + 8);
  ASSERT_TRUE(RunProcess().ok());
  EXPECT_TRUE(has_damaged_tail_);
}

TEST_F(WalTest, WhatRecoveryReplayedSurvivesAPowerLoss) {
  for (int round = 0; round < 200; ++round) {
    const auto start_write = [&](Wal& wal) {
      wal.Append(WalEntryType::kChunk, std::string(9000, static_cast<char>(round)));
      Sleep(round * 5us);
    };
    ASSERT_EQ(RunProcess(start_write).value(), committed_);
    round % 2 == 0 ? machine_.Kill() : machine_.CutPower();
    const Payloads replayed = RunProcess().value();
    ASSERT_GE(replayed.size(), committed_.size());
    committed_ = replayed;
    machine_.CutPower();
  }
  EXPECT_THAT(committed_.size(), testing::AllOf(testing::Gt(0), testing::Lt(200)));
}

}  // namespace
}  // namespace hexad::storage
