#include "runtime/host/machine.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <optional>
#include <set>
#include <sstream>
#include <vector>

#include "absl/strings/str_split.h"
#include "runtime/host/files.h"

namespace hexad {
namespace {

// This process's groups, and their ancestors: that of cgroup v2, and those of v1's memory and cpu controllers.
std::vector<Path> ListControlGroups() {
  std::vector<Path> groups;
  std::istringstream lines(TryReadFile("/proc/self/cgroup").value_or(""));
  for (std::string id, controllers, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    const std::set<std::string> names = absl::StrSplit(controllers, ',');
    if (!controllers.empty() && !names.contains("memory") && !names.contains("cpu")) continue;
    groups.push_back(Path("/sys/fs/cgroup") / controllers);
    for (const Path& component : Path(path).relative_path()) groups.push_back(groups.back() / component);
  }
  return groups;
}

// An absent file and the value "max" both mean no limit. Version 1 has a huge number instead.
std::optional<uint64_t> ReadMemoryLimit(const Path& group) {
  for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
    if (uint64_t limit = 0; std::istringstream(TryReadFile(group / name).value_or("")) >> limit) return limit;
  }
  return std::nullopt;
}

// The number after the first word of a line, if that word is `name`.
std::optional<uint64_t> FindCounter(const std::string& text, std::string_view name) {
  std::istringstream lines(text);
  for (std::string word, rest; lines >> word; std::getline(lines, rest)) {
    if (uint64_t value = 0; word == name && lines >> value) return value;
  }
  return std::nullopt;
}

void ApplyControlGroupLimits(const Path& group, MachineResources& resources) {
  resources.memory_bytes = std::min(resources.memory_bytes, ReadMemoryLimit(group).value_or(UINT64_MAX));
  // Without a limit, the quota is "max", or -1 in version 1.
  std::istringstream cpu_limit(TryReadFile(group / "cpu.max")
                                   .value_or(TryReadFile(group / "cpu.cfs_quota_us").value_or("") + " " +
                                             TryReadFile(group / "cpu.cfs_period_us").value_or("")));
  int64_t quota = 0;
  int64_t period = 0;
  if (cpu_limit >> quota >> period && quota > 0 && period > 0) {
    resources.core_count = std::min<size_t>(resources.core_count, (quota + period - 1) / period);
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
    const std::optional<uint64_t> limit = ReadMemoryLimit(group);
    if (!limit) return false;
    const std::string counters = TryReadFile(group / "memory.stat").value_or("");
    return std::max(FindCounter(counters, "anon"), FindCounter(counters, "total_rss")) >
           *limit - *limit / kLowMemoryDivisor;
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
