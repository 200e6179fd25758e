#include <csignal>
#include <cstdlib>

#include "unit/runtime/test_support.h"

namespace hexad {
namespace {

using testing::ExitedWithCode;

// Each statement runs in a re-executed child, which never returns to a fixture, so these tests create no directory.
class ProcessDeathTest : public testing::Test {
 protected:
  ProcessDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  static SystemEnvironment& StartProcess() { return *GetValue(CreateSystemEnvironment({})); }
};

TEST_F(ProcessDeathTest, SignalRunsTheShutdownCallback) {
  const auto run_process = [] {
    std::atomic<int> exit_code = 1;
    StartProcess().RunUntilSignal([] { kill(getpid(), SIGTERM); }, [&] { exit_code = 7; });
    EndProcess(exit_code);
  };
  EXPECT_EXIT(run_process(), ExitedWithCode(7), "Z info received a termination signal");
}

TEST_F(ProcessDeathTest, ShutdownCallbackThatHangsTimesOut) {
  const auto run_process = [] {
    StartProcess().RunUntilSignal([] { kill(getpid(), SIGINT); }, [] { SleepUntil(kNoDeadline); }, 10ms);
    EndProcess(7);
  };
  EXPECT_EXIT(run_process(), ExitedWithCode(7), "");
}

TEST_F(ProcessDeathTest, RestartDuringShutdownExits) {
  const auto run_process = [] {
    SystemEnvironment& environment = StartProcess();
    environment.RunUntilSignal([] { kill(getpid(), SIGTERM); }, [&] { environment.RestartProcess("test reason"); });
  };
  EXPECT_EXIT(run_process(), ExitedWithCode(0), "exiting during shutdown");
}

TEST_F(ProcessDeathTest, ExitProcessLogsItsReason) {
  EXPECT_EXIT(StartProcess().ExitProcess("test reason"), ExitedWithCode(EXIT_FAILURE), "exiting: test reason");
}

TEST_F(ProcessDeathTest, RestartKeepsThePidAndArgumentsAndReleasesListeners) {
  const auto run_process = [] {
    SystemEnvironment& environment = StartProcess();
    environment.RunFiber([&] {
      if (const char* original_pid = std::getenv("HEXAD_TEST_PID")) {
        const bool can_listen =
            environment.GetNetwork().Listen(std::getenv("HEXAD_TEST_ADDRESS"), Security::kNone).ok();
        EndProcess(can_listen && original_pid == std::to_string(getpid()) ? 7 : 1);
      }
      const ReservedPort port;
      const auto listener = GetValue(environment.GetNetwork().Listen(port.GetAddress(), Security::kNone));
      setenv("HEXAD_TEST_PID", std::to_string(getpid()).c_str(), 1);
      setenv("HEXAD_TEST_ADDRESS", port.GetAddress().c_str(), 1);
      environment.RestartProcess("test reason");
    });
  };
  EXPECT_EXIT(run_process(), ExitedWithCode(7), "restarting: test reason");
}

TEST(LoggingTest, RejectsAnUnknownLevel) {
  EXPECT_THAT(ConfigureLogging("verbose"), HasError(absl::StatusCode::kInvalidArgument, "verbose"));
}

}  // namespace
}  // namespace hexad
