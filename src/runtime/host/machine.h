#pragma once

#include <cstddef>
#include <cstdint>

namespace hexad {

struct MachineResources {
  size_t core_count = 0;
  uint64_t memory_bytes = 0;
};

// What this process may use, given its CPU affinity and the limits of its control groups.
MachineResources DetectMachineResources();

// True if less than a tenth of the machine's memory, or of the limit of a control group of this process, is free or
// reclaimable. It reads a few files of the kernel.
bool IsMemoryLow();

// RLIMIT_NOFILE.
size_t GetDescriptorLimit();

struct ProcessUsage {
  double cpu_seconds = 0;
  uint64_t resident_bytes = 0;
};

// What this process has used, over all its threads.
ProcessUsage MeasureProcessUsage();

}  // namespace hexad
