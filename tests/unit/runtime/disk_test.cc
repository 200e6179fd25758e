#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "runtime/system/system_disk.h"
#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

using enum absl::StatusCode;

struct alignas(kDiskBlockBytes) Block : std::array<char, kDiskBlockBytes> {};

Block MakeBlock(char value) {
  Block block;
  block.fill(value);
  return block;
}

Block ReadBlock(File& file, uint64_t block_index) {
  Block block = MakeBlock('?');
  const ReadRequest request{block_index * kDiskBlockBytes, block};
  EXPECT_THAT(file.Read({&request, 1}), IsOk());
  return block;
}

// The parameters are use_io_uring and the file mode.
class FileTest : public RuntimeTest, public testing::WithParamInterface<std::tuple<bool, FileMode>> {
 protected:
  void RunWithFile(const std::function<void(File&)>& body, bool prefers_throughput = false) {
    const auto [use_io_uring, mode] = GetParam();
    SystemEnvironment& environment = CreateEnvironment({.data_directory = directory_, .use_io_uring = use_io_uring});
    if (prefers_throughput) environment.PreferThroughput(environment.GetMainLoop());
    environment.RunFiber([&, mode = mode] { body(*GetValue(environment.GetDisk().OpenFile("file", mode))); });
  }
};

TEST_P(FileTest, ReadSeesTheLatestWriteAndZerosPastTheEnd) {
  RunWithFile([](File& file) {
    for (const char value : {'a', 'b'}) {
      const Block written_block = MakeBlock(value);
      EXPECT_THAT(file.WriteDurably({0, written_block}), IsOk());
      std::array<Block, 2> blocks = {MakeBlock('?'), MakeBlock('?')};
      const std::array<ReadRequest, 2> requests = {{{0, blocks[0]}, {kDiskBlockBytes, blocks[1]}}};
      EXPECT_THAT(file.Read(requests), IsOk());
      EXPECT_EQ(blocks[0], written_block);
      EXPECT_EQ(blocks[1], MakeBlock(0));
    }
  });
}

// Starts more reads than a ring has entries, and one past the end of the file.
void CheckStartedReads(File& file) {
  constexpr size_t kBlockCount = 700;
  std::vector<Block> blocks(kBlockCount + 1);
  std::vector<WriteRequest> writes;
  for (size_t index = 0; index < kBlockCount; ++index) {
    blocks[index] = MakeBlock(static_cast<char>(1 + index % 251));
    writes.push_back({index * kDiskBlockBytes, blocks[index]});
  }
  blocks.back() = MakeBlock(0);
  ASSERT_THAT(file.Write(writes), IsOk());

  // Each read takes the last unit of a block.
  const size_t size = file.GetReadAlignment();
  ASSERT_EQ(kDiskBlockBytes % size, 0);
  std::vector<Block> results(blocks.size(), MakeBlock('?'));
  size_t finished_count = 0;
  Event finished_event;
  for (size_t index = 0; index < blocks.size(); ++index) {
    file.StartRead({(index + 1) * kDiskBlockBytes - size, std::span(results[index]).first(size)},
                   [&](const absl::Status& status) {
                     EXPECT_THAT(status, IsOk());
                     if (++finished_count == blocks.size()) finished_event.Notify();
                   });
  }
  EXPECT_EQ(finished_count, 0);
  EXPECT_EQ(ReadBlock(file, 3), blocks[3]);
  ASSERT_TRUE(finished_event.Wait(GetTime() + 60s));
  for (size_t index = 0; index < blocks.size(); ++index) {
    ASSERT_EQ(std::string_view(results[index].data(), size), std::string_view(blocks[index].data(), size)) << index;
  }
}

TEST_P(FileTest, CompletesStartedReads) { RunWithFile(CheckStartedReads); }

TEST_P(FileTest, CompletesStartedReadsOnALoopThatPrefersThroughput) {
  RunWithFile(CheckStartedReads, /*prefers_throughput=*/true);
}

TEST_P(FileTest, TransfersConcurrentBatchesLargerThanTheRing) {
  constexpr size_t kBatchSize = 400;
  RunWithFile([](File& file) {
    RunConcurrently(3, 3, [&](size_t batch_index) {
      std::vector<Block> written_blocks(kBatchSize);
      std::vector<Block> read_blocks(kBatchSize);
      std::vector<WriteRequest> writes;
      std::vector<ReadRequest> reads;
      for (size_t index = 0; index < kBatchSize; ++index) {
        const size_t block_index = index * 3 + batch_index;
        written_blocks[index] = MakeBlock(static_cast<char>(block_index % 251));
        writes.push_back({block_index * kDiskBlockBytes, written_blocks[index]});
        reads.push_back({block_index * kDiskBlockBytes, read_blocks[index]});
      }
      EXPECT_THAT(file.Write(writes), IsOk());
      EXPECT_THAT(file.Sync(), IsOk());
      EXPECT_THAT(file.Read(reads), IsOk());
      EXPECT_TRUE(read_blocks == written_blocks);
    });
  });
}

