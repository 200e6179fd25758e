#include "tools/local/local_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "unit/config/test_support.h"

namespace hexad {
namespace {

using LocalProcessTest = TemporaryDirectoryTest;

TEST_F(LocalProcessTest, IsIdentifiedByPidAndStartTime) {
  // Makes the detached process a child of this one, for waitid.
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const LocalProcess process(directory);
  process.Start({"sleep", "60"});
  const std::string identity = ReadFile(directory / "pid");
  const pid_t pid = std::stoi(identity);
  EXPECT_TRUE(process.IsRunning());
  process.Start({"sleep", "60"});
  EXPECT_EQ(ReadFile(directory / "pid"), identity);

  // The record of an earlier process that had the same pid.
  WriteFile(directory / "pid", fmt::format("{} 1{}", pid, identity.substr(identity.rfind(' '))));
  EXPECT_FALSE(process.IsRunning());
  process.SendSignal(SIGKILL);

  WriteFile(directory / "pid", identity);
  process.SendSignal(SIGTERM);
  siginfo_t exit_information{};
  ASSERT_EQ(waitid(P_PID, pid, &exit_information, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(exit_information.si_status, SIGTERM);
  EXPECT_FALSE(process.IsRunning()) << "a zombie is not running";
}

TEST_F(LocalProcessTest, StaysPausedWhenItsLauncherExits) {
  const LocalProcess process(directory);
  const pid_t launcher_pid = fork();
  ASSERT_GE(launcher_pid, 0);
  if (launcher_pid == 0) {
    // No other ancestor is in this session, so this exit would orphan the process group of a child.
    setsid();
    alarm(60);
    process.Start({"sleep", "60"});
    process.SendSignal(SIGSTOP);
    while (!process.IsPaused()) std::this_thread::yield();
    _exit(EXIT_SUCCESS);
  }
  int wait_status = 0;
  ASSERT_EQ(waitpid(launcher_pid, &wait_status, 0), launcher_pid);
  EXPECT_EQ(wait_status, 0);
  EXPECT_TRUE(process.IsPaused());
  process.SendSignal(SIGKILL);
}

TEST_F(LocalProcessTest, StaysInTheSessionOfItsLauncherWithItsOwnProcessGroup) {
  const LocalProcess process(directory);
  EXPECT_THAT([&] { process.Start({"/nonexistent"}); }, ThrowsCommandError("cannot run /nonexistent"));
  process.Start({"sleep", "60"});
  const pid_t pid = std::stoi(ReadFile(directory / "pid"));
  EXPECT_EQ(getsid(pid), getsid(0));
  EXPECT_EQ(getpgid(pid), pid);
  EXPECT_FALSE(process.IsPaused());
  process.SendSignal(SIGKILL);
}

TEST(SubprocessTest, FailureIncludesOutput) {
  EXPECT_THAT([] { RunProgram({"cat", "/nonexistent"}); }, ThrowsCommandError("failed: cat: /nonexistent"));
  EXPECT_THAT([] { RunProgram({"/nonexistent"}); }, ThrowsCommandError("cannot run /nonexistent"));
}

}  // namespace
}  // namespace hexad
