#pragma once

namespace hexad {

// Set by the simulator, and null in production.
inline void (*probe_observer)(const char* name) = nullptr;

// Marks a rare path, so that the simulator can report whether it ran. `name` is a literal, such as "wal.torn_tail".
inline void RecordProbe(const char* name) {
  if (probe_observer != nullptr) [[unlikely]] {
    probe_observer(name);
  }
}

}  // namespace hexad
