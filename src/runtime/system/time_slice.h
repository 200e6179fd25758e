#pragma once

namespace hexad {

// Asks for the shortest time slice for the calling thread, and for the threads that it starts later.
//
// Linux 6.12 and later run the thread with the earliest virtual deadline, so a short slice preempts a busy thread at
// once, instead of after that thread's slice of about 3 ms. It needs no privilege, and older kernels ignore it. See
// journal/decisions/wal_latency.md.
void RequestShortTimeSlice();

// Asks for a slice above the default one, so that any other thread which wakes preempts the calling one at once. Its
// share of the CPU is unchanged. See journal/decisions/log_forwarding.md.
void RequestLongTimeSlice();

}  // namespace hexad
