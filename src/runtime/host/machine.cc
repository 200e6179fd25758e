#include "runtime/host/machine.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <optional>
#include <sstream>
#include <vector>

#include "runtime/host/files.h"

namespace hexad {
namespace {

// This process's group of cgroup v2, and its ancestors.
std::vector<Path> ListControlGroups() {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::vector<Path> groups;
  std::istringstream lines(TryReadFile("/proc/self/cgroup").value_or(""));
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(kUnifiedPrefix)) continue;
    groups.emplace_back("/sys/fs/cgroup");
    for (const Path& component : Path(line.substr(kUnifiedPrefix.size()))) groups.push_back(groups.back() / component);
  }
  return groups;
}

// The number after the first word of a line, if that word is `name`.
std::optional<uint64_t> FindCounter(const std::string& text, std::string_view name) {
  std::istringstream lines(text);
  for (std::string word, rest; lines >> word; std::getline(lines, rest)) {
    if (uint64_t value = 0; word == name && lines >> value) return value;
  }
  return std::nullopt;
}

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

  for (const Path& group : ListControlGroups()) ApplyControlGroupLimits(group, resources);
  return resources;
}

bool IsMemoryLow() {
  constexpr uint64_t kLowMemoryDivisor = 10;
  const std::string memory_info = TryReadFile("/proc/meminfo").value_or("");
  const uint64_t total_kibibytes = FindCounter(memory_info, "MemTotal:").value_or(0);
  if (FindCounter(memory_info, "MemAvailable:").value_or(UINT64_MAX) < total_kibibytes / kLowMemoryDivisor) return true;
  return std::ranges::any_of(ListControlGroups(), [](const Path& group) {
    uint64_t limit = 0;
    return std::istringstream(TryReadFile(group / "memory.max").value_or("")) >> limit &&
           FindCounter(TryReadFile(group / "memory.stat").value_or(""), "anon") > limit - limit / kLowMemoryDivisor;
  });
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
