#include "runtime/host/machine.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <sstream>

#include "runtime/host/files.h"

namespace hexad {
namespace {

// An absent file and the value "max" both mean no limit.
void ApplyControlGroupLimits(const Path& group, MachineResources& resources) {
  uint64_t memory_limit = 0;
  if (std::istringstream(TryReadFile(group / "memory.max").value_or("")) >> memory_limit) {
    resources.memory_bytes = std::min(resources.memory_bytes, memory_limit);
  }
  size_t quota = 0;
  size_t period = 0;
  if (std::istringstream(TryReadFile(group / "cpu.max").value_or("")) >> quota >> period) {
    resources.core_count = std::min(resources.core_count, (quota + period - 1) / period);
  }
}

}  // namespace

MachineResources DetectMachineResources() {
  MachineResources resources{
      .core_count = static_cast<size_t>(sysconf(_SC_NPROCESSORS_ONLN)),
      .memory_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
  };
  if (cpu_set_t cores; sched_getaffinity(0, sizeof(cores), &cores) == 0) resources.core_count = CPU_COUNT(&cores);

  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::istringstream lines(TryReadFile("/proc/self/cgroup").value_or(""));
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(kUnifiedPrefix)) continue;
    Path group = "/sys/fs/cgroup";
    ApplyControlGroupLimits(group, resources);
    for (const Path& component : Path(line.substr(kUnifiedPrefix.size()))) {
      ApplyControlGroupLimits(group /= component, resources);
    }
  }
  return resources;
}

size_t GetDescriptorLimit() {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur : SIZE_MAX;
}

ProcessUsage MeasureProcessUsage() {
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::istringstream(TryReadFile("/proc/self/statm").value_or("")) >> mapped_page_count >> resident_page_count;
  return {.cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
          .resident_bytes = resident_page_count * sysconf(_SC_PAGESIZE)};
}

}  // namespace hexad
