#include "tools/local/local_process.h"

#include <fmt/ranges.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <iterator>
#include <sstream>

#include "runtime/host/command_error.h"

namespace hexad {
namespace {

// Indexes after the command name, which may itself contain spaces and parentheses. See proc(5).
constexpr size_t kStateIndex = 0;
constexpr size_t kThreadCountIndex = 17;
constexpr size_t kStartTimeIndex = 19;

// Empty if there is no such process.
std::vector<std::string> ReadStatFields(pid_t pid) {
  const std::string statistics = TryReadFile(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream input(statistics.substr(statistics.rfind(')') + 1));
  return {std::istream_iterator<std::string>(input), std::istream_iterator<std::string>()};
}

// Returns "PID START_TIME BOOT_ID", or nothing if the process has exited.
std::optional<std::string> ReadProcessIdentity(pid_t pid) {
  const std::vector<std::string> fields = ReadStatFields(pid);
  if (fields.size() <= kStartTimeIndex) return std::nullopt;
  // The main thread becomes a zombie while other threads still hold the process's sockets and locks.
  if (fields[kStateIndex] == "Z" && fields[kThreadCountIndex] == "1") return std::nullopt;
  return fmt::format("{} {} {}", pid, fields[kStartTimeIndex], ReadFile("/proc/sys/kernel/random/boot_id"));
}

// The directory of the process's log. The kernel follows renames, and only appends to the name of a deleted file.
// Absent for a process that is exiting, or that belongs to another user.
std::optional<Path> ReadLogDirectory(const Path& proc_directory) {
  std::error_code error;
  const Path log_file = std::filesystem::read_symlink(proc_directory / "fd/2", error);
  return error ? std::nullopt : std::optional(log_file.parent_path());
}

}  // namespace

std::vector<Path> LocalProcess::ListRunningDirectories() {
  std::vector<Path> directories;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::optional<Path> directory = ReadLogDirectory(entry.path());
    const std::optional<pid_t> pid = directory ? LocalProcess(*directory).FindPid() : std::nullopt;
    if (pid && std::to_string(*pid) == entry.path().filename()) directories.push_back(*directory);
  }
  return directories;
}

std::optional<pid_t> LocalProcess::FindPid() const {
  const std::string identity = TryReadFile(GetPidFile()).value_or("");
  pid_t pid = 0;
  if (!(std::istringstream(identity) >> pid) || ReadProcessIdentity(pid) != identity) return std::nullopt;
  const std::optional<Path> log_directory = ReadLogDirectory(fmt::format("/proc/{}", pid));
  std::error_code error;
  if (log_directory && !std::filesystem::equivalent(*log_directory, directory_, error)) return std::nullopt;
  return pid;
}

bool LocalProcess::IsPaused() const {
  const std::optional<pid_t> pid = FindPid();
  const std::vector<std::string> fields = pid ? ReadStatFields(*pid) : std::vector<std::string>();
  // The second state is that of a stopped process under a tracer.
  return !fields.empty() && (fields[kStateIndex] == "T" || fields[kStateIndex] == "t");
}

void LocalProcess::Start(const CommandLine& command) const {
  const DirectoryLock lock(directory_);
  if (IsRunning()) return;
  const pid_t pid = SpawnDetached(command, GetLogFile());
  // Not synced, because the process does not survive a power loss either.
  if (!(std::ofstream(GetPidFile()) << ReadProcessIdentity(pid).value_or("") << std::flush)) {
    kill(pid, SIGKILL);
    throw CommandError("cannot write {}", GetPidFile().string());
  }
}

void LocalProcess::SendSignal(int signal_number) const {
  const std::optional<pid_t> pid = FindPid();
  if (pid && killpg(*pid, signal_number) != 0 && errno != ESRCH) {
    ThrowSystemError("signal " + directory_.filename().string());
  }
}

std::string LocalProcess::ReadLogTail() const {
  constexpr size_t kLineCount = 10;
  std::deque<std::string> lines;
  std::ifstream log(GetLogFile());
  for (std::string line; std::getline(log, line);) {
    lines.push_back("  " + line);
    if (lines.size() > kLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace hexad
