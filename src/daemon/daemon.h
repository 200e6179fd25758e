// The long-running processes. Their components are never destroyed (runtime/environment.h).
#pragma once

#include "config/process_directory.h"

namespace hexad {

// Runs the process that `directory` configures until it gets SIGTERM or SIGINT. Throws CommandError if that process is
// not of `kind`, or if its configuration is invalid.
[[noreturn]] void RunDaemon(ProcessKind kind, const ProcessDirectory& directory);

}  // namespace hexad
