// Starts other programs, without a shell. All functions throw CommandError.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "cli/common/files.h"

namespace hexad::cli {

// The first element is the program, which is searched for in PATH.
using CommandLine = std::vector<std::string>;

// Waits for the program. If it fails, the error includes its output.
void RunProgram(const CommandLine& command);

// Starts the program in a session of its own, so that it outlives the terminal. Its output is appended to `log_file`.
pid_t SpawnDetached(const CommandLine& command, const Path& log_file);

// execve, with exactly the "NAME=VALUE" entries of `environment`.
[[noreturn]] void ReplaceProcess(const CommandLine& command, const std::vector<std::string>& environment);

}  // namespace hexad::cli
