#include "runtime/host/memory_holder.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "runtime/check.h"

namespace hexad {
namespace {

// Exits with the status of the holder of a child that it kills.
[[noreturn]] void KillProcessWithHolder() {
  std::array<int, 2> descriptors{};
  HEXAD_CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 && pipe(descriptors.data()) == 0);
  const pid_t pid = fork();
  if (pid == 0) {
    StartMemoryHolder();
    close(descriptors[1]);
    while (true) pause();
  }
  close(descriptors[1]);
  char byte = 0;
  // The stream ends only once the holder has closed what it inherited.
  HEXAD_CHECK(read(descriptors[0], &byte, 1) == 0);
  int status = 0;
  HEXAD_CHECK(kill(pid, SIGKILL) == 0 && waitpid(pid, &status, 0) == pid);
  HEXAD_CHECK(wait(&status) > 0 && WIFEXITED(status), "the child had no holder");
  _exit(WEXITSTATUS(status));
}

TEST(MemoryHolderDeathTest, KeepsNoDescriptorAndEndsWithItsParent) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitized build starts no holder";
#endif
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(KillProcessWithHolder(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace hexad
