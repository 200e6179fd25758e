#pragma once

namespace hexad {

// Starts a child process that shares this one's address space, and exits once this one's descriptors are closed.
//
// Linux frees a dying process's memory before it closes its sockets, which takes about 0.1 s for each GiB of small
// pages. The child defers that, so peers notice a crash at once. Without it, as after a failure here, they only notice
// later. Call it once, before starting any other child. See journal/decisions/failover_pause.md.
void StartMemoryHolder();

}  // namespace hexad
