// On a real disk, with a real limit on descriptors.
#include "storage/open_file_cache.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>

#include "runtime/fiber.h"
#include "runtime/system_environment.h"
#include "storage/disk_io.h"

namespace hexad::storage {
namespace {

// Returns the number of files that were read correctly.
size_t ReadFilesUnderLimit(const std::filesystem::path& directory, size_t file_count, rlim_t descriptor_limit) {
  for (size_t index = 0; index < file_count; ++index) std::ofstream(directory / std::to_string(index)) << index;
  SystemEnvironment& environment = *CreateSystemEnvironment({.data_directory = directory}).value();
  const rlimit limit{descriptor_limit, descriptor_limit};
  setrlimit(RLIMIT_NOFILE, &limit);
  size_t correct_count = 0;
  environment.RunFiber([&] {
    OpenFileCache cache(environment.GetDisk());
    std::vector<std::shared_ptr<CachedFile>> files(file_count);
    for (size_t index = 0; index < file_count; ++index) files[index] = cache.CreateHandle(std::to_string(index));
    // The first file is read last, after its removal.
    if (!files.front()->PinDescriptor().ok() || !environment.GetDisk().RemoveFile("0").ok()) return;
    RunConcurrently(file_count, 8, [&](size_t rank) {
      const size_t index = file_count - 1 - rank;
      const absl::StatusOr<AlignedBuffer> block = ReadBlocks(*files[index], 0, kDiskBlockBytes);
      correct_count += block.ok() && block->c_str() == std::to_string(index) ? 1 : 0;
    });
  });
  return correct_count;
}

// In a process of its own, because the limit cannot be raised again and the environment's threads never end.
TEST(OpenFileCacheDeathTest, ReadsMoreFilesThanTheProcessHasDescriptors) {
  constexpr size_t kFileCount = 1000;
  std::string directory = testing::TempDir() + "hexad_open_files_XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  EXPECT_EXIT(_exit(ReadFilesUnderLimit(directory, kFileCount, 128) == kFileCount ? 0 : 1), testing::ExitedWithCode(0),
              "");
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace hexad::storage
