#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace hexad::simulation {

// One core, which any number of hosts may share. It serves their work in order of arrival. Each loop has at most one
// run waiting, and each host one handshake, so they take turns as threads do.
struct SimulatedProcessor {
  // Returns the virtual time at which work of `cpu_time` that arrives at `now` is complete.
  Duration ReserveTime(Duration now, Duration cpu_time) { return free_time = std::max(free_time, now) + cpu_time; }

  // For each run of a loop's next few tasks.
  Duration loop_run_time = 20us;
  // For each side of a connection. Measured for mutual TLS with OpenSSL 3.0.
  Duration handshake_time = 2700us;
  Duration free_time{};
};

}  // namespace hexad::simulation
