// The rules of POSIX and NFS. This executable replaces four functions of the C library with a model of the file system.
#undef _FORTIFY_SOURCE
#include "backup/store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstdarg>
#include <set>

#include "unit/runtime/test_support.h"

namespace {

namespace fs = std::filesystem;

struct FileSystemModel {
  // Sets errno.
  bool IsCachedAsAbsent(const fs::path& path) {
    const std::scoped_lock lock(mutex);
    errno = ENOENT;
    return std::ranges::any_of(negative_entries, [&](const fs::path& entry) {
      return (path.lexically_normal().string() + '/').starts_with(entry.string() + '/');
    });
  }

  std::mutex mutex;
  std::set<fs::path> synced_paths;
  // An NFS client's cached lookups of absent names. Each lasts until its directory's attributes are fetched.
  std::set<fs::path> negative_entries;
  std::atomic<bool> is_mounted = false;
};

FileSystemModel& GetModel() {
  static auto* const model = new FileSystemModel;
  return *model;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp)
extern "C" int fsync(int descriptor) {
  const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
  const std::scoped_lock lock(GetModel().mutex);
  GetModel().synced_paths.insert(path);
  return 0;
}

extern "C" int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return GetModel().IsCachedAsAbsent(path) ? -1 : openat(AT_FDCWD, path, flags, mode);
}

extern "C" int stat(const char* path, struct stat* attributes) noexcept {
  return GetModel().IsCachedAsAbsent(path) ? -1 : fstatat(AT_FDCWD, path, attributes, 0);
}

extern "C" int statx(int directory, const char* path, int flags, unsigned int mask, struct statx* attributes) noexcept {
  if (GetModel().IsCachedAsAbsent(path) || syscall(SYS_statx, directory, path, flags, mask, attributes) != 0) return -1;
  if (GetModel().is_mounted) attributes->stx_attributes |= STATX_ATTR_MOUNT_ROOT;
  const fs::path normal_path = (fs::path(path) / "").lexically_normal();
  const std::scoped_lock lock(GetModel().mutex);
  std::erase_if(GetModel().negative_entries, [&](const fs::path& entry) {
    return (flags & AT_STATX_FORCE_SYNC) != 0 && entry.parent_path() / "" == normal_path;
  });
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp)

namespace hexad::backup {
namespace {

using absl::StatusCode;

class DirectoryStoreTest : public RuntimeTest {
 protected:
  void RunWithStore(const std::function<void(ObjectStore&)>& body, Duration base_timeout = 60s) {
    CreateEnvironment().RunFiber([&] { body(*new DirectoryStore(root_, base_timeout)); });
  }

  void CacheAsAbsent(const std::vector<std::string>& names) const {
    const std::scoped_lock lock(GetModel().mutex);
    for (const std::string& name : names) GetModel().negative_entries.insert(root_ / name);
  }

  const fs::path root_ = fs::canonical(directory_);
};

TEST_F(DirectoryStoreTest, CreationSyncsTheDirectoriesThatAnotherProcessCreated) {
  fs::create_directories(root_ / "volume/log");
  RunWithStore([](ObjectStore& store) { EXPECT_THAT(store.CreateObject("volume/log/1", "x"), IsOk()); });
  EXPECT_THAT(GetModel().synced_paths, testing::IsSupersetOf({root_, root_ / "volume", root_ / "volume/log"}));
}

TEST_F(DirectoryStoreTest, CachedAbsenceHidesNoObject) {
  RunWithStore([&](ObjectStore& store) {
    ASSERT_THAT(store.CreateObject("volume/log/1", "x"), IsOk());
    for (const std::vector<std::string>& names :
         {std::vector<std::string>{"volume/log/1"}, {"volume/log"}, {"volume", "volume/log", "volume/log/1"}}) {
      CacheAsAbsent(names);
      EXPECT_EQ(store.ReadObject("volume/log/1", 0, 9).value_or(""), "x");
      CacheAsAbsent(names);
      EXPECT_EQ(GetValue(store.ListObjects("volume/log/")).size(), 1);
    }
  });
}

TEST_F(DirectoryStoreTest, BlockedSystemCallsEndAtTheTimeout) {
  // Opening a FIFO blocks until it has a writer, as any call does on a hard mount whose server is down.
  ASSERT_EQ(mkfifo((root_ / "a").c_str(), 0600), 0);
  RunWithStore(
      [&](ObjectStore& store) {
        // More than the pool has threads.
        RunConcurrently(20, 20, [&](size_t) {
          EXPECT_THAT(store.ReadObject("a", 0, 1).status(), HasError(StatusCode::kUnavailable, "has not answered"));
        });
        const FileDescriptor writer(open((root_ / "a").c_str(), O_RDWR | O_CLOEXEC));
        const TimePoint deadline = GetTestDeadline();
        while (!absl::IsNotFound(store.ReadObject("b", 0, 1).status())) ASSERT_LT(GetTime(), deadline);
      },
      200ms);
}

TEST_F(DirectoryStoreTest, MissingMountIsNotAnEmptyDirectory) {
  const auto expect_unavailable = [](ObjectStore& store, const std::string& directory) {
    for (const absl::Status& status : {store.ListObjects(directory).status(), store.DeleteObject(directory + "1"),
                                       store.ReadObject(directory + "1", 0, 1).status()}) {
      EXPECT_EQ(status.code(), StatusCode::kUnavailable) << status;
    }
  };
  fs::create_symlink(root_ / "missing", root_ / "link");
  RunWithStore([&](ObjectStore& store) {
    expect_unavailable(store, "link/log/");
    // The root is the mount point itself, and so remains.
    GetModel().is_mounted = true;
    EXPECT_TRUE(GetValue(store.ListObjects("volume/")).empty());
    GetModel().is_mounted = false;
    expect_unavailable(store, "volume/");
    EXPECT_THAT(store.CreateObject("volume/1", ""), HasError(StatusCode::kUnavailable, "unmounted"));
    GetModel().is_mounted = true;
    EXPECT_THAT(store.CreateObject("volume/1", ""), IsOk());
    GetModel().is_mounted = false;
  });
}

}  // namespace
}  // namespace hexad::backup
