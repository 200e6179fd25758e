#include "tools/local/local_process.h"

#include <sys/wait.h>

#include <csignal>

#include "unit/config/test_support.h"

namespace hexad {
namespace {

using LocalProcessTest = TemporaryDirectoryTest;

TEST_F(LocalProcessTest, IsIdentifiedByPidAndStartTime) {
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

TEST(SubprocessTest, FailureIncludesOutput) {
  EXPECT_THAT([] { RunProgram({"cat", "/nonexistent"}); }, ThrowsCommandError("failed: cat: /nonexistent"));
  EXPECT_THAT([] { RunProgram({"/nonexistent"}); }, ThrowsCommandError("cannot run /nonexistent"));
}

}  // namespace
}  // namespace hexad
