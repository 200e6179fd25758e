#include "runtime/host/subprocess.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <csignal>

#include "absl/functional/function_ref.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

std::vector<char*> CreatePointerArray(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

struct SpawnResult {
  pid_t pid = 0;
  int error = 0;
};

// Calls `spawn` in a child process, and returns once that has exited. This process may have other threads, so `spawn`
// must not allocate.
SpawnResult SpawnFromIntermediateProcess(absl::FunctionRef<SpawnResult()> spawn) {
  void* const memory = mmap(nullptr, sizeof(SpawnResult), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return {.error = errno};
  // The initial value remains if the child is killed.
  auto* const shared_result = new (memory) SpawnResult{.error = EINTR};
  const pid_t pid = fork();
  if (pid == 0) {
    *shared_result = spawn();
    _exit(EXIT_SUCCESS);
  }
  if (pid > 0) TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  const SpawnResult result = pid < 0 ? SpawnResult{.error = errno} : *shared_result;
  munmap(memory, sizeof(SpawnResult));
  return result;
}

// The child inherits no other descriptor, and no blocked or ignored signal.
pid_t SpawnProgram(const CommandLine& command, const FileDescriptor& output, bool is_detached) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.GetNumber(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.GetNumber(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | (is_detached ? POSIX_SPAWN_SETPGROUP : 0));

  const std::vector<char*> arguments = CreatePointerArray(command);
  const auto spawn = [&] {
    SpawnResult result;
    result.error = posix_spawnp(&result.pid, arguments[0], &actions, &attributes, arguments.data(), environ);
    return result;
  };
  const auto [pid, error] = is_detached ? SpawnFromIntermediateProcess(spawn) : spawn();
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) ThrowSystemError("run " + command[0], error);
  return pid;
}

}  // namespace

std::string RunProgram(const CommandLine& command) {
  const FileDescriptor output = AdoptDescriptor(memfd_create("output", MFD_CLOEXEC), "create a memory file");
  const pid_t pid = SpawnProgram(command, output, /*is_detached=*/false);
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)) < 0) ThrowSystemError("wait for " + command[0]);
  std::string text = boost::trim_copy(ReadFile(fmt::format("/proc/self/fd/{}", output.GetNumber())));
  if (wait_status != 0) throw CommandError("`{}` failed: {}", fmt::join(command, " "), text);
  return text;
}

pid_t SpawnDetached(const CommandLine& command, const Path& log_file) {
  const std::string action = "open " + log_file.string();
  const FileDescriptor log =
      AdoptDescriptor(open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, kPublicFileMode), action);
  return SpawnProgram(command, log, /*is_detached=*/true);
}

pid_t SpawnChild(const CommandLine& command, const std::vector<std::string>& environment, const Path& working_directory,
                 const FileDescriptor& input) {
  constexpr int kCannotRunStatus = 127;
  const std::vector<char*> arguments = CreatePointerArray(command);
  const std::vector<char*> variables = CreatePointerArray(environment);
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) ThrowSystemError("run " + command[0]);
  if (pid > 0) return pid;

  // The parent has other threads, so the child must not allocate.
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid && chdir(working_directory.c_str()) == 0 &&
      dup2(input.GetNumber(), STDIN_FILENO) == STDIN_FILENO) {
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    execvpe(arguments[0], arguments.data(), variables.data());
  }
  _exit(kCannotRunStatus);
}

std::string QuoteShellArgument(const std::string& argument) {
  const auto is_literal = [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("_-./", character);
  };
  if (!argument.empty() && std::ranges::all_of(argument, is_literal)) return argument;
  return "'" + absl::StrReplaceAll(argument, {{"'", "'\\''"}}) + "'";
}

std::string DescribeWaitStatus(int wait_status) {
  return WIFEXITED(wait_status) ? fmt::format("exited with status {}", WEXITSTATUS(wait_status))
                                : fmt::format("was ended by signal {}", WTERMSIG(wait_status));
}

}  // namespace hexad
