#pragma once

#include <span>

#include "runtime/event_loop.h"

namespace hexad {

// Divides the calling thread's cores among the loops' threads. Does nothing if there are fewer cores than loops.
//
// On a busy machine Linux stops searching for an idle core, and wakes a thread on its waker's. Loops with a common
// waker then queue on one core while others are idle. A set of cores, rather than one, still lets a loop avoid
// another process. See journal/commit_path.md.
void AssignDisjointCores(std::span<EventLoop* const> loops);

}  // namespace hexad
