// Starts other programs, without a shell. All functions throw CommandError.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "runtime/host/files.h"

namespace hexad {

// The first element is the program, which is searched for in PATH.
using CommandLine = std::vector<std::string>;

// Waits for the program. If it fails, the error includes its output.
void RunProgram(const CommandLine& command);

// Starts the program in a process group of its own, so that no signal from the terminal reaches it. Its output is
// appended to `log_file`. It stays in the caller's session: Linux shares the processor equally among sessions, which
// would give each of the writer's many threads a fraction of an idle replica's weight (journal/session_loops.md).
pid_t SpawnDetached(const CommandLine& command, const Path& log_file);

// execve, with exactly the "NAME=VALUE" entries of `environment`.
[[noreturn]] void ReplaceProcess(const CommandLine& command, const std::vector<std::string>& environment);

}  // namespace hexad
