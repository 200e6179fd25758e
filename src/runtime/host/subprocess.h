// Starts other programs, without a shell. All functions throw CommandError.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "runtime/host/files.h"

namespace hexad {

// The first element is the program, which is searched for in PATH.
using CommandLine = std::vector<std::string>;

// Waits for the program, and returns its output. If it fails, the error includes that.
std::string RunProgram(const CommandLine& command);

// Starts the program in a process group of its own, so that no signal from the terminal reaches it. Its output is
// appended to `log_file`. It stays in the caller's session: Linux shares the processor equally among sessions, which
// would give each of the writer's many threads a fraction of an idle replica's weight.
// See journal/decisions/session_loops.md.
// It is not the caller's child, whose exit would orphan the group, and so send it SIGHUP and SIGCONT if it is stopped.
pid_t SpawnDetached(const CommandLine& command, const Path& log_file);

// Starts a child with exactly the "NAME=VALUE" entries of `environment`, and `input` as its standard input. The kernel
// kills it when the calling thread ends. If the program cannot be run, the child exits with status 127.
pid_t SpawnChild(const CommandLine& command, const std::vector<std::string>& environment, const Path& working_directory,
                 const FileDescriptor& input);

// Returns `argument` as one word of a POSIX shell, for a command that is printed for the user to run.
std::string QuoteShellArgument(const std::string& argument);

// For example "exited with status 1", for a status from waitpid.
std::string DescribeWaitStatus(int wait_status);

}  // namespace hexad
