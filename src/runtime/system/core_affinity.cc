#include "runtime/system/core_affinity.h"

#include <sched.h>

#include <vector>

namespace hexad {

void AssignDisjointCores(std::span<EventLoop* const> loops) {
  cpu_set_t allowed_cores;
  if (loops.empty() || sched_getaffinity(0, sizeof allowed_cores, &allowed_cores) != 0) return;
  const auto core_count = static_cast<size_t>(CPU_COUNT(&allowed_cores));
  if (core_count < loops.size()) return;
  // Consecutive cores go to one loop, as they are likely to share a cache.
  std::vector<cpu_set_t> core_sets(loops.size());
  size_t rank = 0;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed_cores)) CPU_SET(core, &core_sets[rank++ * loops.size() / core_count]);
  }
  for (size_t index = 0; index < loops.size(); ++index) {
    // A failure leaves the thread where the scheduler puts it.
    loops[index]->Post([cores = core_sets[index]] { sched_setaffinity(0, sizeof cores, &cores); });
  }
}

}  // namespace hexad
