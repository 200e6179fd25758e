#include "runtime/system/boot_directory.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace hexad {
namespace {

namespace fs = std::filesystem;

class BootDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = "/dev/shm/hexad-test-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    root_ = pattern;
    owner_ = root_ / "cluster" / "storage-a1";
    fs::create_directories(owner_);
    setenv("RUNTIME_DIRECTORY", (root_ / "run").c_str(), 1);
  }
  void TearDown() override {
    unsetenv("RUNTIME_DIRECTORY");
    fs::remove_all(root_);
  }

  BootMemory& MapOwnMemory() { return *MapBootMemory(CreateBootDirectory(owner_, "1").value()).value(); }

  fs::path root_;
  fs::path owner_;
};

TEST_F(BootDirectoryTest, MemoryOutlivesAKilledProcessUntilTheDirectoryIsRemoved) {
  const pid_t child = fork();
  if (child == 0) {
    MapOwnMemory().back() = 42;
    raise(SIGKILL);
  }
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  EXPECT_EQ(MapOwnMemory().back(), 42);
  ASSERT_TRUE(RemoveBootDirectory(owner_, "1").ok());
  EXPECT_EQ(MapOwnMemory().back(), 0);
}

TEST_F(BootDirectoryTest, DependsOnTheClusterAndTheCanonicalPath) {
  const fs::path directory = CreateBootDirectory(owner_, "1").value();
  fs::copy(root_ / "cluster", root_ / "copy", fs::copy_options::recursive);
  fs::create_directory_symlink(root_ / "cluster", root_ / "link");
  EXPECT_NE(CreateBootDirectory(owner_, "2").value(), directory);
  EXPECT_NE(CreateBootDirectory(root_ / "copy" / "storage-a1", "1").value(), directory);
  EXPECT_EQ(CreateBootDirectory(root_ / "link" / "storage-a1" / "", "1").value(), directory);
}

TEST_F(BootDirectoryTest, RefusesAParentThatOtherUsersCanWriteTo) {
  fs::create_directory(root_ / "run");
  fs::permissions(root_ / "run", fs::perms::all);
  EXPECT_TRUE(absl::IsFailedPrecondition(CreateBootDirectory(owner_, "1").status()));
}

TEST_F(BootDirectoryTest, RemovesOnlyOrphanedDirectories) {
  fs::create_directory(root_ / "deleted");
  const fs::path orphaned = CreateBootDirectory(root_ / "deleted", "1").value();
  const fs::path owned = CreateBootDirectory(owner_, "1").value();
  fs::remove(root_ / "deleted");
  RemoveOrphanedBootDirectories();
  EXPECT_FALSE(fs::exists(orphaned));
  EXPECT_TRUE(fs::exists(owned));
  EXPECT_TRUE(fs::exists(owner_));
}

TEST_F(BootDirectoryTest, KeepsDirectoryWhoseOwnerIsOnAFileSystemThatIsNotVisible) {
  const fs::path directory = CreateBootDirectory(owner_, "1").value();
  // As in another mount namespace, the owner's path now leads to another file system.
  fs::rename(root_ / "cluster", root_ / "hidden");
  fs::create_directory_symlink("/proc", root_ / "cluster");
  RemoveOrphanedBootDirectories();
  EXPECT_TRUE(fs::exists(directory));
}

}  // namespace
}  // namespace hexad
