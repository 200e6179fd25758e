// Which durable writes need a separate sync. See SystemFile::WriteDurably.
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "unit/runtime/test_support.h"

namespace {
std::atomic<int> sync_count = 0;
}  // namespace

// Replaces the C library's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  ++sync_count;
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

namespace hexad {
namespace {

class DurableWriteTest : public RuntimeTest {
 protected:
  // `body` gets a durable file of two blocks.
  void RunWithFile(const std::function<void(File&)>& body) {
    SystemEnvironment& environment = CreateEnvironment({.data_directory = directory_, .use_io_uring = false});
    environment.RunFiber([&] {
      const std::unique_ptr<File> file = GetValue(environment.GetDisk().OpenFile("file", FileMode::kDirect));
      EXPECT_THAT(file->Allocate(2 * kDiskBlockBytes), IsOk());
      EXPECT_THAT(file->Sync(), IsOk());
      body(*file);
    });
  }

  // Writes durably, and returns the number of calls of fdatasync.
  static int CountSyncs(File& file, uint64_t first_block, size_t block_count = 1) {
    alignas(kDiskBlockBytes) static const std::array<char, 2 * kDiskBlockBytes> kBlocks{};
    const int old_count = sync_count;
    EXPECT_THAT(file.WriteDurably({first_block * kDiskBlockBytes, {kBlocks.data(), block_count * kDiskBlockBytes}}),
                IsOk());
    return sync_count - old_count;
  }
};

TEST_F(DurableWriteTest, WriteWithinTheFileIsOneSubmission) {
  RunWithFile([](File& file) {
    EXPECT_EQ(CountSyncs(file, 0), 0);
    EXPECT_EQ(CountSyncs(file, 1), 0);
  });
}

TEST_F(DurableWriteTest, EachWriteThatExtendsTheFileIsSynced) {
  RunWithFile([](File& file) {
    EXPECT_EQ(CountSyncs(file, 1, 2), 1);
    EXPECT_EQ(CountSyncs(file, 3), 1);
    EXPECT_EQ(CountSyncs(file, 10), 1);
    EXPECT_EQ(CountSyncs(file, 10), 0);
  });
}

TEST_F(DurableWriteTest, WriteBeyondATruncationIsSynced) {
  RunWithFile([](File& file) {
    EXPECT_THAT(file.Resize(kDiskBlockBytes), IsOk());
    EXPECT_THAT(file.Sync(), IsOk());
    EXPECT_EQ(CountSyncs(file, 1), 1);
  });
}

}  // namespace
}  // namespace hexad