TEST_P(FileTest, HolesAndBytesPastTheEndReadAsZero) {
  RunWithFile([](File& file) {
    const Block block = MakeBlock('x');
    for (const uint64_t block_index : {1, 2}) {
      EXPECT_THAT(file.WriteDurably({block_index * kDiskBlockBytes, block}), IsOk());
      EXPECT_EQ(ReadBlock(file, block_index), block);
    }
    EXPECT_THAT(file.PunchHole(kDiskBlockBytes, kDiskBlockBytes), IsOk());
    EXPECT_THAT(file.Resize(2 * kDiskBlockBytes + 10), IsOk());
    EXPECT_EQ(GetValue(file.GetSize()), 2 * kDiskBlockBytes + 10);
    for (const uint64_t block_index : {0, 1, 3}) {
      EXPECT_EQ(ReadBlock(file, block_index), MakeBlock(0));
    }
    Block expected = MakeBlock(0);
    std::fill_n(expected.begin(), 10, 'x');
    EXPECT_EQ(ReadBlock(file, 2), expected);
    EXPECT_THAT(file.Read({}), IsOk());
  });
}

TEST_P(FileTest, AllocateAppendsZerosAndNeverShrinksTheFile) {
  RunWithFile([](File& file) {
    const Block block = MakeBlock('x');
    EXPECT_THAT(file.WriteDurably({0, block}), IsOk());
    for (const uint64_t block_count : {3, 2, 0}) {
      EXPECT_THAT(file.Allocate(block_count * kDiskBlockBytes), IsOk());
      EXPECT_EQ(GetValue(file.GetSize()), 3 * kDiskBlockBytes);
    }
    EXPECT_EQ(ReadBlock(file, 0), block);
    EXPECT_EQ(ReadBlock(file, 2), MakeBlock(0));
  });
}

TEST_P(FileTest, PartialWriteAtTheSizeLimitIsResourceExhausted) {
  RunWithFile([](File& file) {
    constexpr rlim_t kLimitBytes = rlim_t{1} << 30;
    rlimit original_limit{};
    getrlimit(RLIMIT_FSIZE, &original_limit);
    const rlimit limit{kLimitBytes, original_limit.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
    const std::array<Block, 2> blocks{};
    const absl::Status status = file.WriteDurably({kLimitBytes - kDiskBlockBytes, {blocks[0].data(), sizeof(blocks)}});
    setrlimit(RLIMIT_FSIZE, &original_limit);
    EXPECT_THAT(status, HasError(kResourceExhausted, "/file"));
  });
}

INSTANTIATE_TEST_SUITE_P(AllModes, FileTest,
                         testing::Combine(testing::Bool(), testing::Values(FileMode::kBuffered, FileMode::kDirect)),
                         [](const auto& test) {
                           return std::string(std::get<0>(test.param) ? "Ring" : "Pool") +
                                  (std::get<1>(test.param) == FileMode::kDirect ? "Direct" : "Buffered");
                         });

using DiskTest = RuntimeTest;

TEST_F(DiskTest, CreatesRenamesListsAndRemovesFiles) {
  SystemEnvironment& environment = CreateEnvironment({.data_directory = directory_ / "new" / "data/"});
  environment.RunFiber([&disk = environment.GetDisk()] {
    for (const char* name : {"b", "c", "d"}) {
      EXPECT_THAT(disk.OpenFile(name, FileMode::kBuffered).status(), IsOk());
    }
    EXPECT_THAT(disk.RenameFile("d", "a"), IsOk());
    EXPECT_THAT(disk.RemoveFile("c"), IsOk());
    EXPECT_THAT(disk.RemoveFile("c"), HasError(kNotFound, "/c"));
    EXPECT_THAT(disk.SyncDirectory(), IsOk());
    EXPECT_THAT(GetValue(disk.ListFiles()), testing::ElementsAre("a", "b"));
    const DiskSpace space = GetValue(disk.GetSpace());
    EXPECT_GT(space.available_bytes, 0);
    EXPECT_LE(space.available_bytes, space.capacity_bytes);
  });
}

TEST_F(DiskTest, FallsBackToThreadsWhereIoUringIsForbidden) {
  SystemEnvironment& environment = CreateEnvironment({.data_directory = directory_});
  environment.RunFiber([&] {
    // Like a container's default seccomp profile, but only for this loop's thread.
    sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
                            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    const sock_fprog program{std::size(filter), filter};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);

    const auto file = GetValue(environment.GetDisk().OpenFile("file", FileMode::kDirect));
    const Block block = MakeBlock('x');
    EXPECT_THAT(file->WriteDurably({0, block}), IsOk());
    EXPECT_EQ(ReadBlock(*file, 0), block);
  });
}

TEST_F(DiskTest, DirectoryHasOneOwner) {
  const SystemOptions options{.data_directory = directory_, .lock_timeout = 10ms};
  CreateEnvironment(options);
  EXPECT_THAT(CreateSystemEnvironment(options).status(), HasError(kFailedPrecondition, "in use"));
}

TEST_F(DiskTest, FileThatOutlivesItsDirectoryLockExcludesTheNextOwner) {
  static auto* const kPool = new BlockingPool("test", 1);
  SystemOptions options{.data_directory = directory_, .lock_timeout = 10ms};
  std::unique_ptr<File> file;
  CreateEnvironment().RunFiber(
      [&] { file = GetValue(GetValue(OpenSystemDisk(options, *kPool))->OpenFile("log", FileMode::kDirect)); });
  EXPECT_THAT(OpenSystemDisk(options, *kPool).status(), HasError(kFailedPrecondition, "in flight"));
  file.reset();
  options.lock_timeout = 60s;
  EXPECT_THAT(OpenSystemDisk(options, *kPool).status(), IsOk());
}

}  // namespace
}  // namespace hexad
