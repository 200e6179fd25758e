#include "engine/cache/page_load.h"

#include <new>

namespace hexad::engine {
namespace {

struct SpareLoads {
  ~SpareLoads() {
    for (void* const memory : blocks) ::operator delete(memory);
  }

  std::vector<void*> blocks;
};

#ifdef __SANITIZE_ADDRESS__
// Reuse would hide a use after free.
constexpr size_t kMaxSpareLoadCount = 0;
#else
constexpr size_t kMaxSpareLoadCount = 1024;
#endif

thread_local SpareLoads spare_loads;

}  // namespace

void* PageLoad::operator new(size_t bytes) {
  std::vector<void*>& blocks = spare_loads.blocks;
  if (blocks.empty()) return ::operator new(bytes);
  void* const memory = blocks.back();
  blocks.pop_back();
  if (!blocks.empty()) PrefetchBytes<PrefetchLineToWrite>({static_cast<const char*>(blocks.back()), bytes});
  return memory;
}

void PageLoad::operator delete(void* memory) {
  std::vector<void*>& blocks = spare_loads.blocks;
  blocks.size() == kMaxSpareLoadCount ? ::operator delete(memory) : blocks.push_back(memory);
}

}  // namespace hexad::engine
